//! Running a node: as the whole process, or inside a command that has no cluster.

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use firstlight_client::Client;
use firstlight_node::{Node, Settings};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::signals::Signals;
use crate::{allocator, cluster, machine, output, restart};

/// A smaller `--memory` is almost certainly a number whose unit was forgotten.
const MEMORY_MIN: ByteSize = ByteSize::mib(16);

/// Runs a node until it has drained, after SIGTERM or an operator's request, or until Ctrl-C stops it immediately.
pub async fn serve(settings: Settings) -> Result<()> {
    check_memory(&settings)?;
    allocator::disable_huge_pages_if_small(settings.memory)?;
    allocator::keep_within(settings.memory)?;
    prepare_process("info")?;
    let mut node = firstlight_server::start(settings).await?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (needs_restart, mut is_restarting) = (restart::when_needed(node.drain_requested())?, false);
    let serve_and_drain = async {
        tokio::select! {
            _ = terminate.recv() => {}
            () = node.asked_to_drain() => {}
            () = needs_restart.cancelled() => is_restarting = true,
            failure = node.failed() => return Err(failure),
        }
        node.drain().await;
        Ok(())
    };
    tokio::select! {
        outcome = serve_and_drain => outcome?,
        _ = interrupt.recv() => is_restarting = false,
    }
    node.shutdown().await;
    if is_restarting { Err(restart::now()) } else { Ok(()) }
}

/// Fails if [`serve`] would, as far as that can be told while another node runs in its place.
pub async fn check(settings: Settings) -> Result<()> {
    check_memory(&settings)?;
    Node::check(settings).await
}

fn check_memory(settings: &Settings) -> Result<()> {
    ensure!(settings.memory >= MEMORY_MIN, "--memory {} is too little: give a size such as 4GiB", settings.memory);
    Ok(())
}

/// Runs a private node for the parent process, until standard input closes. The kernel closes the pipe however the
/// parent dies, so the node is never orphaned.
pub async fn serve_parent() -> Result<()> {
    let signals = Signals::listen()?;
    let (folder, token) = (signals.temporary_folder()?, cluster::new_token());
    let node = start_in(&folder, &token).await?;
    output::print([json!({"url": node.url(), "token": token, "folder": folder}).to_string()])?;
    let parent_gone = tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink()));
    signals.unless_interrupted(parent_gone).await;
    node.shutdown().await;
    Ok(())
}

/// Starts a node for this command alone, in a temporary folder that is removed on exit.
pub async fn start_private(signals: &Signals) -> Result<(Node, Client)> {
    let token = cluster::new_token();
    let node = start_in(&signals.temporary_folder()?, &token).await?;
    signals.at_exit(node.output_remover());
    let client = Client::new([node.url()], &token)?;
    Ok((node, client))
}

/// Starts a node that uses the whole machine, and whose jobs may write wherever the current user may.
async fn start_in(folder: &Path, token: &str) -> Result<Node> {
    prepare_process("off")?;
    let mut settings = Settings::new("local".into(), folder.join("node"), folder.join("shared"), token.into());
    settings.memory = machine::memory_for_nodes()?;
    settings.allow_output = vec!["/".into()];
    if let Ok(mode) = std::env::var("FIRSTLIGHT_REUSE") {
        settings.reuse = mode.parse().map_err(|why| anyhow::anyhow!("FIRSTLIGHT_REUSE is {mode:?}: {why}"))?;
    }
    allocator::keep_within(settings.memory)?;
    firstlight_server::start(settings).await
}

fn prepare_process(default_log_level: &str) -> Result<()> {
    let filter = EnvFilter::try_from_env("FIRSTLIGHT_LOG").unwrap_or_else(|_| EnvFilter::new(default_log_level));
    // A line that cannot be written, as on a full disk, is dropped. Reporting that would panic in the thread that logged.
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).log_internal_errors(false);
    // Log text for a person at a terminal, and JSON for a log collector otherwise.
    if io::stderr().is_terminal() {
        logger.with_ansi(console::colors_enabled_stderr()).init();
    } else {
        logger.json().flatten_event(true).init();
    }
    machine::raise_open_file_limit()
}
