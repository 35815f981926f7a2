//! Harborline's devices and groups, the entries that they cause, and a model of who may read what.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastrand::Rng;
use hawser_mls::{ContentType, Epoch, PrivateMessage};
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::wire::{Certificate, CommitBody, Grant, Message, MessageBody, Post};
use hawser_protocol::{AccountId, DeviceId, GroupId, sequence_data};
use hawser_sequencer::Span;
use hawser_sequencer::sim::{Entries, Entry};

use crate::HOUR_MS;

/// The model follows one device in this many. Following all would take more memory than the node.
const SAMPLE: u32 = 256;
/// A membership may outlast retention by this long: its end is rounded up, and sweeps are hourly.
const LATE_MS: u64 = 2 * HOUR_MS;
const TERM_MS: u64 = 730 * 24 * HOUR_MS;

struct Member {
    device: u32,
    sent: u32,
}

struct Group {
    id: GroupId,
    members: Vec<Member>,
    epoch: u64,
    next_record: u64,
    checkpoint_ms: u64,
}

pub(crate) struct Population {
    rng: Rng,
    devices: Vec<DeviceId>,
    accounts: Vec<AccountId>,
    groups: Vec<Group>,
    /// A group's index, once for each of its members, so that large groups are drawn more often.
    seats: Vec<u32>,
    /// Each sampled device's memberships in the order in which they began, with when they ended.
    model: BTreeMap<u32, Vec<(Span, Option<u64>)>>,
}

impl Population {
    /// Group sizes are lognormal with a median of 40, and one group has 8,000 members.
    pub(crate) fn new(devices: u32, groups: u32, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut group = |index: u32| {
            let normal =
                (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
            let size = (40.0 * (1.35 * normal).exp()).round().clamp(3.0, 4000.0) as usize;
            let size = if index == 0 { 8000 } else { size };
            let mut members = Vec::from_iter((0..size).map(|_| rng.u32(..devices)));
            members.sort_unstable();
            members.dedup();
            Group {
                id: GroupId { high: rng.u64(..1 << 56), low: index.into() },
                members: members.into_iter().map(|device| Member { device, sent: 0 }).collect(),
                epoch: 0,
                next_record: 1,
                checkpoint_ms: 0,
            }
        };
        let groups = Vec::from_iter((0..groups).map(&mut group));
        let seats =
            (0..).zip(&groups).flat_map(|(index, it)| it.members.iter().map(move |_| index));
        Self {
            seats: seats.collect(),
            groups,
            // Filled now, so that this memory is not counted as the node's.
            devices: vec![DeviceId { high: 1, low: 1 }; devices as usize],
            accounts: vec![AccountId { high: 1, low: 1 }; devices as usize],
            model: (0..devices).step_by(SAMPLE as usize).map(|it| (it, Vec::new())).collect(),
            rng,
        }
    }

    pub(crate) fn seats(&self) -> usize {
        self.seats.len()
    }

    /// Each device is a person's only one, and publishes a last-resort key package.
    pub(crate) fn enrol(&mut self, index: u32, log: Entries) -> [Entry; 2] {
        let mut random = |length| Bytes::from_iter((0..length).map(|_| self.rng.u8(..)));
        let handle = format!("person-{index}");
        let grant = Grant {
            restart_nonce: 0,
            serial: 1,
            recovery: false,
            clerk: None,
            inviter: None,
            account: AccountId::from_seed(&handle, &random(16)),
            handle,
            key: random(32),
            enrol_by_ms: log.time_ms,
            valid_until_ms: log.time_ms + TERM_MS,
            term_ms: TERM_MS,
            signature: random(64),
        };
        let certificate = Certificate { grant, device_key: random(32), signature: random(64) };
        let device = certificate.device();
        self.devices[index as usize] = device;
        self.accounts[index as usize] = certificate.grant.account;
        let last_resort = vec![7; certificate.encoded_len() + 280].into();
        [log.enrol(&certificate), log.stock(device, 0, last_resort)]
    }

    /// Returns the entry, and how many founders it has.
    pub(crate) fn create(&mut self, index: u32, log: Entries) -> (Entry, usize) {
        let group = &mut self.groups[index as usize];
        group.checkpoint_ms = log.time_ms;
        for Member { device, .. } in &group.members {
            if let Some(spans) = self.model.get_mut(device) {
                spans
                    .push((Span { group: group.id, record: 0, epoch: 0, last_record: None }, None));
            }
        }
        let founders = group.members.iter().map(|member| self.devices[member.device as usize]);
        (log.create(group.id, founders.collect()), group.members.len())
    }

    /// So many in a hundred of a group's members turn out to have replaced a phone.
    pub(crate) fn replace(&mut self, index: u32, percent: u32, log: Entries) -> Entry {
        let group = &mut self.groups[index as usize];
        (group.next_record, group.epoch) = (2, 1);
        let committer = self.devices[group.members[0].device as usize];
        let chosen = group
            .members
            .iter()
            .filter(|it| it.device % 100 < percent)
            .map(|it| it.device as usize);
        let members = chosen.map(|index| (self.accounts[index], self.devices[index]));
        log.replacements(group.id, 1, CommitBody { committer, epoch: 1, ..<_>::default() }, members)
    }

    /// One member of a group is replaced by another device, one of whose key packages is claimed.
    /// One such device in eight restocks, or every one if `restock` is set.
    pub(crate) fn churn(&mut self, log: Entries, restock: bool) -> Vec<Entry> {
        let Self { rng, devices, accounts, groups, seats, model } = self;
        let group = &mut groups[seats[rng.usize(..seats.len())] as usize];
        let (place, new) = (rng.usize(..group.members.len()), rng.u32(..devices.len() as u32));
        if group.members.iter().any(|member| member.device == new) {
            return Vec::new();
        }
        let old =
            std::mem::replace(&mut group.members[place], Member { device: new, sent: 0 }).device;
        let adder = group.members[(place + 1) % group.members.len()].device;
        let (record, epoch) = (group.next_record, group.epoch + 1);
        (group.next_record, group.epoch) = (record + 1, epoch);
        let mut spans = model.get_mut(&old).into_iter().flatten();
        if let Some((span, ended_ms)) = spans.rfind(|(span, _)| span.group == group.id) {
            (span.last_record, *ended_ms) = (Some(record), Some(log.time_ms));
        }
        if let Some(spans) = model.get_mut(&new) {
            spans.push((Span { group: group.id, record, epoch, last_record: None }, None));
        }

        let checkpoint = epoch % 32 == 0 || log.time_ms > group.checkpoint_ms + 12 * HOUR_MS;
        if checkpoint {
            group.checkpoint_ms = log.time_ms;
        }
        let [committer, joiner, leaver] = [adder, new, old].map(|index| devices[index as usize]);
        let (added, removed) = (vec![joiner], vec![leaver]);
        let commit = CommitBody { committer, epoch, added, removed, ..CommitBody::default() };
        let mut entries = vec![log.commit(group.id, record, commit, checkpoint)];
        entries.extend((rng.u8(..8) == 0 || restock).then(|| log.stock(joiner, 16, Bytes::new())));
        entries.push(log.claim(joiner, committer, accounts[adder as usize], rng.u64(..)));
        entries
    }

    /// A message of the usual size, from any member of this group.
    pub(crate) fn message(&mut self, index: u32, log: Entries) -> Entry {
        let (group, number, body) = self.next_message(index);
        log.message(group, number, body)
    }

    /// The same, as its sender would post it.
    pub(crate) fn post(&mut self, index: u32) -> (DeviceId, Post) {
        let (group, _, body) = self.next_message(index);
        let message = PrivateMessage {
            group_id: &group.to_bytes(),
            epoch: Epoch(body.epoch),
            content_type: ContentType::Application,
            authenticated_data: &sequence_data(body.sequence),
            encrypted_sender_data: &[7; 28],
            ciphertext: &[7; 230],
        };
        (body.sender, Post { group, ciphertext: message.to_bytes().into(), ..Post::default() })
    }

    fn next_message(&mut self, index: u32) -> (GroupId, u64, MessageBody) {
        let group = &mut self.groups[index as usize];
        let place = self.rng.usize(..group.members.len());
        let member = &mut group.members[place];
        member.sent += 1;
        group.next_record += 1;
        let (sender, sequence) = (self.devices[member.device as usize], member.sent.into());
        let ciphertext = Bytes::from_static(&[7; 304]);
        let body = MessageBody { sender, sequence, epoch: group.epoch, ciphertext };
        (group.id, group.next_record - 1, body)
    }

    pub(crate) fn any_group(&mut self) -> u32 {
        self.rng.u32(..self.groups.len() as u32)
    }

    /// The devices that the model follows.
    pub(crate) fn sample(&self) -> impl Iterator<Item = DeviceId> {
        self.model.keys().map(|index| self.devices[*index as usize])
    }

    /// Panics unless these are the answers for the [sample](Self::sample): every membership that
    /// is current or ended within retention, and none that should have been swept.
    pub(crate) fn check(&self, answers: &[Vec<Span>], time_ms: u64) {
        assert_eq!(answers.len(), self.model.len());
        for (spans, answer) in self.model.values().zip(answers) {
            let mut expected = Vec::new();
            for (span, ended_ms) in spans {
                let age_ms = ended_ms.map_or(0, |ended_ms| time_ms - ended_ms);
                let may_remain = age_ms <= DEFAULT_RETENTION_MS + LATE_MS && answer.contains(span);
                expected.extend((age_ms <= DEFAULT_RETENTION_MS || may_remain).then_some(*span));
            }
            expected.sort_by_key(|span| span.group);
            assert_eq!(*answer, expected);
        }
    }
}
