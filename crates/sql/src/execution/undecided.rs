//! Counts the groups that an estimate hides, by `HAVING` or a `LIMIT`, but that could be in the exact answer.
//!
//! Each reducer judges the groups that it shows and the largest of the others. The coordinator then sets them against the
//! cut-off of the whole top k.
//!
//! Invariant: a job does not stop while a group that counts could be on the wrong side of a filter, or could beat an
//! earlier row of a top k by more than the error that was asked for.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{and_kleene, concat_batches, filter_record_batch, or_kleene};
use arrow::datatypes::{Float64Type, UInt32Type};
use datafusion::logical_expr::{Expr, Operator};
use firstlight_compute::Page;
use firstlight_compute::aggregate::Aggregation;
use firstlight_estimator::{CutSample, Limits, MIN_GROUP_SHARE, OutputColumn};
use serde::{Deserialize, Serialize};

use crate::analysis::membership::{Condition, Estimate, Membership, Ranking};
use crate::error::{Error, Result};
use crate::operators::{Expression, Pipeline, RowBatch};

/// Intervals are costly, so the reducers together examine about this many hidden groups. That is twice as many as can
/// each have 0.1% of the rows.
const EXAMINED_GROUPS: usize = 2000;
/// A job looks at its estimates many times, and each group near a threshold gets that many chances to seem decided. So
/// it must be this many times its 95% margin away: three standard errors.
const DECISIVE_MARGINS: f64 = 1.5;

/// In a usable estimate, at most this share of the rows may yet fail a filter, as that share of its cells may be wide.
const UNDECIDED_SHARE_MAX: f64 = 0.1;

/// A group that is in the answer, or could be.
#[derive(Serialize, Deserialize)]
pub(crate) struct Contender {
    /// Whether its estimates pass the filters.
    passes: bool,
    /// Whether its exact values will fare the same.
    is_decided: bool,
    /// Its estimated ranking key, signed so that more is better, and the best and the worst that the exact one could be.
    score: f64,
    best_score: f64,
    worst_score: f64,
    /// The error allowed in the score.
    tolerance: f64,
    rows: f64,
}

impl Contender {
    /// The score that the group is sure to come within the allowed error of.
    fn assured_score(&self, ranking: &Ranking) -> f64 {
        if ranking.is_shown { self.score } else { self.score.min(self.worst_score + self.tolerance) }
    }

    /// Whether the group could pass `score` by more than the allowed error.
    fn could_beat(&self, score: f64) -> bool {
        self.best_score - self.tolerance > score
    }
}

/// What is still open about which groups belong in an answer.
#[derive(Default)]
pub(crate) struct Undecided {
    /// How many groups are hidden, but could be in the exact answer.
    pub hidden_groups: u64,
    pub forbids_stopping: bool,
    /// Whether the shown rows may well be the wrong ones, though their cells' intervals would not tell a reader so.
    pub forbids_use: bool,
}

impl Undecided {
    /// `dropped` is how many of the rows that reducers offered are not in the answer.
    pub(crate) fn among<'a>(
        membership: &Membership,
        contenders: impl Iterator<Item = &'a Contender>,
        dropped: usize,
    ) -> Undecided {
        let (mut shown, mut hidden): (Vec<&Contender>, Vec<_>) = contenders.partition(|it| it.passes);
        let (mut cut_off, mut is_order_open) = (f64::NEG_INFINITY, false);
        if let Some(ranking) = &membership.ranking {
            shown.sort_by(|a, b| b.score.total_cmp(&a.score));
            if (1..=shown.len()).contains(&ranking.length) {
                hidden.extend(shown.split_off(ranking.length));
                cut_off = shown.iter().map(|group| group.assured_score(ranking)).fold(f64::INFINITY, f64::min);
            }
            let could_swap = |pair: &[&Contender]| pair[1].could_beat(pair[0].assured_score(ranking));
            is_order_open = !ranking.is_shown && shown.windows(2).any(could_swap);
        }
        hidden.retain(|group| group.best_score >= cut_off);

        let min_rows = MIN_GROUP_SHARE * shown.iter().map(|group| group.rows).sum::<f64>();
        let could_enter = hidden.iter().filter(|group| group.could_beat(cut_off));
        let could_leave = shown.iter().filter(|group| !group.is_decided);
        let unjudged = if membership.depends_on_other_groups { dropped } else { 0 };
        let counts = |group: &&&Contender| group.rows >= min_rows;
        let (entering, leaving) = (could_enter.filter(counts).count(), could_leave.filter(counts).count());
        let has_hidden_ranking = membership.ranking.as_ref().is_some_and(|ranking| !ranking.is_shown);
        Undecided {
            hidden_groups: (hidden.len() + unjudged) as u64,
            forbids_stopping: unjudged > 0 || is_order_open || entering + leaving > 0,
            forbids_use: unjudged > 0
                || has_hidden_ranking && (is_order_open || entering > 0)
                || leaving as f64 > UNDECIDED_SHARE_MAX * shown.len() as f64,
        }
    }
}

/// The largest of the groups that are offered to it, with their state.
pub(super) struct LargestGroups<'a> {
    aggregation: &'a Aggregation,
    most: usize,
    pages: Vec<Page>,
    /// A group with no more rows than this is not among the largest.
    floor: f64,
}

impl<'a> LargestGroups<'a> {
    pub(super) fn new(aggregation: &'a Aggregation, membership: &Membership, reducers: u32) -> Self {
        let shown = membership.ranking.as_ref().map_or(0, |ranking| ranking.length.min(EXAMINED_GROUPS));
        // A few more allow for the chance that one partition has more than its share.
        let most = (EXAMINED_GROUPS + shown) / reducers as usize + 16;
        LargestGroups { aggregation, most, pages: Vec::new(), floor: 0.0 }
    }

    /// Offers the rows of `page` that are `wanted`.
    pub(super) fn offer(&mut self, page: &Page, wanted: impl Fn(usize) -> bool) -> Result<()> {
        let sizes = self.sizes(page);
        let candidates = filtered(page, |row| sizes[row] > self.floor && wanted(row))?;
        // Even an empty page takes memory, and a large state has tens of thousands of pages.
        self.pages.extend(Some(candidates).filter(|page| page.rows() > 0));
        if self.pages.iter().map(Page::rows).sum::<usize>() > 2 * self.most {
            self.pages = vec![self.largest()?];
        }
        Ok(())
    }

    /// The largest groups, less those that are in `shown`.
    pub(super) fn without(mut self, shown: Option<&Page>) -> Result<Page> {
        let (largest, shown) = (self.largest()?, shown.map_or(&[][..], Page::hashes));
        filtered(&largest, |row| shown.binary_search(&largest.hashes()[row]).is_err())
    }

    /// Among equals the earlier group is kept, so the choice does not depend on how the state was divided into pages.
    fn largest(&mut self) -> Result<Page> {
        let all = Page::new(concat_batches(self.aggregation.schema(), self.pages.iter().map(Page::batch))?);
        let sizes = self.sizes(&all);
        let mut rows = Vec::from_iter(0..all.rows());
        rows.sort_by(|&a, &b| sizes[b].total_cmp(&sizes[a]));
        let Some(&last) = rows.get(self.most - 1) else { return Ok(all) };
        self.floor = sizes[last];
        filtered(&all, |row| sizes[row] > sizes[last] || sizes[row] == sizes[last] && row <= last)
    }

    /// Each group's rows so far. An aggregation with no measures does not count them.
    fn sizes(&self, page: &Page) -> Vec<f64> {
        self.aggregation.totals_of(0, page).unwrap_or_else(|| vec![1.0; page.rows()])
    }
}

pub(super) fn filtered(page: &Page, keeps: impl Fn(usize) -> bool) -> Result<Page> {
    let mask = BooleanArray::from(BooleanBuffer::collect_bool(page.rows(), keeps));
    Ok(Page::new(filter_record_batch(page.batch(), &mask)?))
}

/// Judges some groups by one sample's estimates.
pub(super) struct Judge<'a> {
    pub membership: &'a Membership,
    pub sample: &'a CutSample<'a>,
    pub aggregation: &'a Aggregation,
    /// The operators that reducers run above the aggregate.
    pub pipeline: &'a Pipeline,
}

impl Judge<'_> {
    /// The groups of `page` that pass the filters, or could.
    pub(super) fn contenders(&self, page: &Page) -> Result<Vec<Contender>> {
        if page.rows() == 0 {
            return Ok(Vec::new());
        }
        let (keys, values) = self.sample.evaluate(self.aggregation, page)?;
        let groups = RowBatch::new([keys, values].concat(), page.rows());
        let mut verdicts = BooleanArray::from(vec![true; page.rows()]);
        for condition in &self.membership.conditions {
            verdicts = and_kleene(&verdicts, &self.verdicts(condition, page, &groups))?;
        }
        let mut passes = vec![false; page.rows()];
        let numbers: ArrayRef = Arc::new(UInt32Array::from_iter_values(0..page.rows() as u32));
        self.pipeline.run(RowBatch { carried: vec![numbers], ..groups }, &mut |rows| {
            rows.carried[0].as_primitive::<UInt32Type>().values().iter().for_each(|&row| passes[row as usize] = true);
            Ok(())
        })?;

        let ranking = self.membership.ranking.as_ref();
        let ranks = ranking.map(|it| Ok::<_, Error>((it.is_descending, self.limits(&it.key, page)?))).transpose()?;
        let sizes = self.sample.group_sizes(self.aggregation, page)?;
        let contender = |(row, verdict): (usize, Option<bool>)| {
            let (score, best_score, worst_score, tolerance) =
                match ranks.as_ref().map(|(descends, it)| (descends, it[row])) {
                    Some((true, key)) => (key.value, key.high, key.low, key.tolerance),
                    Some((false, key)) => (-key.value, -key.low, -key.high, key.tolerance),
                    None => (0.0, 0.0, 0.0, 0.0),
                };
            // NULLs, which are NaN here, sort last.
            let score = score.max(f64::NEG_INFINITY);
            let (passes, is_decided) = (passes[row], verdict.is_some());
            (passes || !is_decided).then(|| Contender {
                passes,
                is_decided,
                score,
                best_score,
                worst_score,
                tolerance,
                rows: sizes[row],
            })
        };
        Ok(verdicts.iter().enumerate().filter_map(contender).collect())
    }

    /// Whether each group's exact values will meet `condition`, or NULL if they may or may not.
    fn verdicts(&self, condition: &Condition, page: &Page, groups: &RowBatch) -> BooleanArray {
        let compile = |formula: &Expr| Expression::compile(formula, &self.membership.base);
        let evaluate = || -> Result<BooleanArray> {
            let of = |condition| self.verdicts(condition, page, groups);
            Ok(match condition {
                Condition::Plain(formula) => {
                    compile(formula)?.test(groups)?.iter().map(|it| it.or(Some(false))).collect()
                }
                Condition::Comparison { estimate, operator, threshold } => {
                    let thresholds = compile(threshold)?.evaluate(groups)?;
                    let pairs = self.limits(estimate, page)?.into_iter().zip(thresholds.as_primitive::<Float64Type>());
                    pairs.map(|(limits, it)| it.map_or(Some(false), |it| compare(limits, *operator, it))).collect()
                }
                Condition::And(sides) => and_kleene(&of(&sides[0]), &of(&sides[1]))?,
                Condition::Or(sides) => or_kleene(&of(&sides[0]), &of(&sides[1]))?,
                Condition::Unknown => BooleanArray::new_null(page.rows()),
            })
        };
        // One part of a filter may fail on groups that another part keeps from it.
        evaluate().unwrap_or_else(|_| BooleanArray::new_null(page.rows()))
    }

    fn limits(&self, estimate: &Estimate, page: &Page) -> Result<Vec<Limits>> {
        let formula = Expression::compile(&estimate.formula, &self.membership.base)?;
        let evaluate = move |group: &[ArrayRef]| {
            Ok(formula.evaluate(&RowBatch::new(group.to_vec(), group[0].len())).map_err(Error::from)?)
        };
        let (calls, quantity) = (estimate.calls.clone(), estimate.quantity);
        let output = OutputColumn {
            name: "",
            calls,
            is_bare_call: false,
            quantity,
            is_decisive: true,
            evaluate: Box::new(evaluate),
        };
        Ok(self.sample.limits(self.aggregation, page, output)?)
    }
}

/// The outcome of `value operator threshold`, if it is the same for every plausible value.
fn compare(Limits { value, low, high, .. }: Limits, operator: Operator, threshold: f64) -> Option<bool> {
    let [low, high] = [low, high].map(|limit| value + DECISIVE_MARGINS * (limit - value));
    let holds = |value: f64| match operator {
        Operator::Lt => value < threshold,
        Operator::LtEq => value <= threshold,
        Operator::Gt => value > threshold,
        Operator::GtEq => value >= threshold,
        Operator::NotEq => value != threshold,
        _ => value == threshold,
    };
    let nearest = threshold.max(low).min(high);
    (low <= high && holds(low) == holds(high) && holds(low) == holds(nearest)).then(|| holds(low))
}
