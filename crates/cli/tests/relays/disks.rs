//! Relays on small file systems that really fill.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use crate::fleet::{FORGETFUL, Fleet, TIMEOUT, eventually};
use crate::member::{Member, said, text};

const MIB: u64 = 1 << 20;

/// A tmpfs in a user namespace of its own, which needs no root and goes when this is dropped.
pub(crate) struct Volume {
    holder: Child,
    root: PathBuf,
}

impl Volume {
    /// Mounts one as a relay's data directory. `None` if this system forbids user namespaces.
    pub(crate) fn mount(fleet: &Fleet, node: usize, mib: u64) -> Option<Self> {
        let point = fleet.path(node, "volume");
        fs::create_dir(&point).unwrap();
        let script = format!("mount -t tmpfs -o size={mib}m tmpfs \"$0\" && echo mounted && cat");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(&point);
        let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
        let mounted = BufReader::new(holder.stdout.take().unwrap()).lines().next().is_some();
        let root = PathBuf::from(format!("/proc/{}/root{}", holder.id(), point.display()));
        let volume = mounted.then_some(Self { holder, root })?;
        fs::create_dir(volume.root.join("data")).unwrap();
        std::os::unix::fs::symlink(volume.root.join("data"), fleet.path(node, "data")).unwrap();
        Some(volume)
    }

    /// Takes every byte that is free, as a runaway program would.
    fn fill(&self) {
        let mut junk = File::options().create(true).append(true).open(self.junk()).unwrap();
        let error = std::iter::repeat_with(|| junk.write_all(&[7; 4096])).find_map(Result::err);
        assert_eq!(error.unwrap().kind(), ErrorKind::StorageFull);
    }

    /// Takes a little, so that no more than this is free.
    pub(crate) fn leave_free(&self, bytes: u64) {
        let stat = Command::new("stat").args(["-f", "-c", "%a %S"]).arg(&self.root).output();
        let stat = String::from_utf8(stat.unwrap().stdout).unwrap();
        let free: u64 = stat.split_whitespace().map(|it| it.parse::<u64>().unwrap()).product();
        let mut junk = File::options().create(true).append(true).open(self.junk()).unwrap();
        junk.write_all(&vec![7; free.saturating_sub(bytes) as usize]).unwrap();
    }

    pub(crate) fn clear(&self) {
        fs::remove_file(self.junk()).unwrap();
    }

    fn junk(&self) -> PathBuf {
        self.root.join("junk")
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        drop((self.holder.kill(), self.holder.wait()));
    }
}

/// Gives each relay a volume. Where that is forbidden the test is skipped, though never in CI.
pub(crate) fn volumes(fleet: &Fleet, mib: u64) -> Option<Vec<Volume>> {
    let nodes = 0..fleet.federation.nodes.len();
    let volumes: Option<_> = nodes.map(|node| Volume::mount(fleet, node, mib)).collect();
    if volumes.is_none() {
        // With CI set, a ban on user namespaces fails the test, so that it cannot pass untried. It
        // is off so that such a system can run the other tests. Set it on a machine that must run
        // every test.
        assert!(std::env::var_os("CI").is_none(), "`unshare --map-root-user --mount` must work");
        _ = writeln!(std::io::stderr(), "SKIPPED: this system forbids user namespaces");
    }
    volumes
}

fn status(fleet: &Fleet) -> String {
    String::from_utf8(fleet.hawser(&["admin", "status"]).stdout).unwrap()
}

#[track_caller]
pub(crate) fn await_status(fleet: &Fleet, saying: &str) {
    eventually(saying, || status(fleet).contains(saying).then_some(()));
}

#[track_caller]
fn await_metric(fleet: &Fleet, node: usize, name: &str, value: u64) {
    eventually(name, || (fleet.metric(node, name) == value).then_some(()));
}

/// The exit code of a command that may fail, and what it said of that.
fn attempt(member: &Member, args: &[&str]) -> (i32, String) {
    let output = member.command(args).env_remove("HAWSER_TIMEOUT").output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

/// Sends long texts until the log of a node has needed more room than it had.
fn talk_until_blocked(fleet: &Fleet, node: usize, member: &Member, volume: &Volume) -> Vec<String> {
    let mut sent = Vec::new();
    while fleet.metric(node, "log_write_blocked") == 0 {
        volume.fill();
        let text = format!("{} {}", sent.len(), "x".repeat(100_000));
        member.ok(&["send", "Quay", &text]);
        sent.push(format!("ada: {text}"));
        assert!(sent.len() < 100, "the log never runs out of room");
    }
    sent
}

#[test]
fn a_full_cluster_refuses_files_then_messages_still_removes_and_resumes_when_history_expires() {
    let fleet = Fleet::init(5, FORGETFUL).with_movable_clock();
    let Some(volumes) = volumes(&fleet, 24) else { return };
    let fleet = fleet.launched();
    let [ada, bram, _chidi, dana] =
        ["ada", "bram", "chidi", "dana"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram", "chidi", "dana"]);
    await_status(&fleet, "Disks    have room.");

    let (path, mut file) = (fleet.dir.path().join("cargo.bin"), vec![0; 2 * MIB as usize]);
    rand::fill(&mut file[..]);
    fs::write(&path, &file).unwrap();
    let attach = || attempt(&ada, &["attach", "Quay", path.to_str().unwrap()]);
    let (code, error) = std::iter::repeat_with(attach).take(40).find(|it| it.0 != 0).unwrap();
    assert!(code == 3 && error.contains("room"), "{code}: {error}");
    // Her share may have ended before the room did.
    let go_on = || attempt(&dana, &["attach", &dana.id("Quay"), path.to_str().unwrap()]);
    let (code, error) = std::iter::repeat_with(go_on).take(40).find(|it| it.0 != 0).unwrap();
    assert!(code == 3 && error.contains("no room for more files"), "{code}: {error}");
    await_status(&fleet, "files are refused");
    ada.ok(&["send", "Quay", "texts still go"]);

    // The fleet's reserve is 6 MiB. With few texts before it, trimming the log gives little back.
    volumes.iter().for_each(|volume| volume.leave_free(13 * MIB / 2));
    let mut sent = Vec::new();
    let (code, error) = loop {
        let text = format!("{} {}", sent.len(), "x".repeat(100_000));
        sent.push(format!("ada: {text}"));
        assert!(sent.len() < 500, "messages are never refused");
        let outcome = attempt(&ada, &["send", "Quay", &text]);
        if outcome.0 != 0 {
            break outcome;
        }
    };
    assert!(code == 4 && error.contains("disks are full"), "{code}: {error}");
    volumes.iter().for_each(|volume| volume.leave_free(5 * MIB));
    await_status(&fleet, "messages wait on devices");
    assert_eq!(fleet.hawser(&["admin", "status"]).status.code(), Some(9));

    ada.ok(&["remove", "Quay", "chidi"]);
    fleet.admin(&["revoke", text(&dana.ok(&["status"])[0]["device"])]);
    bram.sees("Quay", "devices", 2);
    let first = bram.timeline("Quay").into_iter().find(|it| it["file"].is_object()).unwrap();
    let folder = fleet.dir.path().to_str().unwrap();
    let saved = bram.ok(&["save", "Quay", &first["record"].to_string(), folder]);
    assert!(fs::read(text(&saved[0]["path"])).unwrap() == file);
    assert!((0..5).all(|node| fleet.metric(node, "refusing_messages") == 1));

    fleet.skip_to(32.0);
    await_status(&fleet, "Disks    have room.");
    ada.ok(&["send", "Quay", "room again"]);
    sent.push("ada: room again".into());
    let heard = || Some(said(&bram.timeline("Quay"))).filter(|all| all.last() == sent.last());
    assert!(eventually("the messages that waited", heard).ends_with(&sent));
    assert_eq!(attach().0, 0);
}

#[test]
fn one_disk_that_something_else_fills_stops_nothing_even_across_a_restart() {
    let fleet = Fleet::init(3, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let mut fleet = fleet.launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);

    // Node 0 leads the group, and serves both devices.
    let mut sent = talk_until_blocked(&fleet, 0, &ada, &volumes[0]);
    await_status(&fleet, "its disk is full: the log is waiting for room");
    await_status(&fleet, "nothing is refused");
    await_metric(&fleet, 1, "full_nodes", 1);
    assert_eq!(fleet.metric(0, "archive_disk_faults_total"), 0, "a full disk is not a failing one");

    assert!(fleet.end(0, "TERM").success());
    volumes[0].fill();
    fleet.launch(0);
    eventually("the relay to start", || fleet.get(0, "/healthz").filter(|it| it.0 == 200));
    let unready = |it: &(u16, String)| it.0 == 503 && it.1.contains("its disk is full");
    eventually("the reason", || fleet.get(0, "/readyz").filter(unready));
    ada.ok(&["send", "Quay", "without it"]);
    sent.push("ada: without it".into());
    bram.expect("Quay", &sent);

    volumes[0].clear();
    fleet.admin(&["wait"]);
    fleet.end(1, "KILL");
    ada.ok(&["send", "Quay", "it votes again"]);
}

/// Bug C5.
#[test]
fn a_relay_that_is_stopped_while_its_log_waits_for_room_keeps_its_votes() {
    let run_dir = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let fleet = Fleet::init(3, &format!("[cluster]\nrun_dir = {:?}", run_dir.path()));
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let mut fleet = fleet.launched();
    let [ada, _bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    talk_until_blocked(&fleet, 0, &ada, &volumes[0]);
    assert!(fleet.end(0, "TERM").success());
    volumes[0].clear();
    fleet.launch(0);
    fleet.await_ready(0);
    assert!(fleet.log(0).contains("keeps its votes"), "{}", fleet.log(0));
}

#[test]
fn a_node_with_no_room_for_messages_is_not_counted_as_spare() {
    let fleet = Fleet::init(3, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let fleet = fleet.launched();
    await_status(&fleet, "Writes   go on if 1 more");

    // The fleet's reserve is 6 MiB, so the node still votes and takes fragments.
    volumes[0].leave_free(5 * MIB);
    (0..3).for_each(|node| await_metric(&fleet, node, "spare_nodes", 0));
    await_status(&fleet, "Writes   will stop if one more node is lost");

    volumes[0].clear();
    await_status(&fleet, "Writes   go on if 1 more");
}

#[test]
fn every_disk_that_something_else_fills_delays_messages_and_loses_none() {
    let fleet = Fleet::init(3, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let fleet = fleet.launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["send", "Quay", "before"]);

    volumes.iter().for_each(Volume::fill);
    (0..3).for_each(|node| await_metric(&fleet, node, "refusing_messages", 1));
    let (code, error) = attempt(&ada, &["send", "Quay", "during"]);
    assert!(code == 4 && error.contains("disks are full"), "{code}: {error}");
    bram.expect("Quay", &["ada: before"]);

    volumes.iter().for_each(Volume::clear);
    ada.ok(&["send", "Quay", "after"]);
    bram.expect("Quay", &["ada: before", "ada: during", "ada: after"]);
}

/// Bug XR15.
#[test]
fn a_phone_that_enrols_while_the_disks_are_full_gets_what_is_written_once_there_is_room() {
    let fleet = Fleet::init(3, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let fleet = fleet.launched();
    let (ada, code) = (Member::enrol(&fleet, "ada", 0), fleet.invite(&["bram"]).to_code());
    ada.ok(&["create", "Quay", "bram"]);

    // The fleet's reserve is 6 MiB.
    volumes.iter().for_each(|volume| volume.leave_free(5 * MIB));
    (0..3).for_each(|node| await_metric(&fleet, node, "refusing_messages", 1));
    let bram = Member::at(&fleet, "bram");
    bram.ok(&["enrol", &code]);
    volumes.iter().for_each(Volume::clear);
    (0..3).for_each(|node| await_metric(&fleet, node, "refusing_messages", 0));
    ada.ok(&["send", "Quay", "after"]);
    bram.expect(&ada.id("Quay"), &["ada: after"]);
}

#[test]
fn a_new_relay_waits_for_room_to_start() {
    let mut fleet = Fleet::init(1, "[disk]");
    let Some(volumes) = volumes(&fleet, 16) else { return };
    volumes[0].fill();
    fleet.launch(0);
    let log = || fs::read_to_string(fleet.path(0, "log.txt")).unwrap();
    eventually("the complaint", || log().contains("waiting for room").then_some(()));
    volumes[0].clear();
    fleet.await_ready(0);
}

/// Bug N195. Every fragment is first written in `incoming`, which here is no longer a folder.
#[test]
fn a_node_that_cannot_write_fragments_is_not_counted_as_spare() {
    let mut fleet = Fleet::start(3, FORGETFUL);
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    let incoming = fleet.path(2, "data/archive/incoming");
    eventually("the folder to be replaced", || {
        fs::remove_dir_all(&incoming).and_then(|()| fs::write(&incoming, "")).ok()
    });
    eventually("a write to fail", || {
        ada.ok(&["send", "Quay", "something to archive"]);
        (fleet.metric(2, "archive_disk_faults_total") > 0).then_some(())
    });

    // The figure is also 0 while a busy node is out of touch, so one answer of 0 proves nothing.
    let began = Instant::now();
    std::thread::sleep(Duration::from_secs(5));
    while began.elapsed() < TIMEOUT {
        assert_eq!(fleet.metric(0, "spare_nodes"), 0, "it is counted as spare");
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(fleet.metric(2, "archive_unwritable"), 1);
    eventually("a warning", || {
        let said = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
        said.contains("n2 cannot write to its archive").then_some(())
    });

    fleet.end(1, "KILL");
    await_status(&fleet, "Writes   STOPPED: too few nodes can write to their archives");
    fs::remove_file(&incoming).and_then(|()| fs::create_dir(&incoming)).unwrap();
    fleet.launch(1);
    await_metric(&fleet, 0, "spare_nodes", 1);
}

#[test]
fn a_check_warns_of_a_disk_that_may_be_too_full_to_start_on() {
    let fleet = Fleet::init(1, "");
    let Some(volumes) = volumes(&fleet, 24) else { return };
    let warns = || {
        let output = fleet.hawser(&["relay", "--check", "--config=nodes/n0/relay.toml"]);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains("is full")
    };
    assert!(!warns());
    volumes[0].fill();
    assert!(warns());
}
