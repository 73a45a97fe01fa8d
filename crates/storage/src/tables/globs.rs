//! Paths with wildcards, such as `scans/2026-*/*.csv`: a folder to list, and a pattern that its files must match.
//!
//! Invariant: a path that names something on a disk is never taken for a pattern, whatever characters it has.

use std::path::Path;

use firstlight_model::Failure;
use glob::{MatchOptions, Pattern};

use super::transactional::may_hold_log;

/// Chooses among the paths below a folder. The default takes them all.
#[derive(Default)]
pub struct Glob {
    whole: Option<Pattern>,
    /// The pattern for each level, as far as the first `**`.
    levels: Vec<Pattern>,
}

/// The file or folder that holds all that a table's `path` may match.
pub fn root_of(path: &str) -> &str {
    let is_remote = path.contains("://");
    // Asking a store would cost requests at every poll, so there `?` and `[` are wildcards only beside a `*`.
    if is_remote && !path.contains('*') {
        return path;
    }
    let mut end = 0;
    for name in path.split_inclusive('/') {
        if name.contains(['*', '?', '[']) && (is_remote || !Path::new(&path[..end + name.len()]).exists()) {
            break;
        }
        end += name.len();
    }
    &path[..end]
}

impl Glob {
    /// Splits a table's path into its [root](root_of) and the pattern below that.
    pub fn split(path: &str) -> Result<(String, Glob), Failure> {
        let root = root_of(path);
        let below = path[root.len()..].trim_end_matches('/');
        if below.is_empty() {
            return Ok((root.to_owned(), Glob::default()));
        }
        let parse = |pattern| {
            Pattern::new(pattern)
                .map_err(|error| Failure::Permanent(format!("{path} is no valid glob ({}): check the path", error.msg)))
        };
        let levels = below.split('/').take_while(|&level| level != "**").map(parse).collect::<Result<_, _>>()?;
        Ok((root.to_owned(), Glob { whole: Some(parse(below)?), levels }))
    }

    pub fn takes_all(&self) -> bool {
        self.whole.is_none()
    }

    /// Whether the pattern matches the file, or a folder that holds it.
    pub fn takes(&self, file: &Path) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let mut paths = file.ancestors().filter(|path| !path.as_os_str().is_empty());
        self.whole.as_ref().is_none_or(|whole| paths.any(|path| whole.matches_with(&path.to_string_lossy(), options)))
    }

    /// Whether anything in the folder could match, or could be the log of something that does.
    pub fn enters(&self, folder: &Path) -> bool {
        let folder = folder.parent().filter(|_| may_hold_log(folder)).unwrap_or(folder);
        self.levels.iter().zip(folder).all(|(level, name)| level.matches(&name.to_string_lossy()))
    }
}
