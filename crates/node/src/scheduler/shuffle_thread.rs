//! One more thread, which runs tasks while all the others are in the middle of long turns.
//!
//! A slice crosses the network a page at a time, and each page is a step of a task at both ends. If every step waited
//! for a chunk to end, costly chunks would hold the exchange to a page a chunk, and answers would fall far behind the
//! mapping. While turns are short this thread does nothing.

use std::time::Duration;

use super::{Pool, STACK_BYTES, take};

/// The shuffle thread steps in once no thread has begun a turn for this long.
const LONG_TURN: Duration = Duration::from_millis(50);

impl Pool {
    pub(crate) fn start_shuffle_thread(&self) -> std::io::Result<()> {
        let (pool, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let thread =
            std::thread::Builder::new().name("shuffle thread".to_owned()).stack_size(STACK_BYTES).spawn(move || {
                let _entered = runtime.enter();
                pool.run_tasks();
            });
        thread.map(drop)
    }

    fn run_tasks(&self) {
        let mut state = self.0.state.lock();
        while !state.stopped {
            state.wants_shuffle_thread = state.idle_threads == 0 && state.last_turn.elapsed() > LONG_TURN;
            match state.wants_shuffle_thread.then(|| state.turns.next_task()).flatten() {
                Some(turn) => take(turn, &mut state),
                None => _ = self.0.task_arrived.wait_for(&mut state, LONG_TURN),
            }
        }
    }
}
