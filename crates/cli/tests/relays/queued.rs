//! What the command line says of requests that meet a group which has changed.

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc;

use crate::fleet::{Fleet, HAWSER, TIMEOUT, eventually};
use crate::member::{Member, text};

/// Ana and Ben are the admins of a group with Cho, and Ben's device knows that.
fn scene() -> (Fleet, [Member; 3]) {
    let fleet = Fleet::start(1, "");
    let [ana, ben, cho] = ["ana", "ben", "cho"].map(|person| Member::enrol(&fleet, person, 0));
    ana.ok(&["create", "quay", "ben", "cho"]);
    ana.ok(&["policy", "quay", "--promote=ben"]);
    ben.ok(&["accept", "quay"]);
    ben.sees("quay", "epoch", 2);
    (fleet, [ana, ben, cho])
}

#[test]
fn a_device_that_was_removed_claims_no_success() {
    let (_fleet, [ana, ben, _]) = scene();
    ana.ok(&["remove", "quay", "ben"]);
    // Either words are true, and which it uses depends on when it reads of its removal.
    ben.fails(&["remove", "quay", "ana"], 3, "the group");
}

#[test]
fn a_removal_and_a_leave_from_behind_a_backlog_are_in_force_once_reported() {
    let (fleet, [ana, ben, cho]) = scene();
    let dee = Member::enrol(&fleet, "dee", 0);
    cho.ok(&["accept", "quay"]);
    let mut flood = ana.command(&["send", "quay"]);
    let mut flood = flood.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    flood.stdin.take().unwrap().write_all("old\n".repeat(5000).as_bytes()).unwrap();
    assert!(flood.wait().unwrap().success());
    ana.ok(&["add", "quay", "dee"]);
    assert_eq!(ben.ok(&["remove", "quay", "dee"])[0]["changed"], true);
    assert_eq!(cho.ok(&["leave", "quay"])[0]["changed"], true);
    ana.ok(&["send", "quay", "secret"]);
    for (member, may_read) in [(&ben, true), (&cho, false), (&dee, false)] {
        let said = crate::member::said(&member.ok(&["read", "quay", "-n5"]));
        assert_eq!(said.contains(&"ana: secret".into()), may_read);
    }
}

#[test]
fn a_queued_removal_that_is_refused_is_reported_and_its_messages_are_not_sent() {
    let (mut fleet, [ana, ben, cho]) = scene();
    fleet.end(0, "TERM");
    ben.fails(&["remove", "quay", "cho", "--timeout=1s"], 4, "not confirmed");
    ben.fails(&["send", "quay", "not for Cho", "--timeout=1s"], 4, "not confirmed");
    fleet.launch(0);
    fleet.await_ready(0);
    ana.ok(&["policy", "quay", "--demote=ben"]);
    ben.fails(&["status"], 0, "a message that was queued for \"quay\" has failed: the removal");
    ben.ok(&["send", "quay", "for all"]);
    cho.expect("quay", &["ben: for all"]);
}

#[test]
fn a_message_is_not_sent_by_the_command_that_finds_a_removal_refused() {
    let (mut fleet, [ana, ben, cho]) = scene();
    fleet.end(0, "TERM");
    ben.fails(&["remove", "quay", "cho", "--timeout=1s"], 4, "not confirmed");
    fleet.launch(0);
    fleet.await_ready(0);
    ana.ok(&["policy", "quay", "--demote=ben"]);
    // The refusal may come before the message is queued, or after.
    ben.fails(&["send", "quay", "not for Cho"], 3, "only admins may remove");
    ben.ok(&["send", "quay", "for all"]);
    cho.expect("quay", &["ben: for all"]);
}

#[test]
fn each_queued_request_that_fails_is_named_in_the_timeline() {
    let (mut fleet, [ana, ben, _]) = scene();
    fleet.end(0, "TERM");
    ben.fails(&["remove", "quay", "cho", "--timeout=1s"], 4, "not confirmed");
    ben.fails(&["remove", "quay", "ana", "--timeout=1s"], 4, "not confirmed");
    fleet.launch(0);
    fleet.await_ready(0);
    ana.ok(&["policy", "quay", "--demote=ben"]);
    let purposes = eventually("both to fail", || {
        let failures = ben.timeline("quay").into_iter().filter(|it| it["kind"] == "failed");
        let purpose = |it: &str| it.split_once("You had asked to ").map(|it| it.1.to_owned());
        let purposes = Vec::from_iter(failures.map(|it| purpose(text(&it["reason"]))));
        (purposes.len() == 2).then_some(purposes)
    });
    assert_eq!(purposes, ["remove cho", "remove ana"].map(|it| Some(it.into())));
}

#[test]
fn nobody_is_told_that_they_have_removed_themselves() {
    let (_fleet, [ana, _, _]) = scene();
    ana.fails(&["remove", "quay", "ana"], 2, "hawser leave");
    ana.fails(&["remove", "quay", "cho", "ana"], 2, "nothing was done");
}

#[test]
fn status_counts_a_queued_group_and_a_queued_display_name() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    fleet.end(0, "TERM");
    ana.fails(&["create", "quay", "--timeout=1s"], 4, "not confirmed");
    ana.fails(&["name", "Ana", "--timeout=1s"], 4, "not confirmed");
    let output = ana.plain(&["status", "--timeout=1s"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("Queued: 2"), "{output:?}");
}

#[test]
fn a_queued_display_name_that_is_refused_is_reported() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    fleet.end(0, "TERM");
    ana.fails(&["name", &"Ana".repeat(100), "--timeout=1s"], 4, "not confirmed");
    fleet.launch(0);
    fleet.await_ready(0);
    ana.fails(&["status"], 0, "display name that was queued has been refused");
    assert!(ana.command(&["status"]).output().unwrap().stderr.is_empty());
}

#[test]
fn a_line_that_is_typed_before_chat_has_shown_a_refused_removal_is_not_sent() {
    let (_fleet, [ana, _, cho]) = scene();
    cho.ok(&["accept", "quay"]);
    let (plain, mut command) = (cho.plain(&[]), Command::new("script"));
    command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let line = format!("stty cols 200 rows 24 && exec '{HAWSER}' chat quay");
    command.args(["-qec", &line, "/dev/null"]).env("SHELL", "/bin/sh");
    let mut chat = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut keys, mut screen) = (chat.stdin.take().unwrap(), chat.stdout.take().unwrap());
    let (sender, shown) = mpsc::channel();
    std::thread::spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = screen.read(&mut bytes) {
            drop(sender.send(String::from_utf8_lossy(&bytes[..length]).into_owned()));
        }
    });
    let mut type_until = |typed: &str, words: &str| {
        keys.write_all(typed.as_bytes()).unwrap();
        let mut text = String::new();
        while !text.contains(words) {
            text += &shown.recv_timeout(TIMEOUT).unwrap_or_else(|_| panic!("{words}: {text}"));
        }
    };
    type_until("", "> ");
    type_until("hello\r", "cho");
    ana.expect("quay", &["cho: hello"]);
    type_until("/remove ana\rnot for Ana\r", "only admins may remove");
    type_until("for all\r/quit\r", "");
    assert!(chat.wait().unwrap().success());
    cho.ok(&["status"]);
    ana.expect("quay", &["cho: hello", "cho: for all"]);
}

#[test]
fn a_sponsor_that_is_cut_off_does_not_call_its_invitation_unused() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    let mut link = ana.spawn(&["devices", "link", "--expires-in=10s", "--timeout=10s"]);
    link.next();
    fleet.end(0, "KILL");
    assert_eq!(link.child.wait().unwrap().code(), Some(5));
    fleet.launch(0);
    fleet.await_ready(0);
    ana.fails(&["devices", "link", "--expires-in=1s"], 1, "expired unused");
}

#[test]
fn a_reaction_that_every_member_would_ignore_is_not_called_done() {
    let (_fleet, [ana, ..]) = scene();
    let record = ana.ok(&["send", "quay", "hello"])[0]["record"].to_string();
    ana.fails(&["react", "quay", &record, &"x".repeat(65)], 2, "at most 64 bytes");
    ana.ok(&["react", "quay", &record, &"x".repeat(64)]);
}

#[test]
fn a_queued_message_is_reported_by_a_command_that_is_refused_for_the_same_reason() {
    let (mut fleet, [ana, _, cho]) = scene();
    cho.ok(&["accept", "quay"]);
    fleet.end(0, "TERM");
    cho.fails(&["send", "quay", "first", "--timeout=1s"], 4, "not confirmed");
    fleet.launch(0);
    fleet.await_ready(0);
    ana.ok(&["policy", "quay", "--post=admins"]);
    let output = cho.command(&["send", "quay", "second"]).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    let notices = String::from_utf8_lossy(&output.stderr).matches("was queued for").count();
    assert_eq!(notices, 1, "{output:?}");
}

#[test]
fn status_counts_a_queued_name_and_a_queued_topic() {
    let (mut fleet, [ana, ben, _]) = scene();
    fleet.end(0, "TERM");
    ana.fails(&["topic", "quay", "tides", "--timeout=1s"], 4, "not confirmed");
    ana.fails(&["rename", "quay", "pier", "--timeout=1s"], 4, "not confirmed");
    let output = ana.plain(&["status", "--timeout=1s"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("Queued: 2"), "{output:?}");
    fleet.launch(0);
    fleet.await_ready(0);
    assert_eq!(ana.ok(&["status"])[0]["queued"], 0);
    ben.ok(&["status"]);
    ben.sees("pier", "topic", "tides");
}

#[test]
fn a_queued_leave_that_is_moot_refuses_no_command() {
    let (mut fleet, [ana, ben, _]) = scene();
    for command in [&["send", "quay", "back"][..], &["rotate", "quay"]] {
        fleet.end(0, "TERM");
        ben.fails(&["leave", "quay", "--timeout=1s"], 4, "not confirmed");
        fleet.launch(0);
        fleet.await_ready(0);
        ana.ok(&["remove", "quay", "ben"]);
        ana.ok(&["add", "quay", "ben"]);
        ben.ok(command);
    }
}

/// Bug XK4.
#[test]
fn a_name_that_the_relays_cannot_vouch_for_is_no_stranger_and_holds_up_nobody() {
    let (mut fleet, [ana, _, cho]) = scene();
    fleet.end(0, "TERM");
    ana.fails(
        &["remove", "quay", "dee", "--timeout=1s"],
        5,
        "cannot tell whether the group has dee",
    );
    ana.fails(&["remove", "quay", "dee", "cho", "--timeout=1s"], 5, "others' removal is queued");
    fleet.launch(0);
    ana.ok(&["status"]);
    cho.sees("quay", "status", "removed");
    ana.fails(&["remove", "quay", "dee", "ben"], 2, "has no");
}
