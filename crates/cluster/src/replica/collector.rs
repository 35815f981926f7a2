//! How a distant region logs an entry before its leader does, so that a commit takes one round trip.
//!
//! An entry is *cleared* once a quorum has [confirmed](super::confirmation) it. That never expires,
//! and whoever knows of it may log the entry. So the leader [offers](super::offers) each
//! [reservation](super::reservations) to one node of the region, the *collector*, and the voters
//! *witness* to that node as they answer the leader. With a quorum, it passes the entry on.
//!
//! Until then the entry is only here, where nothing is served or written from. Neither an append nor
//! an acknowledgement clears it, as those name no content. An entry that is sent [ahead](super::ahead)
//! waits here too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use super::Replica;
use super::dissemination::REFERENCE_LIFETIME;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::membership::Membership;
use crate::offer::{Offer, OfferId};
use crate::payload::Payload;
use crate::promise::Prefix;

/// Beyond either limit the last offers are dropped, and the region asks the leader for them.
const MAX_BYTES: usize = 32 << 20;
const MAX_ENTRIES: usize = 4096;

/// One leader's offers to this replica, and their witnesses. Either may come first.
#[derive(Default)]
pub(super) struct Collector {
    held: BTreeMap<Prefix, Held>,
    bytes: usize,
}

struct Held {
    since: Instant,
    payload: Option<Payload>,
    /// The voters that the offer names, if this replica's log has them.
    voters: Option<Arc<Membership>>,
    witnesses: Vec<ReplicaId>,
    /// Whether the leader's word has come, before the entry.
    is_cleared: bool,
}

impl Collector {
    fn held(&mut self, prefix: Prefix, since: Instant) -> &mut Held {
        let new = || Held {
            since,
            payload: None,
            voters: None,
            witnesses: Vec::new(),
            is_cleared: false,
        };
        self.held.entry(prefix).or_insert_with(new)
    }

    /// Takes an offer, to which its leader is a witness. Returns the entry if that clears it.
    fn hold(
        &mut self,
        offer: Offer,
        voters: Option<Arc<Membership>>,
        now: Instant,
    ) -> Option<Payload> {
        let (OfferId { leader, prefix }, bytes) = (offer.id(), offer.payload.data.len());
        let held = self.held(prefix, now);
        let is_cleared = held.is_cleared;
        held.voters = voters;
        if held.payload.replace(offer.payload).is_none() {
            self.bytes += bytes;
        }
        if is_cleared { self.take(prefix) } else { self.witness(prefix, leader.id, now) }
    }

    /// Takes the leader's word, which may overtake an offer that comes by way of a forwarder.
    fn clear(&mut self, prefix: Prefix, now: Instant) -> Option<Payload> {
        let payload = self.take(prefix);
        if payload.is_none() {
            self.held(prefix, now).is_cleared = true;
            self.trim();
        }
        payload
    }

    /// Returns the entry if this witness clears it.
    fn witness(&mut self, prefix: Prefix, by: ReplicaId, now: Instant) -> Option<Payload> {
        let Held { voters, witnesses, .. } = self.held(prefix, now);
        if let Err(at) = witnesses.binary_search(&by) {
            witnesses.insert(at, by);
        }
        if voters.as_ref().is_some_and(|it| it.first_quorum(witnesses.iter().copied()).is_some()) {
            return self.take(prefix);
        }
        self.trim();
        None
    }

    fn trim(&mut self) {
        while (self.bytes > MAX_BYTES || self.held.len() > MAX_ENTRIES)
            && let Some((&last, _)) = self.held.last_key_value()
        {
            self.take(last);
        }
    }

    fn take(&mut self, prefix: Prefix) -> Option<Payload> {
        let payload = self.held.remove(&prefix)?.payload?;
        self.bytes -= payload.data.len();
        Some(payload)
    }

    /// Drops what was never cleared, and the witnesses that came too late to matter.
    pub(super) fn expire(&mut self, now: Instant) {
        let old = self.held.iter().filter(|(_, it)| now >= it.since + REFERENCE_LIFETIME);
        for prefix in Vec::from_iter(old.map(|(prefix, _)| *prefix)) {
            self.take(prefix);
        }
    }
}

impl Replica {
    pub(super) fn receive_offer(&mut self, from: NodeId, mut offer: Offer, context: &mut Context) {
        let id = offer.id();
        // The wait for a forwarder is timed, but not that for a quorum.
        let source = if offer.is_ahead() { from } else { context.config.id };
        if offer.is_ahead() {
            self.pass_ahead(&mut offer, context);
        }
        let known = self.log().memberships_from(self.applied);
        let voters = known.into_iter().find(|it| it.voters_checksum() == offer.voters).cloned();
        self.collect(id, source, context, |it, now| it.hold(offer, voters, now));
    }

    pub(super) fn receive_witness(&mut self, id: OfferId, by: ReplicaId, context: &mut Context) {
        if self.lacks(id) {
            self.collect(id, context.config.id, context, |it, now| it.witness(id.prefix, by, now));
        }
    }

    /// The leader has had its own quorum.
    pub(super) fn receive_clearance(&mut self, id: OfferId, context: &mut Context) {
        let is_lacked = self.lacks(id);
        self.collect(id, context.config.id, context, |it, now| match is_lacked {
            true => it.clear(id.prefix, now),
            false => it.take(id.prefix),
        });
    }

    fn lacks(&mut self, id: OfferId) -> bool {
        self.feed_from(id.leader).is_some_and(|it| it.0.reassembly.received(it.1) < id.prefix.index)
    }

    /// Passes on the entry that `change` clears, if any.
    fn collect(
        &mut self,
        id: OfferId,
        source: NodeId,
        context: &mut Context,
        change: impl FnOnce(&mut Collector, Instant) -> Option<Payload>,
    ) {
        let Some((feed, _)) = self.feed_from(id.leader) else { return };
        if let Some(payload) = change(&mut feed.collector, context.now) {
            feed.pass_on(source, payload, context.now, context);
        }
    }
}
