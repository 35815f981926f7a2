//! Input that is large, or claims to be, in the shapes that cost most for each byte.

use hawser_mls::codec::MAX_ITEMS;
use hawser_mls::{Error, MAX_LEAVES, Malformed};

use super::inlets::{Inlet, Target};
use super::mutations::{CEILING, feed, peak_memory};
use crate::model::commit::Draft;
use crate::model::leaf::{Leaf, TOPIC};
use crate::model::proposal::{Proposal, Psk};
use crate::model::wire::{Reader, cat, opaque};
use crate::peer::PSKS;
use crate::scene::Scene;

const TOO_LARGE: Result<(), Error> = Err(Error::Malformed(Malformed::TooLarge));

#[test]
fn a_length_of_a_gigabyte_at_any_place_reserves_nothing() {
    let target = Target::new();
    for inlet in [&Inlet::WIRE[..], &Inlet::DISK, &Inlet::INSIDE].concat() {
        let honest = target.honest(inlet).remove(0);
        for at in 0..honest.len().min(600) {
            let input = cat![honest[..at], [0xBF, 0xFF, 0xFF, 0xFF], honest[at + 1..]];
            assert!(feed(&target, inlet, &input).is_err(), "{inlet:?} at {at}");
        }
    }
}

/// A blank node is one byte on the wire, and an allocation in memory.
#[test]
fn a_tree_of_blanks_stays_under_the_ceiling() {
    let target = Target::new();
    let leaf = Scene::new().model.stranger().encode();
    let lone_leaf_at = |index| {
        let tree = opaque(&cat![vec![0; 2 * index as usize], [1, 1], leaf]);
        let (result, peak) = peak_memory(|| target.feed(Inlet::Tree, &tree));
        assert!(peak <= CEILING, "{peak} bytes");
        result
    };
    assert_eq!(lone_leaf_at(MAX_LEAVES - 1), Err(hawser_mls::Violation::TreeHash.into()));
    assert_eq!(lone_leaf_at(MAX_LEAVES), TOO_LARGE);
}

#[test]
fn a_list_of_the_smallest_items_stays_under_the_ceiling() {
    let target = Target::new();
    for count in [MAX_ITEMS, MAX_ITEMS + 1, 16 * MAX_ITEMS] {
        let many = |item: &[u8]| opaque(&item.repeat(count));
        let extension = |kind, data: Vec<u8>| cat![[0, 7], opaque(&cat![[0, kind], opaque(&data)])];
        for (inlet, input) in [
            (Inlet::InsideCommit, cat![many(&[2, 0]), [0]]),
            (Inlet::InsideCommit, cat![many(&[1, 0, 7, 0]), [0]]),
            (Inlet::InsideCommit, cat![many(&[1, 0, 3, 0, 0, 0, 2]), [0]]),
            (Inlet::InsideCommit, with_path(&target, &many(&[0, 0]))),
            (Inlet::InsideProposal, cat![[0, 7], many(&[0xF0, 0, 0])]),
            (Inlet::InsideProposal, extension(5, many(&[0, 0, 1, 0]))),
            (Inlet::InsideProposal, extension(3, cat![many(&[9, 9]), [0, 0]])),
            (Inlet::InsideGroupSecrets, cat![opaque(&[0; 32]), [0], many(&[1, 0, 0])]),
            (Inlet::Welcome, cat![[0, 1, 0, 3, 0, 1], many(&cat![[0, 0], opaque(&[0; 16])]), [0]]),
        ] {
            let (result, peak) = peak_memory(|| target.feed(inlet, &input));
            // The model makes a few copies of the input as it signs.
            assert!(peak <= CEILING + 5 * input.len() as u64, "{inlet:?} took {peak} bytes");
            assert!(result.is_err() && (count == MAX_ITEMS || result == TOO_LARGE), "{inlet:?}");
        }
    }
}

#[test]
fn lists_within_lists_take_memory_in_proportion() {
    let target = Target::new();
    for ciphertext in [vec![0, 0], cat![[0], opaque(&[0; 16])]] {
        let node = cat![[0], opaque(&ciphertext.repeat(1025))];
        let commit = with_path(&target, &opaque(&node.repeat(200)));
        assert!(feed(&target, Inlet::InsideCommit, &commit).is_err());
    }
}

/// Each proposal's membership tag covers the whole group context.
#[test]
fn many_proposals_in_a_large_context_take_memory_in_proportion() {
    let mut scene = Scene::new();
    scene.accepts(Draft::of([Proposal::Extensions(vec![(TOPIC, vec![0; 1 << 16])])]));
    let propose = |_| scene.model.propose(1, Proposal::Psk(Psk::external(PSKS[0])));
    let forged = scene.model.commit(&Draft::citing((0..500).map(propose).collect::<Vec<_>>()));
    let (result, peak) = peak_memory(|| scene.validate(&forged).map(drop));
    let input = forged.proposals.concat().len() + scene.model.context.encode().len();
    assert!(result.is_ok() && peak <= 32 * input as u64, "{peak} bytes for {input}");
}

/// The content of a commit with no proposals, an honest leaf and these path nodes.
fn with_path(target: &Target, nodes: &[u8]) -> Vec<u8> {
    let honest = target.honest(Inlet::InsideCommit).remove(0);
    let mut input = Reader(&honest);
    let (_, flag) = (input.opaque(), input.take(1));
    cat![[0], flag, Leaf::read(&mut input).encode(), nodes]
}
