//! Bounds the threads that wait for a disk.
//!
//! A blocking call cannot be cancelled. If each caller that gave up left one behind and tried again, a slow disk would get
//! ever more work that no one wants, until it held every blocking thread of the runtime.
//!
//! Invariant: a call keeps its turn until it has ended, even if its caller has gone. One whose caller goes before it has a
//! turn never starts.

use std::io;
use std::sync::Arc;

use tokio::sync::Semaphore;

/// Lets a fixed number of calls run at once, in the order of their arrival. Clones share the turns.
#[derive(Clone, Debug)]
pub(crate) struct DiskTurns(Arc<Semaphore>);

impl DiskTurns {
    pub(crate) fn new(calls_max: usize) -> DiskTurns {
        DiskTurns(Arc::new(Semaphore::new(calls_max)))
    }

    /// Runs `call` on a blocking thread, so that the caller's deadline holds even if the disk hangs.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.0.clone().acquire_owned().await.map_err(io::Error::other)?;
        tokio::task::spawn_blocking(move || (call(), turn).0).await?
    }

    /// The same for a `call` that finds its own blocking thread.
    pub(crate) async fn run_async<T: Send + 'static>(
        &self,
        call: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.0.clone().acquire_owned().await.map_err(io::Error::other)?;
        tokio::spawn(async move { (call.await, turn).0 }).await?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_abandoned_call_keeps_its_turn_and_one_that_had_none_never_starts() {
        let (turns, (wake, hung), (note_start, starts)) = (DiskTurns::new(1), channel(), channel());
        assert!(turns.run(move || Ok(hung.recv())).now_or_never().is_none());
        assert!(turns.run(move || Ok(note_start.send(()))).now_or_never().is_none());
        wake.send(()).unwrap();
        turns.run_async(async { Ok(()) }).await.unwrap();
        assert!(starts.recv().is_err());
    }
}
