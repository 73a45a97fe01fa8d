//! Two extra threads, which work only while all the compute threads are in long work items.
//!
//! A slice crosses the network a few pages at a time, and each of those is a step of a task at both ends. If every step
//! waited for a chunk to end, costly chunks would throttle the shuffle, and answers would fall far behind the mapping.
//! So the *shuffle thread* runs tasks. It never maps a chunk.
//!
//! Some steps, such as one large sort, take seconds and cannot be preempted. So the *relief thread* runs cheap openings
//! and overdue answers beside them, and the kernel shares out the core. An opening is a chain of short steps, so during a
//! burst of them the relief thread does not wait for a work item to prove long.

use std::time::Duration;

use firstlight_model::vital;

use super::pool::{Pool, STACK_BYTES};
use super::thread_role::{THREAD_ROLE, ThreadRole, is_preempted};
use super::work_item::run_item;

/// The extra threads step in once no compute thread has started a work item for this long.
const DISPATCH_GAP: Duration = Duration::from_millis(50);

impl Pool {
    pub(crate) fn start_extra_threads(&self) -> std::io::Result<()> {
        self.start_extra_thread(false).and_then(|()| self.start_extra_thread(true))
    }

    pub(super) fn start_extra_thread(&self, is_relief: bool) -> std::io::Result<()> {
        let (pool, name) = (self.clone(), if is_relief { "relief thread" } else { "shuffle thread" });
        let work = move || {
            let _entered = pool.0.runtime.enter();
            vital::run("an extra thread", || pool.step_in(is_relief));
        };
        std::thread::Builder::new().name(name.to_owned()).stack_size(STACK_BYTES).spawn(work).map(drop)
    }

    fn step_in(&self, is_relief: bool) {
        if is_relief {
            THREAD_ROLE.set(ThreadRole::Relief);
        }
        let mut state = self.0.state.lock();
        while !state.stopped && !is_preempted() {
            state.wants_extra_threads = state.idle_threads == 0 && state.last_dispatch.elapsed() > DISPATCH_GAP;
            let item = match state.wants_extra_threads || is_relief && state.holds_up_a_burst() {
                true if is_relief => state.queue.next_for_relief(),
                true => state.queue.next_task(),
                false => None,
            };
            match item {
                Some(item) => run_item(item, &mut state),
                None => _ = self.0.extra_work_arrived.wait_for(&mut state, DISPATCH_GAP),
            }
        }
        // Dropping the old role may take the lock.
        drop(state);
        THREAD_ROLE.set(ThreadRole::External);
    }
}
