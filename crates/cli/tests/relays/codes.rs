//! What a script may conclude from an exit code.

use std::fs::{self, File};
use std::io::BufRead;
use std::process::Command;

use serde_json::Value;

use crate::disks::{await_status, volumes};
use crate::fleet::{Fleet, HAWSER, eventually};
use crate::member::{Member, said, text};

#[test]
fn send_does_not_say_that_all_is_queued_when_a_line_was_turned_down() {
    let mut fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    fleet.end(0, "TERM");
    let (long, garbled) = (vec![b'x'; 140_000], b"caf\xe9".to_vec());
    for (first, bad, code) in [("one", long, 3), ("two", garbled, 1)] {
        let path = fleet.dir.path().join("lines");
        fs::write(&path, [first.as_bytes(), &bad, b"never"].join(&b'\n')).unwrap();
        let mut send = ada.command(&["send", "Quay", "--timeout=1s"]);
        let output = send.stdin(File::open(path).unwrap()).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        let answer = |line: std::io::Result<String>| line.unwrap().parse::<Value>().unwrap();
        let queued = output.stdout.lines().map(|line| answer(line)["queued"].take());
        assert_eq!(Vec::from_iter(queued), [true]);
    }
    fleet.launch(0);
    ada.expect("Quay", &["ada: one", "ada: two"]);
}

#[test]
fn sharing_that_is_said_to_be_queued_is_queued_for_every_group() {
    let fleet = Fleet::init(1, "");
    let Some(volumes) = volumes(&fleet, 48) else { return };
    let fleet = fleet.launched();
    let (ada, tablet) = (Member::enrol(&fleet, "ada", 0), Member::at(&fleet, "tablet"));
    ["one", "two", "three"].into_iter().for_each(|name| drop(ada.ok(&["create", name])));
    let code = ada.ok(&["devices", "link", "--no-wait"]).remove(0);
    let enrolled = tablet.ok(&["enrol", text(&code["code"]), "--region=r0"]).remove(0);

    // That is within the reserve, so the relay puts off every addition.
    volumes[0].leave_free(5 << 20);
    await_status(&fleet, "disks are full");
    let share = ["devices", "share", text(&enrolled["device"]), "--timeout=3s"];
    // On a busy machine it may not even connect in that time, and then it has queued nothing.
    let code = || ada.command(&share).output().unwrap().status.code().filter(|code| *code != 5);
    assert_eq!(eventually("a connection", code), 4);
    volumes[0].clear();
    eventually("the queue to empty", || (ada.ok(&["status"])[0]["queued"] == 0).then_some(()));
    assert_eq!(tablet.ok(&["groups"]).len(), 3);
}

#[test]
fn a_member_is_not_refused_for_what_its_device_last_knew() {
    let fleet = Fleet::start(1, "");
    let (ada, bram) = (Member::enrol(&fleet, "ada", 0), Member::enrol(&fleet, "bram", 0));
    ada.ok(&["create", "Quay", "bram"]);
    let quay = bram.id("Quay");
    for command in [&["rotate", &quay][..], &["send", &quay, "back"], &["leave", "Quay"]] {
        ada.ok(&["remove", "Quay", "bram"]);
        bram.sees("Quay", "status", "removed");
        ada.ok(&["add", "Quay", "bram"]);
        bram.ok(command);
    }
    ada.ok(&["create", "Dock", "bram"]);
    bram.ok(&["accept", "Dock"]);
    ada.ok(&["policy", "Dock", "--promote", "bram"]);
    bram.ok(&["rename", "Dock", "Berth"]);
}

#[test]
fn leave_does_not_take_an_earlier_departure_for_this_one() {
    let mut fleet = Fleet::start(1, "");
    let (ada, bram) = (Member::enrol(&fleet, "ada", 0), Member::enrol(&fleet, "bram", 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["leave", "Quay"]);
    ada.ok(&["add", "Quay", "bram"]);
    fleet.end(0, "TERM");
    bram.fails(&["leave", "Quay", "--timeout=1s"], 5, "no relay answered");
    fleet.launch(0);
    bram.ok(&["leave", "Quay"]);
    ada.ok(&["send", "Quay", "he has gone"]);
    assert_eq!(ada.ok(&["show", "Quay"])[0]["members"].as_array().unwrap().len(), 1);
}

#[test]
fn a_command_that_never_had_the_device_does_not_say_that_it_is_queued() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    // This is what a holder that has been suspended looks like.
    let lock = File::open(ada.home.join("device.lock")).unwrap();
    lock.lock().unwrap();
    ada.fails(&["name", "Ada L", "--timeout=1s"], 6, "another process is using this device");
}

#[test]
fn a_repeat_of_the_name_that_cannot_be_posted_holds_up_neither_status_nor_leave() {
    let fleet = Fleet::init(1, "");
    let Some(volumes) = volumes(&fleet, 48) else { return };
    let fleet = fleet.launched();
    let (ada, bram) = (Member::enrol(&fleet, "ada", 0), Member::enrol(&fleet, "bram", 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["accept", "Quay"]);
    ada.ok(&["rename", "Quay", "Dock"]);
    bram.ok(&["status"]);
    let backup = fleet.dir.path().join("backup");
    assert!(Command::new("cp").arg("-a").args([&bram.home, &backup]).status().unwrap().success());
    bram.ok(&["rotate", "Dock"]);
    fs::remove_dir_all(&bram.home).unwrap();
    fs::rename(backup, &bram.home).unwrap();
    bram.ok(&["send", "Dock", "this needs a rejoin"]);

    volumes[0].leave_free(5 << 20);
    await_status(&fleet, "disks are full");
    ada.ok(&["status"]);
    ada.ok(&["leave", "Dock"]);
}

#[test]
fn status_posts_the_repeat_of_a_name_and_a_topic_before_it_ends() {
    let fleet = Fleet::start(1, "");
    let (ada, bram) = (Member::enrol(&fleet, "ada", 0), Member::enrol(&fleet, "bram", 0));
    let group = text(&ada.ok(&["create", "Quay", "bram"])[0]["group"]).to_owned();
    bram.ok(&["accept", &group]);
    let copy = |member: &Member| {
        let copy = member.home.with_extension("copy");
        assert!(
            Command::new("cp").arg("-a").args([&member.home, &copy]).status().unwrap().success()
        );
        copy
    };
    let restore = |member: &Member, copy| {
        fs::remove_dir_all(&member.home).unwrap();
        fs::rename(copy, &member.home).unwrap();
    };
    let backup = copy(&bram);
    bram.ok(&["rotate", &group]);
    ada.ok(&["rename", &group, "Dock"]);
    ada.ok(&["topic", &group, "Cranes"]);
    restore(&bram, backup);
    bram.ok(&["send", &group, "this needs a rejoin"]);
    // To a device, a reboot looks like this.
    restore(&ada, copy(&ada));
    ada.ok(&["status"]);
    let shown = bram.ok(&["show", &group]).remove(0);
    assert_eq!([&shown["name"], &shown["topic"]], ["Dock", "Cranes"]);
}

/// A suspension stands in for a slow link, and keeps the rejoin from ending.
#[test]
fn a_leave_that_waits_in_one_group_does_not_end_the_wait_for_a_rejoin_of_another() {
    let fleet = Fleet::start(1, "");
    let (ada, _bram) = (Member::enrol(&fleet, "ada", 0), Member::enrol(&fleet, "bram", 0));
    let [quay, dock] = ["Quay", "Dock"].map(|name| ada.ok(&["create", name, "bram"]).remove(0));
    let device = ada.ok(&["status"]).remove(0);
    // Bram is offline, so nobody commits this.
    ada.ok(&["leave", text(&dock["group"])]);
    let backup = ada.home.with_extension("copy");
    assert!(Command::new("cp").arg("-a").args([&ada.home, &backup]).status().unwrap().success());
    ada.ok(&["rotate", "Quay"]);
    fleet.admin(&["suspend", text(&quay["group"]), text(&device["device"])]);
    let restore = || {
        fs::remove_dir_all(&ada.home).unwrap();
        assert!(
            Command::new("cp").arg("-a").args([&backup, &ada.home]).status().unwrap().success()
        );
    };
    // A suspension allows so many rejoins.
    for _ in 0..3 {
        restore();
        ada.ok(&["status"]);
    }
    restore();

    eventually("status to name the group", || {
        let status = ada.plain(&["status", "--timeout=3s"]).output().unwrap();
        assert_eq!(status.status.code(), Some(5), "it has ended before the rejoin");
        String::from_utf8_lossy(&status.stderr).contains("yet to rejoin \"Quay\"").then_some(())
    });
    assert_eq!(ada.ok(&["show", "Quay", "--timeout=1s"])[0]["status"], "rejoining");
    assert_eq!(ada.ok(&["leave", "Quay"])[0]["changed"], true);
}

#[test]
fn a_closed_pipe_changes_no_exit_code() {
    let mut fleet = Fleet::start(3, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    let unread = |command: &mut Command| {
        let (_, writer) = std::io::pipe().unwrap();
        command.stdout(writer).status().unwrap().code().unwrap()
    };
    assert_eq!(
        unread(&mut ada.command(&["verify", "Quay", "--epoch=0", "--against", &"1".repeat(40)])),
        7
    );
    assert_eq!(unread(&mut ada.command(&["read", "Quay", "--follow"])), 0);
    (0..2).for_each(|node| _ = fleet.end(node, "KILL"));
    let stopped = || fleet.hawser(&["admin", "status"]).status.code().filter(|code| *code == 9);
    eventually("writes to stop", stopped);
    assert_ne!(unread(Command::new(HAWSER).args(["admin", "status"]).current_dir(&fleet.dir)), 0);
}

#[test]
fn a_send_whose_own_disk_fails_does_not_claim_to_have_done_nothing() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    // Each send may write a little more of its write-ahead log than the last, until one has enough.
    let mut codes = Vec::new();
    for blocks in (8..4000).step_by(8) {
        let send = ada.command(&["send", "Quay", &blocks.to_string()]);
        let mut limited = Command::new("/bin/sh");
        limited.args(["-c", &format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$0\" \"$@\"")]);
        limited.arg(send.get_program()).args(send.get_args());
        limited.envs(send.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let code = limited.output().unwrap().status.code().unwrap();
        codes.push((format!("ada: {blocks}"), code));
        ada.ok(&["status"]);
        if code == 0 {
            break;
        }
    }
    let arrived = said(&ada.timeline("Quay"));
    for (message, code) in &codes {
        assert!(*code == 8 || arrived.contains(message) == [0, 4].contains(code), "{codes:?}");
    }
    assert!(codes.iter().any(|(_, code)| [4, 8].contains(code)), "{codes:?}");
}

#[test]
fn an_addition_that_is_made_in_part_is_not_called_refused() {
    let fleet = Fleet::start(1, "");
    let [ada, _] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay"]);
    ada.fails(&["add", "Quay", "nobody"], 3, "is nobody's handle");
    ada.sees("Quay", "devices", 1);
    ada.fails(&["add", "Quay", "bram", "nobody"], 10, "only in part");
    ada.sees("Quay", "devices", 2);
    let ends = ada.timeline("Quay").into_iter().filter(|it| it["reason"].is_string());
    assert_eq!(Vec::from_iter(ends.map(|mut it| it["kind"].take())), ["failed", "partial"]);
}

#[test]
fn a_group_that_is_made_without_everyone_is_not_called_refused() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.fails(&["create", "Quay", "nobody"], 10, "the group is made");
    ada.sees("Quay", "devices", 1);
}

#[test]
fn a_message_that_was_queued_before_a_revocation_is_not_called_refused() {
    let mut fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    let quay = ada.ok(&["create", "Quay"]).remove(0);
    let device = ada.ok(&["status"]).remove(0);
    fleet.end(0, "TERM");
    let mut send = ada.command(&["send", text(&quay["group"]), "in flight", "--timeout=10m"]);
    let send = send.stderr(std::process::Stdio::piped()).spawn().unwrap();
    eventually("the message to be queued", || {
        let read = ada.plain(&["read", "Quay", "--timeout=200ms"]).output().unwrap();
        String::from_utf8_lossy(&read.stdout).contains("in flight").then_some(())
    });
    let signal = |name| {
        let line = format!("kill -{name} {}", send.id());
        assert!(Command::new("sh").args(["-c", &line]).status().unwrap().success());
    };
    signal("STOP");
    fleet.launch(0);
    fleet.await_ready(0);
    fleet.admin(&["revoke", text(&device["device"])]);
    signal("CONT");
    let sent = send.wait_with_output().unwrap();
    assert_eq!(sent.status.code(), Some(8), "{sent:?}");
}
