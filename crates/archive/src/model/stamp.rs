//! Readings of one process's clock, which its peers echo to show that an answer is new.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Whatever echoes a stamp was made after it. It means nothing to any other process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub process: u64,
    pub at: Duration,
}
