//! The folder of a table that is being generated, on disk or in an object store.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use firstlight_storage::objects::{Address, Upload};
use tempfile::NamedTempFile;

pub struct TableFolder {
    pub path: PathBuf,
    address: Option<Address>,
}

/// A file being written, which appears under its final name only once it is finished.
pub enum PendingFile {
    File(NamedTempFile, PathBuf),
    Object(Box<Upload>),
}

impl TableFolder {
    /// Creates the folder. Fails if it holds anything visible other than `names`, which would become part of the table.
    pub fn prepare(path: PathBuf, names: &[String]) -> Result<TableFolder> {
        let address = Address::parse(&path.to_string_lossy())?;
        let found = match &address {
            Some(address) => address.names()?,
            None => {
                fs::create_dir_all(&path).with_context(|| format!("could not create {}", path.display()))?;
                let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
                fs::read_dir(&path)?.map(|entry| entry.map(name)).collect::<io::Result<_>>()?
            }
        };
        let names: HashSet<_> = names.iter().map(String::as_str).collect();
        // An object store lists whole paths, where a disk lists only the folders in which they start.
        let mut entries = found.iter().filter_map(|path| path.split('/').next());
        if let Some(stray) = entries.find(|name| !names.contains(name) && !name.starts_with('.')) {
            let stray = path.join(stray);
            bail!(
                "{} would be read as part of the new table: empty its folder, or choose another --out",
                stray.display()
            );
        }
        Ok(TableFolder { path, address })
    }

    pub fn pending(&self, name: &str) -> Result<PendingFile> {
        if let Some(address) = &self.address {
            return Ok(PendingFile::Object(Box::new(address.join(name)?.upload())));
        }
        let file = tempfile::Builder::new().make_in(&self.path, |pending| File::create_new(pending))?;
        Ok(PendingFile::File(file, self.path.join(name)))
    }
}

impl PendingFile {
    pub fn finish(self) -> Result<()> {
        match self {
            PendingFile::File(file, path) => drop(file.persist(path)?),
            PendingFile::Object(upload) => upload.finish()?,
        }
        Ok(())
    }
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            PendingFile::File(file, _) => file.write(bytes),
            PendingFile::Object(upload) => upload.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
