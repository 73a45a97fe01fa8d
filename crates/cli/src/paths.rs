//! Resolves the paths given on the command line, since the nodes that use them have other working directories.

use anyhow::{Context, Result};
use firstlight_storage::tables::without_parent_steps;

/// Makes a path absolute, with no `..` in it, and leaves a URL unchanged.
pub fn absolute(place: &str) -> Result<String> {
    if place.contains("://") {
        return Ok(place.into());
    }
    let path = std::path::absolute(place).with_context(|| format!("{place:?} is not a path"))?;
    let path = without_parent_steps(&path);
    path.to_str().map(String::from).with_context(|| format!("{} is not valid UTF-8", path.display()))
}
