//! What each release stored opens whole, even if the first opening is killed.
//!
//! `fixtures/write-federation` wrote it, and shows what each person did.

mod backups;
mod conversations;
mod history;
mod people;
mod requests;
mod room;

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::SystemTime;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
/// When the fixtures were written.
const WRITTEN_S: i64 = 1_780_315_200;
const NODES: usize = 5;
const SIGKILL: i32 = 9;
const OFFICE: &str = "Büro ⚓";
/// The messages in Quay that the relays hold, and then those that Ada has queued.
const SAVED: [&str; 5] =
    ["ada: first", "bram: secnod", "ada: archived file", "bram: unread", "bram: logged file"];
const QUEUED: [&str; 3] = ["ada: queued one", "ada: queued file", "ada: queued two"];

/// A copy of a fixture, with nothing running, and with clocks that show so many minutes later.
fn fixture(name: &str, minutes: i64) -> Fleet {
    let dir = TempDir::new().unwrap();
    extract(name, &dir, &[]);
    let (source, shim) = (format!("{FIXTURES}/shim.c"), dir.path().join("shim.so"));
    let flags = ["-shared", "-fPIC", "-U_FORTIFY_SOURCE", &source, "-ldl", "-o"];
    assert!(Command::new("cc").args(flags).arg(&shim).status().unwrap().success());
    let mut fleet = Fleet::in_folder(dir);
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs().cast_signed();
    fleet.environment = vec![
        ("LD_PRELOAD", shim),
        ("FIXTURE_CLOCK", (WRITTEN_S + 60 * minutes - now_s).to_string().into()),
        ("FIXTURE_HOST", fleet.address(0).split_once(':').unwrap().0.into()),
        ("HAWSER_FEDERATION", fleet.dir.path().into()),
    ];
    fleet
}

/// Puts back these folders as the release left them, or all if none is named.
fn extract(name: &str, dir: &TempDir, folders: &[&str]) {
    folders.iter().for_each(|folder| fs::remove_dir_all(dir.path().join(folder)).unwrap());
    let mut tar = Command::new("tar");
    tar.args(["xf", &format!("{FIXTURES}/{name}.tar.xz")]).args(folders);
    assert!(tar.current_dir(dir).status().unwrap().success());
}

fn read(fleet: &Fleet, path: &str) -> String {
    fs::read_to_string(fleet.dir.path().join(path)).unwrap()
}

/// What one of the release's commands printed.
fn printed(fleet: &Fleet, name: &str) -> Value {
    let lines = read(fleet, &format!("printed/{name}"));
    lines.lines().map(|line| line.parse::<Value>().unwrap()).collect()
}

/// Whether the two are equal, but for fields that `now` has gained.
fn extends(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(key, then)| now.get(key).is_some_and(|now| extends(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| extends(now, then))
        }
        _ => now == then,
    }
}

#[track_caller]
fn assert_prints_as_before(fleet: &Fleet, person: &str, args: &[&str], name: &str) {
    let (now, then) = (Value::from(Member::at(fleet, person).ok(args)), printed(fleet, name));
    assert!(extends(&now, &then), "{name} was\n{then}\nand is now\n{now}");
}

/// The relays must be down.
#[track_caller]
fn assert_device_is_as_before(fleet: &Fleet, person: &str) {
    for args in [&["groups"][..], &["show", "Quay"], &["read", "Quay", "--all"]] {
        let name = format!("{person}-{}", args[0]);
        assert_prints_as_before(fleet, person, &[args, &["--timeout=1ms"]].concat(), &name);
    }
}

/// Each relay must have opened its own disk, and not been repaired by the others.
#[track_caller]
fn assert_relays_are_as_before(fleet: &Fleet) {
    for list in ["people", "invitations", "retention"] {
        assert_prints_as_before(fleet, "operator", &["admin", list], &format!("admin-{list}"));
    }
    let erin = Member::at(fleet, "erin");
    let quay = quay(fleet);
    eventually("the Welcome", || erin.ok(&["requests"]).pop());
    erin.ok(&["accept", &quay]);
    erin.expect(&quay, &SAVED);
    erin.sees("Quay", "topic", "Berths and cranes");
    ["archived", "logged"].into_iter().for_each(|file| assert_saves(fleet, &erin, file));
    for node in 0..NODES {
        for metric in ["damaged_logs", "skipped_entries_total", "archive_damaged_fragments_total"] {
            assert_eq!(fleet.metric(node, metric), 0, "{metric} on n{node}");
        }
    }
}

fn quay(fleet: &Fleet) -> String {
    text(&printed(fleet, "ada-show")[0]["group"]).into()
}

#[track_caller]
fn assert_saves(fleet: &Fleet, member: &Member, file: &str) {
    let (quay, name, to) = (quay(fleet), format!("{file}.txt"), TempDir::new().unwrap());
    let entry = member.timeline(&quay).into_iter().find(|it| it["file"]["name"] == name).unwrap();
    member.ok(&["save", &quay, &entry["record"].to_string(), to.path().to_str().unwrap()]);
    let saved = fs::read_to_string(to.path().join(&name)).unwrap();
    assert!(saved == read(fleet, &format!("files/{name}")), "{name} differs");
}

/// Ada connects, and all that she had queued is done once.
#[track_caller]
fn assert_queued_work_is_done(fleet: &Fleet) {
    let [ada, bram, cleo] = ["ada", "bram", "cleo"].map(|it| Member::at(fleet, it));
    let quay = quay(fleet);
    ada.ok(&["send", &quay, "--once", "second-key", "queued two"]);
    eventually("the addition and the removal", || {
        let shown = ada.ok(&["show", &quay]).remove(0);
        let people = shown["members"].as_array()?.iter().map(|it| text(&it["person"]));
        let mut people = Vec::from_iter(people);
        people.sort_unstable();
        (people == ["ada", "bram", "dara", "erin"]).then_some(())
    });
    for member in [&ada, &bram] {
        member.expect(&quay, &[&SAVED[..], &QUEUED].concat());
        member.sees(&quay, "name", "North quay");
        member.sees(&quay, "topic", "Berths and cranes");
    }
    let dara = Member::at(fleet, "dara");
    dara.sees(&quay, "name", "North quay");
    dara.sees(&quay, "topic", "Berths and cranes");
    assert_saves(fleet, &bram, "queued");
    cleo.sees(&quay, "status", "removed");
}

fn a_released_federation_opens_whole_and_goes_on_talking(name: &str) {
    let fleet = fixture(name, 10);
    ["ada", "bram"].into_iter().for_each(|person| assert_device_is_as_before(&fleet, person));
    let office = Member::at(&fleet, "bram").ok(&["read", OFFICE, "--all", "--timeout=1ms"]);
    assert_eq!(said(&office), ["ada: gone in half an hour", "ada: gone in a week"]);

    let fleet = fixture(name, 60);
    let [ada, bram, dara, erin, finn, lost, operator] =
        ["ada", "bram", "dara", "erin", "finn", "lost", "operator"]
            .map(|it| Member::at(&fleet, it));
    let config = format!("--config={}", fleet.path(0, "relay.toml").display());
    assert!(operator.plain(&["relay", "--check", &config]).output().unwrap().status.success());
    let mut fleet = fleet.launched();
    assert_relays_are_as_before(&fleet);
    assert_queued_work_is_done(&fleet);
    lost.fails(&["status"], 3, "revoked");

    // One message's half hour is over for Ada, but Bram has yet to read it. A week is her setting.
    ada.ok(&["send", OFFICE, "new"]);
    let office = || Some(bram.ok(&["read", OFFICE, "--all"])).filter(|it| said(it).len() > 2);
    let office = eventually("the new message", office);
    assert_eq!(said(&office), ["ada: gone in half an hour", "ada: gone in a week", "ada: new"]);
    ada.expect(OFFICE, &["ada: gone in a week", "ada: new"]);
    let messages = office.iter().filter(|it| it["kind"] == "message");
    assert_eq!(
        Vec::from_iter(messages.map(|it| it["lifetime_s"].clone())),
        [1800, 604_800, 604_800]
    );
    assert_eq!(bram.ok(&["show", OFFICE])[0]["policy"]["add"], json!("admins"));

    let quay = quay(&fleet);
    finn.ok(&["enrol", read(&fleet, "invitation").trim()]);
    ada.ok(&["add", &quay, "finn"]);
    assert!(operator.plain(&["invite", "gita"]).output().unwrap().status.success());
    // The disks now hold both releases' formats.
    (0..NODES).for_each(|node| _ = fleet.end(node, "KILL"));
    let _fleet = fleet.launched();
    for (newcomer, requests) in [(&dara, 2), (&finn, 1)] {
        eventually("the Welcome", || (newcomer.ok(&["requests"]).len() == requests).then_some(()));
        newcomer.ok(&["send", &quay, "hello"]);
    }
    erin.expect(&quay, &[&SAVED[..], &QUEUED, &["dara: hello", "finn: hello"]].concat());
    assert_eq!(said(&finn.timeline(&quay)), ["dara: hello", "finn: hello"]);
}

/// Ada sleeps through the upgrade with Cleo's removal queued, while Cleo's phone is replaced.
fn a_released_group_keeps_a_lost_phones_place_until_a_removal_that_was_queued_before(name: &str) {
    for is_replaced in [false, true] {
        let fleet = fixture(name, 10).launched();
        let [ada, bram, new, operator] =
            ["ada", "bram", "new", "operator"].map(|it| Member::at(&fleet, it));
        let (quay, online) = (quay(&fleet), bram.spawn(&["notify"]));
        let lost = operator.ok(&["admin", "person", "cleo"]).remove(0);
        operator.ok(&["admin", "revoke", text(&lost["devices"][0]["device"])]);
        let replace = |home: &Member| {
            let invitation = operator.ok(&["invite", "cleo", "--another-device"]);
            home.ok(&["enrol", text(&invitation[0]["code"])]);
        };
        if is_replaced {
            replace(&new);
            eventually("her seat", || {
                new.ok(&["groups"]).into_iter().find(|it| it["group"] == quay)
            });
        }
        drop(online);
        let lists_her = |member: &Member, key: &str| {
            member.ok(&["send", &quay, "who is here?"]);
            member.ok(&["show", &quay])[0][key]
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["person"] == "cleo")
        };
        assert_eq!(
            ["members", "awaited"].map(|key| lists_her(&bram, key)),
            [is_replaced, !is_replaced]
        );
        assert_eq!(["members", "awaited"].map(|key| lists_her(&ada, key)), [false; 2]);
    }
}

fn released_relays_open_whole_after_a_kill_at_each_early_write(name: &str) {
    let mut fleet = fixture(name, 10);
    // A relay makes about 25 writes before it is ready.
    for first_write in (1..=30).step_by(NODES) {
        extract(name, &fleet.dir, &["nodes", "homes"]);
        for node in 0..NODES {
            fleet.launch_after(node, &format!("export FIXTURE_KILL_AT={}", first_write + node));
        }
        // One that becomes ready before that write is killed then.
        let mut armed = Vec::from_iter(0..NODES);
        eventually("each relay's kill", || {
            armed.retain(|&node| {
                let is_ready = fleet.get(node, "/readyz").is_some_and(|(code, _)| code == 200);
                assert!(!is_ready || first_write + node > 1, "the shim kills nothing");
                let ended = if is_ready { Some(fleet.end(node, "KILL")) } else { fleet.exit(node) };
                let Some(ended) = ended else { return true };
                assert_eq!(ended.signal(), Some(SIGKILL));
                fleet.launch(node);
                false
            });
            armed.is_empty().then_some(())
        });
        (0..NODES).for_each(|node| fleet.await_resumed(node));
        assert_relays_are_as_before(&fleet);
        (0..NODES).for_each(|node| _ = fleet.end(node, "KILL"));
    }
}

fn a_released_device_opens_whole_after_a_kill_at_any_write(name: &str) {
    let fleet = fixture(name, 10);
    let ada = Member::at(&fleet, "ada");
    let is_killed_at = |write: usize, args: &[&str]| {
        let output = ada.command(args).env("FIXTURE_KILL_AT", write.to_string()).output().unwrap();
        assert!(output.status.success() || output.status.signal() == Some(SIGKILL), "{output:?}");
        !output.status.success()
    };
    let kills = (1..).take_while(|write| {
        extract(name, &fleet.dir, &["homes/ada"]);
        let is_killed = is_killed_at(*write, &["groups", "--timeout=1ms"]);
        assert_device_is_as_before(&fleet, "ada");
        is_killed
    });
    assert!(kills.count() > 3);

    // Now each run goes on from what the last left, with the relays up.
    extract(name, &fleet.dir, &["homes/ada"]);
    let fleet = fleet.launched();
    assert!((1..).step_by(7).take_while(|write| is_killed_at(*write, &["status"])).count() > 3);
    assert_queued_work_is_done(&fleet);
}

/// Makes each of these a test of every release's federation.
macro_rules! of_each_release {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            fn from_0_1_0() {
                super::$test("0.1.0/federation");
            }

            #[test]
            fn from_414cbc76() {
                super::$test("414cbc76/federation");
            }

            #[test]
            fn from_f1688e7b() {
                super::$test("f1688e7b/federation");
            }

            #[test]
            fn from_598afa08() {
                super::$test("598afa08/federation");
            }
        }
    )*};
}

of_each_release!(
    a_released_federation_opens_whole_and_goes_on_talking,
    a_released_group_keeps_a_lost_phones_place_until_a_removal_that_was_queued_before,
    released_relays_open_whole_after_a_kill_at_each_early_write,
    a_released_device_opens_whole_after_a_kill_at_any_write,
);

#[test]
fn a_later_releases_data_is_refused_by_a_check_and_by_a_start() {
    let mut fleet = Fleet::start(1, "");
    fleet.end(0, "KILL");
    let path = fleet.path(0, "data/formats");
    let ours = fs::read_to_string(&path).unwrap();
    let line = ours.lines().next().unwrap().replace("sequencer ", "sequencer 9");
    let checksum = u32::from_be_bytes(*hawser_mls::hash(&[line.as_bytes()]).first_chunk().unwrap());
    let later = format!("{line}\n{checksum:08x}\n");
    fs::write(&path, &later).unwrap();
    for flags in [&["--check"][..], &[]] {
        let output = fleet.hawser(&[&["relay", "--config=nodes/n0/relay.toml"], flags].concat());
        let is_explained = String::from_utf8_lossy(&output.stderr).contains("`sequencer 9");
        assert!(output.status.code() == Some(1) && is_explained, "{output:?}");
    }
    assert_eq!(fs::read_to_string(path).unwrap(), later);
}

#[test]
fn a_device_that_a_later_release_saved_is_left_as_it_is_and_its_user_is_told_to_update() {
    /// The low byte of `user_version`, in SQLite's header.
    const VERSION_AT: usize = 63;
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    let path = ada.home.join("device.db");
    let mut later = fs::read(&path).unwrap();
    later[VERSION_AT] += 1;
    fs::write(&path, &later).unwrap();
    ada.fails(&["status"], 6, "Update hawser");
    assert!(fs::read(path).unwrap() == later);
}

/// Bug SC3. `resume` judges the disks' age by this date.
#[test]
fn disks_whose_list_was_never_dated_are_dated_by_their_logs() {
    let mut fleet = fixture("0.1.0/federation", 3 * 24 * 60);
    let path = fleet.path(0, "relay.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(path, settings.replace("\n[cluster]", "\n[cluster]\nlist_lifetime_s = 86400"))
        .unwrap();
    fleet.launch(0);
    let dated_s = eventually("the log's date", || {
        fleet.get(0, "/healthz")?;
        Some(fleet.status(0)["list_term_ms"]["start"].as_i64()? / 1000).filter(|it| *it > 0)
    });
    assert!(dated_s.abs_diff(WRITTEN_S) < 3600, "{dated_s}");
}
