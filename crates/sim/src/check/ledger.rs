//! Every record that any node has applied.

use std::collections::BTreeMap;
use std::ops::Range;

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

    /// The records that began and ended the seat which a device had at this one, if it has ended.
    pub(super) fn seat(&self, group: GroupId, device: DeviceId, at: u64) -> Option<Range<u64>> {
        let mut began = 0;
        self.records(group, 0).find_map(|record| {
            let Some(Body::Commit(commit)) = &record.body else { return None };
            let ended = record.number >= at && commit.removed.contains(&device);
            if !ended && commit.added.contains(&device) {
                began = record.number;
            }
            ended.then_some(began..record.number)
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
