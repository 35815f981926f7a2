//! The roll, from `docs/protocol.md`, for a group in which nobody has two devices at once.

use std::collections::BTreeMap;

use hawser_protocol::wire::Grant;
use mls_rs::CipherSuiteProvider;
use mls_rs::mls_rs_codec::MlsDecode;

use super::suite;

type Entry = ([u8; 16], Vec<u8>);

#[derive(Clone, Default)]
pub(super) struct Entries(BTreeMap<[u8; 16], Vec<u8>>);

impl Entries {
    /// From what follows a tree's seniorities.
    pub(super) fn decode(mut rest: &[u8]) -> Self {
        let entries = (!rest.is_empty()).then(|| Vec::<Entry>::mls_decode(&mut rest).unwrap());
        Self(entries.into_iter().flatten().collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A person's only leaf has gone. If it `has_ended`, she keeps her place.
    pub(super) fn note_loss(&mut self, grant: &Grant, since: u64, has_ended: bool) {
        let old = self.0.remove(&grant.account.to_bytes());
        let since = old.map_or(since, |it| u64::from_be_bytes(*it.first_chunk().unwrap()));
        let numbers = [since, grant.serial + 1].map(u64::to_be_bytes).concat();
        let entry = [&numbers[..], &[0; 32], grant.handle.as_bytes()].concat();
        self.0.extend(has_ended.then_some((grant.account.to_bytes(), entry)));
    }

    pub(super) fn hash(&self) -> Vec<u8> {
        hash(Vec::from_iter(self.0.clone()), 0)
    }
}

fn hash(entries: Vec<Entry>, bit: usize) -> Vec<u8> {
    let input = match &entries[..] {
        [] => return vec![0; 32],
        [(account, entry)] => [&[0][..], account, entry].concat(),
        _ => {
            let is_low = |it: &Entry| u128::from_be_bytes(it.0) << bit >> 127 == 0;
            let (low, high) = entries.into_iter().partition(is_low);
            [vec![1], hash(low, bit + 1), hash(high, bit + 1)].concat()
        }
    };
    suite().hash(&input).unwrap()
}
