//! The broadcast hash join: the build side is read in full and indexed once, and the probe side streams past it.
//!
//! Invariant: only joins whose result for a probe row depends on no other probe row run here. That makes it sound to
//! sample the probe side, and to join it block by block.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, NullArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{cast, not};
use arrow::datatypes::{DataType, UInt16Type};
use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::{Expr, Join};

use super::batch::{decode, may_be_dictionary};
use super::expression::expand_dictionary;
use super::join_index::{JoinIndex, any_null};
use super::{Expression, RowBatch, Sink, local};
use crate::error::{Error, Result};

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
    /// The join's non-equality condition, and the columns that it reads.
    residual: Option<(Expression, Columns)>,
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
    /// Reads and indexes the build side, given that `side` is the probe side. `live` marks the output columns that will
    /// be read.
    pub(super) fn new(join: &Join, side: usize, live: &[bool]) -> Result<BroadcastJoin> {
        let kind = JoinKind::of(join, side).ok_or_else(|| Error::refusal("This join cannot be run block by block"))?;
        let probe_is_left = side == 0;
        let (probe_plan, build_plan) =
            if probe_is_left { (&join.left, &join.right) } else { (&join.right, &join.left) };
        let (left_keys, right_keys): (Vec<&Expr>, Vec<&Expr>) =
            join.on.iter().map(|(left, right)| (left, right)).unzip();
        let (keys, build_keys) = if probe_is_left { (left_keys, right_keys) } else { (right_keys, left_keys) };
        let compile = |keys: Vec<&Expr>, schema: &DFSchema| {
            keys.into_iter().map(|key| Expression::compile(key, schema)).collect::<Result<Vec<_>, _>>()
        };
        let by_side = |both: &[bool]| {
            let (left, right) = both.split_at(join.left.schema().fields().len());
            let (probe, build) = if probe_is_left { (left, right) } else { (right, left) };
            Columns { probe: probe.to_vec(), build: build.to_vec() }
        };

        let mut build = local::evaluate(build_plan)?;
        let build_keys = compile(build_keys, build_plan.schema())?;
        let build_keys =
            build_keys.iter().map(|key| Ok(decode(&key.evaluate(&build)?)?)).collect::<Result<Vec<_>>>()?;
        let index = JoinIndex::new(&build_keys, build.count, join.null_equality == NullEquality::NullEqualsNull)?;
        let unknown = match any_null(&build_keys) {
            _ if !join.null_aware || build.count == 0 => Unknown::Never,
            Some(nulls) if nulls.null_count() > 0 => Unknown::Always,
            _ => Unknown::ForNullKeys,
        };
        // Dictionary-encode the build side's strings, so that later operators copy and group by codes.
        for column in build.columns.iter_mut().filter(|column| column.data_type() == &DataType::Utf8) {
            *column = cast(column, &DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8)))?;
        }

        let residual = join.filter.as_ref().map(|filter| {
            let both = join.left.schema().join(join.right.schema())?;
            let (condition, mut read) = (Expression::compile(filter, &both)?, vec![false; both.fields().len()]);
            condition.mark_inputs(&mut read);
            Ok::<_, Error>((condition, by_side(&read)))
        });
        let output = match kind {
            JoinKind::Inner | JoinKind::Outer => by_side(live),
            _ => Columns { probe: live[..probe_plan.schema().fields().len()].to_vec(), build: Vec::new() },
        };
        let keys = compile(keys, probe_plan.schema())?;
        Ok(BroadcastJoin { kind, probe_is_left, keys, build, index, residual: residual.transpose()?, output, unknown })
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
        let matched = self.pair_up(&rows, &self.index.look_up(&keys, rows.count)?, sink)?;
        if self.kind == JoinKind::Inner {
            return Ok(());
        }
        let found = self.three_valued(matched.into(), &keys);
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
    fn pair_up(&self, rows: &RowBatch, buckets: &[u32], sink: Sink<'_>) -> Result<Vec<bool>> {
        let yields_pairs = matches!(self.kind, JoinKind::Inner | JoinKind::Outer);
        if !yields_pairs && self.residual.is_none() {
            return Ok(buckets.iter().map(|&bucket| !self.index.rows_in(bucket).is_empty()).collect());
        }
        let mut matched = vec![false; rows.count];
        let mut next = 0;
        while next < rows.count {
            let mut pairs = Pairs { probe: Vec::with_capacity(rows.count), build: Vec::with_capacity(rows.count) };
            while next < rows.count && pairs.probe.len() < PAIRS_IN_A_BATCH {
                for &partner in self.index.rows_in(buckets[next]) {
                    pairs.probe.push(next as u32);
                    pairs.build.push(partner);
                }
                next += 1;
            }
            if let Some((condition, read)) = &self.residual {
                pairs.retain(&condition.test(&self.gather(rows, &pairs, read)?)?);
            }
            pairs.probe.iter().for_each(|&row| matched[row as usize] = true);
            if yields_pairs {
                sink(self.gather(rows, &pairs, &self.output)?)?;
            }
        }
        Ok(matched)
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
    fn retain(&mut self, passed: &BooleanArray) {
        for side in [&mut self.probe, &mut self.build] {
            let mut outcomes = passed.iter();
            side.retain(|_| outcomes.next() == Some(Some(true)));
        }
    }
}
