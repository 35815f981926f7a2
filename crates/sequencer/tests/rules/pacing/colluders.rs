//! Delays that take many devices, or many people.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_protocol::wire::Need;

use super::{SENDER, SENDER_STEPS, STEP, commit, spares};
use crate::commits::external_commit;
use crate::dock::Dock;

/// Bug N198, as its seed had it. A revocation halts the group, and the devices of one stranger send
/// rejoins without asking, which are taken whenever nobody holds the epoch.
#[test]
fn one_strangers_uninvited_rejoins_overtake_a_slow_phone_only_once() {
    let mut dock = Dock::open(2);
    let mut devices = dock.add_siblings(1..2, 12);
    dock.node.wait(Duration::from_secs(60));
    let revoked = dock.id(devices.next().unwrap());
    dock.node.request(dock.id(1), dock.phones[1].identity.revoke(revoked));
    dock.phones[0].group = None;
    let is_overtaken = devices.take(2).map(|stranger| {
        dock.node.wait(Duration::from_secs(2));
        dock.ask(0, Need::Rejoin);
        assert!(dock.turns().iter().any(|it| it.0 == 0));
        let entry = dock.public_entry(0);
        dock.node.wait(SENDER_STEPS * STEP);
        let commit = external_commit(&mut dock, stranger, &entry);
        dock.node.request(dock.id(stranger), commit);
        dock.public_entry(0).epoch > entry.epoch
    });
    assert_eq!(Vec::from_iter(is_overtaken), [true, false]);
}

#[test]
fn commits_that_an_early_turn_puts_off_all_get_through_a_second_apart() {
    let mut dock = Dock::open(12);
    dock.add_siblings(0..12, 1);
    dock.node.wait(Duration::from_secs(60));
    (0..12).for_each(|phone| dock.ask(phone, Need::Turn));
    for _ in 0..180 {
        for (phone, turn) in dock.turns() {
            let removal = dock.phones[phone].remove(dock.id(spares(&dock, phone, true)[0]));
            commit(&mut dock, phone, vec![removal], Some(turn));
            dock.follow();
        }
        dock.node.wait(STEP);
    }
    assert_eq!(dock.phones[0].mls().public().member_count(), 12);
}

/// Bug N78. Each uses nearly all of its lease, as an honest phone far away would.
#[test]
#[should_panic(expected = "no turn in 10 s")]
fn forty_colluders_who_dawdle_delay_a_change_by_under_ten_seconds() {
    let mut dock = Dock::open(41);
    (1..41).chain([0]).for_each(|phone| dock.ask(phone, Need::Turn));
    let end = dock.node.host.now.instant + Duration::from_secs(10);
    while let (phone @ 1.., turn) = dock.only_turn() {
        dock.node.wait(7 * STEP);
        commit(&mut dock, phone, vec![], Some(turn));
        dock.follow();
    }
    assert!(dock.node.host.now.instant < end, "no turn in 10 s");
}

/// Bug H18. The sender needs six seconds to be heard.
#[test]
#[should_panic(expected = "no message was taken in 30 s")]
fn a_stream_of_removals_does_not_starve_a_sender_however_slow() {
    let mut dock = Dock::open(80);
    let (mut in_flight, mut targets) = (VecDeque::new(), 2..80);
    dock.ask_to_remove(0, targets.next().unwrap());
    for now in 0..600 {
        if let Some(turn) = dock.turns().pop() {
            dock.take(turn);
            dock.ask_to_remove(0, targets.next().unwrap());
            in_flight.push_back((now + 12 * SENDER_STEPS, dock.phones[SENDER].post(1)));
        }
        if let Some((_, post)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            dock.node.request(dock.id(SENDER), post);
        }
        dock.node.wait(STEP);
    }
    assert!(!dock.messages().is_empty(), "no message was taken in 30 s");
}
