//! Commits output in an object store, which has no hard links, and may have no renames.
//!
//! Invariant: only the parts that a stored job state chose are ever put in the target, and `_SUCCESS` is written only
//! once each has been seen there. Every step is idempotent, and may be run by any node at any time.
//!
//! In place of an epoch's folder there is a manifest of its parts. On HDFS, publishing renames them into one folder,
//! and that to the target. On S3, a job first wins a lock beside the target with a conditional put. The store then copies the
//! claim, the parts and `_SUCCESS` out of the staging folder, so once that is discarded a zombie can put nothing in the
//! target. A folder that is claimed but has no `_SUCCESS` is refused as a table.

use firstlight_model::Failure;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::io::AsyncWriteExt;

use super::{CLAIM, Part, Publication, SUCCESS};
use crate::objects::{Address, found, is_unsupported, refusal_or_outage, wait};

/// A marker that exists from the submit until the staging folder is discarded.
const OPEN: &str = "open";
const MOVES_AT_ONCE: usize = 16;

const NO_IF_MATCH: &str = "the store refuses If-Match";
/// The largest object that S3 copies in one request.
const COPY_BYTES_MAX: u64 = 5 << 30;

#[derive(Clone)]
pub(super) struct ObjectOutput {
    pub target: Address,
    pub staging: Address,
}

impl ObjectOutput {
    pub fn prepare(self) -> Result<(), Failure> {
        wait(async move { put(&self.staging.join(OPEN)?, Vec::new()).await })
    }

    /// Fails if the staging folder has been discarded. Call it after each upload: a store creates folders implicitly,
    /// so a zombie must delete what it has just written.
    pub fn check_open(self) -> Result<(), Failure> {
        wait(async move { self.ensure_open().await })
    }

    async fn ensure_open(&self) -> Result<(), Failure> {
        if self.staging.join(OPEN)?.head().await?.is_some() {
            return Ok(());
        }
        self.clear().await?;
        Err(Failure::Permanent(format!("cannot write the output {}: {} is gone", self.target, self.staging)))
    }

    async fn clear(&self) -> Result<(), Failure> {
        self.staging.clear().await?;
        self.unlock().await
    }

    pub fn assemble(self, epoch: u32, parts: &[Part]) -> Result<(), Failure> {
        check_vacant(&self.target)?;
        let (list, parts) = (self.manifest_of(epoch)?, serde_json::to_vec(parts).expect("parts are plain data"));
        wait(async move { put(&list, parts).await })?;
        self.check_open()
    }

    pub fn publish(self, epoch: u32) -> Result<Publication, Failure> {
        wait(async move {
            match self.move_parts(epoch).await {
                Ok(Publication::InPlace) => Ok(Publication::InPlace),
                // The first node to publish goes on to discard the parts, which can make the others fail.
                _ if self.is_published().await? => Ok(Publication::InPlace),
                // Its user may since have taken the output away.
                _ if self.manifest_of(epoch)?.head().await?.is_none() => Ok(Publication::InPlace),
                outcome => outcome,
            }
        })
    }

    pub fn look_for_success(self) -> Result<bool, Failure> {
        wait(async move { self.is_published().await })
    }

    pub fn discard(self) -> Result<(), Failure> {
        wait(async move {
            let open = self.staging.join(OPEN)?;
            found(open.store().delete(open.key()).await).map_err(|error| open.failure("delete", error))?;
            self.clear().await
        })
    }

    async fn move_parts(&self, epoch: u32) -> Result<Publication, Failure> {
        let list = self.manifest_of(epoch)?;
        // A missing manifest means that another node has already published and discarded.
        let Some(parts) = get(&list).await? else { return Ok(Publication::InPlace) };
        let parts: Vec<Part> = serde_json::from_slice(&parts)
            .map_err(|error| Failure::Transient(format!("{list} is damaged: {error}")))?;
        if self.is_published().await? {
            return Ok(Publication::InPlace);
        }
        let folder = if self.target.has_folders() { self.staging.join("whole")? } else { self.target.clone() };
        match self.claim(&folder).await {
            Ok(true) => {}
            Ok(false) => return Ok(self.taken()),
            // Any failure would be tried again without end.
            Err(Failure::Permanent(why)) if why.contains(NO_IF_MATCH) => return Ok(Publication::Taken(why)),
            Err(failure) => return Err(failure),
        }
        let moves = parts.iter().enumerate().map(|(number, part)| Ok((part.draft.clone(), part.name(number))));
        stream::iter(Vec::from_iter(moves))
            .try_for_each_concurrent(MOVES_AT_ONCE, |(draft, name): (String, String)| {
                let folder = &folder;
                async move { move_into_place(&self.staging.join(&draft)?, &folder.join(&name)?).await }
            })
            .await?;
        self.mark(&folder.join(SUCCESS)?, super::success_marker(&parts)).await?;
        match self.target.has_folders() {
            true => match folder.store().rename_if_not_exists(folder.key(), self.target.key()).await {
                Err(Error::AlreadyExists { .. }) => Ok(self.taken()),
                outcome => outcome.map(|()| Publication::InPlace).map_err(|error| self.target.failure("write", error)),
            },
            false => Ok(Publication::InPlace),
        }
    }

    /// Claims the folder for this job, and says whether that succeeded.
    async fn claim(&self, folder: &Address) -> Result<bool, Failure> {
        let (claim, owner) = (folder.join(CLAIM)?, self.staging.to_string());
        if folder.has_folders() {
            // On HDFS this folder is private to the job, and the final rename decides who gets the target.
            return self.mark(&claim, owner.into()).await.map(|()| true);
        }
        if !self.lock().await? {
            return self.holds(folder).await;
        }
        let is_ours = match get(&claim).await? {
            Some(holder) => holder == owner,
            None => self.mark(&claim, owner.into()).await.map(|()| true)?,
        };
        self.unlock().await.map(|()| is_ours)
    }

    /// Takes the lock under which the target is claimed, unless another job has it. A copy cannot be conditional.
    async fn lock(&self) -> Result<bool, Failure> {
        let (lock, owner) = (self.lock_address(), self.staging.to_string());
        match lock.store().put_opts(lock.key(), owner.clone().into(), PutMode::Create.into()).await {
            Err(Error::AlreadyExists { .. }) => {}
            outcome => return outcome.map(|_| true).map_err(|error| lock.failure("write", error)),
        }
        // S3 also refuses a put while another is under way, which may be a hedge of this very one.
        let busy = || Failure::Transient(format!("cannot write {lock}: another write of it is under way"));
        let (seen, holder) = (lock.head().await?.ok_or_else(busy)?, get(&lock).await?.ok_or_else(busy)?);
        let rival = Address::parse(&String::from_utf8_lossy(&holder))?;
        let Some(rival) = rival.filter(|it| holder != owner && it.is_in_store_of(&lock)) else {
            return Ok(holder == owner);
        };
        if rival.join(OPEN)?.head().await?.is_some() {
            return Ok(false);
        }
        // A zombie of a job that has ended took the lock, and died before it could give it back.
        let mode = PutMode::Update(UpdateVersion { e_tag: seen.e_tag, version: seen.version });
        lock.store().put_opts(lock.key(), owner.into(), mode.into()).await.map(|_| true).map_err(|error| match error {
            Error::Precondition { .. } | Error::AlreadyExists { .. } | Error::NotFound { .. } => busy(),
            error if is_unsupported(&error) => Failure::Permanent(format!(
                "cannot replace {lock}, which an ended job left behind, since {NO_IF_MATCH}: delete it, and run the job again"
            )),
            error => lock.failure("write", error),
        })
    }

    async fn unlock(&self) -> Result<(), Failure> {
        let lock = self.lock_address();
        if !lock.has_folders() && get(&lock).await?.is_some_and(|holder| holder == self.staging.to_string()) {
            found(lock.store().delete(lock.key()).await).map_err(|error| lock.failure("delete", error))?;
        }
        Ok(())
    }

    fn lock_address(&self) -> Address {
        let (folder, name) = self.target.key().as_ref().rsplit_once('/').unwrap_or(("", self.target.key().as_ref()));
        self.target.at(Path::parse(format!("{folder}/.{name}.lock")).expect("its letters are those of a valid key"))
    }

    /// Writes a marker file in the staging folder, and moves it into place. The HDFS client writes a temporary file beside
    /// its destination, which a crash or a race would otherwise leave in the output.
    async fn mark(&self, marker: &Address, bytes: Vec<u8>) -> Result<(), Failure> {
        let draft = self.staging.join(&format!("marker-{:032x}", rand::random::<u128>()))?;
        put(&draft, bytes).await?;
        self.ensure_open().await?;
        move_into_place(&draft, marker).await
    }

    async fn is_published(&self) -> Result<bool, Failure> {
        Ok(self.target.join(SUCCESS)?.head().await?.is_some() && self.holds(&self.target).await?)
    }

    async fn holds(&self, folder: &Address) -> Result<bool, Failure> {
        Ok(get(&folder.join(CLAIM)?).await?.is_some_and(|claim| claim == self.staging.to_string()))
    }

    fn taken(&self) -> Publication {
        Publication::taken(&self.target, &self.staging)
    }

    fn manifest_of(&self, epoch: u32) -> Result<Address, Failure> {
        self.staging.join(&format!("epoch-{epoch}"))
    }
}

pub(super) fn check_vacant(target: &Address) -> Result<(), Failure> {
    let address = target.clone();
    let is_vacant = wait(async move {
        let first = address.store().list(Some(address.key())).next().await.transpose();
        Ok(first.map_err(|error| address.failure("list", error))?.is_none() && address.head().await?.is_none())
    });
    if is_vacant? { Ok(()) } else { Err(occupied(target)) }
}

/// The folder above `target`, up to and including `place`, that is some job's finished output, if there is one.
pub(super) fn finished_output_around(target: &Address, place: &Address) -> Result<Option<Address>, Failure> {
    let folders: Vec<_> = target.folders_above().filter(|folder| !place.is_below(folder)).collect();
    wait(async move {
        for folder in folders {
            if folder.join(SUCCESS)?.head().await?.is_some() {
                return Ok(Some(folder));
            }
        }
        Ok(None)
    })
}

/// Moves or copies a staged file to its final name, and succeeds just if it is then there. The store's reply does not
/// decide: S3 can answer 200 to a copy that it never made, and a move fails if another node has made it already.
async fn move_into_place(draft: &Address, part: &Address) -> Result<(), Failure> {
    let (store, failure) = (draft.store(), |error| part.failure("write", error));
    let draft_bytes = draft.head().await?.map(|draft| draft.size);
    let brought = match draft_bytes {
        _ if draft.has_folders() => store.rename(draft.key(), part.key()).await.map_err(failure),
        Some(bytes) if bytes > COPY_BYTES_MAX => {
            let gone = || Failure::Transient(format!("cannot write {part}: {draft} is gone"));
            let (mut pieces, mut sink) = (draft.read_whole().await?.ok_or_else(gone)?.into_stream(), part.sink());
            while let Some(piece) = pieces.try_next().await.map_err(failure)? {
                sink.put(piece).await.map_err(failure)?;
            }
            sink.shutdown().await.map_err(|error| refusal_or_outage(format!("cannot write {part}: {error}"), &error))
        }
        _ => store.copy(draft.key(), part.key()).await.map_err(failure),
    };
    match part.head().await? {
        Some(found) if draft_bytes.is_none_or(|bytes| bytes == found.size) => Ok(()),
        _ => brought.and(Err(Failure::Transient(format!("the store confirmed {part}, but does not hold it whole")))),
    }
}

async fn put(object: &Address, bytes: Vec<u8>) -> Result<(), Failure> {
    object.store().put(object.key(), bytes.into()).await.map(drop).map_err(|error| object.failure("write", error))
}

async fn get(object: &Address) -> Result<Option<bytes::Bytes>, Failure> {
    let read = || async { found(async { object.store().get(object.key()).await?.bytes().await }.await) };
    object.read_request(0, || async { read().await.map_err(|error| object.failure("read", error)) }).await
}

pub(super) fn occupied(target: impl std::fmt::Display) -> Failure {
    Failure::Permanent(format!("the output {target} already exists; remove it, or name another"))
}
