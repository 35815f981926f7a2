//! Every relay restored from a backup, and devices that only pretend so.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use hawser_protocol::wire::{Follow, Ping, ReadRange, Reason, Stamp, notice::Kind};

use crate::fleet::{ATTENDED, Fleet, eventually};
use crate::line::Line;
use crate::member::{Member, said, text};
use crate::phone::{GROUP, Phone};

const NODES: [usize; 3] = [0, 1, 2];

/// [Copies](copy_and_launch) and waits until they are ready, which may take the operator's word.
pub(crate) fn copy_folders(fleet: &mut Fleet, nodes: &[usize], from: &str, to: &str) {
    copy_and_launch(fleet, nodes, from, to);
    nodes.iter().for_each(|node| fleet.await_resumed(*node));
}

/// Stops these nodes, replaces one folder of each with a copy of another, and starts them again.
pub(crate) fn copy_and_launch(fleet: &mut Fleet, nodes: &[usize], from: &str, to: &str) {
    nodes.iter().for_each(|node| _ = fleet.end(*node, "KILL"));
    for &node in nodes {
        copy(fleet, node, from, to);
        fleet.launch(node);
    }
}

fn copy(fleet: &Fleet, node: usize, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| fleet.path(node, name));
    _ = fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn alarms(member: &Member, group: &str) -> Vec<String> {
    let entries = member.ok(&["read", group, "--all"]);
    let alarms = entries.iter().filter(|entry| entry["kind"] == "alarm");
    alarms.map(|alarm| text(&alarm["reason"]).to_owned()).collect()
}

#[track_caller]
fn assert_alarmed_once(member: &Member, group: &str) {
    let alarms = alarms(member, group);
    assert!(matches!(&alarms[..], [alarm] if alarm.contains("have lost messages")), "{alarms:?}");
}

fn assert_operator_is_told(fleet: &Fleet) {
    for node in NODES {
        eventually("the metric", || (fleet.metric(node, "rolled_back_shards") == 1).then_some(()));
    }
    fleet.admin_refuses(&["wait"], "ROLLED BACK");
    fleet.admin_refuses(&["status"], "ROLLED BACK");
}

fn assert_operator_is_not_told(fleet: &Fleet) {
    fleet.admin(&["wait"]);
    fleet.admin(&["status"]);
    assert_eq!(NODES.map(|node| fleet.metric(node, "rolled_back_shards")), [0; 3]);
}

#[test]
fn restoring_every_relay_alarms_the_devices_that_are_ahead_and_the_operator() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [ada, bram, chidi] = ["ada", "bram", "chidi"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram", "chidi"]);
    ada.ok(&["create", "Yard", "bram"]);
    ada.ok(&["send", "Quay", "kept"]);
    [&bram, &chidi].iter().for_each(|member| member.expect("Quay", &["ada: kept"]));
    copy_folders(&mut fleet, &NODES, "data", "backup");
    ada.ok(&["send", "Quay", "lost"]);
    bram.expect("Quay", &["ada: kept", "ada: lost"]);
    copy_folders(&mut fleet, &NODES, "backup", "data");

    assert_alarmed_once(&ada, "Quay");
    assert_operator_is_told(&fleet);
    // Chidi missed what was lost, and takes the log past Bram's cursor before Bram connects.
    (0..3).for_each(|_| drop(chidi.ok(&["send", &chidi.id("Quay"), "on another branch"])));
    assert_alarmed_once(&bram, "Quay");
    assert_eq!(said(&bram.ok(&["read", "Quay", "--all"])), ["ada: kept", "ada: lost"]);
    ada.fails(&["--timeout=1s", "send", "Quay", "held"], 4, "not confirmed");
    assert_eq!(said(&chidi.timeline("Quay")).len(), 4);
    // A group that lost nothing goes on.
    ada.ok(&["send", "Yard", "still here"]);
    bram.expect("Yard", &["ada: still here"]);

    crate::retention::restart(&mut fleet);
    assert_operator_is_told(&fleet);
    fleet.admin(&["acknowledge-rollback"]);
    [&ada, &bram].iter().for_each(|member| assert_alarmed_once(member, "Quay"));
    assert_operator_is_not_told(&fleet);
}

/// Bug XC1. The restored relays go by the backup's time until they are told the true one.
#[test]
fn a_rollback_to_last_nights_backup_is_noticed_with_default_settings() {
    for lost_after_s in [0.0, 1800.0] {
        let mut fleet = Fleet::init(3, "").with_wrong_clock().launched();
        let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
        ada.ok(&["create", "Quay", "bram"]);
        ada.ok(&["send", "Quay", "kept"]);
        bram.expect("Quay", &["ada: kept"]);
        copy_folders(&mut fleet, &NODES, "data", "backup");
        fleet.skip_to(lost_after_s / 86_400.0);
        ada.ok(&["send", "Quay", "lost"]);
        NODES.iter().for_each(|node| _ = fleet.end(*node, "KILL"));
        fleet.skip_to(0.25);
        for node in NODES {
            copy(&fleet, node, "backup", "data");
            fleet.launch(node);
        }
        NODES.iter().for_each(|node| fleet.await_resumed(*node));

        (0..3).for_each(|_| drop(bram.ok(&["send", &bram.id("Quay"), "on another branch"])));
        assert_alarmed_once(&ada, "Quay");
        assert_operator_is_told(&fleet);
    }
}

#[test]
fn a_rolled_back_group_resumes_when_the_newer_disks_are_put_back() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    copy_folders(&mut fleet, &NODES, "data", "older");
    ada.ok(&["create", "Quay", "bram"]);
    ada.ok(&["send", "Quay", "one"]);
    bram.expect("Quay", &["ada: one"]);
    copy_folders(&mut fleet, &NODES, "data", "newer");
    copy_folders(&mut fleet, &NODES, "older", "data");
    // The relays do not even know of the group.
    assert_alarmed_once(&bram, "Quay");
    assert_operator_is_told(&fleet);
    bram.fails(&["--timeout=1s", "send", &bram.id("Quay"), "two"], 4, "not confirmed");

    copy_folders(&mut fleet, &NODES, "newer", "data");
    bram.ok(&["send", "Quay", "three"]);
    ada.expect("Quay", &["ada: one", "bram: two", "bram: three"]);
    assert_operator_is_not_told(&fleet);
}

#[test]
fn restoring_a_majority_of_relays_alarms_nobody() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    copy_folders(&mut fleet, &NODES, "data", "backup");
    ada.ok(&["send", "Quay", "one"]);
    // The node that is not restored must have the message.
    Member::enrol(&fleet, "chidi", 2);
    fleet.admin(&["wait"]);
    copy_folders(&mut fleet, &[0, 1], "backup", "data");
    ada.ok(&["send", "Quay", "two"]);
    [&ada, &bram].iter().for_each(|member| member.expect("Quay", &["ada: one", "ada: two"]));
    assert_operator_is_not_told(&fleet);
    assert_eq!(NODES.map(|node| fleet.metric(node, "lost_cursors_total")), [0; 3]);
}

/// Bug TK3. A device that is far behind has saved a lost commit, and has not yet read so far.
#[test]
fn a_range_from_a_record_of_a_lost_branch_is_refused_for_good() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [mut ana] = Phone::crew(&fleet, [0]);
    copy_folders(&mut fleet, &NODES, "data", "backup");
    ana.reconnect(&fleet, 0);
    let next = ana.cursor.unwrap();
    ana.post(&["lost"]);
    let stamp = ana.ask(Ping {}, |it| match it {
        Kind::Record(record) => Some(Stamp { time_ms: record.time_ms, tag: record.time_tag }),
        _ => None,
    });
    copy_folders(&mut fleet, &NODES, "backup", "data");

    let mut line = Line::dial(&fleet, 1).unwrap();
    line.greet(&ana.identity, Vec::new()).unwrap();
    let range = ReadRange { group: GROUP, cursor: next + 1, stamp, ..ReadRange::default() };
    let reason = eventually("a final refusal", || {
        line.send(vec![range.into()]);
        let Some(Kind::Refusal(refusal)) = line.wait() else { return None };
        Some(refusal.reason()).filter(|it| it.is_final())
    });
    assert_eq!(reason, Reason::RolledBack);
    assert_operator_is_told(&fleet);
}

#[test]
fn members_that_lie_about_their_cursors_page_nobody() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let mut crew = Phone::crew(&fleet, NODES);
    crew[0].post(&["real"]);
    let real = crew[1].ask(Follow { group: GROUP, next: 2, ..Follow::default() }, |it| match it {
        Kind::Record(record) => Some(Stamp { time_ms: record.time_ms, tag: record.time_tag }),
        _ => None,
    });
    // A stop of every node leaves an interval in the log, in which a liar can date its record.
    NODES.iter().for_each(|node| _ = fleet.end(*node, "KILL"));
    std::thread::sleep(std::time::Duration::from_secs(1));
    let stopped_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 500;
    NODES.iter().for_each(|node| fleet.launch(*node));
    NODES.iter().for_each(|node| fleet.await_resumed(*node));

    for (liar, node) in crew.iter().zip(NODES) {
        let answer = |last| {
            let mut line = Line::dial(&fleet, node).unwrap();
            line.greet(
                &liar.identity,
                vec![Follow { group: GROUP, next: 1000, last, ..Follow::default() }],
            )
            .unwrap();
            std::iter::from_fn(|| line.wait()).find_map(|notice| match notice {
                Kind::Head(_) => Some(Ok(())),
                Kind::Refusal(refusal) => Some(Err(refusal.reason())),
                _ => None,
            })
        };
        assert_eq!(answer(real), Some(Ok(())));
        assert_eq!(answer(Stamp { time_ms: u64::MAX, ..real }), Some(Err(Reason::RolledBack)));
        for tag in [0, real.tag] {
            assert_eq!(answer(Stamp { time_ms: stopped_ms, tag }), Some(Err(Reason::RolledBack)));
        }
    }
    crew.iter_mut().zip(NODES).for_each(|(phone, node)| phone.reconnect(&fleet, node));
    crew[1].say(&["as before"]);
    assert_eq!(crew[2].hear(2), ["real", "as before"]);
    assert_eq!(NODES.map(|node| fleet.metric(node, "lost_cursors_total")), [3; 3]);
    assert_operator_is_not_told(&fleet);
}

#[test]
fn the_owner_can_revoke_a_phone_that_the_thief_linked_after_a_restore() {
    let mut fleet = Fleet::start(1, ATTENDED);
    let (ana, [stolen, impostor]) =
        (Member::enrol(&fleet, "ana", 0), ["stolen", "impostor"].map(|it| Member::at(&fleet, it)));
    let link = |sponsor: &Member, new: &Member| {
        let invitation = sponsor.ok(&["devices", "link", "--no-wait"]);
        text(&new.ok(&["enrol", text(&invitation[0]["code"])])[0]["device"]).to_owned()
    };
    let stolen_id = link(&ana, &stolen);
    copy_folders(&mut fleet, &[0], "data", "backup");
    fleet.admin(&["revoke", &stolen_id]);
    ana.ok(&["status"]);
    copy_folders(&mut fleet, &[0], "backup", "data");
    let impostor_id = link(&stolen, &impostor);
    fleet.admin(&["revoke", &stolen_id]);

    ana.fails(&["status"], 0, "If it is not yours: hawser devices revoke");
    ana.fails(&["devices", "share", &impostor_id], 2, "not one of your devices");
    ana.ok(&["devices", "revoke", &impostor_id]);
    impostor.fails(&["status"], 3, "revoked");
}

#[test]
fn the_owner_can_revoke_a_phone_when_a_restore_has_lost_the_revocation_of_another() {
    let mut fleet = Fleet::start(1, ATTENDED);
    let ana = Member::enrol(&fleet, "ana", 0);
    let phones = ["first", "second"].map(|it| Member::at(&fleet, it));
    let ids = phones.each_ref().map(|new| {
        let invitation = ana.ok(&["devices", "link", "--no-wait"]);
        text(&new.ok(&["enrol", text(&invitation[0]["code"])])[0]["device"]).to_owned()
    });
    copy_folders(&mut fleet, &[0], "data", "backup");
    ana.ok(&["devices", "revoke", &ids[0]]);
    ana.ok(&["status"]);
    copy_folders(&mut fleet, &[0], "backup", "data");

    ana.ok(&["devices", "revoke", &ids[1]]);
    phones[1].fails(&["status"], 3, "revoked");
}

/// Bug N161. The relays have lost both the enrolments and their ends, so there is nothing to revoke.
#[test]
fn a_device_that_enrolled_and_was_ended_in_a_lost_period_does_not_enrol_again() {
    let mut fleet = Fleet::start(1, ATTENDED);
    let ana = Member::enrol(&fleet, "ana", 0);
    let [linked, invited, late, tablet] =
        ["linked", "invited", "late", "tablet"].map(|it| Member::at(&fleet, it));
    let link = || text(&ana.ok(&["devices", "link", "--no-wait"])[0]["code"]).to_owned();
    let enrol = |new: &Member, code: &str| text(&new.ok(&["enrol", code])[0]["device"]).to_owned();
    ana.ok(&["create", "Quay"]);
    let kept = fleet.invite(&["bram"]).to_code();
    copy_folders(&mut fleet, &[0], "data", "backup");
    ana.ok(&["send", "Quay", "lost"]);
    let codes = [link(), fleet.invite(&["ana"]).to_code()];
    for (stolen, code) in [&linked, &invited].into_iter().zip(&codes) {
        fleet.admin(&["revoke", &enrol(stolen, code)]);
    }
    let eve = Member::enrol(&fleet, "eve", 0);
    fleet.admin(&["offboard", "eve"]);
    copy_folders(&mut fleet, &[0], "backup", "data");
    assert_alarmed_once(&ana, "Quay");
    eventually("the proof", || (fleet.metric(0, "rolled_back_shards") == 1).then_some(()));
    fleet.admin(&["acknowledge-rollback"]);

    [&linked, &invited, &eve].iter().for_each(|it| it.fails(&["status"], 3, "from a backup"));
    for (index, code) in codes.iter().enumerate() {
        Member::at(&fleet, &format!("spare{index}")).fails(&["enrol", code], 3, "from a backup");
    }
    // An invitation that the backup has still works, and so does whatever is made from now on.
    enrol(&late, &kept);
    enrol(&tablet, &link());
    Member::enrol(&fleet, "chidi", 0);
}

/// The relays lose Bram's removal from one group, and all of another.
fn a_lost_removal() -> (Fleet, Member, Member) {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["send", &bram.id("Quay"), "hello"]);
    copy_folders(&mut fleet, &NODES, "data", "backup");
    ada.ok(&["create", "Lost"]);
    ada.ok(&["remove", "Quay", "bram"]);
    bram.sees("Quay", "status", "removed");
    copy_folders(&mut fleet, &NODES, "backup", "data");

    (fleet, ada, bram)
}

/// Bug B12.
#[test]
fn a_device_whose_removal_was_lost_is_warned() {
    let (_fleet, _ada, bram) = a_lost_removal();
    bram.ok(&["status"]);
    assert_eq!(alarms(&bram, "Quay").len(), 1, "he is not warned");
}

/// Bugs B12 and N670.
#[test]
fn a_group_that_a_restore_has_stopped_or_lost_says_so_and_can_be_left() {
    let (_fleet, ada, _bram) = a_lost_removal();
    ada.ok(&["status"]);
    ada.fails(&["--timeout=1s", "send", "Quay", "held"], 4, "the relays have lost part of it");
    for group in ["Quay", "Lost"] {
        ada.ok(&["leave", group]);
        ada.sees(group, "status", "removed");
    }
}

/// Bug SA1.
#[test]
fn a_relay_that_is_put_back_from_a_lost_period_rejoins_with_the_clusters_history() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let [ada, bram] = [("ada", 0), ("bram", 2)].map(|(name, at)| Member::enrol(&fleet, name, at));
    let chidi = Member::enrol(&fleet, "chidi", 0);
    ada.ok(&["create", "Quay", "bram"]);
    chidi.ok(&["create", "Yard"]);
    copy_folders(&mut fleet, &NODES, "data", "monday");
    chidi.ok(&["send", "Yard", "lost"]);
    copy_folders(&mut fleet, &NODES, "data", "tuesday");
    copy_folders(&mut fleet, &NODES, "monday", "data");
    let sent = ["one", "two", "three"];
    sent.iter().for_each(|text| _ = ada.ok(&["send", "Quay", text]));

    copy_folders(&mut fleet, &[2], "tuesday", "data");
    assert!(fleet.path(2, "data/log/damaged/diverged-1/archive").exists(), "{}", fleet.log(2));
    fleet.end(0, "KILL");
    bram.expect("Quay", &sent.map(|text| format!("ada: {text}")));
}

#[test]
fn such_a_relay_starts_again_although_its_program_has_been_replaced() {
    let mut fleet = Fleet::start(3, ATTENDED);
    let ada = Member::enrol(&fleet, "ada", 0);
    copy_folders(&mut fleet, &NODES, "data", "monday");
    ada.ok(&["create", "Lost"]);
    copy_folders(&mut fleet, &NODES, "data", "tuesday");
    copy_folders(&mut fleet, &NODES, "monday", "data");
    Member::enrol(&fleet, "bram", 0).ok(&["create", "Quay"]);

    // It cannot find out that it has diverged until the others answer.
    [0, 1].into_iter().for_each(|node| fleet.signal(node, "STOP"));
    fleet.end(2, "KILL");
    copy(&fleet, 2, "tuesday", "data");
    let program = fleet.path(2, "hawser").display().to_string();
    fleet.launch_after(2, &format!("cp \"$0\" {program} && exec {program} relay --config \"$1\""));
    eventually("its start", || fleet.get(2, "/healthz"));
    fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(crate::fleet::HAWSER, &program).unwrap();
    [0, 1].into_iter().for_each(|node| fleet.signal(node, "CONT"));
    fleet.await_resumed(2);
    assert!(fleet.path(2, "data/log/damaged/diverged-1/archive").exists(), "{}", fleet.log(2));
}
