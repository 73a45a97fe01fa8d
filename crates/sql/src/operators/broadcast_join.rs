//! The broadcast hash join: the build side is read in full and indexed once, and the probe side streams past it.
//!
//! Invariant: only joins whose result for a probe row depends on no other probe row run here. That makes it sound to
//! sample the probe side, and to join it block by block.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, NullArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::not;
use arrow::datatypes::{DataType, UInt16Type};
use datafusion::common::{JoinType, NullEquality};
use datafusion::logical_expr::{Join, LogicalPlan};

use super::batch::may_be_dictionary;
use super::build_side::{BuildSide, keys_of};
use super::integer_keys::KeySet;
use super::join_index::{JoinIndex, any_null, first_matches, is_match};
use super::key_filter::{KeyFilter, column_behind};
use super::of_one_column::expand_dictionary;
use super::range_index::{Inequalities, Partners, RangeIndex};
use super::{Expression, RowBatch, Sink};
use crate::error::{Error, Result};
use crate::semantics::{CatalogTable, can_fail};

/// Pairs are passed on in batches of about this many, so that a join that multiplies rows needs little memory.
const PAIRS_IN_A_BATCH: usize = 1 << 17;

/// What a join does with each row of one of its sides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JoinKind {
    /// Pairs the row with each match.
    Inner,
    /// Pairs the row with each match, or with NULLs if it has none.
    Outer,
    /// Keeps the row if it has a match.
    Semi,
    /// Keeps the row if it has no match.
    Anti,
    /// Adds a boolean column that says whether the row has a match.
    Mark,
}

impl JoinKind {
    /// How `join` treats the rows of `side`. Returns `None` if it cannot decide each of them independently.
    pub(super) fn of(join: &Join, side: usize) -> Option<JoinKind> {
        if join.null_aware && (join.on.len() != 1 || join.filter.is_some()) {
            return None;
        }
        match (join.join_type, side) {
            (JoinType::Inner, _) => Some(JoinKind::Inner),
            (JoinType::Left, 0) | (JoinType::Right, 1) => Some(JoinKind::Outer),
            (JoinType::LeftSemi, 0) | (JoinType::RightSemi, 1) => Some(JoinKind::Semi),
            (JoinType::LeftAnti, 0) | (JoinType::RightAnti, 1) => Some(JoinKind::Anti),
            (JoinType::LeftMark, 0) | (JoinType::RightMark, 1) => Some(JoinKind::Mark),
            _ => None,
        }
    }
}

/// A join with its build side in memory.
pub(super) struct BroadcastJoin {
    kind: JoinKind,
    probe_is_left: bool,
    keys: Vec<Expression>,
    build: RowBatch,
    index: JoinIndex,
    ranges: Option<RangeIndex>,
    key_filters: Vec<KeyFilter>,
    /// The join's non-equality condition, and the columns that it reads.
    residual: Option<(Expression, Columns)>,
    /// Whether only the existence of a match matters, and the pairs that are then left untested could not have failed.
    stops_at_a_match: bool,
    output: Columns,
    unknown: Unknown,
}

/// A mask over the columns of each side.
struct Columns {
    probe: Vec<bool>,
    build: Vec<bool>,
}

/// When the lack of a match is NULL rather than false, as in the three-valued logic of `IN`.
enum Unknown {
    Never,
    /// Only when the probe row's key is NULL.
    ForNullKeys,
    /// For every unmatched row, because the build side has a NULL key.
    Always,
}

impl BroadcastJoin {
    /// Prepares a join whose probe side is `side`. `live` marks the output columns that will be read.
    pub(super) fn new(join: &Join, side: usize, build: BuildSide, live: &[bool]) -> Result<BroadcastJoin> {
        let kind = JoinKind::of(join, side).ok_or_else(|| Error::refusal("This join cannot be run block by block"))?;
        let (probe_is_left, probe_schema) = (side == 0, [&join.left, &join.right][side].schema());
        let by_side = |both: &[bool]| {
            let (left, right) = both.split_at(join.left.schema().fields().len());
            let (probe, build) = if probe_is_left { (left, right) } else { (right, left) };
            Columns { probe: probe.to_vec(), build: build.to_vec() }
        };

        let BuildSide { rows: build, keys: build_keys, index } = build;
        let unknown = match any_null(&build_keys) {
            _ if !join.null_aware || build.count == 0 => Unknown::Never,
            Some(nulls) if nulls.null_count() > 0 => Unknown::Always,
            _ => Unknown::ForNullKeys,
        };
        let drops_unmatched =
            matches!(kind, JoinKind::Inner | JoinKind::Semi) && join.null_equality == NullEquality::NullEqualsNothing;
        let mut key_filters = Vec::new();
        if drops_unmatched && !is_whole_table([&join.right, &join.left][side]) {
            key_filters.extend(keys_of(join, side).zip(&build_keys).filter_map(|(key, values)| {
                Some(KeyFilter { column: column_behind(key, probe_schema)?, keys: Arc::new(KeySet::of(values)?) })
            }));
        }

        let mut stops_at_a_match = !matches!(kind, JoinKind::Inner | JoinKind::Outer);
        let residual = join.filter.as_ref().map(|filter| {
            let both = join.left.schema().join(join.right.schema())?;
            stops_at_a_match &= !can_fail(filter, &both);
            let (condition, mut read) = (Expression::compile(filter, &both)?, vec![false; both.fields().len()]);
            condition.mark_inputs(&mut read);
            Ok::<_, Error>((condition, by_side(&read)))
        });
        let output = match kind {
            JoinKind::Inner | JoinKind::Outer => by_side(live),
            _ => Columns { probe: live[..probe_schema.fields().len()].to_vec(), build: Vec::new() },
        };
        let keys = keys_of(join, side).map(|key| Expression::compile(key, probe_schema)).collect::<Result<_, _>>()?;
        let residual = residual.transpose()?;
        let ranges = Inequalities::of(join, 1 - side).map_or(Ok(None), |it| RangeIndex::new(it, &build, &index))?;
        Ok(BroadcastJoin {
            kind,
            probe_is_left,
            keys,
            build,
            index,
            ranges,
            key_filters,
            residual,
            stops_at_a_match,
            output,
            unknown,
        })
    }

    /// The filters on the probe side's columns: the join's own, and those of the `later` ones that are on such columns.
    pub(super) fn key_filters(&self, later: Vec<KeyFilter>) -> Vec<KeyFilter> {
        let first = if self.probe_is_left { 0 } else { self.output.build.len() };
        let on_probe_side = later.into_iter().filter_map(|filter| {
            let column = filter.column.checked_sub(first).filter(|&column| column < self.output.probe.len())?;
            Some(KeyFilter { column, ..filter })
        });
        self.key_filters.iter().cloned().chain(on_probe_side).collect()
    }

    /// The most times that a probe row may come out.
    pub(super) fn most_copies(&self) -> u32 {
        if matches!(self.kind, JoinKind::Inner | JoinKind::Outer) { self.index.most_matches().max(1) } else { 1 }
    }

    /// Marks the probe side's columns that the join reads or passes on.
    pub(super) fn inputs(&self) -> Vec<bool> {
        let mut live = self.output.probe.clone();
        self.keys.iter().for_each(|key| key.mark_inputs(&mut live));
        if let Some((_, read)) = &self.residual {
            live.iter_mut().zip(&read.probe).for_each(|(live, read)| *live |= read);
        }
        live
    }

    pub(super) fn run(&self, rows: RowBatch, sink: Sink<'_>) -> Result<()> {
        let keys = self.keys.iter().map(|key| key.evaluate(&rows)).collect::<Result<Vec<_>, _>>()?;
        if let Some(joined) = self.via_dictionary(&rows, &keys)? {
            return sink(joined);
        }
        let matched = self.pair_up(&rows, &Partners::new((&self.index, self.ranges.as_ref()), &rows, &keys)?, sink)?;
        if self.kind == JoinKind::Inner {
            return Ok(());
        }
        let found = self.three_valued(matched, &keys);
        let mut rows = rows.keep(&self.output.probe);
        match self.kind {
            JoinKind::Semi => sink(rows.filter(&found)?),
            JoinKind::Anti => sink(rows.filter(&not(&found)?)?),
            JoinKind::Mark => {
                rows.columns.push(Arc::new(found));
                sink(rows)
            }
            JoinKind::Inner | JoinKind::Outer => {
                let unmatched = rows.filter(&not(&found)?)?;
                let nulls =
                    self.build.clone().keep(&self.output.build).take(&UInt32Array::new_null(unmatched.count))?;
                sink(self.side_by_side(unmatched, nulls))
            }
        }
    }

    /// The fast path for the usual star join: a dictionary-encoded key against a build side with unique keys.
    ///
    /// Only the dictionary's entries are looked up. The added columns reuse the key's codes, so they cost nothing for
    /// each row. Returns `None` if the fast path does not apply.
    fn via_dictionary(&self, rows: &RowBatch, keys: &[ArrayRef]) -> Result<Option<RowBatch>> {
        let ([key], JoinKind::Inner, None) = (keys, self.kind, &self.residual) else { return Ok(None) };
        let key = key.as_dictionary_opt::<UInt16Type>();
        let Some(key) = key.filter(|key| key.values().len() < rows.count && key.keys().null_count() == 0) else {
            return Ok(None);
        };
        let buckets = self.index.look_up(std::slice::from_ref(key.values()), key.values().len())?;
        let partners: Vec<&[u32]> = buckets.iter().map(|&bucket| self.index.rows_in(bucket)).collect();
        if self.build.count == 0 || partners.iter().any(|partners| partners.len() > 1) {
            return Ok(None);
        }
        // Unmatched entries point at row 0, which is harmless because their probe rows are filtered out below.
        let places = UInt32Array::from_iter_values(partners.iter().map(|it| it.first().copied().unwrap_or(0)));
        let entries = self.build.clone().keep(&self.output.build).take(&places)?.decoded()?.columns;
        if !entries.iter().all(|column| column.data_type().is_null() || may_be_dictionary(column.data_type())) {
            return Ok(None);
        }
        let matched = BooleanBuffer::from_iter(partners.iter().map(|partners| !partners.is_empty()));
        let matched = expand_dictionary(&key.with_values(Arc::new(BooleanArray::from(matched))))?;

        let mut probe = rows.clone().keep(&self.output.probe);
        // The key goes through the filter as an extra column, so that its codes stay aligned with the rows.
        probe.columns.push(Arc::new(key.clone()));
        let mut probe = probe.filter(matched.as_boolean())?;
        let Some(key) = probe.columns.pop().filter(|_| probe.count > 0) else { return Ok(None) };
        let of_rows = |entries: ArrayRef| match entries.data_type() {
            DataType::Null => Arc::new(NullArray::new(key.len())) as ArrayRef,
            _ => key.as_any_dictionary().with_values(entries),
        };
        let build = RowBatch::new(entries.into_iter().map(of_rows).collect(), probe.count);
        Ok(Some(self.side_by_side(probe, build)))
    }

    /// Returns which probe rows have a match. For inner and outer joins, the matching pairs also go to `sink`.
    fn pair_up(&self, rows: &RowBatch, partners: &Partners, sink: Sink<'_>) -> Result<BooleanBuffer> {
        if let Some(residual) = self.residual.as_ref().filter(|_| self.stops_at_a_match) {
            return self.search(rows, partners, residual);
        }
        let yields_pairs = matches!(self.kind, JoinKind::Inner | JoinKind::Outer);
        let (mut matched, mut next) = (vec![false; if self.residual.is_some() { rows.count } else { 0 }], 0);
        while next < rows.count && (yields_pairs || self.residual.is_some()) {
            let mut pairs = self.next_pairs(partners, &mut next);
            if let Some((condition, read)) = &self.residual {
                pairs.retain(&condition.passes(&self.gather(rows, &pairs, read)?)?);
                pairs.probe.iter().for_each(|&row| matched[row as usize] = true);
            }
            if yields_pairs {
                sink(self.gather(rows, &pairs, &self.output)?)?;
            }
        }
        Ok(match self.residual {
            Some(_) => matched.into(),
            None => BooleanBuffer::collect_bool(rows.count, |row| is_match(partners.buckets[row])),
        })
    }

    /// Which probe rows have a match. Each round tests those that have none yet against twice as many partners as the last.
    fn search(
        &self,
        rows: &RowBatch,
        partners: &Partners,
        (condition, read): &(Expression, Columns),
    ) -> Result<BooleanBuffer> {
        let ([mut open, _], mut matched, mut tried) = (first_matches(&partners.buckets), vec![false; rows.count], 0);
        let mut buffer = Vec::new();
        while !open.is_empty() {
            let (step, mut with_more) = (PAIRS_IN_A_BATCH.min(tried + 1), Vec::new());
            for some in open.chunks(PAIRS_IN_A_BATCH / step) {
                let mut pairs = Pairs { probe: Vec::new(), build: Vec::new() };
                for &row in some {
                    let untried = &partners.some_of(row as usize, tried + step + 1, &mut buffer)[tried..];
                    with_more.extend((untried.len() > step).then_some(row));
                    pairs.build.extend(untried.iter().take(step));
                    pairs.probe.resize(pairs.build.len(), row);
                }
                let passed = condition.passes(&self.gather(rows, &pairs, read)?)?;
                passed.set_indices().for_each(|pair| matched[pairs.probe[pair] as usize] = true);
            }
            tried += step;
            open = with_more;
            open.retain(|&row| !matched[row as usize]);
        }
        Ok(matched.into())
    }

    /// A batch of the pairs that may match, from probe row `next` on, which it advances.
    fn next_pairs(&self, partners: &Partners, next: &mut usize) -> Pairs {
        let (buckets, mut buffer) = (&partners.buckets, Vec::new());
        if self.index.most_matches() <= 1 {
            *next = buckets.len();
            let [probe, build] = first_matches(buckets);
            return Pairs { probe, build };
        }
        let mut pairs = Pairs { probe: Vec::with_capacity(buckets.len()), build: Vec::with_capacity(buckets.len()) };
        while *next < buckets.len() && pairs.probe.len() < PAIRS_IN_A_BATCH {
            for &partner in partners.of(*next, &mut buffer) {
                pairs.probe.push(*next as u32);
                pairs.build.push(partner);
            }
            *next += 1;
        }
        pairs
    }

    fn gather(&self, rows: &RowBatch, pairs: &Pairs, columns: &Columns) -> Result<RowBatch> {
        let mut probe = rows.clone().keep(&columns.probe);
        // Usually each probe row has exactly one match, and then the probe columns need no copying.
        if !pairs.probe.iter().copied().eq(0..rows.count as u32) {
            probe = probe.take(&pairs.probe.clone().into())?;
        }
        Ok(self.side_by_side(probe, self.build.clone().keep(&columns.build).take(&pairs.build.clone().into())?))
    }

    fn side_by_side(&self, mut probe: RowBatch, build: RowBatch) -> RowBatch {
        let place = if self.probe_is_left { probe.columns.len() } else { 0 };
        probe.columns.splice(place..place, build.columns);
        probe
    }

    fn three_valued(&self, matched: BooleanBuffer, keys: &[ArrayRef]) -> BooleanArray {
        let known = match self.unknown {
            Unknown::Never => None,
            Unknown::ForNullKeys => any_null(keys),
            Unknown::Always => Some(NullBuffer::new(matched.clone())),
        };
        BooleanArray::new(matched, known)
    }
}

/// The row numbers of candidate pairs, on each side.
struct Pairs {
    probe: Vec<u32>,
    build: Vec<u32>,
}

impl Pairs {
    fn retain(&mut self, passed: &BooleanBuffer) {
        for side in [&mut self.probe, &mut self.build] {
            *side = passed.set_indices().map(|pair| side[pair]).collect();
        }
    }
}

/// Whether `plan` has every row of a table. A dimension with no filter lacks few of the keys that are looked up in it.
fn is_whole_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => is_whole_table(plan.inputs()[0]),
        _ => CatalogTable::of(plan).is_some(),
    }
}
