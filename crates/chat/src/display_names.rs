//! A cache of other people's display names.
//!
//! A name is in its person's device list, and not in a group's tree, so each takes a lookup. Only
//! those who are on show are looked up. A name grants nothing, so show the handle beside it.

use std::collections::BTreeMap;

use hawser_device::{Device, Listing, LookupId};
use serde::{Deserialize, Serialize};

/// How many names are kept. The one that was fetched longest ago goes first.
const CAPACITY: usize = 512;
/// The most lookups that are under way at once.
const LOOKUPS: usize = 8;

/// Display names, by handle. A driver may save this, and loses nothing if it does not.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct DisplayNames {
    /// Each with the time at which it was asked for. It is empty for one who has none.
    known: BTreeMap<String, (String, u64)>,
    #[serde(skip)]
    asked: BTreeMap<LookupId, (String, u64)>,
}

impl DisplayNames {
    /// This person's name, if they are known to have one.
    pub fn get(&self, person: &str) -> Option<&str> {
        self.known.get(person).map(|(name, _)| name.as_str()).filter(|it| !it.is_empty())
    }

    /// Looks up a few of these people, if their names are unknown or older than `max_age_ms`. Call
    /// it again after each answer.
    pub fn refresh(
        &mut self,
        device: &mut Device,
        people: &[String],
        max_age_ms: u64,
        now_ms: u64,
    ) {
        // With more than the cache holds, each answer would evict a name that is wanted.
        for person in people.iter().take(CAPACITY / 2) {
            let is_fresh =
                self.known.get(person).is_some_and(|it| now_ms.abs_diff(it.1) < max_age_ms);
            let is_asked = self.asked.values().any(|(other, _)| other == person);
            if !is_fresh && !is_asked && self.asked.len() < LOOKUPS {
                self.asked.insert(device.lookup(person, false, now_ms), (person.clone(), now_ms));
            }
        }
    }

    /// Takes each [`Found`](hawser_device::Event::Found), and returns whether it answers a lookup of its own.
    pub fn handle_found(&mut self, id: LookupId, listing: Option<&Listing>) -> bool {
        let Some((person, time_ms)) = self.asked.remove(&id) else { return false };
        let known = self.known.entry(person).or_default();
        known.1 = time_ms;
        if let Some(listing) = listing {
            known.0 = listing.display_names.values().next().cloned().unwrap_or_default();
        }
        if self.known.len() > CAPACITY {
            let oldest = self.known.iter().max_by_key(|(_, it)| time_ms.abs_diff(it.1));
            oldest.map(|(person, _)| person.clone()).and_then(|it| self.known.remove(&it));
        }
        true
    }
}
