//! Backups, history in flight and a restart that was half done at an upgrade.
//!
//! `fixtures/write-backups` wrote them, and shows what each person did.

use std::fs;

use super::{fixture, read};
use crate::backups::lose_everything;
use crate::earlier::link;
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};
use crate::restarting::stopped_restart;

/// The fixture as it was before its cluster was lost.
fn just_linked() -> Fleet {
    let fleet = fixture("598afa08/backups", 10);
    for folder in ["nodes", "homes"] {
        let path = fleet.dir.path();
        fs::remove_dir_all(path.join(folder)).unwrap();
        fs::rename(path.join("linked").join(folder), path.join(folder)).unwrap();
    }
    fleet.launched()
}

#[track_caller]
fn assert_has_quays_history(member: &Member, quay: &str) {
    let found = eventually("the history", || {
        member.ok(&["status"]);
        Some(member.ok(&["search", quay, "-n", "100"])).filter(|it| it.len() >= 2)
    });
    let words = found.iter().filter_map(|it| it["text"].as_str());
    assert_eq!(Vec::from_iter(words), ["kept", "fresh"]);
    assert!(found[0]["reactions"].to_string().contains('👍'), "{}", found[0]);
}

/// Restarts Quay, and returns who is in its successor. Ada's tablet is an admin's, and is newer than the
/// backup. So it may have removed somebody and can never say, and she must confirm the people.
fn restart(fleet: &Fleet) -> Vec<String> {
    let [ada, bram, cleo] = ["ada", "bram", "cleo"].map(|it| Member::at(fleet, it));
    bram.ok(&["status"]);
    let (quay, tablet) = (read(fleet, "quay"), read(fleet, "tablet"));
    let lacking = format!("may know of a removal: ada ({}).", tablet.trim());
    let (planned, confirm) = stopped_restart(&ada, quay.trim(), &lacking);
    ada.ok(&["restart", quay.trim(), &confirm]);
    ada.ok(&["send", "Quay", "after"]);
    eventually("the message", || {
        cleo.ok(&["search", "Quay", "after"]).into_iter().find(|it| it["text"] == "after")
    });
    let shown = ada.ok(&["show", "Quay"]).remove(0);
    let members = shown["members"].as_array().unwrap();
    let mut people = Vec::from_iter(members.iter().map(|it| text(&it["person"]).to_owned()));
    people.sort();
    assert_eq!(people.join(", "), planned);
    people
}

#[test]
fn history_that_was_on_its_way_to_a_linked_device_arrives() {
    let fleet = just_linked();
    let tablet = Member::at(&fleet, "tablet");
    eventually("its seat", || tablet.ok(&["groups"]).pop());
    assert_has_quays_history(&tablet, read(&fleet, "quay").trim());
}

#[test]
fn a_phones_backup_opens_on_its_replacement() {
    let fleet = just_linked();
    let (bram, new) = (Member::at(&fleet, "bram"), Member::at(&fleet, "new"));
    let _online = bram.spawn(&["notify"]);
    let invitation = Member::at(&fleet, "operator").ok(&["invite", "ada", "--another-device"]);
    new.ok(&["enrol", text(&invitation[0]["code"])]);
    eventually("its seat", || new.ok(&["groups"]).pop());
    let mut restore = new.command(&["restore", "ada.backup"]);
    restore.current_dir(&fleet.dir).env("HAWSER_BACKUP_PASSPHRASE", "tide tables for may");
    assert!(restore.output().unwrap().status.success());
    assert_has_quays_history(&new, read(&fleet, "quay").trim());
    assert_has_quays_history(&link(&fleet, &new, "spare"), read(&fleet, "quay").trim());
}

#[test]
fn a_restart_that_was_waiting_for_a_witness_ends_without_whom_he_had_removed() {
    assert_eq!(restart(&fixture("598afa08/backups", 10).launched()), ["ada", "bram", "cleo"]);
}

#[test]
fn a_clusters_backup_is_restored() {
    let mut fleet = just_linked();
    lose_everything(&mut fleet, &["may-found", "await-restore"]);
    let file = fleet.dir.path().join("cluster.backup");
    Member::at(&fleet, "operator").ok(&["admin", "restore", file.to_str().unwrap()]);
    assert_eq!(restart(&fleet), ["ada", "bram", "cleo", "eve"]);
}
