//! `firstlight nodes` and `drain`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use firstlight_client::Error;
use firstlight_model::api::NodeSummary;

use crate::connect::Remote;
use crate::output::{self, Cell, Table};

const POLL: Duration = Duration::from_millis(100);

/// Lists the members, with their load.
pub async fn list(remote: &Remote) -> Result<()> {
    let mut members = remote.client()?.loads().await?;
    // Sorting by length first puts node2 before node10.
    members.sort_by_key(|member| (member.id.len(), member.id.clone()));
    let names = ["node", "state", "url", "starts", "threads", "memory", "busy", "jobs", "held", "spilled"];
    // A node can be asked for its load only by its own build.
    let asked_build = members.iter().find(|member| member.load.is_some()).map(|member| &member.build);
    let rows = members.iter().map(|member| row(member, asked_build.is_some_and(|build| *build != member.build)));
    output::print(Table::new(names, rows.collect()).lines())?;
    let mut by_build = BTreeMap::<&str, Vec<&str>>::new();
    members.iter().for_each(|member| by_build.entry(&member.build).or_default().push(&member.id));
    for (build, nodes) in by_build.iter().filter(|_| by_build.len() > 1) {
        output::note(format!("Build {build} runs on {}.", nodes.join(", ")));
    }
    Ok(())
}

fn row(member: &NodeSummary, is_of_other_build: bool) -> Vec<Cell> {
    let state = match member.load {
        None if is_of_other_build => "other build",
        None => "silent",
        Some(_) if member.draining => "draining",
        Some(_) => "ready",
    };
    let load = member.load.as_ref().map_or(vec![Cell::text("-"); 4], |load| {
        let [held, spilled] = [load.held.memory_bytes, load.held.spilled_bytes].map(|it| ByteSize(it).to_string());
        [load.busy_threads.to_string(), load.jobs_working.to_string(), held, spilled].map(Cell::Number).into()
    });
    [[&member.id, state, &member.url].map(Cell::text).into(), resources(Some(member)), load].concat()
}

/// The cells for a node's incarnation, threads and memory.
pub fn resources(node: Option<&NodeSummary>) -> Vec<Cell> {
    let Some(node) = node else { return vec![Cell::text("-"); 3] };
    [node.incarnation.to_string(), node.threads.to_string(), ByteSize(node.memory_bytes).to_string()]
        .map(Cell::Number)
        .into()
}

/// Asks a node to drain, and waits until it has left the cluster.
pub async fn drain(name: &str, remote: &Remote) -> Result<()> {
    let client = remote.client()?;
    let was_last = client.nodes().await?.len() == 1;
    let leaver = client.drain(name).await?;
    loop {
        match client.nodes().await {
            Ok(members) if members.iter().any(|it| it.id == leaver.id && it.incarnation == leaver.incarnation) => {
                tokio::time::sleep(POLL).await;
            }
            Ok(_) => break,
            // When the last node leaves, nobody remains to confirm it.
            Err(Error::Unavailable(_)) if was_last => break,
            Err(error) => return Err(error.into()),
        }
    }
    output::print([format!("{name} has left.")])
}
