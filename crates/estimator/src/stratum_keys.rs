//! Finds the expressions that the table is clustered by, and the stratum of any point between a block's bounds.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array, new_null_array};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use firstlight_compute::Result;
use firstlight_model::{BlockId, mix};

use super::block_statistics::{ExpressionBounds, Role};
use super::floats::failure;

/// How many blocks are drawn to test whether the table is clustered by an expression.
const TRIAL_BLOCKS: usize = 256;

/// How many blocks or ranges are searched for changes that their ends and middle hide, and at how many points each.
const SEARCHED_RANGES: usize = 1024;
const SEARCH_POINTS: usize = 16;

/// Numbers the strata by the values of their keys.
pub(super) struct StratumKeys {
    /// Each stratifying key's position among the aggregation's keys, and its type. With no keys, there is one stratum.
    keys: Vec<(usize, DataType)>,
    converter: RowConverter,
    /// From a stratum's keys, in Arrow's row format, to its number.
    numbers: HashMap<Box<[u8]>, usize>,
    /// Whether a key of time has been NULL at a probe. Its group then also has the rows whose time is NULL, in any block.
    pub(super) has_null_time: bool,
}

impl StratumKeys {
    pub(super) fn new(expressions: &[&ExpressionBounds]) -> Result<StratumKeys> {
        let mut keys = Vec::new();
        for expression in expressions {
            if let Role::Key(place) = expression.role {
                // Evaluating on no blocks gives the expression's type.
                keys.push((place, expression.probe(&[], &[])?.data_type().clone()));
            }
        }
        let fields = keys.iter().map(|(_, data_type)| SortField::new(data_type.clone())).collect();
        Ok(StratumKeys {
            keys,
            converter: RowConverter::new(fields).map_err(failure)?,
            numbers: HashMap::new(),
            has_null_time: false,
        })
    }

    /// How many of the aggregation's keys stratify.
    pub(super) fn key_count(&self) -> usize {
        self.keys.len()
    }

    /// How many strata the probes have found so far.
    pub(super) fn count(&self) -> usize {
        self.numbers.len().max(1)
    }

    /// Numbers the stratum of the rows whose keys are all NULL.
    pub(super) fn add_null_stratum(&mut self) -> Result<usize> {
        let keys = Vec::from_iter(self.keys.iter().map(|(_, data_type)| new_null_array(data_type, 1)));
        let (rows, next) = (self.converter.convert_columns(&keys).map_err(failure)?, self.numbers.len());
        Ok(*self.numbers.entry(rows.row(0).as_ref().into()).or_insert(next))
    }

    /// The stratum of each of `rows` groups, given all their keys. A group whose keys no probe found has none.
    pub(super) fn of_groups(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<usize>>> {
        let StratumKeys { keys: stratifying, converter, numbers, .. } = self;
        if stratifying.is_empty() {
            return Ok(vec![Some(0); rows]);
        }
        let keys = stratifying.iter().map(|(place, data_type)| cast(&keys[*place], data_type).map_err(failure));
        let rows = converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?).map_err(failure)?;
        Ok(rows.iter().map(|key| numbers.get(key.as_ref()).copied()).collect())
    }

    /// The stratum at each of `fractions` through each range of `length` blocks, or `None` where a filter rejects the
    /// point.
    pub(super) fn probe(
        &mut self,
        expressions: &[&ExpressionBounds],
        blocks: &[BlockId],
        length: usize,
        fractions: &[f64],
    ) -> Result<Vec<Option<usize>>> {
        let mut strata = vec![Some(0); blocks.len().div_ceil(length) * fractions.len()];
        let mut keys = Vec::new();
        for expression in expressions {
            let values = expression.probe_ranges(blocks, length, fractions)?;
            match values.as_boolean_opt().filter(|_| expression.role == Role::Filter) {
                Some(passes) => {
                    let failing = strata.iter_mut().zip(passes).filter(|(_, passes)| *passes != Some(true));
                    failing.for_each(|(stratum, _)| *stratum = None);
                }
                None => {
                    self.has_null_time |= expression.is_time() && values.logical_null_count() > 0;
                    keys.push(values);
                }
            }
        }
        if keys.is_empty() {
            return Ok(strata);
        }
        let rows = self.converter.convert_columns(&keys).map_err(failure)?;
        let mut last = None;
        for (stratum, key) in strata.iter_mut().zip(&rows).filter(|(stratum, _)| stratum.is_some()) {
            // Neighbouring probes mostly agree, which saves nearly all the hashing.
            if last.is_none_or(|(last_key, _)| last_key != key) {
                let next = self.numbers.len();
                last = Some((key, *self.numbers.entry(key.as_ref().into()).or_insert(next)));
            }
            *stratum = last.map(|(_, number)| number);
        }
        Ok(strata)
    }
}

/// Whether the table is clustered by an expression: its value varies much less within a block than between two blocks.
///
/// That also rules out expressions that bounds say nothing about. `id % 10` differs as often within blocks as between
/// them, and `depot = 'D007'` is false at all bounds alike.
pub(super) fn is_clustered_by(expression: &ExpressionBounds, needed: &[BlockId]) -> Result<bool> {
    let is_unknown = |&block: &BlockId| {
        expression.min.is_null(expression.zones.of(block)) || expression.max.is_null(expression.zones.of(block))
    };
    let has_gaps = expression.min.logical_null_count() + expression.max.logical_null_count() > 0;
    if has_gaps && needed.iter().any(is_unknown) {
        return Ok(false);
    }
    let draw = |salt: u64| -> Vec<BlockId> {
        (0..TRIAL_BLOCKS as u64).map(|n| needed[(mix(salt, n) % needed.len() as u64) as usize]).collect()
    };
    let (blocks, others) = (draw(0), draw(1));
    let start = expression.probe(&blocks, &[0.0])?;
    let differs = |blocks: &[BlockId], fraction: f64| -> Result<_> {
        Ok(distinct(&start, &expression.probe(blocks, &[fraction])?).map_err(failure)?.values().clone())
    };
    let within = (&differs(&blocks, 0.5)? | &differs(&blocks, 1.0)?).count_set_bits();
    let between = differs(&others, 1.0)?.count_set_bits();
    // A time range that nearly all needed blocks pass separates only its two edge blocks from the rest. It is used all
    // the same, or those two would look like outliers.
    let mostly_passes = start.as_boolean_opt().is_some_and(|passes| 2 * passes.true_count() > TRIAL_BLOCKS);
    let separates_edges =
        expression.is_time() && 4 * within <= TRIAL_BLOCKS && (mostly_passes || expression.role != Role::Filter);
    Ok(separates_edges || between >= TRIAL_BLOCKS / 16 && 2 * within < between)
}

/// Whether an expression of time would put rows in a stratum to which the bounds do not lead. Rows whose time is NULL may
/// be in any block, and a span such as one minute of each hour may lie between the ends and middle of `length` blocks.
pub(super) fn escapes_its_bounds(expression: &ExpressionBounds, needed: &[BlockId], length: usize) -> Result<bool> {
    let of_null = (expression.evaluate)(&new_null_array(expression.min.data_type(), 1))?;
    let places_null = match of_null.as_boolean_opt().filter(|_| expression.role == Role::Filter) {
        Some(passes) => passes.true_count() > 0,
        None => of_null.logical_null_count() == 0,
    };
    if places_null {
        return Ok(true);
    }
    let step = needed.len().div_ceil(length * SEARCHED_RANGES);
    let blocks = Vec::from_iter(needed.chunks(length).step_by(step).flatten().copied());
    // Multiples of the golden ratio fall in step with no period.
    let scattered = (1..).map(|place| (f64::from(place) * 0.618_033_988_749_895).fract());
    let fractions = Vec::from_iter([0.0, 0.5, 1.0].into_iter().chain(scattered).take(SEARCH_POINTS));
    let values = expression.probe_ranges(&blocks, length, &fractions)?;
    let starts = UInt32Array::from_iter_values((0..values.len()).map(|place| (place - place % SEARCH_POINTS) as u32));
    let differs = distinct(&values, &take(&values, &starts, None).map_err(failure)?).map_err(failure)?;
    let differs = Vec::from_iter(differs.values());
    Ok(differs.chunks(SEARCH_POINTS).any(|range| !range[1] && !range[2] && range.contains(&true)))
}
