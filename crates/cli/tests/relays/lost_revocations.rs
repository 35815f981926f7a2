//! Revocations that a restore has lost, and that devices give back.

use crate::backups::{enrol, lose_and_restore};
use crate::fleet::Fleet;
use crate::member::{Member, text};

/// Bug YR1. Neither has another device, so only a fellow member knows.
#[test]
fn a_member_who_had_read_them_ends_a_revoked_phone_and_an_off_boarded_person_again() {
    let mut fleet = Fleet::start(3, "");
    let [ana, ben, cy] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben", "cy"]);
    fleet.admin(&["backup", "people"]);
    fleet.admin(&["revoke", text(&ben.ok(&["status"])[0]["device"])]);
    fleet.admin(&["offboard", "cy"]);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["status"]);
    [ben, cy].iter().for_each(|it| it.fails(&["status"], 3, "revoked"));
}

/// Ben has revoked a stolen phone in this way since the backup, and only Ana has read that. She restarts
/// their group, and returns whether her next message goes once he has enrolled yet another.
fn sends_after(revoke: fn(&Fleet, &Member, &str)) -> bool {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    let (_, stolen) = enrol(&fleet, "ben-2", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["create", "Dock", "ben"]);
    fleet.admin(&["backup", "people"]);
    revoke(&fleet, &ben, &stolen);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["restart", "Dock"]);
    enrol(&fleet, "ben-3", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["status"]);
    ana.command(&["send", "Dock", "after", "--timeout=8s"]).output().unwrap().status.success()
}

/// Bug BR5.
#[test]
fn a_phone_that_enrols_in_the_place_of_a_lost_revocation_holds_up_nobody() {
    assert!(
        (0..3).all(|_| sends_after(|_, ben, stolen| drop(ben.ok(&["devices", "revoke", stolen]))))
    );
}

/// Open bug YR2. The restored list lacks the signer, so it cannot take the evidence.
#[test]
#[should_panic(expected = "the stolen phone connects")]
fn a_revocation_by_a_device_that_the_backup_lacks_is_given_back_too() {
    let mut fleet = Fleet::start(1, "");
    let [ana, stolen] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    let code = String::from_utf8(fleet.hawser(&["invite", "ben", "--recovery"]).stdout).unwrap();
    fleet.admin(&["backup", "people"]);
    enrol(&fleet, "new", code.trim());
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["status"]);
    assert!(
        !stolen.command(&["status"]).output().unwrap().status.success(),
        "the stolen phone connects"
    );
}
