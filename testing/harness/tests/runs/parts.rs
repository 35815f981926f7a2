//! `play` and `merge`, against a cluster that the load generator did not start.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread;
use std::time::SystemTime;

use hawser_relay::federation::{self, NodePlan, Plan};

use crate::outcome::{Outcome, load, workload};

const SET_UP_S: u64 = 20;

/// Tests share this process, and so its loopback address.
static NEXT_PORT: AtomicU16 = AtomicU16::new(20_000);

struct Relay(Child);

impl Drop for Relay {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_cluster(dir: &Path) -> Vec<Relay> {
    let host = Ipv4Addr::from_bits(127 << 24 | 1 << 23 | std::process::id());
    let untried = std::iter::repeat_with(|| NEXT_PORT.fetch_add(1, Ordering::Relaxed));
    let mut free = untried.filter(|&port| TcpListener::bind((host, port)).is_ok());
    let regions = ["a", "b", "c"];
    let node =
        |name| NodePlan::new(name, name, &host.to_string(), [(); 3].map(|()| free.next().unwrap()));
    let (nodes, regions) = (regions.map(node).into(), regions.map(Into::into).into());
    let plan = Plan { name: "parts".into(), regions, shards_per_region: None, nodes };
    let start = |config| {
        let mut relay = Command::new(Path::new(load().get_program()).with_file_name("hawser"));
        relay.args(["relay", "--config"]).arg(config).stdout(Stdio::null()).stderr(Stdio::null());
        Relay(relay.spawn().unwrap())
    };
    federation::found(dir, &plan).unwrap().configs.iter().map(start).collect()
}

/// Plays a workload in three parts, of which the last has `bug` planted, and merges them.
fn play_in_parts(file: &str, options: &str, bug: &str) -> Outcome {
    let federation = tempfile::tempdir().unwrap();
    let _relays = start_cluster(federation.path());
    let start = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + SET_UP_S).to_string();
    let play = |(part, bug)| {
        let mut command = load();
        command.arg("play").arg(workload(file)).env("HAWSER_PLANT", bug);
        command.args(["--part", part, "--start", &start]).args(options.split(' '));
        Outcome::of(command.arg("--federation").arg(federation.path())).exited_with(0)
    };
    let parts = thread::scope(|scope| {
        let threads =
            [("0/3", ""), ("1/3", ""), ("2/3", bug)].map(|part| scope.spawn(move || play(part)));
        threads.map(|thread| thread.join().unwrap())
    });
    // Shown if the test fails.
    parts.iter().for_each(|part| println!("{}", part.said()));
    Outcome::of(
        load().arg("merge").args(parts.iter().map(|part| part.dir.path().join("summary.bin"))),
    )
}

fn smoke_in_parts(bug: &str) -> Outcome {
    play_in_parts("workloads/smoke.toml", "--round-ms 200 --set drain_s=10", bug)
}

#[test]
fn parts_that_never_speak_add_up_to_a_whole_run() {
    let merged = smoke_in_parts("").exited_with(0);
    assert!(merged.figure("/sends/acknowledged") > 300.0);
    assert_eq!(merged.figure("/owed_at_end"), 0.0);
}

#[test]
fn offline_devices_get_all_they_are_owed_in_shifts() {
    let options = "--scale 100 --shift 20 --set warmup_s=1 --set duration_s=5 --set drain_s=15 \
        --set cluster.rtt_ms=[0,0,0] --set churn.online_s=10";
    let merged = play_in_parts("workloads/machines/random-faults.toml", options, "").exited_with(0);
    assert!(merged.figure("/sends/acknowledged") > 100.0);
    assert_eq!(merged.figure("/owed_at_end"), 0.0);
}

#[test]
fn a_device_whose_shift_never_comes_is_still_owed_its_messages() {
    let options = "--scale 100 --shift 1 --set warmup_s=1 --set duration_s=5 --set drain_s=1 \
        --set cluster.rtt_ms=[0,0,0] --set churn.online_s=10";
    let merged = play_in_parts("workloads/machines/random-faults.toml", options, "").exited_with(1);
    assert!(merged.said().contains("P12 (behind)") && merged.figure("/owed_at_end") > 0.0);
    assert!(merged.figure("/behind/0/lacks/0/furthest") > merged.figure("/behind/0/lacks/0/next"));
    assert!(merged.said().contains("behind      device "), "{}", merged.said());
}

#[test]
fn overtime_shows_that_what_was_owed_was_not_lost_and_the_run_still_fails() {
    let options = "--scale 100 --shift 3 --set warmup_s=1 --set duration_s=5 --set drain_s=1 \
        --set cluster.rtt_ms=[0,0,0] --set churn.online_s=10 --overtime 60";
    let merged = play_in_parts("workloads/machines/random-faults.toml", options, "").exited_with(1);
    assert!(merged.figure("/owed_at_end") > 0.0 && !merged.said().contains("P3"));
    assert_eq!(merged.figure("/overtime/owed"), 0.0);
}

#[test]
fn devices_that_a_neighbour_enrolled_can_still_be_added() {
    let options = "--scale 100 --stand-in --set warmup_s=1 --set duration_s=5 --set drain_s=10 \
        --set cluster.rtt_ms=[0,0,0] --set churn.join=1000";
    let merged = play_in_parts("workloads/machines/random-faults.toml", options, "").exited_with(0);
    assert!(merged.figure("/change_wait_ms/join/n") > 5.0);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_loss_in_one_part_is_caught_by_the_merge() {
    let merged = smoke_in_parts("loss").exited_with(1);
    assert!(merged.said().contains("P9"), "{}", merged.said());
}
