//! A member sends a commit that the relay cannot fault and others cannot use.

use std::ops::Range;

use hawser_client::{GapCause, GroupEvent, Intent, Via};
use hawser_mls::codec::Encode;
use hawser_mls::dealer::Poison;
use hawser_mls::{CommitRequest, Extension, GroupInfo, KeyPackage, Proposal};
use hawser_protocol::wire::{Ask, Commit, Need, notice::Kind, record::Body, request};

use super::quay::Quay;

/// Handset 0, in the first leaf, is the attacker, and the last is away throughout.
const MEMBERS: usize = 8;
const AWAY: usize = MEMBERS - 1;
const PRESENT: Range<usize> = 1..AWAY;

fn quay() -> Quay {
    let mut quay = Quay::open(MEMBERS);
    quay.say(1, "before", 2..MEMBERS);
    quay.set_online(AWAY, false);
    quay
}

/// The attacker offers what `forge` makes for each epoch, until the log takes one.
fn inject(quay: &mut Quay, forge: impl Fn(&Quay) -> Commit) {
    inject_among(quay, &Vec::from_iter(0..AWAY), forge);
}

pub(super) fn inject_among(quay: &mut Quay, present: &[usize], forge: impl Fn(&Quay) -> Commit) {
    quay.handsets[0].passes = |it| !matches!(it.kind, Some(request::Kind::Commit(_)));
    let mut line = quay.line(0);
    loop {
        quay.agree(present.iter().copied());
        let commit = forge(quay);
        let (epoch, bytes) = (commit.epoch, commit.commit.clone());
        let (taken, was_taken) = std::sync::mpsc::channel();
        quay.handsets[0].tamper = Box::new(move |notice| {
            if let Kind::Record(record) = &notice
                && matches!(&record.body, Some(Body::Commit(it)) if it.commit == bytes)
            {
                _ = taken.send(());
            }
            vec![notice]
        });
        while quay.view(0).epoch() == Some(epoch) {
            line.send(vec![commit.clone().into()]);
            let again = std::time::Instant::now() + std::time::Duration::from_millis(100);
            quay.run_until("a moment", |_| std::time::Instant::now() > again);
        }
        if was_taken.try_recv().is_ok() {
            return quay.set_online(0, false);
        }
    }
}

fn poison(quay: &mut Quay, poison: Poison) {
    let request = CommitRequest { poison: Some(poison), ..CommitRequest::default() };
    inject(quay, |quay| quay.build(&quay.keys(0), request.clone()));
}

fn reseats(quay: &Quay, at: usize) -> usize {
    let is_reseat = |via: &Via| matches!(via, Via::Commit(it) if !it.reseated.is_empty());
    quay.events(at).filter(|it| matches!(it, GroupEvent::Entered(it) if is_reseat(&it.via))).count()
}

/// Everyone talks again, and the member that was away misses nothing said since the recovery.
fn assert_recovers(quay: &mut Quay) {
    quay.run_until("a reseat", |quay| PRESENT.clone().any(|at| reseats(quay, at) > 0));
    quay.agree(PRESENT);
    quay.say(1, "after", 2..AWAY);
    quay.set_online(AWAY, true);
    quay.say(2, "welcome back", AWAY..MEMBERS);
    quay.agree(1..MEMBERS);
    assert_eq!(quay.heard(AWAY), ["before", "after", "welcome back"]);
    assert!((1..MEMBERS).all(|at| quay.lies(at).is_empty() && reseats(quay, at) == 1));
    assert_eq!(quay.view(AWAY).member_count(), MEMBERS);
}

#[test]
fn a_bad_confirmation_tag_costs_everyone_a_gap_and_no_more() {
    let mut quay = quay();
    poison(&mut quay, Poison::ConfirmationTag);
    assert_recovers(&mut quay);
    assert!((1..MEMBERS).all(|at| quay.gaps(at) == [GapCause::Unreadable]));
}

#[test]
fn bad_path_secrets_cost_one_subtree_a_gap_and_the_rest_nothing() {
    let mut quay = quay();
    let is_far = |at| quay.keys(at).own_member().leaf().0 as usize >= MEMBERS / 2;
    let far: Vec<bool> = (0..MEMBERS).map(is_far).collect();
    poison(&mut quay, Poison::FarPathSecret);
    assert_recovers(&mut quay);
    assert!((1..MEMBERS).all(|at| quay.gaps(at).len() == usize::from(far[at])));
}

#[test]
fn a_poisoned_path_that_nobody_reports_only_delays_messages() {
    let mut quay = quay();
    let is_far = |at: &usize| quay.keys(*at).own_member().leaf().0 as usize >= MEMBERS / 2;
    let (far, near): (Vec<_>, Vec<_>) = (1..MEMBERS).partition(is_far);
    far.iter().for_each(|at| quay.set_online(*at, false));
    near.iter().for_each(|at| quay.set_online(*at, true));
    let request = CommitRequest { poison: Some(Poison::FarPathSecret), ..CommitRequest::default() };
    let present = [&[0], &near[..]].concat();
    inject_among(&mut quay, &present, |quay| quay.build(&quay.keys(0), request.clone()));
    quay.say(near[0], "in the gap", near[1..].iter().copied());
    far.iter().for_each(|at| quay.set_online(*at, true));
    quay.say(near[0], "after", far.iter().copied());
    for at in far {
        assert_eq!(quay.gaps(at), [GapCause::Unreadable]);
        assert!(quay.heard(at).ends_with(&["in the gap".into(), "after".into()]));
    }
}

#[test]
fn a_bad_welcome_costs_the_newcomer_a_gap() {
    let mut quay = quay();
    let newcomer = quay.enrol("new");
    quay.settle();
    let stock = quay.handsets[newcomer].said.iter().find_map(|it| match &it.kind {
        Some(request::Kind::Stock(stock)) => KeyPackage::from_bytes(&stock.one_time[0]).ok(),
        _ => None,
    });
    let request =
        CommitRequest { proposals: vec![Proposal::Add(stock.unwrap())], ..<_>::default() };
    inject(&mut quay, |quay| {
        let commit = quay.build(&quay.keys(0), request.clone());
        let mut welcome = commit.welcome.to_vec();
        *welcome.last_mut().unwrap() ^= 1;
        Commit { welcome: welcome.into(), ..commit }
    });
    quay.run_until("a gap", |quay| quay.gaps(newcomer) == [GapCause::Unreadable]);
    quay.agree(PRESENT.chain([newcomer]));
    quay.set_online(AWAY, true);
    quay.say(newcomer, "made it", 1..MEMBERS);
    assert!((1..MEMBERS).all(|at| quay.gaps(at).is_empty()));
}

/// It does no harm until somebody rejoins by it, which then cuts off everyone else.
#[test]
fn a_bad_group_info_costs_everyone_a_gap_once_it_is_used() {
    let mut quay = quay();
    let backup = quay.handsets[3].disk.clone();
    quay.grant(3, Intent::Rotate);
    inject(&mut quay, |quay| {
        let commit = quay.build(&quay.keys(0), CommitRequest::default());
        let mut info = GroupInfo::from_bytes(&commit.group_info).unwrap();
        let wrong_key = quay.keys(0).own_member().encryption_key().encoded();
        info.extensions = info.extensions.with(Extension::EXTERNAL_PUB, wrong_key);
        let signed = ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
        let key = quay.handsets[0].identity.key();
        info.signature = key.sign("GroupInfoTBS", &signed.encoded()).into();
        Commit { group_info: info.to_bytes().into(), ..commit }
    });
    quay.restore(3, backup);
    assert_recovers(&mut quay);
    assert!([1, 2, 4, 5, 6, AWAY].iter().all(|at| quay.gaps(*at) == [GapCause::Unreadable]));
}

#[test]
fn false_reports_evict_nobody_and_cause_one_reseat_however_often_they_are_made() {
    let mut quay = quay();
    for (round, liar) in [0, 0, 1, 0, 1].into_iter().enumerate() {
        // Its copy of the next commit is spoilt and signed, and so it reports that in all sincerity.
        let committer = quay.handsets[2].identity.clone();
        let (mut spoilt, gaps) = (false, quay.gaps(liar).len());
        quay.handsets[liar].tamper = Box::new(move |mut notice| {
            if let Kind::Record(record) = &mut notice
                && let Some(Body::Commit(body)) = &mut record.body
                && body.welcome.is_empty()
                && body.committer == committer.device()
                && !std::mem::replace(&mut spoilt, true)
            {
                let mut commit = body.commit.to_vec();
                *commit.last_mut().unwrap() ^= 1;
                body.commit = commit.into();
                *body = body.clone().signed(committer.key());
            }
            vec![notice]
        });
        quay.grant(2, Intent::Rotate);
        quay.run_until("a report", |quay| quay.gaps(liar).len() > gaps);
        quay.agree(0..AWAY);
        quay.say(2, &format!("round {round}"), 3..AWAY);
    }
    let ask = Ask {
        group: quay.group,
        need: Need::Nothing.into(),
        unreadable: u64::MAX,
        ..<_>::default()
    };
    quay.line(0).send(vec![ask.into(); 100]);
    assert!(matches!(quay.grant(2, Intent::Rotate), hawser_client::Outcome::Done { .. }));
    quay.agree(0..AWAY);
    for at in 2..AWAY {
        assert_eq!((reseats(&quay, at), quay.gaps(at).len()), (1, 0));
        assert_eq!(quay.view(at).member_count(), MEMBERS);
        assert_eq!(quay.view(at).admins(), ["p0"]);
    }
}

#[test]
fn a_message_that_nobody_can_decrypt_is_flagged_and_skipped() {
    let mut quay = quay();
    quay.set_online(0, false);
    let (mut keys, data) = (quay.keys(0), hawser_protocol::sequence_data(1));
    let mut ciphertext =
        keys.encrypt(b"\x01", &data, hawser_mls::Padding::None, &mut rand::rng()).unwrap();
    *ciphertext.last_mut().unwrap() ^= 1;
    let post = hawser_protocol::wire::Post {
        group: quay.group,
        ciphertext: ciphertext.into(),
        ..Default::default()
    };
    let mut line = quay.line(0);
    line.send(vec![post.into()]);
    let sender = quay.id(0);
    let is_flag =
        |it: &_| matches!(it, GroupEvent::Undecryptable { sender: it, .. } if *it == sender);
    quay.run_until("flags", |quay| PRESENT.clone().all(|at| quay.events(at).any(is_flag)));
    quay.say(1, "after", 2..AWAY);
    assert_eq!(quay.heard(2), ["before", "after"]);
}
