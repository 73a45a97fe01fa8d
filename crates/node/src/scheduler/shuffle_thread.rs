//! One extra thread, which runs tasks while all the compute threads are in long work items.
//!
//! A slice crosses the network a few pages at a time, and each of those is a step of a task at both ends. If every step
//! waited for a chunk to end, costly chunks would throttle the shuffle, and answers would fall far behind the mapping.
//! This thread never maps a chunk, and does nothing while work items are short.

use std::time::Duration;

use firstlight_model::vital;

use super::pool::{Pool, STACK_BYTES, run_item};

/// The shuffle thread steps in once no compute thread has started a work item for this long.
const DISPATCH_GAP: Duration = Duration::from_millis(50);

impl Pool {
    pub(crate) fn start_shuffle_thread(&self) -> std::io::Result<()> {
        let pool = self.clone();
        let runtime = tokio::runtime::Handle::current();
        let thread =
            std::thread::Builder::new().name("shuffle thread".to_owned()).stack_size(STACK_BYTES).spawn(move || {
                let _entered = runtime.enter();
                vital::run("the shuffle thread", || pool.run_tasks());
            });
        thread.map(drop)
    }

    fn run_tasks(&self) {
        let mut state = self.0.state.lock();
        while !state.stopped {
            state.wants_shuffle_thread = state.idle_threads == 0 && state.last_dispatch.elapsed() > DISPATCH_GAP;
            match state.wants_shuffle_thread.then(|| state.queue.next_task()).flatten() {
                Some(item) => run_item(item, &mut state),
                None => _ = self.0.task_arrived.wait_for(&mut state, DISPATCH_GAP),
            }
        }
    }
}
