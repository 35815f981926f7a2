//! A cache of other people's display names.
//!
//! A name is in its person's device list, and not in a group's tree. Only those who are on show are
//! looked up, many at a time, at one relay. A name grants nothing, so show the handle beside it.

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::{Device, Listing, LookupId};
use hawser_protocol::limits::{HANDLE_BYTES, LOOKUP_NAMES};
use serde::{Deserialize, Serialize};

/// How many names are kept. The one that was fetched longest ago goes first.
const CAPACITY: usize = 512;
/// The most lookups that are under way at once.
const LOOKUPS: usize = 2;

/// Display names, by handle. A driver may save this, and loses nothing if it does not.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DisplayNames {
    /// Each with the time at which it was asked for. It is empty for one who has none.
    known: BTreeMap<String, (String, u64)>,
    #[serde(skip)]
    asked: BTreeMap<LookupId, (Vec<String>, u64)>,
}

impl DisplayNames {
    /// This person's name, if they are known to have one.
    pub fn get(&self, person: &str) -> Option<&str> {
        self.known.get(person).map(|(name, _)| name.as_str()).filter(|it| !it.is_empty())
    }

    /// Looks up some of these people, if their names are unknown or older than `max_age_ms`. Call
    /// it again after each answer.
    pub fn refresh(
        &mut self,
        device: &mut Device,
        people: &[String],
        max_age_ms: u64,
        now_ms: u64,
    ) {
        let is_wanted = |person: &&String| {
            person.len() <= HANDLE_BYTES
                && self.known.get(*person).is_none_or(|it| now_ms.abs_diff(it.1) >= max_age_ms)
                && self.asked.values().all(|(others, _)| !others.contains(person))
        };
        // With more than the cache holds, each answer would evict a name that is wanted.
        let (shown, mut seen) = (people.iter().take(CAPACITY / 2), BTreeSet::new());
        let wanted = Vec::from_iter(shown.filter(is_wanted).filter(|it| seen.insert(*it)).cloned());
        for batch in wanted.chunks(LOOKUP_NAMES).take(LOOKUPS - self.asked.len()) {
            self.asked.insert(device.lookup_names(batch.into(), now_ms), (batch.into(), now_ms));
        }
    }

    /// Takes each [`Found`](hawser_device::Event::Found), and returns whether it answers a lookup of its own.
    pub fn handle_found(&mut self, id: LookupId, listing: Option<&Listing>) -> bool {
        let Some((people, time_ms)) = self.asked.remove(&id) else { return false };
        for person in people {
            let name = listing.and_then(|it| it.names.get(&person)).cloned();
            let known = self.known.entry(person).or_default();
            *known = (name.unwrap_or_else(|| std::mem::take(&mut known.0)), time_ms);
        }
        while self.known.len() > CAPACITY {
            let oldest = self.known.iter().max_by_key(|(_, it)| time_ms.abs_diff(it.1));
            oldest.map(|(person, _)| person.clone()).and_then(|it| self.known.remove(&it));
        }
        true
    }
}
