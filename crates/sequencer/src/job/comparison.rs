//! Finding what a snapshot undoes in the directory. One from an honest node undoes nothing.

use bytes::Bytes;
use hawser_protocol::AccountId;

use crate::state::Shard;

/// A shard's state, and the one that replaces it.
pub(crate) struct Comparison(pub(crate) [Shard; 2]);

pub(crate) struct Undone {
    /// Those whose lists have lost an entry.
    pub(crate) accounts: Vec<AccountId>,
    /// The keys of the clerks that are no longer revoked.
    pub(crate) clerks: Vec<Bytes>,
}

impl Comparison {
    pub(super) fn run(&self) -> Undone {
        let [old, new] = &self.0;
        let lists = old.directory.lists();
        let rewound = lists.filter(|(id, list)| !new.directory.entries(*id).starts_with(list));
        let clerks = old.revoked_clerks.keys().filter(|it| !new.revoked_clerks.contains(it));
        Undone { accounts: rewound.map(|(id, _)| id).collect(), clerks: clerks.cloned().collect() }
    }
}
