//! No fault stalls a send for more than three seconds, and no slowness causes a storm of dials.

use hawser_device::{Action, Config, Device, Event, GroupEvent};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Busy, Policy, Referral, Subject, notice::Kind};

use crate::world::{Health, World};

pub(crate) fn pair(seed: u64, region: u32) -> (World, GroupId) {
    let mut world = World::new(seed);
    world.config.region = region;
    let group = world.form_group(2, Policy::open());
    (world, group)
}

fn region(world: &World, phone: usize) -> Option<usize> {
    world.phones[phone].device.relay().map(|relay| relay / 3)
}

/// How long the first phone waits for the acknowledgement of a message sent now.
pub(crate) fn wait_ms(world: &mut World, group: GroupId) -> u64 {
    let (start_ms, sent) = (world.now_ms, world.send(0, group, "hello"));
    world.run(10_000);
    let saved = |event: &GroupEvent| matches!(event, GroupEvent::Saved { id, .. } if *id == sent);
    world.phones[0].first_shown(saved).map_or(u64::MAX, |time_ms| time_ms - start_ms)
}

/// The longest wait after a fault, over many seeds and each region. The relay here answers at
/// once, so the limits below leave a real one 400 ms to reach its leader and its majority.
pub(crate) fn worst_wait_ms(fault: impl Fn(&mut World, usize)) -> u64 {
    let waits = (0..60).map(|seed| {
        let (mut world, group) = pair(seed, seed as u32 % 3);
        let node = world.phones[0].device.relay().unwrap();
        fault(&mut world, node);
        let wait_ms = wait_ms(&mut world, group);
        world.run(30_000);
        world.verify(group);
        wait_ms
    });
    waits.max().inspect(|worst_ms| println!("worst: {worst_ms} ms")).unwrap()
}

pub(crate) fn strike_region(world: &mut World, node: usize, health: Health) {
    (0..3).for_each(|n| world.set_health(node / 3 * 3 + n, health));
}

#[test]
fn a_device_connects_to_its_own_region_with_one_dial() {
    for home in 0..3 {
        let (world, _) = pair(home.into(), home);
        assert_eq!((region(&world, 0), world.phones[0].dials), (Some(home as usize), 1));
    }
}

#[test]
fn a_dead_node_costs_one_handshake() {
    assert!(worst_wait_ms(|world, node| world.set_health(node, Health::Dead)) <= 300);
}

#[test]
fn a_silent_node_is_left_in_time() {
    assert!(worst_wait_ms(|world, node| world.set_health(node, Health::Silent)) <= 1300);
}

#[test]
fn a_silent_region_is_left_in_time() {
    assert!(worst_wait_ms(|world, node| strike_region(world, node, Health::Silent)) <= 2600);
}

#[test]
fn a_region_that_is_dead_or_cut_off_is_left_in_time() {
    assert!(worst_wait_ms(|world, node| strike_region(world, node, Health::Dead)) <= 2600);
    assert!(worst_wait_ms(|world, node| strike_region(world, node, Health::CutOff)) <= 2600);
}

#[test]
fn any_silent_minority_is_left_in_time() {
    let worst_ms = worst_wait_ms(|world, node| {
        let mut others: Vec<usize> = (0..9).filter(|other| *other != node).collect();
        for _ in 0..3 {
            let other = others.swap_remove(world.below(others.len()));
            world.set_health(other, Health::Silent);
        }
        world.set_health(node, Health::Silent);
    });
    assert!(worst_ms <= 2600);
}

#[test]
fn earlier_faults_do_not_slow_the_escape_from_a_silent_region() {
    let worst_ms = worst_wait_ms(|world, _| {
        let group = world.phones[0].device.groups().next().unwrap().id();
        for _ in 0..4 {
            let node = world.phones[0].device.relay().unwrap();
            world.set_health(node, Health::Silent);
            world.send(0, group, "anyone?");
            world.run(3000);
            // It restarts: a connection cannot lose frames and carry on.
            world.set_health(node, Health::Dead);
            world.set_health(node, Health::Up);
        }
        let node = world.phones[0].device.relay().unwrap();
        strike_region(world, node, Health::Silent);
    });
    assert!(worst_ms <= 2600);
}

#[test]
fn a_listener_in_a_conversation_leaves_a_silent_node_within_seconds() {
    let (mut world, group) = pair(1, 0);
    world.send(1, group, "are you there?");
    world.run(500);
    let node = world.phones[0].device.relay().unwrap();
    world.set_health(node, Health::Silent);
    world.run(2500);
    assert!(world.phones[0].device.relay().is_some_and(|other| other != node));
}

#[test]
fn a_device_goes_home_when_its_region_is_back() {
    let (mut world, group) = pair(1, 1);
    strike_region(&mut world, 3, Health::Dead);
    world.run(60_000);
    assert!(matches!(region(&world, 0), Some(0 | 2)));
    strike_region(&mut world, 3, Health::Up);
    world.run(40_000);
    assert_eq!(region(&world, 0), Some(1));
    assert!(wait_ms(&mut world, group) <= 40);
}

#[test]
fn a_busy_cluster_meets_few_dials_and_loses_no_connection() {
    let (mut world, group) = pair(1, 0);
    (0..9).for_each(|node| world.set_health(node, Health::Busy(2500)));
    for _ in 0..20 {
        world.send(0, group, "still there?");
        world.run(3000);
    }
    world.verify(group);
    assert!(world.phones[0].dials <= 16, "{}", world.phones[0].dials);
    assert!(!world.phones[0].shown.iter().any(|(_, event)| *event == Event::Disconnected));
}

#[test]
fn a_shard_with_no_leader_causes_pings_but_no_dial() {
    let (mut world, group) = pair(1, 0);
    world.relay.host.stalled = true;
    world.send(0, group, "hello");
    world.run(10_000);
    assert_eq!(world.phones[0].dials, 1);
    world.relay.host.stalled = false;
    world.verify(group);
}

#[test]
fn a_download_that_outlasts_the_timeout_finishes_after_a_few_tries() {
    let (mut world, group) = pair(1, 0);
    let late = world.enrol("late");
    world.settle();
    // An Entry takes six seconds, and holds up all that follows it.
    world.transfer_ms = |notice| if matches!(notice.kind, Some(Kind::Entry(_))) { 6000 } else { 0 };
    world.grant(0, group, hawser_device::Intent::Add(vec![world.id(late)]));
    world.verify(group);
    assert!(world.phones[late].dials <= 6, "{}", world.phones[late].dials);
    let enters = world
        .requests
        .iter()
        .filter(|(_, r)| r.about().subject == hawser_protocol::wire::Subject::Enter);
    assert!(enters.count() <= 6);
}

#[test]
fn an_idle_device_pings_rarely_and_still_notices_silence() {
    let (mut world, _) = pair(1, 0);
    let (node, writes) = (world.phones[0].device.relay().unwrap(), world.phones[0].writes);
    world.run(200_000);
    assert!((9..=10).contains(&world.phones[0].pings));
    assert_eq!(world.phones[0].writes, writes);
    world.set_health(node, Health::Silent);
    world.run(21_000);
    assert!(world.phones[0].device.relay().is_some_and(|other| other != node));
}

#[test]
fn an_idle_device_whose_user_expects_news_leaves_a_silent_node_at_once_and_then_rests() {
    let (mut world, _) = pair(1, 0);
    world.run(5000);
    let node = world.phones[0].device.relay().unwrap();
    world.set_health(node, Health::Silent);
    world.phones[0].device.expect_news(world.now_ms);
    world.run(1200);
    assert!(world.phones[0].device.relay().is_some_and(|other| other != node));
    let pings = world.phones[0].pings;
    world.run(15_000);
    assert_eq!(world.phones[0].pings, pings);
}

#[test]
fn dials_back_off_while_every_node_is_down() {
    let (mut world, group) = pair(1, 0);
    (0..9).for_each(|node| world.set_health(node, Health::Dead));
    world.run(300_000);
    assert!(world.phones[0].dials <= 30, "{}", world.phones[0].dials);
    (0..9).for_each(|node| world.set_health(node, Health::Up));
    assert!(wait_ms(&mut world, group) <= 6000);
}

#[test]
fn a_short_outage_is_not_followed_by_a_long_wait() {
    let worst_ms = worst_wait_ms(|world, _| {
        let group = world.phones[0].device.groups().next().unwrap().id();
        (0..9).for_each(|node| world.set_health(node, Health::CutOff));
        world.send(0, group, "anyone?");
        world.run(10_000);
        (0..9).for_each(|node| world.set_health(node, Health::Up));
    });
    assert!(worst_ms <= 2600);
}

#[test]
fn an_offline_device_does_nothing() {
    let (mut world, group) = pair(1, 0);
    world.go_offline(0);
    world.send(0, group, "later");
    let requests = world.requests.iter().filter(|(phone, _)| *phone == 0).count();
    world.run(60_000);
    assert_eq!(world.phones[0].device.poll_timeout(), None);
    assert_eq!(world.requests.iter().filter(|(phone, _)| *phone == 0).count(), requests);
    world.verify(group);
}

#[test]
fn a_silent_link_to_the_only_living_node_is_replaced() {
    let (mut world, group) = pair(1, 0);
    let node = world.phones[0].device.relay().unwrap();
    (0..9).filter(|other| *other != node).for_each(|other| world.set_health(other, Health::Dead));
    let mut replaced = false;
    world.tamper = Box::new(move |phone, notice| {
        replaced |= phone == 0 && matches!(notice.kind, Some(Kind::Challenge(_)));
        Vec::from_iter(replaced.then_some(notice))
    });
    assert!(wait_ms(&mut world, group) <= 6000);
}

#[test]
fn dead_nodes_do_not_slow_the_return_after_an_outage() {
    for seed in 0..10 {
        let (mut world, _) = pair(seed, 0);
        (0..9).for_each(|n| world.set_health(n, if n < 4 { Health::Dead } else { Health::CutOff }));
        world.run(100_000 + 20_000 * seed);
        (4..9).for_each(|node| world.set_health(node, Health::Up));
        world.run(38_000);
        assert!(world.phones[0].device.relay().is_some(), "seed {seed}");
    }
}

#[test]
fn a_stalled_region_is_left_in_time() {
    assert!(worst_wait_ms(|world, node| strike_region(world, node, Health::Stalled(500))) <= 1400);
}

#[test]
fn a_stall_of_every_node_costs_few_dials_and_no_connection() {
    for seed in 0..10 {
        let (mut world, group) = pair(seed, 0);
        (0..9).for_each(|node| world.set_health(node, Health::Stalled(60_000)));
        world.send(0, group, "anyone?");
        world.run(40_000);
        let dials = [0, 1].map(|phone| world.phones[phone].dials - 1);
        assert!((4..=8).contains(&dials[0]) && dials[1] <= 1, "{dials:?}");
        (0..9).for_each(|node| world.set_health(node, Health::Up));
        assert!(wait_ms(&mut world, group) <= 100);
        assert!(!world.phones[0].shown.iter().any(|(_, event)| *event == Event::Disconnected));
    }
}

#[test]
fn a_repeat_that_falls_due_just_after_a_stall_does_not_cost_the_connection() {
    let (mut world, group) = pair(1, 0);
    (0..9).for_each(|node| world.set_health(node, Health::Stalled(60_000)));
    world.send(0, group, "anyone?");
    world.run(40_000);
    // The answer takes until the timer has run out once more.
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    (0..9).for_each(|node| world.set_health(node, Health::Up));
    world.run(100);
    let posts = |world: &World| {
        world.requests.iter().filter(|(_, it)| it.about().subject == Subject::Post).count()
    };
    let before = posts(&world);
    while posts(&world) == before {
        world.run(1);
    }
    world.intercept = Box::new(|_| None);
    world.run(1000);
    assert!(!world.phones[0].shown.iter().any(|(_, event)| *event == Event::Disconnected));
}

#[test]
fn the_user_is_not_shown_a_stalled_relay_as_serving() {
    let (mut world, _) = pair(1, 0);
    for (health, stalled) in [(Health::Stalled(60_000), true), (Health::Up, false)] {
        (0..9).for_each(|node| world.set_health(node, health));
        world.run(1000);
        let phone = &world.phones[0];
        assert!(phone.device.relay().is_some());
        assert_eq!(phone.device.serving_relay().is_none(), stalled);
        assert!(phone.shown.iter().any(|(_, event)| *event == Event::Stalled(stalled)));
    }
}

#[test]
fn dials_that_nobody_answers_do_not_pile_up() {
    let (mut world, group) = pair(1, 0);
    (0..9).for_each(|node| world.set_health(node, Health::Silent));
    world.send(0, group, "anyone?");
    let mut most = [0; 2];
    for _ in 0..600 {
        world.run(100);
        most = [0, 1].map(|phone| most[phone].max(world.sockets(phone)));
    }
    assert_eq!(most, [1 + 5, 1 + 2]);
}

#[test]
fn an_idle_device_finds_the_one_relay_that_is_back_after_a_long_silence() {
    for seed in 0..20 {
        let (mut world, _) = pair(seed, 0);
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        (0..9).for_each(|node| world.set_health(node, Health::Silent));
        world.run(200_000 + 7000 * seed);
        world.set_health(seed as usize % 9, Health::Dead);
        world.set_health(seed as usize % 9, Health::Up);
        world.run(85_000);
        assert!(world.phones[0].device.relay().is_some(), "seed {seed}");
    }
}

#[test]
fn a_slow_spell_that_has_passed_does_not_slow_the_escape_from_a_silent_node() {
    let worst_ms = worst_wait_ms(|world, _| {
        let group = world.phones[0].device.groups().next().unwrap().id();
        (0..9).for_each(|node| world.set_health(node, Health::Busy(2500)));
        for _ in 0..4 {
            world.send(0, group, "still there?");
            world.run(3000);
        }
        (0..9).for_each(|node| world.set_health(node, Health::Up));
        world.run(6000);
        let node = world.phones[0].device.relay().unwrap();
        world.set_health(node, Health::Silent);
    });
    assert!(worst_ms <= 1300);
}

#[test]
fn a_watchful_device_leaves_a_silent_node_within_five_seconds_however_long_it_has_been_idle() {
    for seed in 0..8 {
        let mut world = World::new(seed);
        world.config.idle_ping_ms = hawser_device::Config::watchful(0).idle_ping_ms;
        world.form_group(2, Policy::open());
        world.run(100_000 + 500 * seed);
        let node = world.phones[0].device.relay().unwrap();
        world.set_health(node, Health::Silent);
        world.run(5000);
        assert!(world.phones[0].device.relay().is_some_and(|other| other != node));
    }
}

#[test]
fn closed_and_retired_relays_do_not_keep_an_idle_device_from_the_one_that_is_back() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.federation.relays[4..].iter_mut().for_each(|relay| relay.retired = true);
        world.form_group(2, Policy::open());
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        world.run(30_000 + 1500 * seed);
        world.set_health(seed as usize % 4, Health::Up);
        world.run(70_000);
        assert!(world.phones[0].device.relay().is_some(), "seed {seed}");
    }
}

#[test]
fn nor_do_they_whichever_relay_it_is_and_whenever_in_the_first_minute() {
    for seed in 0..600 {
        let mut world = World::new(seed);
        world.federation.relays[4..].iter_mut().for_each(|relay| relay.retired = true);
        world.enrol("p0");
        world.settle();
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        world.run(60_000 - 50 * seed);
        world.set_health(seed as usize % 4, Health::Up);
        world.run(70_000);
        assert!(world.phones[0].device.relay().is_some(), "seed {seed}");
    }
}

/// After a long outage it dials one relay every 24 s on average, so a round takes minutes.
#[test]
fn an_idle_device_finds_the_one_relay_that_is_back_within_a_round_of_dials_after_any_outage() {
    for seed in 0..90 {
        let mut world = World::new(seed);
        world.federation.relays[4..].iter_mut().for_each(|relay| relay.retired = seed % 2 == 0);
        world.enrol("p0");
        world.settle();
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        world.run(600_000 + 7000 * seed);
        world.set_health(seed as usize % 9, Health::Up);
        let mut waited_s = 0;
        while world.phones[0].device.relay().is_none() {
            assert!(waited_s < 9 * 29, "seed {seed}");
            world.run(1000);
            waited_s += 1;
        }
    }
}

#[test]
fn a_device_follows_a_referral_and_misses_nothing() {
    let (mut world, group) = pair(1, 0);
    let first = world.phones[0].device.relay().unwrap();
    let mut refer = |node, then_ms| {
        world.refer(0, node);
        for _ in 0..then_ms / 50 {
            world.send(1, group, "still there?");
            world.run(50);
        }
        world.phones[0].device.relay().unwrap()
    };
    assert_eq!(refer((first + 1) % 3, 1000), (first + 1) % 3);
    assert_eq!(refer(first, 10_000), (first + 1) % 3, "it has only just moved");
    assert_eq!(refer(5, 1000), 5);
    world.verify(group);
}

#[test]
fn a_device_that_was_sent_abroad_waits_minutes_before_it_tries_home_unasked() {
    let (mut world, _) = pair(1, 0);
    world.refer(0, 5);
    world.run(120_000);
    assert_eq!((region(&world, 0), world.phones[0].dials), (Some(1), 2));
    world.run(400_000);
    assert_eq!(region(&world, 0), Some(0));
}

#[test]
fn a_device_whose_user_waits_follows_a_referral_only_if_that_gains_more_than_it_costs() {
    for (gain_ms, moves) in [(100, false), (2000, true)] {
        let (mut world, group) = pair(1, 0);
        world.relay.host.stalled = true;
        world.send(0, group, "hello");
        let relay = world.federation.relays[5].name.clone();
        world.tell(0, Referral { relay, gain_ms, edge: None });
        world.run(1000);
        world.relay.host.stalled = false;
        world.verify(group);
        assert_eq!(world.phones[0].device.relay() == Some(5), moves);
    }
}

#[test]
fn a_relay_that_stalls_or_turns_a_device_away_chooses_its_next_dial() {
    let (mut world, _) = pair(1, 0);
    world.set_health(world.phones[0].device.relay().unwrap(), Health::Stalled(500));
    world.refer(0, 7);
    world.run(1500);
    assert_eq!((world.phones[0].device.relay(), world.phones[0].dials), (Some(7), 2));

    world.go_offline(0);
    strike_region(&mut world, 0, Health::CutOff);
    let referral = Referral { relay: world.federation.relays[4].name.clone(), ..<_>::default() };
    world.tamper = Box::new(move |_, notice| match notice.kind {
        Some(Kind::Refusal(_)) => vec![referral.clone().into(), notice],
        _ => vec![notice],
    });
    world.go_online(0);
    world.run(1500);
    assert_eq!((world.phones[0].device.relay(), world.phones[0].dials), (Some(4), 4));
}

#[test]
fn a_referral_to_a_relay_that_has_moved_leads_to_its_new_address() {
    let mut world = World::new(1);
    // A device keeps a relay's old address, as retired, ahead of the new one.
    let relays = &mut world.federation.relays;
    (relays[0].name, relays[0].retired) = (relays[2].name.clone(), true);
    world.set_health(2, Health::Dead);
    world.form_group(2, Policy::open());
    world.set_health(2, Health::Up);
    world.run(60_000);
    assert_eq!(world.phones[0].device.relay(), Some(1));
    world.refer(0, 2);
    world.run(1000);
    assert_eq!(world.phones[0].device.relay(), Some(2));
}

#[test]
fn a_referral_to_a_relay_that_does_not_serve_costs_nothing() {
    for health in [Health::Dead, Health::Silent, Health::CutOff] {
        let (mut world, group) = pair(1, 0);
        let first = world.phones[0].device.relay().unwrap();
        world.set_health((first + 1) % 3, health);
        world.refer(0, (first + 1) % 3);
        world.run(100);
        assert!(wait_ms(&mut world, group) <= 40);
        world.run(10_000);
        assert_eq!((world.phones[0].device.relay(), world.sockets(0)), (Some(first), 1));
    }
}

#[test]
fn a_relay_that_says_how_busy_it_is_meets_no_dial_no_repeat_and_no_ping_for_a_send() {
    let (mut world, group) = pair(1, 0);
    world.tell(0, Busy { delay_ms: 4096 });
    world.run(100);
    (0..9).for_each(|node| world.set_health(node, Health::Busy(2500)));
    let (before, pings) = (world.requests.len(), world.phones[0].pings);
    for _ in 0..20 {
        world.send(0, group, "still there?");
        world.run(3000);
    }
    let requests = world.requests[before..].iter().filter(|(phone, _)| *phone == 0).count();
    assert_eq!((world.phones[0].dials, world.phones[0].pings - pings, requests), (1, 0, 20));
    world.verify(group);
}

#[test]
fn a_relay_that_claims_to_be_busy_for_ever_is_still_left() {
    let (mut world, group) = pair(1, 0);
    world.tell(0, Busy { delay_ms: u32::MAX });
    world.run(100);
    world.set_health(world.phones[0].device.relay().unwrap(), Health::Silent);
    world.send(0, group, "hello");
    world.run(20_000);
    assert_eq!(world.view(0, group).unsent().count(), 0);
}

/// How many dials a device makes in 30 s if none is ever completed.
fn dials_into_queues(is_urgent: bool, are_answered: bool) -> usize {
    let mut world = World::new(1);
    let invitation = world.invite("ana");
    let config = Config { persistent: false, ..Config::default() };
    let mut device = Device::enrol(&invitation, config, world.seed()).unwrap();
    device.go_online(0);
    if is_urgent {
        device.expect_news(0);
    }
    let mut dials = 0;
    for now_ms in (0..30_000).step_by(50) {
        device.handle_timeout(now_ms);
        while let Some(action) = device.poll_action() {
            let Action::Dial { link, .. } = action else { continue };
            dials += 1;
            if are_answered {
                device.handle_activity(link, now_ms);
            }
        }
    }
    dials
}

#[test]
fn a_dial_that_is_queued_at_a_running_relay_is_rarely_raced() {
    assert!(dials_into_queues(false, true) <= 2 && dials_into_queues(true, true) <= 4);
    assert!(dials_into_queues(false, false) > 8 && dials_into_queues(true, false) > 16);
}

#[test]
fn a_device_that_wakes_after_an_outage_first_dials_the_relay_that_last_took_it() {
    for seed in 0..8 {
        let (mut world, group) = pair(seed, 0);
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        world.send(0, group, "hello");
        // Long enough for it to have failed with every relay.
        world.run(15_000);
        (0..9).for_each(|node| world.set_health(node, Health::Up));
        world.settle();
        let last = world.phones[0].device.relay().unwrap();
        world.go_offline(0);
        (0..9).filter(|it| *it != last).for_each(|node| world.set_health(node, Health::Silent));
        world.go_online(0);
        world.run(1_000);
        assert_eq!(world.phones[0].device.relay(), Some(last), "seed {seed}");
    }
}

/// Bug N84. The simulator gives a device this long, once its faults have ended.
#[test]
#[should_panic(expected = "it is still looking")]
fn an_idle_device_finds_the_one_relay_that_is_back_within_ninety_seconds_after_any_outage() {
    for node in 0..9 {
        let (mut world, _) = pair(1, 0);
        (0..9).for_each(|node| world.set_health(node, Health::Dead));
        world.run(600_000);
        world.set_health(node, Health::Up);
        world.run(90_000);
        assert!(world.phones[0].device.relay().is_some(), "it is still looking");
    }
}
