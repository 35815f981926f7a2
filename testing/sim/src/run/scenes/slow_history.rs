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

/// The phones of one region return to three relays, of which one has a slow link and no live traffic
/// to show it. Returns the seconds until all have read everything.
fn drain_time_s(seed: u64, strike: impl Fn(&mut World, u64)) -> u64 {
    const BACKLOG: usize = 1000;
    let mut shape = Shape { gateways: 1, ..shape(3, 2 * PHONES) };
    shape.layout.regions = 1;
    let world = &mut started(shape, seed);
    let group = found(world, Who::Anyone, &[]);
    let returning = 1..2 * PHONES;
    returning.clone().for_each(|phone| world.set_online(phone, false));
    (0..BACKLOG).for_each(|_| _ = say(world, 0, group, &"x".repeat(500), 100));
    run_for(world, 5000);
    for (server, write_ms) in world.servers.iter_mut().zip([10, 10, 100]) {
        server.write_time = ms(write_ms);
    }
    returning.clone().for_each(|phone| world.set_online(phone, true));
    let is_drained = |second: &u64| {
        strike(world, *second);
        run_for(world, 1000);
        returning.clone().all(|phone| read(world, phone).len() == BACKLOG)
    };
    let time_s = (1..600).find(is_drained).expect("every phone reads each message once");
    println!("{time_s} s with seed {seed}");
    time_s
}

#[test]
fn backlogs_leave_a_relay_whose_link_is_slow() {
    for seed in 1..=3 {
        assert!(drain_time_s(seed, |_, _| {}) <= 20);
    }
}

#[test]
fn backlogs_are_read_whole_though_a_relay_that_took_them_loses_power() {
    drain_time_s(4, |world, second| match second {
        4 => world.stop(0, End::PowerCut),
        12 => world.start(0),
        _ => {}
    });
}
