//! Which operators' certificates the authority has revoked.
//!
//! The log says so, but a node takes orders before it has applied that, as in a cold start. So it also
//! keeps what it has learned beside its key, and goes by its `federation.toml` if that is later.

use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use crate::config::Config;
use crate::{federation, file};

pub(super) struct RevokedOperators {
    path: PathBuf,
    /// Those of any earlier one.
    generation: Mutex<u64>,
}

impl RevokedOperators {
    pub(super) fn load(config: &Config) -> Self {
        let path = config.file.key.with_file_name("learned").join("operators-from");
        let saved = file::read(&path).ok().and_then(|text| text.trim().parse().ok());
        Self {
            path,
            generation: saved.max(config.federation.operator_generation).unwrap_or(0).into(),
        }
    }

    /// Takes what the log says, or 0, and returns the earliest generation that is not revoked.
    pub(super) fn learn(&self, logged: u64) -> u64 {
        let mut generation = self.generation.lock().unwrap_or_else(PoisonError::into_inner);
        if *generation < logged {
            *generation = logged;
            let saved = federation::write(&self.path, &format!("{logged}\n"), federation::PUBLIC);
            _ = saved
                .inspect_err(|error| tracing::warn!(%error, "the revoked operators are not saved"));
        }
        *generation
    }
}
