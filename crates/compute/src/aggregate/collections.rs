//! The aggregates that are read from each group's sorted values and their counts: the list of them, and the commonest.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::take;
use arrow::datatypes::Field;
use firstlight_model::Failure;

use super::encoding::Encoding;
use super::error::failure;
use super::state::values::Lists;
use crate::budget;
use crate::error::Result;

/// The most that one page's lists may take. A value is stored once however often it occurs, so they can dwarf the page.
const LIST_BYTES_MAX: u64 = 1 << 30;

/// What an item takes besides a string's bytes: its index, and its word or its offset.
const ITEM_BYTES: u64 = 12;

/// Each group's values in order, each as often as it occurred if they were counted. A group with none has NULL.
pub(super) fn lists(lists: &Lists, encoding: &Encoding) -> Result<ArrayRef> {
    let copies = |entry: usize| lists.counts.as_ref().map_or(1, |counts| counts.value(entry) as u64);
    let strings = lists.values.as_binary_opt::<i32>();
    let width = |entry: usize| ITEM_BYTES + strings.map_or(0, |strings| strings.value_length(entry) as u64);
    let entries = 0..lists.values.len();
    let bytes = entries.clone().map(|entry| copies(entry).saturating_mul(width(entry))).fold(0, u64::saturating_add);
    if bytes > LIST_BYTES_MAX {
        return Err(Failure::Permanent(
            "The lists of list() or string_agg() would take over 1 GiB; add DISTINCT or a filter, or group by more keys"
                .to_owned(),
        ));
    }
    budget::reserve_if_large(bytes as usize)?;
    let indexes = entries.flat_map(|entry| std::iter::repeat_n(entry as u32, copies(entry) as usize));
    let items =
        encoding.decode(&take(&lists.values, &UInt32Array::from_iter_values(indexes), None).map_err(failure)?)?;
    let lengths =
        Vec::from_iter(lists.offsets.windows(2).map(|span| (span[0]..span[1]).map(copies).sum::<u64>() as usize));
    let nulls = lengths.iter().map(|&length| length > 0).collect();
    let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Ok(Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), items, Some(nulls))))
}

/// Each group's commonest value. Of several that are equally common, it is the least.
pub(super) fn modes(lists: &Lists, encoding: &Encoding) -> Result<ArrayRef> {
    let counts = lists.counts.as_ref().map_or(&[][..], |counts| counts.values());
    let commonest = |span: &[usize]| (span[0]..span[1]).min_by_key(|&entry| Reverse(counts[entry])).map(|it| it as u32);
    let entries: UInt32Array = lists.offsets.windows(2).map(commonest).collect();
    encoding.decode(&take(&lists.values, &entries, None).map_err(failure)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::{BinaryArray, Int64Array};
    use arrow::datatypes::DataType;

    use super::*;

    #[test]
    fn a_value_that_is_repeated_beyond_the_limit_is_refused_before_it_is_copied() {
        let repeated = |count: i64| {
            let values = Arc::new(BinaryArray::from_iter_values([[0u8; 400]]));
            let stored = Lists { offsets: vec![0, 1], values, counts: Some(Int64Array::from(vec![count])) };
            lists(&stored, &Encoding::of(&DataType::Binary).unwrap())
        };
        assert_eq!(repeated(3).unwrap().as_list::<i32>().value_length(0), 3);
        assert!(matches!(repeated(2_880_000), Err(Failure::Permanent(why)) if why.contains("over 1 GiB")));
    }
}
