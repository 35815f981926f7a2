//! Log entries as a leader would write them, but with placeholders for all that is cryptographic.
//!
//! Applying an entry checks no signature, so these let a test or a benchmark build a population of
//! millions in seconds.

use bytes::Bytes;
use hawser_protocol::wire::{
    Certificate, CommitBody, CreationBody, Enrolment, Grant, ListEntry, Message, MessageBody,
    Policy, Record, list_entry::Event, record::Body,
};
use hawser_protocol::{AccountId, DeviceId, GroupId, handle};

use crate::entry::{Action, LogEntry, Transition};
use crate::format;
use crate::layout::{Layout, ShardId};
use crate::places::{Adder, Place};

/// An entry, and the shard whose log it belongs in.
pub type Entry = (ShardId, Bytes);

/// Makes entries that are dated `time_ms`.
#[derive(Debug, Clone, Copy)]
pub struct Entries {
    /// The federation's shards.
    pub layout: Layout,
    /// The log's time.
    pub time_ms: u64,
}

impl Entries {
    /// Opens an account with its first device.
    pub fn enrol(self, certificate: &Certificate) -> Entry {
        let Grant { account, ref handle, .. } = certificate.grant;
        let enrolment = Enrolment { certificate: certificate.encode_to_vec().into(), link: None };
        let entry = ListEntry { event: Some(Event::Enrolled(enrolment)), ..ListEntry::default() };
        let (entry, skeleton) = (entry.encode_to_vec().into(), handle::skeleton(handle));
        self.entry(self.layout.account_shard(account), Action::List { account, entry, skeleton })
    }

    /// Replaces a device's one-time key packages, and its last resort unless that is empty.
    pub fn stock(self, device: DeviceId, one_time: usize, last_resort: Bytes) -> Entry {
        let (batch, one_time) = (self.time_ms, vec![Bytes::new(); one_time]);
        let action = Action::Stock { device, batch, one_time, last_resort, expires_ms: u64::MAX };
        self.entry(self.layout.device_shard(device), action)
    }

    /// Takes one of a device's key packages.
    pub fn claim(self, device: DeviceId, claimer: DeviceId, person: AccountId, id: u64) -> Entry {
        self.entry(self.layout.device_shard(device), Action::Claim { device, claimer, person, id })
    }

    /// Record 0 of a group that begins at epoch 0.
    pub fn create(self, group: GroupId, founders: Vec<DeviceId>) -> Entry {
        let body =
            Body::Creation(CreationBody { creator: founders[0], epoch: 0, ..<_>::default() });
        let (policy, checkpoint) = (Some(Policy::open()), Some(Bytes::new()));
        self.record(
            group,
            0,
            body,
            Some(Transition { policy, checkpoint, founders, ..<_>::default() }),
        )
    }

    /// A commit, which may bring a checkpoint.
    pub fn commit(self, group: GroupId, number: u64, body: CommitBody, checkpoint: bool) -> Entry {
        let (closes_window, checkpoint) = (!body.removed.is_empty(), checkpoint.then(Bytes::new));
        let transition = Transition { closes_window, checkpoint, ..Transition::default() };
        self.record(group, number, Body::Commit(body), Some(transition))
    }

    /// A commit after which these members hold places that their owners had before them.
    pub fn replacements(
        self,
        group: GroupId,
        number: u64,
        body: CommitBody,
        members: impl Iterator<Item = (AccountId, DeviceId)>,
    ) -> Entry {
        let place = |device| Place {
            since: 0,
            next_serial: 2,
            devices: [device].into(),
            adder: Adder::Unknown,
        };
        let places = members.map(|(account, device)| (account, Some(place(device)))).collect();
        let (time_ms, body) = (self.time_ms, Some(Body::Commit(body)));
        let record = Record { group, number, time_ms, body, ..<_>::default() }.encode_to_vec();
        self.entry(
            self.layout.group_shard(group),
            Action::RollCommit(record.into(), Box::default(), places),
        )
    }

    /// A message.
    pub fn message(self, group: GroupId, number: u64, body: MessageBody) -> Entry {
        self.record(group, number, Body::Message(body), None)
    }

    /// The next slice of a shard's sweep.
    pub fn sweep(self, shard: ShardId) -> Entry {
        self.entry(shard, Action::Sweep)
    }

    fn record(self, group: GroupId, number: u64, body: Body, more: Option<Transition>) -> Entry {
        let record =
            Record { group, number, time_ms: self.time_ms, body: Some(body), ..<_>::default() };
        let action = Action::Record(record.encode_to_vec().into(), more.map(Box::new));
        self.entry(self.layout.group_shard(group), action)
    }

    fn entry(self, shard: ShardId, action: Action) -> Entry {
        (shard, format::encode(&LogEntry { time_ms: self.time_ms, delayed_ms: None, action }))
    }
}
