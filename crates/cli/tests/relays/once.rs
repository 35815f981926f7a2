//! `send --once` calls a message saved only if those very words are.

use std::fs::{self, File};
use std::io::Write;

use crate::fleet::Fleet;
use crate::member::Member;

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
