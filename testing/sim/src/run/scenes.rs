//! Scenes that the random faults do not bring about, or that the checks excuse.

mod balance;
mod brief_connections;
mod earlier_history;
mod edges;
mod full_threads;
mod hung_threads;
mod restarts;
mod roll;
mod slow_disks;
mod slow_history;
mod slow_members;
mod thin_links;
#[cfg(feature = "planted-bugs")]
mod upgrades;

use std::ops::Range;

use bytes::Bytes;
use hawser_adversary::{Action, Actors, Ask, Commit, Found, Post, Rate, Spoil, Tactic, Trigger};
use hawser_client::{Event, GroupEvent, Intent, Status};
use hawser_cluster::{Change, NodeId, NodeState, ShardId};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Need, Policy, Who};

use super::*;
use crate::users::{open_policy, request_change};
use crate::world::{End, peer};

const RATE: Rate = Rate { requests_per_s: 400, bytes_per_s: 2 << 20 };

fn shape(nodes: usize, phones: usize) -> Shape {
    Shape::plain(nodes, phones)
}

fn started(shape: Shape, seed: u64) -> World {
    let mut world = World::new(shape, Dice::new(seed));
    run_for(&mut world, 10_000);
    world
}

fn run_for(world: &mut World, time_ms: u64) {
    world.run_until(world.now() + ms(time_ms)).unwrap();
}

fn ids(world: &World, phones: Range<usize>) -> Vec<DeviceId> {
    world.phones[phones].iter().map(|phone| phone.device.id()).collect()
}

/// A group of all the phones and these others, which phone 0 founds and is the admin of.
fn found(world: &mut World, remove: Who, others: &[DeviceId]) -> GroupId {
    let policy = Policy { remove: remove.into(), ..open_policy(world, 0) };
    let group = Users::new(world).found(world, 0, policy);
    for members in [ids(world, 1..world.phones.len()), others.to_vec()] {
        request_change(world, 0, group, Intent::Add(members));
        run_for(world, 3000);
    }
    (0..world.phones.len()).for_each(|phone| accept_requests(world, phone));
    run_for(world, 3000);
    group
}

fn seen(world: &World, phone: usize) -> impl Iterator<Item = &GroupEvent> {
    world.phones[phone].diary.events.iter().filter_map(|(_, event)| match event {
        Event::Group(_, event) => Some(event),
        _ => None,
    })
}

fn read(world: &World, phone: usize) -> Vec<Bytes> {
    let payload = |event: &GroupEvent| match event {
        GroupEvent::Received(message) => Some(message.payload.clone()),
        _ => None,
    };
    seen(world, phone).filter_map(payload).collect()
}

/// Sends a message, and returns whether it was acknowledged within this time.
fn say(world: &mut World, phone: usize, group: GroupId, text: &str, time_ms: u64) -> bool {
    let payload = Bytes::from(text.to_owned());
    let before = world.phones[phone].diary.events.len();
    let sent = world.with_device(phone, |it, now_ms| it.device.send(group, payload, now_ms));
    let sent = sent.unwrap();
    run_for(world, time_ms);
    world.phones[phone].diary.events[before..]
        .iter()
        .any(|(_, it)| matches!(it, Event::Group(_, GroupEvent::Saved { id, .. }) if *id == sent))
}

/// Has an attacker make one commit, and returns as soon as that is in the log.
fn commit_once(world: &mut World, attacker: usize, group: GroupId, commit: Commit) {
    let commit = Action::Commit(commit);
    let head = world.ledger.head(group);
    world.start_attack(
        attacker,
        vec![Tactic::new(Trigger::Every(100), Actors::First, commit)],
        RATE,
    );
    while world.ledger.head(group) == head {
        run_for(world, 1);
    }
    world.start_attack(attacker, Vec::new(), RATE);
}

#[test]
fn two_members_that_keep_rejoining_cannot_keep_the_others_from_their_keys() {
    // How many attackers are left, how the admin stands, and whether a message has been saved.
    let after_ten_minutes = |people: usize, seed: u64| {
        let world = &mut started(shape(3, 4), seed);
        let attacker = world.add_attacker(people, 1);
        run_for(world, 5000);
        let hostile = world.attackers[attacker].core.device_ids();
        let group = found(world, Who::Admins, &hostile);
        let rejoin = Commit { external: true, ..Commit::default() };
        commit_once(world, attacker, group, rejoin.clone());
        run_for(world, 2000);
        // The honest half of the tree cannot read this one.
        let spoilt = Commit { spoil: Some(Spoil::PathSecret), ..Commit::default() };
        commit_once(world, attacker, group, spoilt);

        // They ask for ordinary turns, report each other's commits, and use each turn to rejoin.
        let ask = || Action::Ask(Ask { need: Need::Turn, unreadable: true, ..Ask::default() });
        let rejoin = Action::Commit(rejoin);
        let tactics =
            [(Trigger::Epoch, ask()), (Trigger::Every(100), ask()), (Trigger::Turn(10), rejoin)];
        let tactics = tactics.map(|(trigger, action)| Tactic::new(trigger, Actors::All, action));
        world.start_attack(attacker, tactics.into(), RATE);
        run_for(world, 1000);

        request_change(world, 0, group, Intent::Remove(hostile));
        let saved = say(world, 2, group, "is anyone there?", 600_000);
        let status = world.phones[0].device.group(group).unwrap().status();
        (world.ledger.hostile_members(group).len(), status, saved)
    };
    let recovered = [(0, Status::Member, true); 4];
    assert_eq!([0, 1, 2, 3].map(|seed| after_ten_minutes(1, seed)), recovered);
    assert_eq!([0, 1, 2, 3].map(|seed| after_ten_minutes(2, seed)), recovered);
}

#[test]
fn a_device_that_is_back_after_31_days_reads_a_message_of_the_day_before() {
    let texts_read_after = |days: u64| {
        let world = &mut started(shape(3, 2), 0);
        let group = found(world, Who::Anyone, &[]);
        // Both phones go away, so that no key changes.
        world.set_online(1, false);
        assert!(say(world, 0, group, "old", 10_000));
        world.set_online(0, false);
        world.skipped_ms += (days - 1) * DAY_MS;
        run_for(world, 10_000);
        world.set_online(0, true);
        assert!(say(world, 0, group, "yesterday's", 10_000));
        world.skipped_ms += DAY_MS;
        run_for(world, 10_000);
        world.set_online(1, true);
        run_for(world, 30_000);
        confirm_groups(world);
        run_for(world, 30_000);
        read(world, 1)
    };
    assert_eq!(texts_read_after(29), ["old", "yesterday's"]);
    assert_eq!(texts_read_after(31), ["yesterday's"]);
}

#[test]
fn removing_a_person_whose_device_has_just_left_and_come_back_raises_no_alarm() {
    let world = &mut started(shape(3, 6), 0);
    let group = found(world, Who::Anyone, &[]);
    // Phone 4's request is on its way while phone 3 leaves and is added again.
    let person = world.phones[2].device.person().to_owned();
    world.hold_frames(4, ms(450));
    request_change(world, 4, group, Intent::RemovePeople(vec![person]));
    request_change(world, 3, group, Intent::Leave);
    run_for(world, 100);
    request_change(world, 2, group, Intent::Add(ids(world, 3..4)));
    run_for(world, 20_000);

    let members = world.phones[0].device.group(group).unwrap().members().len();
    assert_eq!(members, 4, "the person is removed");
    let alarms = seen(world, 0).filter(|it| matches!(it, GroupEvent::Alarm { .. }));
    assert_eq!(Vec::from_iter(alarms), [] as [&GroupEvent; 0]);
}

#[test]
fn phones_move_to_drained_or_leaving_nodes_while_the_last_active_one_is_down() {
    for change in [Change::Drain, Change::Remove] {
        let world = &mut started(shape(3, 2), 0);
        let group = found(world, Who::Anyone, &[]);
        // The new node does not start, so no removal is completed.
        let add = Change::Add(peer(&world.shape, 3));
        for change in [add, change(NodeId(0)), change(NodeId(1))] {
            world.with_consensus(2, |node| node.cluster_mut().change_nodes(change).unwrap());
            run_for(world, 5000);
        }
        let last = peer(&world.shape, 2).name;
        // Whether each phone is on that node.
        let places = |world: &World| {
            let relays = [0, 1].map(|phone| world.phones[phone].device.serving_relay());
            relays.map(|relay| relay.map(|it| it.name == last))
        };
        assert_eq!(places(world), [Some(true); 2]);

        world.stop(2, End::PowerCut);
        assert!(say(world, 0, group, "meanwhile", 10_000), "no node took the message");
        // An idle phone learns of a power cut only at its next ping.
        assert!(say(world, 1, group, "so I see", 10_000));
        assert_eq!(places(world), [Some(false); 2]);

        world.start(2);
        run_for(world, 20_000);
        assert_eq!(places(world), [Some(true); 2]);
        assert!(say(world, 0, group, "afterwards", 3000));
        assert_eq!(read(world, 1), ["meanwhile", "afterwards"]);
    }
}

/// Cuts the power of node 2, which leads, and returns how long it takes to elect another.
fn elect_without_node_2(world: &mut World) -> Duration {
    let leader = |world: &World| world.servers[1].cluster().unwrap().leader(ShardId(0));
    assert_eq!(leader(world), Some(NodeId(2)));
    let began = world.now();
    world.stop(2, End::PowerCut);
    while leader(world).is_none_or(|it| it == NodeId(2)) {
        assert!(world.now() < began + ms(60_000), "no leader is elected");
        run_for(world, 10);
    }
    world.now() - began
}

#[test]
fn drained_nodes_elect_a_leader_at_the_first_try() {
    let times = [0, 1, 2, 3].map(|seed| {
        let world = &mut started(shape(3, 1), seed);
        for change in [0, 1].map(|id| Change::Drain(NodeId(id))) {
            world.with_consensus(2, |node| node.cluster_mut().change_nodes(change).unwrap());
            run_for(world, 5000);
        }
        elect_without_node_2(world)
    });
    assert!(times.iter().all(|time| *time < ms(1200)), "the vote was split: {times:?}");
}

#[test]
fn a_node_that_is_lost_while_the_others_are_being_replaced_can_be_declared_dead() {
    let world = &mut started(shape(3, 2), 0);
    let group = found(world, Who::Anyone, &[]);
    // `replace node0 node3 node1 node4`. The new nodes are slow to start, so it is under way.
    let adds = [3, 4].map(|server| Change::Add(peer(&world.shape, server)));
    for change in adds.into_iter().chain([0, 1].map(|id| Change::Remove(NodeId(id)))) {
        world.with_consensus(2, |node| node.cluster_mut().change_nodes(change).unwrap());
        run_for(world, 1000);
    }
    let standing = world.servers[0].cluster().unwrap().standing(NodeId(1));
    assert_eq!(standing, Some(NodeState::Leaving));

    // The power fails, and node 2 never returns.
    (0..3).for_each(|server| world.stop(server, End::PowerCut));
    world.configured.extend([3, 4]);
    [0, 1, 3, 4].into_iter().for_each(|server| world.start(server));
    run_for(world, 10_000);
    let mut answers = Vec::new();
    for _ in 0..30 {
        // The operator tries `call-off` too.
        let call_off = [0, 1].map(|server| Change::Add(peer(&world.shape, server)));
        for change in call_off.into_iter().chain([Change::DeclareDead(NodeId(2))]) {
            world.with_consensus(0, |node| {
                answers.extend(node.cluster_mut().change_nodes(change).err())
            });
        }
        run_for(world, 1000);
    }
    assert!(say(world, 0, group, "hello", 90_000), "the orders were refused: {:?}", answers.last());
}

#[test]
fn requests_that_were_held_back_are_offered_once_the_first_have_been_declined() {
    let world = &mut started(shape(3, 1), 0);
    let attacker = world.add_attacker(1, 1);
    run_for(world, 5000);
    world.set_online(0, false);
    let found = Found {
        count: 10,
        total: 40,
        victims: 1,
        with_own: false,
        welcomed: true,
        low_ids: false,
        restricted: false,
        padding: 0,
    };
    let tactic = Tactic::new(Trigger::Every(100), Actors::First, Action::Found(found));
    world.start_attack(attacker, vec![tactic], RATE);
    run_for(world, 30_000);
    world.stop_attacks();
    assert_eq!(world.ledger.groups().len(), 40);

    world.set_online(0, true);
    let mut offered = 0;
    for _ in 0..30 {
        run_for(world, 10_000);
        for group in Vec::from_iter(world.phones[0].device.groups().map(|it| it.id())) {
            world.with_device(0, |it, now_ms| it.device.decline(group, now_ms)).unwrap();
            offered += 1;
        }
    }
    assert_eq!(offered, 40);
}

#[test]
fn a_welcome_opens_although_its_key_package_was_claimed_months_before() {
    let texts_read_after = |days: u64| {
        let world = &mut started(Shape { key_packages: 0, save_time: ms(100), ..shape(3, 2) }, 0);
        let group = Users::new(world).found(world, 0, Policy::open());
        run_for(world, 3000);
        // The adder sleeps from just before its commit leaves. The other phone stays in use.
        request_change(world, 0, group, Intent::Add(ids(world, 1..2)));
        while !seen(world, 0).any(|it| matches!(it, GroupEvent::Uploaded(_))) {
            run_for(world, 1);
        }
        world.set_online(0, false);
        for _ in 0..days / 10 {
            world.skipped_ms += 10 * DAY_MS;
            run_for(world, 30_000);
        }
        world.set_online(1, false);
        world.set_online(0, true);
        assert!(say(world, 0, group, "welcome", 30_000));
        world.set_online(1, true);
        run_for(world, 30_000);
        read(world, 1)
    };
    assert_eq!(texts_read_after(60), ["welcome"]);
    assert_eq!(texts_read_after(150), ["welcome"]);
}

/// The leader is cut off, and may also be paused, while the admin removes two phones.
fn assert_nothing_is_written_after_a_removal(monotonic_stops: bool, wall_stops: bool) {
    const BYTES: usize = 4000;
    let written_after_removal = |seed: u64, pause_ms: u64| {
        let world = &mut started(shape(3, 6), seed);
        let group = found(world, Who::Admins, &[]);
        let leader = world.servers[0].cluster().unwrap().leader(ShardId(0)).unwrap();
        let server = usize::from(leader.0);
        for other in (0..3).map(NodeId).filter(|it| *it != leader) {
            world.hardware.cut(other, leader);
            world.hardware.cut(leader, other);
        }
        world.freeze(server, ms(pause_ms));
        world.hardware.leap_clock(leader, -(pause_ms as i64) * i64::from(monotonic_stops));
        world.servers[server].clock_ms -= pause_ms as i64 * i64::from(wall_stops);
        request_change(world, 0, group, Intent::Remove(ids(world, 4..6)));
        let mut at_removal = None;
        for _ in 0..100 {
            (1..4).for_each(|phone| _ = say(world, phone, group, &"x".repeat(BYTES), 40));
            if world.phones[0].device.group(group).unwrap().member_count() == 4 {
                at_removal.get_or_insert(world.log_disk(server).used_bytes());
            }
        }
        world.log_disk(server).used_bytes() - at_removal.expect("the removal was made")
    };
    let pauses = (0..8).flat_map(|seed| [0, 1500, 3000, 8000].map(|pause_ms| (seed, pause_ms)));
    let leaks =
        pauses.filter(|(seed, pause_ms)| written_after_removal(*seed, *pause_ms) >= BYTES as u64);
    assert_eq!(
        Vec::from_iter(leaks),
        [],
        "the seeds and pauses with a message written after the removal"
    );
}

#[test]
fn a_deposed_leader_writes_no_message_that_a_removed_device_could_read() {
    assert_nothing_is_written_after_a_removal(false, false);
}

#[test]
fn a_deposed_leader_that_was_suspended_writes_no_message_that_a_removed_device_could_read() {
    assert_nothing_is_written_after_a_removal(true, false);
}

/// Bug A24.
#[test]
fn a_deposed_leader_whose_clocks_stood_still_writes_no_message_that_a_removed_device_could_read() {
    assert_nothing_is_written_after_a_removal(true, true);
}

/// The leader is cut off, and its successor saves a suspension. The old leader's own copy shows none.
#[test]
fn a_deposed_leader_does_not_say_that_a_suspension_is_lifted() {
    let says_so = |seed: u64, pause_ms: u64| {
        let world = &mut started(shape(3, 4), seed);
        let (group, device) = (found(world, Who::Admins, &[]), world.phones[2].device.id());
        let mut rounds = [(); 3].map(|()| Vec::new());
        let mut is_saved = |world: &mut World, server: usize, until_ms| {
            let (mut answer, rounds) = (Ok(None), &mut rounds[server]);
            world.with_node(server, |node| answer = node.suspend(group, device, until_ms));
            if let Some(leadership) = answer.unwrap() {
                world.with_consensus(server, |it| rounds.extend(it.confirm(leadership)));
            }
            let cluster = world.servers[server].cluster().unwrap();
            rounds.iter().any(|(shard, round)| cluster.is_confirmed(*shard, *round))
        };
        let leader = world.servers[0].cluster().unwrap().leader(ShardId(0)).unwrap();
        let old = usize::from(leader.0);
        for other in (0..3).map(NodeId).filter(|it| *it != leader) {
            world.hardware.cut(other, leader);
            world.hardware.cut(leader, other);
        }
        world.freeze(old, ms(pause_ms));
        let began = world.now();
        while !(0..3).any(|server| server != old && is_saved(world, server, u64::MAX)) {
            assert!(world.now() < began + ms(20_000), "the suspension was never saved");
            run_for(world, 1);
        }
        (0..4000).any(|_| {
            let is_lifted = is_saved(world, old, 0);
            run_for(world, 1);
            is_lifted
        })
    };
    let pauses = (0..8).flat_map(|seed| [0, 1500, 3000].map(|pause_ms| (seed, pause_ms)));
    assert_eq!(Vec::from_iter(pauses.filter(|(seed, pause_ms)| says_so(*seed, *pause_ms))), []);
}

/// The backup has a revocation that its shard has yet to acknowledge.
#[test]
fn a_rollback_is_noticed_at_once_though_the_new_leader_has_a_revocation_to_acknowledge() {
    let world = &mut started(shape(1, 4), 1);
    let group = Users::new(world).found(world, 2, Policy::open());
    run_for(world, 3000);
    let restart = |world: &mut World, phone: usize| {
        world.set_online(phone, false);
        world.start(0);
        while !world.servers[0].node().unwrap().is_serving() {
            run_for(world, 1);
        }
        world.set_online(phone, true);
    };
    world.stop(0, End::PowerCut);
    restart(world, 0);
    let device = world.phones[1].device.id();
    world.with_device(0, |phone, now_ms| phone.device.revoke(device, now_ms));
    run_for(world, 400);
    let backup = world.image(0);
    run_for(world, 10_000);
    assert!(say(world, 2, group, "lost", 3000));

    [0, 1, 3].into_iter().for_each(|phone| world.set_online(phone, false));
    world.restore(0, backup);
    restart(world, 2);
    let verdict = format!("{:?}", world.run_until(world.now() + ms(5000)));
    assert!(verdict.contains("a record which was read is lost"), "{verdict}");
}

#[test]
fn a_phone_takes_the_list_of_relays_that_it_is_sent() {
    let world = started(Shape { spares: 1, ..shape(3, 1) }, 1);
    assert!(!world.phones[0].device.serving_relay().unwrap().retired);
}

#[test]
fn a_siege_is_not_timed_while_an_idle_phone_is_on_a_dead_link() {
    let cut_power = |world: &mut World| {
        let relay = world.phones[2].device.serving_relay().unwrap().name.clone();
        let server = (0..3).find(|it| peer(&world.shape, *it).name == relay).unwrap();
        world.stop(server, End::PowerCut);
    };
    for fault in [|world: &mut World| world.break_links(2, true), cut_power] {
        let world = &mut World::new(Shape { hostile: true, ..shape(3, 4) }, Dice::new(1));
        let (mut operator, mut users) = (Operator::new(world), Users::new(world));
        let mut siege = Siege::begin(world, &mut users).unwrap();
        let group = world.phones[2].device.groups().next().unwrap().id();
        world.stop_attacks();
        // Its next ping is then twenty seconds away.
        for online in [false, true] {
            world.set_online(2, online);
            run_for(world, 1000);
        }
        fault(world);
        siege.await_recovery(world, &mut operator, &users).unwrap();
        assert!(say(world, 0, group, "anybody?", 5000));
        assert_eq!(read(world, 2), ["anybody?"]);
    }
}

/// Commits take over half a second because of the disks. The links carry the steady load with room
/// to spare, and only one burst makes heartbeats late.
#[test]
fn one_burst_does_not_throttle_a_cluster_with_slow_disks_for_good() {
    let mut world = started(Shape { page_cache_mib: 1, ..shape(3, 12) }, 1);
    let groups = Vec::from_iter((0..12).map(|phone| {
        let policy = open_policy(&world, phone);
        world.with_device(phone, |it, now_ms| it.device.create_group("", policy, now_ms)).unwrap()
    }));
    run_for(&mut world, 3000);
    for from in (0..3).map(NodeId) {
        world.hardware.disk(from).latency = ms(300);
        world.hardware.narrow((0..3).map(|to| (from, NodeId(to))), 1_200_000);
    }
    for step in 0..1200 {
        let sizes = [2000].into_iter().chain([30_000; 10].into_iter().filter(|_| step == 50));
        for payload in sizes.map(|size| Bytes::from(vec![0; size])) {
            for (phone, &group) in groups.iter().enumerate() {
                let payload = payload.clone();
                world
                    .with_device(phone, |it, now_ms| it.device.send(group, payload, now_ms))
                    .unwrap();
            }
        }
        run_for(&mut world, 100);
    }
    run_for(&mut world, 5000);
    let saved =
        |phone| seen(&world, phone).filter(|it| matches!(it, GroupEvent::Saved { .. })).count();
    assert_eq!((0..12).map(saved).sum::<usize>(), 12 * 1210);
}
