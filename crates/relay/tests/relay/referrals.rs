//! What a late gateway does with its devices and with newcomers.

use std::time::Duration;

use hawser_protocol::wire::{Credit, notice::Kind};
use hawser_relay::gateway::{Lane, Limits};
use hawser_relay::link::{Advice, Content, Destination, Page, SessionId, Update};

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
