//! Confidence intervals for the columns of an answer, which may be any expressions of the keys and calls.
//!
//! Errors are propagated numerically: the expression is evaluated at both ends of each independent margin, and the
//! effects are added in quadrature. Invariant: every cell gets either a finite interval or a [`Reason`].

use arrow::array::{Array, ArrayRef, Float64Array, UInt64Array};
use firstlight_compute::aggregate::{Aggregation, Function, Observations, RETIRED, is_of_census};
use firstlight_compute::{Page, Result};

use super::cell::{CellEstimate, MIN_BLOCKS_FOR_INTERVALS, OutputColumn, Quantity};
use super::cut_sample::{CutSample, MeasureTotals};
use super::floats::{floats, from_floats};
use super::linearisation::{CallEstimate, Groups};
use super::margin::{self, Margin};
use super::percentiles::{PercentileEstimate, Percentiles};
use super::precision::{CORRELATION_ERROR_SCALE_MIN, Grade, USABLE_ERROR, proportion_error_scale};
use super::reason::Reason;
use super::selection_bias::{Selection, SelectionBias};
use super::trials::{TRIAL_SHARES, turns};

/// The intervals of some rows.
#[derive(Debug)]
pub struct Intervals {
    /// The intervals of each output column.
    pub columns: Vec<ColumnIntervals>,
    /// A packed grade for each row. Pass those of the rows that are shown to [`precision`](super::precision()).
    pub grades: UInt64Array,
}

/// The 95% intervals of one column.
#[derive(Debug)]
pub struct ColumnIntervals {
    /// The lower limits: NULL where there is no interval, and otherwise finite.
    pub low: Float64Array,
    /// The upper limits, NULL in the same rows.
    pub high: Float64Array,
    /// Why some or all of the cells have none.
    pub reason: Option<Reason>,
}

/// The estimated result of an aggregation, for the rows that are shown.
struct ShownRows<'a> {
    aggregation: &'a Aggregation,
    /// The keys, then each call's estimate.
    columns: Vec<ArrayRef>,
    /// How many of `columns` are keys.
    keys: usize,
    rows: usize,
    groups: Result<Groups<'a>, Reason>,
    percentiles: Percentiles<'a>,
    /// Whether a total that was seen too seldom for an interval gets wide [limits](super::limits) instead.
    bounds_rare_totals: bool,
}

impl CutSample<'_> {
    fn shown_rows<'a>(
        &'a self,
        aggregation: &'a Aggregation,
        page: &'a Page,
        sampled: &'a Page,
    ) -> Result<ShownRows<'a>> {
        let (keys, values) = self.evaluate(aggregation, page)?;
        let mut groups = self.groups(aggregation, page, aggregation.observations(sampled), &keys)?;
        if let (Ok(groups), Some(unread)) = (&mut groups, &self.unread_keys)
            && groups.is_all_retired.contains(&true)
        {
            groups.is_ruled_out = unread.rules_out(&keys)?;
        }
        let (rows, percentiles) = (page.rows(), self.percentiles(aggregation, page)?);
        let (keys, columns) = (keys.len(), [keys, values].concat());
        Ok(ShownRows { aggregation, keys, columns, rows, groups, percentiles, bounds_rare_totals: false })
    }

    /// `page` with only the observations that a variance comes from.
    fn sampled_part(&self, aggregation: &Aggregation, page: &Page) -> Result<Page> {
        let is_sampled = |number| self.read_take_all.binary_search(&number).is_err() && !is_of_census(number);
        match self.whole_levels {
            Some(_) => Ok(page.clone()),
            None => aggregation.retain_observations(page, is_sampled),
        }
    }

    /// One column's intervals, with wide ones for the totals that were seen too seldom to be shown with any.
    pub(super) fn cells_with_rare_totals(
        &self,
        aggregation: &Aggregation,
        page: &Page,
        output: &OutputColumn<'_>,
    ) -> Result<Vec<Result<CellEstimate, Reason>>> {
        let sampled = self.sampled_part(aggregation, page)?;
        let shown = ShownRows { bounds_rare_totals: true, ..self.shown_rows(aggregation, page, &sampled)? };
        shown.cells(output, SelectionBias::default())
    }

    /// Intervals for every row of `page`, which should hold just the groups that will be shown.
    pub fn intervals(
        &self,
        aggregation: &Aggregation,
        page: &Page,
        outputs: &[OutputColumn<'_>],
        selection: &Selection,
    ) -> Result<Intervals> {
        let sampled = self.sampled_part(aggregation, page)?;
        let shown = self.shown_rows(aggregation, page, &sampled)?;
        let bias = shown.bias(selection)?;
        let mut grades: Vec<Grade> = (0..shown.rows).map(|row| Grade::new(shown.groups.as_ref().ok(), row)).collect();
        // A join after aggregating may repeat a group, and a page is sorted by hash.
        for (grade, pair) in grades.iter_mut().skip(1).zip(page.hashes().windows(2)) {
            grade.is_copy = pair[0] == pair[1];
        }

        let mut columns = Vec::with_capacity(outputs.len());
        for output in outputs {
            let certain = shown.extreme_cells(self, output)?;
            // Reading on may never narrow a maximum, so a wide one is graded and marked as a value so far. It lies at one
            // end of its interval, so the whole width counts as its error.
            let tolerance = self.until_error.unwrap_or(USABLE_ERROR) / 2.0;
            let is_loose = |cell: &Result<CellEstimate, Reason>| !cell.is_ok_and(|cell| cell.is_within(tolerance));
            let is_so_far = certain.iter().flatten().any(is_loose);
            let cells = certain.map_or_else(|| shown.cells(output, bias), Ok)?;
            for (grade, cell) in grades.iter_mut().zip(&cells).filter(|(_, cell)| !is_so_far || is_loose(cell)) {
                grade.add(output.is_decisive, if is_so_far { &Err(Reason::Extreme) } else { cell }, self.until_error);
            }
            columns.push(ColumnIntervals {
                low: cells.iter().map(|cell| Some(cell.ok()?.low)).collect(),
                high: cells.iter().map(|cell| Some(cell.ok()?.high)).collect(),
                reason: cells.iter().filter_map(|cell| cell.err()).chain(is_so_far.then_some(Reason::Extreme)).min(),
            });
        }
        Ok(Intervals { columns, grades: grades.into_iter().map(u64::from).collect() })
    }

    /// What is needed to compute variances for the rows of `page`, or the reason why the sample is too small for that.
    pub(super) fn groups<'a>(
        &'a self,
        aggregation: &'a Aggregation,
        page: &Page,
        sampled: Option<Observations<'a>>,
        keys: &[ArrayRef],
    ) -> Result<Result<Groups<'a>, Reason>> {
        let is_large_enough = self.has_whole_level() || self.informative_blocks >= MIN_BLOCKS_FOR_INTERVALS;
        let observations = sampled.filter(|_| is_large_enough);
        let Some(observations) = observations else {
            let is_unscaled = self.keys.is_some_and(|keys| !keys.may_scale_partial_keys());
            return Ok(Err(if is_unscaled { Reason::PartialKey } else { Reason::FewBlocks }));
        };
        if self.unread_take_all_weight > 0 {
            return Ok(Err(Reason::ExtremeBlocks));
        }
        let frames = self.frames(keys, page.rows())?;
        let MeasureTotals { weighted: totals, sampled: sampled_totals, unscaled: unscaled_totals, is_all_retired } =
            self.totals(aggregation, page, &frames);
        let moments_of = |row: usize, levels| aggregation.moments().sum(observations.of(row), levels);
        let moments =
            self.whole_levels.map(|levels| Vec::from_iter((0..page.rows()).map(|row| moments_of(row, 0..levels))));
        let narrowed = moments.iter().filter(|_| self.is_narrowing).flatten().enumerate();
        let active = narrowed.map(|(row, all)| all.without(&moments_of(row, RETIRED..RETIRED + 1))).collect();
        // The stratified and unstratified estimates of the row count should roughly agree. Until they do, the strata
        // have been read too unevenly for the sample to represent the table.
        let by_strata: f64 = totals[0].iter().zip(&frames).map(|(rows, frame)| rows * frame.scale()).sum();
        if moments.is_none()
            && !(0.55..1.8).contains(&(by_strata / (totals[0].iter().sum::<f64>() * self.scan.scale())))
        {
            return Ok(Err(Reason::FewBlocks));
        }
        let (totals_so_far, are_known) = (aggregation.totals(page), self.knows_groups(keys.len()));
        Ok(Ok(Groups {
            sample: self,
            frames,
            totals,
            sampled_totals,
            unscaled_totals,
            totals_so_far,
            are_known,
            observations,
            moments,
            active,
            census: self.census(aggregation, page),
            is_all_retired,
            is_ruled_out: Vec::new(),
        }))
    }
}

impl ShownRows<'_> {
    /// The linearised estimates of `calls`, or the reason why one of them has no interval.
    fn estimates(
        &self,
        calls: &[usize],
        is_known_indicator: bool,
    ) -> Result<Result<(&Groups<'_>, Vec<CallEstimate<'_>>), Reason>> {
        let lacks_formula = |call: &&usize| self.aggregation.formulas()[**call].is_none();
        if let Some(reason) =
            calls.iter().filter(lacks_formula).filter_map(|&call| Reason::of(self.aggregation.functions()[call])).min()
        {
            return Ok(Err(reason));
        }
        let groups = match &self.groups {
            Ok(groups) => groups,
            Err(reason) => return Ok(Err(*reason)),
        };
        let mut estimates = Vec::with_capacity(calls.len());
        for &call in calls {
            let Some(formula) = self.aggregation.formulas()[call] else { return Ok(Err(Reason::NotANumber)) };
            let values = floats(&self.columns[self.keys + call])?;
            estimates.push(CallEstimate::new(groups, call, formula, values, is_known_indicator));
        }
        Ok(Ok((groups, estimates)))
    }

    /// The selection bias of these rows, which is zero if no candidate was dropped.
    fn bias(&self, selection: &Selection) -> Result<SelectionBias> {
        let mut bias = SelectionBias::default();
        for &call in selection.calls.iter().filter(|_| selection.candidates > self.rows) {
            if let Ok((groups, estimates)) = self.estimates(&[call], false)? {
                bias.add(selection, groups, call, &estimates);
            } else if let Some(percentile) = self.percentile(call).filter(|_| self.is_number(call)) {
                let (values, variances) = percentile.values_and_variances()?;
                bias.add_by_crowding(selection, self.rows, values, variances);
            }
        }
        Ok(bias)
    }

    /// The estimate of `call`, if it is a percentile and the sample is large enough for intervals.
    fn percentile(&self, call: usize) -> Option<PercentileEstimate<'_>> {
        let (sampled, groups) = (self.percentiles.get(&call)?, self.groups.as_ref().ok()?);
        Some(PercentileEstimate { sampled, groups, columns: &self.columns, column: self.keys + call })
    }

    /// The certain intervals of a column that is a bare minimum or maximum, if `sample` gives those.
    fn extreme_cells(
        &self,
        sample: &CutSample<'_>,
        output: &OutputColumn<'_>,
    ) -> Result<Option<Vec<Result<CellEstimate, Reason>>>> {
        let (&[call], true) = (&output.calls[..], output.is_bare_call) else { return Ok(None) };
        sample.extreme_cells((call, self.aggregation.functions()[call]), &self.columns[self.keys + call])
    }

    fn is_number(&self, call: usize) -> bool {
        self.columns[self.keys + call].data_type().is_numeric()
    }

    /// One column's interval in each row: that from its other calls, widened for each of its percentiles.
    fn cells(&self, output: &OutputColumn<'_>, bias: SelectionBias) -> Result<Vec<Result<CellEstimate, Reason>>> {
        let (percentiles, calls): (Vec<usize>, _) =
            output.calls.iter().partition(|call| self.percentiles.contains_key(call));
        let mut cells = if calls.is_empty() && !percentiles.is_empty() {
            self.points(output)?
        } else {
            self.cells_from_measures(&OutputColumn { calls, evaluate: Box::new(&output.evaluate), ..*output }, bias)?
        };
        for percentile in percentiles.into_iter().filter_map(|call| self.percentile(call)) {
            percentile.widen(output, bias.errors, &mut cells);
        }
        Ok(cells)
    }

    /// A column's values, as intervals of no width.
    fn points(&self, output: &OutputColumn<'_>) -> Result<Vec<Result<CellEstimate, Reason>>> {
        let column = (output.evaluate)(&self.columns)?;
        let point =
            |value: f64| if value.is_finite() { Effects::default().around(value) } else { Err(Reason::NoValue) };
        Ok(match &self.groups {
            _ if !column.data_type().is_numeric() => vec![Err(Reason::NotANumber); self.rows],
            Err(reason) => vec![Err(*reason); self.rows],
            Ok(groups) if groups.sample.row_bounds.copies.is_infinite() => vec![Err(Reason::Unbounded); self.rows],
            Ok(_) => floats(&column)?.into_iter().map(point).collect(),
        })
    }

    /// One column's interval in each row, from the errors of calls that follow from additive measures.
    fn cells_from_measures(
        &self,
        output: &OutputColumn<'_>,
        bias: SelectionBias,
    ) -> Result<Vec<Result<CellEstimate, Reason>>> {
        let column = (output.evaluate)(&self.columns)?;
        let is_number = column.data_type().is_numeric() && !output.calls.is_empty();
        let is_known_indicator = matches!(output.quantity, Quantity::Proportion { of_indicators: true, .. });
        let (groups, estimates) = match self.estimates(&output.calls, is_known_indicator)? {
            Err(reason) if is_number || reason.is_permanent() => return Ok(vec![Err(reason); self.rows]),
            Ok(estimates) if is_number => estimates,
            _ => return Ok(vec![Err(Reason::NotANumber); self.rows]),
        };
        // Rare events may come in bursts, so blocks give a lone total of them no interval.
        let is_lone_total = estimates.len() == 1 && estimates[0].is_total();
        let components = margin::components(groups, &estimates, !is_lone_total);
        let mut margins = bias.margins(groups, &output.calls, &estimates, &components);
        if self.bounds_rare_totals && is_lone_total {
            for (row, margins) in margins.iter_mut().enumerate().filter(|(_, it)| matches!(it, Err(Reason::RareGroup)))
            {
                *margins = Ok(vec![estimates[0].margin_of_rare_total(row)]);
            }
        }
        let values = floats(&column)?;
        let mut cells = self.propagate(output, &estimates, &margins, &values, 1.0);

        // A step function such as `round(x)` may be the same at both limits. Before claiming that it is certain, try
        // margins twice as wide.
        let is_flat = |cell: &Result<CellEstimate, Reason>| cell.is_ok_and(|cell| cell.low == cell.high);
        if cells.iter().any(is_flat) {
            let further = self.propagate(output, &estimates, &margins, &values, 2.0);
            cells.iter_mut().zip(further).filter(|(cell, _)| is_flat(cell)).for_each(|(cell, wider)| *cell = wider);
        }
        for (nth, estimate) in estimates.iter().enumerate() {
            // A remainder or a sine turns again and again. The values at the ends of the margin then say nothing of
            // those between them.
            let trials = self.trials(output, nth, estimate, &margins);
            for (row, cell) in cells.iter_mut().enumerate() {
                if cell.is_ok_and(|cell| turns(&trials, row, cell.high - cell.low) > 1) {
                    *cell = Err(Reason::Erratic);
                }
            }
        }
        let whole = match output.quantity {
            Quantity::Proportion { whole, .. } => Some(whole),
            Quantity::Mean { whole } => estimates.iter().all(CallEstimate::is_zero_or_one).then_some(whole),
            Quantity::Amount => None,
        };
        let is_correlation =
            output.is_bare_call && self.aggregation.functions()[output.calls[0]] == Function::Correlation;
        for cell in cells.iter_mut().flatten() {
            if is_correlation {
                cell.error_scale = cell.error_scale.max(CORRELATION_ERROR_SCALE_MIN);
            }
            if column.data_type().is_integer() {
                (cell.low, cell.high) = (cell.low.floor(), cell.high.ceil());
            }
            if let Some(whole) = whole.filter(|&whole| (0.0..=whole).contains(&cell.value)) {
                cell.error_scale = whole * proportion_error_scale(cell.value / whole);
                cell.low = cell.low.max(0.0);
            }
        }
        Ok(cells)
    }

    /// The output's values while its `nth` call alone crosses its margin.
    fn trials(
        &self,
        output: &OutputColumn<'_>,
        nth: usize,
        estimate: &CallEstimate<'_>,
        margins: &[Result<Vec<Margin>, Reason>],
    ) -> Vec<Vec<f64>> {
        let at = |share: f64| -> Result<Vec<f64>> {
            let moved = margins.iter().enumerate().map(|(row, margins)| {
                let ends = margins.iter().flatten().flat_map(|margin| [margin.down[nth], margin.up[nth]]);
                let reach = ends.map(|end| end * share.signum()).fold(0.0, f64::max);
                estimate.clamp_to_feasible(row, estimate.value(row) + share * reach)
            });
            let mut columns = self.columns.clone();
            let column = &mut columns[self.keys + estimate.call];
            *column = from_floats(&Float64Array::new(moved.collect(), column.nulls().cloned()), column.data_type())?;
            floats(&(output.evaluate)(&columns)?)
        };
        TRIAL_SHARES.into_iter().filter_map(|share| at(share).ok()).collect()
    }

    /// Evaluates the output at both ends of each margin times `multiplier`, and adds the effects in quadrature.
    fn propagate(
        &self,
        output: &OutputColumn<'_>,
        estimates: &[CallEstimate<'_>],
        margins: &[Result<Vec<Margin>, Reason>],
        values: &[f64],
        multiplier: f64,
    ) -> Vec<Result<CellEstimate, Reason>> {
        let at = |place: usize, side: fn(&Margin) -> &[f64]| -> Result<Vec<f64>> {
            let mut columns = self.columns.clone();
            for (nth, (estimate, &call)) in estimates.iter().zip(&output.calls).enumerate() {
                let moved = margins.iter().enumerate().map(|(row, margins)| match margins {
                    Ok(margins) => {
                        estimate.clamp_to_feasible(row, estimate.value(row) + multiplier * side(&margins[place])[nth])
                    }
                    Err(_) => estimate.value(row),
                });
                let column = &mut columns[self.keys + call];
                *column =
                    from_floats(&Float64Array::new(moved.collect(), column.nulls().cloned()), column.data_type())?;
            }
            floats(&(output.evaluate)(&columns)?)
        };
        let mut effects = vec![Effects::default(); self.rows];
        for place in 0..margins.iter().flatten().next().map_or(0, Vec::len) {
            // An expression that fails at these trial values must not fail the query. NaN makes the cell `Erratic`
            // instead.
            let [down, up] = [at(place, |margin| &margin.down), at(place, |margin| &margin.up)]
                .map(|end| end.unwrap_or_else(|_| vec![f64::NAN; self.rows]));
            for (row, effects) in effects.iter_mut().enumerate() {
                effects.add(down[row] - values[row], up[row] - values[row]);
            }
        }
        let cell = |((margins, effects), &value): ((&Result<_, Reason>, Effects), &f64)| match margins {
            Err(Reason::PartialKey) => Err(Reason::PartialKey),
            _ if !value.is_finite() => Err(Reason::NoValue),
            Ok(_) => effects.around(value),
            Err(reason) => Err(*reason),
        };
        margins.iter().zip(effects).zip(values).map(cell).collect()
    }
}

/// What the margins do to one cell, as sums of squares.
#[derive(Clone, Copy, Default)]
struct Effects {
    below: f64,
    above: f64,
    /// Grows when both ends of a margin move the cell the same way, which means a turning point or a pole between them.
    turning: f64,
}

impl Effects {
    fn add(&mut self, one_end: f64, other_end: f64) {
        self.below += one_end.min(other_end).min(0.0).powi(2);
        self.above += one_end.max(other_end).max(0.0).powi(2);
        let product = one_end * other_end;
        self.turning += if product < 0.0 { 0.0 } else { product };
    }

    fn around(self, value: f64) -> Result<CellEstimate, Reason> {
        let cell = CellEstimate {
            value,
            low: value - self.below.sqrt(),
            high: value + self.above.sqrt(),
            error_scale: value.abs(),
        };
        let is_monotonic = self.turning <= (self.below + self.above) / 16.0;
        if is_monotonic && (cell.high - cell.low).is_finite() { Ok(cell) } else { Err(Reason::Erratic) }
    }
}
