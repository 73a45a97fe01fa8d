//! The hash join of two shuffled inputs: part of the build side is indexed in memory, and the probe side streams past.
//!
//! Invariant: the build side is the one whose unmatched rows matter. So it can be cut into pieces anywhere, even within
//! a key, as long as each piece meets every probe row that it could match.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array, new_null_array};
use arrow::compute::not;
use datafusion::common::{DFSchemaRef, JoinType, NullEquality};
use datafusion::logical_expr::{Join, LogicalPlan};

use super::batch::decode;
use super::broadcast_join::JoinKind;
use super::join_index::JoinIndex;
use super::range_index::{Inequalities, Partners, RangeIndex};
use super::{Expression, RowBatch, Sink};
use crate::error::{Error, Result};

const PAIRS_IN_A_BATCH: usize = 1 << 16;

/// One pass over both sides of a join.
pub(crate) struct PartitionedJoin {
    /// The index of the build side: 0 for left, 1 for right.
    pub side: usize,
    kind: JoinKind,
    /// Whether matching pairs are output, as opposed to only marking the build rows that have a match.
    yields_pairs: bool,
    /// The key expressions of the left and right sides.
    keys: [Vec<Expression>; 2],
    nulls_match: bool,
    /// The join's non-equality condition, and the columns that it reads.
    residual: Option<(Expression, Vec<bool>)>,
    inequalities: Option<Inequalities>,
    probe_schema: DFSchemaRef,
}

impl PartitionedJoin {
    /// The passes that together compute `plan`. Where either side could be the build side, the `smaller` one is.
    pub(crate) fn passes(plan: &LogicalPlan, smaller: usize) -> Result<Vec<PartitionedJoin>> {
        let unsupported = || Error::refusal("This join cannot be run in parts; please report this bug");
        let LogicalPlan::Join(join) = plan else { return Err(unsupported()) };
        // A full join is a left join, plus a second pass that finds the right side's unmatched rows.
        if join.join_type == JoinType::Full {
            let unmatched_right =
                PartitionedJoin { yields_pairs: false, ..PartitionedJoin::new(join, 1, JoinKind::Outer)? };
            return Ok(vec![PartitionedJoin::new(join, 0, JoinKind::Outer)?, unmatched_right]);
        }
        let mut ways = [smaller, 1 - smaller].into_iter().filter_map(|side| Some((side, JoinKind::of(join, side)?)));
        let (side, kind) = ways.next().filter(|_| !join.null_aware).ok_or_else(unsupported)?;
        Ok(vec![PartitionedJoin::new(join, side, kind)?])
    }

    fn new(join: &Join, side: usize, kind: JoinKind) -> Result<PartitionedJoin> {
        let mut keys = [Vec::new(), Vec::new()];
        for (left, right) in &join.on {
            keys[0].push(Expression::compile(left, join.left.schema())?);
            keys[1].push(Expression::compile(right, join.right.schema())?);
        }
        let residual = join.filter.as_ref().map(|filter| {
            let both = join.left.schema().join(join.right.schema())?;
            let (condition, mut read) = (Expression::compile(filter, &both)?, vec![false; both.fields().len()]);
            condition.mark_inputs(&mut read);
            Ok::<_, Error>((condition, read))
        });
        Ok(PartitionedJoin {
            side,
            kind,
            yields_pairs: matches!(kind, JoinKind::Inner | JoinKind::Outer),
            keys,
            nulls_match: join.null_equality == NullEquality::NullEqualsNull,
            residual: residual.transpose()?,
            inequalities: Inequalities::of(join, side),
            probe_schema: [&join.left, &join.right][1 - side].schema().clone(),
        })
    }

    /// Joins one piece of the build side to the probe rows, and sends `sink` the output.
    pub(crate) fn run(
        &self,
        build: &RowBatch,
        probe: impl Iterator<Item = Result<RowBatch>>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let index = JoinIndex::new(&self.keys_of(self.side, build)?, build.count, self.nulls_match)?;
        let ranges = self.inequalities.clone().map_or(Ok(None), |it| RangeIndex::new(it, build, &index))?;
        let (mut matched, mut buffer) = (vec![false; build.count], Vec::new());
        for rows in probe {
            let rows = rows?;
            let candidates = Partners::new((&index, ranges.as_ref()), &rows, &self.keys_of(1 - self.side, &rows)?)?;
            let mut pairs = [Vec::new(), Vec::new()];
            for row in 0..rows.count as u32 {
                let partners = candidates.of(row as usize, &mut buffer);
                if self.yields_pairs {
                    pairs[0].extend(partners);
                } else if self.residual.is_some() {
                    // An existence test need not retest a build row that already has a match.
                    pairs[0].extend(partners.iter().filter(|&&partner| !matched[partner as usize]));
                // With no residual condition a bucket's rows all match together, so its first row tells whether it is
                // marked.
                } else if partners.first().is_some_and(|&first| !matched[first as usize]) {
                    partners.iter().for_each(|&partner| matched[partner as usize] = true);
                }
                let count = pairs[0].len();
                pairs[1].resize(count, row);
                if count >= PAIRS_IN_A_BATCH {
                    self.test_pairs([build, &rows], std::mem::take(&mut pairs), &mut matched, sink)?;
                }
            }
            self.test_pairs([build, &rows], pairs, &mut matched, sink)?;
            // Stop once every build row has a match. Otherwise each piece of a key that is hot on both sides would read
            // the whole probe side.
            if !self.yields_pairs && !matched.contains(&false) {
                break;
            }
        }

        let matched = BooleanArray::from(matched);
        match self.kind {
            JoinKind::Inner => Ok(()),
            JoinKind::Semi => sink(build.filter(&matched)?),
            JoinKind::Anti => sink(build.filter(&not(&matched)?)?),
            JoinKind::Mark => {
                sink(RowBatch { columns: [&build.columns[..], &[Arc::new(matched)]].concat(), ..build.clone() })
            }
            JoinKind::Outer => {
                let unmatched = build.filter(&not(&matched)?)?;
                let nulls = self.probe_schema.fields().iter().map(|it| new_null_array(it.data_type(), unmatched.count));
                let nulls = RowBatch::new(nulls.collect(), unmatched.count);
                sink(self.side_by_side(unmatched, nulls))
            }
        }
    }

    fn keys_of(&self, side: usize, rows: &RowBatch) -> Result<Vec<ArrayRef>> {
        self.keys[side].iter().map(|key| Ok(decode(&key.evaluate(rows)?)?)).collect()
    }

    /// Applies the residual condition to (build, probe) pairs with equal keys, and marks the build rows that match.
    fn test_pairs(
        &self,
        sides: [&RowBatch; 2],
        mut pairs: [Vec<u32>; 2],
        matched: &mut [bool],
        sink: Sink<'_>,
    ) -> Result<()> {
        if pairs[0].is_empty() {
            return Ok(());
        }
        if let Some((condition, read)) = &self.residual {
            let (left, right) = read.split_at(sides[self.side].columns.len());
            let read = [left, right];
            let needed = [sides[0].clone().keep(read[self.side]), sides[1].clone().keep(read[1 - self.side])];
            let passed = condition.test(&self.gather(needed.each_ref(), &pairs)?)?;
            for side in &mut pairs {
                let mut outcomes = passed.iter();
                side.retain(|_| outcomes.next() == Some(Some(true)));
            }
        }
        pairs[0].iter().for_each(|&row| matched[row as usize] = true);
        // Call the sink even when there is no output, so that it can pause or cancel a long join.
        sink(if self.yields_pairs { self.gather(sides, &pairs)? } else { RowBatch::new(Vec::new(), 0) })
    }

    fn gather(&self, [build, probe]: [&RowBatch; 2], pairs: &[Vec<u32>; 2]) -> Result<RowBatch> {
        let [build_rows, probe_rows] = pairs.clone().map(UInt32Array::from);
        Ok(self.side_by_side(build.take(&build_rows)?, probe.take(&probe_rows)?))
    }

    fn side_by_side(&self, mut build: RowBatch, probe: RowBatch) -> RowBatch {
        let place = if self.side == 0 { build.columns.len() } else { 0 };
        build.columns.splice(place..place, probe.columns);
        build.carried.extend(probe.carried);
        build
    }
}
