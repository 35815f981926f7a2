//! The vectors in which a client joins a group and follows it, through the public interface.

use super::case::cases;
use crate::*;

fn follow(file: &str) {
    for case in cases(file) {
        let psks: Vec<_> = (case.list("external_psks").iter())
            .map(|psk| ExternalPsk { id: psk.bytes("psk_id"), secret: psk.bytes("psk").into() })
            .collect();
        let package = case.key_package_secrets("encryption_priv");
        let key = SigningKey::from_bytes(&case.bytes("signature_priv")).unwrap();
        let welcome = Welcome::from_bytes(&case.bytes("welcome")).unwrap();
        let tree = case.part("ratchet_tree").hex();
        let tree = tree.as_deref().map_or(TreeSource::InWelcome, TreeSource::Bytes);
        let (mut group, _) =
            Group::join(&welcome, &package, key, tree, &psks, &AnyCredential).unwrap();
        case.expect("initial_epoch_authenticator", group.epoch_authenticator());

        // All of a case's key packages were made at about the same time.
        let lifetime = package.key_package().lifetime().unwrap();
        let now = UnixTime(lifetime.not_before.0 + lifetime.seconds() / 2);
        for epoch in case.list("epochs") {
            let cited: Vec<_> =
                epoch.list("proposals").iter().map(|one| one.hex().unwrap()).collect();
            let commit =
                group.public().validate_commit(&epoch.bytes("commit"), &cited, now, &AnyCredential);
            assert!(
                group.apply(&commit.unwrap(), Held { psks: &psks, ..Held::default() }).unwrap()
            );
            epoch.expect("epoch_authenticator", group.epoch_authenticator());
        }
    }
}

#[test]
fn welcome() {
    follow("passive-client-welcome");
}

#[test]
fn handling_commit() {
    follow("passive-client-handling-commit");
}

#[test]
fn random() {
    follow("passive-client-random");
}
