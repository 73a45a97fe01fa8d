//! Intervals for the columns of an answer, which may be any expressions of the keys and calls.

use arrow::array::{Array, ArrayRef, Float64Array, UInt64Array};

use super::gauge::{Gauge, Groups};
use super::luck::{Luck, Selection};
use super::margin::{self, MIN_BLOCKS, Margin};
use super::numbers::{from_floats, to_floats};
use super::precision::{Grade, is_rate};
use super::reason::Reason;
use super::sample::{BlockSample, Totals};
use firstlight_compute::aggregate::{Aggregation, Observations};
use firstlight_compute::{Page, Result};

/// A column of the answer that uses at least one aggregate call.
pub struct OutputColumn<'a> {
    /// Its name.
    pub name: &'a str,
    /// The calls that it uses, by their place in the aggregation, each once.
    pub calls: Vec<usize>,
    /// Whether the estimate is rough while this column is. Of a top-k answer, only what it is ranked by decides that.
    pub is_decisive: bool,
    /// From the aggregation's result (the keys, then every call's value) to this column. It must work row by row.
    #[expect(clippy::type_complexity, reason = "an alias would only hide the signature")]
    pub evaluate: Box<dyn Fn(&[ArrayRef]) -> Result<ArrayRef> + 'a>,
}

/// The intervals of some rows.
#[derive(Debug)]
pub struct Intervals {
    /// One for each output.
    pub columns: Vec<ColumnIntervals>,
    /// One for each row. Hand those of the rows that are shown to [`precision`](super::precision()).
    pub grades: UInt64Array,
}

/// The 95% intervals of one column.
#[derive(Debug)]
pub struct ColumnIntervals {
    /// NULL where there is no interval, and otherwise finite.
    pub low: Float64Array,
    /// Likewise.
    pub high: Float64Array,
    /// Why some or all of the cells have none.
    pub reason: Option<Reason>,
}

/// An estimate and its interval.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cell {
    pub(super) value: f64,
    pub(super) low: f64,
    pub(super) high: f64,
    /// Whether a job may stop on the strength of it.
    pub(super) may_stop: bool,
}

/// The estimated result of an aggregation, for the rows that are shown.
struct Shown<'a> {
    aggregation: &'a Aggregation,
    /// The keys, then the calls.
    columns: Vec<ArrayRef>,
    keys: usize,
    rows: usize,
    groups: Result<Groups<'a>, Reason>,
}

impl BlockSample<'_> {
    /// Intervals for every row of `page`, which should hold just the groups that will be shown.
    pub fn intervals(
        &self,
        aggregation: &Aggregation,
        page: &Page,
        outputs: &[OutputColumn<'_>],
        selection: &Selection,
    ) -> Result<Intervals> {
        let (keys, values) = self.evaluate(aggregation, page)?;
        let sampled = aggregation.forget_observations(page, &self.taken)?;
        let groups = self.groups(aggregation, page, aggregation.observations(&sampled), &keys)?;
        let shown =
            Shown { aggregation, keys: keys.len(), columns: [keys, values].concat(), rows: page.rows(), groups };
        let luck = shown.luck(selection)?;
        let mut grades: Vec<Grade> = (0..shown.rows).map(|row| Grade::new(shown.groups.as_ref().ok(), row)).collect();

        let mut columns = Vec::with_capacity(outputs.len());
        for output in outputs {
            let cells = shown.cells(output, luck)?;
            grades.iter_mut().zip(&cells).for_each(|(grade, cell)| grade.add(output, cell, self.until_error));
            columns.push(ColumnIntervals {
                low: cells.iter().map(|cell| Some(cell.ok()?.low)).collect(),
                high: cells.iter().map(|cell| Some(cell.ok()?.high)).collect(),
                reason: cells.iter().filter_map(|cell| cell.err()).min(),
            });
        }
        Ok(Intervals { columns, grades: grades.into_iter().map(u64::from).collect() })
    }

    fn groups<'a>(
        &'a self,
        aggregation: &Aggregation,
        page: &Page,
        sampled: Option<Observations<'a>>,
        keys: &[ArrayRef],
    ) -> Result<Result<Groups<'a>, Reason>> {
        let observations = sampled.filter(|_| self.telling_blocks >= MIN_BLOCKS);
        let Some(observations) = observations else { return Ok(Err(Reason::FewBlocks)) };
        if self.untaken_weight > 0 {
            return Ok(Err(Reason::ExtremeBlocks));
        }
        let frames = self.frames(keys, page.rows())?;
        let Totals { weighted: totals, sampled: sampled_totals } = self.totals(aggregation, page, &frames);
        // Until the strata have been read about in proportion, the blocks read are not yet a picture of the table.
        let by_strata: f64 = totals[0].iter().zip(&frames).map(|(rows, frame)| rows * frame.scale()).sum();
        if !(0.55..1.8).contains(&(by_strata / (totals[0].iter().sum::<f64>() * self.scan.scale()))) {
            return Ok(Err(Reason::FewBlocks));
        }
        Ok(Ok(Groups { sample: self, frames, totals, sampled_totals, observations }))
    }
}

impl Shown<'_> {
    fn gauges(&self, calls: &[usize], in_rate: bool) -> Result<Result<(&Groups<'_>, Vec<Gauge<'_>>), Reason>> {
        if let Some(reason) = calls.iter().filter_map(|&call| Reason::of(self.aggregation.functions()[call])).min() {
            return Ok(Err(reason));
        }
        let groups = match &self.groups {
            Ok(groups) => groups,
            Err(reason) => return Ok(Err(*reason)),
        };
        let mut gauges = Vec::with_capacity(calls.len());
        for &call in calls {
            let Some(formula) = self.aggregation.formulas()[call] else { return Ok(Err(Reason::NotANumber)) };
            gauges.push(Gauge::new(groups, call, formula, floats(&self.columns[self.keys + call])?, in_rate));
        }
        Ok(Ok((groups, gauges)))
    }

    fn luck(&self, selection: &Selection) -> Result<Luck> {
        let mut luck = Luck::default();
        for &call in selection.calls.iter().filter(|_| selection.candidates > self.rows) {
            if let Ok((groups, gauges)) = self.gauges(&[call], false)? {
                luck.add(selection, groups, call, &gauges);
            }
        }
        Ok(luck)
    }

    fn cells(&self, output: &OutputColumn<'_>, luck: Luck) -> Result<Vec<Result<Cell, Reason>>> {
        let column = (output.evaluate)(&self.columns)?;
        let is_number = column.data_type().is_numeric() && !output.calls.is_empty();
        let (groups, gauges) = match self.gauges(&output.calls, is_rate(output.name))? {
            Err(reason) if is_number || reason.is_lasting() => return Ok(vec![Err(reason); self.rows]),
            Ok(gauges) if is_number => gauges,
            _ => return Ok(vec![Err(Reason::NotANumber); self.rows]),
        };
        // "Between none and a hundred" is of use only as a share of something.
        let allow_rare = gauges.len() > 1 || !gauges[0].is_total();
        let axes = margin::axes(groups, &gauges, allow_rare);
        let margins = luck.margins(groups, &output.calls, &gauges, &axes);
        let values = floats(&column)?;
        let mut cells = self.stretch(output, &gauges, &margins, &values, 1.0);

        // `round(x)` may be the same at both limits. To claim that it is certain, look twice as far.
        let is_flat = |cell: &Result<Cell, Reason>| cell.is_ok_and(|cell| cell.low == cell.high);
        if cells.iter().any(is_flat) {
            let further = self.stretch(output, &gauges, &margins, &values, 2.0);
            cells.iter_mut().zip(further).filter(|(cell, _)| is_flat(cell)).for_each(|(cell, wider)| *cell = wider);
        }
        let may_stop = !margin::has_unbounded_tail(&gauges, &axes);
        for cell in cells.iter_mut().flatten() {
            cell.may_stop = may_stop;
            if column.data_type().is_integer() {
                (cell.low, cell.high) = (cell.low.floor(), cell.high.ceil());
            }
            if is_rate(output.name) && (0.0..=1.0).contains(&cell.value) {
                cell.low = cell.low.max(0.0);
            }
        }
        Ok(cells)
    }

    /// Evaluates the output at both ends of each margin, made `reach` times as long, and adds the effects as squares.
    fn stretch(
        &self,
        output: &OutputColumn<'_>,
        gauges: &[Gauge<'_>],
        margins: &[Result<Vec<Margin>, Reason>],
        values: &[f64],
        reach: f64,
    ) -> Vec<Result<Cell, Reason>> {
        let at = |place: usize, side: fn(&Margin) -> &[f64]| -> Result<Vec<f64>> {
            let mut columns = self.columns.clone();
            for (nth, (gauge, &call)) in gauges.iter().zip(&output.calls).enumerate() {
                let moved = margins.iter().enumerate().map(|(row, margins)| match margins {
                    Ok(margins) => gauge.possible(row, gauge.value(row) + reach * side(&margins[place])[nth]),
                    Err(_) => gauge.value(row),
                });
                let column = &mut columns[self.keys + call];
                *column =
                    from_floats(&Float64Array::new(moved.collect(), column.nulls().cloned()), column.data_type())?;
            }
            floats(&(output.evaluate)(&columns)?)
        };
        let mut effects = vec![Effects::default(); self.rows];
        for place in 0..margins.iter().flatten().next().map_or(0, Vec::len) {
            // The query fails only if the expression does at the exact values, which these are not.
            let [down, up] = [at(place, |margin| &margin.down), at(place, |margin| &margin.up)]
                .map(|end| end.unwrap_or_else(|_| vec![f64::NAN; self.rows]));
            for (row, effects) in effects.iter_mut().enumerate() {
                effects.add(down[row] - values[row], up[row] - values[row]);
            }
        }
        let cell = |((margins, effects), &value): ((&Result<_, Reason>, Effects), &f64)| match margins {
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
    /// Where both ends of a margin move it the same way, it has a turn or a pole between them.
    turning: f64,
}

impl Effects {
    fn add(&mut self, one_end: f64, other_end: f64) {
        self.below += one_end.min(other_end).min(0.0).powi(2);
        self.above += one_end.max(other_end).max(0.0).powi(2);
        let product = one_end * other_end;
        self.turning += if product < 0.0 { 0.0 } else { product };
    }

    fn around(self, value: f64) -> Result<Cell, Reason> {
        let cell = Cell { value, low: value - self.below.sqrt(), high: value + self.above.sqrt(), may_stop: true };
        let is_steady = self.turning <= (self.below + self.above) / 16.0;
        if is_steady && (cell.high - cell.low).is_finite() { Ok(cell) } else { Err(Reason::Erratic) }
    }
}

/// With NaN for NULL.
fn floats(array: &ArrayRef) -> Result<Vec<f64>> {
    Ok(to_floats(array)?.iter().map(|value| value.unwrap_or(f64::NAN)).collect())
}
