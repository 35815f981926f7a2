//! Keeping a device's list of relays up to date.
//!
//! The list comes from a relay, which may lie. So a relay that it leaves out is only retired, and
//! is still tried when others fail: a captured relay cannot make a device forget the honest ones.

use std::collections::BTreeMap;

use crate::limits::RELAYS;
use crate::wire::{Federation, Relay};

/// How many relays in service a link names. A device learns of the rest when it connects.
const LINKED_RELAYS: usize = 6;
/// The name of a [fallback](Relay::fallback). A device accepts any certified relay at an address.
const FALLBACK: &str = "fallback.invalid";
/// Every edge's name ends so, and no relay's.
pub const EDGE_SUFFIX: &str = ".edge.invalid";

/// Equal for lists whose relays in service are the same, in any order. Never zero.
pub fn relays_digest(relays: &[Relay]) -> u64 {
    let fnv = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let each = relays.iter().filter(|relay| !relay.retired).map(|relay| {
        let text = format!("{} {} {}", relay.name, relay.region, relay.address);
        text.bytes().fold(0xcbf2_9ce4_8422_2325, fnv)
    });
    each.fold(0, u64::wrapping_add).max(1)
}

impl Relay {
    /// Whether it is in one of so many regions, and of a reasonable size.
    pub fn is_sound(&self, regions: usize) -> bool {
        (self.region as usize) < regions && self.name.len().max(self.address.len()) <= 300
    }

    /// An address at which some relay may answer, for a device that knows of none in service.
    pub fn fallback(address: String) -> Self {
        Self { name: FALLBACK.into(), region: 0, address, retired: true }
    }
}

impl Federation {
    /// Keeps a few relays, from as many regions as it can, and the latest fallback address. Different
    /// seeds keep different relays.
    pub(crate) fn keep_few_relays(&mut self, seed: &[u8]) {
        if self.relays.len() <= LINKED_RELAYS {
            return;
        }
        self.fix_node_count();
        let fallback = self.relays.iter().rfind(|it| it.name == FALLBACK).cloned();
        self.relays.retain(|it| Some(it) != fallback.as_ref());
        self.relays
            .sort_by_cached_key(|it| (it.retired, hawser_mls::hash(&[seed, it.name.as_bytes()])));
        let mut counts = BTreeMap::new();
        let mut ranked = Vec::from_iter(self.relays.drain(..).map(|it| {
            (
                (it.retired, *counts.entry(it.region).and_modify(|count| *count += 1).or_insert(0)),
                it,
            )
        }));
        ranked.sort_by_key(|(rank, _)| *rank);
        self.relays =
            ranked.into_iter().map(|(_, it)| it).take(LINKED_RELAYS).chain(fallback).collect();
    }

    /// Whether this is the latest fallback address.
    pub fn has_fallback(&self, address: &str) -> bool {
        self.relays.iter().rfind(|it| it.name == FALLBACK).is_some_and(|it| it.address == address)
    }

    /// Makes it so. Earlier ones are still tried, and relays keep their places.
    pub fn learn_fallback(&mut self, address: String) {
        let fallback = Relay::fallback(address);
        let known = self.relays.iter().position(|it| *it == fallback);
        match (known, self.relays.iter().rposition(|it| it.name == FALLBACK)) {
            (Some(place), Some(latest)) => self.relays.swap(place, latest),
            _ if !fallback.is_sound(1) => {}
            _ if self.relays.len() < RELAYS => self.relays.push(fallback),
            (_, latest) => latest.into_iter().for_each(|it| self.relays[it] = fallback.clone()),
        }
    }

    /// Takes these relays as they are listed, and retires the rest. Known relays keep their places,
    /// except that a full list gives up the retired relay that it learned of last.
    pub fn learn_relays(&mut self, listed: &[Relay]) {
        let regions = self.regions.len();
        let sound = |it: &&Relay| it.is_sound(regions) && !it.name.ends_with(EDGE_SUFFIX);
        self.relays.iter_mut().for_each(|relay| relay.retired = true);
        for new in listed.iter().filter(sound).take(RELAYS / 2) {
            let same = |old: &Relay| old.name == new.name && old.address == new.address;
            let full = self.relays.len() >= RELAYS;
            let spare = || self.relays.iter().rposition(|old| full && old.retired);
            let new = new.clone();
            match self.relays.iter().position(same).or_else(spare) {
                Some(place) => self.relays[place] = new,
                None => self.relays.push(new),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn relays(numbers: Range<usize>) -> Vec<Relay> {
        numbers.map(|number| Relay { name: format!("n{number}"), ..Relay::default() }).collect()
    }

    /// Bug XW2.
    #[test]
    fn a_link_has_the_latest_fallback_address_and_a_device_keeps_the_earlier_ones() {
        let mut federation = Federation { relays: relays(0..9), ..Federation::default() };
        for (address, count) in [("a:1", 10), ("b:1", 11), ("a:1", 11)] {
            federation.learn_fallback(address.into());
            let mut linked = federation.clone();
            linked.keep_few_relays(&[]);
            assert!(linked.has_fallback(address) && federation.relays.len() == count);
        }
        (0..2000).for_each(|it| federation.learn_fallback(format!("{it}:1")));
        assert!(federation.has_fallback("1999:1") && federation.relays.len() == RELAYS);
    }

    #[test]
    fn no_run_of_lists_makes_a_device_forget_its_first_relays() {
        let regions = vec!["east".into()];
        let mut federation = Federation { regions, relays: relays(0..3), ..Federation::default() };
        for first in (2..2000).step_by(100) {
            let listed = relays(first..first + 100);
            federation.learn_relays(&listed);
            assert_eq!(relays_digest(&federation.relays), relays_digest(&listed));
        }
        federation.learn_relays(&relays(5000..9000));
        assert_eq!(federation.relays.len(), RELAYS);
        let first: Vec<_> =
            federation.relays[..3].iter().map(|it| (&*it.name, it.retired)).collect();
        assert_eq!(first, [("n0", true), ("n1", true), ("n2", true)]);
    }
}
