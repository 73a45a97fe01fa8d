//! Measuring pages, splitting them, and copying them out of larger buffers.
//!
//! An Arrow slice has two sizes: what its rows *use*, and what it *pins*, which is every buffer of its parent. Pages
//! are split by the first and charged by the second. Invariant: an [`owned`] page pins little more than it uses.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, MutableArrayData, OffsetSizeTrait, RecordBatch, make_array};
use arrow::array::{GenericByteViewArray, GenericListArray};
use arrow::datatypes::{ByteViewType, DataType, UInt32Type};
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;
use firstlight_model::Failure;

use crate::budget::reserve_if_large;
use crate::error::Result;
use crate::page::{HashRange, Page};

/// About what an array costs beside its buffers. It matters for pages of a few rows.
const ARRAY_OVERHEAD_BYTES: u64 = 160;

/// The range from a page's first hash to just past its last.
pub(super) fn hashes_of(page: &Page) -> HashRange {
    match (page.hashes().first(), page.hashes().last()) {
        (Some(&first), Some(&last)) => HashRange { start: u64::from(first), end: u64::from(last) + 1 },
        _ => HashRange { start: 0, end: 0 },
    }
}

/// Slices a page, between hashes, into pages that use at most `limit_bytes` or have a single hash. None is empty.
pub(super) fn split(page: Page, limit_bytes: u64) -> Vec<Page> {
    let (rows, bytes) = (page.rows(), used_bytes(&page));
    if rows == 0 {
        return Vec::new();
    }
    let hashes = page.hashes();
    if bytes <= limit_bytes || hashes[0] == hashes[rows - 1] {
        return vec![page];
    }
    // Aiming a little low lets most pieces fit at once, although rows differ in size.
    let piece_rows = rows.div_ceil(bytes.div_ceil(limit_bytes - limit_bytes / 8) as usize);
    let mut pieces = Vec::new();
    let mut start = 0;
    while start < rows {
        let mut end = hashes.partition_point(|&hash| hash <= hashes[(start + piece_rows).min(rows) - 1]);
        // The last hash pulled in the whole page. Split it off, or the recursion would not end.
        if end - start == rows {
            end = hashes.partition_point(|&hash| hash < hashes[rows - 1]);
        }
        pieces.extend(split(Page::new(page.batch().slice(start, end - start)), limit_bytes));
        start = end;
    }
    pieces
}

/// The page, copied if it pins much that it does not use, and the memory that it then takes.
pub(super) fn owned(page: Page) -> Result<(Page, u64)> {
    let (pinned, used) = (Pinned::by(&page).bytes(), used_bytes(&page));
    // Only one group's values can be large. They may be copied here, and are copied twice if they are spilled.
    reserve_if_large(2 * used as usize)?;
    if pinned <= used + used / 8 + 4 * ARRAY_OVERHEAD_BYTES * page.batch().num_columns() as u64 {
        return Ok((page, pinned));
    }
    let columns = copy_all(page.batch().columns());
    let batch = columns.and_then(|columns| RecordBatch::try_new(page.batch().schema(), columns));
    let page = Page::new(batch.map_err(|error| Failure::Permanent(format!("cannot copy a page of state: {error}")))?);
    let pinned = Pinned::by(&page).bytes();
    Ok((page, pinned))
}

/// Copies columns. Two that share their buffers, as counts often do, still share them afterwards.
fn copy_all(columns: &[ArrayRef]) -> Result<Vec<ArrayRef>, ArrowError> {
    let originals: Vec<ArrayData> = columns.iter().map(|column| column.to_data()).collect();
    let mut copies: Vec<ArrayRef> = Vec::with_capacity(columns.len());
    for (column, original) in columns.iter().zip(&originals) {
        let twin = originals[..copies.len()].iter().position(|earlier| earlier.ptr_eq(original));
        copies.push(twin.map_or_else(|| copy(column), |twin| Ok(copies[twin].clone()))?);
    }
    Ok(copies)
}

/// The same values, in buffers that start at the first and hold nothing else.
pub(crate) fn copy(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let data = array.to_data();
    let mut copied = MutableArrayData::new(vec![&data], false, data.len());
    copied.try_extend(0, 0, data.len())?;
    let mut copied = make_array(without_unused_values(copied.freeze())?);
    copied.shrink_to_fit();
    Ok(copied)
}

/// The same values, without those of other rows that views and dictionaries keep alive. Other arrays are not copied.
pub fn unshared(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    without_unused_values(array.to_data()).map(make_array)
}

/// Views and dictionaries point into values that even a copy shares with its original.
fn without_unused_values(data: ArrayData) -> Result<ArrayData, ArrowError> {
    fn shares_values(data: &ArrayData) -> bool {
        matches!(data.data_type(), DataType::Utf8View | DataType::BinaryView | DataType::Dictionary(..))
            || data.child_data().iter().any(shares_values)
    }
    if !shares_values(&data) {
        return Ok(data);
    }
    let data = match data.data_type() {
        DataType::Utf8View => return Ok(make_array(data).as_string_view().gc().into_data()),
        DataType::BinaryView => return Ok(make_array(data).as_binary_view().gc().into_data()),
        DataType::Dictionary(..) => garbage_collect_any_dictionary(make_array(data).as_any_dictionary())?.to_data(),
        _ => data,
    };
    let children = data.child_data().iter().cloned().map(without_unused_values).collect::<Result<_, _>>()?;
    data.into_builder().child_data(children).build()
}

/// The memory that cannot be freed while a page lives.
#[derive(PartialEq, Eq)]
pub(super) struct Pinned {
    /// Each allocation's address and size, in order.
    allocations: Vec<(usize, u64)>,
    /// What the page's arrays take beside those.
    pub overhead_bytes: u64,
}

impl Pinned {
    pub fn by(page: &Page) -> Pinned {
        let mut arrays: Vec<ArrayData> = page.batch().columns().iter().map(|column| column.to_data()).collect();
        let (mut allocations, mut overhead_bytes) = (Vec::new(), 0);
        while let Some(array) = arrays.pop() {
            let buffers = array.buffers().iter().chain(array.nulls().map(|nulls| nulls.buffer()));
            allocations.extend(buffers.map(|it| (it.data_ptr().addr().get(), it.capacity().max(it.len()) as u64)));
            arrays.extend_from_slice(array.child_data());
            overhead_bytes += ARRAY_OVERHEAD_BYTES;
        }
        // All the columns of a decoded page lie in one allocation.
        allocations.sort_unstable();
        allocations.dedup_by_key(|(address, _)| *address);
        Pinned { allocations, overhead_bytes }
    }

    pub fn bytes(&self) -> u64 {
        self.overhead_bytes + self.allocations.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }
}

/// Whether the page has the first rows of whatever page it is a slice of.
pub(super) fn starts_its_parent(page: &Page) -> bool {
    page.batch().column(0).as_primitive::<UInt32Type>().values().inner().ptr_offset() == 0
}

/// The memory that a copy of the page would take.
pub fn used_bytes(page: &Page) -> u64 {
    page.batch().columns().iter().map(|column| used_by(column) as u64).sum()
}

fn used_by(array: &ArrayRef) -> usize {
    fn used_by_list<Offset: OffsetSizeTrait>(list: &GenericListArray<Offset>) -> usize {
        let [start, end] = [0, list.len()].map(|row| list.value_offsets()[row].as_usize());
        list.len() * size_of::<Offset>() + used_by(&list.values().slice(start, end - start))
    }
    fn used_by_views<Kind: ByteViewType>(views: &GenericByteViewArray<Kind>) -> usize {
        views.views().inner().len() + views.total_buffer_bytes_used()
    }
    if let Some(width) = array.data_type().primitive_width() {
        return array.len() * width + array.nulls().map_or(0, |nulls| nulls.len().div_ceil(8));
    }
    // Arrow's own measure counts all the values behind a slice of views or of a dictionary.
    match array.data_type() {
        DataType::Utf8View => used_by_views(array.as_string_view()),
        DataType::BinaryView => used_by_views(array.as_binary_view()),
        DataType::List(_) => used_by_list(array.as_list::<i32>()),
        DataType::LargeList(_) => used_by_list(array.as_list::<i64>()),
        DataType::Struct(_) => array.as_struct().columns().iter().map(used_by).sum(),
        DataType::Dictionary(key, _) => {
            let values = array.as_any_dictionary().values();
            let bytes_per_value = used_by(values) / values.len().max(1);
            array.len() * key.primitive_width().unwrap_or(0) + bytes_per_value * array.len().min(values.len())
        }
        _ => array.to_data().get_slice_memory_size().unwrap_or_else(|_| array.get_buffer_memory_size()),
    }
}
