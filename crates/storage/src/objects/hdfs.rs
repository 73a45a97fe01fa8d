//! HDFS as an object store. The library reads, lists and renames, and this writes.
//!
//! Invariant: every block of a file is on its DataNodes' disks before the file has its name.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use futures::stream::BoxStream;
use hdfs_native::file::FileWriter;
use hdfs_native::{Client, HdfsError, WriteOptions};
use hdfs_native_object_store::HdfsObjectStore;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result, UploadPart,
};
use tokio::sync::Mutex;

/// A NameNode refuses smaller blocks by default, so the block size of a smaller file need not be asked for.
const BLOCK_BYTES_MIN: u64 = 1 << 20;

#[derive(Debug)]
pub(super) struct Hdfs {
    client: Client,
    library: HdfsObjectStore,
}

/// A file that is being written under a hidden name.
struct Draft {
    client: Client,
    hidden: String,
    target: String,
    /// `None` after a failure.
    writer: Option<FileWriter>,
    written: u64,
    block_bytes: Option<u64>,
    /// The library cannot sync an erasure-coded file, whose blocks are not of that size either.
    is_striped: bool,
}

/// Writes its parts in the order of their calls, whichever is awaited first.
struct DraftUpload {
    draft: Arc<Mutex<Draft>>,
    last_part: Shared<BoxFuture<'static, Result<(), Arc<HdfsError>>>>,
}

impl Hdfs {
    pub(super) fn new(client: Client) -> Hdfs {
        Hdfs { library: HdfsObjectStore::new(client.clone()), client }
    }

    async fn create(&self, location: &Path) -> Result<Draft, HdfsError> {
        let target = format!("/{location}");
        let (folder, name) = target.rsplit_once('/').unwrap_or_default();
        let hidden = format!("{folder}/.{name}.tmp.{}", rand::random::<u32>());
        let writer = Some(self.client.create(&hidden, WriteOptions::default()).await?);
        let client = self.client.clone();
        Ok(Draft { client, hidden, target, writer, written: 0, block_bytes: None, is_striped: false })
    }
}

impl Draft {
    /// A NameNode that has yet to hear of a file's earlier blocks refuses another with `NotReplicatedYetException`, and the
    /// library's writer does not outlive that. Its `close` does retry until they are known. So the file is closed after
    /// each block, and opened again for the next.
    async fn write(&mut self, payload: PutPayload) -> Result<(), HdfsError> {
        let mut writer = self.take_writer()?;
        for mut bytes in payload {
            while !bytes.is_empty() {
                let block_bytes = self.block_bytes_for(&bytes).await?;
                if self.written > 0 && self.written.is_multiple_of(block_bytes) && self.sync(&mut writer).await? {
                    writer.close().await?;
                    writer = self.client.append(&self.hidden).await?;
                }
                let room = block_bytes - self.written % block_bytes;
                self.written += writer.write_bytes(bytes.split_to(bytes.len().min(room as usize))).await? as u64;
            }
        }
        self.writer = Some(writer);
        Ok(())
    }

    async fn block_bytes_for(&mut self, next: &Bytes) -> Result<u64, HdfsError> {
        if self.block_bytes.is_none() && self.written + next.len() as u64 > BLOCK_BYTES_MIN {
            self.block_bytes = self.client.get_file_info(&self.hidden).await?.blocksize.filter(|&bytes| bytes > 0);
        }
        Ok(self.block_bytes.unwrap_or(BLOCK_BYTES_MIN))
    }

    /// Syncs the last block, and says whether the file is of a kind that allows it.
    async fn sync(&mut self, writer: &mut FileWriter) -> Result<bool, HdfsError> {
        if self.written > 0 && !self.is_striped {
            match writer.hsync().await {
                Err(HdfsError::OperationFailed(why)) if why.contains("erasure-coded") => self.is_striped = true,
                synced => synced?,
            }
        }
        Ok(!self.is_striped)
    }

    async fn publish(&mut self, overwrite: bool) -> Result<(), HdfsError> {
        let mut writer = self.take_writer()?;
        self.sync(&mut writer).await?;
        writer.close().await?;
        self.client.rename(&self.hidden, &self.target, overwrite).await
    }

    fn take_writer(&mut self) -> Result<FileWriter, HdfsError> {
        self.writer.take().ok_or_else(|| HdfsError::OperationFailed("an earlier part was not written".to_owned()))
    }
}

#[async_trait]
impl MultipartUpload for DraftUpload {
    fn put_part(&mut self, payload: PutPayload) -> UploadPart {
        let (draft, previous) = (self.draft.clone(), self.last_part.clone());
        let part = async move {
            previous.await?;
            draft.lock().await.write(payload).await.map_err(Arc::new)
        };
        self.last_part = part.boxed().shared();
        self.last_part.clone().map(|written| written.map_err(part_error)).boxed()
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.last_part.clone().await.map_err(part_error)?;
        self.draft.lock().await.publish(true).await.map_err(store_error)?;
        Ok(PutResult { e_tag: None, version: None, extensions: Default::default() })
    }

    async fn abort(&mut self) -> Result<()> {
        // A part that nobody awaits any more may hold the lock.
        _ = self.last_part.clone().await;
        let draft = self.draft.lock().await;
        draft.client.delete(&draft.hidden, false).await.map(drop).map_err(store_error)
    }
}

#[async_trait]
impl ObjectStore for Hdfs {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let overwrite = match options.mode {
            PutMode::Overwrite => true,
            PutMode::Create if self.client.get_file_info(&format!("/{location}")).await.is_err() => false,
            PutMode::Create => return Err(store_error(HdfsError::AlreadyExists(format!("/{location}")))),
            // The library refuses it.
            PutMode::Update(_) => return self.library.put_opts(location, payload, options).await,
        };
        let mut draft = self.create(location).await.map_err(store_error)?;
        draft.write(payload).await.map_err(store_error)?;
        draft.publish(overwrite).await.map_err(store_error)?;
        let e_tag = self.library.head(location).await?.e_tag;
        Ok(PutResult { e_tag, version: None, extensions: Default::default() })
    }

    async fn put_multipart_opts(&self, location: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        let draft = Arc::new(Mutex::new(self.create(location).await.map_err(store_error)?));
        Ok(Box::new(DraftUpload { draft, last_part: async { Ok(()) }.boxed().shared() }))
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        self.library.get_opts(location, options).await
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.library.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.library.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.library.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.library.copy_opts(from, to, options).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        self.library.rename_opts(from, to, options).await
    }
}

impl fmt::Display for Hdfs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.library, f)
    }
}

impl fmt::Debug for DraftUpload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DraftUpload")
    }
}

fn store_error(error: HdfsError) -> Error {
    match &error {
        HdfsError::FileNotFound(path) => Error::NotFound { path: path.clone(), source: error.into() },
        HdfsError::AlreadyExists(path) => Error::AlreadyExists { path: path.clone(), source: error.into() },
        _ => Error::Generic { store: "HDFS", source: error.into() },
    }
}

/// All the later parts fail with the same error. It stays a cause, by which a refusal is told from an outage.
fn part_error(error: Arc<HdfsError>) -> Error {
    Error::Generic { store: "HDFS", source: Box::new(PartError(error)) }
}

#[derive(Debug)]
struct PartError(Arc<HdfsError>);

impl fmt::Display for PartError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl std::error::Error for PartError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(&*self.0)
    }
}
