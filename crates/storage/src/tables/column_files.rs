//! Keeps packed columns on the node's disk, so that a column which memory cannot hold is still decompressed only once.
//!
//! Invariant: a file's key covers the build that wrote it, since another may decode or pack a column differently. The
//! [`DiskCache`] sees to checksums and to the bound on its size.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use arrow::datatypes::DataType;

use super::caches::digest;
use super::decoded::ColumnKey;
use super::packed::PackedColumn;
use crate::objects::DiskCache;

/// How many columns may wait for the disk. A further one is dropped, and is offered again when it is next decoded.
const QUEUED_COLUMNS_MAX: usize = 16;

/// A larger column is of long strings, which are not packed, and are not worth their room.
const COLUMN_BYTES_MAX: usize = 1536 << 10;

pub(super) struct ColumnFiles {
    disk: Arc<DiskCache>,
    build: &'static str,
    writes: SyncSender<(u128, Arc<PackedColumn>)>,
}

impl ColumnFiles {
    /// Starts the thread that writes, so that no compute thread waits for a slow disk. It ends when this is dropped.
    pub fn start(disk: Arc<DiskCache>, build: &'static str) -> ColumnFiles {
        let (writes, queue) = sync_channel::<(u128, Arc<PackedColumn>)>(QUEUED_COLUMNS_MAX);
        let files = disk.clone();
        std::thread::spawn(move || {
            for (key, column) in queue.iter().filter(|_| files.has_room_to_spare()) {
                column.to_bytes().into_iter().for_each(|bytes| files.insert(key, &bytes));
            }
        });
        ColumnFiles { disk, build, writes }
    }

    pub fn contains(&self, key: ColumnKey) -> bool {
        self.disk.contains(self.file_key(key))
    }

    pub fn read(&self, key: ColumnKey, data_type: &DataType) -> Option<Arc<PackedColumn>> {
        PackedColumn::from_bytes(self.disk.get(self.file_key(key))?, data_type)
    }

    pub fn offer(&self, key: ColumnKey, column: &Arc<PackedColumn>) {
        if column.bytes() <= COLUMN_BYTES_MAX {
            _ = self.writes.try_send((self.file_key(key), column.clone()));
        }
    }

    pub fn remove(&self, key: ColumnKey) {
        self.disk.remove(self.file_key(key));
    }

    fn file_key(&self, key: ColumnKey) -> u128 {
        digest((self.build, key))
    }
}
