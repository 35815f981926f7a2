//! Answering a Lookup with all that was committed before it.
//!
//! This node may be behind, so it first makes a linearizable [read](hawser_cluster::Cluster::begin_read): of
//! one shard if that has the handle, and otherwise of all. A device takes the answer to a Lookup of nobody
//! to mean that it has been offered all its groups.
//!
//! A device does not take one node's word for the answer. So the node passes the Lookup to all the
//! others, each of which makes a read of its own, and then has a worker sign its answer. The Lookup that
//! goes with a Claim needs neither step, as it reaches every node through the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hawser_cluster::{ShardId, Urgency};
use hawser_protocol::wire::{Attestation, Lookup, Request};
use hawser_protocol::{AccountId, UnsignedAttestation};
use hawser_sequencer::Origin;

use super::Node;
use super::deferred::{Deferred, Stage};
use super::job::{Asker, Job, Work};
use crate::overload::Overload;

/// The least time between two reads of all shards. Lookups that come meanwhile share the next.
const REST: Duration = Duration::from_millis(100);
/// A node begins one prompt read of a shard this often, and so many at once. The rest are lazy.
const PROMPT_INTERVAL: Duration = Duration::from_millis(50);
const PROMPT_BURST: u32 = 50;
/// The most Lookups that wait for the logs, and the most that wait for a signature.
const WAITING: usize = 4096;
/// The most signatures in one job.
const SIGNATURES: usize = 32;

#[derive(Default)]
pub(super) struct Lookups {
    /// Those whose reads have yet to begin, by their shard if they need only one.
    next: BTreeMap<Option<u16>, Vec<(Asker, Lookup)>>,
    reads: BTreeMap<u64, Read>,
    /// It starts at random, so no other process has used it.
    last_id: u64,
    /// The reads that are over, but for a snapshot that is being installed.
    ended: Vec<Read>,
    /// When all shards may next be read.
    rest_until: Option<Instant>,
    /// When the token bucket for prompt reads will be full.
    prompt_from: Option<Instant>,
    unsigned: Vec<(Asker, UnsignedAttestation)>,
    reading: Quota,
    signing: Quota,
}

struct Read {
    shard: Option<u16>,
    unread: BTreeSet<u16>,
    lookups: Vec<(Asker, Lookup)>,
}

/// Places, of which a person may have fewer than are free.
#[derive(Default)]
struct Quota {
    held: BTreeMap<Option<AccountId>, usize>,
    total: usize,
}

impl Quota {
    fn take(&mut self, person: Option<AccountId>) -> bool {
        let has_room = self.held.get(&person).copied().unwrap_or(0) < WAITING - self.total;
        if has_room {
            *self.held.entry(person).or_default() += 1;
            self.total += 1;
        }
        has_room
    }

    fn give_back(&mut self, person: Option<AccountId>) {
        self.total -= 1;
        if let Some(held @ 2..) = self.held.remove(&person) {
            self.held.insert(person, held - 1);
        }
    }
}

impl Lookups {
    pub(super) fn new(seed: u64) -> Self {
        Self { last_id: seed, ..Self::default() }
    }

    /// When all shards are next to be read, if that is wanted.
    pub(super) fn deadline(&self) -> Option<Instant> {
        self.rest_until.filter(|_| self.next.contains_key(&None))
    }

    pub(super) fn note_readable(&mut self, shard: u16, id: u64) {
        if self
            .reads
            .get_mut(&id)
            .is_some_and(|it| it.unread.remove(&shard) && it.unread.is_empty())
        {
            self.ended.extend(self.reads.remove(&id));
        }
    }

    /// Every node makes the read for a Lookup that is attested, which for all shards is too dear to hurry.
    fn urgency(&mut self, read: &Read, now: Instant) -> Urgency {
        let is_dear =
            read.shard.is_none() && read.lookups.iter().all(|(_, it)| it.wants_attestations());
        let from = self.prompt_from.map_or(now, |it| it.max(now));
        if is_dear || from >= now + PROMPT_BURST * PROMPT_INTERVAL {
            return Urgency::Lazy;
        }
        self.prompt_from = Some(from + read.unread.len() as u32 * PROMPT_INTERVAL);
        Urgency::Prompt
    }
}

impl Node {
    /// A search promises nothing of what is recent, so it does not wait.
    pub(super) fn look_up(&mut self, origin: Origin, lookup: Lookup) {
        if !lookup.is_linearizable() {
            return self.answer_lookup(origin, lookup, None);
        }
        let person = self.sequencer.person(origin.device);
        if self.lookups.reading.take(person) {
            self.ask_for_attestations(origin, &lookup);
            let shard = self.sequencer.shard_to_read(&lookup);
            self.lookups.next.entry(shard).or_default().push(((origin, person), lookup));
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

    /// If only one `shard` has been read, the node attests no list of another's.
    pub(super) fn answer_lookup(&mut self, origin: Origin, lookup: Lookup, shard: Option<u16>) {
        let person = self.sequencer.person(origin.device);
        let lookup = self.sequencer.expand(origin.device, lookup);
        if let Some(unsigned) = self.sequencer.draft_attestation(&lookup, shard)
            && self.lookups.signing.take(person)
        {
            self.lookups.unsigned.push(((origin, person), unsigned));
        }
        if self.is_local(origin) {
            self.sequencer.handle_request(self.now, origin, lookup.into());
            self.drain_sequencer();
        }
    }

    pub(super) fn send_attestations(&mut self, signed: Vec<(Asker, Attestation)>) {
        for ((origin, person), attestation) in signed {
            self.lookups.signing.give_back(person);
            self.notify(origin, attestation.into());
        }
    }

    /// Begins the reads and the jobs that this round's Lookups need.
    pub(super) fn advance_lookups(&mut self) {
        let (lookups, now) = (&mut self.lookups, self.now.instant);
        let is_rested = lookups.rest_until.is_none_or(|until| until <= now);
        let due = lookups.next.extract_if(.., |shard, _| shard.is_some() || is_rested);
        for (shard, waiting) in Vec::from_iter(due) {
            let shards = shard.map_or(0..self.settings.layout.shards(), |it| it..it + 1);
            let read = Read { shard, unread: shards.clone().collect(), lookups: waiting };
            let (id, urgency) = (lookups.last_id.wrapping_add(1), lookups.urgency(&read, now));
            shards.for_each(|shard| self.cluster.begin_read(ShardId(shard), id, urgency));
            lookups.reads.insert(id, read);
            lookups.last_id = id;
            if shard.is_none() {
                lookups.rest_until = Some(now + REST);
            }
        }
        while !lookups.unsigned.is_empty() {
            let batch = lookups.unsigned.drain(..lookups.unsigned.len().min(SIGNATURES)).collect();
            self.jobs.push_back(Job(Work::Sign(self.settings.keys.key.clone(), batch)));
        }
    }

    /// Has the Lookups whose reads are over wait their turn for an answer.
    pub(super) fn release_lookups(&mut self) {
        if self.lookups.ended.is_empty() || self.is_restoring() {
            return;
        }
        for Read { shard, lookups, .. } in std::mem::take(&mut self.lookups.ended) {
            for ((origin, person), lookup) in lookups {
                self.lookups.reading.give_back(person);
                self.defer_answer(origin, lookup, shard);
            }
        }
    }

    pub(super) fn defer_answer(&mut self, origin: Origin, lookup: Lookup, shard: Option<u16>) {
        self.defer(Deferred { origin, request: lookup.into(), stage: Stage::Read(shard) });
    }
}
