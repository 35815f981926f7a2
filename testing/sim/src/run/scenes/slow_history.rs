//! Scenes in which a sender has a backlog, and its relay's link is full of everybody's history.

use super::*;

const PHONES: usize = 30;
const SENDER: usize = 3;
/// Each of a relay's ten devices then has a turn every 1.6 s, as on the slowest of forty VMs.
const FULL_LINK: Duration = Duration::from_millis(160);
/// What the checker allows while a majority is up.
const LONGEST_STALL_S: u64 = 20;

/// All phones but one miss this many messages, and return together. One of them sends at once.
/// Returns the seconds until it hears that its message is in the log.
fn acknowledgement_wait_s(backlog: usize) -> u64 {
    let world = &mut started(Shape { gateways: 1, ..shape(3, PHONES) }, 1);
    let group = found(world, Who::Anyone, &[]);
    (1..PHONES).for_each(|phone| world.set_online(phone, false));
    (0..backlog).for_each(|_| _ = say(world, 0, group, &"x".repeat(500), 100));
    run_for(world, 5000);
    world.servers.iter_mut().for_each(|it| it.write_time = FULL_LINK);
    (1..PHONES).for_each(|phone| world.set_online(phone, true));
    say(world, SENDER, group, "hello", 0);
    let mut is_acknowledged = || {
        run_for(world, 1000);
        seen(world, SENDER).any(|it| matches!(it, GroupEvent::Saved { .. }))
    };
    let wait_s = (1..600).find(|_| is_acknowledged()).expect("it is acknowledged in the end");
    println!("{wait_s} s behind {backlog} messages");
    wait_s
}

#[test]
fn a_sender_with_no_backlog_does_not_wait_for_slow_history() {
    assert!(acknowledgement_wait_s(0) <= LONGEST_STALL_S);
}

/// Bug N436.
#[test]
fn a_sender_with_a_long_backlog_does_not_wait_for_slow_history() {
    assert!(acknowledgement_wait_s(1100) <= LONGEST_STALL_S, "the send waited for its backlog");
}

/// Bug N436.
#[test]
fn a_sender_with_a_short_backlog_does_not_wait_for_slow_history() {
    assert!(acknowledgement_wait_s(1000) <= LONGEST_STALL_S, "the send waited for its backlog");
}
