//! What the command line prints of messages that have been deleted or have disappeared.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread::sleep;
use std::time::Duration;

use crate::fleet::{Fleet, HAWSER, TIMEOUT};
use crate::member::{Member, Running, said};

/// Bram has seen a message whose time is now up. He has yet to fetch one that is deleted far later in
/// the log, and the deletion of one that he has. All three have the word "secret".
fn scene() -> (Fleet, Member) {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["accept", "Quay"]);
    let say = |words| ada.ok(&["send", "Quay", words])[0]["record"].to_string();
    let fetched = say("a fetched secret");
    ada.ok(&["send", "Quay", "--disappear=1s", "a fleeting secret"]);
    bram.expect("Quay", &["ada: a fetched secret", "ada: a fleeting secret"]);
    let unfetched = say("an unfetched secret");
    let path = fleet.dir.path().join("lines");
    fs::write(&path, "filler\n".repeat(600)).unwrap();
    let filling = ada.command(&["send", "Quay"]).stdin(File::open(path).unwrap()).output();
    assert!(filling.unwrap().status.success());
    for record in [fetched, unfetched] {
        ada.ok(&["delete", "Quay", &record]);
    }
    say("the end");
    sleep(Duration::from_secs(1));
    (fleet, bram)
}

fn secrets(reader: &Running) -> Vec<String> {
    let lines = std::iter::repeat_with(|| reader.next().to_string());
    lines.take_while(|it| !it.contains("the end")).filter(|it| it.contains("secret")).collect()
}

#[test]
fn following_prints_nothing_that_was_gone_before_it_began() {
    let (_fleet, bram) = scene();
    assert_eq!(secrets(&bram.spawn(&["read", "Quay", "--follow"])), [""; 0]);
}

#[test]
fn following_prints_nothing_that_went_while_it_had_no_relay() {
    let (mut fleet, bram) = scene();
    fleet.end(0, "TERM");
    let reader = bram.spawn(&["read", "Quay", "--follow", "--timeout=1s"]);
    // It cannot know of this one's deletion yet.
    while reader.next()["text"] != "a fetched secret" {}
    fleet.launch(0);
    assert_eq!(secrets(&reader), [""; 0]);
}

/// Only one of the two holds the device, and so hears from the relay how long the backlog is.
#[test]
fn two_followers_on_one_device_print_nothing_that_a_backlog_deletes() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["send", &bram.id("Quay"), "here"]);
    let secret = ada.ok(&["send", "Quay", "a secret"])[0]["record"].to_string();
    crate::backlogs::fill(&ada, "Quay", 1000, 4000);
    ada.ok(&["delete", "Quay", &secret]);
    ada.ok(&["send", "Quay", "the end"]);
    fleet.end(0, "TERM");
    let readers = [(); 2].map(|()| bram.spawn(&["read", "Quay", "--follow", "--timeout=1s"]));
    readers.iter().for_each(|it| assert_eq!(it.next_messages(1), ["bram: here"]));
    fleet.launch(0);
    readers.iter().for_each(|it| assert_eq!(secrets(it), [""; 0]));
}

#[test]
fn chat_shows_nothing_that_was_gone_before_it_began() {
    let (_fleet, bram) = scene();
    let (plain, mut command) = (bram.plain(&[]), Command::new("script"));
    command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let line = format!("stty cols 200 rows 24 && exec '{HAWSER}' chat Quay");
    command.args(["-qec", &line, "/dev/null"]).env("SHELL", "/bin/sh");
    let mut chat = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (screen, (sender, shown)) = (BufReader::new(chat.stdout.take().unwrap()), mpsc::channel());
    std::thread::spawn(move || {
        screen.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
    });
    let lines = std::iter::repeat_with(|| shown.recv_timeout(TIMEOUT).expect("another line"));
    let lines = lines.take_while(|it| !it.contains("the end"));
    let secrets = Vec::from_iter(lines.filter(|it| it.contains("secret")));
    chat.stdin.as_mut().unwrap().write_all(b"/quit\r").unwrap();
    assert!(chat.wait().unwrap().success());
    assert_eq!(secrets, [""; 0]);
}

#[test]
fn an_edit_of_another_message_does_not_hide_one_that_has_just_run_out() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["accept", "Quay"]);
    let typo = ada.ok(&["send", "Quay", "typo"])[0]["record"].to_string();
    let reader = bram.spawn(&["read", "Quay", "--follow"]);
    assert_eq!(reader.next_messages(1), ["ada: typo"]);
    let signal = |name| {
        let line = format!("kill -{name} {}", reader.child.id());
        assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
    };
    signal("STOP");
    ada.ok(&["send", "Quay", "--disappear=1s", "a fleeting secret"]);
    ada.ok(&["edit", "Quay", &typo, "mended"]);
    ada.ok(&["send", "Quay", "the end"]);
    sleep(Duration::from_secs(1));
    signal("CONT");
    assert_eq!(secrets(&reader).len(), 1);
}

/// The deletion is on the disk already, but in a later page of the timeline.
#[test]
fn notify_prints_nothing_that_is_deleted_later_in_a_backlog() {
    let (_fleet, bram) = scene();
    bram.ok(&["status"]);
    let printed = secrets(&bram.spawn(&["notify"]));
    assert!(!printed.iter().any(|it| it.contains("unfetched")), "it printed deleted words");
}

#[test]
fn only_a_message_that_is_printed_begins_to_disappear_or_counts_as_read() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    for words in ["skipped", "searched", "last"] {
        ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", words]);
    }
    assert_eq!(bram.spawn(&["notify"]).next()["text"], "A disappearing message");
    fleet.skip_to(0.1);
    assert_eq!(said(&bram.ok(&["read", "Quay", "-n1"])), ["ada: last"]);
    assert_eq!(bram.ok(&["search", "Quay", "searched"]).len(), 1);
    fleet.skip_to(0.2);
    assert_eq!(said(&bram.ok(&["read", "Quay", "--new"])), ["ada: skipped"]);
    assert_eq!(bram.ok(&["groups"])[0]["unread"], 0);
    fleet.skip_to(0.3);
    assert_eq!(said(&bram.timeline("Quay")), [""; 0]);
}

/// Bram has yet to see a message that is to last an hour. Also returns its number.
fn unshown() -> (Fleet, Member, Member, String) {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    let number =
        ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", "a secret"])[0]["record"].to_string();
    (fleet, ada, bram, number)
}

#[test]
fn an_edit_that_is_printed_without_its_message_starts_the_lifetime() {
    let (fleet, ada, bram, number) = unshown();
    ada.ok(&["edit", "Quay", &number, "another secret"]);
    assert!(bram.ok(&["read", "Quay", "-n1"])[0].to_string().contains("another secret"));
    fleet.skip_to(0.1);
    assert_eq!(bram.ok(&["search", "Quay", "secret"]).len(), 0);
}

#[test]
fn a_message_that_is_printed_before_its_pipe_closes_begins_to_disappear() {
    let (fleet, ada, bram, _) = unshown();
    // This is more than a pipe holds, and less than a page of the timeline.
    crate::backlogs::fill(&ada, "Quay", 100, 4000);
    let mut read = bram.plain(&["read", "Quay", "--new"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(read.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("a secret")));
    drop(lines);
    assert!(read.wait().unwrap().success());
    fleet.skip_to(0.1);
    assert_eq!(bram.ok(&["search", "Quay", "secret"]).len(), 0);
    assert_eq!(bram.ok(&["groups"])[0]["unread"], 100);
}

#[test]
fn a_storage_limit_leaves_a_gap_for_a_reader_below_the_cut() {
    let fleet = Fleet::start(1, "[limits]\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    bram.fails(&["storage", "--limit=500"], 2, "at least 1MB");
    assert_eq!(bram.ok(&["storage", "--limit=1MB"])[0]["limit_bytes"], 1_000_000);
    bram.ok(&["send", "Quay", "--once=key", "the start"]);
    crate::backlogs::fill(&ada, "Quay", 400, 4000);
    for words in ["the last but one", "the last"] {
        ada.ok(&["send", "Quay", words]);
    }

    let tenth = hawser_client::earlier::FLOOR + 10;
    let left = bram.ok(&["read", "Quay", &format!("--after={tenth}")]);
    assert_eq!((&left[0]["kind"], &left[1]["kind"]), (&"gap".into(), &"message".into()));
    assert_eq!(bram.ok(&["read", "Quay", "--after", &left[0]["position"].to_string()]), left[1..]);
    assert!(bram.ok(&["storage"])[0]["used_bytes"].as_u64().unwrap() <= 1_000_000);
    bram.ok(&["send", "Quay", "--once=key", "the start"]);
    let found = bram.ok(&["search", "Quay", "the", "--newest-first"]);
    assert!(found.iter().map(|it| &it["text"]).eq(["the last", "the last but one"]));
    assert!(bram.ok(&["storage", "--limit=none"])[0]["limit_bytes"].is_null());
}
