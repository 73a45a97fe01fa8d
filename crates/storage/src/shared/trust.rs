//! Decides whether the store that answers is the cluster's own, as it is now.
//!
//! An unmounted folder, an old copy in its place, and a bucket that says 404 for a while all answer readily. The first two
//! also take writes, which are gone once the real store is back.
//!
//! Invariant: a write succeeds only if its object is in the real store, and an absence is reported only by the real store.
//! Every write goes through [`SharedStore::commit`], so no caller has anything to check.

use std::fmt::{Debug, Display};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::Failure;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};

use super::{SharedStore, failed};
use crate::objects::{Priority, urgency};

const IDENTITY: &str = "id";
const LOOKS_AT_ONCE: usize = 16;

/// Only the check that follows a write must ask the metadata store afresh. The others use an answer of this age.
const WITNESS_LEASE: Duration = Duration::from_millis(500);

/// Knows what the real store must hold, from a record that is kept elsewhere.
pub trait Witness: Debug + Send + Sync {
    /// Fails unless the folder that is mounted now is the real store, judged by a record that is at most `age_max` old.
    fn vouch(&self, age_max: Duration) -> BoxFuture<'_, Result<(), Failure>>;

    /// How often the operator has made an old copy the real store, as of the last look at that record.
    fn accepted_losses(&self) -> u64;

    /// The random id of the cluster that the store belongs to.
    fn cluster_id(&self) -> u64;
}

/// What a handle demands of its store. By default, that is nothing.
#[derive(Clone, Debug, Default)]
pub(super) struct Trust {
    needs_identity: bool,
    witness: Option<Arc<dyn Witness>>,
    accepted_losses_max: Option<u64>,
}

impl SharedStore {
    /// Marks this as the place where a cluster keeps its objects. `name` is what its nodes call the store.
    pub async fn write_identity(&self, name: &str) -> Result<(), Failure> {
        self.put(IDENTITY, name.to_owned().into()).await
    }

    /// The name that [`SharedStore::write_identity`] was given, if it has been called.
    pub async fn identity(&self) -> Result<Option<String>, Failure> {
        Ok(self.get(IDENTITY).await?.map(|name| String::from_utf8_lossy(&name).into_owned()))
    }

    /// The same store, but one that trusts no write and no absence unless [`SharedStore::write_identity`]'s mark is there.
    pub fn identified(mut self) -> Self {
        self.trust.needs_identity = true;
        self
    }

    /// The same store, but one that also tells an old copy of its folder from the real one.
    pub fn witnessed_by(mut self, witness: Arc<dyn Witness>) -> Self {
        self.trust.witness = Some(witness);
        self
    }

    /// A handle for a writer that remembers what it has stored. It fails once more than `count` losses have been accepted.
    pub(crate) fn until_losses_exceed(mut self, count: u64) -> Self {
        self.trust.accepted_losses_max = Some(count);
        self
    }

    /// How many losses this node knows to have been accepted. When it rises, what was written before may be gone.
    pub fn accepted_losses(&self) -> u64 {
        self.trust.witness.as_ref().map_or(0, |witness| witness.accepted_losses())
    }

    /// The id of the store's cluster, if it has a witness.
    pub(crate) fn cluster_id(&self) -> Option<u64> {
        self.trust.witness.as_ref().map(|witness| witness.cluster_id())
    }

    /// Fails unless the store holds [`SharedStore::write_identity`]'s mark.
    pub async fn check_identity(&self) -> Result<(), Failure> {
        self.look_for(IDENTITY).await?.map(drop).ok_or_else(|| unmounted(self.location_of(IDENTITY)))
    }

    /// Fails unless this is the real store, and it holds all of these objects. It is for objects that were written long
    /// ago, or by other means than this handle.
    pub async fn confirm(&self, keys: &[String]) -> Result<(), Failure> {
        self.first_missing(keys).await?.map_or(Ok(()), |key| Err(self.vanished(&key)))
    }

    /// The first of these objects that the real store lacks.
    pub async fn first_missing(&self, keys: &[String]) -> Result<Option<String>, Failure> {
        self.check_is_real(Duration::ZERO).await?;
        let looks = Vec::from_iter(keys.iter().map(|key| Ok(self.size_if_present(key).boxed())));
        let sizes: Vec<_> = futures::stream::iter(looks).try_buffered(LOOKS_AT_ONCE).try_collect().boxed().await?;
        Ok(sizes.iter().position(Option::is_none).map(|at| keys[at].clone()))
    }

    /// Runs the `write` that makes an object durable and visible. As at an object store's gate, a vital one does not wait:
    /// there are few, and each holds up a stream or the cluster.
    pub(super) async fn commit(
        &self,
        key: &str,
        write: impl Future<Output = io::Result<()>> + Send + 'static,
    ) -> Result<(), Failure> {
        let failed = |error| failed("write", key, error);
        // An object store cannot be swapped under a running node, so its reply is proof enough.
        let Some(turns) = &self.folder_writes else {
            self.check_no_new_loss()?;
            return write.await.map_err(failed);
        };
        // An old copy must stay as it is, since the operator may yet accept it.
        self.check_is_real(WITNESS_LEASE).await?;
        let is_vital = urgency().is_some_and(|it| it.priority == Priority::Vital);
        if is_vital { write.await } else { turns.run_async(write).await }.map_err(failed)?;
        self.check_is_real(Duration::ZERO).await?;
        // A copy may have been mounted only during the write.
        if self.trust.witness.is_some() && self.look_for(key).await?.is_none() {
            return Err(self.vanished(key));
        }
        Ok(())
    }

    /// Runs `read`. If that finds nothing, it is believed only if it does so again once the store has proved to be real.
    pub(super) async fn unless_absent<T, Reading: Future<Output = Result<Option<T>, Failure>>>(
        &self,
        read: impl Fn() -> Reading,
    ) -> Result<Option<T>, Failure> {
        match read().await? {
            None if self.trust.needs_identity => self.check_is_real(WITNESS_LEASE).await?,
            found => return Ok(found),
        }
        read().await
    }

    /// Call this after a listing. An empty one is believed only from the real store.
    pub(super) async fn confirm_listing(&self, is_empty: bool) -> Result<(), Failure> {
        if is_empty {
            self.check_is_real(WITNESS_LEASE).await
        } else if self.trust.needs_identity && self.address().is_none() {
            self.check_identity().await
        } else {
            Ok(())
        }
    }

    fn check_is_real(&self, age_max: Duration) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async move {
            if self.trust.needs_identity {
                self.check_identity().await?;
            }
            if let Some(witness) = self.trust.witness.as_ref().filter(|_| self.address().is_none()) {
                witness.vouch(age_max).await.map_err(|failure| Failure::Outage(failure.to_string()))?;
            }
            self.check_no_new_loss()
        })
    }

    fn check_no_new_loss(&self) -> Result<(), Failure> {
        if self.trust.accepted_losses_max.is_some_and(|max| self.accepted_losses() > max) {
            return Err(Failure::Transient("an old copy of the shared store has been accepted".to_owned()));
        }
        Ok(())
    }

    fn vanished(&self, key: &str) -> Failure {
        Failure::Transient(format!(
            "{} has been written, and is not there: check what is mounted at --store",
            self.location_of(key)
        ))
    }
}

/// Fails if the store that holds a saved table's folder of `rows`, on a disk, is not mounted. It blocks.
pub(crate) fn check_mounted_above(rows: &std::path::Path) -> Result<(), Failure> {
    let saved = rows.ancestors().find(|folder| folder.ends_with(firstlight_model::saved::SAVED));
    let missing_mark = saved.map(|saved| saved.with_file_name(IDENTITY)).filter(|mark| !mark.exists());
    missing_mark.map_or(Ok(()), |mark| Err(unmounted(mark.display())))
}

fn unmounted(mark: impl Display) -> Failure {
    Failure::Outage(format!(
        "there is no {mark}, so this is not the cluster's shared store: check that --store is mounted, and is the one \
         that the other nodes use"
    ))
}
