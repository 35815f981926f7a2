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

/// Ben has used his recovery code since the backup, and only Ana has read that. Returns the stolen
/// phone and its id, once she has connected to the restored relays.
fn lose_a_recovery(fleet: &mut Fleet) -> (Member, Member, String) {
    let ana = Member::enrol(fleet, "ana", 0);
    let (stolen, id) = enrol(fleet, "stolen", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["create", "Dock", "ben"]);
    let code = String::from_utf8(fleet.hawser(&["invite", "ben", "--recovery"]).stdout).unwrap();
    fleet.admin(&["backup", "people"]);
    enrol(fleet, "new", code.trim());
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(fleet, "people");
    ana.ok(&["status"]);
    (ana, stolen, id)
}

/// Bug YR2. The restored list lacks the signer, so it cannot take the evidence.
#[test]
fn a_revocation_by_a_device_that_the_backup_lacks_is_given_back_too() {
    let mut fleet = Fleet::start(1, "");
    let (_, stolen, id) = lose_a_recovery(&mut fleet);
    stolen.fails(&["status"], 3, "revoked");
    assert!(fleet.admin(&["person", "ben"]).contains("BARRED"));
    assert!(warnings(&fleet).contains(&format!("hawser admin revoke {id}")));
    assert!(fleet.admin(&["revoke", &id]).contains("REVOKED"));
    assert!(!warnings(&fleet).contains("barred"));
}

#[test]
fn a_bar_outlasts_the_next_restore_and_holds_up_no_new_phone() {
    let mut fleet = Fleet::start(1, "");
    let (ana, stolen, _) = lose_a_recovery(&mut fleet);
    fleet.admin(&["backup", "again"]);
    lose_and_restore(&mut fleet, "again");
    stolen.fails(&["status"], 3, "revoked");
    let (ben, _) = enrol(&fleet, "third", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["send", "@ben", "after"]);
    ben.ok(&["accept", "@ana"]);
    ben.expect("@ana", &["ana: after"]);
}

/// Bug TR1. The thief connects before the only member who knows.
#[test]
fn what_a_revoked_phone_has_linked_since_the_restore_ends_with_it() {
    let mut fleet = Fleet::start(3, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    let (stolen, id) = enrol(&fleet, "stolen", &fleet.invite(&["ben"]).to_code());
    let link = |sponsor: &Member, fleet: &Fleet, folder: &str| {
        enrol(fleet, folder, text(&sponsor.ok(&["devices", "link", "--no-wait"])[0]["code"])).0
    };
    let tablet = link(&stolen, &fleet, "tablet");
    ana.ok(&["create", "Dock", "ben"]);
    fleet.admin(&["backup", "people"]);
    fleet.admin(&["revoke", &id]);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    let second = link(&stolen, &fleet, "second");
    let third = link(&second, &fleet, "third");
    third.ok(&["devices", "revoke", &id]);
    ana.ok(&["status"]);
    [stolen, second, third].iter().for_each(|it| it.fails(&["status"], 3, "revoked"));
    tablet.ok(&["status"]);
}

/// Open bug TR1. The list then has those very bytes, so nothing shows that they were lost.
#[test]
#[should_panic(expected = "the linked phone connects")]
fn also_if_the_operator_repeats_her_order_first() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    let (stolen, id) = enrol(&fleet, "stolen", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["create", "Dock", "ben"]);
    fleet.admin(&["backup", "people"]);
    fleet.admin(&["revoke", &id]);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    let code = stolen.ok(&["devices", "link", "--no-wait"]);
    let (second, _) = enrol(&fleet, "second", text(&code[0]["code"]));
    fleet.admin(&["revoke", &id]);
    ana.ok(&["status"]);
    let is_in = second.command(&["status"]).output().unwrap().status.success();
    assert!(!is_in, "the linked phone connects");
}

fn warnings(fleet: &Fleet) -> String {
    let output = fleet.hawser(&["admin", "status"]);
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}
