//! Bare nodes, in plights that the whole system's faults seldom bring about.

use std::time::Duration;

use hawser_cluster::sim::Hardware;
use hawser_cluster::{Config, Done, Job, NodeId, Timing};
use hawser_mls::SigningKey;
use hawser_protocol::limits::MESSAGE_BYTES;
use hawser_protocol::wire::{Ask, Lookup, Post};
use hawser_protocol::{Authority, DeviceId};
use hawser_relay::link::{Caller, Command, SessionId, Update};
use hawser_relay::node::Settings;
use hawser_relay::round::Lockstep;
use hawser_relay::{Layout, Now};

/// One of `count` nodes that share a single shard.
fn boot(hardware: &mut Hardware, id: u16, count: u16, now: Now) -> Lockstep {
    let region = String::from("here");
    let node = |id| hawser_cluster::Node {
        id: NodeId(id),
        name: format!("n{id}"),
        region: region.clone(),
        address: format!("n{id}:1"),
        client_address: format!("n{id}:2"),
        admin_address: format!("n{id}:3"),
        uid: id.into(),
    };
    let (nodes, homes) = ((0..count).map(node).collect(), vec![region.clone()]);
    let config = Config {
        id: NodeId(id),
        nodes,
        homes,
        nodes_per_leader: std::num::NonZeroU8::MIN,
        may_found: true,
        timing: Timing::default(),
    };
    let settings = Settings {
        layout: Layout { regions: 1, shards_per_region: 1 },
        regions: vec![region],
        keys: (&Authority::new(SigningKey::from_seed(&[7; 32]))).into(),
        gateways: 1,
        pulse_ms: 0..=0,
        snapshot_bytes: 1,
        uncommitted_bytes: 1 << 20,
        flight_time: Duration::from_millis(500),
        flight_messages: 256,
        backlog_bytes: 1 << 20,
        stamp_key: Default::default(),
        daily_bytes: hawser_relay::DAILY_BYTES,
        group_bytes_per_s: hawser_relay::GROUP_BYTES_PER_S,
        archive: Default::default(),
        files: Default::default(),
    };
    Lockstep::new(now, settings, hardware.boot(config).unwrap(), 1 + (u64::from(id) << 32))
}

/// The node's disk takes its log, but finishes a snapshot only when it is told to.
#[test]
fn snapshots_do_not_pile_up_behind_a_slow_disk_and_the_next_needs_no_new_entry() {
    let mut hardware = Hardware::new(1, |_, _| Duration::ZERO);
    let mut now = Now { instant: hardware.now(), wall_ms: 1 << 40 };
    let mut node = boot(&mut hardware, 0, 1, now);
    let files = hawser_archive::SimDisk::default();
    let mut run = |node: &mut Lockstep, steps, step_ms| {
        let mut snapshots = Vec::new();
        for _ in 0..steps {
            now.instant += Duration::from_millis(100);
            now.wall_ms += step_ms;
            node.cluster_mut().handle_timeout(now.instant);
            node.handle_time(now);
            node.advance().unwrap();
            while let Some(job) = node.poll_job() {
                node.handle_done(job.run(&files));
            }
            while let Some(job) = node.cluster_mut().poll_job(now.instant) {
                match job {
                    Job::Write(_) => node.cluster_mut().handle_done(now.instant, Done::Written),
                    Job::SaveSnapshot { shard, index, .. } => {
                        snapshots.push(Done::SnapshotSaved { shard, index });
                    }
                    Job::DropSnapshots { .. } => {}
                    Job::Read(_) | Job::LoadSnapshot { .. } => unreachable!("nobody is behind"),
                }
            }
        }
        (snapshots, now.instant)
    };

    // Each hour's sweep calls for a snapshot.
    let (mut snapshots, _) = run(&mut node, 1000, 3_600_000);
    assert!(node.stats().entries > 10, "{:?}", node.stats());
    assert_eq!(snapshots.len(), 1);

    let ((more, instant), entries) = (run(&mut node, 50, 100), node.stats().entries);
    assert!(more.is_empty());
    node.cluster_mut().handle_done(instant, snapshots.remove(0));
    assert_eq!((run(&mut node, 10, 100).0.len(), node.stats().entries), (1, entries));
}

/// Such a leader waits for its log to be idle, so lookups must not keep it busy.
#[test]
fn a_leader_elected_before_the_time_is_known_begins_its_leadership_under_constant_lookups() {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(75));
    let start = Now { instant: hardware.now(), wall_ms: 0 };
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id, 3, start));
    let caller = Caller { session: SessionId(1), device: DeviceId::default() };
    let [clocks_read, end] = [10, 12].map(|seconds| start.instant + Duration::from_secs(seconds));

    while let Some((id, input)) = hardware.next(end) {
        let (node, instant) = (&mut nodes[usize::from(id.0)], hardware.now());
        input.give_to(node.cluster_mut(), instant);
        match instant.checked_duration_since(clocks_read) {
            Some(since) => {
                node.handle_time(Now { instant, wall_ms: (1 << 40) + since.as_millis() as u64 });
                node.handle_command(Command::Request(caller, Lookup::default().into()));
            }
            None => {
                node.handle_time(Now { instant, wall_ms: 0 });
                assert!(!node.cluster().knows_time());
            }
        }
        node.take_deferred().unwrap().into_iter().for_each(|it| node.handle_deferred(it));
        node.advance().unwrap();
        hardware.collect(node.cluster_mut());
    }
    // A leadership begins with a sweep.
    assert!(nodes.iter().all(|node| node.stats().entries > 0));
}

/// Of three nodes one never tells the time, and one is years slow at first.
#[test]
fn a_new_log_is_not_dated_by_a_slow_clock_that_nothing_outvotes() {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
    let start = Now { instant: hardware.now(), wall_ms: 0 };
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id, 3, start));

    for (until_s, slow_ms) in [(5, 1 << 38), (10, 0)] {
        while let Some((id, input)) = hardware.next(start.instant + Duration::from_secs(until_s)) {
            let (node, instant) = (&mut nodes[usize::from(id.0)], hardware.now());
            input.give_to(node.cluster_mut(), instant);
            let true_ms = (1 << 40) + (instant - start.instant).as_millis() as u64;
            let wall_ms = [true_ms, true_ms - slow_ms, 0][usize::from(id.0)];
            node.handle_time(Now { instant, wall_ms });
            node.advance().unwrap();
            hardware.collect(node.cluster_mut());
        }
        assert!(nodes[0].cluster().knows_time());
        assert_eq!(nodes[0].stats().entries > 0, slow_ms == 0);
    }
}

#[test]
fn a_node_keeps_replicating_while_a_worker_decodes_its_snapshot_and_serves_only_afterwards() {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
    let start = Now { instant: hardware.now(), wall_ms: 1 << 40 };
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id, 3, start));
    let disks = [(); 3].map(|()| hawser_archive::SimDisk::default());
    // Each hour brings a sweep and a snapshot. The last node's workers may be kept from running.
    let run = |hardware: &mut Hardware, nodes: &mut [Lockstep], hour: u64, last_works: bool| {
        let end = hardware.now() + Duration::from_secs(6);
        while let Some((id, input)) = hardware.next(end) {
            let (index, instant) = (usize::from(id.0), hardware.now());
            let node = &mut nodes[index];
            input.give_to(node.cluster_mut(), instant);
            let passed_ms = hour * 3_600_000 + (instant - start.instant).as_millis() as u64;
            node.handle_time(Now { instant, wall_ms: start.wall_ms + passed_ms });
            node.advance().unwrap();
            while let Some(job) = (index < 2 || last_works).then(|| node.poll_job()).flatten() {
                node.handle_done(job.run(&disks[index]));
            }
            hardware.collect(node.cluster_mut());
        }
    };
    let applied = |node: &Lockstep| node.cluster().status().shards[0].applied;
    run(&mut hardware, &mut nodes, 0, true);
    assert!(nodes.iter().all(|node| node.is_serving() && node.stats().snapshots > 0));

    hardware.stop(NodeId(2));
    let now = Now { instant: hardware.now(), ..start };
    nodes[2] = boot(&mut hardware, 2, 3, now);
    let before = nodes[0].stats().entries;
    (1..3).for_each(|hour| run(&mut hardware, &mut nodes, hour, false));
    let missed = nodes[0].stats().entries - before;
    assert!(missed >= 2 && applied(&nodes[2]) == applied(&nodes[0]));
    assert!(nodes[2].is_decoding_snapshots() && !nodes[2].is_serving());
    assert_eq!(nodes[2].stats().entries, 0);

    run(&mut hardware, &mut nodes, 2, true);
    assert!(nodes[2].is_serving() && nodes[2].stats().entries >= missed);
}

/// Otherwise a flood that came through another node would escape the bound on the leader's rounds.
#[test]
fn forwarded_requests_and_waiting_lookups_are_answered_only_when_they_are_given_their_turn() {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
    let start = Now { instant: hardware.now(), wall_ms: 1 << 40 };
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id, 3, start));
    let (mut deferred, mut until) = (Vec::new(), start.instant);
    // Runs for ten seconds, and counts the answers.
    let mut run = |nodes: &mut [Lockstep; 3], deferred: &mut Vec<_>| {
        let mut answers = 0;
        until += Duration::from_secs(10);
        while let Some((id, input)) = hardware.next(until) {
            let (node, instant) = (&mut nodes[usize::from(id.0)], hardware.now());
            input.give_to(node.cluster_mut(), instant);
            let wall_ms = start.wall_ms + (instant - start.instant).as_millis() as u64;
            node.handle_time(Now { instant, wall_ms });
            deferred.extend(node.take_deferred().unwrap().into_iter().map(|it| (id, it)));
            node.advance().unwrap();
            let updates = std::iter::from_fn(|| node.poll_update());
            answers += updates.filter(|it| matches!(it, Update::Notify(..))).count();
            hardware.collect(node.cluster_mut());
        }
        answers
    };
    run(&mut nodes, &mut deferred);

    let caller = Caller { session: SessionId(1), device: DeviceId::default() };
    for node in &mut nodes {
        node.handle_command(Command::Request(caller, Ask::default().into()));
        node.handle_command(Command::Request(caller, Lookup::default().into()));
    }
    // Only the leader's own Ask is answered.
    assert_eq!((run(&mut nodes, &mut deferred), deferred.len()), (1, 5));
    deferred.drain(..).for_each(|(id, it)| nodes[usize::from(id.0)].handle_deferred(it));
    assert_eq!((run(&mut nodes, &mut deferred), deferred.len()), (5, 0));

    // One person gets half of the places for Lookups, and leaves the rest to others.
    (0..5000)
        .for_each(|_| nodes[0].handle_command(Command::Request(caller, Lookup::default().into())));
    assert_eq!((run(&mut nodes, &mut deferred), deferred.len()), (5000 - 2048, 2048));
}

/// The link takes nothing meanwhile. Devices that no node knows count as one person.
#[test]
fn one_person_cannot_fill_the_link_to_a_leader() {
    let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
    let start = Now { instant: hardware.now(), wall_ms: 1 << 40 };
    let mut nodes = [0, 1, 2].map(|id| boot(&mut hardware, id, 3, start));
    let caller = |low| Caller { session: SessionId(low), device: DeviceId { high: 0, low } };
    for round in 1..=2 {
        while let Some((id, input)) = hardware.next(start.instant + round * Duration::from_secs(10))
        {
            let (node, instant) = (&mut nodes[usize::from(id.0)], hardware.now());
            input.give_to(node.cluster_mut(), instant);
            let wall_ms = start.wall_ms + (instant - start.instant).as_millis() as u64;
            node.handle_time(Now { instant, wall_ms });
            node.advance().unwrap();
            hardware.collect(node.cluster_mut());
        }
        let post = Post { ciphertext: vec![0; MESSAGE_BYTES].into(), ..Post::default() };
        let refusals = nodes.each_mut().map(|node| {
            let before = node.stats().overloads;
            (0..640).for_each(|it| {
                node.handle_command(Command::Request(caller(it % 64), post.clone().into()))
            });
            let flooded = node.stats().overloads;
            node.handle_command(Command::Request(caller(64), Ask::default().into()));
            (flooded - before, node.stats().overloads - flooded)
        });
        // Two nodes forward. Each takes a free mebibyte and a share of eight, and gives them back.
        assert_eq!(refusals.iter().filter(|it| **it == (640 - 70, 0)).count(), 2, "{refusals:?}");
    }
}
