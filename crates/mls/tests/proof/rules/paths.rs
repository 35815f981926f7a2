//! Update paths (§7.5, §7.6, §7.9, §12.4.2). Leaf 0's path is nodes 1, 3 and 7, and the member
//! under test reads the last of these.

use super::prelude::*;

#[track_caller]
fn refuses_path(change: impl Fn(&mut Vec<PathNode>), expected: impl Into<Error>) {
    Scene::new().refuses(Draft { path: edit(change), ..Draft::by(0) }, expected);
}

#[track_caller]
fn refuses_keys(change: impl Fn(&Model, &mut Vec<Vec<u8>>), expected: impl Into<Error>) {
    let mut scene = Scene::new();
    let model = scene.model.clone();
    scene.refuses(Draft { keys: edit(|keys| change(&model, keys)), ..Draft::by(0) }, expected);
}

#[test]
fn s5_1_1_a_path_key_is_a_key_of_the_suite() {
    refuses_keys(|_, keys| keys[0].push(0), Violation::PublicKey);
    refuses_keys(|_, keys| keys[0].fill(0), Violation::PublicKey);
}

#[test]
fn s7_5_a_path_secret_decrypts() {
    refuses_path(|path| path[2].secrets[0].ciphertext[0] ^= 1, Unreadable::PathSecret);
    refuses_path(|path| path[2].secrets[0].kem_output = fresh_key(), Unreadable::PathSecret);
}

#[test]
fn s7_5_a_path_secret_yields_the_key_of_its_node() {
    Scene::new().refuses(Draft { path_secret: flip(), ..Draft::by(0) }, Unreadable::PathKey);
}

/// The commit secret and the confirmation tag are right, so nothing else would notice.
#[test]
fn s7_5_a_path_secret_yields_the_key_of_every_node_above() {
    let mut scene = Scene::new();
    for level in 0..3 {
        let keys = edit(|keys: &mut Vec<Vec<u8>>| keys[level] = fresh_key());
        scene.refuses(Draft { keys, ..Draft::by(4) }, Unreadable::PathKey);
    }
}

#[test]
fn s7_6_a_path_has_a_node_for_each_on_the_filtered_direct_path() {
    refuses_path(|path| path.truncate(2), Violation::PathLength);
    refuses_path(Vec::clear, Violation::PathLength);
    let extra = || PathNode { key: fresh_key(), secrets: vec![] };
    refuses_path(|path| path.push(extra()), Violation::PathLength);
    // Leaf 6 has a blank sibling, so their parent is filtered out.
    let path = edit(|path: &mut Vec<PathNode>| path.insert(0, extra()));
    Scene::new().refuses(Draft { path, ..Draft::by(6) }, Violation::PathLength);
}

#[test]
fn s7_6_a_path_node_has_a_ciphertext_for_each_node_of_the_resolution() {
    for level in 0..3 {
        refuses_path(|path| path[level].secrets.clear(), Violation::CiphertextCount);
        refuses_path(|path| path[level].secrets.extend_from_within(..), Violation::CiphertextCount);
    }
}

#[test]
fn s7_6_a_path_has_no_ciphertext_for_a_leaf_added_in_the_same_commit() {
    let mut scene = Scene::new();
    let add = [Add(scene.model.package(|_| ()))];
    let path = edit(|path: &mut Vec<PathNode>| path[2].secrets.extend_from_within(..));
    scene.refuses(Draft { path, ..Draft::of(add.clone()) }, Violation::CiphertextCount);
    scene.accepts(Draft::of(add));
    // In the next commit that leaf is unmerged at node 11, and must have one.
    let path = edit(|path: &mut Vec<PathNode>| path[2].secrets.truncate(1));
    scene.refuses(Draft { path, ..Draft::by(0) }, Violation::CiphertextCount);
}

#[test]
fn s7_6_a_path_secret_is_encrypted_under_the_provisional_context() {
    let mut scene = Scene::new();
    let old = scene.model.context.encode();
    let path_context = edit(|context: &mut Vec<u8>| context.clone_from(&old));
    scene.refuses(Draft { path_context, ..Draft::by(0) }, Unreadable::PathSecret);
}

#[test]
fn s7_9_2_the_authors_leaf_has_the_parent_hash_of_its_path() {
    let mut scene = Scene::new();
    for parent_hash in [fresh(), vec![]] {
        let source = Source::Commit { parent_hash };
        let leaf = edit(|leaf: &mut Leaf| leaf.source = source.clone());
        scene.refuses(Draft { leaf, ..Draft::by(0) }, Violation::ParentHash);
    }
    for level in 0..3 {
        refuses_path(|path| path[level].key = fresh_key(), Violation::ParentHash);
    }
}

#[test]
fn s12_4_an_empty_commit_has_a_path() {
    Scene::new().refuses(Draft { omit_path: true, ..Draft::by(0) }, Violation::PathRequired);
}

#[test]
fn s12_4_a_commit_with_an_update_a_remove_or_extensions_has_a_path() {
    let mut scene = Scene::new();
    let model = scene.model.clone();
    for proposal in [Update(model.updated(1, |_| ())), Remove(2), Extensions(vec![])] {
        let by_value = vec![Add(model.package(|_| ()))];
        let draft =
            Draft { by_value, omit_path: true, ..Draft::citing([model.propose(1, proposal)]) };
        scene.refuses(draft, Violation::PathRequired);
    }
}

#[test]
fn s12_4_a_commit_of_adds_and_psks_needs_no_path() {
    let mut scene = Scene::new();
    let proposals = [Add(scene.model.package(|_| ())), Psk(Key::external(PSKS[0]))];
    scene.accepts(Draft { omit_path: true, ..Draft::of(proposals) });
}

#[test]
fn s12_4_2_no_path_key_is_elsewhere_in_the_tree() {
    for node in [6, 5] {
        let copy = |model: &Model, keys: &mut Vec<_>| keys[0] = model.tree.key(node).unwrap();
        refuses_keys(copy, Violation::DuplicateEncryptionKey);
    }
}

/// Else a commit could seem to rotate a key and keep it.
#[test]
fn s12_4_2_no_path_key_is_one_that_the_path_replaces() {
    for node in [0, 1, 3] {
        let copy = |model: &Model, keys: &mut Vec<_>| keys[0] = model.tree.key(node).unwrap();
        refuses_keys(copy, Violation::DuplicateEncryptionKey);
    }
    let mut scene = Scene::new();
    let above = scene.model.tree.key(1).unwrap();
    let leaf = edit(|leaf: &mut Leaf| leaf.encryption_key = above.clone());
    scene.refuses(Draft { leaf, ..Draft::by(0) }, Violation::DuplicateEncryptionKey);
}

#[test]
fn s12_4_2_no_path_key_is_that_of_a_leaf_added_in_the_same_commit() {
    let mut scene = Scene::new();
    let package = scene.model.package(|_| ());
    let keys = edit(|keys: &mut Vec<_>| keys[0] = package.leaf.encryption_key.clone());
    let draft = Draft { keys, ..Draft::of([Add(package.clone())]) };
    scene.refuses(draft, Violation::DuplicateEncryptionKey);
}

#[test]
fn s12_4_2_no_key_is_twice_in_a_path() {
    refuses_keys(|_, keys| keys[0] = keys[1].clone(), Violation::DuplicateEncryptionKey);
    let (mut scene, key) = (Scene::new(), fresh_key());
    let keys = edit(|keys: &mut Vec<_>| keys[0] = key.clone());
    let leaf = edit(|leaf: &mut Leaf| leaf.encryption_key = key.clone());
    scene.refuses(Draft { keys, leaf, ..Draft::by(0) }, Violation::DuplicateEncryptionKey);
}
