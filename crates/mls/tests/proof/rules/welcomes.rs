//! Welcomes and the GroupInfo inside them (§12.4.3, §12.4.3.1).

use hawser_mls::{Group, TreeSource, Welcome};

use super::prelude::*;
use crate::peer::Registry;

/// The Welcome is refused, whether the tree is new or shared, and an honest one still works.
#[track_caller]
fn refused(make: impl Fn(&Doorstep, &Forged) -> Vec<u8>, expected: impl Into<Error> + Copy) {
    let mut doorstep = Doorstep::new();
    let forged = doorstep.admission();
    let (welcome, tree) = (make(&doorstep, &forged), forged.next.tree.encode());
    assert_eq!(refusal(doorstep.member.join(&welcome, &tree)), expected.into());
    let package = doorstep.member.package.clone().unwrap();
    doorstep.join(&forged, &Invitation::default()).unwrap();

    let (shared, key) = (doorstep.member.group().public(), &doorstep.member.identity.signing_key);
    let join = |welcome| {
        Group::join(&welcome, &package, key.clone(), TreeSource::Shared(shared), &[], &Registry)
    };
    assert!(Welcome::from_bytes(&welcome).and_then(join).is_err(), "accepted with a shared tree");
}

#[track_caller]
fn refused_invitation(invitation: Invitation, expected: impl Into<Error> + Copy) {
    refused(|_, forged| forged.welcome(&invitation), expected);
}

#[track_caller]
fn refused_info(change: impl Fn(&mut GroupInfo), expected: impl Into<Error> + Copy) {
    refused_invitation(Invitation { info: edit(change), ..Invitation::default() }, expected);
}

/// The committer lies about the epoch, and derives everything from the lie.
#[track_caller]
fn refused_epoch(change: impl Fn(&mut Model), expected: impl Into<Error> + Copy) {
    refused(|_, forged| forged.clone().rewrite(&change).welcome(&Invitation::default()), expected);
}

#[track_caller]
fn refused_bytes(change: impl Fn(&mut Vec<u8>), expected: impl Into<Error> + Copy) {
    refused(|_, forged| edit(&change).apply(forged.welcome(&Invitation::default())), expected);
}

#[test]
fn s12_4_3_1_a_welcome_has_an_entry_for_the_key_package() {
    refused_bytes(|welcome| welcome[9] ^= 1, Unreadable::NotWelcomed);
}

#[test]
fn s12_4_3_1_a_welcome_has_the_key_packages_cipher_suite() {
    refused_bytes(|welcome| welcome[5] = 3, Violation::CipherSuite);
}

#[test]
fn s12_4_3_1_the_group_secrets_are_encrypted_to_the_init_key() {
    let to_the_leaf = |_: &Doorstep, forged: &Forged| {
        let mut package = forged.added[0].1.clone();
        let reference = package.reference();
        package.init_key = package.leaf.encryption_key.clone();
        let forged = Forged { added: vec![(ME, package)], ..forged.clone() };
        let mut welcome = forged.welcome(&Invitation::default());
        welcome[9..41].copy_from_slice(&reference);
        welcome
    };
    refused(to_the_leaf, Unreadable::Welcome);
}

#[test]
fn s12_4_3_1_the_group_info_is_encrypted_under_the_joiner_secret() {
    let secrets = edit(|secrets: &mut Vec<u8>| secrets[1] ^= 1);
    refused_invitation(Invitation { secrets, ..Invitation::default() }, Unreadable::Welcome);
    refused_bytes(|welcome| *welcome.last_mut().unwrap() ^= 1, Unreadable::Welcome);
}

#[test]
fn s12_4_3_1_the_joiner_holds_every_psk() {
    refused_epoch(|next| next.psks = vec![Key::external(b"unheard of")], Missing::Psk);
    let mut doorstep = Doorstep::new();
    let forged = doorstep.admission().rewrite(|next| next.psks = PSKS.map(Key::external).into());
    doorstep.join(&forged, &Invitation::default()).unwrap();
}

/// The engine joins no group by reinitialising or branching, which covers their rules (§11.2, §11.3).
#[test]
fn s12_4_3_1_a_welcome_that_resumes_another_group_is_refused() {
    for usage in [2, 3] {
        refused_epoch(|next| next.psks = vec![next.resumption(usage)], Missing::Psk);
    }
}

#[test]
fn s12_4_3_1_the_group_info_is_signed_by_its_signer() {
    refused_info(|info| info.signer_index = 1, Violation::GroupInfoSignature);
    refused_info(|info| info.signer = signer(), Violation::GroupInfoSignature);
}

#[test]
fn s12_4_3_1_the_signer_is_a_leaf_that_is_not_blank() {
    for leaf in [BLANK, 8, u32::MAX] {
        refused_info(|info| info.signer_index = leaf, Violation::UnknownSender);
    }
}

#[test]
fn s12_4_3_1_the_group_has_the_key_packages_version_and_cipher_suite() {
    refused_epoch(|next| next.context.version = 2, Malformed::Version);
    refused_epoch(|next| next.context.suite = 3, Violation::CipherSuite);
}

#[test]
fn s12_4_3_1_a_path_secret_yields_the_keys_in_the_tree() {
    let path_secret = edit(|secret: &mut Option<Vec<u8>>| *secret = Some(fresh()));
    refused_invitation(Invitation { path_secret, ..Invitation::default() }, Unreadable::PathKey);
}

#[test]
fn s12_4_3_1_a_path_secret_yields_the_key_of_every_node_above() {
    for level in 0..3 {
        let mut doorstep = Doorstep::new();
        let keys = edit(|keys: &mut Vec<_>| keys[level] = fresh_key());
        let forged = doorstep.model.commit(&Draft {
            committer: 4,
            keys,
            ..Draft::of([doorstep.add.clone()])
        });
        assert_eq!(
            refusal(doorstep.join(&forged, &Invitation::default())),
            Unreadable::PathKey.into()
        );
    }
}

/// Without it the joiner would lack a key that later commits encrypt to.
#[test]
fn s12_4_3_1_a_commit_with_a_path_gives_the_joiner_a_path_secret() {
    let path_secret = edit(|secret: &mut Option<Vec<u8>>| *secret = None);
    refused_invitation(Invitation { path_secret, ..Invitation::default() }, Unreadable::PathSecret);
}

#[test]
fn s12_4_3_1_the_confirmation_tag_is_valid() {
    refused_info(|info| info.tag[0] ^= 1, Unreadable::ConfirmationTag);
    refused_info(|info| info.context.epoch += 1, Unreadable::ConfirmationTag);
    refused_info(|info| info.context.transcript[0] ^= 1, Unreadable::ConfirmationTag);
}

#[test]
fn s13_4_the_joiner_supports_every_extension_of_the_group() {
    let mut doorstep = Doorstep::new();
    let Model { tree, context, .. } = &mut doorstep.model;
    tree.leaves.iter_mut().flatten().for_each(|leaf| leaf.extension_types.push(NOVEL));
    tree.rekey_all(&context.group_id);
    context.extensions = vec![(NOVEL, vec![])];
    let refusal = refusal(doorstep.join(&doorstep.admission(), &Invitation::default()));
    assert_eq!(refusal, Violation::MissingCapability.into());
}

#[test]
fn s13_4_a_group_info_has_one_extension_of_a_type() {
    refused_info(|info| info.extensions.extend_from_within(..), Malformed::DuplicateExtension);
}

#[test]
fn s13_4_unknown_extensions_of_a_group_info_are_ignored() {
    let mut doorstep = Doorstep::new();
    let info = edit(|info: &mut GroupInfo| info.extensions.push((0x2A2A, fresh())));
    doorstep.join(&doorstep.admission(), &Invitation { info, ..Invitation::default() }).unwrap();
}
