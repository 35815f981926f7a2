//! Seeded mutations of honest input, at every inlet.

use std::collections::BTreeMap;

use hawser_mls::{Error, Unreadable};

use super::inlets::{Inlet, Target};
use super::mischief;
use crate::dice::Dice;
use crate::scene::Scene;

const MUTATIONS: usize = 3_000;

/// What the widest tree or the longest list may cost, however few bytes describe it.
pub(super) const CEILING: u64 = 32 << 20;

pub(super) fn peak_memory(call: impl FnOnce() -> Result<(), Error>) -> (Result<(), Error>, u64) {
    let mut result = Ok(());
    let peak = allocation_counter::measure(|| result = call()).bytes_max;
    (result, peak)
}

/// Feeds `input`, and fails if that takes much more memory than the input and the group do.
pub(super) fn feed(target: &Target, inlet: Inlet, input: &[u8]) -> Result<(), Error> {
    let (result, peak) = peak_memory(|| target.feed(inlet, input));
    // Saved state gives each node's position, so a few bytes can describe a wide tree.
    let fixed = if Inlet::DISK.contains(&inlet) { CEILING } else { 64 << 10 };
    let allowed = fixed + 32 * input.len() as u64;
    assert!(peak <= allowed, "{inlet:?} took {peak} bytes for an input of {}", input.len());
    result
}

fn mutate(bytes: &mut Vec<u8>, dice: &mut Dice) {
    const TELLING: [u8; 9] = [0, 1, 2, 3, 0x3F, 0x40, 0x7F, 0xBF, 0xFF];
    let at = dice.below(bytes.len() + 1);
    let end = bytes.len().min(at + 1 + dice.below(40));
    let replacement = match dice.below(8) {
        _ if at == end => dice.bytes(8),
        0 => return bytes[at] ^= 1 << dice.below(8),
        1 => return bytes[at] = bytes[at].wrapping_add(dice.pick(&[1, 255])),
        2 | 3 => return bytes[at] = dice.pick(&TELLING),
        4 => vec![],
        5 => bytes[at..end].repeat(2),
        6 => vec![dice.pick(&TELLING); end - at],
        _ => bytes[dice.below(bytes.len())..].iter().copied().cycle().take(end - at).collect(),
    };
    bytes.splice(at..end, replacement);
}

/// Returns how many mutants of the inlet's honest inputs had each result.
fn try_mutants(target: &Target, inlet: Inlet, seed: u64) -> BTreeMap<String, usize> {
    let (mut dice, honest, mut results) = (Dice::new(seed), target.honest(inlet), BTreeMap::new());
    for _ in 0..MUTATIONS {
        let mut input = dice.pick(&honest);
        for _ in 0..dice.pick(&[1, 1, 2, 4]) {
            mutate(&mut input, &mut dice);
        }
        if !honest.contains(&input) {
            let result = match feed(target, inlet, &input) {
                Ok(()) => "accepted".into(),
                Err(Error::WrongEpoch { .. }) => "WrongEpoch".into(),
                Err(error) => format!("{error:?}"),
            };
            *results.entry(result).or_default() += 1;
        }
    }
    println!("{inlet:?}: {results:?}");
    results
}

#[test]
fn honest_input_is_accepted_and_no_prefix_from_the_wire_is() {
    let target = Target::new();
    for inlet in [&Inlet::WIRE[..], &Inlet::DISK, &Inlet::INSIDE].concat() {
        for input in target.honest(inlet) {
            assert_eq!(feed(&target, inlet, &input), Ok(()), "{inlet:?}");
            for length in 0..input.len() {
                let result = feed(&target, inlet, &input[..length]);
                let is_malformed = matches!(result, Err(Error::Malformed(_)));
                assert!(is_malformed || !Inlet::WIRE.contains(&inlet), "{inlet:?} cut at {length}");
            }
        }
    }
}

#[test]
fn no_mutant_from_the_wire_is_accepted() {
    let target = Target::new();
    for inlet in Inlet::WIRE {
        assert!(!try_mutants(&target, inlet, 1).contains_key("accepted"), "{inlet:?}");
    }
}

#[test]
fn damaged_state_is_refused_or_usable() {
    let target = Target::new();
    for inlet in Inlet::DISK {
        assert!(try_mutants(&target, inlet, 2).contains_key("DamagedState"));
    }
}

#[test]
fn mutated_commits_that_are_signed_again_get_as_far_as_the_confirmation_tag() {
    let target = Target::new();
    for inlet in Inlet::INSIDE {
        let results = try_mutants(&target, inlet, 3);
        if matches!(inlet, Inlet::InsideCommit | Inlet::InsideExternalCommit) {
            let last_check = format!("{:?}", Error::from(Unreadable::ConfirmationTag));
            assert!(results.contains_key(&last_check) && results.len() >= 10);
            assert!(!results.contains_key("accepted"));
        }
    }
}

#[test]
fn whatever_the_relay_accepts_members_follow_and_newcomers_accept() {
    let history = |seed| {
        let (mut scene, mut dice) = (Scene::new(), Dice::new(seed));
        (0..200).map(move |_| mischief::play(&mut scene, &mut dice))
    };
    let verdicts: Vec<_> = (0..10).flat_map(history).collect();
    let mut counts = BTreeMap::<_, usize>::new();
    verdicts.iter().for_each(|verdict| *counts.entry(format!("{verdict:?}")).or_default() += 1);
    println!("{counts:?}");
    assert!(counts["Ok(())"] > verdicts.len() / 4 && counts.len() > 15);
}
