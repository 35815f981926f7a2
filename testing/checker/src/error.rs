//! Why a record could not be written or checked. A broken promise is not an error.

use std::io;
use std::path::{Path, PathBuf};

/// Why a record could not be written or checked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file could not be read or written.
    #[error("{}: {source}", path.display())]
    File {
        /// The file.
        path: PathBuf,
        /// What the operating system said.
        source: io::Error,
    },
    /// The history could not be printed.
    #[error("cannot print the history: {0}")]
    Output(#[source] io::Error),
    /// A file is cut short, or is not what its name says.
    #[error("{} is damaged", .0.display())]
    Damaged(PathBuf),
    /// A run left no record, or one of its processes never finished writing.
    #[error("{} holds no finished record", .0.display())]
    Unfinished(PathBuf),
    /// The record names a device, group or request that the plan's part does not have.
    #[error("the record is of another workload or part")]
    Foreign,
    /// The summaries to be merged are not each part of one workload, once.
    #[error("the summaries are not each part of one run, once: {0}")]
    Parts(String),
}

impl Error {
    /// For `map_err`: attaches `path` to an I/O error.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |source| Self::File { path: path.into(), source }
    }
}
