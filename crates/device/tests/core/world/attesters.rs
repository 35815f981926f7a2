//! The nine nodes' signatures on the answers to Lookups.

use std::collections::BTreeMap;

use hawser_mls::SigningKey;
use hawser_protocol::wire::{DeviceList, Found, Lookup, Notice, notice};
use hawser_protocol::{Account, Authority, DeviceId, DirectoryKey, Ending};

pub(crate) struct Attesters {
    pub(crate) keys: Vec<DirectoryKey>,
    /// So many of them sign whatever the relay says. The rest do unless `true_lists` has that account.
    pub(crate) captured: usize,
    pub(crate) true_lists: Vec<DeviceList>,
    /// The rest attest no later time than this.
    pub(super) now_ms: u64,
    pub(super) lookups: BTreeMap<u64, Lookup>,
}

impl Attesters {
    pub(super) fn new(authority: &Authority) -> Self {
        let keys = (1..=9).map(|it| authority.endorse(SigningKey::from_seed(&[it; 32]))).collect();
        Self { keys, captured: 1, true_lists: Vec::new(), now_ms: 0, lookups: BTreeMap::new() }
    }

    /// What `true_lists` say of a device, if they have it.
    fn is_revoked(&self, device: DeviceId) -> Option<bool> {
        let mut accounts =
            self.true_lists.iter().map(|it| Account::replay(it.account, &it.entries).unwrap());
        accounts.find_map(|it| {
            Some(it.device(device)?.ended.is_some_and(|(how, _)| how == Ending::Revoked))
        })
    }

    /// A notice, followed by the signatures that go with it.
    pub(crate) fn accompany(&self, notice: Notice) -> Vec<Notice> {
        let mut attestations = Vec::new();
        if let Some(notice::Kind::Found(found)) = &notice.kind
            && let Some(lookup) = self.lookups.get(&found.id).filter(|it| it.wants_attestations())
        {
            let account = super::account(&lookup.handle);
            let truth = self.true_lists.iter().find(|it| it.account == account);
            let corrected = found.lists.iter().map(|list| {
                self.true_lists.iter().find(|it| it.account == list.account).unwrap_or(list).clone()
            });
            let lists = truth.map_or(corrected.collect(), |it| vec![it.clone()]);
            let revoked = lookup
                .devices
                .iter()
                .filter(|it| self.is_revoked(**it).unwrap_or(found.revoked.contains(it)));
            let truth = Found { lists, revoked: revoked.copied().collect(), ..Found::default() };
            for (node, key) in self.keys.iter().enumerate() {
                if node < self.captured {
                    attestations.push(key.attest(lookup, found).into());
                } else if lookup.passed_ms <= self.now_ms {
                    attestations.push(key.attest(lookup, &truth).into());
                }
            }
        }
        [vec![notice], attestations].concat()
    }
}
