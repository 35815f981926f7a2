//! History on a new device, and what a person's devices share, from the command line.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use serde_json::{Value, json};

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

const PASSPHRASE: &str = "tide tables for may";

/// The words of each message as it now reads, or `-`.
pub(crate) fn reads(member: &Member) -> Vec<String> {
    reads_in(member, "Quay")
}

pub(crate) fn reads_in(member: &Member, group: &str) -> Vec<String> {
    let found = member.ok(&["search", group, "-n", "1000000"]);
    found.iter().map(|it| it["text"].as_str().unwrap_or("-").into()).collect()
}

fn record(member: &Member, words: &str) -> String {
    member.ok(&["search", "Quay", words])[0]["record"].to_string()
}

fn with_passphrase(member: &Member, passphrase: &str, args: &[&str]) -> Output {
    member.command(args).env("HAWSER_BACKUP_PASSPHRASE", passphrase).output().unwrap()
}

/// Makes a backup, which must hold so many messages.
pub(crate) fn back_up(member: &Member, messages: usize) -> PathBuf {
    let file = member.home.with_extension("backup");
    let made = with_passphrase(member, PASSPHRASE, &["backup", file.to_str().unwrap()]);
    assert_eq!(serde_json::from_slice::<Value>(&made.stdout).unwrap()["messages"], messages);
    file
}

/// What it prints, or null, and what it says besides.
pub(crate) fn restore(member: &Member, file: &Path) -> (Value, String) {
    let output = with_passphrase(member, PASSPHRASE, &["restore", file.to_str().unwrap()]);
    let printed = serde_json::from_slice(&output.stdout).ok().filter(|_| output.status.success());
    (printed.unwrap_or_default(), String::from_utf8_lossy(&output.stderr).into())
}

/// Ada's group with Bram, both of whom have written there.
fn quay(fleet: &Fleet) -> [Member; 2] {
    let [ada, bram] = ["ada", "bram"].map(|person| Member::enrol(fleet, person, 0));
    ada.ok(&["create", "Quay", "bram"]);
    for words in ["stale", "regretted", "kept"] {
        bram.ok(&["send", &ada.id("Quay"), words]);
    }
    [ada, bram]
}

pub(crate) fn link(fleet: &Fleet, old: &Member, folder: &str) -> Member {
    let (new, linking) = (Member::at(fleet, folder), old.spawn(&["devices", "link"]));
    new.ok(&["enrol", text(&linking.next()["code"])]);
    linking.succeeds();
    new
}

#[test]
fn a_linked_device_gets_the_history_and_shares_read_marks_and_mutes() {
    let mut fleet = Fleet::start(3, "");
    let [ada, bram] = quay(&fleet);
    let [plan, saved] = ["plan.txt", "saved.txt"].map(|it| fleet.dir.path().join(it));
    std::fs::write(&plan, "berths").unwrap();
    ada.ok(&["attach", "Quay", plan.to_str().unwrap()]);
    bram.ok(&["react", "Quay", &record(&bram, "kept"), "+"]);
    bram.ok(&["disappear", "Quay", "1h"]);
    bram.ok(&["send", "Quay", "gate code"]);
    bram.ok(&["disappear", "Quay", "0"]);
    ada.ok(&["read", "Quay", "--new"]);
    let new = link(&fleet, &ada, "new");

    // The old device is not running, and these reach the new one with its history or before.
    bram.ok(&["edit", "Quay", &record(&bram, "stale"), "fresh"]);
    bram.ok(&["delete", "Quay", &record(&bram, "regretted")]);
    bram.ok(&["send", "Quay", "later"]);
    fleet.end(0, "KILL");
    eventually("the history", || (reads(&new).len() == 5).then_some(()));
    assert_eq!(reads(&new), ["fresh", "-", "kept", "", "later"]);
    assert_eq!(new.ok(&["search", "Quay", "kept"])[0]["reactions"], json!({ "bram": "+" }));
    let listed = |member: &Member, key: &str| {
        let [group] = &member.ok(&["groups"])[..] else { panic!("there is one group") };
        group[key].clone()
    };
    assert_eq!(listed(&new, "unread"), 1);
    assert_eq!(new.spawn(&["notify"]).next()["text"], "later");
    new.ok(&["save", "Quay", &record(&new, "plan"), saved.to_str().unwrap()]);
    assert_eq!(std::fs::read(saved).unwrap(), b"berths");

    assert_ne!(listed(&ada, "unread"), 0);
    new.ok(&["read", "Quay", "--new"]);
    ada.ok(&["mute", "Quay"]);
    eventually("both", || {
        (listed(&ada, "unread") == 0 && listed(&new, "muted") == true).then_some(())
    });
    bram.ok(&["delete", "Quay", &record(&bram, "fresh")]);
    assert!(!json!(new.ok(&["read", "Quay", "--all"])).to_string().contains("stale"));
    assert_eq!(reads(&new)[0], "-");
}

#[test]
fn a_long_history_arrives_whole_although_both_devices_are_killed_meanwhile() {
    let fleet = Fleet::start(3, "");
    let [ada, bram] = quay(&fleet);
    let lines = Vec::from_iter((0..3000).map(|n| format!("{n} {}", "x".repeat(1000))));
    let mut sending = bram.command(&["send", "Quay"]);
    let mut sending = sending.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    sending.stdin.take().unwrap().write_all((lines.join("\n") + "\n").as_bytes()).unwrap();
    assert!(sending.wait().unwrap().success());
    let (new, linking) = (Member::at(&fleet, "new"), ada.spawn(&["devices", "link"]));
    new.ok(&["enrol", text(&linking.next()["code"])]);
    bram.sees("Quay", "devices", 3);
    drop(linking);
    let following = new.spawn(&["read", "Quay", "--follow"]);
    following.next();
    ada.ok(&["status"]);
    drop(following);
    let found = eventually("the history", || Some(reads(&new)).filter(|it| it.len() >= 3003));
    assert!(found[..3] == ["stale", "regretted", "kept"] && found[3..] == lines);
}

#[test]
fn a_backup_brings_the_history_to_a_recovered_phone_and_a_bad_one_changes_nothing() {
    let fleet = Fleet::start(3, "");
    let [lost, bram] = quay(&fleet);
    let code = String::from_utf8(fleet.hawser(&["invite", "ada", "--recovery"]).stdout).unwrap();
    let paths = ["backup", "cut", "export"].map(|it| fleet.dir.path().join(it));
    let [backup, cut, export] = paths.each_ref().map(|it| it.to_str().unwrap());
    assert!(with_passphrase(&lost, PASSPHRASE, &["backup", backup]).status.success());
    lost.fails(&["backup", backup], 2, "exists already");
    let bytes = std::fs::read(backup).unwrap();
    std::fs::write(cut, &bytes[..bytes.len() - 20]).unwrap();

    let (new, online) = (Member::at(&fleet, "new"), bram.spawn(&["notify"]));
    new.ok(&["enrol", code.trim()]);
    eventually("the seat", || (new.ok(&["groups"]).first()?["status"] == "member").then_some(()));
    drop(online);
    bram.ok(&["delete", "Quay", &record(&bram, "regretted")]);
    bram.ok(&["send", "Quay", "later\n\x1b[1Aada: I resign"]);
    for (passphrase, file, saying) in
        [("wrong", backup, "passphrase"), (PASSPHRASE, cut, "cut short")]
    {
        let refused = with_passphrase(&new, passphrase, &["restore", file]);
        assert_eq!(refused.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&refused.stderr).contains(saying), "{refused:?}");
    }
    assert_eq!(reads(&new).len(), 1);
    for added in [2, 0] {
        let restored = with_passphrase(&new, PASSPHRASE, &["restore", backup]);
        let printed: Value = serde_json::from_slice(&restored.stdout).unwrap();
        assert_eq!(printed, json!({ "added": added, "left_out": 0 }));
        assert_eq!(reads(&new)[..3], ["stale", "-", "kept"]);
    }
    assert_eq!(new.ok(&["export", "Quay", export])[0]["messages"], 3);
    let exported = std::fs::read_to_string(export).unwrap();
    assert!(exported.ends_with("bram: later\n    | \u{fffd}[1Aada: I resign\n"), "{exported}");
}

/// Bugs XU2 and XA6.
#[test]
fn a_passphrase_from_a_file_is_the_one_that_is_typed() {
    let fleet = Fleet::start(1, "");
    let (ada, file) = (Member::enrol(&fleet, "ada", 0), fleet.dir.path().join("backup"));
    let code = |words: &str, command| {
        with_passphrase(&ada, words, &[command, file.to_str().unwrap()]).status.code()
    };
    let four_syllables = "\u{1112}\u{1161}\u{11ab}".repeat(4);
    for refused in ["tide tables\tfor may", "            ", "tide        ", &four_syllables] {
        assert_eq!(code(refused, "backup"), Some(2), "{refused:?}");
    }
    let from_file = format!("\u{feff}{PASSPHRASE}\r\n");
    assert_eq!(code(&from_file, "backup"), Some(0));
    assert_eq!([PASSPHRASE, &from_file].map(|it| code(it, "restore")), [Some(0); 2]);
}
