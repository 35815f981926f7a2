//! `send --once` calls a message saved only if those very words are.

use std::fs::{self, File};
use std::io::Write;

use crate::fleet::Fleet;
use crate::member::{Member, text};

fn scene() -> (Fleet, Member) {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    (fleet, ada)
}

/// The exit code of a `send` with this option, whose pipe ends after this input.
fn pipe(member: &Member, option: &str, input: &str) -> Option<i32> {
    let mut sender = member.spawn(&["send", "Quay", option]);
    sender.child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    sender.child.wait().unwrap().code()
}

/// Bug V13.
#[test]
fn a_line_that_a_killed_script_cut_short_is_left_to_its_repeat() {
    let (_fleet, ada) = scene();
    assert_eq!(pipe(&ada, "--once=pay", "Bram: 1250\nChidi: 12"), Some(2));
    assert_eq!(pipe(&ada, "--once=pay", "Bram: 1250\nChidi: 1250\n"), Some(0));
    assert_eq!(pipe(&ada, "--once=long", &"x".repeat(8192)), Some(2));
    ada.expect("Quay", &["ada: Bram: 1250", "ada: Chidi: 1250"]);
}

#[test]
fn a_last_line_that_cannot_have_been_cut_needs_no_newline() {
    let (_fleet, ada) = scene();
    assert_eq!(pipe(&ada, "--once=short", "one"), Some(0));
    let path = ada.home.with_extension("lines");
    fs::write(&path, "two\r\n\r\nthree").unwrap();
    let mut from_file = ada.command(&["send", "Quay", "--once=file"]);
    assert!(from_file.stdin(File::open(path).unwrap()).output().unwrap().status.success());
    ada.expect("Quay", &["ada: one", "ada: two", "ada: three"]);
}

/// Bug V13.
#[test]
fn a_key_that_was_used_for_other_words_is_refused() {
    let (mut fleet, ada) = scene();
    ada.ok(&["send", "Quay", "--once=saved", "12"]);
    fleet.end(0, "TERM");
    ada.ok(&["send", "Quay", "--once=queued", "--no-wait", "12"]);
    for key in ["--once=saved", "--once=queued"] {
        ada.fails(&["send", "Quay", key, "--no-wait", "1250"], 3, "other words");
        ada.ok(&["send", "Quay", key, "--no-wait", "12"]);
    }
}

/// Bug FB1.
#[test]
fn a_repeat_goes_on_past_a_message_that_has_been_deleted() {
    let (_fleet, ada) = scene();
    let first = ada.ok(&["send", "Quay", "--once=monday", "one"]).remove(0);
    ada.ok(&["delete", "Quay", &first["record"].to_string()]);
    assert_eq!(pipe(&ada, "--once=monday", "one\ntwo\n"), Some(0));
    assert_eq!(texts(&ada), ["two"]);
}

/// Bug FB10.
#[test]
fn a_key_that_was_used_for_another_file_is_refused() {
    let (fleet, ada) = scene();
    let path = fleet.dir.path().join("plan.txt");
    let attach = ["attach", "Quay", "--once=plan", path.to_str().unwrap(), "the plan"];
    fs::write(&path, "Monday").unwrap();
    assert_eq!(ada.ok(&attach), ada.ok(&attach));
    fs::write(&path, "Friday").unwrap();
    ada.fails(&attach, 3, "another file");
    ada.fails(&["send", "Quay", "--once=plan", "the plan"], 3, "another file");
}

/// Bug JB2.
#[test]
fn a_member_who_was_removed_and_added_again_between_two_commands_is_not_refused() {
    let (fleet, ada) = scene();
    let (ben, path) = (Member::enrol(&fleet, "ben", 0), fleet.dir.path().join("plan.txt"));
    fs::write(&path, "Monday").unwrap();
    ada.ok(&["add", "Quay", "ben"]);
    let id = ben.ok(&["accept", "Quay"]).remove(0);
    let (id, path) = (text(&id["group"]), path.to_str().unwrap());
    for command in [
        &["send", id, "one"][..],
        &["send", "Quay", "--once=two", "two"],
        &["attach", id, path, "three"],
        &["rotate", id],
    ] {
        ada.ok(&["remove", id, "ben"]);
        ada.ok(&["add", id, "ben"]);
        let output = ben.command(command).output().unwrap();
        let told = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !told.contains("failed"), "{command:?}: {output:?}");
    }
    assert_eq!(texts(&ada), ["one", "two", "three"]);
}

/// Ben queues a message under a key with no relay, in a seat that has ended. He has a later one.
fn queued_in_an_old_seat() -> (Fleet, Member, Member) {
    let (mut fleet, ada) = scene();
    let ben = Member::enrol(&fleet, "ben", 0);
    ada.ok(&["add", "Quay", "ben"]);
    ben.ok(&["accept", "Quay"]);
    ada.ok(&["remove", "Quay", "ben"]);
    ada.ok(&["add", "Quay", "ben"]);
    fleet.end(0, "TERM");
    ben.ok(&["send", "Quay", "--no-wait", "--once=key", "hello"]);
    fleet.launch(0);
    fleet.await_ready(0);
    ben.ok(&["status"]);
    (fleet, ada, ben)
}

/// Bug JB2.
#[test]
fn a_repeat_sends_what_was_lost_with_a_seat() {
    let (_fleet, ada, ben) = queued_in_an_old_seat();
    let repeat = || ben.ok(&["send", "Quay", "--once=key", "hello"]);
    assert_eq!(repeat(), repeat());
    assert_eq!(texts(&ada), ["hello"]);
}

/// Bug JB2.
#[test]
fn what_an_earlier_command_queued_goes_out_in_a_later_seat() {
    let (_fleet, ada, _) = queued_in_an_old_seat();
    assert_eq!(texts(&ada), ["hello"], "it failed with the old seat");
}

fn texts(member: &Member) -> Vec<String> {
    let timeline = member.timeline("Quay");
    let messages = timeline.iter().filter(|it| it["kind"] == "message");
    messages
        .filter_map(|it| it["text"].as_str())
        .filter(|it| !it.is_empty())
        .map(String::from)
        .collect()
}
