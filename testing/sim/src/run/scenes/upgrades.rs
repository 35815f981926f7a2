//! Rolling upgrades, to the stand-in for the next release.

use hawser_protocol::VERSION;

use super::*;
use crate::world::{Image, NEXT};

/// Relays with two people's phones, of which each person's second has the next release.
struct Port {
    world: World,
    operator: Operator,
    users: Users,
    group: GroupId,
    said: usize,
    /// The longest that a send has waited for its acknowledgement.
    longest: Duration,
}

impl Port {
    /// History soon leaves the logs, so that snapshots and fragments of both versions are read.
    fn open(nodes: usize, seed: u64) -> Self {
        let production = Shape::production(nodes, 4);
        let archive = hawser_archive::Config {
            seal_bytes: 2 << 10,
            recent_bytes: 0,
            cache_bytes: 0,
            ..Default::default()
        };
        let timing = hawser_cluster::Timing { trim_delay: ms(500), ..production.timing };
        let shape =
            Shape { snapshot_bytes: 4 << 10, page_cache_mib: 0, archive, timing, ..production };
        let mut world = started(shape, seed);
        [1, 3].into_iter().for_each(|phone| world.upgrade_phone(phone));
        run_for(&mut world, 3000);
        let (group, operator) = (found(&mut world, Who::Anyone, &[]), Operator::new(&world));
        let users = Users::new(&mut world);
        Self { world, operator, users, group, said: 0, longest: Duration::ZERO }
    }

    /// Has every phone send a message, and waits for the acknowledgements.
    fn talk(&mut self) {
        let (Self { world, operator, users, group, said, .. }, phones) = (&mut *self, 0..4);
        let (began, group) = (world.now(), *group);
        let sent = Vec::from_iter(phones.map(|phone| {
            *said += 1;
            let events = world.phones[phone].diary.events.len();
            users.talk(world, phone, group);
            (phone, events, world.phones[phone].diary.commands.last().unwrap().id)
        }));
        let is_saved = |world: &World, (phone, events, sent): &(usize, usize, _)| {
            world.phones[*phone].diary.events[*events..].iter().any(
                |(_, it)| matches!(it, Event::Group(_, GroupEvent::Saved { id, .. }) if id == sent),
            )
        };
        while !sent.iter().all(|it| is_saved(world, it)) {
            assert!(world.now() < began + DRAIN, "a message is never acknowledged");
            run_for(world, 50);
            operator.attend(world);
        }
        self.longest = self.longest.max(self.world.now() - began);
    }

    fn talk_until(&mut self, is_over: impl Fn(&World) -> bool) {
        let end = self.world.now() + DRAIN;
        self.talk();
        while !is_over(&self.world) {
            assert!(self.world.now() < end, "the wait does not end");
            self.talk();
        }
    }

    fn talk_until_ready(&mut self) {
        let nodes = 0..self.world.shape.nodes;
        let is_ready =
            |world: &World, it: usize| world.servers[it].node().is_some_and(|it| it.is_ready());
        self.talk_until(|world| nodes.clone().all(|it| is_ready(world, it)));
    }

    /// Restarts each with that program, as `systemctl restart` would.
    fn roll(&mut self, servers: Range<usize>, version: u32) {
        for server in servers {
            self.world.with_consensus(server, |it| it.cluster_mut().hand_over());
            self.talk_until(|world| world.servers[server].cluster().unwrap().has_handed_over());
            self.world.install(server, version);
            self.talk_until_ready();
        }
    }

    /// Gives the order once, and says whether it has taken effect some seconds later.
    fn finishes(&mut self) -> bool {
        self.world.finish_upgrade();
        let end = self.world.now() + ms(3000);
        self.talk_until(|world| world.now() > end);
        self.world.is_upgraded()
    }

    fn cut_all_power(&mut self) {
        (0..self.world.shape.nodes).for_each(|server| self.world.stop(server, End::PowerCut));
        run_for(&mut self.world, 2000);
    }

    fn start_all(&mut self) {
        (0..self.world.shape.nodes).for_each(|server| self.world.start(server));
    }

    /// Checks every promise, reads all history back from every node, and returns their version.
    fn close(mut self) -> u32 {
        drain(&mut self.world, &mut self.operator).unwrap();
        let nodes = 0..self.world.shape.nodes;
        nodes.clone().for_each(|server| read_back(&mut self.world, server, self.group).unwrap());
        assert_eq!(read(&self.world, 0).len(), self.said / 4 * 3);
        let versions =
            Vec::from_iter(nodes.map(|it| self.world.servers[it].cluster().unwrap().version()));
        assert!(versions.iter().all(|it| *it == versions[0]), "{versions:?}");
        versions[0]
    }
}

#[test]
fn nine_relays_are_upgraded_and_rolled_back_with_one_killed_and_no_send_stalls_for_long() {
    let mut port = Port::open(9, 0);
    port.roll(0..4, NEXT);
    let leader = port.world.servers[0].cluster().unwrap().leader(ShardId(0)).unwrap();
    port.world.stop(leader.0.into(), End::Killed);
    assert!(!port.finishes());
    port.start_all();
    port.talk_until_ready();
    port.roll(4..9, NEXT);
    port.roll(0..9, VERSION);
    port.roll(0..9, NEXT);
    assert!(!port.world.is_upgraded() && port.finishes());
    port.roll(0..2, NEXT);
    println!("the longest of {} sends took {:?}", port.said, port.longest);
    assert!(port.longest < ms(3000), "{:?}", port.longest);
    assert_eq!(port.close(), NEXT);
}

#[test]
fn a_power_cut_in_the_middle_of_an_upgrade_leaves_both_ways_open() {
    for goes_on in [false, true] {
        let mut port = Port::open(5, 1);
        port.roll(0..3, NEXT);
        port.cut_all_power();
        port.start_all();
        port.talk_until_ready();
        port.roll(if goes_on { 3..5 } else { 0..3 }, VERSION + u32::from(goes_on));
        assert_eq!(port.finishes(), goes_on);
        assert_eq!(port.close(), VERSION + u32::from(goes_on));
    }
}

#[test]
fn a_power_cut_at_any_moment_of_the_finish_leaves_all_nodes_at_one_version() {
    let versions = [0, 40, 80, 120, 200, 400].map(|delay_ms| {
        let mut port = Port::open(3, delay_ms);
        port.roll(0..3, NEXT);
        port.world.finish_upgrade();
        run_for(&mut port.world, delay_ms);
        let was_seen = port.world.is_upgraded();
        port.cut_all_power();
        port.start_all();
        port.talk_until_ready();
        let version = port.close();
        assert!(version == NEXT || !was_seen, "the version has fallen");
        version
    });
    assert_eq!((versions[0], versions[5]), (VERSION, NEXT));
}

#[test]
fn a_node_that_is_down_blocks_the_finish_and_the_order_is_not_kept() {
    let mut port = Port::open(3, 2);
    port.roll(0..3, NEXT);
    port.world.stop(2, End::PowerCut);
    port.talk_until(|world| {
        (0..2).all(|it| !world.servers[it].cluster().unwrap().is_live(NodeId(2)))
    });
    assert!(!port.finishes());
    port.start_all();
    port.talk_until_ready();
    port.roll(2..3, VERSION);
    assert!(!port.finishes());
    assert_eq!(port.close(), VERSION);
}

#[test]
fn after_the_finish_the_old_program_exits_on_any_disk_and_the_new_one_catches_up() {
    let mut port = Port::open(3, 3);
    port.talk();
    let backup = port.world.image(1);
    port.roll(0..3, NEXT);
    assert!(port.finishes());
    // The second time round, it meets the others in a cold start.
    for is_cold in [false, true] {
        for disk in [None, Some(Image::default()), Some(backup.clone())] {
            port.world.stop(1, End::Killed);
            is_cold.then(|| port.cut_all_power());
            disk.into_iter().for_each(|disk| port.world.restore(1, disk));
            port.world.install(1, VERSION);
            port.start_all();
            let end = port.world.now() + ms(5000);
            while let Some(cluster) = port.world.servers[1].cluster() {
                assert!(!cluster.serving() && port.world.now() < end, "the old program runs");
                run_for(&mut port.world, 10);
            }
            port.world.install(1, NEXT);
            port.start_all();
            port.talk_until_ready();
        }
    }
    assert_eq!(port.close(), NEXT);
}

#[test]
fn every_promise_holds_through_upgrades_and_rollbacks_in_a_storm() {
    let mut coverage = Coverage::default();
    for seed in 0..40 {
        let outcome = run(seed, Variant { upgrade: true, people: seed % 8 == 7, ..<_>::default() });
        assert_eq!(outcome.violation, None, "seed {seed}");
        coverage.merge(outcome.coverage);
    }
    for event in [
        "upgrade: finished during the storm",
        "upgrade: a rollback races with the finish",
        "upgrade: a node is rolled back before the finish",
        "upgrade: a node is rolled back after the finish",
    ] {
        assert!(coverage.hits(event) > 0, "{event}");
    }
}
