//! People who were given a turn and made nothing of it, or sent a proposal that was refused.
//!
//! The leader cannot tell a slow phone from a vanished or a spiteful one, so it treats them alike.
//! For a while all the devices of such a person get only turns that nobody else wants, which makes
//! hogging cost the group one lease however many devices take part. The person's next proper turn
//! is longer, so that a slow phone gets through in the end.

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::upload_time::UploadTime;
use crate::owner::Owner;

/// The time in backoff after one wasted turn, after two, and after any more.
const SPELLS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(16)];
/// The most that a lease is stretched.
const STRETCH: u32 = 4;
/// Wasted turns are forgiven this long after the last spell.
const MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct TurnBackoff {
    /// How many turns in a row each has wasted, and when its spell ends.
    spells: HashMap<Owner, (usize, Instant)>,
    upload_time: UploadTime,
}

impl TurnBackoff {
    /// The person has wasted a turn.
    pub(super) fn send(&mut self, owner: Owner, now: Instant) {
        self.spells.retain(|_, (_, until)| now < *until + MEMORY);
        let (wasted, until) = self.spells.entry(owner).or_insert((0, now));
        // A turn that nobody else wanted has cost nobody anything.
        if *until <= now {
            *until = now + SPELLS[(*wasted).min(SPELLS.len() - 1)];
            *wasted += 1;
        }
    }

    /// The person has used a turn well.
    pub(super) fn pardon(&mut self, owner: Owner) {
        self.spells.remove(&owner);
    }

    pub(super) fn rejoin_priority(&self, owner: Owner, now: Instant) -> bool {
        self.spells.get(&owner).is_some_and(|(_, until)| now < *until)
    }

    pub(super) fn upload_from(&self) -> Option<Instant> {
        self.upload_time.added_from()
    }

    /// How long this person's next lease is, if its commit has a path of so many encryptions.
    pub(super) fn lease(
        &mut self,
        owner: Owner,
        usual: Duration,
        path: usize,
        now: Instant,
    ) -> Duration {
        self.upload_time.end(now);
        let Some(&(wasted, until)) = self.spells.get(&owner) else { return usual };
        match 1 << wasted.min(8) {
            stretch @ ..STRETCH => usual * stretch,
            _ => {
                // Until the spell ends, it yields to anybody.
                let exclusive = now.max(until)..now + usual * STRETCH;
                usual * STRETCH + self.upload_time.grant(path, exclusive, now)
            }
        }
    }
}
