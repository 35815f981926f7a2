//! The nine nodes' signatures on the answers to Lookups.

use std::collections::BTreeMap;

use hawser_mls::SigningKey;
use hawser_protocol::wire::{DeviceList, Lookup, Notice, notice};
use hawser_protocol::{Authority, DirectoryKey};

pub(crate) struct Attesters {
    pub(crate) keys: Vec<DirectoryKey>,
    /// So many of them sign whatever the relay says. The rest do unless `true_lists` has that account.
    pub(crate) captured: usize,
    pub(crate) true_lists: Vec<DeviceList>,
    pub(super) lookups: BTreeMap<u64, Lookup>,
}

impl Attesters {
    pub(super) fn new(authority: &Authority) -> Self {
        let keys = (1..=9).map(|it| authority.endorse(SigningKey::from_seed(&[it; 32]))).collect();
        Self { keys, captured: 1, true_lists: Vec::new(), lookups: BTreeMap::new() }
    }

    /// A notice, followed by the signatures that go with it.
    pub(crate) fn accompany(&self, notice: Notice) -> Vec<Notice> {
        let mut attestations = Vec::new();
        if let Some(notice::Kind::Found(found)) = &notice.kind
            && let Some(lookup) = self.lookups.get(&found.id).filter(|it| it.wants_attestations())
        {
            let account = super::account(&lookup.handle);
            let truth = self.true_lists.iter().find(|it| it.account == account);
            for (node, key) in self.keys.iter().enumerate() {
                let truth = truth.filter(|_| node >= self.captured).map(std::slice::from_ref);
                attestations.push(key.attest(lookup, truth.unwrap_or(&found.lists)).into());
            }
        }
        [vec![notice], attestations].concat()
    }
}
