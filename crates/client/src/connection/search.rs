//! When to dial next, while looking for a relay.

/// How many dials, at least, follow each other at a steady pace before the search backs off.
const BRISK_DIALS: usize = 6;
/// The head start of each dial while the user waits, and while nobody does. An idle device is
/// slow to race so that a crowd arriving at once does not multiply its own handshakes.
const URGENT_GAP_MS: u64 = 300;
const IDLE_GAP_MS: u64 = 1500;
const MOST_DOUBLINGS: usize = 4;
/// However many dials were refused, the gap is no more than this fraction of the time spent
/// searching, so that a short outage is not followed by a long wait.
const URGENT_FRACTION: u64 = 8;
const IDLE_FRACTION: u64 = 3;
/// Only this many dials are remembered in choosing the next.
const REMEMBERED: usize = 64;

/// A run of dials, each racing those before it, that ends when a relay accepts the device.
#[derive(Debug, Default)]
pub(super) struct Search {
    /// The relays dialled, or found silent.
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
}

impl Search {
    pub(super) fn starting_by(idle_until_ms: u64) -> Self {
        Self { idle_until_ms, ..Self::default() }
    }

    pub(super) fn next_dial_ms(&self, urgent: bool, relays: usize) -> u64 {
        let (gap_ms, fraction, start_ms) = match urgent {
            true => (URGENT_GAP_MS, URGENT_FRACTION, 0),
            false => (IDLE_GAP_MS, IDLE_FRACTION, self.idle_until_ms),
        };
        // Almost half of a large cluster may be silent, and a run of bad luck there is no outage.
        let extra = self.tried.len().saturating_sub(BRISK_DIALS.max(relays / 3));
        let doublings = (extra / (relays / 8).max(1)).min(MOST_DOUBLINGS);
        // Backing off spares the living. While some are, the dead between them are passed briskly.
        let passing = self.unanswered.is_some_and(|dials| (1..2 * relays).contains(&dials));
        let doublings = if passing { 0 } else { doublings };
        let gap_ms = (self.searched_ms / fraction).clamp(gap_ms, gap_ms << doublings);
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

    pub(super) fn bar_until(&mut self, time_ms: u64) {
        self.barred_until_ms = time_ms;
    }
}
