//! The vectors for the ratchet tree.

use super::case::{Case, cases, rng};

use crate::codec::{Decode, Encode};
use crate::member::{Member, MemberId};
use crate::public::AnyCredential;
use crate::public::Judge;
use crate::secrets::{OwnPath, PathKeys, node_key_pair};
use crate::suite::{HpkePrivateKey, Secret, SigningKey};
use crate::tree::{NodeIndex, SealedPath, Tree};
use crate::wire::{
    HpkeCiphertext, LeafFields, LeafIndex, LeafNode, LeafSource, Proposal, UpdatePath,
};

const JUDGE: Judge<'_> = Judge { check: &AnyCredential, now: None };

fn verified_tree(bytes: &[u8], group_id: &[u8]) -> Tree {
    let tree = Tree::import(bytes, |leaf, node| JUDGE.newcomer(node, group_id, leaf)).unwrap();
    tree.verify().unwrap();
    assert_eq!(tree.export(), bytes);
    tree
}

#[test]
fn tree_math() {
    for case in cases("tree-math") {
        let root = NodeIndex::root(case.number("n_leaves").ilog2());
        assert_eq!((root.0, 2 * root.width() - 1), (case.number("root"), case.number("n_nodes")));
        for at in (0..case.number("n_nodes")).map(NodeIndex) {
            let leaf = at.first_leaf();
            let child = |side: usize| (at.level() > 0).then(|| at.children()[side]);
            let parent = (at != root).then(|| NodeIndex::above(leaf, at.level() + 1));
            let sibling = parent.map(|parent| parent.children()[1 - parent.side_of(leaf)]);
            for (name, found) in
                [("left", child(0)), ("right", child(1)), ("parent", parent), ("sibling", sibling)]
            {
                assert_eq!(case.0[name][at.0 as usize].as_u64(), found.map(|at| at.0.into()));
            }
        }
    }
}

#[test]
fn tree_validation() {
    for case in cases("tree-validation") {
        let tree = verified_tree(&case.bytes("tree"), &case.bytes("group_id"));
        let expected = case.list("tree_hashes").into_iter().zip(case.list("resolutions"));
        for (at, (hash, resolution)) in (0..).map(NodeIndex).zip(expected) {
            assert_eq!(tree.subtree(at).unwrap().hash(at)[..], hash.hex().unwrap());
            let found: Vec<_> = tree.resolution(at).iter().map(|at| at.0).collect();
            assert_eq!(resolution.0, serde_json::json!(found));
        }
    }
}

#[test]
fn tree_operations() {
    // The cases name no group, so their leaves' signatures cannot be checked.
    let seat = |leaf, node: LeafNode| {
        let id = MemberId(*node.signature_key().first_chunk().unwrap());
        Member::new(leaf, id, node).unwrap()
    };
    for case in cases("tree-operations") {
        let mut tree =
            Tree::import(&case.bytes("tree_before"), |leaf, node| Ok(seat(leaf, node))).unwrap();
        case.expect("tree_hash_before", tree.hash());
        let sender = LeafIndex(case.number("proposal_sender"));
        match case.decoded("proposal") {
            Proposal::Add(package) => tree.add(seat(tree.vacancy().unwrap(), package.leaf_node)),
            Proposal::Update(node) => tree.replace_path(seat(sender, node), Vec::new()),
            Proposal::Remove(leaf) => tree.remove(leaf),
            other => panic!("{other:?} does not change a tree"),
        }
        case.expect("tree_after", tree.export());
        case.expect("tree_hash_after", tree.hash());
    }
}

fn path_keys(private: &Case, tree: &Tree) -> PathKeys {
    let mut keys =
        PathKeys::new(tree, LeafIndex(private.number("index")), private.key("encryption_priv"));
    for known in private.list("path_secrets") {
        let at = NodeIndex(known.number("node"));
        let (private_key, public_key) = node_key_pair(&known.key("path_secret"));
        assert_eq!(tree.encryption_key(at), Some(public_key.as_bytes()));
        keys.set(at, private_key);
    }
    keys
}

/// Merges `author`'s leaf and path into a copy of `tree`, and returns the provisional context too.
fn merged(case: &Case, tree: &Tree, author: LeafIndex, path: &UpdatePath) -> (Tree, Vec<u8>) {
    let (mut tree, group_id) = (tree.clone(), case.bytes("group_id"));
    let member = JUDGE.newcomer(path.leaf_node.clone(), &group_id, author).unwrap();
    tree.merge_path(member, &path.keys().unwrap()).unwrap();
    let context = case.context(group_id, case.number("epoch"), tree.hash()).encoded.clone();
    (tree, context)
}

/// A fresh path from `author`, and its commit secret.
fn own_path(case: &Case, tree: &Tree, author: LeafIndex, key: &SigningKey) -> (UpdatePath, Secret) {
    let own = OwnPath::derive(&Secret::random(&mut rng()), tree, author);
    let parent_hash = tree.leaf_parent_hash(author, &own.parent_keys()).unwrap();
    let leaf_node = LeafFields {
        encryption_key: own.leaf_key().as_bytes(),
        source: LeafSource::Commit { parent_hash: parent_hash.as_bytes() },
        ..tree.member(author).unwrap().node().fields()
    }
    .sign(key, &case.bytes("group_id"), author);
    // The context depends on the path's public keys, and its ciphertexts on the context.
    let mut path = UpdatePath { leaf_node, nodes: own.seal(tree, &[], &[], &mut rng()).unwrap() };
    let (next, context) = merged(case, tree, author, &path);
    path.nodes = own.seal(&next, &[], &context, &mut rng()).unwrap();
    (UpdatePath::decode_all(&path.encoded()).unwrap(), own.commit_secret())
}

#[test]
fn treekem() {
    for case in cases("treekem") {
        let tree = verified_tree(&case.bytes("ratchet_tree"), &case.bytes("group_id"));
        let privates = case.list("leaves_private");
        let members: Vec<_> = privates.iter().map(|private| path_keys(private, &tree)).collect();
        for update in case.list("update_paths") {
            let author = LeafIndex(update.number("sender"));
            let deliver = |path: UpdatePath, commit_secret: Secret| {
                let (next, context) = merged(&case, &tree, author, &path);
                let sealed =
                    SealedPath::new(&next, author, path.nodes, Vec::new(), context).unwrap();
                for keys in members.iter().filter(|keys| keys.leaf() != author) {
                    let found = keys.carried_into(&next).open(&next, &sealed).unwrap();
                    assert_eq!(found.expose(), commit_secret.expose());
                }
                (next, sealed)
            };
            let (next, sealed) =
                deliver(update.decoded("update_path"), update.key("commit_secret"));
            update.expect("tree_hash_after", next.hash());
            for keys in members.iter().filter(|keys| keys.leaf() != author) {
                let (_, ciphertext) = sealed.addressed_to(&next, keys.leaf()).unwrap();
                let HpkeCiphertext { kem_output, ciphertext } = ciphertext;
                let open = |key: &HpkePrivateKey| {
                    key.open("UpdatePathNode", &sealed.context, kem_output, ciphertext)
                };
                let expected = update.list("path_secrets")[keys.leaf().0 as usize].hex();
                assert_eq!(keys.held().find_map(open).map(|secret| secret.to_vec()), expected);
            }

            let private = privates.iter().find(|private| private.number("index") == author.0);
            let key = SigningKey::from_bytes(&private.unwrap().bytes("signature_priv")).unwrap();
            let (path, commit_secret) = own_path(&case, &tree, author, &key);
            deliver(path, commit_secret);
        }
    }
}
