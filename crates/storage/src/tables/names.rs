//! Interprets file names: whether a file is data, its format and compression, and its order in the table.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The format of a table's files. All files have the same format, but may be compressed differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    /// `.parquet`, `.parq` or `.pq`; or any file that starts as Parquet does and has no extension.
    Parquet,
    /// `.csv` or `.tsv`.
    Csv,
    /// `.jsonl`, `.ndjson` or `.json`: one object a line.
    JsonLines,
    /// Any text, whatever its name, read as lines. Only [`Table::index_lines`](super::Table::index_lines) gives it.
    Lines,
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Format::Parquet => "parquet",
            Format::Csv => "csv",
            Format::JsonLines => "jsonl",
            Format::Lines => "lines",
        })
    }
}

/// Compression of a whole file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zstd,
    /// An unsupported compression. It is recognised so that the file is refused, not silently skipped.
    Other,
}

/// A file name's extensions, such as `.csv.gz`.
pub struct Suffix {
    /// The format's extension, in lower case.
    pub extension: Option<String>,
    pub compression: Option<Compression>,
}

impl Suffix {
    pub fn of(path: &str) -> Suffix {
        let name = path.rsplit('/').next().unwrap_or(path).to_ascii_lowercase();
        let mut extensions: Vec<&str> = name.split('.').skip(1).collect();
        let compression = match extensions.last() {
            Some(&("gz" | "gzip")) => Some(Compression::Gzip),
            Some(&("zst" | "zstd")) => Some(Compression::Zstd),
            Some(&("br" | "bz2" | "deflate" | "lz4" | "lzo" | "snappy" | "xz" | "zip")) => Some(Compression::Other),
            _ => None,
        };
        if compression.is_some() {
            extensions.pop();
        }
        Suffix { extension: extensions.pop().map(str::to_owned), compression }
    }

    pub fn format(&self) -> Option<Format> {
        match self.extension.as_deref()? {
            "parquet" | "parq" | "pq" => Some(Format::Parquet),
            "csv" | "tsv" => Some(Format::Csv),
            "jsonl" | "ndjson" | "json" => Some(Format::JsonLines),
            _ => None,
        }
    }
}

/// Whether a file or folder is hidden. Writers prefix marker files and unfinished work with a dot or an underscore. A
/// partition folder such as `_kind=x` is not hidden.
pub fn is_hidden(name: &str, is_folder: bool) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !(is_folder && name.contains('=')))
}

/// Whether this is a readme, a checksum or an unfinished copy, which may lie among a table's files without being
/// hidden.
pub fn is_known_not_to_be_data(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path).to_ascii_lowercase();
    let endings = [".md", ".crc", ".md5", ".sha1", ".sha256", ".tmp", "._copying_"];
    matches!(name.trim_end_matches(".txt"), "readme" | "license") || endings.iter().any(|ending| name.ends_with(ending))
}

/// Whether the name is like `part-00000`, as Firstlight, Spark and Hadoop write it. They write nothing but records.
pub fn is_part_of_an_output(path: &str) -> bool {
    let number = path.rsplit('/').next().and_then(|name| name.strip_prefix("part-")?.get(..5));
    number.is_some_and(|number| number.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Natural sort order: digits are compared as numbers, so that `part-2` comes before `part-10`.
pub fn natural_order(a: &str, b: &str) -> Ordering {
    fn pieces(path: &str) -> impl Iterator<Item = (u8, usize, &[u8])> {
        path.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit()).map(|piece| {
            // Without leading zeros, numbers compare by length and then by their digits.
            let significant = &piece[piece.iter().take_while(|&&byte| byte == b'0').count()..];
            (if piece[0].is_ascii_digit() { b'0' } else { piece[0] }, significant.len(), significant)
        })
    }
    pieces(a).cmp(pieces(b)).then_with(|| a.cmp(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_paths_are_compared_as_numbers() {
        let ordered = ["d=9/p-0", "d=9/p-02", "d=9/p-2", "d=9/p-10", "d=9/p-a", "d=10/p-1", "e"];
        for (i, a) in ordered.iter().enumerate() {
            for (j, b) in ordered.iter().enumerate() {
                assert_eq!(natural_order(a, b), i.cmp(&j), "{a} against {b}");
            }
        }
    }
}
