//! Answering a Lookup of a person with every device whose enrolment was confirmed before it.
//!
//! This node may be behind in any shard, and a device takes the answer to mean that it has been
//! offered all its groups too. So the node has a number of its own put in every log, and answers
//! once it has applied them all. Lookups that come meanwhile
//! share the next round, which bounds what they can add to the logs.
//!
//! A device does not take one node's word for the answer. So the node passes the Lookup to all the
//! others, each of which waits for a round of its own, and then sends the device its signature.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hawser_protocol::AccountId;
use hawser_protocol::wire::{Lookup, Request};
use hawser_sequencer::Origin;

use super::datagram::Datagram;
use super::{Deferred, Node};
use crate::overload::Overload;

/// The least time between rounds, and the wait before a mark is asked for again.
const REST: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(500);
/// The most Lookups that wait for the next round. A person may have fewer than there are places free.
const WAITING: usize = 4096;

pub(super) struct Lookups {
    /// The present round's number. It starts at random, so no other process has used it.
    mark: u64,
    /// The shards in which that has yet to be applied, and the Lookups that wait for it.
    unmarked: BTreeSet<u16>,
    round: Vec<(Origin, Lookup)>,
    next: Vec<(Origin, Lookup)>,
    /// How many of `next` each person has.
    askers: BTreeMap<Option<AccountId>, usize>,
    asked: Option<Instant>,
}

impl Lookups {
    pub(super) fn new(seed: u64) -> Self {
        let (unmarked, round, next, askers) = Default::default();
        Self { mark: seed, unmarked, round, next, askers, asked: None }
    }

    /// When marks are next to be asked for, if any are wanted.
    pub(super) fn deadline(&self, now: Instant) -> Option<Instant> {
        let wait = if self.round.is_empty() { self.next.first().map(|_| REST)? } else { RETRY };
        Some(self.asked.map_or(now, |asked| asked + wait))
    }
}

impl Node {
    /// A search by prefix promises nothing of what is recent, so it does not wait.
    pub(super) fn look_up(&mut self, origin: Origin, lookup: Lookup) {
        if !lookup.is_linearizable() {
            return self.answer_lookup(origin, lookup);
        }
        let own = self.lookups.askers.entry(self.sequencer.person(origin.device)).or_default();
        if *own < WAITING - self.lookups.next.len() {
            *own += 1;
            self.ask_for_attestations(origin, &lookup);
            self.lookups.next.push((origin, lookup));
        } else {
            self.turn_away(origin, Request::from(lookup).about(), Overload::Lookups);
        }
    }

    fn ask_for_attestations(&mut self, origin: Origin, lookup: &Lookup) {
        if !(lookup.wants_attestations() && self.is_local(origin)) {
            return;
        }
        let peers = self.cluster.members().map(|it| it.id);
        for peer in
            Vec::from_iter(peers.filter(|it| *it != self.cluster.id() && self.cluster.is_live(*it)))
        {
            // The device asks again if too few answer.
            _ = self.pass_on(peer, origin, lookup.clone().into());
        }
    }

    pub(super) fn answer_lookup(&mut self, origin: Origin, lookup: Lookup) {
        if let Some(attestation) = self.sequencer.attest(&lookup) {
            self.notify(origin, attestation.into());
        }
        if self.is_local(origin) {
            self.sequencer.handle_request(self.now, origin, lookup.into());
            self.drain_sequencer();
        }
    }

    /// Begins a round, or asks again for the marks that have not come, if it is time.
    pub(super) fn ask_for_marks(&mut self) {
        let (lookups, now) = (&mut self.lookups, self.now.instant);
        if lookups.deadline(now).is_none_or(|due| now < due) {
            return;
        }
        if lookups.round.is_empty() {
            lookups.mark = lookups.mark.wrapping_add(1);
            lookups.unmarked = (0..self.settings.layout.shards()).collect();
            lookups.round = std::mem::take(&mut lookups.next);
            lookups.askers.clear();
        }
        lookups.asked = Some(now);
        let mark = lookups.mark;
        for shard in lookups.unmarked.clone() {
            match self.shards[usize::from(shard)].leader {
                Some(leader) if leader == self.cluster.id() => self.log_mark(shard, mark),
                Some(leader) => _ = self.send(leader, Datagram::Mark { shard, mark }),
                None => {}
            }
        }
    }

    pub(super) fn mark_applied(&mut self, shard: u16, mark: &[u8]) {
        let lookups = &mut self.lookups;
        if mark == lookups.mark.to_be_bytes()
            && lookups.unmarked.remove(&shard)
            && lookups.unmarked.is_empty()
        {
            for (origin, lookup) in std::mem::take(&mut lookups.round) {
                self.defer(admitted(origin, lookup));
            }
        }
    }
}

fn admitted(origin: Origin, lookup: Lookup) -> Deferred {
    Deferred { origin, request: lookup.into(), is_admitted: true }
}
