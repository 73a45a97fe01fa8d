//! Replaces a node's process with a new one, to get back what a [runaway] thread holds.
//!
//! Invariant: the process id, the options and the addresses stay the same, so no supervisor is needed or notices. To
//! the cluster it is a node that drained, or at worst crashed, and came back.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use firstlight_node::runaway;
use tokio_util::sync::CancellationToken;

const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The runaway thread may hold a lock that draining needs, and the node is short of a thread or of memory meanwhile.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a token that is cancelled when the node should drain and call [`now`]. If it does not, it restarts anyway.
pub fn when_needed() -> Result<CancellationToken> {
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

/// Runs this command again in place of this process. It returns only if that fails.
pub fn now() -> anyhow::Error {
    let error =
        env::current_exe().map_or_else(|error| error, |it| Command::new(it).args(env::args_os().skip(1)).exec());
    anyhow::Error::from(error).context("could not restart the node")
}
