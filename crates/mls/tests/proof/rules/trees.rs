//! The tree that a joiner is given (§7.1, §7.9.2, §12.4.3.1, §12.4.3.3). Unless a test says
//! otherwise, the signed GroupInfo carries the hash of the bad tree.

use super::prelude::*;
use crate::model::tree::{Parent, Tree};

/// Leaves 5 and 7 are added without a path, so both are unmerged at nodes 11 and 7.
fn admission(doorstep: &Doorstep) -> Forged {
    let adds = [doorstep.add.clone(), Add(doorstep.model.package(|_| ()))];
    doorstep.model.commit(&Draft { omit_path: true, ..Draft::of(adds) })
}

#[track_caller]
fn refused(change: impl Fn(&mut Tree), expected: impl Into<Error>) {
    let mut doorstep = Doorstep::new();
    let honest = admission(&doorstep);
    let forged = honest.clone().rewrite(|next| change(&mut next.tree));
    assert_eq!(refusal(doorstep.join(&forged, &Invitation::default())), expected.into());
    doorstep.join(&honest, &Invitation::default()).unwrap();
}

/// Changes the encoded nodes, and leaves the GroupInfo as it is.
#[track_caller]
fn refused_nodes(change: impl Fn(&mut Vec<Vec<u8>>), expected: impl Into<Error>) {
    let mut doorstep = Doorstep::new();
    let forged = doorstep.admission();
    let tree = opaque(&edit(change).apply(forged.next.tree.nodes()).concat());
    let welcome = forged.welcome(&Invitation::default());
    assert_eq!(refusal(doorstep.member.join(&welcome, &tree)), expected.into());
}

#[test]
fn s5_1_1_a_parents_key_is_a_key_of_the_suite() {
    refused(|tree| tree.parent_mut(1).key.fill(0), Violation::PublicKey);
}

#[test]
fn s7_1_unmerged_leaves_are_in_increasing_order() {
    refused(|tree| tree.parent_mut(7).unmerged = vec![7, 5], Violation::UnmergedLeaves);
    refused(|tree| tree.parent_mut(7).unmerged = vec![5, 5, 7], Violation::UnmergedLeaves);
}

#[test]
fn s7_2_no_leaf_of_the_tree_has_a_lifetime_longer_than_the_application_allows() {
    let immortal = |tree: &mut Tree| {
        tree.leaf_mut(7).source = Source::KeyPackage { not_before: 0, not_after: u64::MAX };
        tree.leaf_mut(7).sign(&[], 0);
    };
    refused(immortal, Violation::LifetimeTooLong);
}

/// The RFC only recommends the check. Making it would lock joiners out of any old group.
#[test]
fn s7_3_a_leaf_may_stay_in_the_tree_past_its_lifetime() {
    let mut doorstep = Doorstep::new();
    let forged = admission(&doorstep).rewrite(|next| {
        next.tree.leaf_mut(7).source = Source::KeyPackage { not_before: 0, not_after: 1 };
        next.tree.leaf_mut(7).sign(&[], 0);
    });
    doorstep.join(&forged, &Invitation::default()).unwrap();
}

#[test]
fn s7_9_2_every_parent_is_vouched_for_by_a_descendant() {
    for node in [1, 3, 5, 7, 11] {
        refused(|tree| tree.parent_mut(node).key = fresh_key(), Violation::ParentHash);
    }
}

/// An insider would know the key, and go on reading after its removal.
#[test]
fn s7_9_2_a_parent_cannot_be_planted_over_a_blank() {
    let planted = || Parent { key: fresh_key(), parent_hash: vec![], unmerged: vec![7] };
    refused(|tree| tree.parents[13 / 2] = Some(planted()), Violation::ParentHash);
}

#[test]
fn s7_9_2_a_parent_hash_fixes_the_subtree_that_was_encrypted_to() {
    refused(|tree| tree.leaves[1] = Some(Leaf::new(b"intruder", NOW)), Violation::ParentHash);
}

/// Leaf 5 is on the side of node 11 that its parent hash comes from, so no hash covers it.
#[test]
fn s7_9_2_a_leaf_that_came_later_is_listed_as_unmerged() {
    let forget = |tree: &mut Tree| {
        tree.parent_mut(7).unmerged = vec![7];
        tree.parent_mut(11).unmerged = vec![7];
        // Node 7 is blanked, as a removal would, so that only node 11 is at fault.
        tree.parents[7 / 2] = None;
    };
    refused(forget, Violation::ParentHash);
}

#[test]
fn s7_9_2_the_leaf_that_set_a_parent_is_not_unmerged_there() {
    refused(|tree| tree.parent_mut(1).unmerged = vec![0], Violation::ParentHash);
}

#[test]
fn s12_4_3_1_the_tree_has_the_hash_in_the_group_info() {
    let mut doorstep = Doorstep::new();
    let (welcome, other) =
        (doorstep.admission().welcome(&Invitation::default()), doorstep.admission());
    let refusal = refusal(doorstep.member.join(&welcome, &other.next.tree.encode()));
    assert_eq!(refusal, Violation::TreeHash.into());
}

#[test]
fn s12_4_3_1_every_leaf_has_a_valid_signature() {
    refused(|tree| tree.leaf_mut(7).signature[0] ^= 1, Violation::LeafSignature);
}

/// A wide tree's signatures are checked in batches. One may fail at the edge of a batch, and two
/// may be wrong by amounts that cancel in a sum.
#[test]
fn s12_4_3_1_every_leaf_of_a_wide_tree_has_a_valid_signature() {
    let honest = Model::new(0, 1025, NOW);
    let verdict = |nudges: &[(u32, i8)]| {
        let mut model = honest.clone();
        for &(leaf, by) in nudges {
            let lowest = &mut model.tree.leaf_mut(leaf).signature[32];
            *lowest = lowest.wrapping_add_signed(by);
        }
        model.context.tree_hash = model.tree.hash();
        let info = hawser_mls::GroupInfo::from_bytes(&model.group_info(1).to_message()).unwrap();
        hawser_mls::PublicGroup::new(&info, Some(&model.tree.encode()), &crate::peer::Registry)
            .err()
    };
    assert_eq!(verdict(&[]), None);
    for nudges in [&[(0, 1)][..], &[(511, 1)], &[(512, 1)], &[(1024, 1)], &[(2, 1), (3, -1)]] {
        assert_eq!(verdict(nudges), Some(Violation::LeafSignature.into()));
    }
}

#[test]
fn s12_4_3_1_no_leaf_was_signed_for_another_place() {
    refused(|tree| tree.leaves.swap(2, 3), Violation::LeafSignature);
}

#[test]
fn s12_4_3_1_an_unmerged_leaf_is_not_blank() {
    refused(|tree| tree.leaves[7] = None, Violation::UnmergedLeaves);
}

#[test]
fn s12_4_3_1_an_unmerged_leaf_is_beneath_its_parent() {
    for leaf in [7, 8, u32::MAX] {
        refused(|tree| tree.parent_mut(3).unmerged = vec![leaf], Violation::UnmergedLeaves);
    }
}

#[test]
fn s12_4_3_1_an_unmerged_leaf_is_unmerged_at_every_parent_between() {
    refused(|tree| tree.parent_mut(11).unmerged = vec![5], Violation::UnmergedLeaves);
}

#[test]
fn s12_4_3_1_a_parents_key_is_nowhere_else_in_the_tree() {
    for node in [5, 6] {
        let mut doorstep = Doorstep::new();
        let copied = doorstep.model.tree.key(node).unwrap();
        let keys = edit(|keys: &mut Vec<_>| keys[0] = copied.clone());
        let forged = doorstep.model.commit(&Draft { keys, ..Draft::of([doorstep.add.clone()]) });
        let refusal = refusal(doorstep.join(&forged, &Invitation::default()));
        assert_eq!(refusal, Violation::DuplicateEncryptionKey.into());
    }
}

#[test]
fn s12_4_3_1_no_client_is_twice_in_the_tree() {
    let twin = |tree: &mut Tree| tree.leaves[7] = Some(Leaf::new(&tree.leaf(2).credential, NOW));
    refused(twin, Violation::DuplicateMember);
}

#[test]
fn s12_4_3_1_the_tree_holds_the_leaf_of_the_key_package() {
    refused(|tree| tree.leaves[5] = Some(Leaf::new(b"me", NOW)), Violation::JoinerNotInTree);
    // Nor will another leaf do that the same client has signed.
    let mut doorstep = Doorstep::new();
    let spare = KeyPackage::from_message(&doorstep.member.key_package().unwrap());
    let mut forged = doorstep.admission();
    forged.added[0].1 = spare;
    let refusal = refusal(doorstep.join(&forged, &Invitation::default()));
    assert_eq!(refusal, Violation::JoinerNotInTree.into());
}

#[test]
fn s12_4_3_3_the_last_node_is_not_blank() {
    refused_nodes(|nodes| nodes.extend([vec![0], vec![0]]), Malformed::TreeLayout);
    refused_nodes(Vec::clear, Malformed::TreeLayout);
}

#[test]
fn s12_4_3_3_no_parent_lies_beyond_the_truncated_tree() {
    refused_nodes(|nodes| nodes.truncate(8), Malformed::TreeLayout);
}

#[test]
fn s12_4_3_3_leaves_and_parents_alternate() {
    refused_nodes(|nodes| nodes[1] = nodes[2].clone(), Malformed::TreeLayout);
    refused_nodes(|nodes| nodes[2] = nodes[1].clone(), Malformed::TreeLayout);
}
