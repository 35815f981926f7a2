//! The stored formats and the gate, for a fuzzer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hawser_protocol::wire::{
    CommitBody, CreationBody, Message, MessageBody, Policy, ReadRange, Record, Removal, Revocation,
    Warrants, record::Body,
};
use hawser_protocol::{AccountId, DeviceId, GroupId, Window};

use crate::entry::{Action, Alert, LogEntry, Transition};
use crate::format;
use crate::history::{Checkpoint, EpochStart, Stream, Welcomes};
use crate::layout::Layout;
use crate::message_entry::{MessageEntry, MessageHeader};
use crate::message_run::MessageRun;
use crate::output::Output;
use crate::packed_batch::UnpackedBatch;
use crate::range_read::RangeRead;
use crate::state::{Applied, Group, Snapshot, Span, State};

/// Gives the same bytes to each decoder. Any result will do but a panic or a large allocation.
pub fn decode(data: &[u8]) {
    drop((format::decode::<EpochStart>(data), Welcomes::decode(data)));
    drop(format::decode::<Checkpoint>(data));
    drop(Snapshot::decode(data));
    if let Ok(entry) = format::decode_versioned(data) {
        let mut state = State::new(Layout { regions: 1, shards_per_region: 1 });
        drop(state.machine(0).apply(entry, &mut VecDeque::new()));
    }
    check_message_entry(data);
    let mut batch = UnpackedBatch::default();
    batch.unpack(data).into_iter().flatten().for_each(check_message_entry);
}

/// Whatever is read in place must be just what the general decoders read.
fn check_message_entry(data: &[u8]) {
    let Some(parsed) = MessageEntry::parse(data) else { return };
    let LogEntry { time_ms, delayed_ms, action } = format::decode(data).expect("it is an entry");
    let (record, alert) = match action {
        Action::Record(record, None) => (record, None),
        Action::AlertingMessage(record, alert) => (record, Some(alert)),
        _ => panic!("{parsed:?} is another action"),
    };
    let decoded = Record::decode(&record[..]).expect("it is a record");
    let Some(Body::Message(MessageBody { sender, sequence, epoch, .. })) = decoded.body else {
        panic!("{parsed:?} is another record");
    };
    let header = MessageHeader { sender, sequence, epoch, time_ms: decoded.time_ms };
    let (group, number, record) = (decoded.group, decoded.number, &record[..]);
    assert_eq!(parsed, MessageEntry { time_ms, delayed_ms, group, number, header, record, alert });
}

/// Lets the bytes choose a log, some of whose entries break the rules. Applying its messages in runs
/// must leave the same state and history as applying every entry alone, and take every sound message.
pub fn message_runs(data: &[u8]) {
    let entries = draw_log(data);
    let entries = Vec::from_iter(entries.iter().map(|entry| &entry[..]));
    let apply = |in_runs: bool| {
        let mut state = State::new(Layout { regions: 1, shards_per_region: 1 });
        let (mut rest, mut history, mut out) = (&entries[..], Vec::new(), VecDeque::new());
        loop {
            let run = state.machine(0).apply_messages(if in_runs { rest } else { &[] });
            let MessageRun { records, messages } = MessageRun::new(&run);
            rest = &rest[run.len()..];
            history.extend(messages.iter().map(|it| {
                (Stream::Records(it.group), it.number, it.time_ms, records.slice(it.range()))
            }));
            let Some(entry) = rest.split_off_first() else { break };
            let entry = format::decode_versioned(entry).expect("it was just encoded");
            let applied = state.machine(0).apply(entry, &mut out);
            assert!(!(in_runs && matches!(applied, Ok(Applied::Message(..)))));
            for output in out.drain(..) {
                if let Output::Append { stream, number, time_ms, bytes, .. } = output {
                    history.push((stream, number, time_ms, bytes));
                }
            }
        }
        (format::encode(&(state.shard(0), state.push(0))), history)
    };
    assert_eq!(apply(true), apply(false));
}

fn draw_log(data: &[u8]) -> Vec<Bytes> {
    let group = |index: usize| GroupId { high: index as u64, low: 7 };
    let founders = Vec::from_iter((0..4).map(device));
    let mut log = Vec::from_iter((0..3).map(|index| {
        let body = Some(Body::Creation(CreationBody::default()));
        let record = Record { group: group(index), body, ..Record::default() };
        let (policy, checkpoint) = (Some(Policy::open()), Some(Bytes::new()));
        let first = Transition { policy, checkpoint, founders: founders.clone(), ..<_>::default() };
        let action = Action::Record(record.encode_to_vec().into(), Some(Box::new(first)));
        format::encode(&LogEntry { time_ms: 0, delayed_ms: None, action })
    }));
    // The fourth group does not exist.
    let (mut numbers, mut epochs, mut sent) = ([0; 4], [0; 4], [[0; 4]; 4]);
    for &[a, b, c, d] in data.as_chunks().0 {
        let (index, member) = (usize::from(a % 4), usize::from(a / 4 % 4));
        let (is_commit, flaw) = (b == 0, |which| u64::from(b == which));
        let (sender, epoch) = (founders[member], epochs[index] + flaw(1));
        let body = if is_commit {
            epochs[index] += 1;
            Body::Commit(CommitBody { committer: sender, epoch: epoch + 1, ..<_>::default() })
        } else {
            let sequence = sent[index][member] + 1 + flaw(2);
            let ciphertext = vec![d; c.into()].into();
            Body::Message(MessageBody { sender, sequence, epoch, ciphertext })
        };
        let (number, time_ms) = (numbers[index] + 1 + flaw(3), u64::from(c) << (d % 32));
        if !(1..=3).contains(&b) {
            numbers[index] += 1;
            sent[index][member] += u64::from(!is_commit);
        }
        let (group, time_tag) = (group(index), d.into());
        let record = Record { group, number, time_ms, time_tag, body: Some(body) };
        let record = record.encode_to_vec().into();
        let action = if a >= 128 && !is_commit {
            let sender = AccountId::from_bytes([c % 3; 16]);
            Action::AlertingMessage(
                record,
                Alert { sender: sender.low, mentions: devices(c & d).collect() },
            )
        } else {
            Action::Record(record, is_commit.then(Box::default))
        };
        let delayed_ms = (d >= 250).then_some(time_ms << 1);
        log.push(format::encode(&LogEntry { time_ms, delayed_ms, action }));
    }
    log
}

/// Reads the bytes as a ReadRange from a device that was added by record 6 and removed by record 21,
/// in a log whose every third record is a commit. It must get nothing from outside its membership.
pub fn read_range(data: &[u8]) {
    let Ok(request) = ReadRange::decode(data) else { return };
    let membership = Span { group: request.group, record: 6, epoch: 2, last_record: Some(21) };
    let Ok(read) = RangeRead::within(membership, request) else { return };
    let item = |at: u64| {
        let number = if request.commits { 3 * at } else { at };
        let record = Record { number, ..Record::default() }.encode_to_vec().into();
        let start = EpochStart { record, group_info: Default::default() };
        (at, if request.commits { format::encode(&start) } else { start.record })
    };
    let range =
        read.answer((request.first..40).map(item), false, None).expect("the items are sound");
    let step = if request.commits { 3 } else { 1 };
    let allowed = (7..=21).filter(|it| it % step == 0);
    let asked =
        Vec::from_iter(allowed.filter(|it| (request.first..=request.last).contains(&(it / step))));
    let given = Vec::from_iter(range.records.iter().map(|record| record.number));
    assert!(asked.starts_with(&given) && given.is_empty() == asked.is_empty());
    assert_eq!(range.more, given.len() < asked.len());
}

/// Lets the bytes choose records, and holds the gate to the words of `docs/protocol.md`.
pub fn gate(data: &[u8]) {
    let founders: Vec<DeviceId> = (0..4).map(device).collect();
    let seats = founders.iter().map(|device| (*device, (0, vec![]))).collect();
    let mut model = Model { seats, ..Model::default() };
    let (policy, checkpoint) = (Some(Policy::open()), Some(Default::default()));
    let transition = Transition { policy, checkpoint, founders, ..Transition::default() };
    let body = Some(Body::Creation(CreationBody::default()));
    let mut group = Group::found(&Record { body, ..Record::default() }, &transition)
        .expect("this is a sound first record");
    let (mut number, mut time_ms) = (1, 0);

    for &[kind, a, b, c] in data.as_chunks().0 {
        time_ms += [0, 1, Window::SPAN_MS / 2, Window::SPAN_MS][usize::from(kind >> 6)];
        let epoch = model.commits.len() as u64;
        let (body, closes_window, fit) = match kind % 8 {
            0..4 => {
                let sent = model.seats.get(&device(a)).map_or(0, |(_, sent)| sent.len() as u64);
                let (sender, sequence) = (device(a), sent + u64::from(b % 4));
                let epoch = (epoch + 1).saturating_sub((c % 12).into());
                let message = MessageBody { sender, sequence, epoch, ..Default::default() };
                let fit = model.message(&message, time_ms);
                (Body::Message(message), None, fit)
            }
            4 | 5 => {
                let seated = |device: &DeviceId| model.seats.contains_key(device);
                let removed: Vec<_> = devices(b).filter(seated).collect();
                let added = devices(c).filter(|device| !seated(device)).collect();
                let closes = !removed.is_empty() || kind & 8 != 0;
                let (committer, epoch) = (device(a), epoch + u64::from(a >> 6));
                let commit = CommitBody { committer, epoch, added, removed, ..Default::default() };
                let fit = model.commit(&commit, closes, time_ms);
                (Body::Commit(commit), Some(closes), fit)
            }
            6 => {
                let (epoch, targets) = (epoch.saturating_sub(a.into()), devices(b).collect());
                let revoke = |device| Revocation { device, ..Default::default() };
                let warrants = Warrants {
                    removals: vec![Removal { epoch, targets, ..Default::default() }],
                    revocations: devices(c).map(revoke).collect(),
                };
                model.depart(&warrants);
                (Body::Departure(warrants), None, true)
            }
            _ => {
                group = format::decode(&format::encode(&group)).expect("it was just encoded");
                continue;
            }
        };
        let transition = closes_window.map(|it| Transition { closes_window: it, ..<_>::default() });
        let record = Record { number, time_ms, body: Some(body), ..Record::default() };
        assert_eq!(group.apply(&record, transition.as_ref()).is_ok(), fit, "{record:?}");
        number += u64::from(fit);
        assert_eq!((group.next_record, group.epoch()), (number, model.commits.len() as u64));
    }
}

/// The gate as the protocol describes it, with the whole history at hand.
#[derive(Default)]
struct Model {
    /// Each seat's first epoch, and the epochs of the messages that it has sent.
    seats: BTreeMap<DeviceId, (u64, Vec<u64>)>,
    /// For the commit that ended each epoch: its time, and whether it removed or set a policy.
    commits: Vec<(u64, bool)>,
    departing: BTreeSet<DeviceId>,
}

impl Model {
    fn message(&mut self, message: &MessageBody, time_ms: u64) -> bool {
        let Some((first, sent)) = self.seats.get_mut(&message.sender) else { return false };
        let Some(since) = self.commits.get(message.epoch as usize..) else { return false };
        let fit = message.epoch >= *first
            && sent.iter().all(|epoch| *epoch <= message.epoch)
            && message.sequence == sent.len() as u64 + 1
            && self.departing.is_empty()
            && since.len() <= Window::EPOCHS
            && since.iter().all(|(at_ms, closed)| !closed && time_ms - at_ms <= Window::SPAN_MS);
        sent.extend(fit.then_some(message.epoch));
        fit
    }

    fn commit(&mut self, commit: &CommitBody, closes: bool, time_ms: u64) -> bool {
        let fit = commit.epoch == self.commits.len() as u64 + 1
            && self.seats.contains_key(&commit.committer);
        if fit {
            self.commits.push((time_ms, closes));
            self.seats.retain(|device, _| !commit.removed.contains(device));
            self.departing.retain(|device| !commit.removed.contains(device));
            self.seats.extend(commit.added.iter().map(|device| (*device, (commit.epoch, vec![]))));
        }
        fit
    }

    fn depart(&mut self, warrants: &Warrants) {
        for (device, (first, _)) in &self.seats {
            let names = |it: &Removal| it.targets.contains(device) && *first <= it.epoch;
            if warrants.removals.iter().any(names)
                || warrants.revocations.iter().any(|it| it.device == *device)
            {
                self.departing.insert(*device);
            }
        }
    }
}

fn device(number: u8) -> DeviceId {
    DeviceId::from_bytes([number % 8; 16])
}

fn devices(set: u8) -> impl Iterator<Item = DeviceId> {
    (0..8).filter(move |number| set >> number & 1 == 1).map(device)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        fastrand::Rng::with_seed(seed).fill(&mut bytes);
        bytes
    }

    #[test]
    fn messages_that_are_applied_in_runs_leave_the_same_state_and_history() {
        (0..40).for_each(|seed| message_runs(&noise(seed, 2000)));
    }

    #[test]
    fn a_damaged_entry_is_read_in_place_only_as_the_general_decoders_read_it() {
        for entry in draw_log(&noise(1, 32)) {
            for at in 0..entry.len() {
                check_message_entry(&entry[..at]);
                let mut damaged = entry.to_vec();
                for byte in 0..=255 {
                    damaged[at] = byte;
                    check_message_entry(&damaged);
                }
            }
        }
    }

    #[test]
    fn a_ranged_read_gives_what_was_asked_for_within_the_membership_and_nothing_else() {
        let numbers = || (0..25).chain([u64::MAX]);
        for (first, last) in numbers().flat_map(|first| numbers().map(move |last| (first, last))) {
            for (commits, max_bytes) in [(false, 0), (false, 999), (true, 9), (true, u32::MAX)] {
                let request = ReadRange { commits, first, last, max_bytes, ..ReadRange::default() };
                read_range(&request.encode_to_vec());
            }
        }
    }
}
