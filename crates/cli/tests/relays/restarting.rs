//! Restarts that lack a witness or an admin, and what members carry into the new group.

use crate::backups::{dock, enrol, lose_and_restore, people};
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

fn device(member: &Member) -> String {
    text(&member.ok(&["status"])[0]["device"]).into()
}

/// Asks for a restart that must stop, and name this witness. Returns whom it would seat, and the option
/// that confirms it.
#[track_caller]
pub(crate) fn stopped_restart(member: &Member, group: &str, lacking: &str) -> (String, String) {
    let output = member.command(&["restart", group]).output().unwrap();
    let told = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(4), "{told}");
    assert!(told.contains(lacking), "{told}");
    let between = |before, after| told.split(before).nth(1).unwrap().split(after).next().unwrap();
    (between("have left: ", '.').into(), format!("--confirm={}", between("--confirm ", '`')))
}

#[track_caller]
fn plan(member: &Member, lacking: &str, seated: &str) -> String {
    let (people, confirm) = stopped_restart(member, "Dock", lacking);
    assert_eq!(people, seated);
    confirm
}

/// Whether any message has reached this member, in any group.
pub(crate) fn has_read(member: &Member, words: &str) -> bool {
    member.ok(&["status"]);
    let groups = member.ok(&["groups"]);
    let mut lines =
        groups.iter().flat_map(|it| said(&member.ok(&["read", text(&it["group"]), "--all"])));
    lines.any(|it| it.contains(words))
}

/// Bug BR1.
#[test]
fn a_restart_that_lacks_a_revoked_witness_names_him_and_seats_only_those_who_were_confirmed() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let lost = device(&ben);
    ben.ok(&["remove", &ben.id("Dock"), "eve"]);
    lose_and_restore(&mut fleet, "people");
    fleet.admin(&["revoke", &lost]);
    let first = plan(&ana, "may know of a removal: ben", "ana, ben, eve");
    assert_eq!(ana.ok(&["groups"]).len(), 1);

    ana.fails(&["remove", &ana.id("Dock"), "eve", "ben", "--timeout=4s"], 4, "");
    ana.fails(&["restart", "Dock", &first], 4, "have left: ana.");
    ana.ok(&["restart", "Dock", &plan(&ana, "ben", "ana")]);
    assert_eq!(people(&ana, "Dock"), "ana");
}

/// Open bug BR1. Only Ben's phone had seen her removed.
#[test]
#[should_panic(expected = "Eve is back")]
fn a_restart_that_is_confirmed_as_it_is_shown_brings_nobody_back() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let lost = device(&ben);
    ben.ok(&["remove", &ben.id("Dock"), "eve"]);
    lose_and_restore(&mut fleet, "people");
    fleet.admin(&["revoke", &lost]);
    ana.ok(&["restart", "Dock", &stopped_restart(&ana, "Dock", "ben").1]);
    assert!(!people(&ana, "Dock").contains("eve"), "Eve is back");
}

/// Bug KA20.
#[test]
fn where_anyone_may_remove_a_restart_need_not_wait_for_everybody() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben", "cy"]);
    ana.ok(&["policy", "Dock", "--remove=anyone"]);
    ben.ok(&["accept", &ana.id("Dock")]);
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["status"]);
    ana.ok(&["restart", "Dock", &plan(&ana, "may know of a removal: cy", "ana, ben, cy")]);
    ana.ok(&["send", "Dock", "after"]);
    ben.expect("Dock", &["ana: after"]);
}

/// Bug BR3.
#[test]
fn a_restart_goes_on_once_an_admin_who_never_fetched_the_group_has_connected() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    lose_and_restore(&mut fleet, "people");
    ana.fails(&["restart", "Dock"], 4, "may know of a removal: ben");
    ben.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
}

/// Bug XO2. The tablet is in the backup, but only an ordinary member has seen it seated.
#[test]
fn a_restart_waits_for_every_device_of_an_admins() {
    let mut fleet = Fleet::start(1, "");
    let [ana, cy, _] = ["ana", "cy", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "cy", "eve"]);
    let old = ana.id("Dock");
    cy.ok(&["accept", &old]);
    let (tablet, id) = enrol(&fleet, "tablet", &fleet.invite(&["ana"]).to_code());
    fleet.admin(&["backup", "people"]);
    cy.ok(&["send", "Dock", "this seats the tablet"]);
    tablet.ok(&["status"]);
    tablet.ok(&["remove", &old, "eve"]);
    lose_and_restore(&mut fleet, "people");
    ana.fails(&["restart", "Dock"], 4, &id);
    tablet.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana cy");
}

/// Bug XO2. Here it is a linked one, which an ordinary member adds by hand.
#[test]
fn a_restart_waits_for_an_admins_linked_device_that_no_witness_has_seen() {
    let mut fleet = Fleet::start(1, "");
    let [ana, cy, _] = ["ana", "cy", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "cy", "eve"]);
    let old = ana.id("Dock");
    cy.ok(&["accept", &old]);
    let link = ana.ok(&["devices", "link", "--no-wait"]).remove(0);
    let (tablet, id) = enrol(&fleet, "tablet", text(&link["code"]));
    fleet.admin(&["backup", "people"]);
    cy.ok(&["add", "Dock", "ana"]);
    tablet.ok(&["status"]);
    tablet.ok(&["remove", &old, "eve"]);
    lose_and_restore(&mut fleet, "people");
    ana.fails(&["restart", "Dock"], 4, &id);
    tablet.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana cy");
}

/// Bug XO2. The relays start again meanwhile.
#[test]
fn the_report_of_a_member_whom_the_backup_lacks_counts_once_a_roll_shows_him() {
    let mut fleet = Fleet::start(3, crate::fleet::FORGETFUL);
    let [ana, dan, eve] = ["ana", "dan", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "eve"]);
    let old = ana.id("Dock");
    eve.ok(&["accept", &old]);
    fleet.admin(&["backup", "people"]);
    ana.ok(&["add", "Dock", "dan"]);
    dan.ok(&["accept", &old]);
    eve.ok(&["leave", &old]);
    dan.ok(&["rotate", &old]);
    lose_and_restore(&mut fleet, "people");
    dan.ok(&["status"]);
    crate::retention::restart(&mut fleet);
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana dan");
}

/// Bug XO15. Only Ben has read the removal, and he has given up his keys.
#[test]
fn a_witness_who_has_declined_still_says_whom_he_removed() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let old = ana.id("Dock");
    ben.ok(&["accept", &old]);
    ben.ok(&["remove", &old, "eve"]);
    ben.ok(&["decline", &old]);
    lose_and_restore(&mut fleet, "people");
    ana.fails(&["restart", "Dock"], 4, "ben");
    ben.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana");
}

/// Ana's group "Dock", which Ben and Cy have accepted. It is in the backup "people".
fn dock_of_one_admin(fleet: &Fleet) -> [Member; 3] {
    let members = ["ana", "ben", "cy"].map(|it| Member::enrol(fleet, it, 0));
    members[0].ok(&["create", "Dock", "ben", "cy"]);
    members[1..].iter().for_each(|it| drop(it.ok(&["accept", &members[0].id("Dock")])));
    fleet.admin(&["backup", "people"]);
    members
}

/// Bug XO3.
#[test]
fn an_admin_who_has_taken_over_since_the_backup_restarts_on_the_last_ones_word() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, cy] = dock_of_one_admin(&fleet);
    ana.ok(&["policy", "Dock", "--promote=ben"]);
    ben.ok(&["remove", "Dock", "ana"]);
    [&ana, &cy].iter().for_each(|it| drop(it.ok(&["status"])));
    lose_and_restore(&mut fleet, "people");
    ben.fails(&["restart", "Dock"], 4, "may know of a removal: ana");
    ana.ok(&["status"]);
    cy.fails(&["restart", "Dock"], 3, "only admins");
    ben.ok(&["restart", "Dock"]);
    cy.ok(&["send", "Dock", "after"]);
    assert_eq!(people(&ben, "Dock"), "ben cy");
}

/// Bug XO3.
#[test]
fn a_group_with_no_admin_left_is_restarted_by_the_operators_successor_whom_members_confirm() {
    let mut fleet = Fleet::start(1, "");
    let [_, ben, cy] = dock_of_one_admin(&fleet);
    lose_and_restore(&mut fleet, "people");
    ben.fails(&["restart", "Dock"], 3, "only admins");
    fleet.admin(&["offboard", "ana", "--successor", "ben"]);
    cy.fails(&["restart", "Dock"], 3, "only admins");
    let confirm = plan(&ben, "ana", "ana, ben, cy");
    ben.fails(&["restart", "Dock", &confirm], 10, "without ana");
    assert_eq!(ben.ok(&["show", "Dock"])[0]["policy"]["admins"], serde_json::json!(["ben"]));

    cy.fails(&["send", "Dock", "after", "--timeout=4s"], 4, "ben has restarted this group");
    assert!(!has_read(&ben, "after"));
    let number = cy.ok(&["confirm", "Dock"])[0]["number"].to_string();
    cy.ok(&["confirm", "Dock", &number]);
    eventually("the message", || {
        cy.ok(&["status"]);
        has_read(&ben, "after").then_some(())
    });
}

/// Bugs XO8 and ZH1.
#[test]
fn a_member_who_saw_somebody_go_is_told_who_is_back_and_sends_nothing_until_she_has_gone() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, eve] = dock(&fleet);
    let (cy, old, lost) = (Member::enrol(&fleet, "cy", 0), ana.id("Dock"), device(&ben));
    ana.ok(&["add", "Dock", "cy"]);
    [&cy, &eve].iter().for_each(|it| drop(it.ok(&["accept", &old])));
    fleet.admin(&["backup", "later"]);
    ben.ok(&["remove", &old, "eve"]);
    cy.ok(&["status"]);
    lose_and_restore(&mut fleet, "later");
    fleet.admin(&["revoke", &lost]);
    let confirm = plan(&ana, "ben", "ana, ben, cy, eve");
    ana.ok(&["restart", "Dock", &confirm]);
    assert_eq!(ana.ok(&["show", "Dock"])[0]["awaited"][0]["person"], "ben");
    for words in ["the code", "the code again"] {
        cy.fails(&["send", "Dock", words, "--timeout=4s"], 4, "eve was no longer in this group");
    }
    ana.ok(&["policy", "Dock", "--promote=cy"]);
    cy.ok(&["status"]);
    cy.ok(&["remove", "Dock", "eve"]);
    cy.ok(&["status"]);
    ana.expect("Dock", &["cy: the code", "cy: the code again"]);
    assert!(!has_read(&eve, "the code"));
}

/// Bug XO14.
#[test]
fn a_queued_removal_of_somebody_with_no_device_holds_in_the_restarted_group() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let (old, code) = (ana.id("Dock"), fleet.invite(&["gil"]).to_code());
    ana.ok(&["add", "Dock", "gil"]);
    ben.ok(&["accept", &old]);
    fleet.admin(&["backup", "later"]);
    lose_and_restore(&mut fleet, "later");
    ben.ok(&["status"]);
    offline(&fleet, &ben, &["remove", &old, "gil"]);
    ana.ok(&["restart", "Dock"]);
    let (gil, _) = enrol(&fleet, "gil", &code);
    ana.ok(&["send", "Dock", "this seats him"]);
    drop(ben.command(&["send", "Dock", "the code"]).output());
    assert!(has_read(&gil, "this seats him") && !has_read(&gil, "the code"));
}

/// Queues something while no relay answers.
#[track_caller]
fn offline(fleet: &Fleet, member: &Member, args: &[&str]) {
    fleet.signal(0, "STOP");
    let output = member.command(args).arg("--timeout=1s").output().unwrap();
    fleet.signal(0, "CONT");
    assert!(matches!(output.status.code(), Some(0 | 4)), "{output:?}");
}

/// Bug KA8.
#[test]
fn a_leave_or_a_decline_that_the_restart_never_heard_of_holds_in_the_new_group() {
    for command in ["decline", "leave"] {
        let mut fleet = Fleet::start(1, "");
        let [ana, _, cy] = dock_of_one_admin(&fleet);
        lose_and_restore(&mut fleet, "people");
        cy.ok(&["status"]);
        offline(&fleet, &cy, &[command, &ana.id("Dock")]);
        ana.ok(&["restart", "Dock"]);
        assert_eq!(people(&ana, "Dock"), "ana ben cy");
        cy.ok(&["status"]);
        ana.ok(&["send", "Dock", "after"]);
        assert_eq!(people(&ana, "Dock"), "ana ben", "{command}");
        ana.ok(&["add", "Dock", "cy"]);
        ana.ok(&["send", "Dock", "welcome back"]);
        assert!(has_read(&cy, "welcome back") && !has_read(&cy, "after"));
    }
}

/// Bug XO11.
#[test]
fn a_device_does_not_revoke_itself_while_only_it_can_restart_a_group() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ..] = dock_of_one_admin(&fleet);
    lose_and_restore(&mut fleet, "people");
    enrol(&fleet, "new", text(&ana.ok(&["devices", "link", "--no-wait"])[0]["code"]));
    ana.fails(&["devices", "revoke-this"], 3, "Dock");
}

/// Bugs XO7, ZC6 and ZH3.
#[test]
fn a_members_settings_go_on_whatever_he_has_missed() {
    for story in [
        "a promotion",
        "a restart",
        "the restart, as he had left",
        "a restart and the next, as he had left",
        "the restarter, who has gone since he left",
    ] {
        let mut fleet = Fleet::start(1, "");
        let [ana, ben, cy] = dock_of_one_admin(&fleet);
        cy.ok(&["disappear", "Dock", "1h"]);
        cy.ok(&["mute", "Dock"]);
        if story.ends_with("left") {
            cy.ok(&["leave", "Dock"]);
        }
        ana.ok(&["policy", "Dock", "--promote=ben"]);
        for backup in &["first", "second"][..if story.starts_with("a restart") { 2 } else { 1 }] {
            ben.ok(&["status"]);
            fleet.admin(&["backup", backup]);
            lose_and_restore(&mut fleet, backup);
            ana.ok(&["status"]);
            ben.ok(&["restart", "Dock"]);
            ana.ok(&["status"]);
        }
        if story.ends_with("left") {
            if story.starts_with("the restarter") {
                ana.ok(&["remove", "Dock", "ben"]);
            }
            ana.ok(&["add", "Dock", "cy"]);
            cy.ok(&["accept", "Dock"]);
        }
        cy.ok(&["status"]);
        cy.ok(&["send", "Dock", "brief"]);
        let read = ana.ok(&["read", "Dock"]);
        assert_eq!(
            read.iter().find(|it| it["text"] == "brief").unwrap()["lifetime_s"],
            3600,
            "{story}"
        );
        assert!(cy.ok(&["groups"]).iter().all(|it| it["muted"] == true), "{story}");
    }
}

/// Bug KA10. Only Ana has read the revocation, and the relay offers the phone to Cy.
#[test]
#[cfg(feature = "planted-bugs")]
fn members_seat_no_phone_that_a_restart_has_left_out_whatever_the_relay_offers() {
    let mut fleet = Fleet::init(1, "");
    fleet.environment.push(("HAWSER_PLANT", "seats_after_restart".into()));
    let mut fleet = fleet.launched();
    let [ana, ben, cy] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    let (_, stolen) = enrol(&fleet, "ben-2", &fleet.invite(&["ben"]).to_code());
    ana.ok(&["create", "Dock", "ben", "cy"]);
    cy.ok(&["accept", &ana.id("Dock")]);
    fleet.admin(&["backup", "people"]);
    ben.ok(&["devices", "revoke", &stolen]);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["restart", "Dock"]);
    cy.ok(&["status"]);
    cy.ok(&["send", "Dock", "after"]);
    let members = cy.ok(&["show", "Dock"])[0]["members"].to_string();
    assert!(!members.contains(&stolen), "the stolen phone is back");
}

/// Bug KA8.
#[test]
fn the_first_addition_to_a_group_that_was_restarted_alone_is_not_taken_for_the_restarts_own() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    ben.ok(&["accept", &ana.id("Dock")]);
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["decline", &ana.id("Dock")]);
    ana.fails(&["remove", "Dock", "ben", "--timeout=4s"], 4, "");
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana");
    ana.ok(&["add", "Dock", "ben"]);
    ana.ok(&["send", "Dock", "welcome back"]);
    assert!(has_read(&ben, "welcome back"));
}

/// Enrols a person whose account the restore has lost.
pub(crate) fn invited_again(fleet: &Fleet, person: &str) -> Member {
    let code = String::from_utf8(fleet.hawser(&["invite", person]).stdout).unwrap();
    enrol(fleet, &format!("{person}-2"), code.trim()).0
}

/// Bug YR3. Dora's handle has since been given to another account, and Eve's other phone had left.
#[test]
fn a_restart_keeps_the_place_of_whoever_has_changed_phones_and_of_nobody_else() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, cy, eve] = ["ana", "ben", "cy", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    let (tablet, _) = enrol(&fleet, "tablet", &fleet.invite(&["eve"]).to_code());
    ana.ok(&["create", "Dock", "ben", "cy", "eve"]);
    let old = ana.id("Dock");
    ["accept", "leave"].iter().for_each(|it| drop(tablet.ok(&[it, &old])));
    let lost = [&ben, &cy, &eve].map(device);
    fleet.admin(&["backup", "people"]);
    Member::enrol(&fleet, "dora", 0);
    ana.ok(&["add", "Dock", "dora"]);
    lose_and_restore(&mut fleet, "people");
    lost.iter().for_each(|it| drop(fleet.admin(&["revoke", it])));
    let new = |person| enrol(&fleet, &format!("{person}-2"), &fleet.invite(&[person]).to_code()).0;
    let (ben, dora) = (new("ben"), invited_again(&fleet, "dora"));
    ana.fails(&["restart", "Dock"], 10, "restarted, but without dora and eve");
    assert_eq!(people(&ana, "Dock"), "ana ben cy");
    let cy = new("cy");
    ana.ok(&["send", "Dock", "after"]);
    assert_eq!(
        [ben, cy, dora, tablet].map(|it| has_read(&it, "after")),
        [true, true, false, false]
    );
}

/// Bugs ZA2 and KA32. Another command finishes the restart.
#[test]
fn a_restart_that_had_to_wait_names_whom_it_could_not_add_and_blames_no_relay() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    ben.ok(&["status"]);
    Member::enrol(&fleet, "dora", 0);
    ana.ok(&["add", "Dock", "dora"]);
    let old = ana.id("Dock");
    lose_and_restore(&mut fleet, "people");
    ana.fails(&["restart", "Dock"], 4, "ben");
    [&ben, &ana, &ana].iter().for_each(|it| drop(it.ok(&["status"])));
    ana.fails(&["restart", "Dock"], 10, "restarted, but without dora");
    let shown = |group| {
        String::from_utf8(ana.plain(&["read", group, "--all"]).output().unwrap().stdout).unwrap()
    };
    assert!(shown("Dock").contains("dora"), "{}", shown("Dock"));
    assert!(shown(&old).contains("! Frozen: ") && !shown(&old).contains("misbehaved"));
}

/// Bug XO12.
#[test]
fn a_repeated_restart_gives_the_last_group_of_the_conversation() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ..] = dock_of_one_admin(&fleet);
    let mut ids = vec![ana.id("Dock")];
    for backup in ["first", "second"] {
        fleet.admin(&["backup", backup]);
        lose_and_restore(&mut fleet, backup);
        ids.push(text(&ana.ok(&["restart", "Dock"])[0]["group"]).into());
    }
    ids.iter().for_each(|it| assert_eq!(ana.ok(&["restart", it])[0]["group"], ids[2]));
}

/// Bug RS3. Ben never entered the first successor, in which Ana removed Eve.
#[test]
fn a_second_restore_of_one_backup_learns_of_the_restart_that_it_has_lost() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let old = ana.id("Dock");
    ben.ok(&["accept", &old]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    ana.ok(&["remove", "Dock", "eve"]);
    lose_and_restore(&mut fleet, "people");
    ben.fails(&["restart", &old], 4, "ana");
    ana.ok(&["status"]);
    assert_eq!(ben.ok(&["restart", &old])[0]["restart"]["state"], "without_seat");
    ana.fails(&["restart", "Dock"], 4, "ben");
    ben.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    ben.ok(&["status"]);
    ben.ok(&["send", "Dock", "after"]);
    ana.expect("Dock", &["ben: after"]);
    assert_eq!(people(&ben, "Dock"), "ana ben");
}

/// Bug XO6. Which conversation came first went by their ids, so there are several such people.
#[test]
fn a_handle_that_is_invited_again_means_the_new_account_and_stays_blocked() {
    const NAMES: [&str; 5] = ["bea", "cy", "di", "ed", "flo"];
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    fleet.admin(&["backup", "people"]);
    for name in NAMES {
        Member::enrol(&fleet, name, 0);
        ana.ok(&["send", &format!("@{name}"), "before"]);
    }
    Member::enrol(&fleet, "sam", 0);
    ana.ok(&["block", "sam"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["status"]);
    let again = |name| invited_again(&fleet, name);
    for name in NAMES {
        let (other, at) = (again(name), format!("@{name}"));
        ana.ok(&["send", &at, "back?"]);
        other.ok(&["send", "@ana", "yes"]);
        assert_eq!(said(&ana.ok(&["read", &at])), ["ana: back?".into(), format!("{name}: yes")]);
    }
    let sam = again("sam");
    sam.fails(&["send", "@ana", "me again"], 3, "blocked");
    ana.ok(&["block", "sam"]);
    assert_eq!(ana.ok(&["blocked"]).len(), 1);
    ana.ok(&["unblock", "sam"]);
    sam.ok(&["send", "@ana", "me again"]);
}

/// Bug XB5.
#[test]
fn a_file_from_before_a_restore_is_said_to_be_gone() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock_of_one_admin(&fleet);
    let (old, file) = (ana.id("Dock"), fleet.dir.path().join("rota.txt"));
    let copy = file.with_extension("copy");
    std::fs::write(&file, "nights").unwrap();
    let record = ana.ok(&["attach", "Dock", file.to_str().unwrap()])[0]["record"].to_string();
    ben.ok(&["status"]);
    lose_and_restore(&mut fleet, "people");
    for _ in ["frozen", "restarted"] {
        ben.fails(
            &["save", &old, &record, copy.to_str().unwrap(), "--timeout=20s"],
            3,
            "no longer have this file",
        );
        ana.ok(&["restart", &old]);
    }
}
