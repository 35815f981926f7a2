//! Every record that any node has applied.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::limits::RETENTION_MS;
use hawser_protocol::wire::{Message, Record, record::Body};
use hawser_protocol::{DeviceId, GroupId};
use hawser_relay::link::Publication;

use crate::violation::{Verdict, ensure};

#[derive(Default)]
pub(crate) struct Ledger(BTreeMap<GroupId, BTreeMap<u64, (Bytes, Record)>>);

impl Ledger {
    /// Takes a record, at a time no later than `latest_ms` by any sound clock.
    pub(crate) fn note(&mut self, publication: &Publication, latest_ms: u64) -> Verdict {
        let &Publication { group, number, ref record, .. } = publication;
        let same = self.agrees(group, number, record);
        ensure!(same, OneLog, "two different records {number} of {group} were applied");
        let decoded = || (record.clone(), Record::decode(record.clone()).expect("a node took it"));
        let (_, decoded) = self.0.entry(group).or_default().entry(number).or_insert_with(decoded);
        let ahead_ms = decoded.time_ms.saturating_sub(latest_ms);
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

    /// The number and epoch of a device's next message.
    pub(super) fn next_message(
        &self,
        group: GroupId,
        sender: DeviceId,
        from: u64,
    ) -> Option<(u64, u64)> {
        self.records(group, from).find_map(|record| match record.body.as_ref()? {
            Body::Message(message) if message.sender == sender => {
                Some((record.number, message.epoch))
            }
            _ => None,
        })
    }

    /// The number of the next commit that removes a device.
    pub(super) fn next_removal(&self, group: GroupId, device: DeviceId, from: u64) -> Option<u64> {
        self.records(group, from).find_map(|record| match record.body.as_ref()? {
            Body::Commit(commit) => commit.removed.contains(&device).then_some(record.number),
            _ => None,
        })
    }

    fn records(&self, group: GroupId, from: u64) -> impl Iterator<Item = &Record> {
        let kept = self.0.get(&group).into_iter().flat_map(move |log| log.range(from..));
        kept.map(|(_, (_, record))| record)
    }

    pub(crate) fn may_have_expired(&self, group: GroupId, number: u64, now_ms: u64) -> bool {
        let known = self.0.get(&group).and_then(|log| log.range(..=number).next_back());
        known.map_or(crate::dice::DAWN_MS, |(_, (_, it))| it.time_ms) + RETENTION_MS <= now_ms
    }
}
