//! Each message of a group: what its sender did, and whether all who saw it saw the same.

use std::time::Duration;

use hawser_workload::{DeviceId, GroupId, Stamp, Time};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::availability::stall;
use super::chain::Chain;
use super::offline;
use super::scope::Scope;
use super::seat::Seat;
use super::unseated::Unseated;
use crate::event::{Content, Event};
use crate::histogram::Wait;
use crate::laggards::Stall;
use crate::record::Seen;
use crate::violation::Promise;

/// Two processes' instants are taken to be in order only if they are further apart than this.
const CLOCK_ERROR: Duration = Duration::from_millis(5);

pub(super) struct Message {
    pub(super) sender: DeviceId,
    pub(super) stamp: Stamp,
    pub(super) content: Content,
    /// When send was pressed, if the sender is in this record.
    pressed: Option<Time>,
    /// When the wait for it began.
    pub(super) due: Time,
    /// For how much of that wait its sender was offline, before any relay had it.
    pub(super) offline: Duration,
    /// When that part of the wait ended.
    pub(super) heard: Time,
    pub(super) outcome: Outcome,
    /// Its epoch, if anyone saw it in the log.
    pub(super) epoch: Option<u64>,
    /// The relay had accepted it by this instant.
    pub(super) first_seen: Time,
    /// Whether its deliveries are measured, as far as the sender goes.
    pub(super) steady: bool,
}

/// What its sender learnt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Unknown,
    Acked(Time),
    Moot(Time),
}

pub(super) struct Messages {
    /// In order of epoch, after those that have none.
    pub(super) all: Vec<Message>,
    index: FxHashMap<(DeviceId, u32), usize>,
}

/// A hash of one press of send.
pub(super) fn send_digest(sender: DeviceId, group: GroupId, stamp: Stamp) -> u64 {
    let words = [sender.0, group.0, stamp.n].map(u32::to_le_bytes);
    xxh3_64_with_seed(words.as_flattened(), stamp.at.0 as u64)
}

impl Messages {
    pub(super) fn read(
        scope: &mut Scope<'_>,
        chain: &Chain<'_>,
        seats: &[Seat<'_>],
        unseated: &Unseated<'_>,
    ) -> Self {
        let mut messages = Self { all: Vec::new(), index: FxHashMap::default() };
        let events = || seats.iter().flat_map(|seat| seat.events);
        events().for_each(|seen| messages.as_sent(scope, seen));
        events().for_each(|seen| messages.as_received(scope, seen));
        messages.all.sort_by_key(|message| message.epoch);
        for (index, message) in messages.all.iter_mut().enumerate() {
            message.due = unseated.due(message.sender, message.stamp.at);
            messages.index.insert((message.sender, message.stamp.n), index);
            let (seat, unseen) = (Seat::of(seats, message.sender), message.due..message.first_seen);
            let (plan, events) = (scope.plan, seat.map_or(&[][..], |it| it.events));
            message.heard = offline::heard_from(plan, message.sender, events, unseen);
            message.offline = offline::of_device(plan, message.sender, message.due..message.heard);
            if let (Some(pressed), Some(seat)) = (message.pressed, seat) {
                message.ended_well(scope, seat, pressed);
                message.is_not_stale(scope, chain, pressed);
                message.measure(scope, pressed);
                message.measure_reply(scope);
                message.measure_availability(scope, seat, pressed);
            }
        }
        messages
    }

    /// The place in `all` of a message that some event mentions.
    pub(super) fn find(&self, sender: DeviceId, n: u32) -> Option<usize> {
        self.index.get(&(sender, n)).copied()
    }

    fn add(
        &mut self,
        scope: &Scope<'_>,
        sender: DeviceId,
        stamp: Stamp,
        content: Content,
    ) -> usize {
        self.all.push(Message {
            sender,
            stamp,
            content,
            pressed: None,
            due: stamp.at,
            offline: Duration::ZERO,
            heard: stamp.at,
            outcome: Outcome::Unknown,
            epoch: None,
            first_seen: Time::NEVER,
            steady: scope.measured(stamp.at) && scope.plan.steady(sender, scope.id, stamp.at),
        });
        self.index.insert((sender, stamp.n), self.all.len() - 1);
        self.all.len() - 1
    }

    fn as_sent(&mut self, scope: &mut Scope<'_>, seen: &Seen) {
        let Seen { t, device, .. } = *seen;
        let (n, outcome, epoch) = match seen.event {
            Event::Sent { stamp, content } => {
                let index = self.add(scope, device, stamp, content);
                self.all[index].pressed = Some(t);
                return;
            }
            Event::Acked { n, epoch } => (n, Outcome::Acked(t), Some(epoch)),
            Event::SendMoot { n } => (n, Outcome::Moot(t), None),
            _ => return,
        };
        match self.find(device, n).map(|index| &mut self.all[index]) {
            Some(message) if message.outcome == Outcome::Unknown => {
                (message.outcome, message.epoch) = (outcome, epoch);
                message.first_seen = epoch.map_or(Time::NEVER, |_| t);
            }
            _ => {
                let what =
                    format_args!("{device} had an answer for its message {n}, and none was due");
                scope.flag(Promise::SenderOrder, what);
            }
        }
    }

    fn as_received(&mut self, scope: &mut Scope<'_>, seen: &Seen) {
        let Event::Decrypted { sender, stamp, epoch, content } = seen.event else { return };
        let (device, n) = (seen.device, stamp.n);
        let index = self.find(sender, n).unwrap_or_else(|| self.add(scope, sender, stamp, content));
        let message = &mut self.all[index];
        message.first_seen = message.first_seen.min(seen.t);
        let fault = if message.pressed.is_none() && scope.setting.own.contains(&sender.0) {
            "which was never sent"
        } else if (message.content, message.stamp) != (content, stamp) {
            "with other content"
        } else if *message.epoch.get_or_insert(epoch) != epoch {
            "for another epoch than others did"
        } else if sender == device {
            "which is its own"
        } else {
            return;
        };
        let what = format_args!("{device} decrypted message {n} of {sender}, {fault}");
        scope.flag(Promise::EveryMessage, what);
    }
}

impl Message {
    /// It was acknowledged, or given up for a good reason and seen by nobody.
    fn ended_well(&self, scope: &mut Scope<'_>, seat: &Seat<'_>, pressed: Time) {
        let Self { sender, stamp: Stamp { n, at }, .. } = *self;
        let message = format_args!("message {n} of {sender}");
        match self.outcome {
            Outcome::Acked(_) => {}
            Outcome::Unknown => {
                scope.owe(Promise::Partitions, format_args!("{message} had no answer"))
            }
            Outcome::Moot(_) if self.epoch.is_some() => {
                scope.flag(
                    Promise::Saved,
                    format_args!("{message} was given up, and yet delivered"),
                );
            }
            Outcome::Moot(t) => {
                if seat.stayed_from(pressed) && scope.plan.seated(sender, scope.id, at, t) {
                    let what = format_args!("{message} was given up, though it kept its seat");
                    scope.flag(Promise::EveryMessage, what);
                }
            }
        }
    }

    /// P7 by the clock: what is sent after a removal was accepted is under the keys that follow it.
    fn is_not_stale(&self, scope: &mut Scope<'_>, chain: &Chain<'_>, pressed: Time) {
        if let Some(epoch) = self.epoch
            && let Some((removal, accepted)) = chain.next_removal(epoch)
            && accepted + CLOCK_ERROR < pressed
        {
            let (sender, n) = (self.sender, self.stamp.n);
            let what = format_args!(
                "message {n} of {sender} is for epoch {epoch}, though sent at {pressed}, \
                 after the removal at epoch {removal} was seen at {accepted}"
            );
            scope.flag(Promise::Immediately, what);
        }
    }

    /// If it is the reply of a device that has just returned from the night.
    fn measure_reply(&self, scope: &mut Scope<'_>) {
        let (sender, at) = (self.sender, self.stamp.at);
        let saved = match self.outcome {
            Outcome::Acked(t) => t,
            Outcome::Unknown => Time::NEVER,
            Outcome::Moot(_) => return,
        };
        if scope
            .plan
            .workload()
            .waking(sender)
            .is_some_and(|it| (it.at, it.group) == (at, scope.id))
        {
            let offline = offline::of_device(scope.plan, sender, at..saved);
            scope.findings.measures.morning.reply.record(Wait::between(at + offline, saved));
        }
    }

    fn measure_availability(&self, scope: &mut Scope<'_>, seat: &Seat<'_>, pressed: Time) {
        let longest = scope.findings.measures.majority_stall;
        if let Outcome::Acked(answered) = self.outcome
            && Wait::between(pressed, answered) > longest
        {
            let wait = stall(scope, seat, pressed..answered);
            scope.findings.measures.majority_stall = wait.max(longest);
        }
    }

    fn measure(&self, scope: &mut Scope<'_>, pressed: Time) {
        let (at, measured) = (self.stamp.at, scope.measured(self.stamp.at));
        let measures = &mut scope.findings.measures;
        let counts = &mut measures.counts;
        let acked = matches!(self.outcome, Outcome::Acked(_));
        let digest = send_digest(self.sender, scope.id, self.stamp);
        counts.pressed += 1;
        counts.pressed_digest = counts.pressed_digest.wrapping_add(digest);
        counts.messages += u64::from(acked);
        if measured {
            counts.acknowledged += u64::from(acked);
            counts.moot += u64::from(matches!(self.outcome, Outcome::Moot(_)));
            measures.lateness.record(Wait::between(at, pressed));
        }
        if scope.plan.workload().link_of(self.sender).is_some() {
            return;
        }
        if measured {
            measures.hold(at, self.due);
        }

        let answered = match self.outcome {
            Outcome::Acked(t) => t,
            Outcome::Unknown => Time::NEVER,
            Outcome::Moot(_) => return,
        };
        let (faults, wait_ms) = (scope.setting.faults, Wait::between(self.due, answered).ms());
        let stalls = faults.iter().zip(&mut measures.stalls);
        for (fault, stall) in stalls.filter(|(_, stall)| stall.wait_ms < wait_ms) {
            let next = faults.iter().map(|next| next.at).find(|&next| next > fault.at);
            if (fault.at - Duration::from_secs(1)..next.unwrap_or(Time::NEVER)).contains(&at)
                && scope.plan.online(self.sender, at, answered.min(scope.plan.limit()))
            {
                *stall = Stall {
                    wait_ms,
                    sender: self.sender,
                    group: scope.id,
                    sent_s: self.due.as_secs(),
                    first_seen_s: self.first_seen.as_secs(),
                    steps: Vec::new(),
                };
            }
        }
    }
}
