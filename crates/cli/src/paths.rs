//! Resolves the paths given on the command line, since the nodes that use them have other working directories.

use anyhow::{Context, Result};

/// Makes a path absolute, and leaves a URL unchanged.
pub fn absolute(place: &str) -> Result<String> {
    if place.contains("://") {
        return Ok(place.into());
    }
    let path = std::path::absolute(place).with_context(|| format!("{place:?} is not a path"))?;
    path.to_str().map(String::from).with_context(|| format!("{} is not valid UTF-8", path.display()))
}
