//! Further threads for a continuous program that is behind.
//!
//! Each chunk of such a program starts a few processes, and on a busy machine those mostly wait for the kernel to run
//! them. The run queue cannot shorten that, since queries have threads of their own. Only mapping more chunks at once can.
//!
//! Invariant: these threads exist only while there is a backlog, and run nothing else.

use firstlight_model::vital;

use super::pool::{Pool, PoolState, STACK_BYTES};
use super::work_item::run_item;

/// A backlog may have this many further threads for each of the pool's.
const FOR_EACH_THREAD: usize = 2;

impl Pool {
    pub(crate) fn allow_catch_up_threads(&self) {
        self.0.state.lock().catch_up_threads_left = FOR_EACH_THREAD * self.threads();
    }

    /// Starts one more thread for a backlog, if the pool's own are all busy.
    pub(super) fn help_catch_up(&self, state: &mut PoolState) {
        if state.catch_up_threads_left == 0 || state.idle_threads > 0 || !self.0.budget.has_room() {
            return;
        }
        let pool = self.clone();
        let work = move || {
            let _entered = pool.0.runtime.enter();
            vital::run("a catch-up thread", || pool.catch_up());
        };
        let started = std::thread::Builder::new().name("catch-up".to_owned()).stack_size(STACK_BYTES).spawn(work);
        state.catch_up_threads_left -= usize::from(started.is_ok());
    }

    fn catch_up(&self) {
        let mut state = self.0.state.lock();
        while !state.stopped
            && self.0.budget.has_room()
            && let Some(item) = state.queue.next_of_backlog()
        {
            self.help_catch_up(&mut state);
            run_item(item, &mut state);
        }
        state.catch_up_threads_left += 1;
    }
}
