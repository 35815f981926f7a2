//! What a late gateway does with its devices and with newcomers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Credit, Follow, notice::Kind};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Advice, Command, Content, Destination, Page, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig};

fn advise(rig: &mut Rig, is_late: bool, referrals: f64) {
    let other = Destination {
        relay: "two".into(),
        gain_ms: 5000,
        weight: 1.0,
        referrals,
        ..Destination::default()
    };
    let (delay_ms, destinations) = (5100, vec![other]);
    let advice = Advice { delay_ms, is_slow: is_late, is_late, destinations, ..Advice::default() };
    rig.gateway.handle_update(rig.now, Update::Advice(advice.into()));
}

fn is_referred(rig: &mut Rig, id: SessionId) -> bool {
    rig.take(id).iter().any(|it| matches!(it.kind, Some(Kind::Referral(_))))
}

/// Bug SL4.
#[test]
fn a_referral_does_not_wait_for_the_write_limit() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    let id = rig.follow(&ana, 0, PLENTY);
    rig.chatter(20, 200);
    rig.deliver(usize::MAX);
    advise(&mut rig, true, 1.0);
    rig.wait(Duration::from_secs(1));
    rig.write(Lane::Greeting, usize::MAX);
    assert!(is_referred(&mut rig, id));
}

/// Bug SL4.
#[test]
fn a_late_relay_lets_in_one_of_a_crowd_for_each_piece_of_advice() {
    let mut rig = Rig::new(Limits::default(), 1);
    let admitted = [false, true, true].map(|is_late| {
        advise(&mut rig, is_late, 0.0);
        let ids = Vec::from_iter((0..100).map(|_| rig.gateway.open(rig.now)));
        ids.into_iter().filter(|id| !rig.gateway.is_refused(*id)).count()
    });
    assert_eq!(admitted, [100, 1, 1]);
}

/// Bug SL5.
#[test]
fn a_device_whose_history_cannot_be_read_here_is_sent_elsewhere() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    let id = rig.follow(&ana, 0, 0);
    advise(&mut rig, false, 0.0);
    rig.send(id, Credit { bytes: 1 << 20, ..Credit::default() });
    let referred_s = (0..20).position(|_| {
        Lane::ALL.into_iter().for_each(|lane| drop(rig.write(lane, usize::MAX)));
        rig.serve();
        for (group, from) in std::mem::take(&mut rig.reads) {
            let page = Page { group, from, content: Content::Unavailable };
            rig.gateway.handle_update(rig.now, Update::Page(0, page));
        }
        rig.wait(Duration::from_secs(1));
        is_referred(&mut rig, id)
    });
    assert_eq!(referred_s, Some(6));
}

#[test]
fn a_relay_with_edges_refers_a_backlog_at_once_and_sends_the_rest_only_if_the_device_stays() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    rig.chatter(100, 1000);
    let edge = Destination { edge: Some("quay:7400".into()), referrals: 1.0, ..<_>::default() };
    let advice = Advice { unloads: true, destinations: vec![edge], ..Advice::default() };
    rig.gateway.handle_update(rig.now, Update::Advice(advice.into()));
    let id = rig.follow(&ana, 0, 10_000);
    rig.wait(Duration::from_millis(125));
    rig.settle();
    assert!(is_referred(&mut rig, id));

    rig.send(id, Credit { bytes: PLENTY, ..Credit::default() });
    rig.settle();
    assert!(rig.numbers(id).is_empty());
    rig.wait(Duration::from_secs(2));
    rig.settle();
    assert_eq!(rig.numbers(id).last(), Some(&100));
}

/// Eight edges, of which those `with_many_readers` have more than their share.
fn advise_edges(rig: &mut Rig, referrals: f64, with_many_readers: &[String]) {
    let edge = |number| Destination {
        relay: format!("e{number}"),
        edge: Some("quay:7400".into()),
        has_many_readers: with_many_readers.contains(&format!("e{number}")),
        referrals,
        ..Destination::default()
    };
    let advice =
        Advice { unloads: true, destinations: (0..8).map(edge).collect(), ..Advice::default() };
    rig.gateway.handle_update(rig.now, Update::Advice(advice.into()));
}

/// A device that lacks about 2,000 records of each of three groups, and a few of its own.
fn sleeper(rig: &mut Rig, number: u8) -> SessionId {
    let who = rig.device_of(&format!("sleeper{number}"));
    let groups = [1, 2, 3, 100 + number].map(|it| GroupId::from_bytes([it; 16]));
    let cursor = |(place, group): (usize, GroupId)| {
        let log = rig.logs.entry(group).or_default();
        log.seats.insert(who.device(), (0, None));
        (log.records.len()..[2000, 2000, 2000, 300][place])
            .for_each(|_| rig.publish(group, 10, &[], &[]));
        Follow {
            group,
            next: if place == usize::from(number % 3) { 0 } else { 5 },
            ..Follow::default()
        }
    };
    let cursors = groups.into_iter().enumerate().map(cursor).collect();
    rig.settle();
    let id = rig.dial(&who, cursors, PLENTY);
    rig.settle();
    id
}

/// The edge that a session is sent to at the next tick, and how many records it has had.
fn next_edge(rig: &mut Rig, id: SessionId) -> (Option<String>, usize) {
    rig.wait(Duration::from_millis(125));
    rig.settle();
    let notices = rig.take(id);
    let edge = notices.iter().find_map(|it| match &it.kind {
        Some(Kind::Referral(referral)) => Some(referral.edge.clone()?.name),
        _ => None,
    });
    (edge, notices.iter().filter(|it| matches!(it.kind, Some(Kind::Record(_)))).count())
}

#[test]
fn those_who_lack_most_of_the_same_groups_go_to_one_edge_with_no_history_ahead_of_the_referral() {
    let mut rig = Rig::new(Limits::default(), 1);
    let mut edges_of = |numbers: Range<u8>, with_many_readers: &[String]| {
        let edges = numbers.map(|number| {
            advise_edges(&mut rig, 0.9, with_many_readers);
            let id = sleeper(&mut rig, number);
            let (edge, records) = next_edge(&mut rig, id);
            assert_eq!(records, 0);
            edge.unwrap()
        });
        Vec::from_iter(BTreeSet::from_iter(edges))
    };
    let first = edges_of(0..12, &[]);
    let second = edges_of(12..24, &first);
    assert!(first.len() == 1 && second.len() == 1 && first != second, "{first:?} {second:?}");
}

#[test]
fn a_long_backlog_that_no_edge_will_take_is_served_after_one_tick() {
    let mut rig = Rig::new(Limits::default(), 1);
    advise_edges(&mut rig, 0.0, &[]);
    let id = sleeper(&mut rig, 0);
    assert_eq!(next_edge(&mut rig, id), (None, 2000 + 2 * 1995 + 295));
}

#[test]
fn a_user_who_waits_is_served_at_once_and_sent_to_an_edge_only_if_that_takes_seconds() {
    let mut rig = Rig::new(Limits::default(), 1);
    let ana = rig.identity();
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    rig.chatter(5000, 100);
    advise_edges(&mut rig, 1.0, &[]);
    let id = rig.follow(&ana, 0, 0);
    let referred_ms = (125..5000).step_by(125).find(|_| {
        rig.send(id, Credit { bytes: 2000, open: vec![GROUP], ..Credit::default() });
        rig.settle();
        let (edge, records) = next_edge(&mut rig, id);
        assert!(records > 0);
        edge.is_some()
    });
    assert_eq!(referred_ms, Some(3000));
}

#[test]
fn an_edges_gateway_counts_its_long_backlogs_until_they_are_read() {
    let mut rig = Rig::new(Limits::default(), 1);
    rig.gateway.handle_update(rig.now, Update::NewRelay);
    let ana = rig.identity();
    rig.publish(GROUP, 10, &[ana.device()], &[]);
    rig.chatter(5000, 100);
    let [long, _short] = [0, 4900].map(|next| rig.follow(&ana, next, 2000));
    let counts = [0, PLENTY, 0].map(|bytes| {
        rig.send(long, Credit { bytes, ..Credit::default() });
        rig.settle();
        rig.wait(Duration::from_millis(125));
        rig.settle();
        rig.passed_on.drain(..).find_map(|it| match it {
            Command::Readers { count, .. } => Some(count),
            _ => None,
        })
    });
    assert_eq!(counts, [Some(1), Some(0), None]);
}
