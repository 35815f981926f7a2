//! Each message can be read once, by the members of its epoch, within the limits set.

use std::cell::RefCell;
use std::collections::BTreeMap;

use hawser_mls::dealer::Shape;
use hawser_mls::*;

use crate::crew::{commit, deal, identity, key_package, rng};

fn members<const N: usize>() -> [Group; N] {
    let deal = deal(N, Shape::Full);
    std::array::from_fn(|leaf| deal.member(LeafIndex(leaf as u32)))
}

fn say(sender: &mut Group, text: u32) -> Vec<u8> {
    sender.encrypt(&text.to_be_bytes(), b"aad", Padding::None, &mut rng(text.into())).unwrap()
}

fn refusal(reader: &mut Group, message: &[u8]) -> Error {
    reader.decrypt(message).unwrap_err()
}

#[test]
fn a_message_is_read_once_and_never_by_its_sender() {
    let [mut alice, mut bob] = members();
    let message = say(&mut alice, 1);
    assert_eq!(PrivateMessage::parse(&message).unwrap().authenticated_data, b"aad");
    assert_eq!(bob.decrypt(&message).unwrap().sender, *alice.own_member());
    assert_eq!(refusal(&mut bob, &message), Unreadable::KeyConsumed.into());
    assert_eq!(refusal(&mut alice, &message), Unreadable::OwnMessage.into());
}

#[test]
fn a_damaged_message_consumes_nothing() {
    let [mut alice, mut bob] = members();
    let message = say(&mut alice, 1);
    bob.drain_writes();
    for at in 0..message.len() {
        let mut damaged = message.clone();
        damaged[at] ^= 1;
        refusal(&mut bob, &damaged);
        refusal(&mut bob, &message[..at]);
    }
    assert!(bob.drain_writes().is_empty());
    bob.decrypt(&message).unwrap();
}

#[test]
fn gaps_and_reordering_are_bounded() {
    let [mut alice, mut bob] = members();
    bob.set_limits(Limits { generation_gap: 10, reordering: 3, ..Limits::default() });
    let sent: Vec<_> = (0..14).map(|text| say(&mut alice, text)).collect();
    assert_eq!(refusal(&mut bob, &sent[11]), Unreadable::GenerationGap.into());
    for text in [10, 7, 12, 9, 11, 13] {
        assert_eq!(bob.decrypt(&sent[text]).unwrap().plaintext, (text as u32).to_be_bytes());
    }
    for gone in [0, 6, 7, 8, 9] {
        assert_eq!(refusal(&mut bob, &sent[gone]), Unreadable::KeyConsumed.into());
    }
}

#[test]
fn padding_hides_the_length() {
    let [mut alice, mut bob] = members();
    let lengths = [0, 1, 100, 180].map(|length| {
        let message =
            alice.encrypt(&vec![7; length], b"", Padding::Block(256), &mut rng(1)).unwrap();
        assert_eq!(bob.decrypt(&message).unwrap().plaintext, vec![7; length]);
        message.len()
    });
    assert_eq!(lengths, [lengths[0]; 4]);
}

#[test]
fn a_late_message_is_from_who_held_the_leaf_then() {
    let [mut alice, mut bob, _] = members();
    let (late, sender) = (say(&mut bob, 1), bob.own_member().clone());
    let newcomer = key_package(&identity(9), &mut rng(1)).key_package().clone();
    commit(&mut alice, vec![], &mut rng(2));
    commit(&mut alice, vec![Proposal::Remove(sender.leaf())], &mut rng(3));
    let added = commit(&mut alice, vec![Proposal::Add(newcomer)], &mut rng(4));
    assert_eq!(added.added()[0].member.leaf(), sender.leaf());
    assert_eq!(alice.decrypt(&late).unwrap().sender, sender);
}

#[test]
fn an_epoch_is_readable_until_it_leaves_the_window() {
    let [mut alice, mut bob] = members();
    bob.set_limits(Limits { past_epochs: 2, ..Limits::default() });
    let sent = [1, 2, 3].map(|epoch| {
        let message = say(&mut alice, epoch);
        bob.apply(&commit(&mut alice, vec![], &mut rng(epoch.into())), Held::default()).unwrap();
        message
    });
    assert_eq!(refusal(&mut bob, &sent[0]), Error::WrongEpoch { current: 4, found: 1 });
    bob.clone().decrypt(&sent[1]).unwrap();
    bob.forget_epochs_before(Epoch(3));
    assert_eq!(refusal(&mut bob, &sent[1]), Error::WrongEpoch { current: 4, found: 2 });
    bob.decrypt(&sent[2]).unwrap();
    bob.forget_epochs_before(Epoch(u64::MAX));
    bob.decrypt(&say(&mut alice, 4)).unwrap();
}

#[derive(Default)]
struct Verdicts(RefCell<BTreeMap<Digest, bool>>);

impl SignatureCache for Verdicts {
    fn verify_once(&self, digest: Digest, verify: &dyn Fn() -> bool) -> bool {
        *self.0.borrow_mut().entry(digest).or_insert_with(verify)
    }
}

#[test]
fn readers_share_one_verdict_for_each_signature() {
    let ([mut alice, mut bob, mut carol], cache) = (members(), Verdicts::default());
    let sent = [1, 2].map(|text| say(&mut alice, text));
    for message in &sent {
        bob.decrypt_with(message, Some(&cache)).unwrap();
    }
    carol.decrypt_with(&sent[0], Some(&cache)).unwrap();
    assert_eq!(cache.0.borrow().len(), 2);
    cache.0.borrow_mut().values_mut().for_each(|verdict| *verdict = false);
    let refused = carol.decrypt_with(&sent[1], Some(&cache)).unwrap_err();
    assert_eq!(refused, Violation::MessageSignature.into());
}
