//! What reads cost when keepers are lost or busy, and when nobody wants them any more.

use std::time::Duration;

use hawser_archive::{Config, LogDelay, NodeId, Read, Ticket};

use crate::world::{Ask, Question, SHARD, World, seconds, stream, uncached};

/// A node that reads by its reader.
const READER: NodeId = NodeId(0);
const SEGMENTS: usize = 40;

/// Three regions of five nodes. Each of ten streams has a run of 6 kB in each segment.
fn stored(config: Config, seed: u64) -> World {
    filled(World::new(15, 1, Config { seal_bytes: 1, ..config }, seed))
}

fn filled(mut world: World) -> World {
    for _ in 0..SEGMENTS {
        world.append(SHARD, &Vec::from_iter((0..10).map(|n| (stream(2 * n), 6000))));
        world.cluster.run_for(seconds(1) / 2);
    }
    world.store_all();
    world.cluster.run_for(seconds(2));
    world.hint.ahead_bytes = 0;
    world
}

fn keeping() -> Config {
    Config { keeper_bytes: 1 << 30, ..uncached() }
}

fn question(n: u8) -> Question {
    let ask = Ask::From { number: 0, max_bytes: 1 << 20 };
    Question { node: READER, shard: SHARD, stream: stream(2 * n), ask }
}

fn ask(world: &mut World, n: u8) -> Ticket {
    let Read::Pending(ticket) = world.ask(&question(n)) else { panic!("nothing is cached") };
    ticket
}

/// Reads all ten streams at once, and returns how many seconds that took.
fn read_all(world: &mut World) -> usize {
    let mut reads = Vec::from_iter((0..10).map(|n| (n, ask(world, n))));
    let is_done = |_: &usize| {
        world.cluster.run_for(seconds(1));
        reads.retain(|(n, ticket)| {
            let page = world.collect(&question(*n), *ticket).map(Result::unwrap);
            page.inspect(|it| assert_eq!(it.records.len(), SEGMENTS)).is_none()
        });
        reads.is_empty()
    };
    (1..300).find(is_done).expect("every read ends")
}

fn from_fragments(world: &mut World) -> u64 {
    let stats = world.cluster.process(READER).reader.stats();
    stats.fetches_direct + stats.fetches_decoded
}

fn crowd_link(world: &mut World, node: NodeId) {
    let delay = LogDelay { link: Duration::from_secs(1), ..LogDelay::default() };
    world.cluster.archive(node).set_log_delay(delay);
}

/// Bug XP2.
#[test]
fn other_regions_keepers_are_asked_before_any_fragment() {
    let mut world = stored(keeping(), 1);
    [3, 6, 9, 12].into_iter().for_each(|node| world.crash(NodeId(node)));
    world.cluster.run_for(seconds(1));
    read_all(&mut world);
    assert_eq!(from_fragments(&mut world), 0);
    assert!(world.total(|it| it.fetches_kept_far) > 200);
}

/// Bug XP1.
#[test]
fn reads_over_a_thin_link_wait_for_their_keepers_and_cross_it_once() {
    let mut world = stored(keeping(), 2);
    world.cluster.links.insert(READER, (40_000, world.cluster.now));
    let before = world.total(|it| it.reader_sent_bytes);
    read_all(&mut world);
    assert_eq!(from_fragments(&mut world), 0);
    assert!(world.total(|it| it.reader_sent_bytes) - before < 10 * SEGMENTS as u64 * 6000);
}

/// Bug XP3.
#[test]
fn a_holder_whose_log_is_delayed_serves_little_and_readers_go_elsewhere() {
    for config in [keeping(), uncached()] {
        let (mut world, holder) = (stored(config, 3), NodeId(3));
        crowd_link(&mut world, holder);
        world.cluster.run_for(seconds(1));
        let time_s = read_all(&mut world);
        let stats = world.cluster.process(holder).stats();
        assert!(time_s <= 3 && stats.requests_refused > 0, "{time_s} s");
        assert!(stats.reader_sent_bytes < 100_000, "{}", stats.reader_sent_bytes);
    }
}

/// Bug XP3.
#[test]
fn when_every_holder_is_busy_reads_wait_and_get_no_dearer() {
    let mut world = stored(uncached(), 4);
    world.cluster.nodes().into_iter().skip(1).for_each(|node| crowd_link(&mut world, node));
    world.cluster.run_for(seconds(1));
    read_all(&mut world);
    let (decoded, all) = (world.total(|it| it.fetches_decoded), from_fragments(&mut world));
    assert!(10 * decoded < all, "{decoded} of {all}");
}

/// Bug ZJ1.
#[test]
fn a_node_whose_disk_is_slow_reads_from_keepers_and_from_its_own_copies_once_it_recovers() {
    let mut world =
        World::new(15, 1, Config { seal_bytes: 1, shards_per_region: 1, ..keeping() }, 11);
    // A node that is restored from a snapshot has no copies of the segments before it.
    world.cluster.trims = false;
    let mut world = filled(world);
    let sent_to_read_all = |world: &mut World| {
        let before = world.total(|it| it.reader_sent_bytes);
        read_all(world);
        world.total(|it| it.reader_sent_bytes) - before
    };
    assert_eq!(sent_to_read_all(&mut world), 0);
    world.cluster.read_delays_ms.insert(READER, 3000);
    let time_s = read_all(&mut world);
    assert!(time_s <= 2, "{time_s} s");
    world.cluster.read_delays_ms.clear();
    world.cluster.run_for(seconds(15));
    assert_eq!(sent_to_read_all(&mut world), 0);
}

/// Bug XP9.
#[test]
fn the_little_that_a_send_waits_for_passes_urgent_backlogs_though_every_node_is_at_its_floor() {
    for config in [keeping(), uncached()] {
        let mut world = stored(config, 9);
        world.cluster.nodes().into_iter().for_each(|node| crowd_link(&mut world, node));
        world.cluster.run_for(seconds(1));
        world.hint.is_urgent = true;
        (0..9).for_each(|n| _ = ask(&mut world, n));
        world.cluster.run_for(seconds(3));
        let ask = Ask::From { number: SEGMENTS as u64 - 2, max_bytes: 1 << 20 };
        let (began, little) = (world.cluster.now, Question { ask, ..question(9) });
        assert_eq!(world.answer(&little).unwrap().records.len(), 2);
        assert!(world.cluster.now - began < seconds(1), "{:?}", world.cluster.now - began);
    }
}

#[test]
fn a_withdrawn_read_is_not_fetched_or_answered_and_leaves_what_it_shared() {
    let mut world = stored(keeping(), 5);
    let tickets = Vec::from_iter((0..10).map(|n| ask(&mut world, n)));
    let twin = ask(&mut world, 9);
    tickets.iter().for_each(|ticket| world.cluster.process(READER).reader.withdraw(*ticket));
    world.cluster.run_for(seconds(5));
    assert_eq!(world.collect(&question(9), twin).unwrap().unwrap().records.len(), SEGMENTS);
    assert!(world.cluster.process(READER).answers.is_empty());
    assert!(world.total(|it| it.fetches_kept) < 2 * SEGMENTS as u64);
    assert_eq!(world.total(|it| it.pending_reads), 0);
}

#[test]
fn a_read_that_is_hastened_passes_those_that_came_before_it() {
    let mut world = stored(keeping(), 6);
    world.cluster.links.insert(READER, (200_000, world.cluster.now));
    let tickets = Vec::from_iter((0..10).map(|n| ask(&mut world, n)));
    world.cluster.run_for(seconds(2));
    world.cluster.process(READER).reader.hasten(tickets[9]);
    world.cluster.run_for(seconds(3));
    assert!(world.collect(&question(9), tickets[9]).is_some());
    assert!(world.collect(&question(8), tickets[8]).is_none());
}

/// Bug XP2.
#[test]
fn segments_that_have_lost_every_keeper_are_refilled_first() {
    let mut world = stored(Config { repair_bytes_per_s: 20_000, ..keeping() }, 7);
    (8..15).for_each(|node| world.crash(NodeId(node)));
    world.cluster.run_for(seconds(1));
    read_all(&mut world);
    let orphaned = from_fragments(&mut world);
    // Each node refills a segment every seven seconds, and has about seven to do.
    world.cluster.run_for(seconds(72));
    read_all(&mut world);
    assert!(orphaned > 0 && from_fragments(&mut world) == orphaned);
    assert!(world.total(|it| it.fetches_kept_far) > 0);
}

#[test]
fn history_that_no_keeper_has_room_for_is_not_sought_in_other_regions_again_and_again() {
    let mut world = stored(Config { keeper_bytes: 1, ..uncached() }, 8);
    let newest =
        Question { ask: Ask::From { number: SEGMENTS as u64 - 1, max_bytes: 1 }, ..question(0) };
    world.answer(&newest).unwrap();
    let (began, read) =
        (world.cluster.now, Ask::From { number: SEGMENTS as u64 - 2, max_bytes: 1 });
    world.answer(&Question { ask: read, ..newest }).unwrap();
    assert!(world.cluster.now - began <= Duration::from_millis(200), "one trip across the ocean");
}
