//! Clues: what the index says about an expression in blocks that nobody has read.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, UInt32Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{binary, cast, take};
use arrow::datatypes::{DataType, Int64Type};
use firstlight_model::BlockId;

use super::incidents::InputColumn;
use super::numbers::failure;
use firstlight_compute::Result;

/// All that the index can tell about one query.
#[derive(Default)]
pub struct BlockStatistics {
    /// About its keys, filters and arguments.
    pub expressions: Vec<ExpressionBounds>,
    /// About the columns behind its calls.
    pub inputs: Vec<InputColumn>,
}

/// An expression of one column of the sampled table, and that column's bounds in every block.
pub struct ExpressionBounds {
    /// What the query uses the expression for.
    pub role: Role,
    /// The column's lower bound in each block of the table, or NULL if it is unknown.
    pub min: ArrayRef,
    /// Its upper bound.
    pub max: ArrayRef,
    /// From values of the column to values of the expression.
    #[expect(clippy::type_complexity, reason = "an alias would only hide the signature")]
    pub evaluate: Box<dyn Fn(&ArrayRef) -> Result<ArrayRef> + Send + Sync>,
}

/// What a query uses an expression for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is the key at this place.
    Key(usize),
    /// Only rows for which it is true are aggregated.
    Filter,
    /// It is the argument of the call at this place, or NULL for a value that the query filters out.
    Argument(usize),
}

impl ExpressionBounds {
    /// The expression at each of `fractions` of the way from a block's lower bound to its upper one, block by block.
    /// In a type with nothing known to lie between two values, the nearer bound is taken.
    pub(super) fn probe(&self, blocks: &[BlockId], fractions: &[f64]) -> Result<ArrayRef> {
        self.probe_between(blocks, blocks, fractions)
    }

    /// The same over each run of `length` of the blocks, from its least lower bound to its greatest upper one. Unless
    /// `length` is one, this must be a clue of time.
    pub(super) fn probe_runs(&self, blocks: &[BlockId], length: usize, fractions: &[f64]) -> Result<ArrayRef> {
        if length == 1 {
            return self.probe(blocks, fractions);
        }
        let (min, max) = (integers(&self.min)?, integers(&self.max)?);
        let runs = || blocks.chunks(length).map(|run| run.iter().copied());
        let earliest = runs().filter_map(|run| run.min_by_key(|&block| min.value(block as usize)));
        let latest = runs().filter_map(|run| run.max_by_key(|&block| max.value(block as usize)));
        self.probe_between(&Vec::from_iter(earliest), &Vec::from_iter(latest), fractions)
    }

    /// For a clue of time, how long each block of the table lasts.
    pub(super) fn durations(&self) -> Result<impl Fn(BlockId) -> f64> {
        let (min, max) = (integers(&self.min)?, integers(&self.max)?);
        Ok(move |block| max.value(block as usize).saturating_sub(min.value(block as usize)) as f64)
    }

    fn probe_between(&self, from: &[BlockId], to: &[BlockId], fractions: &[f64]) -> Result<ArrayRef> {
        let repeated = |bounds: &ArrayRef, blocks: &[BlockId]| {
            let places = blocks.iter().flat_map(|&block| std::iter::repeat_n(block, fractions.len()));
            take(bounds, &UInt32Array::from_iter_values(places), None).map_err(failure)
        };
        let (min, max) = (repeated(&self.min, from)?, repeated(&self.max, to)?);
        let fractions = fractions.iter().cycle().take(min.len());

        let data_type = self.min.data_type();
        if !(self.is_time() || data_type.is_signed_integer()) {
            let is_nearer_max: BooleanArray = fractions.map(|&fraction| Some(fraction > 0.5)).collect();
            return (self.evaluate)(&zip(&is_nearer_max, &max, &min).map_err(failure)?);
        }
        let (min, max) = (integers(&min)?, integers(&max)?);
        let spans: Int64Array = binary(&min, &max, |min, max| max.saturating_sub(min)).map_err(failure)?;
        let offsets = spans.values().iter().zip(fractions).map(|(&span, at)| (span as f64 * at).round() as i64);
        let values = min.values().iter().zip(offsets).map(|(min, offset)| min.saturating_add(offset));
        let values: ArrayRef = Arc::new(Int64Array::new(values.collect(), spans.nulls().cloned()));
        (self.evaluate)(&cast(&values, data_type).map_err(failure)?)
    }

    /// Whether rows can be expected to lie about evenly between a block's bounds.
    pub(super) fn is_time(&self) -> bool {
        matches!(self.min.data_type(), DataType::Timestamp(..) | DataType::Date32 | DataType::Date64)
    }
}

fn integers(bounds: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(bounds, &DataType::Int64).map_err(failure)?.as_primitive::<Int64Type>().clone())
}
