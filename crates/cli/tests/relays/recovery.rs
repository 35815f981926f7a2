//! Groups follow a person from phone to phone.

use serde_json::json;

use crate::fleet::{Fleet, eventually};
use crate::member::Member;

#[test]
fn the_only_admin_gets_her_groups_and_role_back_with_a_recovery_code() {
    let mut fleet = Fleet::start(3, "");
    let [lost, bram] = ["ada", "bram"].map(|person| Member::enrol(&fleet, person, 0));
    let code = String::from_utf8(fleet.hawser(&["invite", "ada", "--recovery"]).stdout).unwrap();
    let [invitation, _] = ["cleo", "dara"].map(|person| fleet.invite(&[person]).to_code());
    for group in ["Quay", "Yard"] {
        lost.ok(&["create", group, "bram", "cleo", "dara"]);
        lost.ok(&["send", group, "before"]);
    }
    lost.ok(&["remove", "Quay", "dara"]);
    eventually("the requests", || (bram.ok(&["requests"]).len() == 2).then_some(()));
    bram.ok(&["accept", "Quay"]);
    assert_eq!(bram.ok(&["show", "Quay"])[0]["awaited"][0]["person"], "cleo");
    let online = bram.spawn(&["notify"]);

    fleet.end(0, "KILL");
    let [ada, cleo] = ["new", "cleo"].map(|home| Member::at(&fleet, home));
    ada.ok(&["enrol", code.trim()]);
    lost.fails(&["status"], 3, "revoked");
    cleo.ok(&["enrol", &invitation]);
    for (member, adder) in [(&ada, json!(null)), (&cleo, json!("ada"))] {
        let groups = eventually("both groups", || {
            Some(member.ok(&["groups"]))
                .filter(|it| it.iter().filter(|it| it["status"] == "member").count() == 2)
        });
        assert!(groups.iter().all(|it| it["request"]["adder"]["person"] == adder), "{groups:?}");
    }
    drop(online);
    ada.ok(&["send", "Quay", "after"]);
    bram.expect("Quay", &["ada: before", "ada: after"]);
    cleo.expect("Quay", &["ada: after"]);
    assert!(
        bram.timeline("Quay")
            .iter()
            .any(|it| it["seated"].as_array().is_some_and(|it| it.contains(&json!("ada"))))
    );
    ada.ok(&["remove", "Yard", "bram"]);
    bram.sees("Yard", "status", "removed");
    Member::at(&fleet, "thief").fails(&["enrol", code.trim()], 3, "has used this invitation");
}

#[test]
fn linking_and_revoking_say_that_history_stays_behind() {
    let fleet = Fleet::start(1, "");
    let (ada, tablet) = (Member::enrol(&fleet, "ada", 0), Member::at(&fleet, "tablet"));
    let run = |args: &[&str]| {
        let output = ada.plain(args).output().unwrap();
        [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
    };
    let [code, warning] = run(&["devices", "link", "--no-wait"]);
    assert!(warning.contains("Earlier messages stay on this device"), "{warning}");
    let enrolled = tablet.ok(&["enrol", code.trim()]);
    let device = enrolled[0]["device"].as_str().unwrap();
    for command in [&["devices", "revoke", device][..], &["devices", "revoke-this"]] {
        let said = run(command).concat();
        assert!(said.contains("not copied to your other devices"), "{said}");
    }
}
