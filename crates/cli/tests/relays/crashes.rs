//! The command line from end to end, while relays and clients are killed.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::{Member, said, text};

#[test]
fn a_conversation_outlives_each_relay_in_turn() {
    let mut fleet = Fleet::start(3, "");
    let [ada, bram, chidi, dana] = [("ada", 0), ("bram", 1), ("chidi", 2), ("dana", 0)]
        .map(|(it, at)| Member::enrol(&fleet, it, at));
    ada.ok(&["create", "Quay", "bram", "chidi", "dana"]);
    let (follower, mut sender) =
        (bram.spawn(&["read", "Quay", "-f", "--all"]), ada.spawn(&["send", "Quay"]));
    let (mut expected, mut heard) = (Vec::new(), Vec::new());
    for node in 0..3 {
        for number in 0..40 {
            writeln!(sender.child.stdin.as_mut().unwrap(), "{node}/{number}").unwrap();
            expected.push(format!("ada: {node}/{number}"));
        }
        heard.extend(follower.next_messages(5));
        fleet.end(node, "KILL");
        chidi.ok(&["rotate", &chidi.id("Quay")]);
        heard.extend(follower.next_messages(35));
        if node == 1 {
            ada.ok(&["remove", "Quay", "dana"]);
        }
        fleet.launch(node);
        fleet.await_ready(node);
    }
    sender.succeeds();

    assert_eq!(heard, expected);
    dana.sees("Quay", "status", "removed");
    dana.expect("Quay", &expected[..80]);
    let codes = [&ada, &bram, &chidi].map(|member| {
        member.expect("Quay", &expected);
        member.sees("Quay", "epoch", 5);
        member.ok(&["verify", "Quay"])
    });
    assert!(codes.iter().all(|code| *code == codes[0]));
}

#[test]
fn what_is_done_offline_happens_later_once_and_in_order() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram, dana] = ["ada", "bram", "dana"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram", "dana"]);
    ada.ok(&["send", "Quay", "one"]);
    fleet.end(0, "KILL");
    ada.fails(&["send", "Quay", "two", "--timeout=200ms"], 4, "Do not repeat");
    ada.fails(&["remove", "Quay", "dana", "--timeout=200ms"], 4, "Do not repeat");
    ada.ok(&["send", "Quay", "three", "--no-wait"]);
    ada.fails(&["people", "--timeout=200ms"], 5, "no relay");
    assert_eq!(said(&ada.ok(&["read", "Quay", "--timeout=200ms"])), ["ada: one"]);

    fleet.launch(0);
    assert_eq!(ada.ok(&["status"])[0]["queued"], 0);
    bram.expect("Quay", &["ada: one", "ada: two", "ada: three"]);
    dana.sees("Quay", "status", "removed");
    let heard = said(&dana.timeline("Quay"));
    assert!(heard.starts_with(&["ada: one".into()]) && !heard.contains(&"ada: three".into()));
}

#[test]
fn a_message_to_a_group_that_was_made_offline_waits_for_its_members() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    fleet.end(0, "KILL");
    ada.fails(&["create", "Quay", "bram", "--timeout=200ms"], 4, "Do not repeat");
    ada.fails(&["send", "Quay", "hello", "--timeout=200ms"], 4, "it waits until");
    assert_eq!(ada.ok(&["groups", "--timeout=200ms"])[0]["waiting_for"], "addition");

    fleet.launch(0);
    assert_eq!(ada.ok(&["status"])[0]["queued"], 0);
    bram.expect("Quay", &["ada: hello"]);
}

/// Each round a sender repeats all its earlier lines and adds ten, while the device also rotates.
/// The sender, the rotation and the reader are all killed once the first new line has arrived.
#[test]
fn killing_clients_in_mid_send_loses_and_repeats_nothing() {
    let fleet = Fleet::start(3, "");
    let [ada, bram] = [("ada", 0), ("bram", 1)].map(|(name, at)| Member::enrol(&fleet, name, at));
    ada.ok(&["create", "Quay", "bram"]);
    let (mut rng, mut seen) = (StdRng::seed_from_u64(9), Vec::<Value>::new());
    let send = |lines: usize| {
        let mut sender = ada.spawn(&["send", "Quay", "--once=tally"]);
        (0..lines).for_each(|it| writeln!(sender.child.stdin.as_mut().unwrap(), "{it}").unwrap());
        sender
    };
    for round in 0..25 {
        let after = seen.last().map_or(0, |entry| entry["position"].as_u64().unwrap());
        let reader = bram.spawn(&["read", "Quay", "--follow", &format!("--after={after}")]);
        let (sender, rotation) = (send(10 * round + 10), ada.spawn(&["rotate", "Quay"]));
        while said(&seen).len() <= 10 * round {
            seen.push(reader.next());
        }
        std::thread::sleep(Duration::from_micros(rng.random_range(0..5000)));
        drop((sender, rotation));
        seen.extend(reader.kill());
    }
    send(250).succeeds();

    let expected: Vec<_> = (0..250).map(|number| format!("ada: {number}")).collect();
    ada.expect("Quay", &expected);
    bram.expect("Quay", &expected);
    assert!(bram.timeline("Quay").starts_with(&seen));
    assert_eq!(ada.ok(&["status"])[0]["queued"], 0, "a rotation is stranded");
    let last = ada.ok(&["verify", "Quay"]).remove(0);
    bram.sees("Quay", "epoch", last["epoch"].clone());
    bram.ok(&[
        "verify",
        "Quay",
        &format!("--epoch={}", last["epoch"]),
        "--against",
        text(&last["code"]),
    ]);
}

/// Lines trickle in, so that the sender is likely to be queueing one when it is killed.
#[test]
fn killing_a_sender_while_it_queues_never_doubles_a_keyed_message() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    let (mut rng, mut expected) = (StdRng::seed_from_u64(4), Vec::new());
    for round in 0..25 {
        let key = format!("--once={round}");
        let (mut sender, mut lines) = (ada.spawn(&["send", "Quay", &key]), String::new());
        for number in 0..rng.random_range(30..90) {
            let line = format!("{round}/{number}\n");
            sender.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).unwrap();
            expected.push(format!("ada: {}", line.trim()));
            lines += &line;
            std::thread::sleep(Duration::from_millis(1));
        }
        drop(sender);
        let mut repeat = ada.spawn(&["send", "Quay", &key, "--no-wait"]);
        repeat.child.stdin.as_mut().unwrap().write_all(lines.as_bytes()).unwrap();
        repeat.succeeds();
    }
    assert_eq!(ada.ok(&["status"])[0]["queued"], 0);
    ada.expect("Quay", &expected);
}

/// Builds a library that makes a process say what it syncs.
fn sync_tracer(root: &Path) -> PathBuf {
    const SHIM: &str = r#"
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[32], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "synced %s\n", path);
            return syscall(SYS_fsync, file);
        }"#;
    let [source, shim] = ["syncs.c", "syncs.so"].map(|it| root.join(it));
    std::fs::write(&source, SHIM).unwrap();
    let mut compiler = std::process::Command::new("cc");
    assert!(
        compiler
            .args(["-shared", "-fPIC", "-o"])
            .args([&shim, &source])
            .status()
            .unwrap()
            .success()
    );
    shim
}

fn assert_synced(said: &str, root: &Path, folders: &[&str]) {
    let synced = Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("synced ")));
    for folder in folders.iter().map(|it| root.join(it)) {
        assert!(synced.iter().any(|it| folder == Path::new(it)), "{folder:?} is not synced");
    }
}

/// A power cut may lose a name that is new in a folder, unless that folder has been synced.
#[test]
fn enrolling_syncs_each_folder_in_which_it_has_made_another() {
    let fleet = Fleet::start(1, "");
    let root = fleet.dir.path().canonicalize().unwrap();
    let shim = sync_tracer(&root);
    let mut enrol =
        Member::at(&fleet, "ana").command(&["enrol", &fleet.invite(&["ana"]).to_code()]);
    enrol.env("LD_PRELOAD", shim).env("HAWSER_KEY_FILE", root.join("keys/ana/key"));
    let output = enrol.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let said = String::from_utf8_lossy(&output.stderr);
    assert_synced(&said, &root, &["homes/ana", "keys/ana", "homes", "keys", ""]);
}

#[test]
fn a_relay_syncs_each_folder_in_which_it_has_made_another() {
    let mut fleet = Fleet::init(1, "");
    let (root, config) = (fleet.path(0, "").canonicalize().unwrap(), fleet.path(0, "relay.toml"));
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace(r#"data_dir = "data""#, r#"data_dir = "srv/hawser/data""#))
        .unwrap();
    fleet.launch_after(0, &format!("export LD_PRELOAD={:?}", sync_tracer(&root)));
    fleet.await_ready(0);
    assert_synced(&fleet.log(0), &root, &["srv/hawser/data", "srv/hawser", "srv", ""]);
}

/// Every file in a folder, at any depth.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Kills a relay that has files in `folder`, and starts it again until it is ready. Returns those
/// files, and what it has said. It then seals nothing new, which would sync their folders anyway.
fn restart_with_files_in(folder: &str) -> (Vec<PathBuf>, String) {
    let mut fleet = Fleet::start(1, FORGETFUL);
    let (root, ada) = (fleet.path(0, "").canonicalize().unwrap(), Member::enrol(&fleet, "ada", 0));
    ada.ok(&["create", "Quay"]);
    ada.ok(&["send", "Quay", "something to archive"]);
    eventually("all to be archived", || {
        let [segments, unstored] =
            ["archive_segments", "archive_unstored_bytes"].map(|it| fleet.metric(0, it));
        (segments > 0 && unstored == 0).then_some(())
    });
    fleet.end(0, "KILL");
    let (files, config) = (files_in(&root.join(folder)), fleet.path(0, "relay.toml"));
    assert!(!files.is_empty());
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace(FORGETFUL, "")).unwrap();
    fleet.launch_after(0, &format!("export LD_PRELOAD={:?}", sync_tracer(&root)));
    fleet.await_ready(0);
    (files, fleet.log(0))
}

/// A killed process leaves entries that can be read and are not durable. Its successor
/// acknowledges them without writing them again.
#[test]
fn a_restarted_relay_syncs_the_log_that_it_finds() {
    let (files, said) = restart_with_files_in("data/log/log/entries");
    for file in files {
        let name = file.file_name().unwrap().to_str().unwrap();
        assert_synced(&said, file.parent().unwrap(), &[name, ""]);
    }
}

/// It may also have been killed between naming a fragment and syncing that name.
#[test]
fn a_restarted_relay_syncs_the_names_of_the_fragments_that_it_finds() {
    let (files, said) = restart_with_files_in("data/archive/fragments");
    for file in files {
        let folders = file.ancestors().skip(1).take_while(|it| !it.ends_with("data"));
        folders.for_each(|folder| assert_synced(&said, folder, &[""]));
    }
}

/// The authority's key cannot be made again.
#[test]
fn init_syncs_each_folder_in_which_it_has_made_another() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().canonicalize().unwrap();
    let mut init = std::process::Command::new(env!("CARGO_BIN_EXE_hawser"));
    init.env("LD_PRELOAD", sync_tracer(&root)).current_dir(&root);
    let output = init.args(["init", "new/port"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let said = String::from_utf8_lossy(&output.stderr);
    assert_synced(&said, &root, &["new/port/nodes", "new/port", "new", ""]);
}
