//! Scenes about which relay a device is on. `BALANCE_SEED` plays them with another seed.

use super::*;

/// A relay with twenty devices then writes to each about twice a second, as one at the peak does.
const FULL_LINK: Duration = Duration::from_millis(25);

/// Phones that are all in one group, in which somebody speaks four times a second.
struct Port {
    world: World,
    group: GroupId,
    said: usize,
}

impl Port {
    fn new(regions: u8, nodes: usize, connections: usize) -> Self {
        let mut shape = Shape { gateways: 1, connections, ..shape(nodes, 20 * nodes) };
        shape.layout.regions = regions;
        let mut world =
            started(shape, std::env::var("BALANCE_SEED").map_or(1, |it| it.parse().unwrap()));
        let group = found(&mut world, Who::Anyone, &[]);
        Self { world, group, said: 0 }
    }

    fn with_full_links(nodes: usize) -> Self {
        let mut port = Self::new(3, nodes, 1000);
        port.world.servers.iter_mut().for_each(|it| it.write_time = FULL_LINK);
        port.talk(5000);
        port
    }

    fn talk(&mut self, time_ms: u64) {
        for _ in 0..time_ms / 250 {
            self.said += 1;
            let phone = self.said % self.world.phones.len();
            say(&mut self.world, phone, self.group, "hello", 250);
        }
    }

    fn devices(&self) -> Vec<usize> {
        let on =
            |relay| self.world.phones.iter().filter(move |it| it.device.relay() == Some(relay));
        (0..self.world.shape.nodes).map(|relay| on(relay).count()).collect()
    }

    fn stalls(&self, server: usize) -> u64 {
        self.world.servers[server].node().unwrap().stats().stalls
    }

    /// Every phone has read all that the others said.
    fn finish(mut self) {
        run_for(&mut self.world, 30_000);
        let phones = self.world.phones.len();
        let read: usize = (0..phones).map(|phone| read(&self.world, phone).len()).sum();
        assert_eq!(read, self.said * (phones - 1));
    }
}

#[test]
fn a_relay_with_a_slow_link_or_thread_loses_its_devices_and_has_them_back_when_it_recovers() {
    for (write_time, round_time) in [(ms(200), ms(0)), (ms(0), ms(400))] {
        let mut port = Port::new(3, 3, 1000);
        let server = &mut port.world.servers[1];
        (server.write_time, server.round_time) = (write_time, round_time);
        port.talk(15_000);
        assert!(port.devices()[1] <= 4, "{:?}", port.devices());
        let server = &mut port.world.servers[1];
        (server.write_time, server.round_time) = Default::default();
        port.talk(20_000);
        assert!(port.devices()[1] >= 15, "{:?}", port.devices());
        port.finish();
    }
}

/// Bugs SL4 and KA26. Its process runs for 1 ms in every 40, as in `workloads/slow-relay.toml`.
#[test]
fn a_leader_that_is_starved_of_processor_time_loses_its_devices_and_its_shards() {
    let mut port = Port::new(1, 5, 1000);
    let led = |port: &Port| {
        let status = port.world.servers[1].cluster().unwrap().status();
        status.shards.iter().filter(|it| it.leader == Some(NodeId(0))).count()
    };
    assert!(led(&port) > 0);
    for period in 0..250 {
        port.world.freeze(0, ms(39));
        if period % 5 == 0 {
            port.said += 1;
            say(&mut port.world, period % 100, port.group, "hello", 0);
        }
        run_for(&mut port.world, 40);
    }
    assert!(port.devices()[0] <= 2 && led(&port) == 0, "{:?}, {}", port.devices(), led(&port));
    assert!(port.world.servers[0].node().unwrap().stats().delivery_lag_ms >= 150);
    port.finish();
}

#[test]
fn no_relay_has_much_over_its_share_thirty_seconds_after_a_rolling_reboot() {
    let mut port = Port::new(3, 3, 1000);
    for server in 0..3 {
        port.world.stop(server, End::PowerCut);
        port.talk(5000);
        port.world.start(server);
        port.talk(15_000);
        assert!(port.devices().iter().all(|it| *it <= 26), "{:?}", port.devices());
    }
    port.finish();
}

#[test]
fn phones_that_nobody_watches_take_fewer_writes_and_lose_nothing_in_a_rolling_reboot() {
    let mut port = Port::new(3, 3, 1000);
    let [watched, unwatched] = [true, false].map(|is_awake| {
        for phone in 0..port.world.phones.len() {
            port.world.with_device(phone, |it, now_ms| it.device.set_awake(is_awake, now_ms));
        }
        port.talk(5000);
        let before = port.world.writes();
        port.talk(10_000);
        port.world.writes() - before
    });
    println!("{watched} writes, and then {unwatched}");
    assert!(3 * unwatched < watched, "{watched} writes, and then {unwatched}");
    for server in 0..3 {
        port.world.stop(server, End::PowerCut);
        port.talk(5000);
        port.world.start(server);
        port.talk(10_000);
    }
    port.finish();
}

#[test]
fn a_full_relay_names_one_with_room() {
    let mut port = Port::new(1, 5, 25);
    let (before, lost) = (port.world.dials(), port.devices()[4] as u64);
    port.world.stop(4, End::Killed);
    port.talk(4000);
    assert_eq!(port.devices(), [25, 25, 25, 25, 0]);
    assert!(port.world.dials() - before <= 2 * lost);
    port.finish();
}

/// Bug N436. A hundred phones are left with 75 places.
#[test]
fn devices_take_turns_when_every_relay_is_full() {
    let mut port = Port::new(1, 5, 25);
    (3..5).for_each(|server| port.world.stop(server, End::Killed));
    run_for(&mut port.world, 60_000);
    let before = port.world.dials();
    run_for(&mut port.world, 120_000);
    let dials = port.world.dials() - before;
    assert_eq!(port.devices(), [25, 25, 25, 0, 0]);
    for _ in 0..20 {
        let phone = port.world.phones.iter().position(|it| it.device.relay().is_none()).unwrap();
        assert!(say(&mut port.world, phone, port.group, "hello", 2000), "after {dials} dials");
        port.said += 1;
    }
    println!("{dials} dials");
    assert!(dials <= 25 * 4, "{dials}");
    run_for(&mut port.world, 100_000);
    port.finish();
}

#[test]
fn nobody_moves_while_every_link_is_full() {
    let mut port = Port::with_full_links(3);
    let before = port.world.dials();
    port.talk(30_000);
    assert!(port.world.servers[0].node().unwrap().stats().delivery_lag_ms > 250);
    assert_eq!(port.world.dials(), before);
}

#[test]
fn a_relay_that_is_cut_off_frees_its_devices_at_once_though_every_link_is_full() {
    let mut port = Port::with_full_links(3);
    for (from, to) in [(1, 0), (0, 1), (1, 2), (2, 1)] {
        port.world.hardware.cut(NodeId(from), NodeId(to));
    }
    let before = port.world.dials();
    while port.stalls(1) == 0 {
        run_for(&mut port.world, 10);
    }
    port.talk(1000);
    run_for(&mut port.world, 50);
    assert!(port.world.dials() - before >= 20);
    port.talk(2000);
    assert_eq!(port.devices()[1], 0);
    port.finish();
}

/// Node 1 is about to lose the shard that node 2 leads. The port's group is in another.
fn with_one_shard_flooded(are_full: bool, bytes_per_s: u32) -> Port {
    let mut port = if are_full { Port::with_full_links(3) } else { Port::new(3, 3, 1000) };
    port.world.hardware.narrow([(NodeId(2), NodeId(1))], bytes_per_s);
    let policy = open_policy(&port.world, 2);
    let heavy = Users::new(&mut port.world).found(&mut port.world, 2, policy);
    port.talk(2000);
    // Behind smaller messages the pieces would shrink, and it would keep hearing the leader.
    (0..3).for_each(|_| _ = say(&mut port.world, 2, heavy, &"x".repeat(47_000), 0));
    port
}

fn is_current(port: &Port) -> bool {
    port.world.servers[1].cluster().unwrap().is_current()
}

fn assert_devices_stay_only_if_links(are_full: bool, port: &Port) {
    assert_eq!(port.stalls(1), u64::from(!are_full));
    let kept = port.devices()[1];
    assert!(if are_full { kept >= 17 } else { kept == 0 }, "{kept}");
}

#[test]
fn a_relay_that_lacks_one_shard_still_serves_the_rest_five_seconds_after_a_flood() {
    for are_full in [true, false] {
        let mut port = with_one_shard_flooded(are_full, 2000);
        port.talk(5000);
        assert!(!is_current(&port));
        assert_devices_stay_only_if_links(are_full, &port);
        port.world.set_online(1, false);
        port.world.set_online(1, true);
        assert!(say(&mut port.world, 1, port.group, "hello", 2000));
        port.said += 1;
        port.finish();
    }
}

#[test]
fn a_relay_that_lacks_one_shard_serves_the_rest_for_a_while_if_links_are_full() {
    for are_full in [true, false] {
        let mut port = with_one_shard_flooded(are_full, 4000);
        while is_current(&port) {
            assert!(port.world.elapsed() < ms(60_000), "it never fell behind");
            port.talk(250);
        }
        port.world.set_online(1, false);
        port.world.set_online(1, true);
        let saved = |port: &Port| {
            seen(&port.world, 1).filter(|it| matches!(it, GroupEvent::Saved { .. })).count()
        };
        let before = saved(&port);
        say(&mut port.world, 1, port.group, "hello", 0);
        port.said += 1;
        port.talk(2000);
        assert!(saved(&port) > before);
        assert_devices_stay_only_if_links(are_full, &port);
        port.finish();
    }
}

/// Node 1 falls behind on one shard, where it could therefore miss a revocation.
#[test]
fn after_three_seconds_a_lagging_relay_answers_only_the_devices_of_its_other_shards() {
    let mut port = Port::with_full_links(3);
    port.world.hardware.narrow([(NodeId(2), NodeId(1))], 4000);
    let policy = open_policy(&port.world, 2);
    let heavy = Users::new(&mut port.world).found(&mut port.world, 2, policy);
    port.talk(2000);
    (0..3).for_each(|_| _ = say(&mut port.world, 2, heavy, &"x".repeat(47_000), 0));
    let shard = usize::from(port.world.shape.layout.group_shard(heavy));
    let applied = |port: &Port, node: usize| {
        port.world.servers[node].cluster().unwrap().status().shards[shard].applied
    };
    // Until it lacks an entry that its leader had 3 s ago.
    let mut committed = vec![applied(&port, 2)];
    while committed.iter().rev().nth(12).is_none_or(|it| *it <= applied(&port, 1)) {
        assert!(committed.len() < 100, "it never fell behind");
        port.talk(250);
        committed.push(applied(&port, 2));
    }
    assert_eq!(port.stalls(1), 0);

    let (layout, world) = (port.world.shape.layout, &mut port.world);
    let is_there = |world: &World, phone: usize| world.phones[phone].device.relay() == Some(1);
    let phones = Vec::from_iter((0..world.phones.len()).filter(|it| is_there(world, *it)));
    let asked = Vec::from_iter(phones.into_iter().map(|phone| {
        let before = world.phones[phone].diary.events.len();
        world.with_device(phone, |it, now_ms| it.device.lookup("nobody", true, now_ms));
        (phone, before)
    }));
    run_for(world, 1500);
    let mut counts = [0, 0];
    for (phone, before) in asked.into_iter().filter(|(phone, _)| is_there(world, *phone)) {
        let phone = &world.phones[phone];
        let is_answered =
            phone.diary.events[before..].iter().any(|(_, it)| matches!(it, Event::Found { .. }));
        let is_stale = layout.device_shard(phone.device.id()) == layout.group_shard(heavy);
        assert_eq!(is_answered, !is_stale);
        counts[usize::from(is_stale)] += 1;
    }
    assert!(counts[0] > 0 && counts[1] > 0, "{counts:?}");
    port.finish();
}

#[test]
fn a_stall_that_all_relays_share_moves_nobody() {
    let mut port = Port::new(1, 3, 1000);
    port.world.stop(2, End::Killed);
    port.talk(10_000);
    run_for(&mut port.world, 5000);
    let before = port.world.dials();
    port.world.hang(1, crate::world::Thread::Consensus, ms(1800));
    run_for(&mut port.world, 8000);
    assert_eq!((port.stalls(0), port.world.dials()), (1, before));
}
