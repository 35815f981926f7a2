//! Cold starts with no operator, and the invitations that wait for one.

use std::process::Command;

use hawser_relay::admin::Order;

use crate::fleet::{ATTENDED, Fleet, UNCAPPED, eventually};
use crate::founders::{A_DAY, await_expiry, give};
use crate::member::{Member, text};
use crate::rollback::copy_and_launch;

fn cut_power(fleet: &mut Fleet, nodes: usize) {
    (0..nodes).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..nodes).for_each(|node| fleet.launch(node));
    (0..nodes).for_each(|node| fleet.await_ready(node));
}

#[track_caller]
fn assert_held(member: &Member, code: &str) {
    member.fails(&["enrol", code], 3, "hawser admin resume");
}

#[test]
fn after_a_power_cut_only_earlier_invitations_wait_for_the_operator() {
    for (nodes, tables) in [(1, ATTENDED), (3, A_DAY)] {
        let mut fleet = Fleet::start(nodes, tables);
        let (ana, earlier) = (Member::enrol(&fleet, "ana", 0), fleet.invite(&["cy"]).to_code());
        cut_power(&mut fleet, nodes);
        let bram = Member::enrol(&fleet, "bram", 0);
        let created = ana.ok(&["create", "Quay", "bram"]);
        let group = text(&created[0]["group"]);
        ana.ok(&["send", group, "the lights are back"]);
        let has_it = |it: &serde_json::Value| it["text"] == "the lights are back";
        eventually("the message", || bram.ok(&["read", group, "--all"]).into_iter().find(has_it));

        let cy = Member::at(&fleet, "cy");
        assert_held(&cy, &earlier);
        assert_eq!(fleet.metric(0, "invitations_held"), 1);
        let status = fleet.hawser(&["admin", "status"]);
        let said = [status.stdout, status.stderr].concat();
        assert!(String::from_utf8_lossy(&said).contains("recovery codes wait"));
        fleet.admin_refuses(&["resume"], "--keep-invitations");
        assert!(fleet.admin(&["resume", "--keep-invitations"]).contains("has resumed"));
        assert_eq!(fleet.metric(0, "invitations_held"), 0);
        cy.ok(&["enrol", &earlier]);
    }
}

/// Bug R3, with the default settings. An image of the one relay would start by itself for ever.
#[test]
fn one_relay_on_loopback_grows_to_three_only_on_the_operators_promise() {
    let mut fleet = Fleet::start(1, ATTENDED);
    (0..2).for_each(|_| fleet.spare());
    fleet.admin_refuses(&["add", "n1", "n2"], "--skip-wait");
    assert_eq!(fleet.status(0)["nodes"].as_array().unwrap().len(), 1, "nothing is ordered");
    fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    cut_power(&mut fleet, 3);
}

/// An invitation is open in a backup. It is used, its device is revoked, and the backup is put back.
fn restore_an_open_invitation(tables: &str, restore_and_launch: impl Fn(&mut Fleet)) {
    let mut fleet = Fleet::start(1, tables);
    let (stolen, code) = (Member::at(&fleet, "stolen"), fleet.invite(&["ana"]).to_code());
    fleet.signal(0, "STOP");
    let folders = ["data", "backup"].map(|name| fleet.path(0, name));
    assert!(Command::new("cp").arg("-a").args(folders).status().unwrap().success());
    fleet.signal(0, "CONT");
    fleet.admin(&["revoke", text(&stolen.ok(&["enrol", &code])[0]["device"])]);
    restore_and_launch(&mut fleet);
    fleet.await_ready(0);
    assert_held(&Member::at(&fleet, "early"), &code);
    fleet.admin_refuses(&["resume"], "--cancel-invitations");
    fleet.admin(&["resume", "--cancel-invitations"]);
    Member::at(&fleet, "again").fails(&["enrol", &code], 3, "");
    Member::enrol(&fleet, "bram", 0);
}

/// Bug N161.
#[test]
fn a_restore_does_not_revive_an_invitation_whose_device_was_revoked() {
    for tables in [ATTENDED, A_DAY] {
        restore_an_open_invitation(tables, |fleet| copy_and_launch(fleet, &[0], "backup", "data"));
    }
}

/// Bug GC6. Files that have not changed since the backup are left alone.
#[test]
fn nor_does_a_restore_in_place() {
    restore_an_open_invitation(ATTENDED, |fleet| {
        fleet.end(0, "KILL");
        let mirror = "for it in $(find . -type f); do cmp -s $it ../backup/$it || rm $it; done
            tar -C ../backup -c . | tar -x --skip-old-files";
        let mut shell = Command::new("sh");
        shell.args(["-c", mirror]).current_dir(fleet.path(0, "data"));
        assert!(shell.status().unwrap().success());
        fleet.launch(0);
    });
}

/// Bugs N161 and SE1. The command ends once it has given the word.
#[test]
fn nor_does_a_resume_that_is_interrupted_or_a_restart_after_that() {
    restore_an_open_invitation(UNCAPPED, |fleet| {
        copy_and_launch(fleet, &[0], "backup", "data");
        await_expiry(fleet);
        give(fleet, &[Order::Resume]);
        fleet.await_ready(0);
        fleet.end(0, "KILL");
        fleet.launch(0);
        await_expiry(fleet);
        give(fleet, &[Order::Resume]);
    });
}

/// Bugs HE2 and EE3. The clocks hold local time, until NTP has stepped them.
#[test]
fn clocks_that_are_ahead_at_a_cold_start_refuse_no_later_invitation() {
    let mut fleet = Fleet::init(3, A_DAY).with_wrong_clock().launched();
    let ana = Member::enrol(&fleet, "ana", 0);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.skip_to(0.5);
    (0..3).for_each(|node| fleet.launch(node));
    (0..3).for_each(|node| fleet.await_ready(node));
    fleet.hawser(&["admin", "--timeout=1ms", "resume", "--cancel-invitations"]);
    fleet.skip_to(0.0);
    fleet.admin(&["resume", "--keep-invitations"]);
    (0..6).for_each(|n| _ = Member::enrol(&fleet, &format!("cy{n}"), n % 3));
    let unused = Vec::from_iter((0..6).map(|n| fleet.invite(&[&format!("di{n}")]).to_code()));
    for node in 0..3 {
        fleet.end(node, "TERM");
        fleet.launch(node);
        fleet.admin(&["wait"]);
    }
    for (n, code) in unused.iter().enumerate() {
        Member::at(&fleet, &format!("di{n}")).ok(&["enrol", code]);
    }
    let link = ana.ok(&["devices", "link", "--no-wait"]);
    Member::at(&fleet, "laptop").ok(&["enrol", text(&link[0]["code"])]);
}

/// Bug XC2. The clocks that are slow are behind the logs by far more than the outage.
#[test]
fn a_power_cut_ends_by_itself_unless_most_clocks_are_hours_behind() {
    for (slow_nodes, days, ends) in [(1, -30.0, true), (3, -0.05, true), (2, -0.5, false)] {
        let mut fleet = Fleet::start(3, A_DAY);
        let ana = Member::enrol(&fleet, "ana", 0);
        (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
        (slow_nodes..3).for_each(|node| fleet.launch(node));
        let mut fleet = fleet.with_wrong_clock();
        fleet.skip_to(days);
        (0..slow_nodes).for_each(|node| fleet.launch(node));
        match ends {
            true => drop(ana.ok(&["create", "Quay"])),
            false => await_expiry(&fleet),
        }
    }
}
