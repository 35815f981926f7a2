//! The messages that wait for room in a shard's log.
//!
//! People take turns by bytes, in self-clocked fair queueing (Golestani, 1994), and a person's flows
//! in rotation. A *flow* is one device's messages to one group, which the gate takes only in order.
//! A repeat takes the place of its original. When memory is short, whoever has most loses their
//! latest messages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use hawser_protocol::wire::{Queued, Request, Subject};
use hawser_protocol::{About, AccountId, DeviceId, GroupId};
use hawser_sequencer::Origin;

use crate::queue_quota::footprint;

/// What a message weighs besides its contents.
const POST_BYTES: usize = 256;
/// A turn takes up to this much of one flow, as a run of messages shares each write to its readers.
const TURN_BYTES: usize = 6 << 10;
/// A sender is told to wait twice as long as it has already, within these bounds. It repeats its
/// messages then, in case the leader has failed.
const PATIENCE: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(8)];

#[derive(Debug, Clone, Copy)]
pub(in crate::node) struct QueueLimits {
    /// The weight of all the messages, unless there is only one.
    pub(in crate::node) bytes: usize,
    /// The messages of one flow.
    pub(in crate::node) flow_messages: usize,
}

/// What a sender must be told.
#[derive(Debug, PartialEq)]
pub(in crate::node) enum Verdict {
    Queued(Queued),
    /// None of the flow is kept, from this message on.
    Refused(About),
}

type FlowId = (DeviceId, GroupId);
/// A virtual time in bytes, and a serial number to break ties.
type Place = (u64, u64);

struct Waiting {
    sequence: u64,
    request: Request,
    bytes: usize,
    /// When it came, until its sender has been told that it waits.
    untold_since: Option<Instant>,
}

struct Flow {
    origin: Origin,
    since: Instant,
    /// In order of sequence. It is never empty.
    posts: VecDeque<Waiting>,
    /// Whether one has been dropped, so that later ones would be out of order.
    is_cut: bool,
    owner: AccountId,
}

struct Person {
    place: Place,
    /// What is left of the bytes that `place` pays for.
    paid: usize,
    bytes: usize,
    /// The next to be served first. It is never empty.
    flows: VecDeque<FlowId>,
}

#[derive(Default)]
struct Turns {
    clock: u64,
    serial: u64,
    order: BTreeMap<Place, AccountId>,
}

#[derive(Default)]
pub(in crate::node) struct PostQueue {
    flows: BTreeMap<FlowId, Flow>,
    people: BTreeMap<AccountId, Person>,
    turns: Turns,
    by_bytes: BTreeSet<(usize, AccountId)>,
    bytes: usize,
    verdicts: VecDeque<(Origin, Verdict)>,
}

impl Turns {
    fn book(&mut self, person: AccountId, bytes: usize) -> Place {
        self.serial += 1;
        let place = (self.clock + bytes as u64, self.serial);
        self.order.insert(place, person);
        place
    }
}

impl Flow {
    /// The weight of the messages that its next turn would take.
    fn turn_bytes(&self) -> usize {
        let totals = self.posts.iter().scan(0, |total, post| {
            *total += post.bytes;
            Some(*total)
        });
        totals.take_while(|total| *total <= TURN_BYTES).last().unwrap_or(self.posts[0].bytes)
    }

    fn tell(&mut self, group: GroupId, now: Instant) -> (Origin, Verdict) {
        self.posts.iter_mut().for_each(|post| post.untold_since = None);
        let sequence = self.posts.back().map_or(0, |post| post.sequence);
        let wait = (2 * now.saturating_duration_since(self.since)).clamp(PATIENCE[0], PATIENCE[1]);
        let repeat_after_ms = wait.as_millis() as u32;
        (self.origin, Verdict::Queued(Queued { group, sequence, repeat_after_ms }))
    }
}

impl PostQueue {
    pub(in crate::node) fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// How many messages wait. It visits every flow.
    pub(in crate::node) fn count(&self) -> usize {
        self.flows.values().map(|flow| flow.posts.len()).sum()
    }

    /// Takes a Post or a DatedPost.
    pub(in crate::node) fn push(
        &mut self,
        now: Instant,
        (owner, origin): (AccountId, Origin),
        (About { group, number: sequence, .. }, request): (About, Request),
        limits: QueueLimits,
    ) {
        let (id, bytes) = ((origin.device, group), POST_BYTES + footprint(&request));
        let flow = self.flows.entry(id).or_insert_with(|| {
            let person = self.people.entry(owner).or_insert_with(|| {
                let place = self.turns.book(owner, bytes);
                Person { place, paid: bytes, bytes: 0, flows: VecDeque::with_capacity(1) }
            });
            person.flows.push_back(id);
            Flow { origin, since: now, posts: VecDeque::with_capacity(1), is_cut: false, owner }
        });
        flow.origin = origin;
        let post = Waiting { sequence, request, bytes, untold_since: Some(now) };
        let replaced = match flow.posts.binary_search_by_key(&sequence, |it| it.sequence) {
            // It may have been encrypted again, for a later epoch.
            Ok(index) => std::mem::replace(&mut flow.posts[index], post).bytes,
            Err(index) if index == flow.posts.len() && flow.is_cut => return,
            Err(index) => {
                flow.posts.insert(index, post);
                0
            }
        };
        let (owner, is_too_long) = (flow.owner, flow.posts.len() > limits.flow_messages);
        self.reweigh(owner, bytes, replaced);
        if is_too_long {
            self.cut(now, id, limits.flow_messages);
        }
        while self.bytes > limits.bytes.max(bytes)
            && let Some((_, heaviest)) = self.by_bytes.last()
        {
            // Those who came earlier keep their places against a newcomer with no more.
            let own_bytes = self.people.get(&owner).map_or(0, |it| it.bytes);
            let loser = if own_bytes >= self.people[heaviest].bytes { &owner } else { heaviest };
            let id = *self.people[loser].flows.back().expect("a person waits for some flow");
            self.cut(now, id, self.flows[&id].posts.len() / 2);
        }
    }

    /// The message whose turn it is.
    pub(in crate::node) fn pop(&mut self) -> Option<(Origin, Request)> {
        loop {
            let (place, owner) = self.turns.order.pop_first()?;
            self.turns.clock = place.0;
            let person = self.people.get_mut(&owner).expect("only those who wait have a turn");
            let id = person.flows[0];
            let flow = self.flows.get_mut(&id).expect("a person's flows exist");
            // The message is larger than the one that was booked, if it has taken that one's place.
            let unpaid = flow.posts[0].bytes.saturating_sub(person.paid);
            if unpaid > 0 {
                (person.place, person.paid) = (self.turns.book(owner, unpaid), flow.posts[0].bytes);
                continue;
            }
            let (origin, post) = (flow.origin, flow.posts.pop_front().expect("no flow is empty"));
            person.paid -= post.bytes;
            if flow.posts.front().is_some_and(|next| next.bytes <= person.paid) {
                self.turns.order.insert(place, owner);
            } else {
                person.flows.rotate_left(1);
                if flow.posts.is_empty() {
                    self.flows.remove(&id);
                    person.flows.pop_back();
                }
                if let Some(next) = person.flows.front() {
                    person.paid = self.flows[next].turn_bytes();
                    person.place = self.turns.book(owner, person.paid);
                }
            }
            self.reweigh(owner, 0, post.bytes);
            return Some((origin, post.request));
        }
    }

    /// Has the senders told whose messages have waited for `timeout`.
    pub(in crate::node) fn review(&mut self, now: Instant, timeout: Duration) {
        let is_due = |post: &Waiting| post.untold_since.is_some_and(|it| it + timeout <= now);
        for ((_, group), flow) in &mut self.flows {
            if flow.posts.iter().any(is_due) {
                self.verdicts.push_back(flow.tell(*group, now));
            }
        }
    }

    /// The next thing to tell a sender. Drain it after [`Self::push`] and [`Self::review`].
    pub(in crate::node) fn poll_verdict(&mut self) -> Option<(Origin, Verdict)> {
        self.verdicts.pop_front()
    }

    /// Drops every message, and returns their senders.
    pub(in crate::node) fn into_senders(self) -> Vec<Origin> {
        let mut senders = Vec::from_iter(self.flows.into_values().map(|flow| flow.origin));
        senders.dedup();
        senders
    }

    /// Keeps only so many of a flow's messages. If that is none, it must be its owner's last flow.
    fn cut(&mut self, now: Instant, id: FlowId, kept: usize) {
        let ((_, group), flow) = (id, self.flows.get_mut(&id).expect("the flow exists"));
        let (owner, number) = (flow.owner, flow.posts[kept].sequence);
        let bytes = flow.posts.drain(kept..).map(|post| post.bytes).sum();
        if kept > 0 {
            flow.is_cut = true;
            self.verdicts.push_back(flow.tell(group, now));
        } else {
            let about = About { subject: Subject::Post, group, number };
            self.verdicts.push_back((flow.origin, Verdict::Refused(about)));
            self.flows.remove(&id);
            self.people.get_mut(&owner).expect("a flow's owner waits").flows.pop_back();
        }
        self.reweigh(owner, 0, bytes);
    }

    /// Notes what a person has gained and lost, and forgets one who has nothing left.
    fn reweigh(&mut self, owner: AccountId, gained: usize, lost: usize) {
        let person = self.people.get_mut(&owner).expect("a flow's owner waits");
        self.by_bytes.remove(&(person.bytes, owner));
        person.bytes = person.bytes + gained - lost;
        self.bytes = self.bytes + gained - lost;
        if person.flows.is_empty() {
            self.turns.order.remove(&person.place);
            self.people.remove(&owner);
        } else {
            self.by_bytes.insert((person.bytes, owner));
        }
    }
}

#[cfg(test)]
mod tests;
