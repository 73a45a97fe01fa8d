//! Stores the files of a sample's build, while the reducer that wrote them goes on to the next.
//!
//! Invariant: no file's name is used twice, and all the files are stored once [`Uploads::finish`] has succeeded.

use std::cell::RefCell;

use bytes::Bytes;
use firstlight_compute::{Result, budget};
use firstlight_model::{Failure, JobId};
use firstlight_storage::shared::SharedStore;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::cluster::catalog::sample_folder;

/// So many files may be on their way, with so many bytes in all. A larger file goes alone.
const FILES_MAX: usize = 16;
const BYTES_MAX: usize = 8 << 20;

/// One task's uploads. Those that are unfinished when it is dropped are given up.
pub(super) struct Uploads<'a> {
    job: JobId,
    store: &'a SharedStore,
    runtime: &'a Handle,
    unfinished: RefCell<Unfinished>,
}

#[derive(Default)]
struct Unfinished {
    /// Each gives its file's size.
    tasks: JoinSet<Result<usize>>,
    bytes: usize,
}

impl<'a> Uploads<'a> {
    pub(super) fn new(job: JobId, store: &'a SharedStore, runtime: &'a Handle) -> Uploads<'a> {
        Uploads { job, store, runtime, unfinished: RefCell::default() }
    }

    /// Starts to store a file under a new name, and gives its location.
    pub(super) fn start(&self, bytes: &[u8], suffix: &str) -> Result<String> {
        self.wait_until(|it| it.tasks.len() < FILES_MAX && it.bytes + bytes.len() <= BYTES_MAX)?;
        let key = format!("{}/{:032x}.{suffix}", sample_folder(self.job), rand::random::<u128>());
        let mut unfinished = self.unfinished.borrow_mut();
        unfinished.bytes += bytes.len();
        // The store's threads free what they are given, which would never be credited to this task. So they get a copy
        // that is not charged to it.
        budget::suspended(|| {
            let (store, key, bytes) = (self.store.clone(), key.clone(), Bytes::copy_from_slice(bytes));
            let upload = async move {
                let size = bytes.len();
                store.put_file(&key, bytes).await.map(|()| size)
            };
            unfinished.tasks.spawn_on(upload, self.runtime);
        });
        Ok(self.store.location_of(&key))
    }

    /// Waits for all the files.
    pub(super) fn finish(&self) -> Result<()> {
        self.wait_until(|_| false)
    }

    /// Waits until there `is_room`, or nothing is left to wait for.
    fn wait_until(&self, is_room: impl Fn(&Unfinished) -> bool) -> Result<()> {
        let unfinished = &mut *self.unfinished.borrow_mut();
        budget::block_on_uncharged(self.runtime, async {
            while !is_room(unfinished)
                && let Some(ended) = unfinished.tasks.join_next().await
            {
                let stopped = |error| Failure::Transient(format!("the upload of a sample's file was stopped: {error}"));
                unfinished.bytes -= ended.map_err(stopped)??;
            }
            Ok(())
        })
    }
}
