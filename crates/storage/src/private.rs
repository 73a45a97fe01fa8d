//! Closes folders that hold users' data to the machine's other users. One closed folder hides all that is below it.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

/// Opens a file below a node's folder with `options` that create it. That folder may be lost at any time, so any of the
/// file's ancestors that are missing are made, for their owner alone.
pub(crate) fn create_with_folders(options: &OpenOptions, path: &Path) -> io::Result<File> {
    match options.open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            DirBuilder::new().recursive(true).mode(0o777 & !GROUP_AND_OTHERS).create(path.with_file_name(""))?;
            options.open(path)
        }
        outcome => outcome,
    }
}

/// Takes every right to `folder` from all but its owner, if it exists.
pub fn make_private(folder: &Path) -> io::Result<()> {
    match folder.metadata().map(|metadata| metadata.permissions().mode()) {
        Ok(mode) if mode & GROUP_AND_OTHERS != 0 => {
            fs::set_permissions(folder, Permissions::from_mode(mode & !GROUP_AND_OTHERS))
        }
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}
