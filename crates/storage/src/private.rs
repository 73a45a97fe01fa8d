//! Closes folders that hold users' data to the machine's other users. One closed folder hides all that is below it.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const GROUP_AND_OTHERS: u32 = 0o077;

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
