//! One device as a NATS client. It touches no socket.
//!
//! It reads each of its groups' subjects in order, as a Hawser device reads a log, and takes its own
//! message there as the acknowledgement. Every message names the one before it, which shows gaps.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_checker::{Content, Event, Recorder};
use hawser_workload::{DeviceId, GroupId, Plan, Stamp};

use super::wire::{self, Message, Notice};
use crate::census::Census;

/// About what MLS adds to a plaintext. Here it holds the sender's number, and zeros.
const ENVELOPE_BYTES: usize = 146;
const BATCH: u32 = 1000;
/// How long it waits for an answer before it asks again. Sooner would only add to a busy server's work.
const TIMEOUT: Duration = Duration::from_secs(60);
/// A replica that answers may lack what was republished just before we subscribed, so until a
/// live message shows where the group stands, a device asks again: after this long, then ever later.
const SECOND_LOOK: Duration = Duration::from_secs(2);
const BACK_OFF: u32 = 8;

pub(super) struct Subscriber {
    pub(super) number: DeviceId,
    seats: Vec<Seat>,
    /// The start of a notice whose end has not come.
    partial: Vec<u8>,
    /// What it wants sent.
    pub(super) output: Vec<u8>,
}

struct Seat {
    group: GroupId,
    stream: String,
    /// The stream's number for the last message read.
    cursor: u64,
    /// Messages beyond a gap, each with the number of the one before it.
    early: BTreeMap<u64, (u64, Vec<u8>)>,
    /// When to ask for what follows the cursor, unless an answer says that there is no need.
    fetch_at: Option<Instant>,
    /// When it next asks again, and how long it will have waited. A live message ends this.
    unverified_rejoin: Option<(Instant, Duration)>,
    unsaved: VecDeque<(u32, Vec<u8>)>,
    resend_at: Option<Instant>,
}

impl Subscriber {
    /// `groups` come with their streams.
    pub(super) fn new(number: DeviceId, groups: impl Iterator<Item = (GroupId, String)>) -> Self {
        let seat = |(group, stream)| Seat {
            group,
            stream,
            cursor: 0,
            early: BTreeMap::new(),
            fetch_at: None,
            unverified_rejoin: None,
            unsaved: VecDeque::new(),
            resend_at: None,
        };
        Self { number, seats: groups.map(seat).collect(), partial: Vec::new(), output: Vec::new() }
    }

    /// Starts afresh on a new connection.
    pub(super) fn greet(&mut self, now: Instant) {
        self.partial.clear();
        self.output = wire::CONNECT.into();
        self.output.extend(wire::subscribe(&format!("to.{}.*", self.number.0), 0));
        for (seat, id) in self.seats.iter_mut().zip(1..) {
            self.output.extend(wire::subscribe(&format!("live.{}", seat.group.0), id));
            (seat.fetch_at, seat.unverified_rejoin) =
                (Some(now), Some((now + SECOND_LOOK, SECOND_LOOK)));
            seat.resend_at = seat.resend_at.map(|_| now);
        }
    }

    pub(super) fn send(&mut self, group: GroupId, stamp: Stamp, plan: &Plan, notes: &mut Recorder) {
        let (me, now) = (self.number, Instant::now());
        let plaintext = plan.plaintext(me, group, stamp);
        notes.record(now, me, group, &Event::Sent { stamp, content: Content::of(&plaintext) });
        let seat = seat_in(&mut self.seats, group);
        let body = [&me.0.to_le_bytes()[..], &[0; ENVELOPE_BYTES - 4], &plaintext].concat();
        let id = format!("{:x}.{:x}.{:x}", me.0, group.0, stamp.n);
        let publication = wire::publish(&format!("{}.{}", seat.stream, group.0), &id, &body);
        self.output.extend(&publication);
        seat.unsaved.push_back((stamp.n, publication));
        seat.resend_at.get_or_insert(now + TIMEOUT);
    }

    pub(super) fn receive(&mut self, bytes: &[u8], plan: &Plan, notes: &mut Recorder) {
        self.partial.extend(bytes);
        let mut rest = &self.partial[..];
        while let Some(notice) = wire::take(&mut rest) {
            match notice {
                Notice::Message(message) => {
                    let group = message.subject.rsplit('.').next().and_then(|n| n.parse().ok());
                    let seat = seat_in(&mut self.seats, GroupId(group.expect("we subscribed")));
                    seat.receive(&message, self.number, plan, notes);
                }
                Notice::Ping => self.output.extend(wire::PONG),
                Notice::Other => {}
            }
        }
        self.partial = rest.into();
    }

    /// Does what is due, and says when more will be.
    pub(super) fn poll(&mut self, now: Instant) -> Option<Instant> {
        for seat in &mut self.seats {
            if let Some((_, waited)) = seat.unverified_rejoin.filter(|&(at, _)| at <= now) {
                seat.unverified_rejoin = Some((now + waited * BACK_OFF, waited * BACK_OFF));
                seat.fetch_at.get_or_insert(now);
            }
            let Seat { group: GroupId(group), stream, .. } = &*seat;
            if seat.fetch_at.is_some_and(|at| at <= now) {
                let from = seat.cursor + 1;
                self.output.extend(wire::request(
                    &format!("$JS.API.DIRECT.GET.{stream}"),
                    &format!("to.{}.{group}", self.number.0),
                    &format!(
                        r#"{{"seq":{from},"next_by_subj":"{stream}.{group}","batch":{BATCH}}}"#
                    ),
                ));
                seat.fetch_at = Some(now + TIMEOUT);
            }
            if seat.resend_at.is_some_and(|at| at <= now) {
                seat.unsaved.iter().for_each(|(_, publication)| self.output.extend(publication));
                seat.resend_at = Some(now + TIMEOUT);
            }
        }
        let times =
            |seat: &Seat| [seat.fetch_at, seat.resend_at, seat.unverified_rejoin.map(|(at, _)| at)];
        self.seats.iter().flat_map(times).flatten().min()
    }

    pub(super) fn count(&self, plan: &Plan, census: &mut Census) {
        let busy = |seat: &Seat| seat.fetch_at.or(seat.resend_at).is_some();
        census.busy += u64::from(self.seats.iter().any(busy));
        for seat in &self.seats {
            let members = plan.groups()[seat.group.index()].founders.len();
            census.count_seat(seat.group, seat.cursor, members as _);
        }
    }
}

impl Seat {
    fn receive(&mut self, message: &Message<'_>, me: DeviceId, plan: &Plan, notes: &mut Recorder) {
        let Some(number) = message.header::<u64>("Nats-Sequence") else {
            // The end of a batch, or word that there is nothing to fetch.
            let more = message.header::<u64>("Nats-Num-Pending").is_some_and(|left| left > 0);
            self.fetch_at = (more || !self.early.is_empty()).then(Instant::now);
            return;
        };
        if message.subject.starts_with("live.") {
            self.unverified_rejoin = None;
        }
        let previous = message.header("Nats-Last-Sequence").expect("it names the one before");
        if previous > self.cursor {
            self.early.insert(number, (previous, message.body.into()));
            self.fetch_at.get_or_insert_with(Instant::now);
            return;
        }
        self.read(number, message.body, me, plan, notes);
        while let Some(next) = self.early.first_entry().filter(|next| next.get().0 <= self.cursor) {
            let (number, (_, body)) = next.remove_entry();
            self.read(number, &body, me, plan, notes);
        }
    }

    fn read(&mut self, number: u64, body: &[u8], me: DeviceId, plan: &Plan, notes: &mut Recorder) {
        if number <= self.cursor {
            return;
        }
        self.cursor = number;
        let opened = body.split_at_checked(ENVELOPE_BYTES).and_then(|(envelope, plaintext)| {
            let sender = DeviceId(u32::from_le_bytes(*envelope.first_chunk()?));
            Some((sender, plan.stamp(sender, self.group, plaintext)?, Content::of(plaintext)))
        });
        let event = match opened {
            Some((sender, Stamp { n, .. }, _)) if sender == me => {
                self.unsaved.retain(|&(unsaved, _)| unsaved != n);
                self.resend_at = self.unsaved.front().map(|_| Instant::now() + TIMEOUT);
                Event::Acked { n, epoch: 0 }
            }
            Some((sender, stamp, content)) => Event::Decrypted { sender, stamp, epoch: 0, content },
            None => Event::Failed { reason: format!("message {number} is not ours").into() },
        };
        notes.record(Instant::now(), me, self.group, &event);
    }
}

fn seat_in(seats: &mut [Seat], group: GroupId) -> &mut Seat {
    seats.iter_mut().find(|seat| seat.group == group).expect("it is a member")
}
