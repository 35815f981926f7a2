//! Whoever has enrolled is seated before the next message, by a member who only runs short commands.

use serde_json::{Value, json};

use crate::fleet::Fleet;
use crate::member::Member;

fn create(founder: &Member, name: &str, people: &[&str]) -> String {
    let made = founder.ok(&[&["create", name], people].concat());
    made[0]["group"].as_str().unwrap().to_owned()
}

fn awaited(member: &Member) -> Value {
    member.ok(&["status"])[0]["awaited_groups"].take()
}

/// Bugs WF1 and WF5.
#[test]
fn a_notice_reaches_those_who_enrolled_or_recovered_while_its_sender_was_away() {
    let fleet = Fleet::start(3, "");
    let [clerk, _lost] = ["clerk", "ada"].map(|person| Member::enrol(&fleet, person, 0));
    let code = String::from_utf8(fleet.hawser(&["invite", "ada", "--recovery"]).stdout).unwrap();
    let invitation = fleet.invite(&["bram"]).to_code();
    let group = create(&clerk, "Safety", &["ada", "bram"]);

    let [ada, bram] = ["new", "bram"].map(|home| Member::at(&fleet, home));
    ada.ok(&["enrol", code.trim()]);
    assert_eq!(awaited(&ada), json!([{ "group": group, "adder": null }]));
    bram.ok(&["enrol", &invitation]);
    clerk.ok(&["send", &group, "Crane 4 is unsafe"]);
    for member in [ada, bram] {
        member.expect(&group, &["clerk: Crane 4 is unsafe"]);
        assert_eq!(awaited(&member), json!([]));
    }
}

#[test]
fn one_command_seats_a_newcomer_in_every_group_whichever_it_names() {
    let fleet = Fleet::start(1, "");
    let clerk = Member::enrol(&fleet, "clerk", 0);
    let other = create(&clerk, "Notes", &[]);
    let invitations = ["bot", "ada"].map(|person| fleet.invite(&[person]).to_code());
    let groups = [(); 24].map({
        let mut names = (0..).map(|it| format!("Gang {it}"));
        let clerk = &clerk;
        move |()| create(clerk, &names.next().unwrap(), &["bot", "ada"])
    });
    let commands: [&[&str]; 2] = [&["status"], &["send", &other, "a note"]];
    for ((person, invitation), command) in ["bot", "ada"].into_iter().zip(invitations).zip(commands)
    {
        let newcomer = Member::at(&fleet, person);
        newcomer.ok(&["enrol", &invitation]);
        let waiting = awaited(&newcomer);
        assert_eq!(waiting.as_array().unwrap().len(), groups.len());
        assert_eq!(waiting[0]["adder"], "clerk");
        clerk.ok(command);
        assert_eq!(awaited(&newcomer), json!([]));
    }
}
