//! What a device reads from its store: a member's pairs, of which the input replaces one.

#![no_main]

use std::collections::BTreeMap;

use hawser_client::timeline::Entry;
use hawser_client::{Config, Device, Intent};
use hawser_fuzz::cast::{self, NOW_MS};

thread_local!(static PAIRS: Vec<(Vec<u8>, Vec<u8>)> = pairs());

fn pairs() -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut device = cast::member(Config::default());
    device.request_change(Default::default(), Intent::Rotate, NOW_MS).unwrap();
    device.revoke(Default::default(), NOW_MS);
    let changes: BTreeMap<_, _> = device.poll_batch().unwrap().changes.into_iter().collect();
    changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

fn seed() {
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/corpus/store");
    std::fs::create_dir_all(corpus).unwrap();
    for ((_, value), place) in pairs().into_iter().zip(0u8..) {
        std::fs::write(format!("{corpus}/honest-{place}"), [vec![place], value].concat()).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let Some((place, value)) = data.split_first() else { return };
    drop(Entry::from_bytes(value));
    let mut pairs = PAIRS.with(Vec::clone);
    match pairs.get_mut(usize::from(*place)) {
        Some((_, old)) => *old = value.to_vec(),
        None => {
            let (key, value) = value.split_at(value.len().min(usize::from(place % 8)));
            pairs.push((key.to_vec(), value.to_vec()));
        }
    }
    drop(Device::load(pairs, Config::default(), [0; 32]));
});
