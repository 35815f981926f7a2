//! Settings, keys and readers hold across a conversation's groups, and messages' numbers do not.

use std::io::Write;
use std::process::Stdio;

use hawser_client::native::{Client, Preference, Secret};
use hawser_protocol::wire::Payload;
use serde_json::{Value, json};

use crate::backups::lose_and_restore;
use crate::earlier::link;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

/// Ana and Ben are contacts, and she has read their direct conversation.
fn scene() -> (Fleet, Member, Member) {
    let fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|name| Member::enrol(&fleet, name, 0));
    ana.ok(&["create", "Quay", "ben"]);
    ben.ok(&["accept", &ana.id("Quay")]);
    ana.ok(&["send", "@ben", "hello"]);
    ben.expect("@ana", &["ana: hello"]);
    ana.ok(&["read", "@ben", "--new"]);
    (fleet, ana, ben)
}

/// Ben ends their conversation, and begins the next with these words.
fn begin_again(ben: &Member, words: &str) {
    ben.ok(&["leave", "@ana"]);
    ben.ok(&["send", "@ana", words]);
}

fn directs(member: &Member) -> Vec<Value> {
    member.ok(&["groups"]).into_iter().filter(|it| !it["direct"].is_null()).collect()
}

fn lifetime_of(reader: &Member, group: &str, words: &str) -> Value {
    let find = || reader.timeline(group).into_iter().find(|it| it["text"] == words);
    eventually(words, find)["lifetime_s"].clone()
}

/// Bug XD6.
#[test]
fn the_other_person_cannot_end_a_lifetime_or_a_mute_on_any_of_her_devices() {
    let (fleet, ana, ben) = scene();
    ana.ok(&["disappear", "@ben", "1h"]);
    ana.ok(&["mute", "@ben"]);
    begin_again(&ben, "the code?");
    ana.expect("@ben", &["ben: the code?"]);
    ana.ok(&["send", "@ben", "7291"]);
    assert_eq!(lifetime_of(&ben, "@ana", "7291"), 3600);
    assert!(directs(&ana).iter().all(|it| it["muted"] == true));

    // This one never knew the group in which she muted it.
    let laptop = link(&fleet, &ana, "laptop");
    eventually("the mute", || directs(&laptop).pop().filter(|it| it["muted"] == true));
    laptop.ok(&["unmute", "@ben"]);
    eventually("the unmute", || {
        laptop.ok(&["status"]);
        directs(&ana).iter().all(|it| it["muted"] == false).then_some(())
    });
    ana.ok(&["disappear", "@ben", "0"]);
    begin_again(&ben, "and now?");
    ana.ok(&["send", "@ben", "for good"]);
    assert_eq!(lifetime_of(&ben, "@ana", "for good"), Value::Null);
}

#[tokio::test]
async fn a_programs_text_has_the_lifetime_that_is_set() {
    let (fleet, ana, ben) = scene();
    let client =
        Client::open(&ana.home, Secret::KeyFile(fleet.dir.path().join("key"))).await.unwrap();
    let group = ana.id("Quay").parse().unwrap();
    client.set_preference(group, Preference::LifetimeS(3600)).await.unwrap();
    client.outcome(client.send(group, &Payload::text("7291")).await.unwrap()).await.unwrap();
    client.close().await;
    assert_eq!(lifetime_of(&ben, "Quay", "7291"), 3600);
    ana.ok(&["send", "Quay", "--disappear=0", "for good"]);
    assert_eq!(lifetime_of(&ben, "Quay", "for good"), Value::Null);
}

/// Bug XR3.
#[test]
fn a_key_delivers_once_however_often_the_conversation_ends() {
    let (_fleet, ana, ben) = scene();
    let send = |lines: &str| {
        let mut command = ana.command(&["send", "@ben", "--once=order"]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
        assert!(child.wait().unwrap().success());
    };
    let first = ana.ok(&["send", "@ben", "--once=order", "pay 100"]);
    ben.ok(&["leave", "@ana"]);
    for _ in 0..2 {
        assert_eq!(ana.ok(&["send", "@ben", "--once=order", "pay 100"]), first);
        assert_eq!(directs(&ana).len(), 1, "a repeat starts no conversation");
    }
    ana.fails(&["send", "@ben", "--once=order", "pay 200"], 3, "its key has been used");
    send("pay 100\nthanks\n");
    ben.expect("@ana", &["ana: thanks"]);
    begin_again(&ben, "again");
    send("pay 100\nthanks\n");
    let all = said(&ben.ok(&["read", "@ana", "--after=0"]));
    assert_eq!(all, ["ana: hello", "ana: pay 100", "ana: thanks", "ben: again"]);
}

#[test]
fn a_keyed_message_that_the_ending_failed_is_sent_by_its_repeat() {
    let (_fleet, ana, ben) = scene();
    ben.ok(&["leave", "@ana"]);
    ana.ok(&["send", "@ben", "--once=order", "--no-wait", "pay 100"]);
    eventually("the failure", || directs(&ana).pop().filter(|it| it["unsent"] == 0));
    ana.ok(&["send", "@ben", "--once=order", "pay 100"]);
    assert_eq!(said(&ben.ok(&["read", "@ana", "--after=0"])), ["ana: hello", "ana: pay 100"]);
}

/// Bug XR7.
#[test]
fn a_reader_of_a_person_skips_no_generation() {
    let (_fleet, ana, ben) = scene();
    let after = format!("--after={}", ana.timeline("@ben").pop().unwrap()["position"]);
    ben.ok(&["send", "@ana", "one"]);
    begin_again(&ben, "two");
    let latest = ana.command(&["read", "@ben"]).output().unwrap();
    assert!(
        String::from_utf8_lossy(&latest.stderr).contains("leaves out 1 earlier unread message")
    );
    assert_eq!(said(&ana.ok(&["read", "@ben", "--new"])), ["ben: one"]);
    assert_eq!(said(&ana.ok(&["read", "@ben", "--new"])), [""; 0]);
    let mut resumed = said(&ana.ok(&["read", "@ben", &after]));
    resumed.sort();
    assert_eq!(resumed, ["ben: one", "ben: two"]);

    let follower = ana.spawn(&["read", "@ben", "--new", "--follow"]);
    ben.ok(&["send", "@ana", "three"]);
    assert_eq!(follower.next_messages(1), ["ben: three"]);
    begin_again(&ben, "four");
    assert_eq!(follower.next_messages(1), ["ben: four"]);
}

/// Bug RP1.
#[test]
fn a_number_that_two_generations_have_picks_neither() {
    let (_fleet, ana, ben) = scene();
    let old = Vec::from_iter((0..6).map(|_| ana.ok(&["send", "@ben", "old"]).remove(0))).remove(5);
    begin_again(&ben, "again");
    let new = Vec::from_iter((0..12).map(|_| ana.ok(&["send", "@ben", "new"]).remove(0)));
    assert!(new.iter().any(|it| it["record"] == old["record"]));
    let (number, id) = (old["record"].to_string(), text(&new[0]["group"]));
    for name in ["@ben", &id[..8]] {
        ana.fails(&["delete", name, &number], 2, id);
    }
    ana.fails(&["edit", "@ben", &number, "other words"], 2, text(&old["group"]));
    ana.fails(&["react", "@ben", &number, "+"], 2, id);
    ana.fails(&["send", "@ben", "--reply-to", &number, "yes"], 2, id);
    let kept = || ben.ok(&["search", "@ana", "new"]).len();
    assert_eq!(kept(), 12);
    ana.ok(&["delete", id, &number]);
    ana.ok(&["delete", "@ben", &new[11]["record"].to_string()]);
    assert_eq!(kept(), 10);
}

/// Bug YB2.
#[test]
fn a_restarted_group_keeps_its_settings_keys_and_readers() {
    let (mut fleet, ana, ben) = scene();
    ana.ok(&["disappear", "Quay", "1h"]);
    ana.ok(&["mute", "Quay"]);
    let first = ana.ok(&["send", "Quay", "--once=order", "--disappear=0", "pay 100"]);
    ana.ok(&["read", "Quay", "--new"]);
    ben.ok(&["send", "Quay", "before"]);
    ana.ok(&["status"]);
    fleet.admin(&["backup", "people"]);
    for words in ["second", "third"] {
        lose_and_restore(&mut fleet, "people");
        ben.ok(&["status"]);
        ana.ok(&["restart", "Quay"]);
        ben.ok(&["send", "Quay", words]);
        ana.ok(&["status"]);
    }
    assert_eq!(ana.ok(&["send", "Quay", "--once=order", "pay 100"]), first);
    assert_eq!(
        said(&ana.ok(&["read", "Quay", "--new"])),
        ["ben: before", "ben: second", "ben: third"]
    );
    ana.fails(&["delete", "Quay", &first[0]["record"].to_string()], 2, "Use an id");
    ana.ok(&["send", "Quay", "7291"]);
    assert_eq!(lifetime_of(&ben, "Quay", "7291"), 3600);
    let quays = ana.ok(&["groups"]).into_iter().filter(|it| it["name"] == "Quay");
    assert_eq!(
        json!(Vec::from_iter(quays.map(|it| it["muted"].clone()))),
        json!([true, true, true])
    );
}

/// Bug YB5.
#[test]
fn a_device_that_hears_of_a_restart_late_does_not_undo_an_unmute() {
    let (mut fleet, ana, ben) = scene();
    let laptop = link(&fleet, &ben, "laptop");
    let is_muted = |member: &Member, group: &str| {
        ben.ok(&["status"]);
        Some(member.ok(&["groups"]).iter().find(|it| it["group"] == group)?["muted"] == true)
    };
    ben.ok(&["mute", "Quay"]);
    eventually("the mute", || is_muted(&laptop, &ana.id("Quay")).filter(|it| *it));
    ana.ok(&["status"]);
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["status"]);
    let new = text(&ana.ok(&["restart", "Quay"])[0]["group"]).to_owned();
    assert_eq!(is_muted(&ben, &new), Some(true));
    ben.ok(&["unmute", &new]);
    eventually("the unmute", || is_muted(&laptop, &new).filter(|it| !it));
    assert_eq!(is_muted(&ben, &new), Some(false));
}

/// Bug ZC4.
#[test]
fn a_reply_that_is_resumed_in_the_next_group_is_refused() {
    let (_fleet, ana, ben) = scene();
    let number = ben.ok(&["send", "@ana", "Shall I bring cake?"])[0]["record"].to_string();
    let reply = |lines: &str| {
        let mut command = ana.command(&["send", "@ben", "--once=reply", "--reply-to", &number]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(lines.as_bytes()).unwrap();
        child.wait().unwrap().code()
    };
    ana.ok(&["status"]);
    assert_eq!(reply("yes\n"), Some(0));
    ben.ok(&["leave", "@ana"]);
    ben.ok(&["send", "@ana", "Shall I cancel the shift?"]);
    ana.ok(&["status"]);
    assert_eq!(reply("yes\nplease do\n"), Some(2));
    assert_eq!(ben.ok(&["search", "@ana", "please"]).len(), 0);
}
