//! The permit with which a node may found its cluster, once.
//!
//! An empty disk cannot tell a new federation from one whose disks have been lost. So `hawser init`
//! puts a file in each node's folder, and the relay deletes it as soon as it is part of a cluster.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use hawser_disk::sync_folder;
use rustix::fs::{Access, access};

/// The permit's file name.
pub(crate) const FILE: &str = "may-found";

/// What `hawser init` writes there, for whoever comes across it.
pub(crate) const TEXT: &str =
    "This node may help to found its cluster. The relay deletes this file once it is in one.\n";

/// Where a node's permit may be: beside its config file, or in its data directory.
#[derive(Debug, Clone)]
pub(crate) struct Permit([PathBuf; 2]);

impl Permit {
    pub(crate) fn new(config_file: &Path, data_dir: &Path) -> Self {
        let folder = config_file.parent().filter(|it| !it.as_os_str().is_empty());
        Self([folder.unwrap_or(Path::new(".")).into(), data_dir.into()])
    }

    /// A file that could not be deleted counts for nothing, as it would be good for ever.
    pub(crate) fn is_held(&self) -> bool {
        self.folders().next().is_some()
    }

    /// What is wrong, if there is such a file and none that counts.
    pub(crate) fn warning(&self) -> Option<String> {
        let stray =
            self.0.iter().map(|it| it.join(FILE)).find(|it| it.exists() && !self.is_held())?;
        Some(format!(
            "{} counts for nothing, as this user could not delete it. If a cluster is to be founded, \
             move it to `data_dir`. Otherwise delete it",
            stray.display()
        ))
    }

    /// Whether the operator has said that the cluster is founded for a restore.
    pub(crate) fn is_for_restore(&self) -> bool {
        self.0.iter().any(|it| it.join("await-restore").exists())
    }

    /// Deletes the permit, if there is one.
    pub(crate) fn spend(&self) {
        for folder in self.folders() {
            match fs::remove_file(folder.join(FILE)).and_then(|()| sync_folder(folder)) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::error!(%error, folder = %folder.display(), "delete `{FILE}` by hand");
                }
                _ => {}
            }
        }
    }

    fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.0.iter().filter(|it| it.join(FILE).exists() && access(*it, Access::WRITE_OK).is_ok())
    }
}
