//! Waits for a service, such as a store, from inside a task.
//!
//! Invariant: a task that has waited for [`CHECK_PERIOD`] holds none of the node's compute threads, and hears of a
//! cancel. It takes its turn for a thread again at its next [`check`].

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::timeout;

use super::{check, suspended};
use crate::error::Result;

const CHECK_PERIOD: Duration = Duration::from_millis(50);

thread_local! {
    static IS_WAITING: Cell<bool> = const { Cell::new(false) };
}

/// Tells a [`Pause`](super::Pause) that its task is only waiting, and so should give its thread to other work.
pub fn is_waiting() -> bool {
    IS_WAITING.get()
}

/// The [`check`] that a task makes now and then while it waits.
pub fn check_while_waiting() -> Result<()> {
    IS_WAITING.set(true);
    let outcome = check();
    IS_WAITING.set(false);
    outcome
}

/// Blocks until `request` is done, or this thread's task is stopped. A task must use this, not [`Handle::block_on`].
pub fn block_on<T>(runtime: &Handle, request: impl Future<Output = Result<T>>) -> Result<T> {
    let mut request = pin!(request);
    loop {
        match runtime.block_on(async { timeout(CHECK_PERIOD, &mut request).await }) {
            Ok(outcome) => return outcome,
            Err(_) => check_while_waiting()?,
        }
    }
}

/// Like [`block_on`], but what `request` allocates is [not charged](suspended) to the task.
pub fn block_on_uncharged<T>(runtime: &Handle, request: impl Future<Output = Result<T>>) -> Result<T> {
    let mut request = pin!(request);
    block_on(runtime, poll_fn(|context| suspended(|| request.as_mut().poll(context))))
}
