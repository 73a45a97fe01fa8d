//! Lets saved views and tables outlive the metadata store.
//!
//! Their names and owners are copied to `saved-names/SERIAL` in the shared store. A later cluster reads the last copy, and
//! copies the contents into its own folder. It changes nothing in its predecessor's.
//!
//! Invariant: a cluster inherits from each predecessor once, in one write of the directory, after the contents are its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use firstlight_model::Failure;
use firstlight_model::api::TableDefinition;
use firstlight_model::saved::{RelationKind, SAVED};
use firstlight_model::stored::{decode, encode};
use firstlight_storage::shared::SharedStore;
use tokio::time::{sleep, timeout};

use super::saved_files::list_key;
use super::{Catalog, Directory, Saved};

const COPIES: &str = "saved-names";

/// How long the report of a change waits for its copy.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

impl Catalog {
    /// Copies the names, so that a change which is about to be reported outlives the metadata store. The change stands
    /// whatever happens here. If the shared store is away, [`Catalog::repeat_failed_copies`] makes the copy.
    pub(crate) async fn copy_names(&self) {
        let copied = timeout(COPY_TIMEOUT, Box::pin(self.store.unless_away(self.try_to_copy_names()))).await;
        if copied != Ok(Ok(())) {
            tracing::warn!(?copied, "cannot copy the names of saved tables to the shared store; will try again");
            self.names_not_copied.notify_one();
        }
    }

    /// Fails while the shared store is away, since a name that was dropped then would come back with the last copy. A store
    /// that is merely full must not keep users from dropping tables.
    pub(crate) async fn check_names_can_be_copied(&self) -> Result<(), Failure> {
        let copy = async { self.store_names(&self.directory().await?.1).await };
        let why = match timeout(COPY_TIMEOUT, Box::pin(self.store.unless_away(copy))).await {
            Ok(Err(Failure::Outage(why))) => why,
            Ok(_) => return Ok(()),
            Err(_) => "it does not answer".to_owned(),
        };
        Err(Failure::Outage(format!("nothing can be dropped or renamed while the shared store is away: {why}")))
    }

    /// Each serial has its own key, so that a late write undoes nothing. Returns that key.
    async fn store_names(&self, directory: &Directory) -> Result<String, Failure> {
        let key = format!("{COPIES}/{:020}", directory.serial);
        self.store.put(&key, encode(&directory.named)).await.map(|()| key)
    }

    /// Until a failed copy has been made, a loss of the metadata store would undo the change, and bring dropped tables back.
    pub(crate) async fn repeat_failed_copies(self: Arc<Self>) {
        loop {
            self.names_not_copied.notified().await;
            sleep(RETRY_PAUSE).await;
            self.copy_names().await;
        }
    }

    async fn try_to_copy_names(&self) -> Result<(), Failure> {
        let directory = self.directory().await?.1;
        // Both counts only rise. An accepted loss may have taken the last copy.
        let progress = 1 + directory.serial + self.store.accepted_losses();
        if self.names_copied_at.load(Relaxed) >= progress || (directory.serial == 0 && directory.named.is_empty()) {
            return Ok(());
        }
        let key = self.store_names(&directory).await?;
        self.names_copied_at.fetch_max(progress, Relaxed);
        for earlier in self.store.list(COPIES).await?.iter().filter(|&other| *other < key) {
            self.store.delete(earlier).await?;
        }
        Ok(())
    }

    /// Takes over the saved relations of the cluster whose `folder` is `theirs`, unless that has been done. One whose name
    /// is in use here gets its id as a suffix. Returns whether this cluster's copy of its names now stands for theirs.
    pub(crate) async fn inherit(self: &Arc<Self>, folder: &str, theirs: &SharedStore) -> Result<bool, Failure> {
        if !self.directory().await?.1.predecessors.contains(folder) {
            let named = match last_copy(theirs).await {
                Err(Failure::Permanent(why) | Failure::Damaged(why)) => {
                    tracing::error!(folder, why, "no view or table is inherited until {COPIES} is restored there");
                    None
                }
                named => named?,
            };
            let Some(named) = named else { return Ok(false) };
            self.take_over(folder, theirs, named).await?;
        }
        self.try_to_copy_names().await.map(|()| true)
    }

    async fn take_over(
        self: &Arc<Self>,
        folder: &str,
        theirs: &SharedStore,
        named: BTreeMap<String, Saved>,
    ) -> Result<(), Failure> {
        let mut whole = Vec::new();
        for (name, saved) in named {
            match self.copy_contents(&saved, theirs).await {
                Err(Failure::Permanent(why) | Failure::Damaged(why)) => {
                    tracing::error!(folder, name, why, "a saved view or table is damaged, and is not inherited");
                }
                copied => whole.push(copied.map(|()| (name, saved))?),
            }
        }
        loop {
            let (version, mut directory) = self.directory().await?;
            if !directory.predecessors.insert(folder.to_owned()) {
                return Ok(());
            }
            for (name, saved) in &whole {
                if directory.relations().any(|other| other.id == saved.id) {
                    continue;
                }
                let is_taken = directory.named.contains_key(name) || self.is_taken(name).await?;
                let name = if is_taken { format!("{name}_{}", saved.id) } else { name.clone() };
                directory.named.insert(name, saved.clone());
            }
            directory.serial += 1;
            if self.swap_directory(version, &directory).await? {
                tracing::info!(folder, count = whole.len(), "saved views and tables have been inherited");
                return Ok(());
            }
        }
    }

    async fn copy_contents(self: &Arc<Self>, saved: &Saved, theirs: &SharedStore) -> Result<(), Failure> {
        let keys = theirs.list(&format!("{SAVED}/{}", saved.id)).await?;
        if keys.is_empty() {
            return Err(Failure::Permanent("nothing is stored of it".to_owned()));
        }
        // A hidden folder holds only a job's drafts.
        for key in keys.iter().filter(|key| !key.contains("/.")) {
            self.store.copy_from(theirs, key).await?;
        }
        if saved.kind == RelationKind::Table {
            // Only the list says how an upload is read.
            let unsealed = || Failure::Permanent("it has no list of its files".to_owned());
            self.store.get(&list_key(saved.id)).await?.ok_or_else(unsealed)?;
            self.index_saved(saved.id, TableDefinition::default()).await?;
        }
        Ok(())
    }
}

async fn last_copy(store: &SharedStore) -> Result<Option<BTreeMap<String, Saved>>, Failure> {
    let Some(latest) = store.list(COPIES).await?.pop() else { return Ok(None) };
    let replaced = || Failure::Transient(format!("{} was deleted while it was being read", store.location_of(&latest)));
    decode(&store.get(&latest).await?.ok_or_else(replaced)?).map(Some)
}
