//! Devices that have been removed or revoked, and keep every key that they ever held.

use std::time::Instant;

use hawser_client::{Event, Intent, Status};
use hawser_mls::{CommitRequest, Group, Padding};
use hawser_protocol::rules::unix_time;
use hawser_protocol::sequence_data;
use hawser_protocol::wire::{
    Ask, Commit, Enter, Follow, Need, Post, Reason, Request, notice::Kind,
};

use super::quay::{Quay, now_ms};
use crate::line::Line;

#[test]
fn a_removed_device_cannot_send_commit_fetch_or_come_back() {
    let mut quay = Quay::open(3);
    let (mut keys, group) = (quay.keys(2), quay.group);
    quay.grant(0, Intent::Remove(vec![quay.id(2)]));
    quay.say(0, "after", 1..2);
    quay.run_until("its removal", |quay| quay.view(2).status() == Status::Removed);
    let (end, current) = (quay.view(2).cursor(), quay.keys(0));

    let ciphertext = keys.encrypt(b"\x01hi", &sequence_data(1), Padding::None, &mut rand::rng());
    // It is handed the new epoch's tree and GroupInfo, as a friend at the relay could.
    let (me, trust) = (quay.handsets[2].identity.mls(), quay.fleet.federation.trust());
    let (info, now, epoch) = (current.group_info(), unix_time(now_ms()), current.epoch().0);
    let back =
        Group::external_commit(current.public(), &info, &me, &[], now, &trust, &mut rand::rng())
            .unwrap();
    let (commit, group_info) = (back.commit.into(), back.group_info.into());
    let attempts: [Request; 6] = [
        Post { group, ciphertext: ciphertext.unwrap().into(), ..Default::default() }.into(),
        Commit { epoch, ..quay.build(&keys, CommitRequest::default()) }.into(),
        Commit { group, epoch, commit, group_info, ..Commit::default() }.into(),
        Ask { group, need: Need::Rejoin.into(), unreadable: epoch, ..Ask::default() }.into(),
        Enter { group, epoch, rejoin: true }.into(),
        Enter { group, epoch, rejoin: false }.into(),
    ];
    for attempt in attempts {
        let reason = quay.refusal(2, attempt.clone()).reason();
        // A repair may have ended the epoch meanwhile.
        let overtaken = reason == Reason::WrongEpoch && attempt.about().number == epoch;
        assert!(reason == Reason::NotAMember || overtaken, "{reason:?} to {:?}", attempt.about());
    }
    let mut line = quay.line(2);
    line.send(
        (end..end + 3).map(|next| Follow { group, next, ..Follow::default() }.into()).collect(),
    );
    quay.say(0, "later still", 1..2);
    assert!(!std::iter::from_fn(|| line.next().ok()).any(|it| matches!(it, Kind::Record(_))));
    assert_eq!((quay.view(1).member_count(), quay.heard(1).len()), (2, 2));
}

#[test]
fn once_a_revocation_is_confirmed_no_group_takes_a_message_that_the_lost_phone_could_read() {
    let mut quay = Quay::open(3);
    let lost = quay.enrol("p0");
    quay.settle();
    // One group is ordered from each region.
    let groups = [0, 1, 2].map(|by| quay.found(by, (0..4).filter(move |at| *at != by)));
    let stolen = |group| quay.handsets[lost].device.group(group).unwrap().keys().unwrap().clone();
    let (stolen, device) = (groups.map(stolen), quay.id(lost));
    let mut thief = quay.line(lost);
    // No member is there to commit the removal, and two senders still hold the old keys.
    (1..=lost).for_each(|at| quay.set_online(at, false));
    quay.handsets[0].passes =
        |it| !matches!(it.about().subject, hawser_protocol::wire::Subject::Commit);
    let post = |(group, at): (_, usize)| {
        let mut keys = quay.handsets[at].device.group(group).unwrap().keys().unwrap().clone();
        let ciphertext =
            keys.encrypt(b"\x01hi", &sequence_data(1), Padding::None, &mut rand::rng());
        (at, Post { group, ciphertext: ciphertext.unwrap().into(), ..Default::default() })
    };
    let posts = groups.into_iter().flat_map(|group| [(group, 1), (group, 2)]).map(post);
    let (posts, mut senders) = (Vec::from_iter(posts), [1, 2].map(|at| quay.line(at)));

    let began = Instant::now();
    let hung_up = std::thread::spawn(move || (thief.dismissal(), began.elapsed()));
    quay.handsets[0].device.revoke(device, now_ms());
    let confirmed = Event::Revoked { device, result: Ok(()) };
    quay.run_until("confirmation", |quay| quay.handsets[0].events.contains(&confirmed));
    // A dial would give a late halt time to land, so the posts first go on lines that are open.
    posts.iter().for_each(|(at, post)| senders[at - 1].send(vec![post.clone().into()]));
    for (at, post) in posts {
        assert_eq!(quay.refusal(at, post).reason(), Reason::Halted);
    }
    let (reason, elapsed) = hung_up.join().unwrap();
    println!("cut off after {elapsed:?}");
    assert_eq!(reason, Reason::Revoked);
    let mut again = Line::dial(&quay.fleet, 0).unwrap();
    assert_eq!(again.greet(&quay.handsets[lost].identity, Vec::new()), Err(Reason::Revoked));

    quay.handsets[0].passes = |_| true;
    (1..3).for_each(|at| quay.set_online(at, true));
    for (group, stolen) in groups.into_iter().zip(stolen) {
        quay.group = group;
        quay.say(1, "it is gone", [0, 2].into_iter());
        // A repeat's refusal does not show that the first copy stayed out of the log.
        assert_eq!(quay.heard(0), ["it is gone"]);
        assert!(quay.view(2).member(device).is_none() && quay.keys(2).epoch() > stolen.epoch());
    }
}
