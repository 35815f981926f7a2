//! A group's name is resolved as it stands now, and to exactly one group.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

fn create(member: &Member, args: &[&str]) -> String {
    text(&member.ok(&[&["create"], args].concat())[0]["group"]).into()
}

#[test]
fn a_name_means_the_group_that_has_it_now() {
    let fleet = Fleet::start(1, "");
    let [ana, ben, eve] = ["ana", "ben", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    let old = create(&ana, &["Stewards", "ben", "eve"]);
    ben.ok(&["accept", "Stewards"]);
    ana.ok(&["rename", &old, "Committee"]);
    let new = create(&ana, &["Stewards", "ben"]);
    assert_eq!(ben.ok(&["send", "Stewards", "we strike"])[0]["group"], new);

    create(&eve, &["Stewards", "ben"]);
    ben.fails(&["send", "Stewards", "on Monday"], 2, "fits several groups");
    assert!(said(&eve.timeline(&old)).is_empty());
}

#[test]
fn a_name_that_is_not_checked_picks_no_request() {
    let fleet = Fleet::start(1, "");
    let [ana, ben, mallory] = ["ana", "ben", "mallory"].map(|it| Member::enrol(&fleet, it, 0));
    let group = create(&mallory, &["Payroll", "ben"]);
    ben.ok(&["requests"]);
    create(&ana, &["Payroll", "ben"]);
    // The device connects by itself, and could otherwise hear of Ana's group before it picks.
    fleet.signal(0, "STOP");
    ben.fails(&["send", "--no-wait", "Payroll", "wages"], 2, "is a request from mallory");
    fleet.signal(0, "CONT");
    ben.fails(&["send", "Payroll", "wages"], 2, "fits several groups");
    assert!(said(&mallory.timeline(&group)).is_empty());
}

/// Bug FB3.
#[test]
fn a_name_is_checked_with_a_relay_that_answers_late() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, eve] = ["ana", "ben", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    let old = create(&ana, &["Stewards", "ben", "eve"]);
    ben.ok(&["accept", "Stewards"]);
    ana.ok(&["rename", &old, "Committee"]);
    let new = create(&ana, &["Stewards", "ben"]);
    fleet.end(0, "TERM");
    let mut send = ben.command(&["send", "Stewards", "we strike"]);
    let mut send = send.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut told = BufReader::new(send.stderr.take().unwrap()).lines();
    assert!(told.any(|it| it.unwrap().contains("waiting for a relay")));
    fleet.launch(0);
    assert!(send.wait().unwrap().success());
    assert_eq!(said(&ana.timeline(&new)), ["ben: we strike"]);
    assert!(said(&eve.timeline(&old)).is_empty());
}

/// Bugs JC1, JC4, DC3 and VD1.
#[test]
fn a_name_that_is_known_to_be_replaced_picks_no_group() {
    let fleet = Fleet::start(1, "");
    let [ana, ben, eve, mal] = ["ana", "ben", "eve", "mal"].map(|it| Member::enrol(&fleet, it, 0));
    let group = create(&ana, &["Crew", "ben"]);
    ben.ok(&["accept", "Crew"]);
    let backup = ben.home.with_extension("backup");
    assert!(Command::new("cp").arg("-a").args([&ben.home, &backup]).status().unwrap().success());
    ben.ok(&["rotate", &group]);
    ana.ok(&["rename", &group, "Old crew"]);
    std::fs::remove_dir_all(&ben.home).unwrap();
    std::fs::rename(&backup, &ben.home).unwrap();
    ben.fails(&["send", "Crew", "secret"], 2, "has been renamed");

    let accepted = create(&eve, &["Crew", "ben"]);
    ben.fails(&["send", "Crew", "secret"], 2, "has been renamed");
    ben.ok(&["accept", &accepted]);
    let namesake = create(&mal, &["Old crew", "ben"]);
    for name in ["Crew", "Old crew"] {
        ben.fails(&["send", name, "secret"], 2, "has been renamed");
    }
    ben.ok(&["accept", &namesake]);
    ben.fails(&["send", "Old crew", "secret"], 2, "has been renamed");
    ben.ok(&["send", &namesake, "by its id"]);
    assert_eq!(said(&mal.timeline(&namesake)), ["ben: by its id"]);
    assert!(said(&ana.timeline(&group)).is_empty());

    eventually("Ana to repeat the name", || {
        ana.ok(&["groups"]);
        ben.command(&["send", "Crew", "by name"]).output().unwrap().status.success().then_some(())
    });
    assert_eq!(said(&eve.timeline(&accepted)), ["ben: by name"]);
}

/// Bug VE3. Nobody is online to give her new phone its seat in Ana's group.
#[test]
fn a_request_does_not_stand_in_for_a_group_that_a_new_phone_has_yet_to_join() {
    let fleet = Fleet::start(1, "");
    let [ana, ben, mal] = ["ana", "ben", "mal"].map(|it| Member::enrol(&fleet, it, 0));
    create(&ana, &["Crew", "ben"]);
    ben.ok(&["accept", "Crew"]);
    let new = Member::at(&fleet, "ben-new");
    let code = fleet.hawser(&["invite", "ben", "--recovery"]).stdout;
    new.ok(&["enrol", str::from_utf8(&code).unwrap().trim()]);
    let request = create(&mal, &["Crew", "ben"]);
    new.fails(&["send", "Crew", "secret"], 2, "is a request from mal");
    new.ok(&["send", &request, "by its id"]);
    assert_eq!(said(&mal.timeline(&request)), ["ben: by its id"]);
}

/// Bug VC2.
#[test]
fn accepting_by_an_id_accepts_the_latest_seat_or_fails() {
    let fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    let group = create(&ana, &["Quay", "ben"]);
    ben.ok(&["accept", "Quay"]);
    ana.ok(&["remove", &group, "ben"]);
    ben.ok(&["status"]);
    assert!(!ben.command(&["accept", &group]).output().unwrap().status.success());
    ana.ok(&["add", &group, "ben"]);
    ben.ok(&["accept", &group]);
    assert!(ben.ok(&["requests"]).is_empty());
}

/// Bug FB3.
#[test]
fn a_change_to_a_group_waits_as_long_for_its_name_to_be_checked() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    let old = create(&ana, &["Stewards", "ben"]);
    ben.ok(&["accept", "Stewards"]);
    ana.ok(&["rename", &old, "Committee"]);
    let new = create(&ana, &["Stewards", "ben"]);
    fleet.end(0, "TERM");
    let mut decline = ben.command(&["decline", "Stewards"]);
    let mut decline = decline.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut told = BufReader::new(decline.stderr.take().unwrap()).lines();
    assert!(told.any(|it| it.unwrap().contains("waiting for a relay")));
    fleet.launch(0);
    assert!(String::from_utf8_lossy(&decline.wait_with_output().unwrap().stdout).contains(&new));
}

/// Bugs EE1 and EE5. The true group has yet to add him, so nothing shows that the name has a rival.
#[test]
fn a_name_alone_picks_no_request_but_to_read_or_answer_it() {
    let fleet = Fleet::start(1, "");
    let [ben, mal] = ["ben", "mal"].map(|it| Member::enrol(&fleet, it, 0));
    let group = create(&mal, &["Crew", "ben"]);
    mal.ok(&["send", &group, "hello"]);
    for command in [
        &["send", "Crew", "secret"][..],
        &["attach", "Crew", "Cargo.toml"],
        &["topic", "Crew", "secret"],
        &["accept", "Crew", "--from=ana"],
    ] {
        ben.fails(command, 2, "is a request from mal");
    }
    ben.expect("Crew", &["mal: hello"]);
    ben.ok(&["accept", "Crew", "--from=mal"]);
    ben.ok(&["send", "Crew", "chosen"]);
    mal.expect(&group, &["mal: hello", "ben: chosen"]);
    create(&Member::enrol(&fleet, "sam", 0), &["Prizes", "ben"]);
    ben.ok(&["decline", "Prizes"]);
}

/// Bugs DE1 and EE5. Both groups added him while his phone was lost, and only Mal is online since.
#[test]
fn a_name_picks_no_group_that_a_new_phone_has_only_inherited() {
    let fleet = Fleet::start(1, "");
    let [ana, _lost, mal] = ["ana", "ben", "mal"].map(|it| Member::enrol(&fleet, it, 0));
    create(&ana, &["Crew", "ben"]);
    let group = create(&mal, &["Crew", "ben"]);
    let (new, _online) = (Member::at(&fleet, "ben-new"), mal.spawn(&["notify"]));
    let code = fleet.hawser(&["invite", "ben", "--recovery"]).stdout;
    new.ok(&["enrol", str::from_utf8(&code).unwrap().trim()]);
    eventually("his seat", || {
        new.command(&["show", "Crew"]).output().unwrap().status.success().then_some(())
    });
    for command in [&["accept", "Crew"][..], &["send", "Crew", "secret"]] {
        new.fails(command, 2, &format!("use its id: {group}"));
    }
    assert!(said(&mal.timeline(&group)).is_empty());
}
