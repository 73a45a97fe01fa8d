//! Shared scans: a block that one exact scan had to read is mapped at once for the others that will need it.
//!
//! The job that read the block *leads*, and the others *ride*. A rider's page is put aside until its worker comes to that
//! chunk. A page is far smaller than its block's columns, so this works for a table of any size, and needs no common order.
//!
//! Invariant: a rider's page is what mapping its chunk later would give, and enters its parcel at the same point. So
//! sharing changes no cut, and cannot bias an estimate. See `journal/340-shared-scans.md`.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use firstlight_compute::budget::Pause;
use firstlight_compute::{Fetch, MapOutput, Program};
use firstlight_model::{BlockId, Chunk, Failure, JobId, MapId};
use firstlight_protocol::{Assignment, Phase};
use firstlight_storage::tables::{SharedRead, Table};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::mapper::run_mapping;
use super::scope::JobScope;
use crate::scheduler::{Priority, own_thread_time};

/// Riders may take this many times as long as their leader's own chunk did, which bounds how much they slow it.
const RIDERS_TIME_FACTOR: u32 = 6;

/// A rider's chunk is given up if it alone takes longer than all may, and longer than this.
const GIVE_UP_MIN: Duration = Duration::from_millis(50);

/// A job stops riding when this many rides in a row gave it no page. One may be given up by chance.
const FAILED_RIDES_MAX: u32 = 3;

/// A job with a larger page than this stops riding. Its block's columns would take no more room.
const PAGE_BYTES_MAX: usize = 256 << 10;

/// A node's exact scans.
pub(crate) struct SharedScans {
    scans: RwLock<BTreeMap<JobId, (Standing, Arc<Rider>)>>,
    /// A permit for each byte that pages may take while they are put aside.
    room: Arc<Semaphore>,
}

/// How soon a scan's answer is wanted. Riders go in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// The job is blocking and short. Its time is the openings', so it leads only others of its kind.
    Opening,
    Finishing,
    Queued,
}

/// One job's part in its node's shared scans.
pub(super) struct SharedScan {
    all: Arc<SharedScans>,
    rider: Arc<Rider>,
    /// `None` unless the job is expected to read to its end.
    standing: Mutex<Option<Standing>>,
}

struct Rider {
    scope: Arc<JobScope>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The blocks that have been mapped here for the job, or are being mapped.
    begun: HashSet<BlockId>,
    /// The chunks of each map that has been looked into.
    chunks: HashMap<MapId, HashMap<BlockId, Chunk>>,
    /// The pages that are put aside, each with its room, or `None` while a leader is making it.
    pages: HashMap<BlockId, Option<(MapOutput, OwnedSemaphorePermit)>>,
    /// How many of the latest rides, in a row, gave no page.
    failed_rides: u32,
    has_stopped_riding: bool,
}

/// A block that a leader is reading, and the jobs that are to ride on that.
pub(super) struct Ride {
    _read: SharedRead,
    leader: JobId,
    block: BlockId,
    riders: Vec<Arc<Rider>>,
    room: Arc<Semaphore>,
}

impl SharedScans {
    /// Scans whose pages may take so much memory while they are put aside.
    pub(crate) fn new(room_bytes: u64) -> SharedScans {
        SharedScans { scans: RwLock::default(), room: Arc::new(Semaphore::new(room_bytes as usize)) }
    }
}

impl SharedScan {
    pub(super) fn new(all: Arc<SharedScans>, scope: Arc<JobScope>) -> SharedScan {
        SharedScan { all, rider: Arc::new(Rider { scope, progress: Mutex::default() }), standing: Mutex::default() }
    }

    /// Joins the other scans or leaves them, as the job's `assignment` requires. There is none once it maps no more.
    pub(super) fn follow(&self, assignment: Option<&Assignment>) {
        let job = &self.rider.scope.job;
        let reads_all = !job.spec.stops_early && !job.spec.is_program && !job.spec.is_upkeep;
        let watched = assignment.filter(|it| reads_all && job.spec.continuous.is_none() && !it.is_unwatched);
        let standing = watched.and_then(|assignment| match assignment.phase {
            Phase::Opening { .. } => job.spec.blocking.then_some(Standing::Opening),
            Phase::Finishing => Some(Standing::Finishing),
            Phase::Queued => Some(Standing::Queued),
        });
        if std::mem::replace(&mut *self.standing.lock(), standing) != standing {
            match standing {
                Some(standing) => self.all.scans.write().insert(job.id, (standing, self.rider.clone())),
                None => self.all.scans.write().remove(&job.id),
            };
        }
    }

    /// Notes that the job's own worker has come to a block. Returns its page, if that was put aside.
    pub(super) fn begin(&self, block: BlockId) -> Option<MapOutput> {
        let mut progress = self.rider.progress.lock();
        progress.begun.insert(block);
        progress.pages.remove(&block)?.map(|(output, _room)| output)
    }

    /// Notes the size of a page that the job's own worker has made.
    pub(super) fn on_mapped(&self, page_bytes: u64) {
        if page_bytes > PAGE_BYTES_MAX as u64 {
            self.rider.progress.lock().has_stopped_riding = true;
        }
    }

    /// Starts to share a block that the job is about to read, if that would spare other jobs from reading it.
    pub(super) fn lead(&self, program: &dyn Program, block: BlockId) -> Option<Ride> {
        let (table, riders) = self.riders_on(program, block)?;
        let (leader, room) = (self.rider.scope.job.id, self.all.room.clone());
        Some(Ride { _read: table.share_read(block)?, leader, block, riders, room })
    }

    /// [`Program::fetch`], but of nothing if the chunk's page is ready, and otherwise of its riders' columns too.
    pub(super) fn fetch(&self, program: &dyn Program, chunk: &Chunk) -> Option<Fetch> {
        let (own, block) = (program.fetch(chunk)?, chunk.block);
        if self.rider.progress.lock().pages.contains_key(&block) {
            return Some(Box::pin(std::future::ready(Ok(()))));
        }
        let for_riders = self.riders_on(program, block).and_then(|(table, riders)| {
            let programs = riders.iter().filter_map(|rider| rider.scope.loaded.program());
            let columns = HashSet::<usize>::from_iter(programs.flat_map(|it| it.columns_read(block)));
            table.fetch(block, &Vec::from_iter(columns))
        });
        // A rider meets any failure of its own when it reads.
        Some(match for_riders {
            Some(for_riders) => Box::pin(async move { futures::join!(own, for_riders).0 }),
            None => own,
        })
    }

    /// The job's table, and the other jobs that would gain by its read of a block, unless there are none.
    fn riders_on<'a>(&self, program: &'a dyn Program, block: BlockId) -> Option<(&'a Table, Vec<Arc<Rider>>)> {
        let own_standing = (*self.standing.lock())?;
        let table = program.scanned_table().filter(|table| block < table.block_count() && table.outgrows_cache())?;
        let scans = self.all.scans.read();
        let has_room = self.all.room.available_permits() >= PAGE_BYTES_MAX;
        if scans.len() < 2 || !has_room || !table.misses_memory(block, &program.columns_read(block)) {
            return None;
        }
        let mut riders = Vec::from_iter(scans.values().filter(|(standing, rider)| {
            let may_ride = own_standing != Standing::Opening || *standing == Standing::Opening;
            may_ride && !Arc::ptr_eq(rider, &self.rider) && rider.wants(table, block)
        }));
        // The shortest will finish first, and so give their pages' room back soonest.
        riders.sort_by_key(|(standing, rider)| (*standing, rider.scope.job.spec.scan.len()));
        (!riders.is_empty()).then(|| (table, riders.into_iter().map(|(_, rider)| rider.clone()).collect()))
    }
}

impl Ride {
    /// Maps the block for the riders, given how long it `took` the leader.
    pub(super) fn map_for_riders(self, took: Duration) {
        let allowed = took * RIDERS_TIME_FACTOR;
        let end = own_thread_time() + allowed;
        for rider in self.riders.iter().take_while(|_| own_thread_time() <= end) {
            let Ok(mut room) = self.room.clone().try_acquire_many_owned(PAGE_BYTES_MAX as u32) else { return };
            let Some((program, chunk)) = rider.scope.loaded.program().zip(rider.claim(self.block)) else {
                continue;
            };
            let pause = rider.scope.pool().pause(Priority::Of(self.leader), rider.scope.ended.clone());
            let pause = giving_up_after(allowed.max(GIVE_UP_MIN), pause);
            // After a failure, the rider's own worker maps the chunk again, and reports what happens then.
            let output = run_mapping(&rider.scope, pause, || program.map(&chunk)).ok();
            let room = output.as_ref().and_then(|output| room.split(output.page.batch().get_array_memory_size()));
            let mut progress = rider.progress.lock();
            progress.failed_rides = if room.is_some() { 0 } else { progress.failed_rides + 1 };
            progress.has_stopped_riding |= progress.failed_rides >= FAILED_RIDES_MAX;
            // The entry is gone if that worker has come to the block meanwhile.
            if let (Some(_), Some(page)) = (progress.pages.remove(&self.block), output.zip(room)) {
                progress.pages.insert(self.block, Some(page));
            }
        }
    }
}

/// A `pause` that also fails once this thread has spent so much time on the task that it is about to start.
fn giving_up_after(limit: Duration, pause: Pause) -> Pause {
    let (began, end) = (Instant::now(), own_thread_time() + limit);
    // The thread's own clock takes a system call.
    Arc::new(move || match began.elapsed() > limit && own_thread_time() > end {
        true => Err(Failure::Transient("the chunk is too slow to share a scan".to_owned())),
        false => pause(),
    })
}

impl Rider {
    /// Whether the job has yet to map this block of `table`.
    fn wants(&self, table: &Table, block: BlockId) -> bool {
        let job = &self.scope.job;
        let is_due = |progress: &Progress| !progress.has_stopped_riding && !progress.begun.contains(&block);
        job.spec.scan.map_reading(block).is_some()
            && is_due(&self.progress.lock())
            && self
                .scope
                .loaded
                .program()
                .is_some_and(|it| it.scanned_table().is_some_and(|own| table.has_same_block(own, block)))
    }

    /// The job's chunk of a block, unless that has been begun meanwhile.
    fn claim(&self, block: BlockId) -> Option<Chunk> {
        let (scan, mut progress) = (&self.scope.job.spec.scan, self.progress.lock());
        let map =
            scan.map_reading(block).filter(|_| !self.scope.ended.is_cancelled() && progress.begun.insert(block))?;
        progress.pages.insert(block, None);
        let by_block = || scan.chunks_of(map).into_iter().map(|chunk| (chunk.block, chunk)).collect();
        progress.chunks.entry(map).or_insert_with(by_block).remove(&block)
    }
}
