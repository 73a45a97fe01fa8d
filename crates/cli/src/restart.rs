//! Replaces a node's process with a new one, to get back what a [runaway] thread holds.
//!
//! Invariant: the process id, the options and the addresses stay the same, so no supervisor is needed or notices. To
//! the cluster it is a node that drained, or at worst crashed, and came back.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use firstlight_node::runaway;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use tokio_util::sync::CancellationToken;

const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The runaway thread may hold a lock that draining needs, and the node is short of a thread or of memory meanwhile.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether the node has been told to stop, and so must not come back.
static IS_CALLED_OFF: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Whether [`now`] may be past its look at that, so that a signal must end the process itself.
static IS_BEING_REPLACED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Returns a token that is cancelled when the node should drain and call [`now`]. If it does not, it restarts anyway.
/// A signal to stop, or `drain_requested`, calls the restart off.
pub fn when_needed(drain_requested: impl Future<Output = ()> + Send + 'static) -> Result<CancellationToken> {
    tokio::spawn(async {
        drain_requested.await;
        IS_CALLED_OFF.store(true, SeqCst);
    });
    // These act in the signal's handler. A task might not run before the process is replaced.
    for signal in [SIGTERM, SIGINT] {
        flag::register(signal, IS_CALLED_OFF.clone())?;
        flag::register_conditional_shutdown(signal, 0, IS_BEING_REPLACED.clone())?;
    }
    let needed = CancellationToken::new();
    let tell = needed.clone();
    let watch = move || {
        while !runaway::must_restart() {
            thread::sleep(POLL_PERIOD);
        }
        tracing::error!("a query has taken a thread or memory that it will not give back; the node restarts");
        tell.cancel();
        thread::sleep(DRAIN_TIMEOUT);
        tracing::error!(error = %now(), "the node stops instead");
        std::process::exit(1)
    };
    thread::Builder::new().name("restart".into()).spawn(watch).context("could not start a thread")?;
    runaway::allow_restart();
    Ok(needed)
}

/// Runs this command again in place of this process, or exits if that is called off. It returns only if it
/// fails.
pub fn now() -> anyhow::Error {
    IS_BEING_REPLACED.store(true, SeqCst);
    if IS_CALLED_OFF.load(SeqCst) {
        std::process::exit(0)
    }
    // An upgrade may have replaced the file. Linux can still run the old one, but then names the process `exe`.
    let program = env::current_exe().ok().filter(|it| it.exists()).unwrap_or_else(|| "/proc/self/exe".into());
    let mut words = env::args_os();
    let error = Command::new(program).arg0(words.next().unwrap_or_default()).args(words).exec();
    anyhow::Error::from(error).context("could not restart the node")
}
