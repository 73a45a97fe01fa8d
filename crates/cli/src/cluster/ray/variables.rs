//! The environment variables that nodes on Ray are started with, on top of each machine's own.
//!
//! Invariant: like any other setting, a variable keeps its value until a later `cluster up` gives another. So running
//! that from another shell does not take the store's keys from the nodes that start afterwards.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::{env, fs};

use anyhow::{Context, Result};

use crate::cluster::folder::ClusterFolder;

/// Variables with these prefixes are forwarded.
const FORWARDED: [&str; 5] = ["AWS_", "HADOOP_", "ICEBERG_CATALOG_", "FIRSTLIGHT_LOG", "FIRSTLIGHT_REUSE"];

/// These make one credential, so a new one replaces them all: an old session token would spoil a new key.
const CREDENTIAL: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];

/// Lays this process's variables over the stored ones. One that is empty is forgotten.
pub fn remember(folder: &ClusterFolder) -> Result<()> {
    let mut variables = stored(folder)?;
    if env::var_os(CREDENTIAL[0]).is_some() {
        variables.retain(|name, _| !CREDENTIAL.contains(&name.as_str()));
    }
    let given = env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    variables.extend(given.filter(|(name, _)| FORWARDED.iter().any(|start| name.starts_with(start))));
    variables.retain(|_, value| !value.is_empty());
    store(folder, &variables)
}

/// Replaces the stored variables.
pub fn store(folder: &ClusterFolder, variables: &BTreeMap<String, String>) -> Result<()> {
    // A temporary file is created for its owner only.
    let mut draft = tempfile::NamedTempFile::new_in(folder.secrets())?;
    draft.write_all(&serde_json::to_vec(variables)?)?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(path(folder)).map(drop)?)
}

pub fn stored(folder: &ClusterFolder) -> Result<BTreeMap<String, String>> {
    match fs::read(path(folder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        json => serde_json::from_slice(&json?).with_context(|| format!("{} is damaged", path(folder).display())),
    }
}

/// The leading dot keeps the file from being copied to the other machines.
fn path(folder: &ClusterFolder) -> PathBuf {
    folder.secrets().join(".variables.json")
}
