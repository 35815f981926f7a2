//! Files, from the command line and by the letter of the protocol.

mod rules;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::{Member, said, text};

const MIB: usize = 1 << 20;
/// In every block of every file, and in its name.
const MARK: &str = "cargo-manifest-0451";

fn make_file(fleet: &Fleet, size: usize) -> (PathBuf, Vec<u8>) {
    let mut bytes = vec![0; size];
    rand::fill(&mut bytes[..]);
    bytes
        .chunks_exact_mut(1024)
        .for_each(|block| block[..MARK.len()].copy_from_slice(MARK.as_bytes()));
    let path = fleet.dir.path().join(format!("{MARK}.{size}.bin"));
    fs::write(&path, &bytes).unwrap();
    (path, bytes)
}

fn attach(member: &Member, path: &Path, more: &[&str]) -> Vec<Value> {
    member.ok(&[&["attach", "Quay", path.to_str().unwrap()], more].concat())
}

/// The number of the latest message with a file, once there is one.
fn number(member: &Member) -> String {
    let found = || member.timeline("Quay").into_iter().rfind(|entry| entry["file"].is_object());
    eventually("a file", found)["record"].to_string()
}

fn save(member: &Member, number: &str) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let saved = member.ok(&["save", "Quay", number, folder.path().to_str().unwrap()]);
    fs::read(text(&saved[0]["path"])).unwrap()
}

fn crew<const N: usize>(fleet: &Fleet, names: [&str; N]) -> [Member; N] {
    let regions = fleet.federation.regions.len();
    let crew = std::array::from_fn(|at| Member::enrol(fleet, names[at], at % regions));
    crew[0].ok(&[&["create", "Quay"], &names[1..]].concat());
    crew
}

/// Every file below a folder.
fn contents(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| contents(&entry.path())).collect(),
        Err(_) => fs::read(path).into_iter().collect(),
    }
}

fn holds(path: &Path, needle: &[u8]) -> bool {
    contents(path).iter().any(|bytes| memchr::memmem::find(bytes, needle).is_some())
}

fn await_settled(fleet: &Fleet, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        let whole = || {
            ["archive_unsettled_shards", "archive_lacking_fragments"]
                .map(|it| fleet.metric(node, it))
                == [0; 2]
        };
        eventually("settled history", || whole().then_some(()));
    }
}

fn wipe(fleet: &mut Fleet, node: usize) {
    fleet.end(node, "KILL");
    fs::remove_dir_all(fleet.path(node, "data")).unwrap();
}

#[test]
fn the_largest_file_outlives_a_minority_lost_at_its_confirmation_and_then_another() {
    let mut fleet = Fleet::init_in(5, 1, FORGETFUL).launched();
    let [ada, bram, chidi] = crew(&fleet, ["ada", "bram", "chidi"]);
    let (path, bytes) = make_file(&fleet, 25 * MIB);
    let group = text(&ada.ok(&["show", "Quay"])[0]["group"]).parse().unwrap();
    let leader = fleet.leader(0, group);
    let [first, second] = [[0, 1], [2, 3]].map(|it| it.map(|step| (leader + step) % 5));

    attach(&ada, &path, &["the", "list"]);
    first.into_iter().for_each(|node| wipe(&mut fleet, node));
    let record = number(&bram);
    assert!(save(&bram, &record) == bytes);
    assert_eq!(said(&bram.timeline("Quay")), ["ada: the list"]);

    first.into_iter().for_each(|node| fleet.launch(node));
    first.into_iter().for_each(|node| fleet.await_ready(node));
    await_settled(&fleet, 0..5);
    let stored: u64 = (0..5).map(|node| fleet.disk_bytes(node, "archive")).sum();
    assert!((2.4..2.7).contains(&(stored as f64 / bytes.len() as f64)), "{stored} bytes");
    for folder in
        (0..5).map(|node| fleet.path(node, "")).chain([ada.home.clone(), bram.home.clone()])
    {
        assert!(!holds(&folder, MARK.as_bytes()), "{folder:?} holds plaintext");
    }

    // Nothing is left in any memory, and two of the three that remain hold only repairs.
    (0..5).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..5).for_each(|node| fleet.launch(node));
    (0..5).for_each(|node| fleet.await_ready(node));
    second.into_iter().for_each(|node| wipe(&mut fleet, node));
    assert!(save(&chidi, &record) == bytes);

    let (path, _) = make_file(&fleet, 25 * MIB + 1);
    ada.fails(&["attach", "Quay", path.to_str().unwrap()], 2, "larger than 25 MiB");
}

#[test]
fn an_upload_goes_on_from_where_it_was_when_its_leader_and_then_its_sender_are_killed() {
    // Slow enough to be caught in the middle.
    let mut fleet = Fleet::init_in(3, 1, "[limits]\nfile_kib_per_s = 2048\nburst_s = 1").launched();
    let [ada, bram] = crew(&fleet, ["ada", "bram"]);
    ada.ok(&["create", "Canteen", "bram"]);
    let (path, bytes) = make_file(&fleet, 12 * MIB);
    let group = text(&ada.ok(&["show", "Quay"])[0]["group"]).parse().unwrap();
    let leader = fleet.leader(0, group);
    let await_parts = |fleet: &Fleet, count| {
        let stored = || fleet.metric((leader + 1) % 3, "archive_file_bytes") / MIB as u64;
        eventually("parts", || Some(stored()).filter(|it| *it >= count))
    };

    ada.ok(&["send", "Quay", "before"]);
    let args = ["attach", "Quay", path.to_str().unwrap(), "file", "--once=list"];
    let sender = ada.spawn(&args);
    assert!(await_parts(&fleet, 2) < 12);
    fleet.end(leader, "KILL");
    assert!(await_parts(&fleet, 5) < 12);
    assert!(sender.kill().is_empty(), "it was confirmed too soon");

    ada.ok(&["send", "Quay", "after", "--no-wait"]);
    // It is killed once it has its answer, as it would then stay for the upload.
    assert!(ada.spawn(&["send", "Canteen", "not held up"]).next()["record"].is_u64());
    assert_eq!(said(&bram.timeline("Quay")), ["ada: before"]);
    ada.ok(&args);
    ada.ok(&["status"]);
    bram.expect("Quay", &["ada: before", "ada: file", "ada: after"]);
    assert!(save(&bram, &number(&bram)) == bytes);
    assert_eq!(
        fleet.metric((leader + 1) % 3, "archive_file_parts"),
        13,
        "each part is stored once"
    );
}

#[test]
fn a_save_that_is_killed_leaves_nothing_under_the_files_name() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = crew(&fleet, ["ada", "bram"]);
    let (path, bytes) = make_file(&fleet, 8 * MIB);
    attach(&ada, &path, &[]);
    let (record, to) = (number(&bram), fleet.dir.path().join("saved"));
    assert!(save(&bram, &record) == bytes);
    let args = ["save", "Quay", &record, to.to_str().unwrap()];
    // SIGXFSZ ends it once it has written 2 or 4 MiB, as shells differ in their units.
    let (saving, mut shell) = (bram.command(&args), Command::new("/bin/sh"));
    shell.args(["-c", r#"ulimit -c 0; ulimit -f 4096; exec "$0" "$@""#]).arg(saving.get_program());
    shell.args(saving.get_args()).envs(saving.get_envs().map(|(key, it)| (key, it.unwrap())));
    assert!(!shell.output().unwrap().status.success());
    bram.ok(&args);
    assert!(fs::read(to).unwrap() == bytes);
}

#[test]
fn a_file_is_queued_offline_can_be_given_up_and_is_erased_with_its_message() {
    let mut fleet = Fleet::start(1, "[files]\nperson_mib_per_day = 4");
    let [ada, bram] = crew(&fleet, ["ada", "bram"]);
    let [(large, _), (small, bytes)] = [8 * MIB, 3 * MIB].map(|size| make_file(&fleet, size));
    fleet.end(0, "KILL");
    attach(&ada, &large, &["given up", "--no-wait"]);
    assert_eq!(ada.ok(&["cancel", "Quay"])[0]["cancelled"], 1);
    attach(&ada, &small, &["sent", "--no-wait"]);
    fleet.launch(0);
    ada.fails(&["attach", "Quay", large.to_str().unwrap()], 3, "too many files today");
    ada.ok(&["send", "Quay", "words still go"]);
    bram.expect("Quay", &["ada: sent", "ada: words still go"]);

    let (record, folder) = (number(&bram), tempfile::tempdir().unwrap());
    let args = ["save", "Quay", &record, folder.path().to_str().unwrap()];
    let paths = [(); 2].map(|()| PathBuf::from(text(&bram.ok(&args)[0]["path"])));
    assert!(paths[0] != paths[1] && paths.iter().all(|path| fs::read(path).unwrap() == bytes));
    fleet.end(0, "KILL");
    bram.ok(&[&args[..], &["--timeout=200ms"]].concat());
    fleet.launch(0);

    // SQLite fills the pages that it frees with zeros.
    let kept =
        |member: &Member| contents(&member.home).concat().iter().filter(|it| **it != 0).count();
    assert!(kept(&bram) > 2 * MIB && kept(&ada) < MIB);
    ada.ok(&["delete", "Quay", &record]);
    bram.fails(&args, 2, "no file");
    assert!(kept(&bram) < MIB);
}

#[test]
fn a_file_follows_the_nodes_as_they_are_replaced() {
    let mut fleet = Fleet::init_in(1, 1, FORGETFUL).launched();
    let [ada, bram] = crew(&fleet, ["ada", "bram"]);
    let (path, bytes) = make_file(&fleet, 3 * MIB);
    attach(&ada, &path, &[]);
    for name in ["n1", "n2", "n3"] {
        fleet.spare();
        fleet.admin(&["add", name]);
    }
    let record = number(&bram);
    fleet.admin(&["remove", "n0"]);
    wipe(&mut fleet, 1);
    fs::remove_dir_all(fleet.path(0, "data/archive")).unwrap();
    assert!(save(&bram, &record) == bytes);
}

#[test]
fn a_file_lasts_thirty_days_from_its_message_and_then_frees_its_space() {
    let mut fleet = Fleet::init(3, FORGETFUL).with_movable_clock().launched();
    let [ada, bram, chidi] = crew(&fleet, ["ada", "bram", "chidi"]);
    let (path, bytes) = make_file(&fleet, 2 * MIB);
    attach(&ada, &path, &[]);
    let record = number(&chidi);
    for day in [10.0, 20.0, 29.99] {
        crate::retention::skip_to(&fleet, day);
    }
    crate::retention::restart(&mut fleet);
    assert!(save(&bram, &record) == bytes);

    let space = |fleet: &Fleet| (0..3).map(|node| fleet.disk_bytes(node, "archive")).sum::<u64>();
    assert!(space(&fleet) > 6 * MIB as u64);
    // A leader that changes while it saves a silent group's tree leaves that to the next sweep.
    for day in [31.1, 31.15] {
        crate::retention::skip_to(&fleet, day);
    }
    eventually("space", || (space(&fleet) < MIB as u64).then_some(()));
    chidi.fails(&["save", "Quay", &record, "/nowhere"], 3, "no longer have this file");
    assert!(save(&bram, &record) == bytes, "a device keeps its own copy");
}

/// Bug YF1.
#[test]
fn a_video_is_sent_without_its_location_and_a_repeat_is_known_for_one() {
    let fleet = Fleet::init_in(1, 1, FORGETFUL).launched();
    let [ada, bram] = crew(&fleet, ["ada", "bram"]);
    let video =
        |place: &[u8]| [b"\0\0\0\x28moov\0\0\0\x08mvhd\0\0\0\x18udta\0\0\0\x10", place].concat();
    let path = fleet.dir.path().join("crane.mov");
    fs::write(&path, video(b"\xa9xyz+53+009/")).unwrap();
    let [first, repeat] = [(); 2].map(|()| attach(&ada, &path, &["--once", "crane"]));
    assert_eq!(first[0]["record"], repeat[0]["record"]);
    assert_eq!(save(&bram, &number(&bram)), video(b"free\0\0\0\0\0\0\0\0"));
}
