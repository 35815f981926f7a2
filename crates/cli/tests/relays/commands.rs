//! The command line from end to end, when nothing is killed.

use std::fs;
use std::io::Write;
use std::process::Command;

use serde_json::json;

use crate::fleet::{Fleet, HAWSER, eventually};
use crate::member::{Member, said, text};

#[test]
fn a_group_lives_out_its_life_on_one_relay() {
    let fleet = Fleet::start(1, "");
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["send", "quay", "before", "chidi"]);
    bram.ok(&["add", &bram.id("Quay"), "chidi"]);
    chidi.ok(&["send", &chidi.id("Quay"), "ahoy"]);
    assert_eq!(ada.ok(&["groups"])[0]["unread"], 1);
    bram.expect("Quay", &["ada: before chidi", "chidi: ahoy"]);
    chidi.expect("Quay", &["chidi: ahoy"]);
    assert_eq!(said(&bram.ok(&["read", "Quay", "--new"])), [""; 0]);

    bram.fails(&["remove", &bram.id("Quay"), "chidi"], 3, "only admins");
    assert_eq!(bram.ok(&["requests"]).len(), 1);
    bram.ok(&["accept", "Quay", "--from=ada"]);
    ada.fails(&["remove", "Quay", "chid"], 2, r#"has no \"chid\""#);
    ada.fails(&["add", "Quay", "nobody"], 3, "nobody");
    ada.fails(&["policy", "Quay", "--demote=ada"], 2, "no admin");
    ada.ok(&["policy", "Quay", "--post=admins", "--promote=bram"]);
    chidi.fails(&["send", "Quay", "may I?"], 3, "only admins may post");
    bram.sees("Quay", "epoch", 3);
    bram.ok(&["rename", "Quay", "Notices"]);
    chidi.sees("Notices", "name", "Notices");

    // Nobody else is online, so the next to send must commit this first.
    chidi.ok(&["leave", "Notices"]);
    bram.ok(&["send", "Notices", "after chidi"]);
    chidi.sees("Notices", "status", "removed");
    chidi.expect("Notices", &["chidi: ahoy"]);
    chidi.fails(&["send", "Notices", "hello?"], 3, "no longer in the group");
    ada.ok(&["add", "Notices", "chidi"]);
    ada.ok(&["send", "Notices", "welcome back"]);
    chidi.expect("Notices", &["chidi: ahoy", "ada: welcome back"]);

    let theirs = chidi.ok(&["verify", "Notices"]).remove(0);
    let (epoch, code) = (theirs["epoch"].as_u64().unwrap(), text(&theirs["code"]));
    ada.ok(&["rotate", "Notices"]);
    ada.ok(&["verify", "Notices", &format!("--epoch={epoch}"), "--against", code]);
    ada.fails(
        &["verify", "Notices", &format!("--epoch={}", epoch + 1), "--against", code],
        7,
        "DIFFER",
    );

    for file in fs::read_dir(&ada.home).unwrap() {
        let bytes = String::from_utf8_lossy(&fs::read(file.unwrap().path()).unwrap()).into_owned();
        assert!(!["welcome back", "Notices", "chidi"].iter().any(|words| bytes.contains(words)));
    }
}

#[test]
fn a_muted_group_tells_only_of_mentions_and_nothing_is_told_that_was_read_or_taken_back() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["create", "Canteen", "bram"]);
    ada.ok(&["send", "Quay", "read already"]);
    bram.expect("Quay", &["ada: read already"]);
    bram.ok(&["mute", "Canteen"]);
    bram.ok(&["send", &bram.id("Quay"), "his own"]);
    let oops = ada.ok(&["send", "Quay", "oops"])[0]["record"].to_string();
    ada.ok(&["react", "Quay", &oops, "👍"]);
    ada.ok(&["delete", "Quay", &oops]);
    ada.ok(&["send", "Canteen", "soup"]);
    bram.ok(&["status"]);

    let told = bram.spawn(&["notify"]);
    let hear = |group, words, expected: &str| {
        ada.ok(&["send", group, words]);
        let alert = told.next();
        assert_eq!([text(&alert["name"]), text(&alert["text"])], [group, expected]);
    };
    hear("Canteen", "soup, @bram", "soup, @bram");
    bram.ok(&["unmute", "Canteen"]);
    hear("Canteen", "pie", "pie");
    ada.ok(&["disappear", "Quay", "1h"]);
    hear("Quay", "the code is 7291", "A disappearing message");
    bram.ok(&["mute", "Quay"]);
    let standing = |it: &serde_json::Value| json!([it["unread"], it["mentioned"], it["muted"]]);
    let groups: Vec<_> = bram.ok(&["groups"]).iter().map(standing).collect();
    assert_eq!(groups, [json!([3, true, false]), json!([1, false, true])]);

    let shift = ada.ok(&["send", "Quay", "shift at 6"])[0]["record"].to_string();
    hear("Canteen", "tea", "tea");
    ada.ok(&["edit", "Quay", &shift, "shift at 6, @bram"]);
    let alert = told.next();
    assert_eq!(json!([alert["text"], alert["mention"]]), json!(["A disappearing message", true]));
    ada.ok(&["edit", "Quay", &shift, "shift at 7, @bram"]);
    hear("Canteen", "cake", "cake");
}

#[test]
fn a_message_that_disappears_unread_is_shown_as_a_gap() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    let sent = ada.ok(&["send", "Quay", "--disappear=1s", "the code is 7291"]).remove(0);
    bram.ok(&["status"]);
    fleet.skip_to(30.01);
    eventually("the erasure", || (bram.ok(&["groups"])[0]["unread"] == 0).then_some(()));
    let gaps = |member: &Member| {
        let entries = member.ok(&["read", "Quay", "--all"]);
        assert!(!json!(entries).to_string().contains("code is"));
        Vec::from_iter(
            entries.iter().filter(|it| it["kind"] == "gap").map(|it| it["record"].clone()),
        )
    };
    assert_eq!(gaps(&bram), [sent["record"].clone()]);
    assert_eq!(gaps(&bram), [sent["record"].clone()], "it stays once it has been read");
    assert!(gaps(&ada).is_empty());
}

#[test]
fn a_message_that_was_read_is_not_said_to_have_disappeared_unread() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["status"]);
    let reader = bram.spawn(&["read", "Quay", "--all", "--follow"]);
    reader.next();
    ada.ok(&["send", "Quay", "--disappear=1s", "the code is 7291"]);
    // The read mark has passed the first of these by the time that the second is shown.
    for words in ["one", "two"] {
        ada.ok(&["send", "Quay", words]);
        while reader.next()["text"] != words {}
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    let entries = json!(bram.ok(&["read", "Quay", "--all"])).to_string();
    assert!(!entries.contains("code is") && !entries.contains("before it was read"), "{entries}");
}

#[test]
fn a_name_that_fits_two_groups_picks_neither() {
    let fleet = Fleet::start(1, "");
    let [ada, mallory] = ["ada", "mallory"].map(|name| Member::enrol(&fleet, name, 0));
    let real = ada.ok(&["create", "Payroll"]).remove(0);
    mallory.ok(&["create", "payroll", "ada"]);
    assert_eq!(ada.ok(&["groups"]).len(), 2);
    ada.fails(&["send", "Payroll", "private"], 2, text(&real["group"]));
    ada.ok(&["send", &text(&real["group"])[..12], "private"]);
    ada.expect(text(&real["group"]), &["ada: private"]);
}

#[test]
fn enrolling_says_what_is_wrong_and_can_be_tried_again() {
    let mut fleet = Fleet::start(1, "");
    let [ada, thief] = ["ada", "thief"].map(|name| Member::at(&fleet, name));
    let code = fleet.invite(&["ada"]).to_code();
    fleet.end(0, "TERM");
    ada.fails(&["groups"], 6, "hawser enrol");
    ada.fails(&["enrol", &code[..40]], 2, "not a whole invitation");
    ada.fails(&["enrol", &code, "--timeout=2s"], 5, "the same code");
    fleet.launch(0);
    ada.ok(&["enrol", &code]);
    thief.fails(&["enrol", &code], 3, "new invitation");
    let other = fleet.invite(&["bram"]).to_code();
    ada.fails(&["enrol", &other], 6, "--home");

    let status = |args: &[&str], words| {
        thief.command(args).env("HAWSER_PASSPHRASE", words).output().unwrap().status.code()
    };
    let link = format!("https://chat.example/#{other}");
    // Bug XU2.
    assert_eq!(status(&["enrol", &link, "--passphrase"], "bol\tlard"), Some(2));
    assert_eq!(status(&["enrol", &link, "--passphrase"], "bollard\r"), Some(0));
    assert_eq!(status(&["status"], "capstan"), Some(6));
    assert_eq!(status(&["status"], "bollard"), Some(0));
    assert_eq!(
        ada.ok(&["people"]).iter().map(|it| text(&it["person"])).collect::<Vec<_>>(),
        ["ada", "bram"]
    );
}

#[test]
fn a_linked_device_joins_its_owners_groups_until_it_is_revoked() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["policy", "Quay", "--add=admins"]);
    let (linking, tablet) = (bram.spawn(&["devices", "link"]), Member::at(&fleet, "tablet"));
    let invitation = linking.next();
    let enrolled = tablet.ok(&["enrol", text(&invitation["code"])]).remove(0);
    linking.succeeds();
    tablet.ok(&["send", &tablet.id("Quay"), "from the tablet"]);
    assert_eq!(bram.ok(&["devices"]).len(), 2);

    ada.fails(&["devices", "revoke", text(&enrolled["device"])], 2, "not one of your");
    let following = tablet.spawn(&["read", "Quay", "--follow", "--all"]);
    assert_eq!(following.next_messages(1), ["bram: from the tablet"]);
    bram.ok(&["devices", "revoke", text(&enrolled["device"])]);
    let mut following = following;
    assert_eq!(eventually("the end", || following.child.try_wait().unwrap()).code(), Some(3));
    ada.sees("Quay", "devices", 2);
    ada.ok(&["send", "Quay", "after the loss"]);
    bram.expect("Quay", &["bram: from the tablet", "ada: after the loss"]);
    tablet.fails(&["status"], 3, "turned this device away");
    tablet.expect("Quay", &["bram: from the tablet"]);
}

#[test]
fn a_message_that_follows_a_refused_one_is_reported_as_saved() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.sees("Quay", "devices", 2);
    ada.ok(&["policy", "Quay", "--post=admins"]);
    bram.fails(&["send", &bram.id("Quay"), "--once=key", "one"], 3, "only admins may post");
    assert_eq!(bram.ok(&["requests"]).len(), 1);
    bram.ok(&["accept", "Quay", "--from=ada"]);
    ada.ok(&["policy", "Quay", "--post=anyone"]);
    bram.sees("Quay", "epoch", 3);

    let mut repeat = bram.spawn(&["send", "Quay", "--once=key"]);
    writeln!(repeat.child.stdin.take().unwrap(), "one\ntwo").unwrap();
    assert!(text(&repeat.next()["refused"]).contains("only admins may post"));
    assert!(repeat.next()["record"].is_u64());
    assert_eq!(repeat.child.wait().unwrap().code(), Some(3));
    ada.expect("Quay", &["bram: two"]);
}

#[test]
fn many_processes_share_one_device() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    let followers = [0; 2].map(|_| ada.spawn(&["read", "Quay", "--follow", "--all"]));
    let mut senders = [&ada, &ada, &ada, &bram].map(|it| it.spawn(&["send", &it.id("Quay")]));
    for number in 0..25 {
        for (index, sender) in senders.iter_mut().enumerate() {
            writeln!(sender.child.stdin.as_mut().unwrap(), "{index}/{number}").unwrap();
        }
        if number % 8 == 0 {
            assert_eq!(ada.ok(&["rotate", "Quay"])[0]["changed"], json!(true));
        }
    }
    senders.into_iter().for_each(|sender| sender.succeeds());

    let heard = followers[0].next_messages(100);
    assert_eq!(followers[1].next_messages(100), heard);
    for member in [&ada, &bram] {
        member.expect("Quay", &heard);
    }
    for index in 0..4 {
        let numbers = heard.iter().filter_map(|line| line.split_once(&format!(" {index}/")));
        assert!(numbers.map(|(_, number)| number.parse::<u32>().unwrap()).eq(0..25));
    }
}

#[test]
fn the_demo_passes_its_own_checks() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/demo");
    let output = Command::new(script).arg(HAWSER).env("ONCE", "1").output().unwrap();
    let shown = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && shown[0].contains("codes match"), "{}", shown.concat());
}

#[test]
fn someone_who_leaves_on_one_of_two_devices_is_not_shown_as_gone() {
    let fleet = Fleet::start(1, "");
    let [ada, rui] = ["ada", "rui"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "rui"]);
    let (tablet, code) = (Member::at(&fleet, "tablet"), rui.ok(&["devices", "link", "--no-wait"]));
    let enrolled = tablet.ok(&["enrol", text(&code[0]["code"]), "--region=r0"]);
    rui.ok(&["devices", "share", text(&enrolled[0]["device"])]);
    let shown_after_leaving = |member: &Member| {
        member.ok(&["leave", "Quay"]);
        ada.ok(&["send", "Quay", "who is left?"]);
        String::from_utf8(ada.plain(&["read", "Quay"]).output().unwrap().stdout).unwrap()
    };
    let shown = shown_after_leaving(&rui);
    assert!(shown.contains("still here: rui") && !shown.contains("Left"), "{shown}");
    assert_eq!(shown.matches("Added by ada: rui").count(), 1, "{shown}");
    assert!(shown_after_leaving(&tablet).contains("Left: rui"));
}

#[test]
fn every_command_warns_that_a_paused_request_is_read_late() {
    let fleet = Fleet::start(1, "");
    let [office, hand] = ["office", "hand"].map(|name| Member::enrol(&fleet, name, 0));
    let is_warned = || {
        let said = hand.command(&["status"]).output().unwrap().stderr;
        String::from_utf8(said).unwrap().contains("is fetched only when it is 15 days old")
    };
    (0..8).for_each(|gang| drop(office.ok(&["create", &format!("gang {gang}"), "hand"])));
    eventually("eight requests", || (hand.ok(&["requests"]).len() == 8).then_some(()));
    assert!(!is_warned());
    let ninth = office.ok(&["create", "gang 8", "hand"]).remove(0);
    eventually("the warning", || is_warned().then_some(()));
    hand.ok(&["accept", text(&ninth["group"])]);
    assert!(!is_warned());
}

#[test]
fn a_repeated_send_has_its_line_although_the_message_has_disappeared() {
    let fleet = Fleet::start(1, "");
    let ada = Member::enrol(&fleet, "ada", 0);
    ada.ok(&["create", "Quay"]);
    let send = ["send", "Quay", "--once=code", "--disappear=1s", "the code is 7291"];
    let first = ada.ok(&send);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!json!(ada.timeline("Quay")).to_string().contains("code is"));
    assert_eq!(ada.ok(&send), first);
}

#[test]
fn a_group_in_which_anyone_may_remove_keeps_its_name_its_rules_and_an_admin() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    ada.fails(&["rename", "Quay", " \u{200b} "], 3, "cannot be blank");
    ada.ok(&["policy", "Quay", "--remove=anyone", "--post=admins"]);
    bram.fails(&["remove", &bram.id("Quay"), "ada"], 3, "only admins may remove an admin");
    assert_eq!(bram.ok(&["requests"]).len(), 1);
    bram.ok(&["accept", "Quay", "--from=ada"]);

    ada.ok(&["devices", "revoke-this"]);
    for command in [&["remove", "Quay", "bram"][..], &["create", "Pier"], &["name", "Ada"]] {
        ada.fails(command, 3, "revoked");
    }
    bram.ok(&["send", "Quay", "I am in charge"]);
    let policy = bram.ok(&["policy", "Quay"]).remove(0);
    assert_eq!(
        [&policy["admins"][0], &policy["remove"], &policy["post"]],
        ["bram", "anyone", "admins"]
    );
}

/// Bug VC4.
#[test]
fn a_running_send_takes_up_a_new_lifetime() {
    use std::io::Write;
    use std::process::Stdio;

    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    ada.ok(&["create", "Quay", "bram"]);
    let mut send = ada.command(&["send", "Quay"]);
    let mut send = send.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    writeln!(send.stdin.as_ref().unwrap(), "before").unwrap();
    bram.expect("Quay", &["ada: before"]);
    ada.ok(&["disappear", "Quay", "1h"]);
    writeln!(send.stdin.take().unwrap(), "after").unwrap();
    assert!(send.wait().unwrap().success());
    assert!(bram.timeline("Quay").iter().any(|it| it["lifetime_s"] == 3600));
}

/// Bug VC3.
#[test]
fn many_lines_keep_their_order_across_a_removal_and_an_addition() {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|it| Member::enrol(&fleet, it, 0));
    let made = ada.ok(&["create", "Quay", "bram"]).remove(0);
    bram.ok(&["accept", "Quay"]);
    ada.ok(&["remove", "Quay", "bram"]);
    ada.ok(&["add", "Quay", "bram"]);
    let input = bram.home.with_extension("txt");
    std::fs::write(&input, String::from_iter((0..1000).map(|it| format!("{it}\n")))).unwrap();
    for _ in 0..2 {
        let mut send = bram.command(&["send", made["group"].as_str().unwrap(), "--once=key"]);
        assert!(
            send.stdin(std::fs::File::open(&input).unwrap()).output().unwrap().status.success()
        );
    }
    ada.expect("Quay", &Vec::from_iter((0..1000).map(|it| format!("bram: {it}"))));
}
