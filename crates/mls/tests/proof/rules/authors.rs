//! The sender's side: what a member refuses to make, though its caller asks (§11, §12.2, §14).

use hawser_mls::{
    CommitRequest, Group, Held, KeyPackageSecrets, Lifetime, NO_PROPOSALS, Padding, PendingCommit,
    Staged, UnixTime,
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use super::prelude::*;
use crate::peer::{Change, EXPORT, Hawser, Registry};

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

#[test]
fn s6_3_1_a_message_fits_its_encoding() {
    let mut scene = Scene::new();
    let sent = scene.member.group_mut().encrypt(b"", b"", Padding::Bytes(usize::MAX), &mut rng());
    assert_eq!(sent, Err(Malformed::TooLarge.into()));
}

/// Two copies of a member use the same key, and only the guard keeps their nonces apart.
#[test]
fn s6_3_1_a_sender_draws_a_new_reuse_guard_for_each_message() {
    let scene = Scene::new();
    let sealed = |seed| {
        let (mut copy, mut rng) = (scene.member.group().clone(), ChaCha8Rng::seed_from_u64(seed));
        let message = copy.encrypt(b"hello", b"", Padding::None, &mut rng).unwrap();
        hawser_mls::PrivateMessage::parse(&message).unwrap().ciphertext.to_vec()
    };
    assert_eq!(sealed(1), sealed(1));
    assert_ne!(sealed(1), sealed(2));
}

#[test]
fn s7_2_a_client_lists_what_it_supports_but_no_default_type() {
    let mut identity = Hawser::new(b"me", NOW).identity;
    identity.extension_types = vec![1, 2, 3, 4, 5, TOPIC];
    let lifetime = Lifetime::starting(UnixTime(NOW), 60);
    let secrets = KeyPackageSecrets::generate_last_resort(&identity, lifetime, &mut rng());
    let KeyPackage { leaf, extensions, .. } =
        KeyPackage::from_message(&secrets.key_package().to_bytes());
    assert_eq!([leaf.versions, leaf.suites, leaf.credential_types], [[1]; 3]);
    assert!(leaf.proposal_types.is_empty());
    // The package's own extension is listed too (§10).
    assert_eq!(leaf.extension_types, [extensions[0].0, TOPIC]);
}

#[test]
fn s7_5_an_author_enters_an_epoch_only_with_the_keys_of_its_path() {
    let mut scene = Scene::new();
    scene.member.commit(&[]).unwrap();
    let (_, pending) = scene.member.pending.as_mut().unwrap();
    let mut saved = pending.to_bytes().to_vec();
    saved[50] ^= 1;
    *pending = PendingCommit::from_bytes(&saved).unwrap();
    assert_eq!(refusal(scene.member.merge()), Unreadable::PathKey.into());
}

#[test]
fn s8_4_each_use_of_a_psk_has_a_new_nonce() {
    let (rng, psk) = (&mut rng(), hawser_mls::wire::Psk::External(b"tides".into()));
    let [first, second] = [(); 2].map(|()| hawser_mls::wire::PskId::new(psk.clone(), rng).nonce);
    assert!(first.len() == 32 && first != second);
}

#[test]
fn s8_5_an_exported_secret_is_no_longer_than_the_kdf_can_give() {
    let scene = Scene::new();
    let export = |length| scene.member.group().export_secret(b"proof", b"", length);
    assert_eq!(export(255 * 32).unwrap().to_vec(), scene.model.export("proof", b"", 255 * 32));
    assert_eq!(export(255 * 32 + 1).err(), Some(Malformed::TooLarge.into()));
}

#[test]
fn s10_each_key_package_has_its_own_init_key() {
    let mut client = Hawser::new(b"me", NOW);
    let [first, second] =
        [(); 2].map(|()| KeyPackage::from_message(&client.key_package().unwrap()));
    assert_ne!(first.init_key, second.init_key);
}

#[test]
fn s11_a_group_begins_at_epoch_0_with_one_leaf_no_transcript_and_a_new_secret() {
    let (identity, rng) = (Hawser::new(b"creator", NOW).identity, &mut rng());
    let [group, twin] = [(); 2]
        .map(|()| Group::create(b"group", <_>::default(), &identity, &Registry, rng).unwrap());
    let public = group.public();
    assert_eq!((public.epoch().0, public.depth(), public.member_count()), (0, 0, 1));
    assert!(public.group_context().confirmed_transcript_hash.is_empty());
    assert_ne!(group.epoch_authenticator(), twin.epoch_authenticator());
}

#[test]
fn s11_a_creator_supports_the_extensions_that_it_chooses() {
    let identity = Hawser::new(b"creator", NOW).identity;
    let extensions = hawser_mls::Extensions::default().with(NOVEL, []);
    let created = Group::create(b"group", extensions, &identity, &Registry, &mut rng());
    assert_eq!(created.err(), Some(Violation::MissingCapability.into()));
}

#[test]
fn s12_2_an_author_refuses_its_own_invalid_list() {
    let mut scene = Scene::new();
    let topic = || Change::Topic(vec![]);
    for (changes, expected) in [
        (vec![Change::Remove(ME)], Violation::RemovesCommitter),
        (vec![Change::Remove(2), Change::Remove(2)], Violation::LeafChangedTwice),
        (vec![topic(), topic()], Violation::ExtensionsChangedTwice),
    ] {
        assert_eq!(refusal(scene.member.commit(&changes)), expected.into());
    }
}

#[test]
fn s12_2_an_author_cites_only_what_is_valid_and_prefers_removes_and_later_updates() {
    let scene = Scene::new();
    let propose = |leaf, proposal| scene.model.propose(leaf, proposal).message;
    let update = |leaf| propose(leaf, Update(scene.model.updated(leaf, |_| ())));
    let mut untagged = propose(0, Remove(3));
    *untagged.last_mut().unwrap() ^= 1;
    let sent =
        [update(1), update(1), update(2), propose(0, Remove(2)), propose(0, Remove(ME)), untagged];
    let request =
        CommitRequest { cited: sent.iter().map(Vec::as_slice).collect(), ..Default::default() };
    let built = scene.member.group().commit(request, UnixTime(NOW), &Registry, &mut rng()).unwrap();
    assert_eq!(built.used, [1, 3]);
    scene.view.validate_commit(&built.commit, &sent, UnixTime(NOW), &Registry).unwrap();
}

#[test]
fn s12_4_3_1_a_joiner_signs_with_the_key_of_its_leaf() {
    let mut doorstep = Doorstep::new();
    doorstep.member.identity = Hawser::new(b"another", NOW).identity;
    let joined = doorstep.join(&doorstep.admission(), &Invitation::default());
    assert_eq!(refusal(joined), Missing::SigningKey.into());
}

#[test]
fn s12_4_3_2_an_external_commit_starts_from_this_epochs_group_info() {
    let mut scene = Scene::new();
    let stale = scene.model.group_info(0);
    scene.accepts(Draft::by(0));
    let forged = GroupInfo { signer: signer(), ..scene.model.group_info(0) };
    for (info, expected) in [
        (stale, Error::WrongEpoch { current: 4, found: 3 }),
        (forged, Violation::GroupInfoSignature.into()),
    ] {
        let info = hawser_mls::GroupInfo::from_bytes(&info.to_message()).unwrap();
        let (joiner, now) = (Hawser::new(b"joiner", NOW).identity, UnixTime(NOW));
        let built =
            Group::external_commit(&scene.view, &info, &joiner, &[], now, &Registry, &mut rng());
        assert_eq!(built.err(), Some(expected));
    }
}

#[test]
fn s14_building_a_commit_changes_nothing() {
    let mut scene = Scene::new();
    scene.member.save().unwrap();
    scene.member.commit(&[Change::Remove(1)]).unwrap();
    scene.member.discard().unwrap();
    assert_eq!(scene.member.export().unwrap(), scene.model.export(EXPORT.0, EXPORT.1, EXPORT.2));
    scene.assert_untouched();
}

#[test]
fn s14_a_commit_that_lost_is_never_merged_nor_one_that_follows_it() {
    let (mut scene, mut fork) = (Scene::new(), Scene::new());
    let stage = |scene: &Scene, committer| {
        let commit = scene.model.commit(&Draft::by(committer)).message;
        let commit =
            scene.view.validate_commit(&commit, NO_PROPOSALS, UnixTime(NOW), &Registry).unwrap();
        let Ok(Staged::Member(staged)) = scene.member.group().stage(&commit, Held::default())
        else {
            panic!("an honest rotation");
        };
        (commit, staged)
    };
    let loser = stage(&scene, 1);
    fork.accepts(Draft::by(1));
    scene.accepts(Draft::by(2));
    scene.member.save().unwrap();
    let late = Error::WrongEpoch { current: 4, found: 3 };
    for ((commit, staged), expected) in [(loser, late), (stage(&fork, 3), Error::WrongGroup)] {
        assert_eq!(scene.member.group_mut().apply(&commit, Held::default()), Err(expected));
        assert_eq!(scene.member.group_mut().merge(staged), Err(expected));
        scene.assert_untouched();
    }
}
