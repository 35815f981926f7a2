//! Every record that any node has applied.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use hawser_adversary::is_hostile_group;
use hawser_mls::wire::{Content, Proposal, ProposalOrRef, PublicMessage};
use hawser_protocol::limits::{DEFAULT_RETENTION_MS, FRAME_BYTES};
use hawser_protocol::wire::{Message, Policy, Record, record::Body};
use hawser_protocol::{DeviceId, GroupId};
use hawser_relay::link::Publication;

use super::roll::Roll;
use crate::coverage::Coverage;
use crate::violation::{Verdict, ensure};

#[derive(Default)]
pub(crate) struct Ledger {
    logs: BTreeMap<GroupId, BTreeMap<u64, (Bytes, Record)>>,
    /// The members of each group's first epoch, whom its first record does not list.
    founders: BTreeMap<GroupId, Vec<DeviceId>>,
    /// The devices of attackers, whose records need not be readable.
    pub(crate) hostile: BTreeSet<DeviceId>,
    /// The group, if any, that an honest phone founded with a policy that is not open to all.
    pub(crate) restricted: Option<GroupId>,
    /// Whether any node has found the disks too full for files.
    pub(crate) files_may_be_refused: bool,
    /// Whether every disk has been lost, so that devices have read what no node has.
    pub(crate) is_lost: bool,
    /// The devices whose revocation has been confirmed to their owner.
    pub(crate) revoked: BTreeSet<DeviceId>,
}

impl Ledger {
    /// Takes a record, at a time no later than `latest_ms` by any sound clock.
    pub(crate) fn note(&mut self, publication: &Publication, latest_ms: u64) -> Verdict {
        let &Publication { group, number, ref record, .. } = publication;
        let (same, bytes) = (self.agrees(group, number, record), record.len());
        ensure!(bytes < FRAME_BYTES, Unstoppable, "record {number} of {group} has {bytes} bytes");
        ensure!(same, OneLog, "two different records {number} of {group} were applied");
        if let (0, Some(seating)) = (number, &publication.seating) {
            self.founders.insert(group, seating.added.clone());
        }
        if !self.revoked.is_empty()
            && !self.logs.get(&group).is_some_and(|it| it.contains_key(&number))
        {
            let new = Record::decode(record.clone()).expect("a node took it");
            for &device in &self.revoked {
                let late = match &new.body {
                    Some(Body::Message(it)) => {
                        it.sender == device || self.had_keys(group, device, it.epoch)
                    }
                    Some(Body::Commit(it)) => it.committer == device || it.added.contains(&device),
                    Some(Body::Creation(it)) => it.creator == device,
                    _ => false,
                };
                ensure!(
                    !late,
                    Immediate,
                    "record {number} of {group} is open to the revoked {device}"
                );
            }
        }
        let decoded = || (record.clone(), Record::decode(record.clone()).expect("a node took it"));
        let (_, decoded) =
            self.logs.entry(group).or_default().entry(number).or_insert_with(decoded);
        let ahead_ms = decoded.time_ms.saturating_sub(latest_ms);
        ensure!(
            ahead_ms == 0,
            Retained,
            "record {number} of {group} is {ahead_ms} ms in the future"
        );
        Ok(())
    }

    fn had_keys(&self, group: GroupId, device: DeviceId, epoch: u64) -> bool {
        self.records(group, 0).fold(false, |seated, record| match &record.body {
            Some(Body::Creation(_)) => {
                self.founders.get(&group).is_some_and(|it| it.contains(&device))
            }
            Some(Body::Commit(it)) if it.epoch <= epoch => {
                seated && !it.removed.contains(&device) || it.added.contains(&device)
            }
            _ => seated,
        })
    }

    /// How many messages of a device's the log has, blanks included.
    pub(super) fn count_messages(&self, group: GroupId, sender: DeviceId) -> usize {
        self.records(group, 0)
            .filter(|it| matches!(&it.body, Some(Body::Message(it)) if it.sender == sender))
            .count()
    }

    pub(crate) fn has_seat(&self, group: GroupId, device: DeviceId) -> bool {
        self.steps(group).last().is_some_and(|(.., roll)| roll.stays(device))
    }

    pub(crate) fn has_lost_seat(&self, group: GroupId, device: DeviceId) -> bool {
        self.steps(group).any(|(_, before, after)| before.stays(device) && !after.stays(device))
    }

    pub(crate) fn was_member(&self, group: GroupId, device: DeviceId, epoch: u64) -> bool {
        self.had_keys(group, device, epoch)
    }

    pub(crate) fn times(&self) -> Vec<u64> {
        self.logs.values().flat_map(BTreeMap::values).map(|(_, it)| it.time_ms).collect()
    }

    pub(crate) fn groups(&self) -> Vec<GroupId> {
        self.logs.keys().copied().collect()
    }

    pub(crate) fn head(&self, group: GroupId) -> u64 {
        self.logs.get(&group).and_then(|log| log.last_key_value()).map_or(0, |(last, _)| last + 1)
    }

    pub(crate) fn agrees(&self, group: GroupId, number: u64, record: &Bytes) -> bool {
        self.logs
            .get(&group)
            .and_then(|log| log.get(&number))
            .is_none_or(|(known, _)| known == record)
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

    /// The number of the first commit from this record on.
    pub(super) fn next_commit(&self, group: GroupId, from: u64) -> Option<u64> {
        let is_commit = |record: &&Record| matches!(record.body, Some(Body::Commit(_)));
        self.records(group, from).find(is_commit).map(|record| record.number)
    }

    /// Each record but the messages, with the roll before it and after it.
    pub(super) fn steps(&self, group: GroupId) -> impl Iterator<Item = (&Record, Roll, Roll)> {
        let founders = self.founders.get(&group).map_or(&[][..], Vec::as_slice);
        let changes =
            self.records(group, 0).filter(|it| !matches!(it.body, Some(Body::Message(_))));
        changes.scan(Roll::default(), move |roll, record| {
            let before = roll.clone();
            roll.take(record, founders);
            Some((record, before, roll.clone()))
        })
    }

    /// The records that began and ended the seat which a device had at this one, if it has ended.
    pub(super) fn seat(&self, group: GroupId, device: DeviceId, at: u64) -> Option<Range<u64>> {
        let ends = |(record, before, after): &(&Record, Roll, Roll)| {
            record.number >= at && before.has(device) && !after.has(device)
        };
        let (end, before, _) = self.steps(group).find(ends)?;
        let (began, _) = before.seats[&device];
        (began <= at).then_some(began..end.number)
    }

    /// Whether an attacker made a secret part of this record that the relay cannot check, or chose
    /// what an honest committer made it from: a GroupInfo, or this device's key package.
    pub(super) fn may_be_poisoned(&self, group: GroupId, number: u64, device: DeviceId) -> bool {
        let is_hostile = |record: &Record| match &record.body {
            Some(Body::Commit(commit)) => Some(self.hostile.contains(&commit.committer)),
            Some(Body::Creation(creation)) => Some(self.hostile.contains(&creation.creator)),
            _ => None,
        };
        let Some(log) = self.logs.get(&group).filter(|_| !self.hostile.is_empty()) else {
            return false;
        };
        let Some((_, record)) = log.get(&number) else { return false };
        let after_hostile = log.range(..number).rev().find_map(|(_, (_, it))| is_hostile(it));
        is_hostile(record) == Some(true)
            || matches!(&record.body, Some(Body::Commit(commit))
                if commit.added.contains(&device)
                    || after_hostile == Some(true) && is_external(&commit.commit))
    }

    /// Whether the first policy may have been closed to some. No event shows that one.
    pub(super) fn began_restricted(&self, group: GroupId) -> bool {
        self.restricted == Some(group) || is_hostile_group(group)
    }

    /// The policies that the log's commits set, including any that expired before a member read it.
    pub(super) fn policies(&self, group: GroupId) -> impl Iterator<Item = Policy> {
        self.records(group, 0).flat_map(policies_in)
    }

    /// The attackers' devices that are members after the last record.
    pub(crate) fn hostile_members(&self, group: GroupId) -> BTreeSet<DeviceId> {
        let mut members = BTreeSet::new();
        for record in self.records(group, 0) {
            if let Some(Body::Commit(commit)) = &record.body {
                members.retain(|member| !commit.removed.contains(member));
                members.extend(commit.added.iter().filter(|it| self.hostile.contains(it)));
            }
        }
        members
    }

    /// Counts what attackers got into the logs.
    pub(crate) fn count_hostile(&self, coverage: &mut Coverage) {
        for (bytes, record) in self.logs.values().flat_map(BTreeMap::values) {
            let (author, what) = match &record.body {
                Some(Body::Message(it)) => (it.sender, "messages"),
                Some(Body::Commit(it)) if is_external(&it.commit) => (it.committer, "rejoins"),
                Some(Body::Commit(it)) if !it.welcome.is_empty() => (it.committer, "reseats"),
                Some(Body::Commit(it)) => (it.committer, "other commits"),
                Some(Body::Creation(it)) => (it.creator, "groups"),
                Some(Body::Departure(it)) if !it.removals.is_empty() => {
                    (it.removals[0].asker, "departures")
                }
                _ => continue,
            };
            if self.hostile.contains(&author) {
                coverage.hit(&format!("attack: {what} logged"));
                coverage.add("attack: records of over 100 KB", (bytes.len() > 100_000).into());
            }
        }
    }

    pub(super) fn records(&self, group: GroupId, from: u64) -> impl Iterator<Item = &Record> {
        let kept = self.logs.get(&group).into_iter().flat_map(move |log| log.range(from..));
        kept.map(|(_, (_, record))| record)
    }

    pub(crate) fn may_have_expired(&self, group: GroupId, number: u64, now_ms: u64) -> bool {
        let known = self.logs.get(&group).and_then(|log| log.range(..=number).next_back());
        known.map_or(crate::dice::DAWN_MS, |(_, (_, it))| it.time_ms) + DEFAULT_RETENTION_MS
            <= now_ms
    }
}

/// The policy that a record sets, if it does.
pub(super) fn policies_in(record: &Record) -> impl Iterator<Item = Policy> + use<> {
    let commit = match &record.body {
        Some(Body::Commit(body)) => PublicMessage::from_bytes(&body.commit).ok(),
        _ => None,
    };
    let proposals = commit.into_iter().flat_map(|message| match message.content.content {
        Content::Commit(commit) => commit.proposals,
        _ => Vec::new(),
    });
    proposals.filter_map(|it| match it {
        ProposalOrRef::Proposal(proposal) => match *proposal {
            Proposal::GroupContextExtensions(extensions) => Policy::of(&extensions).ok(),
            _ => None,
        },
        ProposalOrRef::Reference(_) => None,
    })
}

/// Whether a commit's sender type is `new_member_commit` (RFC 9420 §6). That follows the version, the
/// wire format, a group id of 16 bytes with its length, and the epoch.
fn is_external(commit: &[u8]) -> bool {
    commit.get(2 + 2 + 17 + 8) == Some(&4)
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{CommitBody, CreationBody, Removal, Warrants};
    use hawser_relay::link::Seating;

    use super::*;

    #[test]
    fn every_founder_is_a_member_of_the_first_epoch() {
        let (group, [creator, founder, stranger]) =
            (GroupId::default(), [1, 2, 3].map(|low| DeviceId { high: 0, low }));
        let body = Some(Body::Creation(CreationBody { creator, epoch: 1, ..<_>::default() }));
        let record = Record { group, body, ..Record::default() }.encode_to_vec().into();
        let (offer, returning, removed) = Default::default();
        let seating = Seating {
            offer,
            added: vec![creator, founder],
            returning,
            placed: <_>::default(),
            removed,
        };
        let (mut ledger, seating) = (Ledger::default(), Some(seating.into()));
        ledger.note(&Publication { group, number: 0, record, seating }, 0).unwrap();
        let seated = [creator, founder, stranger].map(|it| ledger.was_member(group, it, 1));
        assert_eq!(seated, [true, true, false]);
    }

    #[test]
    fn a_seat_ends_only_by_its_own_removal_or_by_the_departure_of_all() {
        let (group, [a, b, stranger]) =
            (GroupId::default(), [1, 2, 3].map(|low| DeviceId { high: 0, low }));
        let commit = |epoch, added: &[_], removed: &[_]| {
            let (added, removed) = (added.into(), removed.into());
            Body::Commit(CommitBody { epoch, added, removed, ..CommitBody::default() })
        };
        let departure = |epoch, targets: &[_]| {
            let removals = vec![Removal { epoch, targets: targets.into(), ..Removal::default() }];
            Body::Departure(Warrants { removals, ..Warrants::default() })
        };
        let mut ledger = Ledger::default();
        let mut log = |number, body| {
            let record = Record { number, body: Some(body), ..Record::default() };
            ledger.logs.entry(group).or_default().insert(number, (Bytes::new(), record));
            [(b, 1), (b, 3), (a, 3), (stranger, 3)].map(|(it, at)| ledger.seat(group, it, at))
        };
        log(0, Body::Creation(CreationBody { creator: a, epoch: 0, ..<_>::default() }));
        log(1, commit(1, &[b], &[]));
        log(2, commit(2, &[], &[b]));
        log(3, commit(3, &[b], &[]));
        assert_eq!(log(4, departure(1, &[a, b])), [Some(1..2), None, None, None]);
        assert_eq!(log(5, departure(3, &[b])), [Some(1..2), Some(3..5), Some(0..5), None]);
    }
}
