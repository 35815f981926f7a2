//! A cluster from the loss of its disks until it is open again, as its operator meets it.

use std::fs::File;

use hawser_protocol::wire::{BackupPage, LastKnown};
use hawser_relay::admin::backup_file::{Reader, Writer};
use hawser_relay::federation::load_authority;

use crate::backups::{lose_and_restore, lose_everything};
use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};

fn pages(fleet: &Fleet, file: &str) -> Vec<BackupPage> {
    let authority = load_authority(fleet.dir.path(), &fleet.federation).unwrap();
    let file = File::open(fleet.dir.path().join(file)).unwrap();
    Reader::new(file, authority.trust()).unwrap().map(Result::unwrap).collect()
}

fn write(fleet: &Fleet, file: &str, time_ms: u64, pages: &[BackupPage]) {
    let authority = load_authority(fleet.dir.path(), &fleet.federation).unwrap();
    let file = File::create(fleet.dir.path().join(file)).unwrap();
    let mut file = Writer::new(file, &authority, time_ms).unwrap();
    pages.iter().for_each(|page| file.write(page).unwrap());
    file.finish().unwrap();
}

/// Bugs XO4 and KA30.
#[test]
fn a_cluster_that_awaits_a_restore_says_so_and_takes_nothing_else() {
    let mut fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    fleet.admin(&["backup", "people"]);
    lose_everything(&mut fleet, &["may-found", "await-restore"]);

    let waiting = "waiting for a restore. Run `hawser admin restore FILE`";
    for command in [["invite", "cy"], ["admin", "status"]] {
        let output = fleet.hawser(&command);
        let is_told = String::from_utf8_lossy(&output.stderr).contains(waiting);
        assert!(is_told && !output.status.success(), "{output:?}");
    }
    // Bug WO3.
    assert_eq!((fleet.get(0, "/readyz").unwrap().0, fleet.metric(0, "ready")), (503, 0));
    assert_eq!(fleet.status(0)["phase"], "awaiting_restore");
    for order in [&["backup", "empty"][..], &["people"], &["retention", "90"]] {
        fleet.admin_refuses(order, waiting);
    }
    assert!(!fleet.dir.path().join("empty").exists());
    for order in [&["wait"][..], &["resume", "--cancel-invitations"]] {
        fleet.admin(order);
    }

    assert!(fleet.admin(&["restore", "people"]).starts_with("Restored"));
    assert!(fleet.admin(&["restore", "people"]).contains("nothing has changed"));
    assert_eq!(fleet.status(0)["phase"], "open");
    ana.ok(&["status"]);
    // The file is still on its disk.
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    Member::enrol(&fleet, "cy", 0);
}

/// Bug RR2.
#[test]
fn of_a_group_that_an_earlier_release_saved_twice_the_live_one_is_restored() {
    let mut fleet = Fleet::start(1, "");
    let [ana, _] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["create", "Dock", "ben"]);
    fleet.admin(&["backup", "people"]);
    let mut saved = pages(&fleet, "people");
    let live = saved.iter().find(|it| !it.groups.is_empty()).unwrap().clone();
    let report = LastKnown { epoch: 1 << 40, ..live.groups[0].clone() };
    // So many pages come between that the two are not in flight together.
    saved.extend(vec![BackupPage { shard: live.shard, ..BackupPage::default() }; 64]);
    saved.push(BackupPage { groups: vec![report], ..live.clone() });
    // The clock of the machine that made it was wrong, too.
    write(&fleet, "twice", u64::MAX / 2, &saved);

    lose_everything(&mut fleet, &["may-found", "await-restore"]);
    assert!(fleet.admin(&["restore", "twice"]).contains("Groups: 1."));
    fleet.admin(&["backup", "again"]);
    let again = pages(&fleet, "again").into_iter().flat_map(|it| it.groups);
    assert_eq!(Vec::from_iter(again.map(|it| it.epoch)), [live.groups[0].epoch]);
}

/// Bug RR3.
#[test]
fn a_restore_is_dated_after_its_backup_although_every_clock_is_behind() {
    let mut fleet = Fleet::init(1, "").with_wrong_clock().launched();
    let time_ms = |fleet: &Fleet| fleet.status(0)["time_ms"].as_u64();
    let ahead_ms = time_ms(&fleet).unwrap() + 3_600_000;
    // The operator's commands keep the true time, and everything else is at first an hour ahead.
    fleet.skip_to(1.0 / 24.0);
    let enrolled_after_ms = eventually("the time", || time_ms(&fleet).filter(|it| *it > ahead_ms));
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    let (leaver, code) = (Member::at(&fleet, "ben-2"), fleet.invite(&["ben"]).to_code());
    let left = text(&leaver.ok(&["enrol", &code])[0]["device"]).to_owned();
    ana.ok(&["create", "Dock", "ben"]);
    let old = ana.id("Dock");
    [&ben, &leaver].iter().for_each(|it| drop(it.ok(&["accept", &old])));
    leaver.ok(&["leave", &old]);
    fleet.admin(&["backup", "misdated"]);
    // The file is dated as if the operator's clock had agreed with the relays'. Otherwise this is ZA1.
    write(&fleet, "people", time_ms(&fleet).unwrap(), &pages(&fleet, "misdated"));

    fleet.signal(0, "STOP");
    fleet.skip_to(0.0);
    lose_everything(&mut fleet, &["may-found", "await-restore"]);
    fleet.admin_refuses(&["restore", "people"], "minutes behind the backup's");
    assert_eq!(fleet.status(0)["phase"], "awaiting_restore");
    fleet.skip_to(55.0 / 24.0 / 60.0);
    eventually("the time", || time_ms(&fleet).filter(|it| *it > ahead_ms - 6 * 60_000));
    fleet.admin(&["restore", "people"]);
    assert!(time_ms(&fleet) > Some(enrolled_after_ms), "her phone would not count as the backup's");

    fleet.skip_to(1.1 / 24.0);
    ana.ok(&["restart", "Dock"]);
    ben.ok(&["status"]);
    [&ben, &ana].iter().for_each(|it| drop(it.ok(&["send", "Dock", "after"])));
    assert!(!ana.ok(&["show", "Dock"])[0]["members"].to_string().contains(&left));
}

/// Bug XO13.
#[test]
fn a_device_that_slept_while_the_cluster_shrank_can_add_people_after_a_restore() {
    let mut fleet = Fleet::start(3, "");
    let [ana, _] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    ana.ok(&["status"]);
    fleet.admin(&["remove", "n1", "n2"]);
    [1, 2].into_iter().for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.federation.nodes.truncate(1);
    fleet.admin(&["backup", "people"]);
    lose_and_restore(&mut fleet, "people");
    ana.ok(&["create", "Dock", "ben"]);
}

/// Bug ZA1.
#[test]
fn a_backup_of_a_cluster_whose_time_was_once_ahead_is_restored() {
    let mut fleet = Fleet::init(1, "").with_wrong_clock().launched();
    let [ana, ben] = ["ana", "ben"].map(|it| Member::enrol(&fleet, it, 0));
    fleet.skip_to(1.0 / 24.0);
    let device = ben.ok(&["status"]).remove(0);
    let is_ahead = |fleet: &Fleet| {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        fleet.status(0)["time_ms"].as_u64().filter(|it| *it > now_ms + 3_000_000)
    };
    crate::fleet::eventually("the leap", || is_ahead(&fleet));
    fleet.admin(&["revoke", device["device"].as_str().unwrap()]);
    fleet.skip_to(0.0);
    fleet.admin(&["backup", "people"]);
    crate::backups::lose_and_restore(&mut fleet, "people");
    assert!(is_ahead(&fleet).is_some(), "the restore is dated before the backup's entries");
    ana.ok(&["status"]);
    ben.fails(&["status"], 3, "revoked");
}
