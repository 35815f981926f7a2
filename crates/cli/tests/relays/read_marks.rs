//! A person's devices share what she has read, but never what none of them has shown.

use hawser_client::native::{Client, Preference, Secret};
use serde_json::Value;

use crate::earlier::link;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said};

/// Ana has read all of her group with Ben.
fn scene() -> (Fleet, Member, Member) {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ana, ben] = ["ana", "ben"].map(|name| Member::enrol(&fleet, name, 0));
    ana.ok(&["create", "Quay", "ben"]);
    ben.ok(&["accept", &ana.id("Quay")]);
    ana.ok(&["read", "Quay", "--new"]);
    (fleet, ana, ben)
}

fn news(member: &Member) -> Vec<String> {
    said(&member.ok(&["read", "Quay", "--new"]))
}

fn listed(member: &Member, key: &str) -> Value {
    member.ok(&["groups"])[0][key].clone()
}

/// Waits until one has heard all that the other has told it so far, by a mute that follows that.
fn hear(listener: &Member, teller: &Member) {
    let muted = listed(teller, "muted") == false;
    teller.ok(&[if muted { "mute" } else { "unmute" }, "Quay"]);
    eventually("the mute", || {
        teller.ok(&["status"]);
        (listed(listener, "muted") == muted).then_some(())
    });
}

/// Bugs XD1 and XD3.
#[test]
fn what_a_new_device_never_had_stays_unread_on_the_old_one() {
    let (fleet, ana, ben) = scene();
    ben.ok(&["send", "Quay", "--disappear=1h", "@ana gate code"]);
    let laptop = link(&fleet, &ana, "laptop");
    ben.ok(&["send", "Quay", "morning"]);
    assert_eq!(news(&laptop), ["ben: morning"]);
    hear(&ana, &laptop);
    assert_eq!(listed(&ana, "mentioned"), true);
    assert_eq!(news(&ana), ["ben: @ana gate code", "ben: morning"]);

    ben.ok(&["send", "Quay", "later"]);
    assert_eq!(news(&laptop), ["ben: later"]);
    hear(&ana, &laptop);
    assert_eq!(news(&ana), [""; 0]);
}

/// Bug XD3.
#[test]
fn what_was_written_between_a_devices_seats_stays_unread_on_the_other() {
    let (fleet, ana, ben) = scene();
    let laptop = link(&fleet, &ana, "laptop");
    let device = laptop.ok(&["status"])[0]["device"].as_str().unwrap().to_owned();
    let _carrier = ben.spawn(&["notify"]);
    laptop.ok(&["leave", "Quay"]);
    ana.sees("Quay", "devices", 2);
    ben.ok(&["send", "Quay", "--disappear=1h", "meanwhile"]);
    ana.ok(&["devices", "share", &device]);
    ben.ok(&["send", "Quay", "later"]);
    assert_eq!(news(&laptop), ["ben: later"]);
    hear(&ana, &laptop);
    assert_eq!(news(&ana), ["ben: meanwhile", "ben: later"]);
}

/// Bug XR1.
#[tokio::test]
async fn a_lifetime_starts_only_on_the_device_that_shows_the_message() {
    let (fleet, ana, ben) = scene();
    let laptop = link(&fleet, &ana, "laptop");
    let record = ben.ok(&["send", "Quay", "--disappear=1h", "gate code"])[0]["record"].clone();
    assert_eq!(news(&laptop), ["ben: gate code"]);
    hear(&ana, &laptop);
    ben.ok(&["send", "Quay", "for the terminal"]);
    assert_eq!(news(&ana), ["ben: for the terminal"]);

    ben.ok(&["send", "Quay", "for a program"]);
    ana.ok(&["status"]);
    let client =
        Client::open(&ana.home, Secret::KeyFile(fleet.dir.path().join("key"))).await.unwrap();
    let group = ana.id("Quay").parse().unwrap();
    let find = async || client.message(group, record.as_u64().unwrap()).await.unwrap().unwrap();
    client.set_preference(group, Preference::Read(u64::MAX)).await.unwrap();
    assert!(find().await.said().unwrap().is_unshown());
    client.set_preference(group, Preference::Read(find().await.position)).await.unwrap();
    assert!(!find().await.said().unwrap().is_unshown());
    client.close().await;
}

/// Bug XD14.
#[test]
fn an_unmute_that_changes_nothing_here_wins_over_an_earlier_mute_elsewhere() {
    let (fleet, ana, _ben) = scene();
    let laptop = link(&fleet, &ana, "laptop");
    laptop.ok(&["status"]);
    ana.ok(&["mute", "Quay"]);
    ana.ok(&["status"]);
    fleet.signal(0, "STOP");
    laptop.ok(&["unmute", &ana.id("Quay"), "--timeout=1ms"]);
    fleet.signal(0, "CONT");
    eventually("the unmute", || {
        laptop.ok(&["status"]);
        (listed(&ana, "muted") == false).then_some(())
    });
    assert_eq!(listed(&laptop, "muted"), false);
}
