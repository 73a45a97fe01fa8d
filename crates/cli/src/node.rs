//! Running a node: as the whole process, or inside a command that has no cluster.

use std::io::{self, IsTerminal};

use anyhow::Result;
use firstlight_client::Client;
use firstlight_node::{Node, Settings};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::signals::Signals;
use crate::{allocator, cluster, machine};

/// Serves until it has drained, at SIGTERM or an operator's request; or until Ctrl-C.
pub async fn serve(settings: Settings) -> Result<()> {
    allocator::shed_huge_pages(settings.memory)?;
    allocator::keep_within(settings.memory)?;
    prepare_process("info")?;
    let mut node = Node::start(settings).await?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let serve_and_drain = async {
        tokio::select! {
            _ = terminate.recv() => {}
            () = node.asked_to_drain() => {}
        }
        node.drain().await;
    };
    tokio::select! {
        () = serve_and_drain => {}
        _ = interrupt.recv() => {}
    }
    node.shutdown().await;
    Ok(())
}

/// Starts a node that has the whole machine, and that nothing outlives. It may write wherever its user may.
pub async fn start_private(signals: &Signals) -> Result<(Node, Client)> {
    prepare_process("off")?;
    let (folder, token) = (signals.temporary_folder()?, cluster::new_token());
    let mut settings = Settings::new("local".into(), folder.join("node"), folder.join("shared"), token.clone());
    settings.memory = machine::memory_for_nodes()?;
    settings.allow_output = vec!["/".into()];
    allocator::keep_within(settings.memory)?;
    let node = Node::start(settings).await?;
    let client = Client::new([node.url()], &token)?;
    Ok((node, client))
}

fn prepare_process(default_log_level: &str) -> Result<()> {
    let filter = EnvFilter::try_from_env("FIRSTLIGHT_LOG").unwrap_or_else(|_| EnvFilter::new(default_log_level));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // People read terminals, and programs read the rest.
    if io::stderr().is_terminal() {
        logger.with_ansi(console::colors_enabled_stderr()).init();
    } else {
        logger.json().flatten_event(true).init();
    }
    machine::raise_open_file_limit()
}
