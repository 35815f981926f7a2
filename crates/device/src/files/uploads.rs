//! The sealed parts of queued files, and getting them stored.
//!
//! Only the parts are saved. How far each has come is the relay's to say, so after a crash, a lost
//! link or a change of leader the device asks, and goes on from there.

use bytes::Bytes;
use hawser_protocol::limits::{PERSON_UPLOADS, SLICE_BYTES};
use hawser_protocol::wire::{Receipt, Upload};
use hawser_protocol::{GroupId, digest_number};

use crate::base::event::{Event, MessageId, Task, Transfer};
use crate::base::retry_timer::RetryTimer;
use crate::base::rng::DeviceRng;
use crate::files::flight::Flight;
use crate::store::Key;
use crate::store::output::DurableOutput;

/// Parts that are being sent or stored at once. A person's other device can have as many.
const PARTS_AT_ONCE: usize = PERSON_UPLOADS / 2;

#[derive(Default)]
pub(crate) struct Uploads {
    /// In the order of sending.
    parcels: Vec<Parcel>,
    flight: Flight,
    pub(crate) repeat: RetryTimer,
}

/// One message's file.
struct Parcel {
    group: GroupId,
    message: MessageId,
    parts: Vec<Part>,
}

struct Part {
    digest: Bytes,
    bytes: Bytes,
    /// How much the relay last said that it had.
    received: usize,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unknown,
    Asked,
    /// Up to this offset.
    Sent(usize),
    Stored {
        until_ms: u64,
    },
}

/// Whether a message may be posted, as far as its file goes.
pub(crate) enum Clearance {
    NoFile,
    Until(u64),
    NotYet,
}

impl Parcel {
    fn transfer(&self) -> Transfer {
        let (done, total) = self.parts.iter().fold((0, 0), |(done, total), part| {
            (done + part.received as u64, total + part.bytes.len() as u64)
        });
        Transfer { group: self.group, task: Task::Sending(self.message), done, total }
    }
}

impl Part {
    fn until_ms(&self) -> Option<u64> {
        match self.state {
            State::Stored { until_ms } => Some(until_ms),
            _ => None,
        }
    }

    fn request(&self, group: GroupId, offset: usize, end: usize) -> Upload {
        let (digest, size) = (self.digest.clone(), self.bytes.len() as u32);
        Upload { group, digest, size, offset: offset as u32, slice: self.bytes.slice(offset..end) }
    }
}

impl Uploads {
    pub(crate) fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.parcels.iter().map(Parcel::transfer)
    }

    /// Takes a message's next part. One that is `new` cannot have reached a relay yet.
    pub(crate) fn push(
        &mut self,
        group: GroupId,
        message: MessageId,
        digest: Bytes,
        bytes: Bytes,
        new: bool,
    ) {
        let state = if new { State::Sent(0) } else { State::Unknown };
        let part = Part { digest, bytes, received: 0, state };
        match self.parcels.last_mut().filter(|it| (it.group, it.message) == (group, message)) {
            Some(parcel) => parcel.parts.push(part),
            None => self.parcels.push(Parcel { group, message, parts: vec![part] }),
        }
    }

    /// The digest and bytes of a part, if it is still needed.
    pub(crate) fn part(
        &self,
        group: GroupId,
        message: MessageId,
        index: usize,
    ) -> Option<(&Bytes, &Bytes)> {
        let part = self.parcel(group, message)?.parts.get(index)?;
        Some((&part.digest, &part.bytes))
    }

    /// A group's messages go on in another, under the same ids.
    pub(crate) fn move_all(&mut self, from: GroupId, to: GroupId, output: &mut DurableOutput) {
        for parcel in self.parcels.iter_mut().filter(|it| it.group == from) {
            parcel.group = to;
            for (index, part) in parcel.parts.iter_mut().enumerate() {
                (part.received, part.state) = (0, State::Unknown);
                output.touch(Key::FilePart(from, parcel.message, index));
                output.touch(Key::FilePart(to, parcel.message, index));
            }
        }
        self.rewind();
    }

    /// Drops the files of a group's messages that no longer need them.
    pub(crate) fn retain(
        &mut self,
        group: GroupId,
        needed: impl Fn(MessageId) -> bool,
        output: &mut DurableOutput,
    ) {
        let mut unfinished = false;
        for parcel in self.parcels.extract_if(.., |it| it.group == group && !needed(it.message)) {
            (0..parcel.parts.len())
                .for_each(|index| output.touch(Key::FilePart(group, parcel.message, index)));
            unfinished |= parcel.parts.iter().any(|part| part.until_ms().is_none());
        }
        if unfinished {
            self.rewind();
        }
    }

    pub(crate) fn clearance(&self, group: GroupId, message: MessageId) -> Clearance {
        let Some(parcel) = self.parcel(group, message) else { return Clearance::NoFile };
        // `None` is the least.
        parcel
            .parts
            .iter()
            .map(Part::until_ms)
            .min()
            .flatten()
            .map_or(Clearance::NotYet, Clearance::Until)
    }

    /// A message was put off, perhaps because its file has been stored for too long.
    pub(crate) fn recheck_parts(&mut self, group: GroupId, message: MessageId) {
        let parcels =
            self.parcels.iter_mut().filter(|it| (it.group, it.message) == (group, message));
        parcels.flat_map(|it| &mut it.parts).for_each(|part| part.state = State::Unknown);
    }

    /// A receipt holds only for its session, as the relays may since have been rolled back.
    pub(crate) fn forget_receipts(&mut self) {
        let parts = self.parcels.iter_mut().flat_map(|it| &mut it.parts);
        parts.filter(|it| it.until_ms().is_some()).for_each(|part| part.state = State::Unknown);
    }

    /// Forgets what has been sent, and not confirmed as stored.
    pub(crate) fn rewind(&mut self) {
        let begun = |part: &&mut Part| !matches!(part.state, State::Sent(0) | State::Stored { .. });
        let parts = self.parcels.iter_mut().flat_map(|it| &mut it.parts);
        parts.filter(begun).for_each(|part| part.state = State::Unknown);
        self.flight = Flight::default();
    }

    /// The same for a new session on the same link, whose pace need not be learnt again.
    pub(crate) fn rewind_at_pace(&mut self) {
        let mut flight = std::mem::take(&mut self.flight);
        self.rewind();
        flight.abandon();
        self.flight = flight;
    }

    /// Starts again if nothing has come of it for too long. Another group goes first, in case the
    /// trouble is only this one's.
    pub(crate) fn expire(&mut self, now_ms: u64) {
        if self.repeat.expire(now_ms) {
            self.rewind();
            let first = self.parcels.first().map(|parcel| parcel.group);
            self.parcels.sort_by_key(|parcel| Some(parcel.group) == first);
        }
    }

    /// Sends what there is room for, to the groups that are `ready`.
    pub(crate) fn advance(
        &mut self,
        ready: impl Fn(GroupId) -> bool,
        output: &mut DurableOutput,
        rng: &mut DeviceRng,
        now_ms: u64,
    ) {
        // Those that were whole are asked about all at once, so that short sessions still get somewhere.
        for parcel in
            self.parcels.iter_mut().filter(|it| ready(it.group) && !self.repeat.is_barred())
        {
            let is_due =
                |it: &&mut Part| it.state == State::Unknown && it.received == it.bytes.len();
            for part in parcel.parts.iter_mut().filter(is_due) {
                part.state = State::Asked;
                output.request(part.request(parcel.group, 0, 0).into());
            }
        }
        let parcels = self.parcels.iter_mut().filter(|parcel| ready(parcel.group));
        let parts = parcels
            .flat_map(|Parcel { group, parts, .. }| parts.iter_mut().map(|part| (*group, part)));
        let mut parts =
            parts.filter(|(_, part)| part.until_ms().is_none()).take(PARTS_AT_ONCE).peekable();
        if parts.peek().is_none() {
            return self.repeat.reset();
        }
        for (group, part) in parts.filter(|_| !self.repeat.is_barred()) {
            if part.state == State::Unknown {
                part.state = State::Asked;
                output.request(part.request(group, 0, 0).into());
            }
            while let State::Sent(offset) = part.state
                && offset < part.bytes.len()
                && self.flight.has_room()
            {
                let end = part.bytes.len().min(offset + SLICE_BYTES);
                output.request(part.request(group, offset, end).into());
                part.state = State::Sent(end);
                self.flight.sent(now_ms);
            }
        }
        self.repeat.arm(rng, now_ms);
    }

    pub(crate) fn handle_receipt(
        &mut self,
        receipt: &Receipt,
        output: &mut DurableOutput,
        now_ms: u64,
    ) {
        let Some((parcel, index)) = self.find(receipt.group, |digest| *digest == receipt.digest)
        else {
            return;
        };
        let (parcel, until_ms) = (&mut self.parcels[parcel], receipt.until_ms);
        let (before, part) = (parcel.transfer(), &mut parcel.parts[index]);
        let received = part.bytes.len().min(receipt.received as usize);
        let sent = match part.state {
            State::Stored { .. } => return,
            State::Unknown | State::Asked => None,
            State::Sent(sent) => Some(sent),
        };
        let slices = |offset: usize| offset.div_ceil(SLICE_BYTES);
        for _ in slices(part.received)..slices(sent.map_or(0, |sent| sent.min(received))) {
            self.flight.answered(now_ms);
        }
        if received > part.received || until_ms > 0 {
            self.repeat.progress();
        }
        // Only the answer to asking can set a part back, as any other may have been overtaken.
        part.received = sent.map_or(received, |_| received.max(part.received));
        part.state = match until_ms {
            0 => State::Sent(sent.unwrap_or(0).max(part.received)),
            until_ms => State::Stored { until_ms },
        };
        if parcel.transfer().is_news_after(&before) {
            output.event(Event::Transfer(parcel.transfer()));
        }
    }

    /// The message whose part a refusal names.
    pub(crate) fn message_of(&self, group: GroupId, number: u64) -> Option<MessageId> {
        let (parcel, _) = self.find(group, |digest| digest_number(digest) == number)?;
        Some(self.parcels[parcel].message)
    }

    fn parcel(&self, group: GroupId, message: MessageId) -> Option<&Parcel> {
        self.parcels.iter().find(|it| (it.group, it.message) == (group, message))
    }

    fn find(&self, group: GroupId, test: impl Fn(&Bytes) -> bool) -> Option<(usize, usize)> {
        let mut parcels = self.parcels.iter().enumerate().filter(|(_, it)| it.group == group);
        parcels
            .find_map(|(at, it)| Some((at, it.parts.iter().position(|part| test(&part.digest))?)))
    }
}
