//! Detects table formats that keep a transaction log, so that their files are never read as a plain folder.
//!
//! Such a table's folder also holds files that were replaced or never committed, and rows that were deleted. Only the
//! log says which are live, so reading the folder, or one inside or around it, would give a wrong answer.

use std::fmt::Display;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use firstlight_model::Failure;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use parquet::file::metadata::FileMetaData;

use crate::objects::Address;

/// The folder, directly below a table's root, in which a format keeps its log.
struct LogFolder {
    format: &'static str,
    folder: &'static str,
    /// Recognises a file of the log, where the folder's name is too common to prove anything.
    entry: Option<fn(&str) -> bool>,
}

static LOGS: [LogFolder; 5] = [
    LogFolder { format: "Delta Lake", folder: "_delta_log", entry: None },
    LogFolder { format: "Hudi", folder: ".hoodie", entry: None },
    LogFolder { format: "Spark Structured Streaming", folder: "_spark_metadata", entry: None },
    LogFolder { format: "Iceberg", folder: "metadata", entry: Some(is_of_iceberg_log) },
    LogFolder { format: "Paimon", folder: "snapshot", entry: Some(is_paimon_snapshot) },
];

/// Whether some format keeps its log in a folder of this name.
pub fn may_hold_log(folder: &Path) -> bool {
    LOGS.iter().any(|log| folder.ends_with(log.folder))
}

/// `v3.metadata.json` or `00003-UUID.metadata.json`, with `.gz` before or after if it is compressed.
pub fn is_iceberg_metadata(name: &str) -> bool {
    name.trim_end_matches(".gz").ends_with(".metadata.json")
        && name.trim_start_matches('v').starts_with(|first: char| first.is_ascii_digit())
}

/// A metadata file or a manifest, `UUID-m0.avro`. Either kind may fill the first page of a listing.
pub fn is_of_iceberg_log(name: &str) -> bool {
    let manifest = name.strip_suffix(".avro").and_then(|stem| stem.rsplit_once("-m"));
    is_iceberg_metadata(name) || manifest.is_some_and(|(_, number)| is_number(number))
}

fn is_paimon_snapshot(name: &str) -> bool {
    name.strip_prefix("snapshot-").is_some_and(is_number)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Detects the formats that keep their log in a database, and can be recognised only by their file and folder names.
fn format_naming(name: &str) -> Option<&'static str> {
    let is_write_id = |text: &str| text.len() >= 7 && is_number(text);
    match name.split('_').collect::<Vec<_>>()[..] {
        ["delta", first, last, ..] if is_write_id(first) && is_write_id(last) => Some("Hive ACID"),
        ["base", id, ..] if id.starts_with("00") && is_write_id(id) => Some("Hive ACID"),
        _ => (name.starts_with("ducklake-") && name.ends_with(".parquet")).then_some("DuckLake"),
    }
}

/// Fails if `path`, which was found below `folder`, shows that a transactional table is there.
pub fn check_path(folder: &str, path: &str) -> Result<(), Failure> {
    let (mut names, mut root_length) = (path.split('/').peekable(), 0);
    while let Some(name) = names.next() {
        let is_its = |log: &&LogFolder| {
            log.folder == name && log.entry.is_none_or(|is_entry| names.peek().is_some_and(|next| is_entry(next)))
        };
        if let Some(format) = LOGS.iter().find(is_its).map(|log| log.format).or_else(|| format_naming(name)) {
            return Err(refusal(format, format!("{folder}/{}", &path[..root_length]).trim_end_matches('/')));
        }
        root_length += name.len() + 1;
    }
    Ok(())
}

/// Fails if `folder` is inside a transactional table, either as its path is written or with symbolic links resolved.
pub fn check_above(folder: &Path) -> Result<(), Failure> {
    let true_folder = folder.canonicalize().unwrap_or_else(|_| folder.to_owned());
    for root in folder.ancestors().skip(1).chain(true_folder.ancestors().skip(1)) {
        for log in LOGS.iter().filter(|log| root.join(log.folder).is_dir()) {
            match log.entry.map_or(Ok(true), |is_entry| has_entry_on_disk(&root.join(log.folder), is_entry)) {
                Ok(true) => return Err(refusal(log.format, root.display())),
                // Iceberg keeps its files in `data`. Beside any other folder, a private `metadata` is somebody else's.
                Err(failure)
                    if [folder, &true_folder].iter().any(|it| it.starts_with(root.join("data")))
                        && log.folder == "metadata" =>
                {
                    return Err(failure);
                }
                _ => {}
            }
        }
    }
    Ok(())
}

/// Whether the folder exists, and has such an entry. Fails if it exists and may not be listed.
pub fn has_entry_on_disk(folder: &Path, is_entry: fn(&str) -> bool) -> Result<bool, Failure> {
    match fs::read_dir(folder) {
        Ok(entries) => Ok(entries.flatten().any(|it| is_entry(&it.file_name().to_string_lossy()))),
        Err(_) if !folder.is_dir() => Ok(false),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(Failure::Permanent(format!(
            "cannot list {} ({error}), which may hold a log that says which files and rows count: let the nodes read it",
            folder.display()
        ))),
        Err(error) => Err(Failure::Transient(format!("cannot list {}: {error}", folder.display()))),
    }
}

/// The same in an object store. Credentials may be limited to the table's own prefix, so a listing that is denied is not
/// an error.
pub async fn has_entry_in_store(folder: &Address, is_entry: fn(&str) -> bool) -> Result<bool, Failure> {
    /// Only one page is listed: a log shows itself there, and an unrelated folder of the same name may be huge.
    const NAMES_READ: usize = 1000;
    let first_page = || folder.store().list(Some(folder.key())).take(NAMES_READ).try_collect::<Vec<_>>();
    match folder.listing_request(first_page).await {
        Err(Failure::Permanent(_)) => Ok(false),
        objects => Ok(objects?.iter().any(|object| is_entry(folder.path_to(object)))),
    }
}

/// Like [`check_above`], in an object store.
pub async fn check_above_in_store(folder: &Address) -> Result<(), Failure> {
    let places = folder.folders_above().flat_map(|root| LOGS.iter().map(move |log| (root.clone(), log)));
    let checks = places.map(|(root, log)| async move {
        match has_entry_in_store(&root.join(log.folder)?, log.entry.unwrap_or(|_| true)).await? {
            true => Err(refusal(log.format, &root)),
            false => Ok(()),
        }
    });
    try_join_all(Vec::from_iter(checks)).await.map(drop)
}

/// Fails if the Parquet file at `path` says that it is Iceberg's, whose log may be anywhere. Not every writer says so.
pub fn check_footer(path: &Path, footer: &FileMetaData) -> Result<(), Failure> {
    if !footer.key_value_metadata().into_iter().flatten().any(|entry| entry.key == "iceberg.schema") {
        return Ok(());
    }
    Err(Failure::Permanent(format!(
        "{} was written for a table in the Iceberg format. Only that table's log says which of its files and rows \
         count, so add the table by its root, which has the folder `metadata`",
        path.display()
    )))
}

fn refusal(format: &str, root: impl Display) -> Failure {
    let advice = match format {
        "Delta Lake" | "Iceberg" => "Run `firstlight table add` with just that path",
        _ => "That format is not supported: export the table to a new folder of Parquet files, and add that",
    };
    Failure::Permanent(format!(
        "{root} is a table in the {format} format. Only its log says which of its files and rows count, so neither it, \
         nor a folder inside or around it, can be read as plain files. {advice}"
    ))
}
