//! One node whose disk takes its log, but never finishes a snapshot.

use std::time::Duration;

use hawser_cluster::sim::Hardware;
use hawser_cluster::{Config, Done, Job, NodeId, Timing};
use hawser_mls::SigningKey;
use hawser_protocol::Authority;
use hawser_relay::node::{Node, Settings};
use hawser_relay::{Layout, Now};

#[test]
fn snapshots_do_not_pile_up_behind_a_slow_disk() {
    let (id, region) = (NodeId(0), String::from("here"));
    let (name, address, client_address) = ("one".into(), "one:1".into(), "one:2".into());
    let nodes =
        vec![hawser_cluster::Node { id, name, region: region.clone(), address, client_address }];
    let homes = vec![region.clone()];
    let config = Config { id, nodes, homes, may_found: true, timing: Timing::default() };
    let settings = Settings {
        layout: Layout { regions: 1, shards_per_region: 1 },
        regions: vec![region],
        trust: Authority::new(SigningKey::from_seed(&[7; 32])).trust(),
        gateways: 1,
        pulse_ms: 0,
        snapshot_bytes: 1,
        uncommitted_bytes: 1 << 20,
        backlog_bytes: 1 << 20,
        daily_bytes: hawser_relay::DAILY_BYTES,
        archive: Default::default(),
        files: Default::default(),
    };
    let mut hardware = Hardware::new(1, |_, _| Duration::ZERO);
    let mut now = Now { instant: hardware.now(), wall_ms: 1 << 40 };
    let mut node = Node::new(now, settings, hardware.boot(config).unwrap(), 1);
    let (files, mut snapshots) = (hawser_archive::SimDisk::default(), 0);

    // Each hour's sweep calls for a snapshot.
    for _ in 0..1000 {
        now.instant += Duration::from_millis(100);
        now.wall_ms += 3_600_000;
        node.cluster_mut().handle_timeout(now.instant);
        node.handle_time(now);
        node.advance().unwrap();
        while let Some(job) = node.poll_job() {
            node.handle_done(job.run(&files));
        }
        while let Some(job) = node.cluster_mut().poll_job(now.instant) {
            match job {
                Job::Write(_) => node.cluster_mut().handle_done(now.instant, Done::Written),
                _ => snapshots += 1,
            }
        }
    }
    assert!(node.stats().entries > 10, "{:?}", node.stats());
    assert_eq!(snapshots, 1);
}
