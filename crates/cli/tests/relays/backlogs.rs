//! What a command waits for, when one of its device's groups is far behind.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use crate::fleet::Fleet;
use crate::member::{Member, said};
use crate::networks::{enrol_as, named_with, thin_proxy};

/// Sends so many messages of so many bytes.
pub(crate) fn fill(member: &Member, group: &str, messages: usize, bytes: usize) {
    let path = member.home.with_extension("lines");
    fs::write(&path, format!("{}\n", "x".repeat(bytes)).repeat(messages)).unwrap();
    let sent = member
        .command(&["send", &member.id(group)])
        .stdin(File::open(path).unwrap())
        .output()
        .unwrap();
    assert!(sent.status.success(), "{}", String::from_utf8_lossy(&sent.stderr));
}

/// The backlog takes over six minutes on Bram's link, however fast the machine is.
#[test]
fn a_command_ends_without_another_groups_backlog_and_a_timeout_ends_the_wait_for_its_own() {
    let limits = "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999";
    let fleet = named_with(1, limits).launched();
    let [ada, bram] = ["ada", "bram"].map(|name| enrol_as(&fleet, name));
    let [busy, _] = ["Busy", "Quiet"].map(|name| bram.ok(&["create", name, "ada"]).remove(0));
    fill(&ada, "Busy", 60_000, 100);
    ada.ok(&["send", "Busy", "the end"]);

    let proxy = thin_proxy(&fleet);
    let run = |args: &[&str]| {
        let output = bram.plain(args).env("HTTPS_PROXY", &proxy).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        output
    };
    run(&["send", "Quiet", "hello", "--timeout=1h"]);
    let quiet = run(&["read", "Quiet", "--timeout=1h"]);
    assert_eq!(String::from_utf8_lossy(&quiet.stdout).matches("hello").count(), 1);
    let read = run(&["read", busy["group"].as_str().unwrap(), "--new", "--timeout=3s"]);
    assert!(!String::from_utf8_lossy(&read.stdout).contains("the end"), "one of them waited");
    assert!(String::from_utf8_lossy(&read.stderr).contains("may be out of date"));
}

/// Bug K12. Only the timeline's own entries show that the backlog has been read.
#[test]
fn the_newest_lines_and_a_reply_wait_for_a_long_backlog() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Busy", "bram", "chidi"]);
    [&bram, &chidi].iter().for_each(|it| drop(it.ok(&["accept", "Busy"])));
    fill(&ada, "Busy", 40_000, 10);
    ada.ok(&["send", "Busy", "the end"]);
    let last = &chidi.ok(&["read", "Busy", "-n1"])[0];
    assert!(last["text"] == "the end" && last["position"].as_u64() > Some(40_000), "{last}");

    let send = bram.spawn(&["send", "Busy", "here"]);
    send.next();
    send.kill();
    let read = bram.ok(&["read", "Busy", "-n2", "--timeout=1ms"]);
    assert_eq!(said(&read), ["ada: the end", "bram: here"]);
}

/// Bug N410.
#[test]
fn a_backlog_does_not_expire_unread_for_somebody_who_only_reads_the_newest_lines_or_sends() {
    let limits = "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999";
    let fleet = Fleet::init(1, limits).with_movable_clock().launched();
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Busy", "bram", "chidi"]);
    for member in [&bram, &chidi] {
        member.ok(&["accept", "Busy"]);
    }
    fill(&ada, "Busy", 40_000, 10);
    fleet.skip_to(9.0);
    bram.ok(&["read", "Busy"]);
    chidi.ok(&["send", "Busy", "here"]);
    fleet.skip_to(38.0);
    ada.ok(&["send", "Busy", "later"]);
    for member in [bram, chidi] {
        assert_eq!(said(&member.timeline("Busy")).len(), 40_002);
    }
}

/// Bug N410.
#[test]
fn a_command_that_goes_ahead_of_a_backlog_stays_for_it_even_if_it_cannot_print() {
    let mut fleet =
        Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    let file = fleet.dir.path().join("federation.toml");
    let cases: [(_, &[&str], _, _); 6] = [
        ("bram", &["read", "Busy"], closed(), Stdio::null()),
        ("chidi", &["read", "Busy"], closed(), closed()),
        ("dana", &["read", "Busy"], full(), Stdio::null()),
        ("eli", &["send", "Busy", "here"], full(), Stdio::null()),
        ("fay", &["attach", "Busy", file.to_str().unwrap()], full(), Stdio::null()),
        ("gus", &["leave", "Busy"], full(), Stdio::null()),
    ];
    let ada = Member::enrol(&fleet, "ada", 0);
    let members = cases.each_ref().map(|(name, ..)| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Busy", "bram", "chidi", "dana", "eli", "fay", "gus"]);
    for member in &members {
        member.ok(&["accept", "Busy"]);
    }
    fill(&ada, "Busy", 40_000, 10);
    ada.ok(&["send", "Busy", "the end"]);
    for (member, (_, args, stdout, stderr)) in members.iter().zip(cases) {
        member.command(args).stdout(stdout).stderr(stderr).status().unwrap();
    }

    fleet.end(0, "KILL");
    let is_behind = |member: &&Member| {
        !said(&member.ok(&["read", "Busy", "--timeout=1ms"])).contains(&"ada: the end".into())
    };
    let behind = Vec::from_iter(members.iter().filter(is_behind).map(|it| &it.home));
    assert!(behind.is_empty(), "{behind:?}");
}

/// A device saves all that it has read before it sends, and this one's files cannot grow that much.
#[test]
fn a_message_waits_on_a_device_that_cannot_store_the_backlog_before_it_and_then_goes() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Busy", "ada"]);
    fill(&ada, "Busy", 20_000, 1000);

    let send = bram.command(&["send", "Busy", "here"]);
    let mut limited = Command::new("bash");
    limited.args(["-c", r#"trap "" XFSZ; ulimit -f 8192; exec "$0" "$@""#]);
    limited.arg(send.get_program()).args(send.get_args());
    limited.envs(send.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let sent = limited.output().unwrap();
    let newest = || said(&ada.ok(&["read", "Busy", "-n1"]));
    assert!(!sent.status.success() && newest() != ["bram: here"], "{sent:?}");
    bram.ok(&["status"]);
    assert_eq!(newest(), ["bram: here"]);
    assert_eq!(said(&bram.timeline("Busy")), said(&ada.timeline("Busy")));
}

/// Bug N410. Only the timeline can time a message's words, and the outbox would keep them.
#[test]
fn a_command_that_sends_a_disappearing_message_ahead_of_a_backlog_stays_to_read_that() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Busy", "ada"]);
    fill(&ada, "Busy", 40_000, 10);
    bram.ok(&["send", "Busy", "--disappear=1h", "fleeting"]);
    let read = bram.plain(&["read", "Busy", "-n1", "--timeout=1ms"]).output().unwrap();
    assert!(String::from_utf8_lossy(&read.stdout).contains("fleeting"));
}

#[test]
fn a_restored_device_has_rejoined_every_group_when_its_first_command_ends() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    for name in ["Busy", "Quiet"] {
        bram.ok(&["create", name, "ada"]);
    }
    let backup = bram.home.with_extension("copy");
    assert!(Command::new("cp").arg("-a").args([&bram.home, &backup]).status().unwrap().success());
    fill(&ada, "Busy", 20_000, 100);
    bram.ok(&["rotate", "Busy"]);
    fs::remove_dir_all(&bram.home).unwrap();
    fs::rename(backup, &bram.home).unwrap();

    bram.ok(&["send", "Quiet", "I am back"]);
    ada.ok(&["send", "Busy", "welcome"]);
    assert_eq!(said(&bram.ok(&["read", "Busy", "-n1"])), ["ada: welcome"]);
}

/// Bugs K9 and F22.
#[test]
fn a_restore_that_leaves_no_trace_is_found_in_the_log_even_by_a_command_that_fails() {
    let fleet = Fleet::start(1, "[limits]\nrequests_per_s = 999999\nrequest_kib_per_s = 999999");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    for name in ["Busy", "Quiet"] {
        bram.ok(&["create", name, "ada"]);
    }
    let copy = Member::at(&fleet, "copy");
    assert!(
        Command::new("cp").arg("-a").args([&bram.home, &copy.home]).status().unwrap().success()
    );
    // With this the copy has proved its keys, and takes itself for the only one.
    copy.ok(&["status"]);
    fill(&ada, "Busy", 60_000, 100);
    bram.ok(&["rotate", "Busy"]);

    let quiet = ada.ok(&["show", "Quiet"]).remove(0);
    copy.fails(&["add", quiet["group"].as_str().unwrap(), "nobody"], 3, "nobody");
    ada.ok(&["send", "Busy", "welcome"]);
    assert_eq!(said(&copy.ok(&["read", "Busy", "-n1"])), ["ada: welcome"]);
}
