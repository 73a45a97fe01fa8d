//! Commits a job's output folder atomically, in the manner of Hadoop's output committers.
//!
//! Invariant: the target is touched only by one rename, of a folder that was complete and durable before the job state
//! that chose it was stored. Everything else happens in a hidden staging folder beside the target.
//!
//! | Step | Who | In `.TARGET.TAG/` |
//! | --- | --- | --- |
//! | [`Output::prepare`] | the node that takes the submit | creates it, empty |
//! | [`Output::create_part`] | any attempt at any partition | writes an uncommitted file, `draft-RANDOM` |
//! | [`Output::assemble`] | the coordinator of an epoch | links its chosen files into `EPOCH/`, beside `_SUCCESS` |
//! | the commit | that coordinator | nothing: it stores the job state that ends the job in that epoch |
//! | [`Output::publish`] | whoever learns of that job state | renames `EPOCH/` to the target |
//! | [`Output::discard`] | whoever learns of any ending | removes it |
//!
//! A retry or a zombie can only add a file that nobody chose, or the folder of an epoch that never commits. Once the
//! staging folder is gone, it cannot even do that. `objects.rs` takes the same steps in an object store.

mod allowed;
mod objects;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};

use firstlight_model::{Failure, Plan};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

pub use self::allowed::AllowedOutputs;
use self::objects::ObjectOutput;
use crate::durable::{create_folder, sync_folder};
use crate::objects::{Address, Upload};
use crate::part_digest::{PartDigest, PartDigests};
use crate::shared::check_mounted_above;

const BUFFER_BYTES: usize = 256 << 10;

/// The marker that an output is complete, as in Hadoop.
pub(crate) const SUCCESS: &str = "_SUCCESS";
/// The first file of an output in an object store. It claims the target, and holds the name of the job's staging
/// folder.
pub(crate) const CLAIM: &str = "_FIRSTLIGHT";

/// One job's target folder and staging folder.
#[derive(Clone, Debug)]
pub struct Output {
    target: PathBuf,
    staging: PathBuf,
    /// What one file may take, if the output counts against a quota.
    part_bytes_max: Option<u64>,
}

/// What came of publishing an output.
#[derive(Debug, PartialEq, Eq)]
pub enum Publication {
    /// The target holds the output.
    InPlace,
    /// This node sees neither the output nor its staging folder. Either the output has been published and then removed,
    /// or the node lacks the mount.
    NotFound,
    /// Something other than a job has taken the target. The text says where the output is instead.
    Taken(String),
}

impl Publication {
    fn taken(target: impl Display, place: impl Display) -> Publication {
        Publication::Taken(format!("something else took {target} just as the job ended; its output is in {place}"))
    }
}

/// A file being written in the staging folder. If it is dropped unfinished, it is deleted.
pub struct PartFile {
    sink: Sink,
    output: Output,
    extension: &'static str,
    written_bytes: u64,
    /// Only a saved table's part has one.
    digest: Option<PartDigest>,
}

enum Sink {
    File(BufWriter<NamedTempFile>),
    Object { name: String, upload: Box<Upload> },
}

/// A finished but uncommitted file. It becomes output only if the job's final result lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    draft: String,
    extension: String,
    #[serde(default, deserialize_with = "firstlight_model::stored::since::<6, _, _>")]
    digest: Option<u64>,
}

/// What `_SUCCESS` holds: nothing, unless the parts have digests.
fn success_marker(parts: &[Part]) -> Vec<u8> {
    let digests = parts.iter().enumerate().filter_map(|(number, part)| Some((part.name(number), part.digest?)));
    let digests = PartDigests::from_iter(digests);
    if digests.is_empty() { Vec::new() } else { serde_json::to_vec(&digests).expect("digests are plain data") }
}

impl Part {
    fn name(&self, number: usize) -> String {
        format!("part-{number:05}{}", self.extension)
    }
}

impl Output {
    /// The plan's output, if it has one. Its path must have come from [`AllowedOutputs::admit`].
    pub fn of(plan: &Plan) -> Option<Output> {
        let output = Output::new(Path::new(plan.options.output.as_ref()?), plan.nonce);
        Some(Output { part_bytes_max: plan.saved_part_bytes_max(), ..output })
    }

    fn new(target: &Path, tag: u64) -> Output {
        let name: String = target.file_name().unwrap_or_default().to_string_lossy().chars().take(40).collect();
        let staging = target.with_file_name(format!(".{name}.{tag:016x}"));
        Output { target: target.to_owned(), staging, part_bytes_max: None }
    }

    /// Whether it is a saved table's, which only Firstlight reads.
    pub fn is_saved_table(&self) -> bool {
        self.part_bytes_max.is_some()
    }

    /// Whether the outputs have one target, or either lies inside the other's target or staging folder.
    pub fn overlaps(&self, other: &Output) -> bool {
        let holds = |outer: &Output, inner: &Output| {
            inner.target.starts_with(&outer.target) || inner.target.starts_with(&outer.staging)
        };
        holds(self, other) || holds(other, self)
    }

    /// Creates the staging folder. Nothing else does, so a zombie cannot bring it back.
    pub fn prepare(&self) -> Result<(), Failure> {
        if let Some(output) = self.in_store()? {
            return output.prepare();
        }
        self.check_place()?;
        create_folder(&self.staging).map_err(|error| self.failure(&error))?;
        self.check_mounted()
    }

    /// Starts a file, whose name will end in `extension`.
    pub fn create_part(&self, extension: &'static str) -> Result<PartFile, Failure> {
        let digest = self.part_bytes_max.map(|_| PartDigest::default());
        if let Some(output) = self.in_store()? {
            let name = format!("draft-{:032x}", rand::random::<u128>());
            let upload = Box::new(output.staging.join(&name)?.upload());
            return Ok(PartFile {
                sink: Sink::Object { name, upload },
                output: self.clone(),
                extension,
                written_bytes: 0,
                digest,
            });
        }
        self.check_place()?;
        // Use `File::create_new`, not `tempfile`'s private mode, so that others can read the output if the umask
        // allows.
        let file =
            tempfile::Builder::new().prefix("draft-").rand_bytes(16).make_in(&self.staging, |it| File::create_new(it));
        let file = BufWriter::with_capacity(BUFFER_BYTES, file.map_err(|error| self.failure(&error))?);
        Ok(PartFile { sink: Sink::File(file), output: self.clone(), extension, written_bytes: 0, digest })
    }

    /// Builds the folder that will be the target if `epoch` ends the job. The parts are numbered in the order given.
    pub fn assemble(&self, epoch: u32, parts: &[Part]) -> Result<(), Failure> {
        if let Some(output) = self.in_store()? {
            return output.assemble(epoch, parts);
        }
        self.check_place()?;
        allowed::check_vacant(&self.target)?;
        let folder = self.folder_of(epoch);
        let build = || {
            remove(&folder)?;
            fs::create_dir(&folder)?;
            for (number, part) in parts.iter().enumerate() {
                // Link and do not move: the next coordinator needs the file if this one never commits.
                link_or_copy(&self.staging.join(&part.draft), &folder.join(part.name(number)))?;
            }
            let mut marker = File::create_new(folder.join(SUCCESS))?;
            marker.write_all(&success_marker(parts)).and_then(|()| marker.sync_all())?;
            sync_folder(&folder).and_then(|()| sync_folder(&self.staging))
        };
        build().map_err(|error| self.failure(&error))
    }

    /// Renames the folder of the `epoch` that finished the job to the target. Any number of nodes may call this, at any
    /// time. A failure means that the output is committed but not in place, and the call must be repeated.
    pub fn publish(&self, epoch: u32) -> Result<Publication, Failure> {
        let published = match self.in_store()? {
            Some(output) => output.publish(epoch),
            None => self.check_mounted().and_then(|()| {
                let publication = self.rename_into_place(epoch).map_err(|error| self.failure(&error))?;
                self.check_mounted().map(|()| publication)
            }),
        };
        // The commit cannot be undone, so even a refusal is waited out.
        published.map_err(|failure| {
            failure
                .into_retryable()
                .reworded(|why| format!("the job's output is complete, and will be put in place when this ends: {why}"))
        })
    }

    fn rename_into_place(&self, epoch: u32) -> io::Result<Publication> {
        let folder = self.folder_of(epoch);
        match fs::rename(&folder, &self.target) {
            Ok(()) => {}
            // Someone else has renamed it, and may not have synced that yet.
            Err(error) if error.kind() == ErrorKind::NotFound && self.target.join(SUCCESS).try_exists()? => {}
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Publication::NotFound),
            Err(_) if folder.exists() && self.target.symlink_metadata().is_ok() => {
                return Ok(Publication::taken(self.target.display(), folder.display()));
            }
            Err(error) => return Err(error),
        }
        sync_folder(self.parent()).map(|()| Publication::InPlace)
    }

    /// Whether the target is a complete output.
    pub fn is_in_place(&self) -> Result<bool, Failure> {
        self.in_store()?.map_or_else(|| Ok(self.target.join(SUCCESS).exists()), ObjectOutput::look_for_success)
    }

    /// Removes the staging folder. Call this only once the job has ended and its output, if any, is published.
    pub fn discard(&self) -> Result<(), Failure> {
        match self.in_store()? {
            Some(output) => output.discard(),
            None => remove(&self.staging).map_err(|error| self.failure(&error)),
        }
    }

    /// Removes a staging folder on disk, whatever its job is doing. It is for a process that has the whole cluster to
    /// itself, and is about to exit.
    pub fn abandon(&self) -> io::Result<()> {
        // A committed output that found its target taken is kept, since the user has been told where it is.
        if self.target.exists() {
            return Ok(());
        }
        // Once it is renamed, nothing in it can be published, so no half-deleted folder becomes the target.
        let abandoned = self.staging.with_added_extension("abandoned");
        fs::rename(&self.staging, &abandoned).and_then(|()| remove(&abandoned))
    }

    /// Converts an error in writing this output into a failure with advice.
    pub fn failure(&self, error: &io::Error) -> Failure {
        if let Some(failure) = error.get_ref().and_then(|cause| cause.downcast_ref::<Failure>()) {
            return failure.clone();
        }
        if let Err(outage) = self.check_mounted() {
            return outage;
        }
        let message = format!("cannot write the output {}: {error}", self.target.display());
        match error.kind() {
            ErrorKind::NotFound => Failure::Permanent(format!("{message}; every node must see the same folder there")),
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::NotADirectory => {
                Failure::Permanent(format!("{message}; choose another place"))
            }
            _ => Failure::Transient(message),
        }
    }

    fn in_store(&self) -> Result<Option<ObjectOutput>, Failure> {
        let [target, staging] = [&self.target, &self.staging].map(|path| Address::parse(&path.to_string_lossy()));
        Ok(target?.zip(staging?).map(|(target, staging)| ObjectOutput { target, staging }))
    }

    /// Fails if a symbolic link has appeared in the path since it was admitted, because it could lead anywhere, or if a saved
    /// table's store is away.
    fn check_place(&self) -> Result<(), Failure> {
        self.check_mounted()?;
        // A saved table is in the shared store, to which the operator may have given any path.
        if self.part_bytes_max.is_some()
            || allowed::resolve(&self.staging).map_err(|error| self.failure(&error))? == self.staging
        {
            return Ok(());
        }
        let target = self.target.display();
        Err(Failure::Permanent(format!("the way to {target} now leads through a link; submit the job again")))
    }

    /// Fails if this is a saved table, whose shared store is not mounted.
    fn check_mounted(&self) -> Result<(), Failure> {
        if self.part_bytes_max.is_some() && self.target.is_absolute() {
            check_mounted_above(&self.target)
        } else {
            Ok(())
        }
    }

    fn parent(&self) -> &Path {
        self.target.parent().unwrap_or(&self.target)
    }

    fn folder_of(&self, epoch: u32) -> PathBuf {
        self.staging.join(epoch.to_string())
    }
}

impl PartFile {
    /// Makes the file durable.
    pub fn finish(self) -> Result<Part, Failure> {
        let PartFile { sink, output, extension, digest, .. } = self;
        let (extension, digest) = (extension.to_owned(), digest.map(|digest| digest.total()));
        let file = match sink {
            Sink::File(file) => file,
            Sink::Object { name, upload } => {
                upload.finish()?;
                output.in_store()?.map_or(Ok(()), ObjectOutput::check_open)?;
                return Ok(Part { draft: name, extension, digest });
            }
        };
        let keep = || {
            let file = file.into_inner()?;
            file.as_file().sync_all()?;
            let (_, path) = file.keep()?;
            sync_folder(&output.staging)?;
            Ok(path.file_name().unwrap_or_default().to_string_lossy().into_owned())
        };
        Ok(Part { draft: keep().map_err(|error| output.failure(&error))?, extension, digest })
    }
}

impl Write for PartFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.output.part_bytes_max.is_some_and(|max| self.written_bytes + bytes.len() as u64 > max) {
            let why = "There is no room to save this table in its user's quota. Drop other tables, save a view instead, or \
                       give the nodes more --saved-tables";
            return Err(io::Error::other(Failure::Permanent(why.to_owned())));
        }
        let written = match &mut self.sink {
            Sink::File(file) => file.write(bytes),
            Sink::Object { upload, .. } => upload.write(bytes),
        };
        written.inspect(|&count| {
            self.written_bytes += count as u64;
            self.digest.iter_mut().for_each(|digest| digest.add(&bytes[..count]));
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.sink {
            Sink::File(file) => file.flush(),
            Sink::Object { upload, .. } => upload.flush(),
        }
    }
}

fn remove(folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Some file systems have no hard links.
fn link_or_copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to).or_else(|_| {
        // NFS can report an error for a link that it has made. Copying over that link would empty the part.
        let mut copy = File::create_new(to)?;
        io::copy(&mut File::open(from)?, &mut copy)?;
        copy.sync_all()
    })
}
