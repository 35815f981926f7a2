//! Direct conversations, from the command line.

use serde_json::json;

use crate::fleet::{Fleet, eventually};
use crate::member::Member;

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
