//! Only what is printed counts as read or shown, and nobody's bookmark changes that.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use hawser_client::native::{Client, Mark, Preference, Secret};

use crate::fleet::Fleet;
use crate::member::{Member, said};

/// Bram has read all of his group with Ada.
fn scene() -> (Fleet, Member, Member) {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    bram.ok(&["create", "Quay", "ada"]);
    bram.ok(&["read", "Quay", "--new"]);
    (fleet, ada, bram)
}

/// Bug V18.
#[test]
fn an_edit_that_read_leaves_out_stays_unread() {
    let (_fleet, ada, bram) = scene();
    let record = ada.ok(&["send", &ada.id("Quay"), "berth 4"])[0]["record"].to_string();
    bram.ok(&["read", "Quay", "--new"]);
    ada.ok(&["edit", "Quay", &record, "berth 7"]);
    ada.ok(&["send", "Quay", "thanks"]);
    assert_eq!(said(&bram.ok(&["read", "Quay", "-n1"])), ["ada: thanks"]);
    assert!(bram.ok(&["read", "Quay", "--new"]).iter().any(|it| it["text"] == "berth 7"));
}

/// Bug CD5.
#[tokio::test]
async fn marking_the_largest_position_as_read_marks_only_what_has_come() {
    let (fleet, ada, bram) = scene();
    let secret = Secret::KeyFile(fleet.dir.path().join("key"));
    let client = Client::open(&bram.home, secret).await.unwrap();
    let group = client.inspect(|device| device.groups().next().unwrap().id()).await.unwrap();
    for position in [1 << 40, u64::MAX] {
        client.set_preference(group, Preference::Read(position)).await.unwrap();
    }
    client.close().await;
    ada.ok(&["send", &ada.id("Quay"), "later"]);
    assert_eq!(said(&bram.ok(&["read", "Quay", "--new"])), ["ada: later"]);
}

/// Bug DC2. The mark is as `notify` leaves it, if it is stopped during another group's backlog.
#[tokio::test]
async fn notify_tells_of_a_mention_that_is_edited_into_a_message_which_it_had_passed_early() {
    let (fleet, ada, bram) = scene();
    let record = ada.ok(&["send", &ada.id("Quay"), "the crane is down"])[0]["record"].to_string();
    bram.ok(&["groups"]);
    let secret = Secret::KeyFile(fleet.dir.path().join("key"));
    let client = Client::open(&bram.home, secret).await.unwrap();
    let group = client.inspect(|device| device.groups().next().unwrap().id()).await.unwrap();
    client.set_mark(Mark::NotifiedEarly(group), client.newest().await.unwrap()).await.unwrap();
    client.close().await;
    ada.ok(&["edit", "Quay", &record, "@bram the crane is down"]);
    ada.ok(&["send", "Quay", "later"]);
    assert_eq!(bram.spawn(&["notify"]).next()["text"], "@bram the crane is down");
}

/// Bug K18.
#[test]
fn a_message_that_is_printed_before_a_kill_begins_to_disappear() {
    let (fleet, ada, bram) = scene();
    ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", "a secret"]);
    // This is more than a pipe holds, and less than a page of the timeline.
    crate::backlogs::fill(&ada, "Quay", 100, 4000);
    let mut read = bram.plain(&["read", "Quay", "--new"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(read.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("a secret")) && lines.next().is_some());
    read.kill().and_then(|()| read.wait()).unwrap();
    fleet.skip_to(0.1);
    assert_eq!(bram.ok(&["search", "Quay", "secret"]).len(), 0);
}

/// Bug K18.
#[test]
fn a_fast_clock_erases_nothing_unshown_while_no_relay_answers() {
    let (mut fleet, ada, bram) = scene();
    ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", "a secret"]);
    bram.ok(&["status"]);
    fleet.end(0, "KILL");
    fleet.skip_to(31.0);
    // It waits for longer than a device waits to be greeted.
    assert_eq!(bram.ok(&["groups", "--timeout=6s"])[0]["unread"], 1);
}

/// Bug V6.
#[tokio::test]
async fn a_bookmark_is_no_mark_of_the_devices_own_whatever_its_name() {
    let (fleet, _ada, bram) = scene();
    let secret = Secret::KeyFile(fleet.dir.path().join("key"));
    let client = Client::open(&bram.home, secret).await.unwrap();
    let group = client.inspect(|device| device.groups().next().unwrap().id()).await.unwrap();
    for name in [&group.to_string(), "notify", "failures"] {
        assert_eq!(client.bookmark(name).await.unwrap(), 0);
        client.set_bookmark(name, 999).await.unwrap();
    }
    assert_ne!(client.preferences(group).await.unwrap().read, 999);
    for mark in [Mark::Notified, Mark::Failures] {
        assert_ne!(client.mark(mark).await.unwrap(), 999);
    }
}

/// Bug K18.
#[test]
fn a_message_that_a_pager_never_shows_is_kept() {
    let (fleet, ada, bram) = scene();
    let record =
        ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", "a secret"])[0]["record"].to_string();
    ada.ok(&["edit", "Quay", &record, "the secret"]);
    for args in [["read", "Quay", "--new"], ["search", "Quay", "secret"]] {
        let terminal = std::fs::File::open("/dev/ptmx").unwrap();
        let paged =
            String::from_utf8(bram.plain(&args).stdin(terminal).output().unwrap().stdout).unwrap();
        assert!(paged.contains("a disappearing message") && !paged.contains("secret"), "{paged}");
    }
    fleet.skip_to(0.1);
    assert_eq!(said(&bram.ok(&["read", "Quay", "--new"]))[0], "ada: a secret");
}

/// Bug K18. The pager may be on another machine.
#[test]
fn a_message_that_went_to_a_pipe_with_no_terminal_in_sight_leaves_a_gap() {
    let (fleet, ada, bram) = scene();
    ada.ok(&["send", &ada.id("Quay"), "--disappear=1h", "a secret"]);
    bram.plain(&["read", "Quay", "--new"]).output().unwrap();
    fleet.skip_to(0.1);
    let entries = bram.ok(&["read", "Quay", "--all"]);
    assert!(said(&entries).is_empty() && entries.iter().any(|it| it["kind"] == "gap"));
}

/// Bug K23.
#[test]
fn a_message_with_no_room_to_say_whom_it_mentions_is_settled_by_its_reader() {
    let (fleet, ada, bram) = scene();
    Member::enrol(&fleet, "bram de vries", 0);
    bram.ok(&["add", "Quay", "bram de vries"]);
    ada.ok(&["status"]);
    // That leaves room for its headers, and none for a handle.
    let filler = "x".repeat(hawser_client::PAYLOAD_BYTES - 12 - "@bram de vries ".len());
    ada.ok(&["send", &ada.id("Quay"), "@bram de vries", &filler]);
    assert_eq!(bram.ok(&["search", "Quay", "--mentions"]).len(), 0);
}
