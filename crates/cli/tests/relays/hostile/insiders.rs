//! Attacks by members, which the client's tests play in memory, repeated against real relays.
//!
//! They add no rule of their own, so only `audit/promises/insiders.sh` runs them, but for an open bug's.

mod thieves;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use hawser_client::{Event, GroupEvent, Intent, Outcome, RelayMisbehaviour, Status, Via};
use hawser_mls::codec::Encode;
use hawser_mls::dealer::Poison;
use hawser_mls::epoch_recovery::{self, Head};
use hawser_mls::{
    CommitRequest, Extension, Extensions, Group, GroupInfo, Padding, PrivateMessage, SigningKey,
};
use hawser_protocol::wire::{
    Commit, Gap, Message, Policy, Post, Reason, Record, Request, notice::Kind, record::Body,
    request,
};
use hawser_protocol::{GroupId, Purpose, tagged_data};
use mls_rs::{CipherSuite, CipherSuiteProvider, CryptoProvider};
use mls_rs_crypto_awslc::AwsLcCryptoProvider;

use super::lies::stock_of;
use super::poison::inject_among;
use super::quay::{Disk, Quay, now_ms};
use crate::fleet::Fleet;
use crate::rollback::copy_folders;

type Log = Rc<RefCell<Vec<Record>>>;

/// The first byte of a plaintext that asks for keys while it waits, and of one that answers.
const WANT: u8 = 0x84;
const ANSWER: u8 = 5;

/// The relays' clocks can be moved, and no rate limit slows a sender.
fn open(members: usize) -> Quay {
    let fleet = Fleet::init(3, "[limits]\nrequest_kib_per_s = 999999").with_movable_clock();
    let mut quay = Quay { fleet: fleet.launched(), handsets: vec![], group: <_>::default() };
    (0..members).for_each(|at| _ = quay.enrol(&format!("p{at}")));
    quay.settle();
    quay.group = quay.found(0, 1..members);
    quay
}

/// Kills the relay that orders the group, and starts it again.
fn fail_over(quay: &mut Quay) {
    let leader = quay.fleet.leader(0, quay.group);
    quay.fleet.end(leader, "KILL");
    quay.fleet.launch(leader);
    quay.fleet.await_ready(leader);
}

/// Moves the relays' clocks, and has these handsets connect again.
fn skip_to(quay: &mut Quay, days: f64, present: &[usize]) {
    present.iter().for_each(|at| quay.set_online(*at, false));
    quay.fleet.skip_to(days);
    quay.run_for(Duration::from_secs(5));
    present.iter().for_each(|at| quay.set_online(*at, true));
    quay.settle();
}

/// The records that a handset is sent from now on.
fn tap(quay: &mut Quay, at: usize) -> Log {
    let log = Log::default();
    let copy = log.clone();
    quay.handsets[at].tamper = Box::new(move |notice| {
        if let Kind::Record(record) = &notice {
            copy.borrow_mut().push(record.clone());
        }
        vec![notice]
    });
    log
}

fn posts(quay: &Quay, at: usize) -> Vec<Bytes> {
    let post = |it: &Request| match &it.kind {
        Some(request::Kind::Post(post)) => Some(post.ciphertext.clone()),
        _ => None,
    };
    quay.handsets[at].said.iter().filter_map(post).collect()
}

fn is_no_commit(request: &Request) -> bool {
    !matches!(request.kind, Some(request::Kind::Commit(_)))
}

fn epoch(quay: &Quay) -> u64 {
    quay.view(0).epoch().unwrap()
}

/// Handset 0 changes its key by a commit whose copy for the victim it has spoilt.
fn cut_off(quay: &mut Quay, victim: usize) {
    let (committer, from, mut spoilt) = (quay.handsets[0].identity.clone(), epoch(quay), false);
    quay.handsets[victim].tamper = Box::new(move |mut notice| {
        if let Kind::Record(record) = &mut notice
            && let Some(Body::Commit(body)) = &mut record.body
            && (body.epoch > from && body.committer == committer.device())
            && !std::mem::replace(&mut spoilt, true)
        {
            let mut commit = body.commit.to_vec();
            *commit.last_mut().unwrap() ^= 1;
            body.commit = commit.into();
            *body = body.clone().signed(committer.key());
        }
        vec![notice]
    });
    quay.grant(0, Intent::Rotate);
}

#[test]
#[ignore = "`make promises` runs it"]
fn nothing_is_encrypted_for_a_device_that_the_sender_is_revoking() {
    let mut quay = open(2);
    let stolen = quay.enrol("p0");
    quay.settle();
    let device = quay.id(stolen);
    quay.grant(0, Intent::Add(vec![device]));
    quay.say(0, "before", 1..3);
    quay.set_online(0, false);
    let (mut keys, sent) = (quay.keys(stolen), posts(&quay, 0).len());
    quay.handsets[0].device.revoke(device, now_ms());
    quay.send(0, "after");
    fail_over(&mut quay);
    quay.set_online(0, true);
    quay.run_until("the message", |quay| quay.heard(1) == ["before", "after"]);
    assert!(posts(&quay, 0)[sent..].iter().all(|it| keys.decrypt(it).is_err()));
    assert_eq!(quay.heard(stolen), ["before"]);
}

#[test]
#[ignore = "`make promises` runs it"]
fn nothing_is_encrypted_for_a_device_whose_departure_is_in_the_log() {
    let mut quay = open(3);
    quay.agree(0..3);
    (1..3).for_each(|at| quay.set_online(at, false));
    let (mut keys, log, leaver) = (quay.keys(2), tap(&mut quay, 0), quay.id(2));
    quay.handsets[0].passes = is_no_commit;
    quay.handsets[0]
        .device
        .request_change(quay.group, Intent::Remove(vec![leaver]), now_ms())
        .unwrap();
    let is_departure = |it: &Record| matches!(it.body, Some(Body::Departure(_)));
    quay.run_until("a departure", |_| log.borrow().iter().any(is_departure));
    quay.set_online(0, false);
    fail_over(&mut quay);
    quay.send(1, "after");
    quay.set_online(1, true);
    let is_saved = |it: &GroupEvent| matches!(it, GroupEvent::Saved { .. });
    quay.run_until("the message", |quay| quay.events(1).any(is_saved));
    assert!(quay.view(1).member(leaver).is_none());
    assert!(posts(&quay, 1).iter().all(|it| keys.decrypt(it).is_err()));
}

/// Leaf 0's next message, encrypted again under a later key, by what any member has on its disk.
fn under_a_later_key(disk: &Disk, ciphertext: &[u8], ahead: u32) -> Bytes {
    let suite = AwsLcCryptoProvider::default();
    let suite = suite.cipher_suite_provider(CipherSuite::CURVE25519_AES128).unwrap();
    // `ExpandWithLabel` of RFC 9420 §8.
    let expand = |secret: &[u8], label: &str, context: &[u8], length: u8| {
        let label = format!("MLS 1.0 {label}").into_bytes();
        let info = [&[0, length, label.len() as u8], &label[..], &[context.len() as u8], context];
        suite.kdf_expand(secret, &info.concat(), length.into()).unwrap().to_vec()
    };
    let cipher = |secret: &[u8], context: &[u8], guard: &[u8]| {
        let mut nonce = expand(secret, "nonce", context, 12);
        nonce.iter_mut().zip(guard).for_each(|(byte, guard)| *byte ^= guard);
        (expand(secret, "key", context, 16), nonce)
    };
    let open = |(key, nonce): (Vec<u8>, Vec<u8>), aad: &[u8], sealed: &[u8]| {
        suite.aead_open(&key, sealed, Some(aad), &nonce).unwrap().to_vec()
    };
    let seal = |(key, nonce): (Vec<u8>, Vec<u8>), aad: &[u8], plain: &[u8]| {
        suite.aead_seal(&key, plain, Some(aad), &nonce).unwrap()
    };
    let message = PrivateMessage::parse(ciphertext).unwrap();
    let epoch = message.epoch.0.to_be_bytes();
    let saved = |end: &[&[u8]]| disk.iter().find(|it| it.0.ends_with(&end.concat())).unwrap().1;
    let (secrets, ratchet) = (saved(&[&[9, 2], &epoch]), saved(&[&[3], &epoch, &[1, 0, 0, 0, 0]]));
    let outer = &secrets[secrets.len() - 65..][..32];
    let (first, mut secret) =
        (u32::from_be_bytes(*ratchet.first_chunk().unwrap()), ratchet[5..37].to_vec());
    let (id, data) = (message.group_id, message.authenticated_data);
    let outer_aad = [&[id.len() as u8], id, &epoch, &[1]].concat();
    let inner_aad = [&outer_aad, &[data.len() as u8][..], data].concat();
    let key = cipher(outer, &message.ciphertext[..32], &[]);
    let mut sender = open(key, &outer_aad, message.encrypted_sender_data);
    let key = cipher(&secret, &first.to_be_bytes(), &sender[8..]);
    let signed = open(key, &inner_aad, message.ciphertext);
    for generation in first..first + ahead {
        secret = expand(&secret, "secret", &generation.to_be_bytes(), 32);
    }
    sender[4..8].copy_from_slice(&(first + ahead).to_be_bytes());
    let ciphertext = &seal(cipher(&secret, &sender[4..8], &sender[8..]), &inner_aad, &signed);
    let encrypted_sender_data = &seal(cipher(outer, &ciphertext[..32], &[]), &outer_aad, &sender);
    PrivateMessage { ciphertext, encrypted_sender_data, ..message }.to_bytes().into()
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_replay_under_a_later_key_costs_its_sender_no_message() {
    let mut quay = open(3);
    quay.say(0, "one", 1..3);
    quay.say(2, "so that the attacker's next number is the sender's", 0..2);
    quay.settle();
    quay.set_online(2, false);
    quay.say(0, "two", 1..2);
    let two = posts(&quay, 0).pop().unwrap();
    let ciphertext = under_a_later_key(&quay.handsets[2].disk, &two, 1000);
    let (refusal, before) = (
        quay.refusal(2, Post { group: quay.group, ciphertext, ..Default::default() }),
        epoch(&quay),
    );
    assert_eq!(refusal.detail, "it is another device's message");
    let later = Vec::from_iter((0..400).map(|n| format!("later {n}")));
    later.iter().for_each(|it| _ = quay.send(0, it));
    quay.say(0, "last", 1..2);
    assert_eq!(quay.heard(1)[3..], [&later[..], &["last".into()]].concat());
    assert_eq!(epoch(&quay), before, "a new epoch would hide the loss");
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_key_package_that_a_member_takes_from_the_log_still_admits_its_newcomer() {
    let mut quay = open(3);
    let newcomer = quay.enrol("newcomer");
    quay.settle();
    quay.set_online(newcomer, false);
    let (log, addition, real) =
        (tap(&mut quay, 2), Intent::Add(vec![quay.id(newcomer)]), quay.group);
    quay.grant(0, addition.clone());
    quay.agree(0..3);
    let log = Vec::from_iter(log.borrow().iter().flat_map(Message::encode_to_vec));
    // In a commit a package lacks the four bytes that frame it as a message.
    let is_shown = |it: &Bytes| log.windows(it.len() - 4).any(|bytes| *bytes == it[4..]);
    let package = stock_of(&quay, newcomer).one_time.into_iter().find(is_shown).unwrap();
    quay.handsets[2].tamper = Box::new(move |mut notice| {
        if let Kind::Claimed(claimed) = &mut notice {
            claimed.key_package = package.clone();
        }
        vec![notice]
    });
    let mut junk = Vec::new();
    for _ in 0..6 {
        quay.group = quay.handsets[2].device.create_group("", Policy::open(), now_ms()).unwrap();
        assert!(matches!(quay.grant(2, addition.clone()), Outcome::Done { .. }));
        junk.push(quay.group);
    }
    quay.group = real;
    quay.say(0, "welcome", 1..3);
    skip_to(&mut quay, 2.0, &[0, 1, 2]);
    // The newcomer hears of the real group only once it has entered another by that package.
    quay.handsets[newcomer].tamper = Box::new(move |notice| match &notice {
        Kind::Entry(entry) if entry.group == real => vec![],
        _ => vec![notice],
    });
    quay.set_online(newcomer, true);
    let has_entered = |quay: &Quay, group: &GroupId| {
        quay.handsets[newcomer].device.group(*group).is_some_and(|it| it.keys().is_some())
    };
    quay.run_until("another group", |quay| junk.iter().any(|it| has_entered(quay, it)));
    quay.handsets[newcomer].tamper = Box::new(|notice| vec![notice]);
    fail_over(&mut quay);
    quay.run_until("the message", |quay| quay.heard(newcomer) == ["welcome"]);
}

#[test]
#[ignore = "`make promises` runs it"]
fn each_victims_gap_names_the_poisoner() {
    for poison in [Poison::ConfirmationTag, Poison::FarPathSecret] {
        let mut quay = open(4);
        let request = CommitRequest { poison: Some(poison), ..CommitRequest::default() };
        let victim = (1..4).find(|at| quay.keys(*at).own_member().leaf().0 == 3).unwrap();
        inject_among(&mut quay, &[0, 1, 2, 3], |quay| quay.build(&quay.keys(0), request.clone()));
        quay.run_until("a gap", |quay| !quay.gaps(victim).is_empty());
        quay.agree(1..4);
        for event in (1..4).flat_map(|at| quay.events(at)) {
            if let GroupEvent::Gap { authors, .. } = event {
                assert_eq!(Vec::from_iter(authors.iter().map(|it| it.device)), [quay.id(0)]);
            }
        }
    }
}

/// A request for every other epoch, which claims the link before each, as its sender's next message.
fn want(quay: &Quay, keys: &mut Group, key: &[u8; 32], first: u8, sequence: u64) -> Post {
    let epochs = Vec::from_iter((first..100).step_by(2).flat_map(|it| [it, it + 1]));
    let plaintext = [&[WANT], &key[..], &[first, 50], &epochs, &[0, 0]].concat();
    let data = Purpose::Want.mark(tagged_data(sequence, 0, keys.own_member().id().into()));
    let ciphertext = keys.encrypt(&plaintext, &data, Padding::None, &mut rand::rng()).unwrap();
    Post { group: quay.group, ciphertext: ciphertext.into(), ..Default::default() }
}

/// The answers in a log that these keys open.
fn answers(log: &Log, mut keys: Group) -> Vec<Vec<u8>> {
    let read = |record: &Record| match &record.body {
        Some(Body::Message(it)) => Some(keys.decrypt(&it.ciphertext).ok()?.plaintext),
        _ => None,
    };
    log.borrow().iter().filter_map(read).filter(|it| it[0] & 0x7f == ANSWER).collect()
}

/// The epochs in a list of shares, in which every number is below 128.
fn epochs_of(shares: &[u8]) -> Vec<u64> {
    let (mut rest, mut epochs) = (&shares[1..], Vec::new());
    while let [is_sealed, epoch, length, ..] = *rest {
        epochs.push(epoch.into());
        rest = &rest[if is_sealed == 1 { 3 + usize::from(length) } else { 34 }..];
    }
    epochs
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_thief_who_asks_for_every_epoch_gets_none_from_before_the_phones_seat() {
    let mut quay = open(4);
    // A member that is away makes the others keep every epoch.
    quay.set_online(2, false);
    let (log, device) = (tap(&mut quay, 0), quay.id(3));
    quay.grant(0, Intent::Remove(vec![device]));
    quay.grant(0, Intent::Rotate);
    let Outcome::Done { epoch: seat, .. } = quay.grant(0, Intent::Add(vec![device])) else {
        panic!("it was not added")
    };
    quay.agree([0, 1, 3].into_iter());
    cut_off(&mut quay, 3);
    let is_reseat = |via: &Via| matches!(via, Via::Commit(it) if !it.reseated.is_empty());
    let is_reseat = |it: &GroupEvent| matches!(it, GroupEvent::Entered(it) if is_reseat(&it.via));
    quay.run_until("a reseat", |quay| quay.events(0).any(is_reseat));
    quay.agree([0, 1, 3].into_iter());
    quay.settle();
    quay.set_online(3, false);
    let (keys, (private, key)) = (quay.keys(3), epoch_recovery::key_pair(&mut rand::rng()));
    let given = || {
        let open =
            |it: &Vec<u8>| (1..32).find_map(|at| epoch_recovery::open_answer(&private, &it[at..]));
        let shares = Vec::from_iter(answers(&log, keys.clone()).iter().filter_map(open));
        shares.iter().map(|it| epochs_of(it)).collect::<Vec<_>>()
    };
    let (mut sending, mut line) = (keys.clone(), quay.line(3));
    for first in [0, 1] {
        let own = |record: &Record| match &record.body {
            Some(Body::Message(it)) if it.sender == device => Some(it.sequence),
            _ => None,
        };
        let (last, before) = (log.borrow().iter().filter_map(own).max(), given().len());
        line.send(vec![want(&quay, &mut sending, &key, first, last.unwrap_or(0) + 1).into()]);
        let asked = || log.borrow().iter().filter_map(own).max() > last;
        quay.run_until("the request", |_| asked());
        // A supplier that has nothing of these epochs says nothing.
        let timeout = std::time::Instant::now() + Duration::from_secs(5);
        quay.run_until("answers", |_| {
            given().len() > before || std::time::Instant::now() > timeout
        });
    }
    let given = BTreeSet::from_iter(given().concat());
    assert!(given.first().is_some_and(|first| *first >= seat), "{given:?}, for a seat at {seat}");
}

/// Whether any 32 bytes in a row are the mask of this epoch.
fn unmasks(bytes: &[u8], head: &Head, link: &[u8]) -> bool {
    bytes.array_windows().any(|it| head.unmask(link, it).is_some())
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_removed_device_can_neither_ask_nor_open_what_a_victim_is_handed() {
    let mut quay = open(4);
    quay.agree(0..4);
    quay.set_online(3, false);
    cut_off(&mut quay, 3);
    quay.agree(0..3);
    let (log, mut keys) = (tap(&mut quay, 0), quay.keys(1));
    quay.set_online(1, false);
    quay.grant(0, Intent::Remove(vec![quay.id(1)]));
    let (head, link, leaf) = (Head::of(quay.keys(0).public()), keys.link(), keys.leaf_secret());
    assert!(quay.handsets[0].disk.values().any(|it| unmasks(it, &head, &link)), "the control");
    quay.say(0, "not for 1", 2..3);
    fail_over(&mut quay);
    quay.set_online(3, true);
    quay.run_until("the message", |quay| quay.heard(3) == ["not for 1"]);
    assert!(!quay.gaps(3).is_empty() && answers(&log, keys.clone()).is_empty());
    let request = want(&quay, &mut keys, &epoch_recovery::key_pair(&mut rand::rng()).1, 0, 1);
    assert_ne!(quay.refusal(1, request).reason(), Reason::Unavailable);
    for bytes in quay.handsets.iter().flat_map(|it| &it.said).map(Message::encode_to_vec) {
        assert!(!unmasks(&bytes, &head, &link));
        assert!(bytes.windows(32).all(|it| head.confirm(it).is_none()));
        assert!(bytes.windows(80).all(|it| head.unseal(&leaf, it).is_none()));
    }
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_mask_for_a_member_that_never_returns_leaves_the_disk_after_sixty_days() {
    let mut quay = open(3);
    quay.agree(0..3);
    quay.set_online(2, false);
    let link = quay.keys(0).link();
    quay.grant(0, Intent::Rotate);
    let head = Head::of(quay.keys(0).public());
    let kept = |quay: &Quay, at: usize| {
        quay.handsets[at].disk.values().any(|it| unmasks(it, &head, &link))
    };
    quay.grant(0, Intent::Rotate);
    for day in [20.0, 40.0, 58.0] {
        skip_to(&mut quay, day, &[0, 1]);
        quay.say(0, &format!("day {day}"), 1..2);
        assert!(kept(&quay, 0) && kept(&quay, 1), "the control, on day {day}");
    }
    skip_to(&mut quay, 60.01, &[0, 1]);
    quay.run_until("the mask to go", |quay| !kept(quay, 0) && !kept(quay, 1));
}

/// A GroupInfo with this hash of seniority or none, signed again.
fn with_seniority(info: &[u8], hash: Option<&[u8]>, key: &SigningKey) -> Bytes {
    let mut info = GroupInfo::from_bytes(info).unwrap();
    let external = info.extensions.get(Extension::EXTERNAL_PUB).unwrap();
    let others = Extensions::default().with(Extension::EXTERNAL_PUB, external);
    info.extensions = hash.into_iter().fold(others, |it, hash| it.with(Extension::SENIORITY, hash));
    let signed = ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
    info.signature = key.sign("GroupInfoTBS", &signed.encoded()).into();
    info.to_bytes().into()
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_device_that_is_misled_about_seniority_as_it_rejoins_shows_another_code() {
    // The control is told the truth.
    for is_misled in [false, true] {
        let (mut quay, senior) = (open(2), 1);
        let forger = quay.enrol("forger");
        quay.settle();
        quay.grant(0, Intent::Add(vec![quay.id(forger)]));
        quay.run_until("a Welcome", |it| it.handsets[forger].device.group(it.group).is_some());
        quay.agree(0..3);
        quay.set_online(senior, false);
        quay.grant(forger, Intent::Rotate);
        let expired_ms = now_ms() + 86_400_000;
        for day in [20.0, 40.0] {
            skip_to(&mut quay, day, &[0, forger]);
            quay.grant(forger, Intent::Rotate);
        }
        quay.grant(forger, Intent::Rotate);
        quay.agree([0, forger].into_iter());
        let (info, before) = (quay.keys(0).group_info(), epoch(&quay));
        let hash = info.extensions.get(Extension::SENIORITY).unwrap().to_vec();
        let [forgers_key, key] =
            [forger, senior].map(|at| quay.handsets[at].identity.key().clone());
        if is_misled {
            quay.handsets[senior].passes = is_no_commit;
        }
        quay.handsets[senior].tamper = Box::new(move |mut notice| {
            match &mut notice {
                // The relay forces a rejoin, by keeping back the first commit that the device missed.
                Kind::Range(range) => (range.records, range.more) = (Vec::new(), false),
                Kind::Record(it) if it.time_ms < expired_ms => {
                    notice = Kind::Gap(Gap { group: it.group, first_kept: it.number + 1 });
                }
                Kind::Entry(entry) if is_misled => {
                    entry.tree.truncate(entry.tree.len() - 1 - 3 * 8);
                    entry.group_info = with_seniority(&entry.group_info, None, &forgers_key);
                }
                Kind::Turn(turn) if is_misled && !turn.group_info.is_empty() => {
                    turn.group_info = with_seniority(&turn.group_info, None, &forgers_key);
                }
                _ => {}
            }
            vec![notice]
        });
        quay.handsets[senior].said.clear();
        quay.set_online(senior, true);
        let rejoin = |quay: &Quay| {
            quay.handsets[senior].said.iter().rev().find_map(|it| match &it.kind {
                Some(request::Kind::Commit(commit)) => Some(commit.clone()),
                _ => None,
            })
        };
        quay.run_until("a rejoin", |quay| rejoin(quay).is_some());
        // This stands for a relay that does not check the GroupInfo of that rejoin.
        let mut line = quay.line(senior);
        for _ in 0..600 {
            if !is_misled || epoch(&quay) > before {
                break;
            }
            let commit = rejoin(&quay).unwrap();
            let group_info = with_seniority(&commit.group_info, Some(&hash), &key);
            line.send(vec![Commit { group_info, ..commit }.signed(&key).into()]);
            quay.run_for(Duration::from_millis(100));
        }
        quay.run_until("one epoch", |quay| {
            let view = quay.view(senior);
            (view.status(), view.epoch()) == (Status::Member, Some(epoch(quay)))
                && epoch(quay) > before
        });
        assert_eq!(quay.view(0).agreement() != quay.view(senior).agreement(), is_misled);
    }
}

#[test]
#[ignore = "`make promises` runs it"]
fn a_gap_that_does_not_fit_in_its_victims_memory_waits_in_its_store() {
    let mut quay = open(3);
    quay.agree(0..3);
    // A stranger's group would be paused after 8 MiB.
    quay.handsets.iter_mut().for_each(|it| _ = it.device.accept(quay.group, now_ms()));
    quay.set_online(2, false);
    cut_off(&mut quay, 2);
    quay.agree(0..2);
    let flood = Vec::from_iter((0..700).map(|n| format!("{n:04}{}", "x".repeat(100 << 10))));
    let count = |quay: &Quay, at| {
        quay.events(at).filter(|it| matches!(it, GroupEvent::Received(_))).count()
    };
    for (done, batch) in flood.chunks(20).enumerate() {
        batch.iter().for_each(|it| _ = quay.send(1, it));
        quay.run_until("a batch", |quay| count(quay, 0) == 20 * (done + 1));
    }
    (0..2).for_each(|at| quay.set_online(at, false));
    quay.set_online(2, true);
    for step in 1..=7 {
        quay.run_until("delayed messages", |quay| quay.view(2).delayed() >= 100 * step);
    }
    quay.settle();
    let stored = quay.handsets[2].disk.values().map(Vec::len).sum::<usize>();
    assert!(stored >= flood.concat().len() && count(&quay, 2) == 0, "it holds {stored} bytes");
    // All but the pages is in memory. One sender's share of that is 2 MiB.
    let disk =
        quay.handsets[2].disk.iter().filter(|it| it.0[0] != hawser_client::page_key_prefix());
    let resident = disk.map(|(_, value)| value.len()).sum::<usize>();
    assert!(resident < 3 << 20, "it holds {resident} bytes in memory");
    fail_over(&mut quay);
    quay.set_online(0, true);
    for step in 1..=7 {
        quay.run_until("the flood", |quay| count(quay, 2) >= 100 * step);
    }
    assert!(quay.heard(2) == flood);
}
