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
    /// Those whose validity starts before this second.
    from_s: Mutex<u64>,
}

impl RevokedOperators {
    pub(super) fn load(config: &Config) -> Self {
        let path = config.file.key.with_file_name("learned").join("operators-from");
        let saved = file::read(&path).ok().and_then(|text| text.trim().parse().ok());
        Self { path, from_s: saved.max(config.federation.operators_from_s).unwrap_or(0).into() }
    }

    /// Takes what the log says, or 0, and returns the earliest start of a certificate that is not revoked.
    pub(super) fn learn(&self, logged_s: u64) -> u64 {
        let mut from_s = self.from_s.lock().unwrap_or_else(PoisonError::into_inner);
        if *from_s < logged_s {
            *from_s = logged_s;
            let saved = federation::write(&self.path, &format!("{logged_s}\n"), federation::PUBLIC);
            _ = saved
                .inspect_err(|error| tracing::warn!(%error, "the revoked operators are not saved"));
        }
        *from_s
    }
}
