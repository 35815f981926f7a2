//! Every record that any node has published.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::limits::RETENTION_MS;
use hawser_protocol::wire::{Message, Record};
use hawser_relay::link::Publication;

use crate::violation::{Verdict, ensure};

/// A record that was applied while no node served is missing from it.
#[derive(Default)]
pub(crate) struct Ledger(BTreeMap<GroupId, BTreeMap<u64, (Bytes, u64)>>);

impl Ledger {
    /// Takes a record, at a time no later than `latest_ms` by any sound clock.
    pub(crate) fn note(&mut self, publication: &Publication, latest_ms: u64) -> Verdict {
        let &Publication { group, number, ref record, .. } = publication;
        let same = self.agrees(group, number, record);
        ensure!(same, OneLog, "two different records {number} of {group} were published");
        let dated =
            || (record.clone(), Record::decode(record.clone()).map_or(u64::MAX, |it| it.time_ms));
        let (_, time_ms) = self.0.entry(group).or_default().entry(number).or_insert_with(dated);
        let ahead_ms = time_ms.saturating_sub(latest_ms);
        ensure!(
            ahead_ms == 0,
            Retained,
            "record {number} of {group} is {ahead_ms} ms in the future"
        );
        Ok(())
    }

    pub(crate) fn groups(&self) -> Vec<GroupId> {
        self.0.keys().copied().collect()
    }

    pub(crate) fn head(&self, group: GroupId) -> u64 {
        self.0.get(&group).and_then(|log| log.last_key_value()).map_or(0, |(last, _)| last + 1)
    }

    pub(crate) fn agrees(&self, group: GroupId, number: u64, record: &Bytes) -> bool {
        self.0.get(&group).and_then(|log| log.get(&number)).is_none_or(|(known, _)| known == record)
    }

    pub(crate) fn may_have_expired(&self, group: GroupId, number: u64, now_ms: u64) -> bool {
        let known = self.0.get(&group).and_then(|log| log.range(..=number).next_back());
        known.map_or(crate::dice::DAWN_MS, |(_, (_, time_ms))| *time_ms) + RETENTION_MS <= now_ms
    }
}
