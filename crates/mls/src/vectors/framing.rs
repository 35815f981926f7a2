//! The vectors for encodings and for the protection of messages.

use super::case::{Case, cases, rng};
use super::derivations::handshake_key;
use crate::codec::{Decode, Encode, Length, Reader};
use crate::error::Violation;
use crate::group::{Group, Padding};
use crate::member::{Identity, Member, MemberId};
use crate::public::{Handshake, PublicGroup};
use crate::secrets::{
    Envelope, GroupSecrets, KeySchedule, LeafTemplate, PathKeys, SecretTree, SenderData,
};
use crate::suite::{HpkePrivateKey, Secret, SigningKey};
use crate::tree::{Tree, WireNode};
use crate::wire::*;
use crate::{AnyCredential, NO_PROPOSALS};

#[test]
fn vector_lengths() {
    for case in cases("deserialization") {
        let length = case.number("length") as usize;
        assert_eq!(Reader::whole(&case.bytes("vlbytes_header"), Reader::length), Ok(length));
        case.expect("vlbytes_header", Length::of(length).as_bytes());
    }
}

fn round_trip<T: Encode + Decode>(case: &Case, key: &str) {
    case.expect(key, case.decoded::<T>(key).encoded());
}

#[test]
fn messages() {
    for case in cases("messages") {
        macro_rules! message_round_trip {
            ($key:expr, $parse:expr) => {
                case.expect($key, $parse(&case.bytes($key)).unwrap().to_bytes())
            };
        }
        message_round_trip!("mls_welcome", Welcome::from_bytes);
        message_round_trip!("mls_group_info", GroupInfo::from_bytes);
        message_round_trip!("mls_key_package", KeyPackage::from_bytes);
        message_round_trip!("public_message_application", PublicMessage::from_bytes);
        message_round_trip!("public_message_proposal", PublicMessage::from_bytes);
        message_round_trip!("public_message_commit", PublicMessage::from_bytes);
        message_round_trip!("private_message", PrivateMessage::parse);
        round_trip::<Vec<Option<WireNode>>>(&case, "ratchet_tree");
        round_trip::<KeyPackage>(&case, "add_proposal");
        round_trip::<LeafNode>(&case, "update_proposal");
        round_trip::<LeafIndex>(&case, "remove_proposal");
        round_trip::<PskId>(&case, "pre_shared_key_proposal");
        round_trip::<ReInit>(&case, "re_init_proposal");
        round_trip::<Vec<u8>>(&case, "external_init_proposal");
        round_trip::<Extensions>(&case, "group_context_extensions_proposal");
        round_trip::<Commit>(&case, "commit");
        round_trip::<GroupSecrets>(&case, "group_secrets");
    }
}

const SENDER: LeafIndex = LeafIndex(1);

/// The two members of a group with the case's context and secrets. The second is the sender.
fn pair(case: &Case) -> [Group; 2] {
    let keys = [SigningKey::generate(&mut rng()), sender_key(case)];
    let (leaf_key, public_key) = HpkePrivateKey::generate(&mut rng());
    let [first, second] = [0, 1].map(|at: u8| {
        let (key, leaf) = (&keys[usize::from(at)], LeafIndex(at.into()));
        let node = LeafTemplate::new(&Identity::new(key.clone(), [at]), None)
            .fields(public_key.as_bytes(), LeafSource::Update)
            .sign(key, &[], leaf);
        Member::new(leaf, MemberId([at; 16]), node).unwrap()
    });
    let mut tree = Tree::of_one(first);
    tree.add(second);
    let context =
        case.context(case.bytes("group_id"), case.number("epoch"), &case.bytes("tree_hash"));
    [0, 1].map(|at| {
        let mut schedule = KeySchedule::from_epoch_secret(&Secret::zero(), &context);
        schedule.epoch.membership_key = case.key("membership_key");
        schedule.messages.encryption_secret = case.key("encryption_secret");
        schedule.messages.sender_data_secret = case.key("sender_data_secret");
        let public =
            PublicGroup::assemble(context.clone(), tree.clone(), schedule.confirmation_tag);
        let path_keys = PathKeys::new(&tree, LeafIndex(at), leaf_key.clone());
        Group::start(public, keys[at as usize].clone(), path_keys, schedule).unwrap()
    })
}

fn sender_key(case: &Case) -> SigningKey {
    let key = SigningKey::from_bytes(&case.bytes("signature_priv")).unwrap();
    case.expect("signature_pub", key.public_key().as_bytes());
    key
}

/// Signatures are deterministic, so protecting the same content must give the same bytes.
fn check_public(case: &Case, group: &PublicGroup, key: &str, content: &Content) {
    let handshake = Handshake::parse(&case.bytes(key)).unwrap();
    assert_eq!(handshake.message.content.content, *content);
    let membership_key = case.key("membership_key");
    handshake.authenticate(group).unwrap().1.unwrap().verify(&membership_key).unwrap();

    let tag = handshake.message.auth.confirmation_tag.map(|tag| tag.try_into().unwrap());
    let signed =
        SignedContent::new(&handshake.message.content, &group.context().encoded, &sender_key(case));
    case.expect(key, signed.into_message(tag.as_ref(), Some(&membership_key)));
}

/// A group refuses encrypted handshakes, so this goes through the layers beneath it.
fn check_private(case: &Case, group: &PublicGroup, key: &str, content: Content) {
    let bytes = case.bytes(key);
    let (message, secret) =
        (PrivateMessage::parse(&bytes).unwrap(), case.key("sender_data_secret"));
    let sender = SenderData::open(&message, &secret).unwrap();
    let tree = SecretTree::new(&case.key("encryption_secret"), 1);
    let message_key = handshake_key(&tree, sender.leaf, sender.generation);
    let body = sender.open_content(&message, &message_key).unwrap();

    let typed = [message.content_type.encoded(), body.clone()].concat();
    let mut reader = Reader::new(&typed);
    assert_eq!(reader.read().as_ref(), Ok(&content));
    let auth = AuthData::read(&mut reader, &content).unwrap();
    let framed = FramedContent {
        group_id: message.group_id.to_vec(),
        epoch: message.epoch,
        sender: Sender::Member(sender.leaf),
        authenticated_data: message.authenticated_data.to_vec(),
        content,
    };
    let signed =
        content_to_sign(WireFormat::PrivateMessage, &framed.encoded(), &group.context().encoded);
    assert!(sender_key(case).public_key().verify(CONTENT_LABEL, &signed, &auth.signature));
    case.expect(key, Envelope::of(&message).seal(body, &sender, &message_key, &secret));
}

#[test]
fn message_protection() {
    for case in cases("message-protection") {
        let [mut receiver, mut sender] = pair(&case);
        let public = receiver.public().clone();
        let proposal = Content::Proposal(case.decoded("proposal"));
        for (name, content) in
            [("proposal", proposal), ("commit", Content::Commit(case.decoded("commit")))]
        {
            check_public(&case, &public, &format!("{name}_pub"), &content);
            check_private(&case, &public, &format!("{name}_priv"), content);
        }

        let data = case.bytes("application");
        let ours = sender.encrypt(&data, b"", Padding::Bytes(9), &mut rng()).unwrap();
        assert_eq!(receiver.clone().decrypt(&ours).unwrap().plaintext, data);
        let read = receiver.decrypt(&case.bytes("application_priv")).unwrap();
        assert_eq!((read.sender.leaf(), &read.plaintext), (SENDER, &data));

        // No call makes application data public, and none accepts it so.
        let mut framed = PublicMessage::from_bytes(&case.bytes("proposal_pub")).unwrap().content;
        framed.content = Content::Application(data);
        let exposed = SignedContent::new(&framed, &public.context().encoded, &sender_key(&case))
            .into_message(None, Some(&case.key("membership_key")));
        let refused = Some(Violation::ContentType.into());
        assert_eq!(public.validate_proposal(&exposed, UnixTime(0), &AnyCredential).err(), refused);
        assert_eq!(
            public.validate_commit(&exposed, NO_PROPOSALS, UnixTime(0), &AnyCredential).err(),
            refused
        );
    }
}
