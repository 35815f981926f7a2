//! What snapshots have undone in the directory. One from an honest node undoes nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

/// The credentials that a node has seen come back to life, and so does not vouch for.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// Those whose lists have lost an entry.
    pub(crate) accounts: BTreeSet<AccountId>,
    /// Those that were revoked.
    pub(crate) devices: BTreeSet<DeviceId>,
    /// The keys of the clerks that are no longer revoked.
    pub(crate) clerks: BTreeSet<Bytes>,
}

impl Undone {
    /// How many there are. It never falls.
    pub fn count(&self) -> usize {
        self.accounts.len() + self.devices.len() + self.clerks.len()
    }

    pub(crate) fn extend(&mut self, Self { accounts, devices, clerks }: Self) {
        self.accounts.extend(accounts);
        self.devices.extend(devices);
        self.clerks.extend(clerks);
    }
}
