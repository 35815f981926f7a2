//! Keeps the author of a reported commit waiting while its victims rejoin.
//!
//! Rejoins are a second apart, so a member that poisoned every commit would cut its victims off
//! faster than they came back. Each victim's rejoin therefore holds the author for long enough that
//! the next can follow, and the last can make a change of its own.
//!
//! The report may be false. So one person can hold another only once between two of that other's
//! commits, and only by really rejoining.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};

use crate::owner::Owner;

const HOLD: Duration = Duration::from_millis(1500);
/// How long a hold that has ended is remembered.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RejoinPriority(HashMap<Owner, Hold>);

struct Hold {
    until: Instant,
    /// Who has caused it since the held person last committed.
    victims: HashSet<Owner>,
}

impl RejoinPriority {
    /// A person has rejoined, having reported a commit by this author.
    pub(super) fn note_rejoin(&mut self, victim: Owner, author: Owner, now: Instant) {
        let hold = self.0.entry(author).or_insert(Hold { until: now, victims: HashSet::default() });
        if hold.victims.insert(victim) {
            hold.until = now + HOLD;
        }
    }

    pub(super) fn note_commit(&mut self, author: Owner, now: Instant) {
        self.0.retain(|held, hold| *held != author && now < hold.until + MEMORY);
    }

    /// For how long a person is held, if at all.
    pub(super) fn wait(&self, owner: Owner, now: Instant) -> Option<Duration> {
        self.0.get(&owner).filter(|hold| now < hold.until).map(|hold| hold.until - now)
    }
}
