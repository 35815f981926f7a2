//! Backing up the directory, restoring it after every disk is lost, and restarting frozen groups.

use std::collections::BTreeSet;
use std::fs;

use hawser_relay::admin::{Base64, Operator, Order, OrderError};
use hawser_relay::federation::Directory;

use crate::clerks::appoint;
use crate::earlier::link;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

pub(crate) fn lose_everything(fleet: &mut Fleet, files: &[&str]) {
    let nodes = 0..fleet.federation.nodes.len();
    for node in nodes.clone() {
        fleet.end(node, "KILL");
        let data = fleet.path(node, "data");
        fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
        files.iter().for_each(|name| fs::write(data.join(name), "").unwrap());
    }
    nodes.clone().for_each(|node| fleet.launch(node));
    // `/readyz` would also wait for the restore.
    let is_ready = |node| (fleet.status(node)["ready"] == true).then_some(());
    nodes.for_each(|node| crate::fleet::eventually("readiness", || is_ready(node)));
}

pub(crate) fn lose_and_restore(fleet: &mut Fleet, file: &str) {
    lose_everything(fleet, &["may-found", "await-restore"]);
    fleet.admin(&["restore", file]);
}

/// Enrols a device in a folder of this name, and returns it with its id.
pub(crate) fn enrol(fleet: &Fleet, folder: &str, code: &str) -> (Member, String) {
    let member = Member::at(fleet, folder);
    let device = text(&member.ok(&["enrol", code])[0]["device"]).into();
    (member, device)
}

pub(crate) fn people(member: &Member, group: &str) -> String {
    let shown = member.ok(&["show", group]).remove(0);
    let all = ["members", "awaited"].iter().flat_map(|it| shown[it].as_array().unwrap());
    Vec::from_iter(BTreeSet::from_iter(all.map(|it| text(&it["person"])))).join(" ")
}

#[test]
fn a_restore_lets_in_whoever_could_connect_before_and_nobody_else() {
    let mut fleet = Fleet::start(3, "");
    let code = |fleet: &Fleet, args: &[&str]| fleet.invite(args).to_code();
    let [used, open, cancelled, stolen] = ["ana", "cy", "di", "eve"].map(|it| code(&fleet, &[it]));
    let ((ana, _), ben) = (enrol(&fleet, "ana", &used), Member::enrol(&fleet, "ben", 1));
    let (eve, revoked) = enrol(&fleet, "eve", &stolen);
    let recovery = fleet.hawser(&["invite", "ben", "--recovery"]).stdout;
    let recovery = String::from_utf8(recovery).unwrap();
    let (new_ben, _) = enrol(&fleet, "ben-2", recovery.trim());
    new_ben.ok(&["block", "ana"]);
    let [clerk, dismissed] = ["new", "old"].map(|name| appoint(&fleet, name, &["--prefix="]));
    let old_operator = Operator::load(&Directory::open(fleet.dir.path()).unwrap()).unwrap();
    for order in [
        &["revoke", &revoked][..],
        &["cancel", &cancelled],
        &["revoke-clerk", "old"],
        &["retention", "90"],
        &["revoke-operators"],
    ] {
        fleet.admin(order);
    }
    assert!(fleet.admin(&["backup", "people"]).contains("Accounts: 5."));
    fleet.admin_refuses(&["backup", "people"], "exists already");
    let late = Member::enrol(&fleet, "late", 0);

    (0..3).for_each(|node| drop(fs::remove_file(fleet.path(node, "learned/operators-from"))));
    lose_everything(&mut fleet, &["may-found", "await-restore"]);
    // Neither a revoked device nor a used code gets into the empty cluster first.
    assert!(
        !Member::at(&fleet, "early")
            .command(&["enrol", &used, "--timeout=2s"])
            .status()
            .unwrap()
            .success()
    );
    drop(eve.command(&["status", "--timeout=2s"]).output());
    for _ in 0..2 {
        assert!(fleet.admin(&["restore", "people"]).contains("Accounts: 5."));
    }
    fleet.end(0, "KILL");
    new_ben.ok(&["status"]);
    ana.fails(&["direct", "ben"], 3, "blocked");
    [eve, ben].iter().for_each(|it| it.fails(&["status"], 3, "revoked"));
    late.fails(&["status"], 3, "know neither this device nor its invitation");
    for (folder, code) in [("thief", &used[..]), ("thief-2", recovery.trim())] {
        Member::at(&fleet, folder).fails(&["enrol", code], 3, "used");
    }
    Member::at(&fleet, "di").fails(&["enrol", &cancelled], 3, "cancelled");
    ana.fails(&["clerk", &dismissed, "invite", "flo"], 3, "has been revoked");
    ana.ok(&["clerk", &clerk, "invite", "flo"]);
    enrol(&fleet, "cy", &open);
    assert!(fleet.admin(&["retention"]).contains("90 days"));
    let refusal = old_operator.order::<()>(&fleet.federation.nodes[1], &Order::Status);
    assert!(matches!(refusal, Err(OrderError::Refused(why)) if why.contains("revoked")));
}

#[test]
fn a_bad_file_or_a_cluster_that_is_not_empty_is_refused_and_a_repeat_revives_nothing() {
    let mut fleet = Fleet::start(1, "");
    let (ana, device) = enrol(&fleet, "ana", &fleet.invite(&["ana"]).to_code());
    ["people", "later"].iter().for_each(|file| drop(fleet.admin(&["backup", file])));
    fleet.admin_refuses(&["restore", "people"], "the cluster is not empty");
    ana.ok(&["status"]);

    lose_everything(&mut fleet, &["may-found", "await-restore"]);
    drop(ana.command(&["status", "--timeout=2s"]).output());
    let operator = Operator::load(&Directory::open(fleet.dir.path()).unwrap()).unwrap();
    let unsigned = Order::Restore { step: Base64(vec![24, 1]), signature: Base64(vec![0; 64]) };
    let refusal = operator.order::<()>(&fleet.federation.nodes[0], &unsigned);
    assert!(matches!(refusal, Err(OrderError::Refused(_))));
    let path = fleet.dir.path().join("people");
    let mut whole = fs::read(&path).unwrap();
    fs::write(path.with_file_name("short"), &whole[..whole.len() - 36]).unwrap();
    whole[60] ^= 1;
    fs::write(path.with_file_name("altered"), &whole).unwrap();
    fleet.admin_refuses(&["restore", "short"], "cut short");
    fleet.admin_refuses(&["restore", "altered"], "has been altered");
    fleet.admin_refuses(&["restore", "federation.toml"], "was not made by");
    Fleet::init(1, "").admin_refuses(&["restore", path.to_str().unwrap()], "another federation's");
    assert_eq!(fleet.status(0)["phase"], "awaiting_restore");

    fleet.admin(&["restore", "people"]);
    ana.ok(&["status"]);
    fleet.admin(&["revoke", &device]);
    fleet.admin(&["restore", "people"]);
    fleet.admin_refuses(&["restore", "later"], "it has another backup");
    ana.fails(&["status"], 3, "revoked");
}

#[test]
fn an_admin_who_missed_two_removals_restarts_the_group_without_either() {
    let mut fleet = Fleet::start(3, "");
    let [ana, ben, cy, eve, fay] =
        ["ana", "ben", "cy", "eve", "fay"].map(|it| Member::enrol(&fleet, it, 0));
    fleet.invite(&["gil"]);
    ana.ok(&["create", "Dock", "ben", "cy", "eve", "fay", "gil"]);
    let old = ana.id("Dock");
    ana.ok(&["policy", "Dock", "--add=admins", "--promote=ben"]);
    ana.ok(&["send", "Dock", "before"]);
    [&ben, &cy, &eve, &fay].iter().for_each(|it| drop(it.ok(&["accept", &old])));
    cy.ok(&["mute", "Dock"]);
    ana.fails(&["restart", "Dock"], 3, "only a frozen group");
    ben.ok(&["remove", "Dock", "eve"]);
    fleet.admin(&["backup", "people"]);
    ben.ok(&["remove", "Dock", "fay"]);
    lose_and_restore(&mut fleet, "people");

    cy.fails(&["send", "Dock", "held", "--timeout=2s"], 4, "");
    cy.fails(&["restart", "Dock"], 3, "only admins");
    ana.fails(&["restart", "Dock"], 4, "may know of a removal: ben");
    ben.ok(&["status"]);
    let restarted = ana.ok(&["restart", "Dock"]).remove(0);
    assert!(text(&restarted["continues"]["restart"]["text"]).ends_with("eve, fay."));
    ana.ok(&["send", "Dock", "after"]);

    let told = cy.command(&["status"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&told).contains("send it again in the new one"), "{told:?}");
    for member in [&ana, &ben, &cy] {
        member.expect("Dock", &["ana: after"]);
        assert_eq!(said(&member.ok(&["read", &old, "--all"])), ["ana: before"]);
        assert_eq!(people(member, "Dock"), "ana ben cy gil");
    }
    assert!(cy.ok(&["groups"]).iter().all(|it| it["muted"] == true));
    let policy = &cy.ok(&["show", "Dock"])[0]["policy"];
    assert_eq!((text(&policy["add"]), &policy["admins"]), ("admins", &["ana", "ben"].into()));
    [eve, fay].iter().for_each(|it| assert_eq!(it.ok(&["groups"]).len(), 1));
    ben.ok(&["restart", &old]);
    assert_eq!(ben.ok(&["groups"]).len(), 2);

    // The new group is lost in its turn, and is younger than the backup.
    cy.ok(&["send", "@ana", "hello"]);
    ana.ok(&["status"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["status"]);
    ben.ok(&["restart", "Dock"]);
    cy.ok(&["send", "Dock", "again"]);
    ana.expect("Dock", &["cy: again"]);
    cy.ok(&["restart", "@ana"]);
    cy.ok(&["send", "@ana", "still there?"]);
    ana.expect("@cy", &["cy: still there?"]);
}

#[test]
fn a_direct_conversation_that_one_person_had_yet_to_fetch_is_not_begun_twice_under_one_id() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, cy] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    fleet.admin(&["backup", "people"]);
    ana.ok(&["send", "@ben", "lost"]);
    ana.ok(&["send", "@cy", "lost"]);
    ana.ok(&["disappear", "@cy", "1h"]);
    lose_and_restore(&mut fleet, "people");

    ben.ok(&["send", "@ana", "after"]);
    ana.ok(&["status"]);
    assert_eq!(said(&ana.ok(&["read", "@ben"])), ["ben: after"]);
    ana.ok(&["send", "@ben", "reply"]);
    ben.expect("@ana", &["ben: after", "ana: reply"]);

    // Writing in a frozen one continues it, with the writer's settings.
    ana.ok(&["send", "@cy", "brief"]);
    let read = cy.ok(&["read", "@ana"]);
    assert_eq!(read.iter().find(|it| it["text"] == "brief").unwrap()["lifetime_s"], 3600);
}

#[test]
fn a_persons_devices_share_read_marks_and_history_again_after_a_restore() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    ana.ok(&["send", "Dock", "before"]);
    let second = link(&fleet, &ana, "second");
    eventually("the history", || second.ok(&["search", "Dock", "before"]).pop());
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    second.ok(&["status"]);
    ana.ok(&["restart", "Dock"]);
    let new = text(&ana.ok(&["show", "Dock"])[0]["group"]).to_owned();
    ben.ok(&["send", &new, "after"]);

    let unread = || {
        ana.ok(&["status"]);
        second.ok(&["groups"]).into_iter().find(|it| it["group"] == new).unwrap()["unread"].clone()
    };
    assert_eq!(unread(), 1);
    ana.ok(&["read", &new, "--new"]);
    eventually("the read mark", || (unread() == 0).then_some(()));
    let third = link(&fleet, &ana, "third");
    eventually("the history", || third.ok(&["search", &new, "after"]).pop());
}

/// Ana's group "Dock", of which Ben is an admin too. It is in the backup "people".
pub(crate) fn dock(fleet: &Fleet) -> [Member; 3] {
    let [ana, ben, eve] = ["ana", "ben", "eve"].map(|it| Member::enrol(fleet, it, 0));
    ana.ok(&["create", "Dock", "ben", "eve"]);
    ana.ok(&["policy", "Dock", "--promote=ben"]);
    fleet.admin(&["backup", "people"]);
    [ana, ben, eve]
}

/// Bug XO5.
#[test]
fn a_restart_names_a_member_whom_the_relays_no_longer_know() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    ben.ok(&["status"]);
    Member::enrol(&fleet, "dora", 0);
    ana.ok(&["add", "Dock", "dora"]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["status"]);
    ana.fails(&["restart", "Dock"], 10, "restarted, but without dora");
    assert_eq!(people(&ana, "Dock"), "ana ben eve");
    ana.ok(&["restart", "Dock"]);
}

#[test]
fn a_removal_that_is_asked_for_in_a_frozen_group_holds_in_the_restarted_one() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, _] = dock(&fleet);
    let old = ben.id("Dock");
    ben.ok(&["accept", &old]);
    lose_and_restore(&mut fleet, "people");
    ben.ok(&["status"]);
    ben.fails(&["remove", &old, "eve", "--timeout=4s"], 4, "");
    ana.ok(&["restart", "Dock"]);
    assert_eq!(people(&ana, "Dock"), "ana ben");
}

#[test]
fn a_second_phone_that_left_or_was_revoked_stays_out_of_the_restarted_group() {
    let mut fleet = Fleet::start(1, "");
    let [ana, ben, cy] = ["ana", "ben", "cy"].map(|it| Member::enrol(&fleet, it, 0));
    let another = |fleet: &Fleet, folder| enrol(fleet, folder, &fleet.invite(&["ben"]).to_code());
    let [(leaver, left), (_, stolen)] = ["ben-2", "ben-3"].map(|it| another(&fleet, it));
    ana.ok(&["create", "Dock", "ben", "cy"]);
    let old = ana.id("Dock");
    [&ben, &cy, &leaver].iter().for_each(|it| drop(it.ok(&["accept", &old])));
    leaver.ok(&["leave", &old]);
    fleet.admin(&["backup", "people"]);
    // Only Ana reads this, and Ben stays away.
    ben.ok(&["devices", "revoke", &stolen]);
    ana.ok(&["send", "Dock", "before"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["restart", "Dock"]);
    cy.ok(&["status"]);
    // A phone that enrols later is still due a seat.
    let (_, later) = enrol(&fleet, "cy-2", &fleet.invite(&["cy"]).to_code());
    [&cy, &ana].iter().for_each(|it| drop(it.ok(&["send", "Dock", "after"])));
    let members = ana.ok(&["show", "Dock"])[0]["members"].to_string();
    assert_eq!([left, stolen, later].map(|it| members.contains(&it)), [false, false, true]);
}

/// Bug BR4.
#[test]
fn a_direct_conversation_can_be_begun_without_a_lookup_after_a_restore() {
    let mut fleet = Fleet::start(1, "");
    let [ana, _, eve] = dock(&fleet);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["send", "@eve", "hello", "--no-wait", "--once=first"]);
    ana.ok(&["send", "@eve", "and again"]);
    ana.ok(&["send", "@eve", "hello", "--once=first"]);
    eve.expect("@ana", &["ana: hello", "ana: and again"]);
    ana.expect("@eve", &["ana: hello", "ana: and again"]);
}
