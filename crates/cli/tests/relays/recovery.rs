//! Groups follow a person from phone to phone.

use serde_json::json;

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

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

/// Bug J9.
#[test]
fn invitations_that_are_made_at_once_get_a_serial_each_and_one_that_is_passed_over_says_so() {
    let fleet = Fleet::start(1, "");
    let _ada = Member::enrol(&fleet, "ada", 0);
    let mut invitations = std::thread::scope(|scope| {
        let inviting = [(); 8].map(|()| scope.spawn(|| fleet.invite(&["ada"])));
        inviting.map(|it| it.join().unwrap())
    });
    invitations.sort_by_key(|it| it.grant.serial);
    assert_eq!(invitations.each_ref().map(|it| it.grant.serial), [2, 3, 4, 5, 6, 7, 8, 9]);
    let is_warned = [1, 0].map(|at| {
        let output = Member::at(&fleet, &format!("phone{at}"))
            .command(&["enrol", &invitations[at].to_code()])
            .output()
            .unwrap();
        String::from_utf8(output.stderr).unwrap().contains("devices share")
    });
    assert_eq!(is_warned, [false, true]);
}

/// Bugs GA2 and G5.
#[test]
fn a_held_revocation_and_a_device_that_lacks_a_group_are_reported() {
    let mut fleet = Fleet::start(1, "");
    let (ada, tablet) = (Member::enrol(&fleet, "ada", 0), Member::at(&fleet, "tablet"));
    ada.ok(&["create", "Quay"]);
    tablet.ok(&["enrol", text(&ada.ok(&["devices", "link", "--no-wait"])[0]["code"])]);
    ada.ok(&["status"]);
    ada.ok(&["create", "Yard"]);
    tablet.sees("Yard", "status", "member");
    eventually("the tablet to lack one group", || {
        (ada.ok(&["devices"]).iter().any(|it| it["lacks_groups"] == 1)).then_some(())
    });

    fleet.end(0, "TERM");
    ada.fails(&["--timeout=1s", "devices", "revoke-this"], 4, "not confirmed");
    fleet.launch(0);
    let said = eventually("a relay", || {
        Some(ada.command(&["status"]).output().unwrap()).filter(|it| it.status.success())
    });
    let said = String::from_utf8(said.stderr).unwrap();
    assert!(said.contains("NOT revoked") && said.contains("Quay"), "{said}");
}

/// Bug G2.
#[test]
fn a_successor_is_signed_although_another_admins_going_is_not_committed_yet() {
    let fleet = Fleet::start(1, "");
    let [boss, senior, ..] =
        ["boss", "senior", "deputy", "heir"].map(|it| Member::enrol(&fleet, it, 0));
    boss.ok(&["create", "Quay", "senior"]);
    boss.ok(&["add", "Quay", "deputy", "heir"]);
    boss.ok(&["policy", "Quay", "--promote", "deputy"]);
    for person in ["deputy", "boss"] {
        assert!(fleet.hawser(&["admin", "offboard", person, "--successor=heir"]).status.success());
    }
    senior.ok(&["send", &senior.id("Quay"), "morning"]);
    assert_eq!(senior.ok(&["show", "Quay"])[0]["policy"]["admins"], json!(["heir"]));
}

/// Bug JC5.
#[test]
fn a_successors_first_deletion_waits_for_the_succession() {
    let fleet = Fleet::start(1, "");
    let [boss, senior, heir] = ["boss", "senior", "heir"].map(|it| Member::enrol(&fleet, it, 0));
    boss.ok(&["create", "Quay", "senior", "heir"]);
    let sent = senior.ok(&["send", &senior.id("Quay"), "rude"]).remove(0);
    heir.ok(&["accept", "Quay"]);
    assert!(fleet.hawser(&["admin", "offboard", "boss", "--successor=heir"]).status.success());
    heir.ok(&["delete", sent["group"].as_str().unwrap(), &sent["record"].to_string()]);
    assert!(senior.ok(&["search", "Quay", "rude"]).is_empty());
}
