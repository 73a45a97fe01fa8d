//! Joins some rows of one side, which are held and indexed, to a stream of the other side's.
//!
//! Invariant: the held side is the one whose lonely rows matter. So it can be cut into pieces anywhere, even within a key,
//! as long as each piece meets every row that it could match.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array, new_null_array};
use arrow::compute::not;
use datafusion::common::{DFSchemaRef, JoinType, NullEquality};
use datafusion::logical_expr::{Join, LogicalPlan};

use super::join::Kind;
use super::join_index::JoinIndex;
use super::rows::decode;
use super::{Expression, Rows, Sink};
use crate::error::{Error, Result};

const PAIRS_IN_A_BATCH: usize = 1 << 16;

/// One pass over both sides of a join.
pub(crate) struct HeldJoin {
    /// Which side is held.
    pub side: usize,
    kind: Kind,
    yields_pairs: bool,
    /// The left side's, and the right's.
    keys: [Vec<Expression>; 2],
    nulls_match: bool,
    /// What a pair must meet besides equal keys, and the columns that it reads.
    residual: Option<(Expression, Vec<bool>)>,
    passing_schema: DFSchemaRef,
}

impl HeldJoin {
    /// The passes whose rows together are those of `plan`. Given the choice, they hold the `smaller` side.
    pub(crate) fn passes(plan: &LogicalPlan, smaller: usize) -> Result<Vec<HeldJoin>> {
        let unsupported = || Error::refusal("This join cannot be run in parts; please report this bug");
        let LogicalPlan::Join(join) = plan else { return Err(unsupported()) };
        if join.join_type == JoinType::Full {
            let lonely_right = HeldJoin { yields_pairs: false, ..HeldJoin::new(join, 1, Kind::Outer)? };
            return Ok(vec![HeldJoin::new(join, 0, Kind::Outer)?, lonely_right]);
        }
        let mut ways = [smaller, 1 - smaller].into_iter().filter_map(|side| Some((side, Kind::of(join, side)?)));
        let (side, kind) = ways.next().filter(|_| !join.null_aware).ok_or_else(unsupported)?;
        Ok(vec![HeldJoin::new(join, side, kind)?])
    }

    fn new(join: &Join, side: usize, kind: Kind) -> Result<HeldJoin> {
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
        Ok(HeldJoin {
            side,
            kind,
            yields_pairs: matches!(kind, Kind::Inner | Kind::Outer),
            keys,
            nulls_match: join.null_equality == NullEquality::NullEqualsNull,
            residual: residual.transpose()?,
            passing_schema: [&join.left, &join.right][1 - side].schema().clone(),
        })
    }

    /// Gives `sink` what the join makes of the `held` rows.
    pub(crate) fn run(&self, held: &Rows, passing: impl Iterator<Item = Result<Rows>>, sink: Sink<'_>) -> Result<()> {
        let index = JoinIndex::new(&self.keys_of(self.side, held)?, held.count, self.nulls_match)?;
        let mut matched = vec![false; held.count];
        for rows in passing {
            let rows = rows?;
            let buckets = index.look_up(&self.keys_of(1 - self.side, &rows)?, rows.count)?;
            let mut pairs = [Vec::new(), Vec::new()];
            for (bucket, row) in buckets.into_iter().zip(0..) {
                let partners = index.rows_in(bucket);
                if self.yields_pairs {
                    pairs[0].extend(partners);
                } else if self.residual.is_some() {
                    pairs[0].extend(partners.iter().filter(|&&partner| !matched[partner as usize]));
                } else if partners.first().is_some_and(|&first| !matched[first as usize]) {
                    partners.iter().for_each(|&partner| matched[partner as usize] = true);
                }
                let count = pairs[0].len();
                pairs[1].resize(count, row);
                if count >= PAIRS_IN_A_BATCH {
                    self.judge([held, &rows], std::mem::take(&mut pairs), &mut matched, sink)?;
                }
            }
            self.judge([held, &rows], pairs, &mut matched, sink)?;
            // Otherwise each piece of a key that is hot on both sides would read all of the other side.
            if !self.yields_pairs && !matched.contains(&false) {
                break;
            }
        }

        let matched = BooleanArray::from(matched);
        match self.kind {
            Kind::Inner => Ok(()),
            Kind::Semi => sink(held.filter(&matched)?),
            Kind::Anti => sink(held.filter(&not(&matched)?)?),
            Kind::Mark => sink(Rows { columns: [&held.columns[..], &[Arc::new(matched)]].concat(), ..held.clone() }),
            Kind::Outer => {
                let lonely = held.filter(&not(&matched)?)?;
                let nulls = self.passing_schema.fields().iter().map(|it| new_null_array(it.data_type(), lonely.count));
                let nulls = Rows::new(nulls.collect(), lonely.count);
                sink(self.side_by_side(lonely, nulls))
            }
        }
    }

    fn keys_of(&self, side: usize, rows: &Rows) -> Result<Vec<ArrayRef>> {
        self.keys[side].iter().map(|key| Ok(decode(&key.evaluate(rows)?)?)).collect()
    }

    /// Tests pairs of a held and a passing row that have equal keys.
    fn judge(&self, sides: [&Rows; 2], mut pairs: [Vec<u32>; 2], matched: &mut [bool], sink: Sink<'_>) -> Result<()> {
        if pairs[0].is_empty() {
            return Ok(());
        }
        if let Some((condition, read)) = &self.residual {
            let (left, right) = read.split_at(sides[self.side].columns.len());
            let read = [left, right];
            let needed = [sides[0].clone().keep(read[self.side]), sides[1].clone().keep(read[1 - self.side])];
            let passed = condition.test(&self.gather(needed.each_ref(), &pairs)?)?;
            for side in &mut pairs {
                let mut verdicts = passed.iter();
                side.retain(|_| verdicts.next() == Some(Some(true)));
            }
        }
        pairs[0].iter().for_each(|&row| matched[row as usize] = true);
        // Even when no pair passes, the sink hears of it, so that a long join can be interrupted.
        sink(if self.yields_pairs { self.gather(sides, &pairs)? } else { Rows::new(Vec::new(), 0) })
    }

    fn gather(&self, [held, passing]: [&Rows; 2], pairs: &[Vec<u32>; 2]) -> Result<Rows> {
        let [held_rows, passing_rows] = pairs.clone().map(UInt32Array::from);
        Ok(self.side_by_side(held.take(&held_rows)?, passing.take(&passing_rows)?))
    }

    fn side_by_side(&self, mut held: Rows, passing: Rows) -> Rows {
        let place = if self.side == 0 { held.columns.len() } else { 0 };
        held.columns.splice(place..place, passing.columns);
        held.carried.extend(passing.carried);
        held
    }
}
