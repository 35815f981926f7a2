//! The same checks, on all that parts saw if they went on past the drain's limit.
//!
//! Books that do not balance cannot tell a device that is behind from a loss or a fork. If they
//! balance once the devices have had more time, it was neither of those. The run has still failed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::balance::Balance;
use crate::violation::Violations;

/// For a part that stopped at the limit, this repeats its findings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overtime {
    /// How long the last part went on.
    pub(crate) lasted: Duration,
    pub(crate) violations: Violations,
    pub(crate) balance: Balance,
    /// What a part can tell by itself to be owed.
    pub(crate) owed: u64,
}

impl Overtime {
    pub(crate) fn merge(&mut self, other: Self) {
        self.lasted = self.lasted.max(other.lasted);
        self.violations.merge(other.violations);
        self.balance.merge(&other.balance);
        self.owed += other.owed;
    }
}
