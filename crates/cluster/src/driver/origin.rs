//! Telling a node's own files from a copy of them.
//!
//! One file records when another last changed, which is a time that no copy can bring back. An image
//! of the whole file system does bring it back, and is not noticed.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub(super) struct Origin {
    token: PathBuf,
    seal: PathBuf,
}

impl Origin {
    pub(super) fn of(data_dir: &Path) -> Self {
        Self { token: data_dir.join("log/origin"), seal: data_dir.join("log/origin.seal") }
    }

    /// Files that were never sealed, as by an earlier release, are not known to be a copy.
    pub(super) fn is_copy(&self) -> bool {
        let sealed = fs::read_to_string(&self.seal).unwrap_or_default();
        sealed.ends_with('\n') && self.changed_at().ok() != Some(sealed)
    }

    /// Makes these the node's own files, and every earlier backup a copy.
    pub(super) fn seal(&self) {
        let renew = || {
            fs::write(&self.seal, [])?;
            fs::write(&self.token, [])?;
            fs::write(&self.seal, self.changed_at()?)
        };
        if let Err(error) = renew() {
            tracing::warn!(%error, "a copy of this node's files may pass for the original");
        }
    }

    fn changed_at(&self) -> io::Result<String> {
        fs::metadata(&self.token).map(|it| format!("{}.{:09}\n", it.ctime(), it.ctime_nsec()))
    }
}
