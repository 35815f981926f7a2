//! When to dial next, while looking for a relay.

use super::route::Target;

/// How many dials, at least, follow each other at a steady pace before the search backs off.
const BRISK_DIALS: usize = 6;
/// The head start of each dial while the user waits, and while nobody does. An idle device is
/// slow to race so that a crowd arriving at once does not multiply its own handshakes.
const URGENT_GAP_MS: u64 = 300;
const IDLE_GAP_MS: u64 = 1500;
const MOST_DOUBLINGS: usize = 4;
/// The longest head start of a dial that meets only silence. It has probably cost no relay anything.
const SILENT_GAP_MS: u64 = 8000;
/// The longest wait after a dial that found no relay running, or this fraction of the search.
const CLOSED_GAP_MS: u64 = 12_000;
const CLOSED_FRACTION: u64 = 5;
/// Retired relays make each round of dials longer, so with any of those the wait grows more slowly.
const CLOSED_FRACTION_WITH_RETIRED: u64 = 10;
/// How much longer than its last relay's the round trip to another may be.
const FARTHER_MS: u64 = 200;
/// The most dials at once, while the user waits and while nobody does.
const URGENT_DIALS: usize = 5;
const IDLE_DIALS: usize = 2;
/// The same once seven relays in a row have been silent. With a minority lost, under one device in a
/// hundred meets that, and those set the length of the stall.
const UNLUCKY_DIALS: usize = 10;
/// However many dials were refused, the gap is no more than this fraction of the time spent
/// searching, so that a short outage is not followed by a long wait.
const URGENT_FRACTION: u64 = 8;
const IDLE_FRACTION: u64 = 3;
/// A device that has not dialled for this long has been asleep, and the outage may be long over.
const ASLEEP_MS: u64 = 60_000;
/// This many dials are remembered in choosing the next. With fewer than a list can hold, some relay
/// in service would always look untried, and no retired one would be reached.
const REMEMBERED: usize = hawser_protocol::limits::RELAYS;
/// Relays choose no dial after this many, so that false ones cannot keep a device among themselves.
const SUGGESTED_DIALS: usize = 8;

/// What the pace of a search depends on, besides its own past.
#[derive(Debug, Clone, Copy)]
pub(super) struct Conditions {
    /// Whether the user is waiting.
    pub(super) urgent: bool,
    pub(super) relays: usize,
    /// The round trip to the last relay that answered.
    pub(super) round_trip_ms: u64,
    /// Whether the latest dial has neither failed nor been answered.
    pub(super) pending: bool,
    /// Whether relays had been prompt until this search.
    pub(super) calm: bool,
    /// Whether the latest dial was to a retired relay, though others are in service.
    pub(super) long_shot: bool,
    pub(super) has_retired: bool,
}

/// A run of dials, each racing those before it, that ends when a relay accepts the device.
#[derive(Debug, Default)]
pub(super) struct Search {
    /// The relays dialled, or found silent. An edge counts as the relay that led to it.
    pub(super) tried: Vec<usize>,
    /// When the first dial began, and how long after it the last did.
    began_ms: Option<u64>,
    searched_ms: u64,
    /// When the last dial began. `None` if the next need not wait for it.
    dialled_ms: Option<u64>,
    /// How many dials there have been since a relay was last found alive.
    unanswered: Option<usize>,
    /// Stretches the gap after the last dial, in hundredths.
    stretch: u64,
    /// An idle device waits until this time, so that a relay's devices do not return as one.
    idle_until_ms: u64,
    /// An overloaded cluster has asked for no dial before this time.
    barred_until_ms: u64,
    /// The relay or edge that another has named for the next dial.
    suggestion: Option<Target>,
}

impl Search {
    pub(super) fn starting_by(idle_until_ms: u64) -> Self {
        Self { idle_until_ms, ..Self::default() }
    }

    pub(super) fn most_dials(&self, conditions: Conditions) -> usize {
        match conditions.urgent {
            true if self.tried.len() > BRISK_DIALS && self.are_many_lost(conditions) => {
                UNLUCKY_DIALS
            }
            true => URGENT_DIALS,
            false => IDLE_DIALS,
        }
    }

    /// Refusals or earlier alarms would have shown a cluster that is only busy.
    fn are_many_lost(&self, Conditions { calm, relays, .. }: Conditions) -> bool {
        let is_minority = (3..=BRISK_DIALS.max(relays / 2)).contains(&self.tried.len());
        calm && self.unanswered.is_none() && is_minority
    }

    /// The least gap at which a dial to a distant relay can finish before others crowd it out.
    fn least_gap_ms(&self, conditions: Conditions) -> u64 {
        let handshake_ms = 3 * (conditions.round_trip_ms + FARTHER_MS);
        (handshake_ms / (self.most_dials(conditions) as u64 - 1)).min(URGENT_GAP_MS)
    }

    pub(super) fn next_dial_ms(&self, conditions: Conditions) -> u64 {
        let Conditions { urgent, relays, pending, .. } = conditions;
        let (gap_ms, fraction, start_ms) = match urgent {
            true => (URGENT_GAP_MS, URGENT_FRACTION, 0),
            false => (IDLE_GAP_MS, IDLE_FRACTION, self.idle_until_ms),
        };
        // Almost half of a large cluster may be silent, and a run of bad luck there is no outage.
        let extra = self.tried.len().saturating_sub(BRISK_DIALS.max(relays / 2));
        let doublings = (extra / (relays / 8).max(1)).min(MOST_DOUBLINGS);
        // Backing off spares the living. While some are, the dead between them are passed briskly.
        let passing = self.unanswered.is_some_and(|dials| (1..2 * relays).contains(&dials));
        let doublings = if passing || conditions.long_shot { 0 } else { doublings };
        let gap_ms = match (self.searched_ms / fraction).clamp(gap_ms, gap_ms << doublings) {
            // A suggestion is soon out of date, as others are given it too.
            _ if self.suggestion.is_some() => URGENT_GAP_MS,
            _ if urgent && pending && self.are_many_lost(conditions) => {
                self.least_gap_ms(conditions)
            }
            gap_ms if pending => gap_ms.min(SILENT_GAP_MS),
            gap_ms if self.unanswered != Some(0) => {
                let fraction = match conditions.has_retired {
                    true => CLOSED_FRACTION_WITH_RETIRED,
                    false => CLOSED_FRACTION,
                };
                gap_ms.min(CLOSED_GAP_MS.max(self.searched_ms / fraction))
            }
            gap_ms => gap_ms,
        };
        let after = |dialled_ms| dialled_ms + gap_ms * self.stretch / 100;
        self.dialled_ms.map_or(start_ms, after).max(self.barred_until_ms)
    }

    /// Notes a dial, or that there was nothing left to dial.
    pub(super) fn dialled(&mut self, relay: Option<usize>, stretch: u64, now_ms: u64) {
        if self.tried.len() == REMEMBERED {
            self.tried.remove(0);
        }
        self.tried.extend(relay);
        self.dialled_ms = Some(now_ms);
        self.began_ms.take_if(|began_ms| *began_ms + self.searched_ms + ASLEEP_MS < now_ms);
        self.searched_ms = now_ms - *self.began_ms.get_or_insert(now_ms);
        self.unanswered = self.unanswered.map(|dials| dials + 1);
        self.stretch = stretch;
    }

    /// A relay has spoken, if only to turn the device away.
    pub(super) fn found_alive(&mut self) {
        self.unanswered = Some(0);
    }

    /// A dial has failed outright, and there is a relay left that has not.
    pub(super) fn skip_head_start(&mut self) {
        if self.tried.len() < BRISK_DIALS {
            self.dialled_ms = None;
        }
    }

    /// A relay that has been tried may be named again, as it may have room by now.
    pub(super) fn suggest(&mut self, to: Target) {
        let is_last = to.relay().is_some_and(|relay| self.tried.last() == Some(&relay));
        if self.tried.len() < SUGGESTED_DIALS && !is_last {
            self.suggestion = Some(to);
        }
    }

    pub(super) fn take_suggestion(&mut self) -> Option<Target> {
        self.suggestion.take()
    }

    pub(super) fn bar_until(&mut self, time_ms: u64) {
        self.barred_until_ms = time_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_silent_node_of_a_minority_of_forty_is_passed_within_two_and_a_half_seconds() {
        let conditions = Conditions {
            urgent: true,
            relays: 40,
            round_trip_ms: 40,
            pending: true,
            calm: true,
            long_shot: false,
            has_retired: false,
        };
        let mut search = Search { tried: vec![0], ..Search::default() };
        for relay in 1..19 {
            search.dialled(Some(relay), 100, search.next_dial_ms(conditions));
        }
        assert!(search.next_dial_ms(conditions) < 2500);
    }

    #[test]
    fn time_asleep_is_not_time_spent_searching() {
        let (urgent, pending, calm, long_shot) = (false, false, true, false);
        let conditions = Conditions {
            urgent,
            relays: 5,
            round_trip_ms: 40,
            pending,
            calm,
            long_shot,
            has_retired: false,
        };
        let mut search = Search::default();
        for dial in 0..20 {
            search.dialled(Some(dial % 5), 100, search.next_dial_ms(conditions));
        }
        search.dialled(Some(0), 100, 86_400_000);
        assert_eq!(search.next_dial_ms(conditions), 86_400_000 + IDLE_GAP_MS);
    }
}
