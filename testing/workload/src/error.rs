//! Why a workload was refused.

use std::path::PathBuf;

/// Why a workload was refused. Keys are written as `--set` takes them: `event.0.count`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read.
    #[error("cannot read {}: {source}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the operating system said.
        source: std::io::Error,
    },
    /// The file is not TOML.
    #[error("{0}")]
    Syntax(#[from] toml::de::Error),
    /// The format has no such key.
    #[error("unknown key `{0}`")]
    Unknown(String),
    /// A key with no default is absent.
    #[error("missing key `{0}`")]
    Missing(String),
    /// A value is of the wrong type, out of range, or at odds with another.
    #[error("`{key}` must be {expected}")]
    Invalid {
        /// The key.
        key: String,
        /// What would have been accepted.
        expected: String,
    },
}

impl Error {
    pub(crate) fn invalid(key: impl Into<String>, expected: impl Into<String>) -> Self {
        Self::Invalid { key: key.into(), expected: expected.into() }
    }
}
