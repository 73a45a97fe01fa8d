//! Keeps packed columns on the node's disk, so that a column which memory cannot hold is still decompressed only once.
//!
//! Invariant: a file's key covers the build that wrote it, since another may decode or pack a column differently. The
//! [`DiskCache`] sees to checksums and to the bound on its size.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use parking_lot::Mutex;

use super::caches::digest;
use super::decoded::ColumnKey;
use super::packed::PackedColumn;
use crate::objects::{DiskCache, RangeKey};

/// How many columns may wait for each writer. A further one is dropped, and is offered again when it is next decoded.
const QUEUED_COLUMNS_MAX: usize = 16;

/// A larger column is of long strings, which are not packed, and are not worth their room.
const COLUMN_BYTES_MAX: usize = 1536 << 10;

pub(super) struct ColumnFiles {
    disk: Arc<DiskCache>,
    build: &'static str,
    writes: SyncSender<(u128, Offered, Vec<RangeKey>)>,
}

/// A column for the disk.
pub(super) enum Offered {
    Packed(Arc<PackedColumn>),
    /// A writer packs it, so that the query that has decoded it need not wait for that.
    Decoded(ArrayRef),
}

impl ColumnFiles {
    /// Starts the threads that write, so that no compute thread waits for a slow disk. They end when this is dropped.
    pub fn start(disk: Arc<DiskCache>, build: &'static str, writers: usize) -> ColumnFiles {
        let (writes, queue) = sync_channel(writers * QUEUED_COLUMNS_MAX);
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..writers {
            let (disk, queue) = (disk.clone(), queue.clone());
            let next = move || queue.lock().recv().ok();
            std::thread::spawn(move || {
                std::iter::from_fn(next).for_each(|(key, column, ranges)| write(&disk, key, column, ranges));
            });
        }
        ColumnFiles { disk, build, writes }
    }

    pub fn contains(&self, key: ColumnKey) -> bool {
        self.disk.contains(self.file_key(key))
    }

    pub fn read(&self, key: ColumnKey, data_type: &DataType) -> Option<Arc<PackedColumn>> {
        PackedColumn::from_bytes(self.disk.get(self.file_key(key))?, data_type)
    }

    /// `ranges` are the cached bytes of an object store that the column was decoded from, if any.
    pub fn offer(&self, key: ColumnKey, column: Offered, ranges: Vec<RangeKey>) {
        let is_small = match &column {
            Offered::Packed(column) => column.bytes() <= COLUMN_BYTES_MAX,
            Offered::Decoded(column) => column.get_array_memory_size() <= 2 * COLUMN_BYTES_MAX,
        };
        if is_small {
            _ = self.writes.try_send((self.file_key(key), column, ranges));
        }
    }

    pub fn remove(&self, key: ColumnKey) {
        self.disk.remove(self.file_key(key));
    }

    fn file_key(&self, key: ColumnKey) -> u128 {
        digest((self.build, key))
    }
}

fn write(disk: &DiskCache, key: u128, column: Offered, ranges: Vec<RangeKey>) {
    // A column that takes the place of its ranges needs no more room than they did.
    if disk.contains(key) || ranges.is_empty() && !disk.has_room_to_spare() {
        return;
    }
    let column = match column {
        Offered::Packed(column) => column,
        Offered::Decoded(column) => Arc::new(PackedColumn::pack(&column)),
    };
    if column.bytes() <= COLUMN_BYTES_MAX
        && let Ok(bytes) = column.to_bytes()
    {
        disk.insert(key, &bytes);
    }
    if disk.contains(key) {
        disk.supersede(ranges);
    }
}
