//! Why a workload was refused.

use std::path::PathBuf;

use serde_path_to_error::Segment;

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
    /// A setting names nothing in the file.
    #[error("unknown key `{0}`")]
    Unknown(String),
    /// A key with no default is absent.
    #[error("missing key `{0}`")]
    Missing(String),
    /// The format has no such key, or its value is of the wrong type.
    #[error("`{key}`: {problem}")]
    Unreadable {
        /// The key.
        key: String,
        /// What was found, and what would have been accepted.
        problem: String,
    },
    /// A value is out of range, or at odds with another.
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

impl From<serde_path_to_error::Error<toml::de::Error>> for Error {
    fn from(error: serde_path_to_error::Error<toml::de::Error>) -> Self {
        let mut steps = Vec::from_iter(error.path().iter().map(|step| match step {
            Segment::Seq { index } => index.to_string(),
            key => key.to_string(),
        }));
        let problem = error.inner().message();
        // The path of a missing key ends at its table.
        if let Some(key) = problem.strip_prefix("missing field ") {
            steps.push(key.trim_matches('`').into());
            return Self::Missing(steps.join("."));
        }
        Self::Unreadable { key: steps.join("."), problem: problem.into() }
    }
}
