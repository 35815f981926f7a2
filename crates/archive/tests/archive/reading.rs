//! Where reads are answered from, and how many fetches they cost.

use hawser_archive::{Config, Durability, NodeId, Read, Stats};

use crate::world::{Ask, DAY_MS, Question, SHARD, World, seconds, stream, uncached};

fn fetches(stats: &Stats) -> u64 {
    stats.fetches_kept + stats.fetches_direct + stats.fetches_decoded
}

fn from_start(n: u8) -> Question {
    let ask = Ask::From { number: 0, max_bytes: 1 << 20 };
    Question { node: NodeId(0), shard: SHARD, stream: stream(n), ask }
}

#[test]
fn recent_records_are_answered_at_once() {
    let mut world = World::new(5, 1, Config { recent_bytes: 1 << 20, ..uncached() }, 1);
    world.cluster.trims = false;
    world.fill(3);
    world.chatter(SHARD, 50);
    world.cluster.run_for(seconds(1));
    assert!(matches!(world.ask(&from_start(0)), Read::Ready(page) if !page.more));
}

#[test]
fn a_reader_that_is_up_to_date_fetches_nothing() {
    let mut world = World::new(5, 1, uncached(), 2);
    world.fill(3);
    let number = world.history.streams[&(SHARD, stream(0))].len() as u64;
    let question = Question { ask: Ask::From { number, max_bytes: 1000 }, ..from_start(0) };
    assert!(matches!(world.ask(&question), Read::Ready(_)));
    assert!(matches!(world.ask(&from_start(200)), Read::Ready(_)));
}

#[test]
fn two_thousand_readers_share_each_fetch() {
    let mut world = World::new(9, 1, uncached(), 3);
    world.fill(10);
    let reads: Vec<_> = (0..2000).map(|_| world.ask(&from_start(0))).collect();
    world.cluster.run_for(seconds(1));
    for read in reads {
        let Read::Pending(ticket) = read else { panic!("nothing is cached") };
        assert!(!world.collect(&from_start(0), ticket).unwrap().unwrap().more);
    }
    assert_eq!(world.total(fetches), 10);
}

#[test]
fn a_quiet_stream_costs_a_fetch_for_each_segment_that_it_is_in() {
    let config = Config { seal_bytes: 1, ..uncached() };
    let mut world = World::new(5, 1, config, 4);
    for segment in 0..1000 {
        world.time_ms += 29 * DAY_MS / 1000;
        world.append(SHARD, &[(stream(if segment % 200 == 0 { 2 } else { 0 }), 300)]);
        world.cluster.run_for(seconds(1) / 3);
    }
    world.store_all();
    assert_eq!(world.cluster.archive(NodeId(0)).stats().segments, 1000);
    assert_eq!(world.answer(&from_start(2)).unwrap().records.len(), 5);
    assert_eq!(world.total(fetches), 5);

    // The busy stream's 995 runs are two index pages deep.
    world.answer(&Question { ask: Ask::Last { at_most: 300 }, ..from_start(0) }).unwrap();
    assert_eq!(world.total(fetches), 5 + 3);
    assert_eq!(world.read_everything(), Ok(()));
}

#[test]
fn keepers_serve_what_fits_their_budget_and_fragments_the_rest() {
    let mut world = World::new(9, 1, Config { keeper_bytes: 200_000, ..uncached() }, 5);
    world.fill(30);
    let mut disks = world.cluster.disks.values();
    assert!(disks.all(|disk| (1..=200_000).contains(&disk.bytes(Durability::Scratch))));
    assert_eq!(world.read_everything(), Ok(()));
    assert!(world.total(|it| it.fetches_kept) > 0 && world.total(|it| it.fetches_direct) > 0);
    assert_eq!(world.total(|it| it.fetches_decoded), 0);
}

#[test]
fn a_keeper_saves_the_trip_across_the_ocean() {
    let mut world = World::new(9, 1, Config { keeper_bytes: 1 << 30, ..uncached() }, 6);
    world.fill(10);
    let Read::Pending(ticket) = world.ask(&from_start(0)) else { panic!("nothing is cached") };
    world.cluster.run_for(seconds(1) / 50);
    assert!(!world.collect(&from_start(0), ticket).unwrap().unwrap().more);
}

#[test]
fn the_largest_record_is_decoded_over_a_lossy_network() {
    let mut world = World::new(9, 1, uncached(), 7);
    world.append(SHARD, &[(stream(0), 100), (stream(0), 16 << 20), (stream(0), 0), (stream(2), 1)]);
    world.store_all();
    world.cluster.loss = 0.02;
    (0..4).for_each(|node| world.crash(NodeId(node)));
    assert_eq!(world.read_everything(), Ok(()));
    assert!(world.total(|it| it.fetches_decoded) > 0);
}

#[test]
fn holders_that_look_alive_and_say_nothing_only_delay_a_read() {
    let mut world = World::new(9, 1, Config { keeper_bytes: 1 << 30, ..uncached() }, 8);
    world.fill(9);
    world.cluster.deaf = (3..7).map(NodeId).collect();
    assert!(!world.answer(&from_start(0)).unwrap().more);
}

#[test]
fn caches_stay_within_their_budgets() {
    let config = Config { recent_bytes: 200_000, cache_bytes: 100_000, ..uncached() };
    let mut world = World::new(1, 1, config, 9);
    world.fill(40);
    assert_eq!(world.read_everything(), Ok(()));
    assert!((200_000..=300_000).contains(&world.total(|it| it.cache_bytes)));
}

#[test]
fn a_record_over_the_limit_has_a_page_to_itself() {
    let mut world = World::new(1, 1, uncached(), 10);
    world.append(SHARD, &[(stream(0), 100), (stream(0), 0)]);
    world.cluster.run_for(seconds(1));
    let question = Question { ask: Ask::From { number: 0, max_bytes: 10 }, ..from_start(0) };
    assert_eq!(world.answer(&question).unwrap().records.len(), 1);
}

/// Stream 0 has one record of 300 bytes in each of 100 segments, and stream 2 has one in all.
/// A node has 4 KiB in flight at most.
fn scattered(seed: u64) -> World {
    let mut world =
        World::new(5, 1, Config { seal_bytes: 1, fetch_bytes: 4096, ..uncached() }, seed);
    for n in [0; 100].into_iter().chain([2]) {
        world.append(SHARD, &[(stream(n), 300)]);
        world.cluster.run_for(seconds(1) / 3);
    }
    world.store_all();
    world
}

#[test]
fn small_runs_are_fetched_side_by_side_however_little_may_be_in_flight() {
    let mut world = scattered(11);
    let Read::Pending(ticket) = world.ask(&from_start(0)) else { panic!("nothing is cached") };
    world.cluster.run_for(seconds(2));
    assert_eq!(world.collect(&from_start(0), ticket).unwrap().unwrap().records.len(), 100);
}

#[test]
fn a_short_read_does_not_wait_for_a_long_one() {
    let mut world = scattered(12);
    world.ask(&from_start(0));
    while world.total(fetches) < 20 {
        world.cluster.run_for(seconds(1) / 100);
    }
    world.answer(&from_start(2)).unwrap();
    assert!(world.total(fetches) < 70, "{}", world.total(fetches));
}

#[test]
fn nothing_is_fetched_beyond_the_last_record_that_is_needed() {
    let mut world = scattered(13);
    let read = world.cluster.archive(NodeId(0)).read_through(SHARD, stream(0), 0..=4, 1 << 20);
    let Read::Pending(ticket) = read else { panic!("nothing is cached") };
    world.cluster.run_for(seconds(2));
    assert_eq!(world.collect(&from_start(0), ticket).unwrap().unwrap().records.len(), 5);
    assert_eq!(world.total(fetches), 5 + 1, "their runs, and the index page");
}

/// Reads stream 0 in pages of about five runs, a second apart. Returns how many had to wait.
fn waits_of_a_slow_reader(world: &mut World, mut between: impl FnMut(&mut World)) -> usize {
    let (mut number, mut waits) = (0, 0);
    loop {
        let question = Question { ask: Ask::From { number, max_bytes: 60_000 }, ..from_start(0) };
        let read = world.ask(&question);
        world.cluster.run_for(seconds(1));
        let page = match read {
            Read::Ready(page) => page,
            Read::Pending(ticket) => {
                waits += 1;
                world.collect(&question, ticket).unwrap().unwrap()
            }
        };
        match page.records.last() {
            Some(last) if page.more => number = last.number + 1,
            _ => return waits,
        }
        between(world);
    }
}

#[test]
fn only_the_first_page_waits_if_the_rest_are_read_ahead_though_others_flush_the_cache() {
    let waits = |ahead_bytes| {
        let mut world = World::new(5, 1, Config { cache_bytes: 4 << 20, ..uncached() }, 14);
        world.fill(60);
        world.append(SHARD, &[(stream(100), 60_000); 100]);
        world.store_all();
        world.hint.ahead_bytes = ahead_bytes;
        let flood =
            Question { ask: Ask::From { number: 0, max_bytes: 8 << 20 }, ..from_start(100) };
        waits_of_a_slow_reader(&mut world, |world| drop(world.answer(&flood)))
    };
    assert!(waits(0) > 10, "the control");
    assert_eq!(waits(200_000), 1);
}

#[test]
fn an_urgent_read_does_not_wait_for_a_backlog() {
    let mut world = World::new(5, 1, Config { fetch_bytes: 1, ..uncached() }, 15);
    world.fill(12);
    (0..6).for_each(|n| drop(world.ask(&from_start(n))));
    world.hint.is_urgent = true;
    assert!(!world.answer(&from_start(6)).unwrap().more);
    assert!(world.total(fetches) < 30, "{}", world.total(fetches));
}

#[test]
fn a_reader_gives_no_record_that_was_applied_after_the_read_was_prepared() {
    let mut world = World::new(5, 1, uncached(), 16);
    world.fill(5);
    world.append(SHARD, &[(stream(0), 10)]);
    world.cluster.run_for(seconds(1) / 5);
    let count = world.history.streams[&(SHARD, stream(0))].len();
    world.cluster.deaf = vec![NodeId(0)];
    let Read::Pending(ticket) = world.ask(&from_start(0)) else { panic!("nothing is cached") };
    world.chatter(SHARD, 250);
    world.cluster.run_for(seconds(1) / 2);
    assert!(world.collect(&from_start(0), ticket).is_none());
    assert_eq!(world.cluster.archive(NodeId(0)).stats().segments, 6);
    world.cluster.deaf.clear();
    world.cluster.run_for(seconds(5));
    assert_eq!(world.collect(&from_start(0), ticket).unwrap().unwrap().records.len(), count);
}

#[test]
fn a_read_does_not_wait_in_turn_for_each_holder_that_is_lost_while_it_runs() {
    let mut world = World::new(15, 1, uncached(), 9);
    world.fill(10);
    let Read::Pending(ticket) = world.ask(&from_start(0)) else { panic!("nothing is cached") };
    let lost = (1..8).map(NodeId);
    world.cluster.deaf.extend(lost.clone());
    world.cluster.run_for(seconds(1));
    lost.for_each(|node| world.crash(node));
    world.cluster.run_for(seconds(2));
    assert!(world.collect(&from_start(0), ticket).is_some_and(|page| page.is_ok()));
}
