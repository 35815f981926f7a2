//! Which session gives way when no relay has room, and at what pace.

use std::time::Duration;

use hawser_protocol::wire::{Lookup, Ping, Reason, Subject, notice::Kind};
use hawser_relay::gateway::Limits;
use hawser_relay::link::{Advice, SessionId, Update};

use crate::rig::{GROUP, PLENTY, Rig};

const TENURE: Duration = Duration::from_secs(10);

fn limited_to(connections: usize) -> Rig {
    Rig::new(Limits { connections, ..Limits::default() }, 1)
}

fn greeted(rig: &mut Rig) -> SessionId {
    let identity = rig.identity();
    let id = rig.dial(&identity, Vec::new(), PLENTY);
    assert_eq!(rig.refusals(id), []);
    id
}

#[track_caller]
fn assert_has_no_place(rig: &mut Rig) {
    let id = rig.gateway.open(rig.now);
    assert_eq!(rig.refusals(id), [(Subject::Connection, Reason::Overloaded)]);
    rig.gateway.close(id);
}

#[test]
fn the_least_recently_used_session_gives_way_and_never_one_that_is_new_or_catching_up() {
    let mut rig = limited_to(4);
    let (ana, bram) = (rig.identity(), rig.identity());
    rig.publish(GROUP, 10, &[ana.device(), bram.device()], &[]);
    let (behind, listener) = (rig.follow(&ana, 0, 0), rig.follow(&bram, 0, PLENTY));
    let (asker, pinger) = (greeted(&mut rig), greeted(&mut rig));
    rig.wait(TENURE);
    rig.send(asker, Lookup::default());
    rig.wait(TENURE);
    rig.chatter(1, 10);
    rig.send(pinger, Ping {});
    for evicted in [pinger, asker, listener] {
        assert_eq!(rig.refusals(evicted), []);
        greeted(&mut rig);
        assert_eq!(rig.refusals(evicted), [(Subject::Connection, Reason::Unavailable)]);
        rig.wait(Duration::from_secs(1));
    }
    assert_has_no_place(&mut rig);
    assert!(rig.gateway.is_open(behind));
}

#[test]
fn nobody_gives_way_while_another_relay_has_room_or_to_a_device_that_is_not_accepted() {
    let mut rig = limited_to(1);
    let (first, revoked) = (greeted(&mut rig), rig.identity());
    rig.wait(TENURE);
    let unaccepted = rig.dial(&revoked, Vec::new(), PLENTY);
    rig.wait(TENURE);
    rig.gateway.close(unaccepted);
    let advice = Advice { has_room_elsewhere: true, ..Advice::default() };
    rig.gateway.handle_update(rig.now, Update::Advice(advice.into()));
    assert_has_no_place(&mut rig);
    assert!(rig.gateway.is_open(first));
}

#[test]
fn evictions_are_paced_and_their_devices_are_told_to_return_one_after_another() {
    let mut rig = limited_to(640);
    let all = Vec::from_iter((0..640).map(|_| greeted(&mut rig)));
    rig.wait(TENURE);
    (0..21).for_each(|_| _ = greeted(&mut rig));
    assert_has_no_place(&mut rig);
    let notices = all.into_iter().flat_map(|id| rig.take(id));
    let waits_ms = Vec::from_iter(notices.filter_map(|notice| match notice.kind {
        Some(Kind::Refusal(refusal)) => Some(refusal.retry_after_ms),
        _ => None,
    }));
    assert_eq!((waits_ms.len(), waits_ms[0]), (21, 10_000));
    assert!(waits_ms.is_sorted_by(|a, b| a + 300 <= *b), "{waits_ms:?}");
    rig.wait(Duration::from_secs(1));
    greeted(&mut rig);
}

/// Bugs HD4 and HE7. Who else arrives at the other relay shows nothing.
#[test]
fn another_relays_room_counts_only_until_this_one_has_long_been_full() {
    let mut rig = limited_to(1);
    let idle = greeted(&mut rig);
    let advise = |rig: &mut Rig, has_room| {
        let advice = Advice { has_room_elsewhere: true, has_room, ..Advice::default() };
        rig.gateway.handle_update(rig.now, Update::Advice(advice.into()));
    };
    for (has_room, tenures) in [(true, 1), (true, 1), (true, 4), (false, 1), (false, 1)] {
        advise(&mut rig, has_room);
        assert_has_no_place(&mut rig);
        for _ in 0..tenures {
            rig.send(idle, Ping {});
            rig.wait(TENURE);
        }
    }
    advise(&mut rig, false);
    greeted(&mut rig);
    assert_eq!(rig.refusals(idle), [(Subject::Connection, Reason::Unavailable)]);
}

/// Bug SL2.
#[test]
fn only_a_session_with_a_socket_gives_way_for_a_socket() {
    let mut rig = limited_to(10);
    rig.gateway.limit_sockets(1);
    let over_quic = |rig: &mut Rig| {
        rig.has_sockets = false;
        let id = greeted(rig);
        rig.has_sockets = true;
        id
    };
    let oldest = over_quic(&mut rig);
    rig.wait(Duration::from_secs(1));
    let over_tcp = greeted(&mut rig);
    assert_has_no_place(&mut rig);
    rig.wait(TENURE + Duration::from_secs(1));
    over_quic(&mut rig);
    assert_eq!(rig.gateway.stats().evictions, 0);
    greeted(&mut rig);
    assert_eq!(rig.refusals(over_tcp), [(Subject::Connection, Reason::Unavailable)]);
    assert!(rig.gateway.is_open(oldest));
}
