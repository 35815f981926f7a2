//! Private messages (§6.3) and their keys (§9, §15).

use super::prelude::*;

/// The forgery is refused, and has not used up the key of the honest message that it imitates.
#[track_caller]
fn refuses(forge: impl Fn(&Model) -> Vec<u8>, expected: impl Into<Error>) {
    let mut scene = Scene::new();
    scene.refuses_message(&forge(&scene.model), expected);
    scene.reads(&scene.model.say(0, 0, b"hello"), 0, b"hello");
}

fn sealed(model: &Model, sealing: Sealing) -> Vec<u8> {
    let frame = model.text(0, b"hello");
    model.seal(&frame, &frame.signature(), &sealing)
}

fn framed(model: &Model, change: impl Fn(&mut Frame)) -> Vec<u8> {
    let frame = edit(change).apply(model.text(0, b"hello"));
    model.protect(&frame, &frame.signature())
}

#[test]
fn s6_3_a_message_names_this_group() {
    refuses(|model| framed(model, |frame| frame.group_id = fresh()), Error::WrongGroup);
}

#[test]
fn s6_3_a_message_is_from_an_epoch_that_the_receiver_was_in() {
    for found in [1, 4] {
        let forge = |model: &Model| framed(model, |frame| frame.epoch = found);
        refuses(forge, Error::WrongEpoch { current: 3, found });
    }
}

#[test]
fn s6_3_an_encrypted_handshake_is_not_taken_for_application_data() {
    for kind in [PROPOSAL, COMMIT] {
        refuses(|model| framed(model, |frame| frame.content_type = kind), Violation::ContentType);
    }
}

#[test]
fn s6_3_1_padding_is_all_zero() {
    let padded = |model: &Model, padding: [u8; 3]| {
        let plaintext = edit(|plaintext: &mut Vec<u8>| plaintext.extend(padding));
        sealed(model, Sealing { plaintext, ..Sealing::default() })
    };
    refuses(|model| padded(model, [0, 1, 0]), Malformed::Padding);
    let mut scene = Scene::new();
    scene.reads(&padded(&scene.model, [0; 3]), 0, b"hello");
}

/// Every member can derive every other's message keys, so only the signature names the sender.
#[test]
fn s6_3_1_a_message_is_signed_by_its_sender() {
    let forge =
        |model: &Model| framed(model, |frame| frame.signer = model.tree.leaf(1).signer.clone());
    refuses(forge, Violation::MessageSignature);
}

#[test]
fn s6_3_1_a_signature_covers_the_wire_format() {
    let forge = |model: &Model| {
        let frame = model.frame(Sender::Member(0), APPLICATION, opaque(b"hello"));
        let signed_as_public = frame.signature();
        model.protect(&Frame { wire_format: PRIVATE, ..frame }, &signed_as_public)
    };
    refuses(forge, Violation::MessageSignature);
}

#[test]
fn s6_3_1_the_ciphertext_is_authentic() {
    let forge = |model: &Model| {
        let mut message = model.say(0, 0, b"hello");
        *message.last_mut().unwrap() ^= 1;
        message
    };
    refuses(forge, Unreadable::Content);
}

#[test]
fn s6_3_1_the_authenticated_data_is_authentic() {
    let forge = |model: &Model| {
        let mut message = framed(model, |frame| frame.aad = b"seat 1".to_vec());
        let at = message.windows(6).position(|bytes| bytes == b"seat 1").unwrap();
        message[at + 5] = b'2';
        message
    };
    refuses(forge, Unreadable::Content);
}

#[test]
fn s6_3_1_the_reuse_guard_goes_into_the_nonce() {
    let sender_data = || edit(|data: &mut Vec<u8>| data[8] ^= 1);
    let forge =
        |model: &Model| sealed(model, Sealing { sender_data: sender_data(), ..Sealing::default() });
    refuses(forge, Unreadable::Content);
}

#[test]
fn s6_3_2_the_sender_data_is_authentic() {
    let forge = |model: &Model| {
        let mut message = model.say(0, 0, b"hello");
        message[50] ^= 1;
        message
    };
    refuses(forge, Unreadable::SenderData);
}

/// A relay can see this without any key.
#[test]
fn s6_3_2_the_sender_data_has_its_fixed_length() {
    let sender_data = edit(|data: &mut Vec<u8>| data.push(0));
    let message = sealed(&Scene::new().model, Sealing { sender_data, ..Sealing::default() });
    assert_eq!(hawser_mls::PrivateMessage::parse(&message).err(), Some(Malformed::Length.into()));
}

#[test]
fn s6_3_2_the_sender_is_a_leaf_that_is_not_blank() {
    for leaf in [BLANK, 8, u32::MAX] {
        refuses(|model| model.say(leaf, 0, b"hello"), Violation::UnknownSender);
    }
}

#[test]
fn s6_3_2_a_late_message_is_from_whoever_held_the_leaf_in_its_epoch() {
    let mut scene = Scene::new();
    let (before, late) = (scene.model.clone(), scene.model.say(2, 0, b"late"));
    scene.accepts(Draft::of([Remove(2), Add(scene.model.package(|_| ()))]));
    let frame =
        Frame { signer: scene.model.tree.leaf(2).signer.clone(), ..before.text(2, b"late") };
    scene.refuses_message(&before.protect(&frame, &frame.signature()), Violation::MessageSignature);
    let read = scene.member.group_mut().decrypt(&late).unwrap();
    assert_eq!(read.sender.credential(), before.tree.leaf(2).credential);
}

#[test]
fn s9_1_no_other_member_can_spend_the_receivers_own_keys() {
    refuses(|model| model.say(ME, 0, b"hello"), Unreadable::OwnMessage);
}

#[test]
fn s9_2_a_key_decrypts_one_message() {
    let mut scene = Scene::new();
    let [first, second] = [0, 1].map(|generation| scene.model.say(0, generation, b"hello"));
    for message in [second, first] {
        scene.reads(&message, 0, b"hello");
        scene.refuses_message(&message, Unreadable::KeyConsumed);
        scene.member.load(&[]).unwrap();
        scene.refuses_message(&message, Unreadable::KeyConsumed);
    }
}

#[test]
fn s15_3_a_ratchet_skips_only_so_far() {
    let mut scene = Scene::new();
    let gap = scene.member.group().limits().generation_gap;
    scene.refuses_message(&scene.model.say(0, gap + 1, b"far"), Unreadable::GenerationGap);
    let sender_data = edit(|data: &mut Vec<u8>| data[4..8].fill(0xFF));
    let farthest = sealed(&scene.model, Sealing { sender_data, ..Sealing::default() });
    scene.refuses_message(&farthest, Unreadable::GenerationGap);
    scene.reads(&scene.model.say(0, gap, b"far"), 0, b"far");
}

#[test]
fn s15_3_skipped_keys_are_kept_only_so_long() {
    let mut scene = Scene::new();
    let kept = scene.member.group().limits().reordering;
    scene.reads(&scene.model.say(0, kept + 1, b"early"), 0, b"early");
    scene.refuses_message(&scene.model.say(0, 0, b"late"), Unreadable::KeyConsumed);
    scene.reads(&scene.model.say(0, 1, b"late"), 0, b"late");
}

#[test]
fn s15_3_past_epochs_are_kept_only_so_long() {
    let mut scene = Scene::new();
    let kept = u64::from(scene.member.group().limits().past_epochs);
    let [first, second] = [0, 1].map(|generation| scene.model.say(0, generation, b"late"));
    for _ in 0..kept {
        scene.accepts(Draft::by(0));
    }
    scene.reads(&first, 0, b"late");
    scene.accepts(Draft::by(0));
    scene.refuses_message(&second, Error::WrongEpoch { current: 4 + kept, found: 3 });
}
