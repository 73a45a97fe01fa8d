//! Asks the index which clues the table is clustered by, and in which stratum a point between a block's bounds lies.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use firstlight_model::{BlockId, mix};

use super::clue::{ExpressionBounds, Role};
use super::numbers::failure;
use firstlight_compute::Result;

/// The blocks on which a clue is tried before it is applied to all.
const TRIAL_BLOCKS: usize = 256;

/// Numbers the strata by the values of their keys.
pub(super) struct Names {
    /// Each key's place in the aggregation, and its type. With none, there is one stratum.
    keys: Vec<(usize, DataType)>,
    converter: RowConverter,
    numbers: HashMap<Box<[u8]>, usize>,
}

impl Names {
    pub(super) fn new(clues: &[&ExpressionBounds]) -> Result<Names> {
        let mut keys = Vec::new();
        for clue in clues {
            if let Role::Key(place) = clue.role {
                keys.push((place, clue.probe(&[], &[])?.data_type().clone()));
            }
        }
        let fields = keys.iter().map(|(_, data_type)| SortField::new(data_type.clone())).collect();
        Ok(Names { keys, converter: RowConverter::new(fields).map_err(failure)?, numbers: HashMap::new() })
    }

    /// How many strata have been met.
    pub(super) fn count(&self) -> usize {
        self.numbers.len().max(1)
    }

    /// The stratum of each of `rows` groups, given all their keys. A value that the index did not foresee has none.
    pub(super) fn of_groups(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<Option<usize>>> {
        let Names { keys: telling, converter, numbers } = self;
        if telling.is_empty() {
            return Ok(vec![Some(0); rows]);
        }
        let keys = telling.iter().map(|(place, data_type)| cast(&keys[*place], data_type).map_err(failure));
        let names = converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?).map_err(failure)?;
        Ok(names.iter().map(|name| numbers.get(name.as_ref()).copied()).collect())
    }

    /// The stratum at each fraction of each run of `length` blocks, or `None` where a filter fails.
    pub(super) fn probe(
        &mut self,
        clues: &[&ExpressionBounds],
        blocks: &[BlockId],
        length: usize,
        fractions: &[f64],
    ) -> Result<Vec<Option<usize>>> {
        let mut strata = vec![Some(0); blocks.len().div_ceil(length) * fractions.len()];
        let mut keys = Vec::new();
        for clue in clues {
            let values = clue.probe_runs(blocks, length, fractions)?;
            match values.as_boolean_opt().filter(|_| clue.role == Role::Filter) {
                Some(passes) => {
                    let failing = strata.iter_mut().zip(passes).filter(|(_, passes)| *passes != Some(true));
                    failing.for_each(|(stratum, _)| *stratum = None);
                }
                None => keys.push(values),
            }
        }
        if keys.is_empty() {
            return Ok(strata);
        }
        let names = self.converter.convert_columns(&keys).map_err(failure)?;
        let mut last = None;
        for (stratum, name) in strata.iter_mut().zip(&names).filter(|(stratum, _)| stratum.is_some()) {
            // Neighbouring probes mostly agree, which saves nearly all the hashing.
            if last.is_none_or(|(last_name, _)| last_name != name) {
                let next = self.numbers.len();
                last = Some((name, *self.numbers.entry(name.as_ref().into()).or_insert(next)));
            }
            *stratum = last.map(|(_, number)| number);
        }
        Ok(strata)
    }
}

/// Whether the table is clustered by a clue: it varies much less within a block than between two blocks.
///
/// That also rules out expressions that bounds say nothing about. `id % 10` differs as often within blocks as between
/// them, and `depot = 'D007'` is false at all bounds alike.
pub(super) fn is_telling(clue: &ExpressionBounds, needed: &[BlockId]) -> Result<bool> {
    let is_unknown = |&block: &BlockId| clue.min.is_null(block as usize) || clue.max.is_null(block as usize);
    let has_gaps = clue.min.logical_null_count() + clue.max.logical_null_count() > 0;
    if matches!(clue.role, Role::Argument(_)) || (has_gaps && needed.iter().any(is_unknown)) {
        return Ok(false);
    }
    let draw = |salt: u64| -> Vec<BlockId> {
        (0..TRIAL_BLOCKS as u64).map(|n| needed[(mix(salt, n) % needed.len() as u64) as usize]).collect()
    };
    let (blocks, others) = (draw(0), draw(1));
    let start = clue.probe(&blocks, &[0.0])?;
    let differs = |blocks: &[BlockId], fraction: f64| -> Result<_> {
        Ok(distinct(&start, &clue.probe(blocks, &[fraction])?).map_err(failure)?.values().clone())
    };
    let within = (&differs(&blocks, 0.5)? | &differs(&blocks, 1.0)?).count_set_bits();
    let between = differs(&others, 1.0)?.count_set_bits();
    // A span of time tells only its two edge blocks from the rest, but unless it does they look like wild outliers.
    let mostly_passes = start.as_boolean_opt().is_some_and(|passes| 2 * passes.true_count() > TRIAL_BLOCKS);
    let marks_edges = clue.is_time() && 4 * within <= TRIAL_BLOCKS && (mostly_passes || clue.role != Role::Filter);
    Ok(marks_edges || between >= TRIAL_BLOCKS / 16 && 2 * within < between)
}
