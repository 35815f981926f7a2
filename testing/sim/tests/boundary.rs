//! The boundary between consensus and a node, when the node is late.

use std::time::Duration;

use bytes::Bytes;
use hawser_cluster::sim::Hardware;
use hawser_cluster::{Config, Event, Lane, NodeId, ShardId, Timing};
use hawser_relay::Now;
use hawser_relay::consensus::{Consensus, Fence, Handle};

const SHARD: ShardId = ShardId(0);

/// Three nodes that share one shard. Node 0 leads it, and acts on events only when a test says so.
struct Rig {
    hardware: Hardware,
    start: Now,
    nodes: [(Consensus, Handle); 3],
}

impl Rig {
    fn new() -> Self {
        let mut hardware = Hardware::new(1, |_, _| Duration::from_millis(5));
        let start = Now { instant: hardware.now(), wall_ms: 1 << 40 };
        let node = |id| hawser_cluster::Node {
            id: NodeId(id),
            name: format!("n{id}"),
            region: "here".into(),
            address: format!("n{id}:1"),
            client_address: format!("n{id}:2"),
            admin_address: format!("n{id}:3"),
            uid: id.into(),
        };
        let nodes = [0, 1, 2].map(|id| {
            let config = Config {
                id: NodeId(id),
                nodes: (0..3).map(node).collect(),
                homes: vec!["here".into()],
                nodes_per_leader: std::num::NonZeroU8::MIN,
                may_found: true,
                timing: Timing::default(),
            };
            let (consensus, mut handle) = Consensus::new(start, hardware.boot(config).unwrap());
            handle.set_delivery_credit(SHARD, usize::MAX);
            (consensus, handle)
        });
        let mut rig = Self { hardware, start, nodes };
        rig.run_polling(5);
        assert!(rig.handle().leadership(SHARD).is_some());
        rig
    }

    fn handle(&mut self) -> &mut Handle {
        &mut self.nodes[0].1
    }

    fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.handle().poll_event()).collect()
    }

    fn last_index(&self) -> u64 {
        self.nodes[0].0.cluster().status().shards[0].last_index
    }

    fn run(&mut self, time_ms: u64) {
        let end = self.hardware.now() + Duration::from_millis(time_ms);
        while let Some((id, input)) = self.hardware.next(end) {
            let ((consensus, handle), instant) =
                (&mut self.nodes[usize::from(id.0)], self.hardware.now());
            let wall_ms = self.start.wall_ms + (instant - self.start.instant).as_millis() as u64;
            input.give_to(consensus.cluster_mut(), instant);
            let report =
                consensus.run(Now { instant, wall_ms }, Some(handle.take_commands(instant)));
            handle.handle_report(report.unwrap());
            while id != NodeId(0) && handle.poll_event().is_some() {}
            self.hardware.collect(consensus.cluster_mut());
        }
    }

    /// Runs with node 0 keeping up, and returns the entries that it applies.
    fn run_polling(&mut self, seconds: u64) -> Vec<Bytes> {
        let events = (0..10 * seconds).flat_map(|_| {
            self.run(100);
            self.events()
        });
        entries(events)
    }

    fn isolate(&mut self) {
        for other in [1, 2].map(NodeId) {
            self.hardware.cut(NodeId(0), other);
            self.hardware.cut(other, NodeId(0));
        }
    }
}

fn entries(events: impl IntoIterator<Item = Event>) -> Vec<Bytes> {
    let entry = |event| match event {
        Event::Applied { data, .. } => Some(data),
        _ => None,
    };
    events.into_iter().filter_map(entry).collect()
}

#[test]
fn a_proposal_is_void_in_a_later_leadership_of_the_same_node() {
    let mut rig = Rig::new();
    let first = rig.handle().leadership(SHARD).unwrap();
    rig.handle().propose_fenced(SHARD, "stale".into(), Fence::None).unwrap();
    rig.handle().propose(SHARD, "stale".into()).unwrap();
    let now = rig.hardware.now();
    let mut late = Some(rig.handle().take_commands(now));

    rig.isolate();
    rig.run_polling(5);
    rig.hardware.heal();
    rig.run_polling(15);
    assert!(rig.handle().leadership(SHARD).is_some_and(|second| second != first));

    rig.handle().propose(SHARD, "fresh".into()).unwrap();
    let now = Now { instant: rig.hardware.now(), wall_ms: rig.start.wall_ms + 25_000 };
    hawser_relay::consensus::Merge::leave_in(rig.handle().take_commands(now.instant), &mut late);
    let report = rig.nodes[0].0.run(now, late).unwrap();
    rig.handle().handle_report(report);
    assert_eq!(rig.run_polling(1), ["fresh"]);
    assert_eq!(rig.handle().uncommitted_bytes(SHARD), 0);
    assert!(rig.nodes[0].0.confirm(first).is_none());
}

#[test]
fn a_message_that_reaches_consensus_after_its_leader_was_cut_off_reaches_no_log() {
    for (fence, appended) in [(Fence::None, 2), (Fence::Confirmation, 0)] {
        let mut rig = Rig::new();
        let before = rig.last_index();
        rig.isolate();
        // What follows it in the same leadership must not pass it.
        rig.handle().propose_fenced(SHARD, "first".into(), fence).unwrap();
        rig.handle().propose_fenced(SHARD, "second".into(), Fence::None).unwrap();
        rig.run(3000);
        assert_eq!(rig.last_index() - before, appended);
    }
}

#[test]
fn what_waits_for_a_stuck_node_is_bounded_and_no_entry_is_lost() {
    let mut rig = Rig::new();
    rig.nodes[0].0.cluster_mut().hand_over();
    rig.run_polling(2);
    let entry = |number: u8| Bytes::from(vec![number; 1 << 20]);
    for number in 0..48 {
        let leader = usize::from(rig.handle().leader(SHARD).unwrap().0);
        rig.nodes[leader].1.propose(SHARD, entry(number)).unwrap();
        rig.nodes[leader].1.send(NodeId(0), Lane::Log, "news".into()).unwrap();
        rig.run(500);
    }
    assert!(rig.nodes[0].0.cluster().is_application_stuck());
    let events = rig.events();
    let datagrams = events.iter().filter(|it| matches!(it, Event::Received { .. })).count();
    let mut applied = entries(events);
    assert!(applied.len() == 32 && (1..=11).contains(&datagrams), "{} {datagrams}", applied.len());
    applied.extend(rig.run_polling(2));
    assert!(applied.into_iter().eq((0..48).map(entry)));
}
