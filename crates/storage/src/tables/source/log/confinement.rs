//! Keeps `delta_kernel` to a table's own log.
//!
//! Whoever writes a table can name any URL as a checkpoint's sidecar, or link a commit to any file. The default engine
//! would fetch the one and read the other, with the node's rights.

use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize, FileSlice,
    FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator, KernelResultIteratorStatic,
    ParquetFooter, ParquetHandler, PredicateRef, StorageHandler,
};
use url::Url;

/// An engine that reads only from the store of the table at `root`, and none of the cluster's secrets.
#[derive(Clone)]
pub(super) struct ConfinedEngine {
    pub inner: Arc<dyn Engine>,
    pub root: Url,
}

impl ConfinedEngine {
    fn check(&self, FileMeta { location, .. }: &FileMeta) -> KernelResult<()> {
        let refused = |why: String| KernelError::Generic(format!("its log names {}, and {why}", location.path()));
        if matches!(location.scheme(), "http" | "https") || location.host() != self.root.host() {
            return Err(refused("that is in another store".to_owned()));
        }
        let on_disk = location.to_file_path().ok().and_then(|path| path.canonicalize().ok());
        on_disk.map_or(Ok(()), |path| crate::secrets::check(&path)).map_err(|error| refused(error.to_string()))
    }
}

impl Engine for ConfinedEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.inner.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for ConfinedEngine {
    /// The default engine makes URLs of the listed paths without escaping a `%`. So each is made again from its folder's.
    fn list_from(&self, path: &Url) -> KernelResult<KernelResultIteratorStatic<FileMeta>> {
        let folder = path.join("./")?;
        let depth = folder.path().matches('/').count();
        Ok(Box::new(self.inner.storage_handler().list_from(path)?.map(move |file| {
            let file = file?;
            let below = file.location.path().splitn(depth + 1, '/').last().unwrap_or_default();
            Ok(FileMeta { location: folder.join(&format!("./{below}"))?, ..file })
        })))
    }

    fn read_files(&self, files: Vec<FileSlice>) -> KernelResult<KernelResultIteratorStatic<Bytes>> {
        self.inner.storage_handler().read_files(files)
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        self.inner.storage_handler().head(path)
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        Err(read_only())
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        Err(read_only())
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        Err(read_only())
    }
}

impl JsonHandler for ConfinedEngine {
    fn parse_json(&self, texts: Box<dyn EngineData>, schema: SchemaRef) -> KernelResult<Box<dyn EngineData>> {
        self.inner.json_handler().parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        files.iter().try_for_each(|file| self.check(file))?;
        self.inner.json_handler().read_json_files(files, schema, predicate)
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: KernelResultIterator<'_, FilteredEngineData>,
        _: bool,
    ) -> KernelResult<FileSize> {
        Err(read_only())
    }
}

impl ParquetHandler for ConfinedEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        predicate: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        files.iter().try_for_each(|file| self.check(file))?;
        self.inner.parquet_handler().read_parquet_files(files, schema, predicate)
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        self.check(file)?;
        self.inner.parquet_handler().read_parquet_footer(file)
    }

    fn write_parquet_file(&self, _: Url, _: KernelResultIteratorStatic<Box<dyn EngineData>>) -> KernelResult<FileSize> {
        Err(read_only())
    }
}

fn read_only() -> KernelError {
    KernelError::Unsupported("Firstlight never writes to a Delta Lake table".to_owned())
}
