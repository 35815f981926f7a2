//! Which relay an edge dials next, and for how long.
//!
//! Its own region comes first. But a region whose relays are silent one after another has probably failed
//! whole, and trying them all would take longer than the edge's devices wait.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_protocol::wire::Relay;

/// How long a relay has to say that it is serving. It doubles with each round of the relays, so often.
const DIAL: (Duration, u32) = (Duration::from_millis(500), 3);
/// One of another region has this many times as long, as a dial takes three round trips.
const ABROAD: u32 = 3;
/// A region is put behind the others each time that so many of its relays have been silent.
const SILENCES: u32 = 3;

#[derive(Debug)]
pub(super) struct Search {
    home: u32,
    /// Best first.
    pub(super) relays: Vec<String>,
    /// As far as relays have told of them. Any other is taken to be at home.
    regions: BTreeMap<String, u32>,
    /// The relay that was last dialled.
    pub(super) last: Option<String>,
    /// How many dials there have been since a relay was last taken, and those of this round.
    pub(super) dials: usize,
    tried: Vec<String>,
    /// How many relays of each region have been silent since then.
    silences: BTreeMap<u32, u32>,
}

impl Search {
    pub(super) fn new(home: u32, relays: Vec<String>) -> Self {
        let (regions, last, dials, tried, silences) = Default::default();
        Self { home, relays, regions, last, dials, tried, silences }
    }

    pub(super) fn learn_regions(&mut self, listed: &[Relay]) {
        self.regions = listed.iter().map(|it| (it.name.clone(), it.region)).collect();
    }

    /// The last relay has taken the edge. It is the last to be tried when it fails.
    pub(super) fn end(&mut self) {
        (self.dials, self.tried, self.silences) = Default::default();
    }

    /// The last relay has said nothing for too long.
    pub(super) fn note_silence(&mut self) {
        let region = self.last.as_ref().map_or(self.home, |it| self.region(it));
        *self.silences.entry(region).or_default() += 1;
    }

    /// Whether every relay has just had its turn.
    pub(super) fn has_ended_round(&self) -> bool {
        self.dials > 0 && self.dials.is_multiple_of(self.relays.len())
    }

    /// Among equals it is the one after the last, so that two sick relays cannot keep an edge between them.
    pub(super) fn choose(&mut self) -> Option<String> {
        if self.relays.iter().all(|it| self.tried.contains(it)) {
            self.tried.clear();
        }
        let last = self.relays.iter().position(|it| Some(it) == self.last.as_ref());
        let (earlier, later) = self.relays.split_at(last.map_or(0, |it| it + 1));
        let untried = later.iter().chain(earlier).filter(|it| !self.tried.contains(it));
        let rank = |name: &&String| {
            let region = self.region(name);
            let silences = self.silences.get(&region).map_or(0, |it| it / SILENCES);
            (Some(*name) == self.last.as_ref(), silences, region != self.home)
        };
        untried.min_by_key(rank).cloned()
    }

    /// Notes a dial, and returns how long it may take.
    pub(super) fn dial(&mut self, relay: &str) -> Duration {
        let doublings = DIAL.1.min((self.dials / self.relays.len()) as u32);
        let least = if self.region(relay) == self.home { 1 } else { ABROAD };
        self.tried.push(relay.into());
        (self.last, self.dials) = (Some(relay.into()), self.dials + 1);
        DIAL.0 * least.max(1 << doublings)
    }

    fn region(&self, relay: &str) -> u32 {
        self.regions.get(relay).copied().unwrap_or(self.home)
    }
}
