//! Following a relay's advice to move, to another relay or to an edge.
//!
//! A device keeps no list of edges. Every search begins among the relays, and only a Referral leads
//! to an edge, so one that is dead or revoked is never dialled in vain. An edge might go on answering
//! after it is revoked, so a device returns to a relay now and then, whatever edges say.
//! See journal/decisions/relays-refer-devices-to-edges.md.

use hawser_protocol::EDGE_SUFFIX;
use hawser_protocol::wire::{Referral, Relay};

use super::route::Target;
use super::{Connection, Link, LinkId};
use crate::base::rng::DeviceRng;

/// No relay can make a device dial on its advice more often than this.
const REFERRAL_MS: u64 = 10_000;
/// A move holds up a user who is waiting by about this long.
const MOVE_COST_MS: u32 = 400;
/// A handshake for a move may take this long, which allows for a lost packet, and so many of the round
/// trips that the device has now.
const PATIENCE: (u64, u64) = (2000, 4);
/// The mean time that a device stays on edges before it goes back to a relay.
const EDGE_STAY_MS: u64 = 1_800_000;
/// If it has not moved this long after that, it drops the edge, which may be calling off its dials.
const LEAVING_MS: u64 = 60_000;

#[derive(Debug, Default)]
pub(super) struct Referrals {
    /// None is followed before this.
    staying_until_ms: u64,
    /// When to go back to a relay. It is set from the first edge's Ready until a relay's.
    leaves_edges_ms: Option<u64>,
}

impl Connection {
    /// The edge that has accepted the device.
    pub(crate) fn edge(&self) -> Option<&Relay> {
        self.current.as_ref().filter(|_| self.ready)?.to.edge.as_deref()
    }

    /// Whether a Challenge in this name is the link's own. Where any relay may answer, still no edge
    /// may pass for one. Drivers check only the first against the link's certificate, so a later one
    /// must have the same name: only edges send those, and an edge has the name that was dialled.
    pub(crate) fn may_answer(&self, link: LinkId, name: &str, any_relay: bool) -> bool {
        // A certificate is good for its name in any case, and with a final dot.
        let is_edge = name.trim_end_matches('.').to_ascii_lowercase().ends_with(EDGE_SUFFIX);
        self.link(link).is_some_and(|Link { to, .. }| match &to.edge {
            Some(edge) => name == edge.name,
            None if self.is_current(link) || is_edge => false,
            None => any_relay || name == self.federation.relays[to.via].name,
        })
    }

    /// What to make of a list of relays from the current link. An edge can only add last resorts, or it
    /// could choose the relay to which the device returns.
    pub(crate) fn believed(&self, listed: &[Relay]) -> Vec<Relay> {
        if self.edge().is_none() {
            return listed.into();
        }
        let kept = Vec::from_iter(self.federation.relays.iter().filter(|it| !it.retired).cloned());
        let is_new = |new: &&Relay| kept.iter().all(|it| it.address != new.address);
        let added = listed.iter().filter(is_new).map(|it| Relay { retired: true, ..it.clone() });
        kept.iter().cloned().chain(added).collect()
    }

    /// A link's relay names a better one. A device that is looking for a relay dials that one next.
    /// Any other dials it now, unless its user is waiting and would lose by the move.
    pub(crate) fn referred(&mut self, link: LinkId, referral: Referral, now_ms: u64) {
        let is_worthwhile = !self.keepalive.is_urgent() || referral.gain_ms >= MOVE_COST_MS;
        let gain_ms = referral.gain_ms;
        let Some(to) = self.target(link, referral, now_ms) else { return };
        if let Some(search) = &mut self.search {
            // A relay that turns the device away to an edge has vouched for that one afresh.
            let is_from_relay = self.dials.iter().any(|it| it.id == link && it.to.edge.is_none());
            self.referrals.leaves_edges_ms.take_if(|_| is_from_relay && self.current.is_none());
            return search.suggest(to);
        }
        let is_free = self.dials.is_empty() && self.referrals.staying_until_ms <= now_ms;
        let current = self.current.as_ref().filter(|it| self.ready && it.id == link);
        if is_worthwhile && is_free && current.is_some_and(|it| it.to != to) {
            self.referrals.staying_until_ms = now_ms + REFERRAL_MS;
            self.dial_referred(to, now_ms);
            self.limit_patience(gain_ms);
        }
    }

    /// The latest dial is for a move that should gain this much. A relay may not know how slow it is to
    /// reach, so the device stays if the handshake shows that. Edges are dialled and left for other reasons too.
    pub(super) fn limit_patience(&mut self, gain_ms: u32) {
        let round_trip_ms = self.round_trip_ms().max(self.keepalive.round_trip_ms());
        let patience_ms = PATIENCE.0 + PATIENCE.1 * (round_trip_ms + u64::from(gain_ms));
        let is_on_relay = self.own_relay().is_some();
        if let Some(dial) = self.dials.last_mut().filter(|it| is_on_relay && it.to.edge.is_none()) {
            dial.patience_ms = Some(patience_ms);
        }
    }

    fn target(&self, link: LinkId, referral: Referral, now_ms: u64) -> Option<Target> {
        let Some(edge) = referral.edge else {
            // A relay that has moved is also listed at its old address, as retired.
            let is_named = |it: &Relay| it.name == referral.relay && !it.retired;
            return self.federation.relays.iter().position(is_named).map(Target::from);
        };
        let from = &self.link(link)?.to;
        let is_welcome = edge.is_sound(self.federation.regions.len())
            && edge.name.ends_with(EDGE_SUFFIX)
            && !self.routes.is_edge_shunned(&edge.name, now_ms)
            && !(from.edge.is_some() && self.has_outstayed(now_ms));
        is_welcome.then(|| Target { via: from.via, edge: Some(edge.into()) })
    }

    pub(super) fn dial_referred(&mut self, to: Target, now_ms: u64) {
        self.dial(Some(to), now_ms);
        self.dials.last_mut().into_iter().for_each(|dial| dial.is_referred = true);
    }

    /// The current link has been accepted. Moving among edges does not put off the return to a relay.
    pub(super) fn limit_stay_on_edges(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        let earlier = self.referrals.leaves_edges_ms;
        let leaves_ms = || earlier.unwrap_or_else(|| now_ms + rng.around(EDGE_STAY_MS));
        self.referrals.leaves_edges_ms = self.edge().is_some().then(leaves_ms);
        self.homing_ms = self.homing_ms.into_iter().chain(self.referrals.leaves_edges_ms).min();
    }

    /// When the current link is dropped, if it leads to an edge.
    pub(super) fn edge_dropped_ms(&self) -> Option<u64> {
        self.current.as_ref()?.to.edge.as_ref()?;
        Some(self.referrals.leaves_edges_ms? + LEAVING_MS)
    }

    /// Does that, if it is due.
    pub(crate) fn drop_outstayed_edge(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        let is_due = self.edge_dropped_ms().is_some_and(|at_ms| at_ms <= now_ms);
        if let Some(link) = self.current.as_ref().filter(|_| is_due) {
            self.abandon(link.id, 0, rng, now_ms);
        }
    }

    pub(super) fn has_outstayed(&self, now_ms: u64) -> bool {
        self.referrals.leaves_edges_ms.is_some_and(|at_ms| at_ms <= now_ms)
    }

    /// The current link's relay, unless it leads to an edge.
    pub(super) fn own_relay(&self) -> Option<usize> {
        self.current.as_ref()?.to.relay()
    }

    fn link(&self, id: LinkId) -> Option<&Link> {
        self.current.iter().chain(&self.dials).find(|link| link.id == id)
    }
}
