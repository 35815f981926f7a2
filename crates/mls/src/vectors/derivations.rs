//! The vectors for primitives and for the secrets derived with them.

use super::case::{Case, cases, rng};
use crate::codec::{Encode, Reader};
use crate::public::{Context, confirmed_transcript_hash, interim_transcript_hash};
use crate::secrets::{
    KeySchedule, Ratchet, RatchetLimits, SecretTree, joiner_secret, open_welcome, psk_secret,
    sender_data_key, welcome_secret,
};
use crate::suite::{
    AeadKey, HpkePrivateKey, HpkePublicKey, Secret, SignaturePublicKey, SigningKey, ref_hash,
};
use crate::wire::{AuthData, FramedContent, LeafIndex, Psk, PskId, Welcome, WireFormat};

fn expect_expansion(part: &Case, context: &[u8]) {
    let mut out = vec![0; part.number("length") as usize];
    part.key::<Secret>("secret").expander().fill(part.text("label").as_bytes(), context, &mut out);
    part.expect("out", out);
}

#[test]
fn crypto_basics() {
    for case in cases("crypto-basics") {
        let part = case.part("ref_hash");
        part.expect("out", ref_hash(part.text("label"), &part.bytes("value")));

        let part = case.part("expand_with_label");
        expect_expansion(&part, &part.bytes("context"));
        let part = case.part("derive_tree_secret");
        expect_expansion(&part, &part.number("generation").to_be_bytes());
        let part = case.part("derive_secret");
        part.expect_secret(
            "out",
            &part.key::<Secret>("secret").derive(part.text("label").as_bytes()),
        );

        let part = case.part("sign_with_label");
        let (label, content) = (part.text("label"), part.bytes("content"));
        let key = SigningKey::from_bytes(&part.bytes("priv")).unwrap();
        part.expect("pub", key.public_key().as_bytes());
        part.expect("signature", key.sign(label, &content));
        assert!(key.public_key().verify(label, &content, &part.bytes("signature")));

        let part = case.part("encrypt_with_label");
        let (label, context) = (part.text("label"), part.bytes("context"));
        let public_key: HpkePublicKey = part.key("pub");
        let ours = public_key.seal(label, &context, &part.bytes("plaintext"), &mut rng()).unwrap();
        for (kem_output, ciphertext) in [ours, (part.bytes("kem_output"), part.bytes("ciphertext"))]
        {
            let opened =
                part.key::<HpkePrivateKey>("priv").open(label, &context, &kem_output, &ciphertext);
            part.expect("plaintext", opened.unwrap());
        }
    }
}

#[test]
fn key_schedule() {
    for case in cases("key-schedule") {
        let mut init_secret: Secret = case.key("initial_init_secret");
        for (number, epoch) in (0..).zip(case.list("epochs")) {
            let context = epoch.context(case.bytes("group_id"), number, &epoch.bytes("tree_hash"));
            epoch.expect("group_context", &context.encoded);
            let (commit_secret, psk_secret) = (epoch.key("commit_secret"), epoch.key("psk_secret"));
            let joiner_secret = joiner_secret(&init_secret, &commit_secret, &context.encoded);
            let schedule = KeySchedule::next(&init_secret, &commit_secret, &psk_secret, &context);
            let KeySchedule { epoch: secrets, messages, confirmation_tag } = schedule;
            for (name, secret) in [
                ("joiner_secret", &joiner_secret),
                ("welcome_secret", &welcome_secret(&joiner_secret, &psk_secret)),
                ("init_secret", &secrets.init_secret),
                ("sender_data_secret", &messages.sender_data_secret),
                ("encryption_secret", &messages.encryption_secret),
                ("exporter_secret", &secrets.exporter_secret),
                ("epoch_authenticator", &secrets.authenticator),
                ("external_secret", &secrets.external_secret),
                ("membership_key", &secrets.membership_key),
                ("resumption_psk", &messages.resumption_psk),
            ] {
                epoch.expect_secret(name, secret);
            }
            // The confirmation key is wiped as soon as it has made the tag.
            let confirmation_key: Secret = epoch.key("confirmation_key");
            assert_eq!(confirmation_tag, confirmation_key.mac(&context.confirmed_transcript_hash));
            epoch.expect("external_pub", secrets.external_key_pair().1.as_bytes());

            let exporter = epoch.part("exporter");
            let mut out = vec![0; exporter.number("length") as usize];
            secrets.export(exporter.text("label").as_bytes(), &exporter.bytes("context"), &mut out);
            exporter.expect("secret", out);
            init_secret = secrets.init_secret.clone();
        }
    }
}

#[test]
fn pre_shared_keys() {
    for case in cases("psk_secret") {
        let (ids, keys): (Vec<_>, Vec<_>) = (case.list("psks").iter())
            .map(|psk| {
                let id = PskId {
                    psk: Psk::External(psk.bytes("psk_id")),
                    nonce: psk.bytes("psk_nonce"),
                };
                (id, psk.bytes("psk"))
            })
            .unzip();
        let find = |psk: &Psk| ids.iter().position(|id| id.psk == *psk).map(|at| &keys[at][..]);
        case.expect_secret("psk_secret", &psk_secret(&ids, find).unwrap());
    }
}

/// A handshake key, which a group never needs, from the same parts as an application key.
pub(super) fn handshake_key(tree: &SecretTree, leaf: LeafIndex, generation: u32) -> AeadKey {
    let (leaf_secret, _) = tree.leaf_secret(leaf).unwrap();
    Ratchet::advance(leaf_secret.derive(b"handshake"), 0, generation, 0).0
}

#[test]
fn secret_tree() {
    let expect_key = |part: &Case, prefix: &str, key: &AeadKey| {
        part.expect(&format!("{prefix}key"), *key.key);
        part.expect(&format!("{prefix}nonce"), *key.nonce);
    };
    for case in cases("secret-tree") {
        let part = case.part("sender_data");
        expect_key(
            &part,
            "",
            &sender_data_key(&part.key("sender_data_secret"), &part.bytes("ciphertext")),
        );

        let leaves = case.list("leaves");
        let unused = SecretTree::new(&case.key("encryption_secret"), leaves.len().ilog2());
        let (mut tree, limits) = (unused.clone(), RatchetLimits { ahead: 100, behind: 0 });
        for (leaf, keys) in (0..).map(LeafIndex).zip(leaves) {
            for part in keys.items() {
                let generation = part.number("generation");
                expect_key(&part, "handshake_", &handshake_key(&unused, leaf, generation));
                let step = tree.prepare(leaf, generation, limits).unwrap();
                expect_key(&part, "application_", &step.key);
                tree.consume(step, limits);
            }
        }
    }
}

#[test]
fn transcript_hashes() {
    for case in cases("transcript-hashes") {
        let bytes = case.bytes("authenticated_content");
        let mut reader = Reader::new(&bytes);
        assert_eq!(reader.read(), Ok(WireFormat::PublicMessage));
        let content: FramedContent = reader.read().unwrap();
        let auth = AuthData::read(&mut reader, &content.content).unwrap();
        let before = case.bytes("interim_transcript_hash_before");
        let confirmed = confirmed_transcript_hash(&before, &content.encoded(), &auth.signature);
        case.expect("confirmed_transcript_hash_after", confirmed);
        let tag = auth.confirmation_tag.unwrap();
        assert!(case.key::<Secret>("confirmation_key").verify_mac(&confirmed, &tag));
        case.expect("interim_transcript_hash_after", interim_transcript_hash(&confirmed, &tag));
    }
}

#[test]
fn welcome() {
    for case in cases("welcome") {
        // The case has no leaf key, and opening a Welcome does not use one.
        let package = case.key_package_secrets("init_priv");
        let welcome = Welcome::from_bytes(&case.bytes("welcome")).unwrap();
        let (info, secrets, psk_secret) = open_welcome(&welcome, &package, &[]).unwrap();
        assert!(
            info.is_signed_by(&SignaturePublicKey::from_slice(&case.bytes("signer_pub")).unwrap())
        );
        let schedule =
            KeySchedule::join(&secrets.joiner_secret, &psk_secret, &Context::new(info.context));
        assert_eq!(schedule.confirmation_tag[..], info.confirmation_tag);
    }
}
