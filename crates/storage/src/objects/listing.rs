//! Lists the objects below an address. A store returns a thousand names for each request, and pages must be requested
//! one after another, so folders are listed concurrently, unless they are so small that the pages are fewer.

use firstlight_gate::Repeat;
use firstlight_model::Failure;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;

use super::clients::LISTING_BYTES;
use super::{Address, found, wait};

const FOLDERS_AT_ONCE: usize = 32;

const PAGE_OBJECTS: usize = 1000;

/// So many folders show how large they all are.
const SAMPLED_FOLDERS: usize = 8;

impl Address {
    /// The relative paths of all objects below this address, in no order. Blocks the calling thread.
    pub fn names(&self) -> Result<Vec<String>, Failure> {
        let this = self.clone();
        wait(async move { Ok(this.list().await?.iter().map(|object| this.path_to(object).to_owned()).collect()) })
    }

    /// The path, relative to this address, of an object that [`Address::list`] returned.
    pub(crate) fn path_to<'a>(&self, object: &'a ObjectMeta) -> &'a str {
        object.location.as_ref()[self.key.as_ref().len()..].trim_start_matches('/')
    }

    /// The objects at any depth below this address, in no order.
    pub(crate) async fn list(&self) -> Result<Vec<ObjectMeta>, Failure> {
        let (mut objects, mut folders) = (Vec::new(), vec![self.clone()]);
        // Descend level by level until there are enough folders to list concurrently, and then list each recursively.
        while (1..FOLDERS_AT_ONCE).contains(&folders.len()) {
            let levels = stream::iter(std::mem::take(&mut folders)).map(|folder| async move {
                let level = || folder.store().list_with_delimiter(Some(&folder.key));
                folder.listing_request(level).await
            });
            for level in levels.buffer_unordered(FOLDERS_AT_ONCE).try_collect::<Vec<_>>().await? {
                objects.extend(level.objects);
                folders.extend(level.common_prefixes.into_iter().map(|key| self.at(key)));
            }
        }
        let step = folders.len().div_ceil(SAMPLED_FOLDERS).max(1);
        let sampled = Vec::from_iter((0..folders.len()).step_by(step).rev().map(|place| folders.remove(place)));
        let (sampled_count, in_sample) = (sampled.len(), list_each(sampled).await?);
        // HDFS has no listing but of one folder.
        if !self.has_folders() && in_sample.len() < sampled_count * (PAGE_OBJECTS / FOLDERS_AT_ONCE) {
            return self.list_flat().await;
        }
        objects.extend(in_sample.into_iter().chain(list_each(folders).await?));
        // Some tools mark a folder with an empty object of its name.
        objects.retain(|object| object.location != self.key);
        Ok(objects)
    }

    /// The same, a page at a time, which takes the fewest requests.
    pub(crate) async fn list_flat(&self) -> Result<Vec<ObjectMeta>, Failure> {
        let mut objects = self.listing_request(|| self.store().list(Some(&self.key)).try_collect::<Vec<_>>()).await?;
        objects.retain(|object| object.location != self.key);
        Ok(objects)
    }

    /// Deletes every object below this address.
    pub(crate) async fn clear(&self) -> Result<(), Failure> {
        let objects = if self.has_folders() {
            // Only an empty folder can be deleted, and a listing of objects does not show those.
            let level = self.listing_request(|| self.store().list_with_delimiter(Some(&self.key))).await?;
            for folder in level.common_prefixes {
                Box::pin(self.at(folder).clear()).await?;
            }
            level.objects
        } else {
            self.list().await?
        };
        self.delete_all(objects.into_iter().map(|object| object.location).collect()).await?;
        self.delete_all(Vec::from_iter(self.has_folders().then(|| self.key.clone()))).await
    }

    async fn delete_all(&self, keys: Vec<Path>) -> Result<(), Failure> {
        let mut deleted = self.store().delete_stream(stream::iter(keys).map(Ok).boxed());
        while let Some(outcome) = deleted.next().await {
            found(outcome).map_err(|error| self.failure("delete", error))?;
        }
        Ok(())
    }

    /// Runs a listing, and repeats it if it fails. It is not hedged as a whole: its size is unknown, so a long
    /// one cannot be told from a stalled one.
    pub(crate) async fn listing_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        list: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let attempt = || list().map_err(|error| self.failure("list", error));
        self.request(LISTING_BYTES, Repeat::Retry, attempt).await
    }
}

async fn list_each(folders: Vec<Address>) -> Result<Vec<ObjectMeta>, Failure> {
    let trees = stream::iter(folders).map(|folder| async move { folder.list_flat().await });
    trees.buffer_unordered(FOLDERS_AT_ONCE).try_concat().await
}
