//! What a conversation keeps when it goes on after a restore.

use crate::backups::{enrol, lose_and_restore, people};
use crate::fleet::Fleet;
use crate::member::{Member, said, text};
use crate::restarting::{has_read, invited_again};
use crate::rollback::copy_folders;

/// Bug VR4.
#[test]
fn settings_and_keys_hold_for_a_handle_that_is_invited_again() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    fleet.admin(&["backup", "people"]);
    Member::enrol(&fleet, "dot", 0);
    ana.ok(&["send", "@dot", "--once=k", "keyed"]);
    ana.ok(&["disappear", "@dot", "1h"]);
    ana.ok(&["mute", "@dot"]);
    for (folder, seconds) in [("second", 3600), ("third", 60)] {
        lose_and_restore(&mut fleet, "people");
        ana.ok(&["status"]);
        let code = String::from_utf8(fleet.hawser(&["invite", "dot"]).stdout).unwrap();
        let (dot, _) = enrol(&fleet, folder, code.trim());
        let sent = ana.ok(&["send", "@dot", "secret"]);
        ana.ok(&["send", "@dot", "--once=k", "keyed"]);
        dot.ok(&["accept", "@ana"]);
        let read = dot.ok(&["read", "@ana"]);
        assert_eq!(said(&read), ["ana: secret"]);
        assert_eq!(read.iter().find(|it| it["text"] == "secret").unwrap()["lifetime_s"], seconds);
        let groups = ana.ok(&["groups"]);
        let current = groups.iter().find(|it| it["group"] == sent[0]["group"]).unwrap();
        assert_eq!(current["muted"], true);
        dot.ok(&["send", "@ana", folder]);
        let new = said(&ana.ok(&["read", "@dot", "--new"]));
        assert_eq!(new.last(), Some(&format!("dot: {folder}")));
        ana.ok(&["disappear", "@dot", "1m"]);
    }
}

/// Boss has two groups, each with another member of longest standing, and restarts them so many times.
/// Once she has gone in this way, each must have that member as its admin.
fn succeed(restarts: usize, go: fn(&Fleet, &Member, [&str; 2])) {
    let mut fleet = Fleet::start(1, "");
    let [boss, ana, ben] = ["boss", "ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    let groups = ["ana", "ben"];
    for (veteran, newcomer) in [("ana", "ben"), ("ben", "ana")] {
        let id = text(&boss.ok(&["create", veteran, veteran])[0]["group"]).to_owned();
        boss.ok(&["add", &id, newcomer]);
        [&ana, &ben].iter().for_each(|it| drop(it.ok(&["accept", &id])));
    }
    let connect = || [&ana, &ben, &boss].iter().for_each(|it| drop(it.ok(&["status"])));
    for file in (0..restarts).map(|it| format!("people-{it}")) {
        fleet.admin(&["backup", &file]);
        lose_and_restore(&mut fleet, &file);
        connect();
        groups.iter().for_each(|it| drop(boss.ok(&["restart", it])));
        connect();
    }
    go(&fleet, &boss, groups);
    for veteran in groups {
        ana.ok(&["send", veteran, "who is in charge?"]);
        let admins = ana.ok(&["show", veteran])[0]["policy"]["admins"].take();
        assert!(admins == serde_json::json!([veteran]), "a newcomer succeeds: {admins}");
    }
}

/// Bug WO2.
#[test]
fn the_member_of_longest_standing_succeeds_an_admin_who_leaves_a_restarted_group() {
    for restarts in [1, 2] {
        succeed(restarts, |_, boss, groups| {
            groups.iter().for_each(|it| drop(boss.ok(&["leave", it])))
        });
    }
}

/// Bug SR5.
#[test]
fn also_if_she_has_yet_to_read_that_she_is_the_last() {
    succeed(1, |fleet, boss, groups| {
        let co = Member::enrol(fleet, "co", 0);
        for group in groups {
            boss.ok(&["add", group, "co"]);
            boss.ok(&["policy", group, "--promote=co"]);
            let id = text(&boss.ok(&["show", group])[0]["group"]).to_owned();
            ["accept", "leave"].iter().for_each(|it| drop(co.ok(&[it, &id])));
            boss.ok(&["leave", &id]);
        }
    });
}

/// Open bug WO2. Her own device does nothing, and the others' must all reach the same answer.
#[test]
#[should_panic(expected = "a newcomer succeeds")]
fn and_one_who_is_off_boarded() {
    succeed(1, |fleet, _, _| drop(fleet.admin(&["offboard", "boss"])));
}

/// Bug UO4. Eve has a new invitation, Fay links her next phone, and Zoe was awaited.
#[test]
fn whoever_gets_a_phone_while_a_group_is_frozen_is_not_taken_for_a_removed_device() {
    for has_read_further in [false, true] {
        let mut fleet = Fleet::start(1, "");
        let [ana, ben, eve, fay] =
            ["ana", "ben", "eve", "fay"].map(|it| Member::enrol(&fleet, it, 0));
        let code = fleet.invite(&["zoe"]).to_code();
        ana.ok(&["create", "Dock", "ben", "eve", "fay", "zoe"]);
        ben.ok(&["accept", &ana.id("Dock")]);
        fleet.admin(&["backup", "people"]);
        has_read_further.then(|| ben.ok(&["rotate", "Dock"]));
        lose_and_restore(&mut fleet, "people");
        let linked = text(&fay.ok(&["devices", "link", "--no-wait"])[0]["code"]).to_owned();
        let codes = [("eve-2", fleet.invite(&["eve"]).to_code()), ("fay-2", linked), ("zoe", code)];
        let phones = codes.map(|(folder, code)| enrol(&fleet, folder, &code).0);
        for old in [eve, fay] {
            fleet.admin(&["revoke", text(&old.ok(&["status"])[0]["device"])]);
        }
        ana.ok(&["restart", "Dock"]);
        ben.ok(&["send", "Dock", "after"]);
        assert!(phones.iter().all(|it| has_read(it, "after")));
    }
}

/// Bug UO2.
#[test]
fn a_restart_adds_nobody_who_has_been_given_the_handle_of_somebody_awaited() {
    let mut fleet = Fleet::start(1, "");
    let [ana, _] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    fleet.admin(&["backup", "people"]);
    fleet.invite(&["zoe"]);
    ana.ok(&["add", "Dock", "zoe"]);
    lose_and_restore(&mut fleet, "people");
    invited_again(&fleet, "zoe");
    ana.fails(&["restart", "Dock"], 10, "restarted, but without zoe");
    assert_eq!(people(&ana, "Dock"), "ana ben");
}

/// Restarts a group, and confirms that if it lacks a witness.
fn restart_anyway(admin: &Member) {
    let output = admin.command(&["restart", "Dock"]).output().unwrap();
    if let Some((_, rest)) = String::from_utf8_lossy(&output.stderr).split_once("--confirm ") {
        admin.ok(&["restart", "Dock", "--confirm", rest.split('`').next().unwrap()]);
    }
}

/// Cy, a second admin, does this after the backup. He is then away while it is twice restored and restarted.
fn away_through_two_restarts(act: fn(&Member, &Member, &str)) -> (Fleet, [Member; 3], String) {
    let mut fleet = Fleet::start(1, "");
    let [ana, cy, eve] = ["ana", "cy", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "cy", "eve"]);
    ana.ok(&["policy", "Dock", "--promote=cy"]);
    let first = ana.id("Dock");
    [&cy, &eve].iter().for_each(|it| drop(it.ok(&["accept", &first])));
    fleet.admin(&["backup", "people"]);
    act(&cy, &eve, &first);
    for _ in 0..2 {
        lose_and_restore(&mut fleet, "people");
        restart_anyway(&ana);
    }
    (0..2).for_each(|_| drop(cy.ok(&["status"])));
    (fleet, [ana, cy, eve], first)
}

/// Bug UO3.
#[test]
fn a_group_whose_restart_was_lost_is_not_restarted_again_by_a_witness_who_was_away() {
    let (_fleet, [ana, cy, _], first) =
        away_through_two_restarts(|cy, _, id| drop(cy.ok(&["disappear", id, "1h"])));
    cy.ok(&["restart", &first]);
    cy.ok(&["send", "Dock", "secret"]);
    let groups = ana.ok(&["groups"]);
    assert_eq!(groups.iter().filter(|it| it["status"] == "member").count(), 1);
    let read = ana.ok(&["read", "Dock"]);
    assert_eq!(read.iter().find(|it| it["text"] == "secret").unwrap()["lifetime_s"], 3600);
}

/// Bug UO1.
#[test]
fn a_member_who_is_away_through_two_restarts_sends_nothing_to_somebody_who_had_gone() {
    let (_fleet, [_, cy, eve], _) =
        away_through_two_restarts(|cy, _, id| drop(cy.ok(&["remove", id, "eve"])));
    cy.fails(&["send", "Dock", "gate code", "--timeout=5s"], 4, "eve was no longer in this group");
    assert!(!has_read(&eve, "gate code"));
}

/// Bug UO1.
#[test]
fn and_his_leave_holds() {
    let (_fleet, [ana, cy, _], _) =
        away_through_two_restarts(|cy, _, id| drop(cy.ok(&["leave", id])));
    ana.ok(&["send", "Dock", "after"]);
    assert_eq!(people(&ana, "Dock"), "ana eve");
    assert!(!has_read(&cy, "after"));
}

/// Bug UO5. The others have since gone on to a later epoch than his, on another branch.
#[test]
fn a_member_whose_removal_of_somebody_was_rolled_back_sends_nothing_to_her_after_a_restart() {
    let mut fleet = Fleet::start(1, "");
    let [ana, cy, eve] = ["ana", "cy", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "cy", "eve"]);
    ana.ok(&["policy", "Dock", "--promote=cy"]);
    cy.ok(&["accept", &ana.id("Dock")]);
    copy_folders(&mut fleet, &[0], "data", "image");
    cy.ok(&["remove", "Dock", "eve"]);
    copy_folders(&mut fleet, &[0], "image", "data");
    (0..3).for_each(|_| drop(ana.ok(&["rotate", "Dock"])));
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    restart_anyway(&ana);
    cy.ok(&["status"]);
    cy.fails(&["send", "Dock", "gate code", "--timeout=5s"], 4, "eve was no longer in this group");
    assert!(!has_read(&eve, "gate code"));
}

/// Eve has enrolled a second phone, which Ana has not seen seated when she restarts their group.
fn restart_without_a_second_phone(is_seated: bool) -> (Fleet, [Member; 3]) {
    let mut fleet = Fleet::start(1, "");
    let [ana, eve] = ["ana", "eve"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "eve"]);
    eve.ok(&["accept", &ana.id("Dock")]);
    let (phone, _) = enrol(&fleet, "phone", &fleet.invite(&["eve"]).to_code());
    is_seated.then(|| eve.ok(&["send", "Dock", "before"]));
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["restart", "Dock"]);
    (fleet, [ana, eve, phone])
}

/// Bug UO6.
#[test]
fn a_second_phone_that_a_restart_has_passed_over_is_added_by_the_first() {
    for is_seated in [false, true] {
        let (_fleet, [ana, eve, phone]) = restart_without_a_second_phone(is_seated);
        eve.ok(&["status"]);
        eve.ok(&["send", "Dock", "from eve"]);
        ana.ok(&["send", "Dock", "from ana"]);
        assert!(has_read(&phone, "from eve") && has_read(&phone, "from ana"));
    }
}

/// Open bug UO6.
#[test]
#[should_panic(expected = "it passes her phone by")]
fn and_gets_what_is_sent_before_the_first_has_connected() {
    let (_fleet, [ana, eve, phone]) = restart_without_a_second_phone(false);
    ana.ok(&["send", "Dock", "from ana"]);
    eve.ok(&["send", "Dock", "from eve"]);
    assert!(has_read(&phone, "from ana"), "it passes her phone by");
}

/// Open bug RR4. Only the conversation's last records are lost, and Ben had not read those.
#[test]
#[should_panic(expected = "she never reads it")]
fn what_is_written_after_a_rollback_reaches_somebody_who_had_read_further() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["send", "@ben", "kept"]);
    ben.ok(&["accept", "@ana"]);
    copy_folders(&mut fleet, &[0], "data", "image");
    ana.ok(&["send", "@ben", "lost"]);
    ana.ok(&["rotate", "@ben"]);
    copy_folders(&mut fleet, &[0], "image", "data");
    ben.ok(&["send", "@ana", "confirmed"]);
    for member in [&ana, &ben, &ana, &ben] {
        member.command(&["status", "--timeout=15s"]).output().unwrap();
    }
    assert!(has_read(&ana, "confirmed"), "she never reads it");
}

/// Cy leaves and stays away. Ana adds him again between two restarts. Returns whether he then reads on.
fn is_back_after_two_restarts(has_ana_read_it: bool) -> bool {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, cy] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben", "cy"]);
    [&ben, &cy].iter().for_each(|it| drop(it.ok(&["accept", &ana.id("Dock")])));
    cy.ok(&["leave", "Dock"]);
    if has_ana_read_it { &ana } else { &ben }.ok(&["send", "Dock", "he has gone"]);
    for file in ["first", "second"] {
        fleet.admin(&["backup", file]);
        lose_and_restore(&mut fleet, file);
        restart_anyway(&ana);
        (file == "first").then(|| ana.ok(&["add", "Dock", "cy"]));
    }
    (0..2).for_each(|_| drop(cy.ok(&["status"])));
    ana.ok(&["send", "Dock", "welcome back"]);
    has_read(&cy, "welcome back")
}

/// Bug SR2.
#[test]
fn a_leave_that_the_first_restart_knew_of_undoes_no_later_addition() {
    assert!(is_back_after_two_restarts(true));
}

/// Open bug SR2. Only the backup had it, so his device cannot tell that the first restart left him out.
#[test]
#[should_panic(expected = "he has left again")]
fn nor_does_one_that_only_the_backup_knew_of() {
    assert!(is_back_after_two_restarts(false), "he has left again");
}
