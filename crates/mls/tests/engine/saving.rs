//! What is saved is small, is complete, and holds no secret that has been used.

use hawser_mls::dealer::Shape;
use hawser_mls::*;

use crate::crew::{Store, commit, deal, identity, rng};

fn holds(store: &Store, secret: &[u8]) -> bool {
    store.0.values().any(|value| value.windows(secret.len()).any(|window| window == secret))
}

#[test]
fn in_a_group_of_8000_a_commit_writes_under_16_kb_and_a_message_under_2() {
    let (deal, mut store, rng) = (deal(8000, Shape::Full), Store::default(), &mut rng(1));
    let [mut author, mut reader] = [0, 7997].map(|leaf| deal.member(LeafIndex(leaf)));
    store.apply(reader.drain_writes());
    for _ in 0..20 {
        reader.apply(&commit(&mut author, vec![], rng), Held::default()).unwrap();
        assert!(store.apply(reader.drain_writes()) <= 16_000);
        let message = author.encrypt(&[0; 200], b"", Padding::None, rng).unwrap();
        reader.decrypt(&message).unwrap();
        assert!(store.apply(reader.drain_writes()) <= 2_000);
    }
    assert_eq!(store.load(&identity(7997)).unwrap().agreement_hash(), author.agreement_hash());
}

#[test]
fn draining_once_or_after_every_step_leaves_the_same_store() {
    let (deal, rng) = (deal(9, Shape::Full), &mut rng(1));
    let mut author = deal.member(LeafIndex(0));
    let mut readers = [(); 2].map(|()| (deal.member(LeafIndex(2)), Store::default()));
    for step in 0..100 {
        // Removing the last leaves halves the tree twice.
        let removal = (step % 20 == 19).then(|| Proposal::Remove(LeafIndex(8 - step / 20)));
        let message = author.encrypt(b"hello", b"", Padding::None, rng).unwrap();
        let valid = commit(&mut author, removal.into_iter().collect(), rng);
        for (often, (reader, store)) in [true, false].into_iter().zip(&mut readers) {
            reader.decrypt(&message).unwrap();
            reader.apply(&valid, Held::default()).unwrap();
            if often || step == 0 || step == 99 {
                store.apply(reader.drain_writes());
            }
        }
    }
    assert_eq!(author.public().depth(), 2);
    assert_eq!(readers[0].1, readers[1].1);
}

#[test]
fn a_secret_leaves_the_store_when_it_leaves_the_member() {
    let (deal, mut store, rng) = (deal(8, Shape::Full), Store::default(), &mut rng(1));
    let [mut author, mut reader] = [0, 1].map(|leaf| deal.member(LeafIndex(leaf)));
    reader.set_limits(Limits { past_epochs: 1, ..Limits::default() });
    let mut ever_held = reader.raw_secrets();
    for step in 0..12 {
        if step % 3 == 2 {
            reader.apply(&commit(&mut author, vec![], rng), Held::default()).unwrap();
        } else {
            reader.decrypt(&author.encrypt(b"", b"", Padding::None, rng).unwrap()).unwrap();
        }
        store.apply(reader.drain_writes());
        let held = reader.raw_secrets();
        let is_held = |secret: &SecretBytes| held.iter().any(|other| other[..] == secret[..]);
        assert!(!ever_held.iter().all(is_held), "every step uses up a secret");
        ever_held.extend(held.clone());
        assert!(ever_held.iter().all(|secret| holds(&store, secret) == is_held(secret)));
    }
}

#[test]
fn a_reloaded_member_neither_reuses_a_key_nor_loses_a_skipped_one() {
    let (deal, mut store, rng) = (deal(2, Shape::Full), Store::default(), &mut rng(1));
    let [mut alice, mut bob] = [0, 1].map(|leaf| deal.member(LeafIndex(leaf)));
    let sent = [(); 2].map(|()| bob.encrypt(b"", b"", Padding::None, rng).unwrap());
    alice.decrypt(&sent[1]).unwrap();
    bob.decrypt(&alice.encrypt(b"", b"", Padding::None, rng).unwrap()).unwrap();
    store.apply(alice.drain_writes());

    let mut alice = store.load(&identity(0)).unwrap();
    assert!(alice.drain_writes().is_empty());
    assert_eq!(alice.decrypt(&sent[1]).unwrap_err(), Unreadable::KeyConsumed.into());
    alice.decrypt(&sent[0]).unwrap();
    bob.decrypt(&alice.encrypt(b"", b"", Padding::None, rng).unwrap()).unwrap();
}

#[test]
fn a_store_with_a_record_lost_or_cut_short_is_refused() {
    let (deal, mut store, rng) = (deal(5, Shape::Full), Store::default(), &mut rng(1));
    let mut member = deal.member(LeafIndex(0));
    commit(&mut member, vec![], rng);
    member.encrypt(b"", b"", Padding::None, rng).unwrap();
    store.apply(member.drain_writes());
    assert_eq!(store.load(&identity(1)).unwrap_err(), Error::DamagedState);
    for key in store.0.keys() {
        let mut damaged = store.clone();
        damaged.0.get_mut(key).unwrap().pop();
        assert_eq!(damaged.load(&identity(0)).unwrap_err(), Error::DamagedState);
        damaged.0.remove(key);
        assert_eq!(damaged.load(&identity(0)).unwrap_err(), Error::DamagedState);
    }
}

#[test]
fn no_secret_can_be_printed() {
    let mut member = deal(4, Shape::Full).member(LeafIndex(0));
    member.encrypt(b"", b"", Padding::None, &mut rng(1)).unwrap();
    let printed = format!("{:?} {member:?}", member.clone().drain_writes());
    for secret in member.raw_secrets().iter().chain([&identity(0).signing_key.to_bytes()]) {
        let listed = format!("{:?}", &secret[..8]);
        assert!(!printed.contains(listed.trim_matches(['[', ']'])));
        assert!(!printed.contains(&hex::encode(&secret[..8])));
    }
}
