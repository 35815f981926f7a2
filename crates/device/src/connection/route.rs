//! Which relay to dial next.
//!
//! The device's own region comes first, then each other region, then its own again; a relay that
//! failed lately comes after all that did not, and a retired one after all that are in service.
//! A region with two silent relays has probably failed whole, so it comes after the others.
//! Once all have been tried they come round again in the same order, so none is long passed over.
//!
//! The list of those in service may be false and long, so a search that goes on gives every few
//! dials to a retired relay that it has not tried.

use hawser_protocol::wire::Relay;

use crate::base::rng::DeviceRng;

/// How long a failure counts against a relay.
const SHUN_MS: u64 = 30_000;
/// How long a relay's silence counts against its region, unless one of that region's speaks.
const SILENCE_MS: u64 = 120_000;
/// An untried retired relay comes first after this many dials in a row to relays in service.
const IN_SERVICE_RUN: usize = 4;

/// What a link leads to.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Target {
    /// An index into the federation's relays: the relay itself, or the one that led to the edge.
    pub(super) via: usize,
    pub(super) edge: Option<Box<Relay>>,
}

impl From<usize> for Target {
    fn from(relay: usize) -> Self {
        Self { via: relay, edge: None }
    }
}

impl Target {
    /// Its index, unless it is an edge.
    pub(super) fn relay(&self) -> Option<usize> {
        self.edge.is_none().then_some(self.via)
    }

    pub(super) fn server<'a>(&'a self, relays: &'a [Relay]) -> &'a Relay {
        self.edge.as_deref().unwrap_or(&relays[self.via])
    }
}

/// A device's opinion of the relays.
#[derive(Debug)]
pub(super) struct Routes {
    home: u32,
    /// Relays that failed, and when.
    failed: Vec<(usize, u64)>,
    /// The last edge to fail, and when.
    failed_edge: Option<(String, u64)>,
    /// Relays that had not answered when another was dialled, and when that was.
    silent: Vec<(usize, u64)>,
}

impl Routes {
    pub(super) fn new(home: u32) -> Self {
        Self { home, failed: Vec::new(), failed_edge: None, silent: Vec::new() }
    }

    pub(super) fn home(&self) -> u32 {
        self.home
    }

    pub(super) fn is_home(&self, relay: &Relay) -> bool {
        relay.region == self.home && !relay.retired
    }

    pub(super) fn shun(&mut self, target: &Target, now_ms: u64) {
        if let Some(edge) = &target.edge {
            return self.failed_edge = Some((edge.name.clone(), now_ms));
        }
        let relay = target.via;
        self.failed.retain(|&(other, at_ms)| other != relay && now_ms < at_ms + SHUN_MS);
        self.failed.push((relay, now_ms));
    }

    pub(super) fn note_silent(&mut self, relay: usize, now_ms: u64) {
        self.silent.retain(|&(other, at_ms)| other != relay && now_ms < at_ms + SILENCE_MS);
        self.silent.push((relay, now_ms));
    }

    /// A relay has spoken, so its region has not failed whole.
    pub(super) fn note_alive(&mut self, relays: &[Relay], relay: usize) {
        self.silent.retain(|&(other, _)| relays[other].region != relays[relay].region);
    }

    fn is_doubted(&self, relays: &[Relay], region: u32, now_ms: u64) -> bool {
        let recent = self.silent.iter().filter(|(_, at_ms)| now_ms < at_ms + SILENCE_MS);
        recent.filter(|(relay, _)| relays[*relay].region == region).count() > 1
    }

    /// The relay has accepted the device, so its earlier failure no longer counts.
    pub(super) fn clear_failure(&mut self, relay: usize) {
        self.failed.retain(|&(other, _)| other != relay);
    }

    pub(super) fn is_shunned(&self, relay: usize, now_ms: u64) -> bool {
        self.failed.iter().any(|&(other, at_ms)| other == relay && now_ms < at_ms + SHUN_MS)
    }

    pub(super) fn is_edge_shunned(&self, name: &str, now_ms: u64) -> bool {
        self.failed_edge.as_ref().is_some_and(|(it, at_ms)| it == name && now_ms < at_ms + SHUN_MS)
    }

    /// The best of `candidates`, given the relays that this search has `tried`.
    pub(super) fn choose(
        &self,
        relays: &[Relay],
        candidates: impl Iterator<Item = usize>,
        tried: &[usize],
        rng: &mut DeviceRng,
        now_ms: u64,
    ) -> Option<usize> {
        let run = tried.iter().rev().take_while(|&&other| !relays[other].retired).count();
        let wants_retired = run >= IN_SERVICE_RUN;
        candidates.min_by_key(|&index| {
            let relay = &relays[index];
            let in_region = tried.iter().filter(|&&other| relays[other].region == relay.region);
            // Home gets two tries before the first abroad: one failure is only a node's.
            let rank = 2 * in_region.count() + if self.is_home(relay) { 0 } else { 3 };
            let last_try = tried.iter().rposition(|&other| other == index);
            let is_put_back = relay.retired != wants_retired;
            let is_doubted = self.is_doubted(relays, relay.region, now_ms);
            (last_try, self.is_shunned(index, now_ms), is_put_back, is_doubted, rank, rng.number())
        })
    }
}
