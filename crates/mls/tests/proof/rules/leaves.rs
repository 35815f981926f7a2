//! Leaf nodes (§5.3, §7.2, §7.3). A rule for every leaf is tried in each of the five places where
//! one arrives: an Add, an Update, a path, an external commit and a joiner's tree.

use super::prelude::*;

/// Commits that bring in a leaf with `change`: by Add, by Update, by path and by external commit.
fn carriers<'a>(model: &'a Model, change: &'a impl Fn(&Model, &mut Leaf)) -> [Draft<'a>; 4] {
    let change = |leaf: &mut Leaf| change(model, leaf);
    let external = Draft { outsider: Some(model.stranger()), ..Draft::of([model.external_init()]) };
    [
        Draft::of([Add(model.package(change))]),
        Draft::citing([model.propose(1, Update(model.updated(1, change)))]),
        Draft { leaf: edit(change), ..Draft::by(0) },
        Draft { leaf: edit(change), ..external },
    ]
}

/// Tries `change` everywhere, in a group with these extensions.
#[track_caller]
fn refused_under(
    extensions: &[(u16, Vec<u8>)],
    change: impl Fn(&Model, &mut Leaf),
    expected: impl Into<Error> + Copy,
) {
    let mut scene = Scene::new();
    scene.accepts(Draft::of([Extensions(extensions.to_vec())]));
    let model = scene.model.clone();
    for draft in carriers(&model, &change) {
        scene.refuses(draft, expected);
    }

    let mut doorstep = Doorstep::new();
    let resident = doorstep.model.package(|leaf| change(&doorstep.model, leaf));
    let proposals = [Extensions(extensions.to_vec()), doorstep.add.clone(), Add(resident)];
    let forged = doorstep.model.commit(&Draft::of(proposals));
    assert_eq!(refusal(doorstep.join(&forged, &Invitation::default())), expected.into());
}

#[track_caller]
fn refused(change: impl Fn(&Model, &mut Leaf), expected: impl Into<Error> + Copy) {
    refused_under(&[], change, expected);
}

#[track_caller]
fn accepted(change: impl Fn(&Model, &mut Leaf)) {
    for carrier in 0..4 {
        let mut scene = Scene::new();
        let model = scene.model.clone();
        scene.accepts(carriers(&model, &change).into_iter().nth(carrier).unwrap());
    }
}

/// Tries `change` where a leaf replaces another: in an Update and in a path.
#[track_caller]
fn refused_as_successor(change: impl Fn(&Leaf, &mut Leaf), expected: Violation) {
    let mut scene = Scene::new();
    let old = scene.model.tree.leaf(1).clone();
    let update = Update(scene.model.updated(1, |leaf| change(&old, leaf)));
    scene.refuses(Draft::citing([scene.model.propose(1, update)]), expected);
    scene.refuses(Draft { leaf: edit(|leaf| change(&old, leaf)), ..Draft::by(1) }, expected);
}

#[test]
fn s5_1_1_an_encryption_key_has_the_suites_length() {
    refused(|_, leaf| leaf.encryption_key.push(0), Violation::PublicKey);
}

/// HPKE refuses to encrypt to such a key (RFC 9180 §7.1.4), so it would stop others committing.
#[test]
fn s5_1_1_an_encryption_key_is_not_of_small_order() {
    for first in [0, 1] {
        refused(|_, leaf| leaf.encryption_key = cat![[first], [0; 31]], Violation::PublicKey);
    }
    let order_eight = "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800";
    let byte = |at: usize| u8::from_str_radix(&order_eight[2 * at..][..2], 16).unwrap();
    refused(|_, leaf| leaf.encryption_key = (0..32).map(byte).collect(), Violation::PublicKey);
}

#[test]
fn s5_1_1_a_signature_key_has_the_suites_length() {
    refused(|_, leaf| leaf.signature_key.push(0), Violation::PublicKey);
}

/// With the neutral point as key and as `R`, and zero as `S`, lax Ed25519 accepts any message.
#[test]
fn s5_1_2_a_signature_key_that_anyone_can_sign_for_is_refused() {
    let weaken = |leaf: &mut Leaf| {
        (leaf.signature_key, leaf.signature) = (cat![[1], [0; 31]], cat![[1], [0; 63]]);
    };
    Scene::new()
        .refuses(Draft { signed_leaf: edit(weaken), ..Draft::by(0) }, Violation::LeafSignature);
}

#[test]
fn s5_3_1_a_new_credential_is_validated_by_the_application() {
    refused(|_, leaf| leaf.credential = b"revoked".to_vec(), Violation::CredentialRefused);
}

#[test]
fn s5_3_1_a_replaced_credential_is_a_valid_successor() {
    let expected = Violation::CredentialSuccessor;
    refused_as_successor(|_, leaf| leaf.credential = b"someone else".to_vec(), expected);
    refused_as_successor(|_, leaf| leaf.credential.extend(b"#stale"), expected);
    accepted(|_, leaf| leaf.credential.extend(b"#renewed"));
}

#[test]
fn s5_3_1_an_external_senders_credential_is_validated_by_the_application() {
    let mut x509 = Leaf::new(b"service", NOW);
    x509.use_x509();
    let revoked = Leaf::new(b"revoked", NOW);
    for (sender, expected) in
        [(revoked, Violation::CredentialRefused), (x509, Violation::CredentialType)]
    {
        let senders = vec![external_sender(&sender)];
        Scene::new().refuses(Draft::of([Extensions(senders.clone())]), expected);
        let mut doorstep = Doorstep::new();
        doorstep.model.context.extensions = senders;
        let joined = doorstep.join(&doorstep.admission(), &Invitation::default());
        assert_eq!(refusal(joined), expected.into());
    }
}

#[test]
fn s7_2_a_leaf_lists_its_own_credential_type() {
    refused(|_, leaf| leaf.credential_types = vec![2], Violation::CredentialType);
}

#[test]
fn s7_2_a_leaf_signs_its_group_and_its_place() {
    let mut scene = Scene::new();
    let here = scene.model.context.group_id.clone();
    for (group_id, index) in [(fresh(), 1), (here, 2)] {
        let resign = |leaf: &mut Leaf| leaf.sign(&group_id, index);
        scene
            .refuses(Draft { signed_leaf: edit(resign), ..Draft::by(1) }, Violation::LeafSignature);
        let update = Update(edit(resign).apply(scene.model.updated(1, |_| ())));
        scene.refuses(Draft::citing([scene.model.propose(1, update)]), Violation::LeafSignature);
    }
}

#[test]
fn s7_3_a_leaf_is_signed_by_its_own_key() {
    let mut scene = Scene::new();
    let spoil = |leaf: &mut Leaf| leaf.signature[0] ^= 1;
    let package = KeyPackage::new(edit(spoil).apply(scene.model.stranger()));
    let update = Update(edit(spoil).apply(scene.model.updated(1, |_| ())));
    let [path, external] = [0; 2].map(|_| Draft { signed_leaf: edit(spoil), ..Draft::by(0) });
    let (outsider, by_value) = (Some(scene.model.stranger()), vec![scene.model.external_init()]);
    for draft in [
        Draft::of([Add(package)]),
        Draft::citing([scene.model.propose(1, update)]),
        path,
        Draft { outsider, by_value, ..external },
    ] {
        scene.refuses(draft, Violation::LeafSignature);
    }
}

#[test]
fn s7_3_a_leaf_supports_the_groups_version() {
    refused(|_, leaf| leaf.versions = vec![2], Violation::MissingCapability);
}

#[test]
fn s7_3_a_leaf_supports_the_groups_cipher_suite() {
    refused(|_, leaf| leaf.suites = vec![2], Violation::MissingCapability);
}

#[test]
fn s7_3_a_leaf_has_the_required_capabilities() {
    let drop_topics = |_: &Model, leaf: &mut Leaf| leaf.extension_types.clear();
    refused_under(&[required(&[TOPIC], &[], &[])], drop_topics, Violation::MissingCapability);
    accepted(drop_topics);
}

#[test]
fn s7_3_every_member_supports_a_leafs_credential_type() {
    refused(|_, leaf| leaf.use_x509(), Violation::CredentialType);
}

#[test]
fn s7_3_a_leaf_lists_its_own_extensions() {
    refused(|_, leaf| leaf.extensions = vec![(NOVEL, vec![])], Violation::UnlistedExtension);
    accepted(|_, leaf| leaf.extensions = vec![(1, opaque(b"application id")), (TOPIC, vec![])]);
}

#[test]
fn s7_3_a_leaf_in_an_update_has_that_source() {
    let mut scene = Scene::new();
    for source in [scene.model.stranger().source, Source::Commit { parent_hash: fresh() }] {
        let update = Update(scene.model.updated(1, |leaf| leaf.source = source.clone()));
        scene.refuses(Draft::citing([scene.model.propose(1, update)]), Violation::LeafSource);
    }
}

#[test]
fn s7_3_a_leaf_in_a_path_has_that_source() {
    let mut scene = Scene::new();
    for source in [scene.model.stranger().source, Source::Update] {
        let leaf = edit(|leaf: &mut Leaf| leaf.source = source.clone());
        scene.refuses(Draft { leaf, ..Draft::by(0) }, Violation::LeafSource);
    }
}

#[test]
fn s7_3_a_leaf_changes_the_encryption_key_that_it_replaces() {
    let keep = |old: &Leaf, leaf: &mut Leaf| leaf.encryption_key = old.encryption_key.clone();
    refused_as_successor(keep, Violation::UnchangedEncryptionKey);
}

#[test]
fn s7_3_a_signature_key_is_unique_in_the_tree() {
    let copy = |model: &Model, leaf: &mut Leaf| leaf.take_signature_key_of(model.tree.leaf(3));
    refused(copy, Violation::DuplicateSignatureKey);
}

#[test]
fn s7_3_an_encryption_key_is_unique_in_the_tree() {
    for node in [6, 5] {
        let copy =
            |model: &Model, leaf: &mut Leaf| leaf.encryption_key = model.tree.key(node).unwrap();
        refused(copy, Violation::DuplicateEncryptionKey);
    }
}

/// X25519 ignores the top bit, so setting it spells the same key another way.
#[test]
fn s7_3_an_encryption_key_cannot_hide_behind_another_spelling() {
    let respell = |model: &Model, leaf: &mut Leaf| {
        leaf.encryption_key = model.tree.key(6).unwrap();
        leaf.encryption_key[31] |= 0x80;
    };
    refused(respell, Violation::PublicKey);
}

#[test]
fn s13_4_a_leaf_supports_every_extension_of_the_group() {
    let drop_topics = |_: &Model, leaf: &mut Leaf| leaf.extension_types.clear();
    refused_under(&[(TOPIC, b"tides".to_vec())], drop_topics, Violation::MissingCapability);
}

#[test]
fn s13_4_a_leaf_has_one_extension_of_a_type() {
    refused(|_, leaf| leaf.extensions = vec![(TOPIC, vec![]); 2], Malformed::DuplicateExtension);
}

#[test]
fn s13_5_unknown_capabilities_and_leaf_extensions_are_ignored() {
    accepted(|_, leaf| {
        let Leaf { versions, suites, extension_types, proposal_types, credential_types, .. } = leaf;
        for list in [versions, suites, extension_types, proposal_types, credential_types] {
            list.insert(0, 0x2A2A);
        }
        leaf.extensions.push((0x2A2A, fresh()));
    });
}
