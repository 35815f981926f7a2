//! Direct conversations, from the command line.

use serde_json::json;

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};
use crate::rollback::copy_and_launch;

#[test]
fn two_people_who_write_at_once_have_one_conversation_until_one_leaves() {
    let fleet = Fleet::start(3, "");
    let [ada, bram, eve] = ["ada", "bram", "eve"].map(|person| Member::enrol(&fleet, person, 0));
    eve.ok(&["create", "@bram", "ada"]);
    ada.fails(&["read", "@bram"], 2, "no direct conversation");
    ada.fails(&["send", "@nobody", "hello"], 3, "nobody's handle");
    ada.fails(&["direct", "ada"], 3, "another person");
    std::thread::scope(|scope| {
        scope.spawn(|| ada.ok(&["send", "@Bram", "hello"]));
        bram.ok(&["send", "@ada", "hello"]);
    });
    for (member, other) in [(&ada, "@bram"), (&bram, "@ada")] {
        eventually("both", || (member.ok(&["search", other, "hello"]).len() == 2).then_some(()));
    }
    let [listed] = &bram.ok(&["groups"])[..] else { panic!("bram has several") };
    assert_eq!((&listed["name"], &listed["direct"]["state"]), (&json!("ada"), &json!("open")));
    ada.fails(&["add", "@bram", "eve"], 3, "two people only");
    ada.fails(&["rename", "@bram", "eve"], 3, "are fixed");

    bram.ok(&["leave", "@ada"]);
    bram.ok(&["send", "@ada", "again"]);
    ada.expect("@bram", &["bram: again"]);
    ada.sees(listed["group"].as_str().unwrap(), "status", "removed");
    ada.fails(&["send", listed["group"].as_str().unwrap(), "late"], 3, "hawser send @PERSON");

    ada.ok(&["accept", eve.ok(&["groups"])[0]["group"].as_str().unwrap()]);
    ada.fails(&["send", "@bram", "secret"], 2, "also a group's name");
}

#[test]
fn messages_wait_for_a_person_who_has_yet_to_enrol_although_no_command_stays_online() {
    let fleet = Fleet::start(3, "");
    let (ada, invitation) = (Member::enrol(&fleet, "ada", 0), fleet.invite(&["cleo"]).to_code());
    eventually("the place", || {
        (ada.ok(&["direct", "cleo"])[0]["direct"]["state"] == "awaiting_peer").then_some(())
    });
    ada.ok(&["send", "@cleo", "--no-wait", "welcome"]);
    let cleo = Member::at(&fleet, "cleo");
    cleo.ok(&["enrol", &invitation]);
    cleo.ok(&["send", "@ada", "--no-wait", "thanks"]);
    assert_eq!(cleo.ok(&["groups"])[0]["direct"]["state"], "awaiting_seat");
    eventually("the message", || (ada.ok(&["groups"])[0]["unsent"] == 0).then_some(()));
    cleo.expect("@ada", &["ada: welcome", "cleo: thanks"]);
}

#[test]
fn a_command_that_is_turned_down_neither_starts_a_conversation_nor_accepts_one() {
    let fleet = Fleet::start(1, "");
    let [ada, bram, sam] = ["ada", "bram", "sam"].map(|person| Member::enrol(&fleet, person, 0));
    sam.ok(&["send", "@ada", "hello"]);
    for person in ["@sam", "@bram"] {
        ada.fails(&["attach", person, "/dev/zero"], 2, "larger than");
    }
    assert_eq!((ada.ok(&["requests"]).len(), ada.ok(&["groups"]).len()), (1, 1));
    assert_eq!(bram.ok(&["groups"]).len(), 0);
}

#[test]
fn accept_from_takes_only_a_group_that_this_person_added_the_user_to() {
    let fleet = Fleet::start(1, "");
    let [ada, sam] = ["ada", "sam"].map(|person| Member::enrol(&fleet, person, 0));
    ada.ok(&["create", "canteen", "sam"]);
    sam.ok(&["create", "Stewards", "ada"]);
    ada.fails(&["accept", "Stewards", "--from", "bram"], 2, "that sam added you to");
    for _ in 0..2 {
        ada.ok(&["accept", "Stewards", "--from", "sam"]);
    }
    ada.fails(&["accept", "Stewards", "--from", "bram"], 2, "cannot tell who added you");
}

#[test]
fn a_block_and_a_leave_say_so_if_only_another_device_can_end_the_conversation() {
    let fleet = Fleet::start(1, "");
    let [ada, bram, cleo] = ["ada", "bram", "cleo"].map(|it| Member::enrol(&fleet, it, 0));
    for person in ["@bram", "@cleo"] {
        ada.ok(&["send", person, "hello"]);
    }
    let laptop = Member::at(&fleet, "laptop");
    laptop.ok(&["enrol", &fleet.invite(&["ada"]).to_code()]);
    assert_eq!(laptop.ok(&["block", "bram"])[0]["direct_open"], true);
    laptop.ok(&["direct", "cleo"]);
    laptop.fails(&["leave", "@cleo", "--timeout", "2s"], 4, "Do not repeat it");
    assert_eq!(ada.ok(&["block", "bram"])[0]["direct_open"], false);
    for member in [&bram, &cleo] {
        eventually("the end", || {
            ada.ok(&["status"]);
            (member.ok(&["groups"])[0]["direct"]["state"] == "ended").then_some(())
        });
    }
    eventually("the leave", || (laptop.ok(&["status"])[0]["queued"] == 0).then_some(()));
}

#[test]
fn a_short_timeout_queues_a_message_to_somebody_whom_the_device_knows() {
    let mut fleet = Fleet::start(1, "");
    let [ada, _] = ["ada", "bram"].map(|person| Member::enrol(&fleet, person, 0));
    ada.ok(&["send", "@bram", "hello"]);
    fleet.end(0, "KILL");
    ada.fails(&["send", "@bram", "--timeout", "1s", "berth 4"], 4, "Do not repeat it");
}

/// Bugs RR1 and KA3. One image is put back twice, and each time the last conversation is lost.
#[test]
fn a_conversation_that_a_rollback_has_lost_never_begins_again_under_its_id() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|person| Member::enrol(&fleet, person, 0));
    copy_and_launch(&mut fleet, &[0], "data", "backup");
    fleet.await_ready(0);
    let mut groups = vec![ada.ok(&["send", "@bram", "lost"])[0]["group"].clone()];
    for (writer, reader, [to, from]) in
        [(&bram, &ada, ["ada", "bram"]), (&ada, &bram, ["bram", "ada"])]
    {
        copy_and_launch(&mut fleet, &[0], "backup", "data");
        fleet.await_ready(0);
        let group = writer.ok(&["send", &format!("@{to}"), "are you there"])[0]["group"].clone();
        assert!(!groups.contains(&group));
        reader.expect(text(&group), &[format!("{from}: are you there")]);
        assert_eq!(reader.ok(&["send", &format!("@{from}"), "yes"])[0]["group"], group);
        groups.push(group);
    }
}
