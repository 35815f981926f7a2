//! Syncing folders, which is what makes a file's name durable.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

/// How syncing fails for a folder that is another user's, or on a file system that syncs none.
const FOREIGN: [ErrorKind; 4] = [
    ErrorKind::PermissionDenied,
    ErrorKind::InvalidInput,
    ErrorKind::ReadOnlyFilesystem,
    ErrorKind::Unsupported,
];

/// Makes the names in a folder durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Syncs every folder above this one, as an earlier run may have made any of them and been killed.
pub fn sync_above(folder: &Path) -> io::Result<()> {
    std::path::absolute(folder)?.ancestors().skip(1).try_for_each(sync_unless_foreign)
}

pub(crate) fn sync_unless_foreign(folder: &Path) -> io::Result<()> {
    match sync_folder(folder) {
        Err(error) if FOREIGN.contains(&error.kind()) => Ok(()),
        synced => synced,
    }
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
