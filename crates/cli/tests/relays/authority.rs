//! What only the authority's key can tell the nodes, and devices about the nodes.

use std::fs;
use std::process::Command;

use hawser_protocol::AccountId;
use hawser_protocol::wire::{Invitation, Relay};

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, text};
use crate::rollback::copy_folders;

fn rename(fleet: &Fleet, from: &str, to: &str) {
    fs::rename(fleet.dir.path().join(from), fleet.dir.path().join(to)).unwrap();
}

fn shell(fleet: &Fleet, script: &str) {
    let status = Command::new("sh").args(["-c", script]).current_dir(&fleet.dir).status();
    assert!(status.unwrap().success());
}

/// Makes the first of three stopped nodes the whole cluster, without the authority's key.
fn run_alone(fleet: &mut Fleet) {
    rename(fleet, "authority", "offline");
    fleet.launch(0);
    eventually("n0", || fleet.get(0, "/healthz"));
    eventually("n0 to run alone", || {
        fleet.hawser(&["admin", "resume", "--keep-invitations", "--timeout=1s"]);
        let order = ["admin", "declare-dead", "n1", "n2", "--accept-loss", "--timeout=3s"];
        fleet.hawser(&order).status.success().then_some(())
    });
}

/// Bug A25. The node runs alone, on a disk from before the revocation.
#[test]
fn one_node_of_three_gets_no_revoked_phone_added_unless_the_authority_says_that_it_is_the_last() {
    let mut fleet = Fleet::start(3, "");
    let (ada, stolen) = (Member::enrol(&fleet, "ada", 0), Member::at(&fleet, "stolen"));
    let enrolled = stolen.ok(&["enrol", &fleet.invite(&["bram"]).to_code()]);
    ada.ok(&["create", "Quay"]);
    let link = ada.ok(&["devices", "link", "--no-wait"]);
    let spare = Member::at(&fleet, "spare").ok(&["enrol", text(&link[0]["code"])]);
    // A node may answer before its own disk has the entry. One that has restarted has caught up.
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    copy_folders(&mut fleet, &[0], "data", "backup");
    fleet.admin(&["revoke", text(&enrolled[0]["device"])]);

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    rename(&fleet, "nodes/n0/data", "nodes/n0/true");
    rename(&fleet, "nodes/n0/backup", "nodes/n0/data");
    run_alone(&mut fleet);
    let warnings = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
    assert!(warnings.contains("the word of 2 nodes"), "{warnings}");
    ada.ok(&["send", "Quay", "the node works"]);
    ada.fails(&["--timeout=5s", "add", "Quay", "bram"], 4, "not confirmed");
    // Bug HC1.
    ada.ok(&["devices", "revoke", text(&spare[0]["device"])]);

    rename(&fleet, "offline", "authority");
    fleet.admin(&["resume"]);
    ada.ok(&["send", "Quay", "welcome"]);
    stolen.expect("Quay", &["ada: welcome"]);
}

/// Bug HC1.
#[test]
fn a_device_that_slept_while_five_nodes_became_two_still_adds_people() {
    let mut fleet = Fleet::start(5, "");
    let [ada, _] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    rename(&fleet, "authority", "offline");
    fleet.admin(&["remove", "n2", "n3", "n4"]);
    (2..5).for_each(|node| _ = fleet.end(node, "KILL"));
    ada.ok(&["create", "Quay", "bram"]);
}

/// A larger quorum against A25 would break this.
#[test]
fn with_one_node_of_three_down_for_days_devices_still_send_and_add_people() {
    let mut fleet = Fleet::init(3, "").with_movable_clock().launched();
    let [ada, bram, _] = ["ada", "bram", "cato"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    fleet.end(2, "KILL");
    fleet.skip_to(2.0);
    ada.ok(&["send", "Quay", "hello"]);
    ada.ok(&["add", "Quay", "cato"]);
    bram.expect("Quay", &["ada: hello"]);
}

/// Bug TE2.
#[test]
fn status_fails_until_the_authority_has_counted_the_survivors_of_a_lost_majority() {
    let mut fleet = Fleet::init(3, "").with_movable_clock().launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    // A node may answer before its own disk has the entry. One that has restarted has caught up.
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    run_alone(&mut fleet);
    fleet.skip_to(2.0);
    ada.fails(&["--timeout=3s", "send", "Quay", "hello"], 4, "");
    eventually("status to say that sends stop", || {
        let status = fleet.hawser(&["admin", "status"]);
        assert!(!status.status.success(), "{status:?}");
        let is_named = String::from_utf8_lossy(&status.stdout).contains("the word of 2 nodes");
        (is_named && status.status.code() == Some(9)).then_some(())
    });

    rename(&fleet, "offline", "authority");
    fleet.admin(&["resume"]);
    eventually("status to pass", || {
        fleet.hawser(&["admin", "status"]).status.success().then_some(())
    });
    ada.ok(&["send", "Quay", "again"]);
    bram.expect("Quay", &["ada: hello", "ada: again"]);
}

/// The number of nodes that a device goes by once it has connected, as its links show.
fn nodes_known_to(member: &Member) -> u32 {
    let link = member.ok(&["devices", "link", "--no-wait"]);
    let link: Invitation = text(&link[0]["code"]).parse().unwrap();
    link.federation.node_count.as_ref().unwrap().nodes
}

/// Bugs HC4 and HC3.
#[test]
fn devices_learn_of_growth_without_the_authority_and_of_a_restore_from_before_it_by_resume() {
    let mut fleet = Fleet::start(1, "");
    let [ada, _] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    fleet.end(0, "KILL");
    shell(&fleet, "mkdir backup && cp -a federation.toml nodes/n0 backup");
    fleet.launch(0);
    fleet.await_resumed(0);
    (0..2).for_each(|_| fleet.spare());
    rename(&fleet, "authority", "offline");
    fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    eventually("ada to count three", || (nodes_known_to(&ada) == 3).then_some(()));

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    shell(&fleet, "rm -r nodes/n0 && mv backup/n0 nodes && mv backup/federation.toml .");
    fleet.launch(0);
    fleet.await_resumed(0);
    ada.ok(&["status"]);
    let warnings = String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
    assert!(warnings.contains("the word of 2 nodes"), "{warnings}");
    rename(&fleet, "offline", "authority");
    fleet.admin(&["resume"]);
    ada.ok(&["create", "Quay", "bram"]);
}

/// Bug A25. The file is what a node writes when a snapshot has rewound Bram's list.
#[test]
fn a_restarted_node_still_does_not_attest_a_list_that_was_rewound() {
    let mut fleet = Fleet::start(1, "");
    let [ada, bram, _] = ["ada", "bram", "cato"].map(|name| Member::enrol(&fleet, name, 0));
    let account: AccountId = text(&bram.ok(&["status"])[0]["account"]).parse().unwrap();
    fleet.end(0, "KILL");
    let undone = serde_json::json!({ "accounts": [account], "devices": [], "clerks": [] });
    fs::write(fleet.path(0, "data/undone.json"), undone.to_string()).unwrap();
    fleet.launch(0);
    fleet.await_resumed(0);
    ada.ok(&["create", "Quay", "cato"]);
    ada.fails(&["--timeout=3s", "add", "Quay", "bram"], 4, "not confirmed");
}

/// Bug K26.
#[test]
fn a_revoked_operator_is_refused_by_every_node_even_before_it_has_its_log() {
    let mut fleet = Fleet::start(3, "");
    shell(&fleet, "mkdir stolen && cp -a federation.toml operator stolen");
    let status = ["status", "--federation=stolen"];
    fleet.admin(&status);
    fleet.admin_refuses(&["revoke-operators", "--federation=stolen"], "authority.key");
    fleet.admin(&["revoke-operators"]);
    fleet.admin_refuses(&status, "has been revoked");
    fleet.admin_refuses(&["drain", "n0", "--federation=stolen"], "has been revoked");
    fleet.admin(&["status"]);

    // Both have lost their disks. One has only what it learned, and the other only the new file.
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fs::copy(fleet.dir.path().join("stolen/federation.toml"), fleet.path(0, "federation.toml"))
        .unwrap();
    fs::remove_dir_all(fleet.path(1, "learned")).unwrap();
    for node in 0..2 {
        fs::remove_dir_all(fleet.path(node, "data")).unwrap();
        fleet.launch(node);
        eventually("a node", || fleet.get(node, "/healthz").filter(|it| it.0 == 200));
        fleet.admin_refuses(
            &status,
            &format!("n{node}: this operator's certificate has been revoked"),
        );
    }
}

/// Bug HC2. Only the operator's machine has the wrong clock.
#[test]
fn no_clock_decides_which_operators_are_revoked() {
    let fleet = Fleet::start(1, "").with_movable_clock();
    let admin_ahead = |days: f64, command: &str| {
        fleet.skip_to(days);
        let hawser = env!("CARGO_BIN_EXE_hawser");
        shell(
            &fleet,
            &format!("LD_PRELOAD=./shim.so HAWSER_SHIM_CLOCK=clock '{hawser}' admin {command}"),
        );
    };
    admin_ahead(100.0, "renew");
    shell(&fleet, "mkdir copy && cp -a federation.toml authority operator copy");
    fleet.admin(&["renew"]);
    fleet.admin(&["revoke-operators"]);
    fleet.admin_refuses(&["status", "--federation=copy"], "has been revoked");

    // Each folder has missed the other's revocation.
    admin_ahead(300.0, "revoke-operators --federation=copy");
    fleet.admin_refuses(&["status"], "has been revoked");
    fleet.admin(&["renew"]);
    fleet.admin(&["status"]);
}

/// Bug FD1.
#[test]
fn a_key_that_was_copied_after_a_revocation_can_be_renewed() {
    let fleet = Fleet::start(1, "");
    shell(&fleet, "mkdir copy && cp -a federation.toml authority copy");
    fleet.admin(&["revoke-operators"]);
    shell(&fleet, "cp -a operator copy");
    fleet.admin(&["renew", "--federation=copy"]);
    fleet.admin(&["status", "--federation=copy"]);
}

/// Bug FD4. The folder is as old as the node's backup.
#[test]
fn a_revocation_ends_the_key_of_one_that_a_restore_has_erased() {
    let mut fleet = Fleet::start(1, "");
    fleet.end(0, "KILL");
    shell(&fleet, "mkdir backup && cp -a federation.toml operator nodes backup");
    fleet.launch(0);
    fleet.await_resumed(0);
    fleet.admin(&["revoke-operators"]);
    fleet.end(0, "KILL");
    shell(&fleet, "mkdir lost && mv federation.toml operator nodes lost && mv backup/* .");
    fleet.launch(0);
    fleet.await_resumed(0);
    fleet.admin(&["status", "--federation=lost"]);
    fleet.admin(&["revoke-operators"]);
    fleet.admin_refuses(&["status", "--federation=lost"], "has been revoked");
}

/// Bug FD3. Both folders have seen the cluster grow.
#[test]
fn no_invitation_counts_the_nodes_that_a_restore_has_lost() {
    let mut fleet = Fleet::start(1, "[cluster]\nlist_lifetime_s = 86400\nplanned_nodes = 3");
    fleet.end(0, "KILL");
    shell(&fleet, "cp -a nodes/n0 backup");
    fleet.launch(0);
    fleet.await_resumed(0);
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    shell(&fleet, "mkdir copy && cp -a federation.toml authority operator copy");
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    shell(&fleet, "rm -r nodes/n0 && mv backup nodes/n0");
    fleet.launch(0);
    eventually("n0", || fleet.get(0, "/readyz").filter(|it| it.1.contains("admin resume")));

    let resume_and_count = |folder, person| {
        fleet.admin(&["resume", folder, "--keep-invitations", "--not-members", "n1", "n2"]);
        fleet.invite(&[person, folder]).federation.node_count.as_ref().unwrap().nodes
    };
    assert_eq!(resume_and_count("--federation=.", "ada"), 1);
    let refused = fleet.hawser(&["invite", "bram", "--federation=copy"]);
    let said = String::from_utf8(refused.stderr).unwrap();
    assert!(!refused.status.success() && said.contains("--not-members n1 n2"), "{said}");
    assert_eq!(resume_and_count("--federation=copy", "bram"), 1);
}

/// Bug FD5. Like an earlier release's device, Ada's has no count, and relays whose going nobody signed.
#[test]
#[should_panic(expected = "not confirmed")]
fn a_device_that_slept_through_an_earlier_releases_shrink_adds_people_without_the_authority() {
    let fleet = Fleet::start(1, "");
    Member::enrol(&fleet, "bram", 0);
    let mut invitation = fleet.invite(&["ada"]);
    invitation.federation.node_count = None;
    for node in 1..3 {
        let (name, address) = (format!("n{node}"), fleet.address(node));
        invitation.federation.relays.push(Relay { name, address, region: 0, retired: false });
    }
    let ada = Member::at(&fleet, "ada");
    ada.command(&["--timeout=5s", "enrol", &invitation.to_code()]).output().unwrap();
    ada.ok(&["--timeout=5s", "create", "Quay", "bram"]);
}

/// The mirror image of FD5, to which Ada's device is sent the same bytes. The node's disk and the
/// operator's key are from before both that key and Bram's phone were revoked.
#[test]
fn a_revoked_operator_with_one_node_of_three_fools_no_device_that_has_no_count_yet() {
    let mut fleet = Fleet::start(3, "");
    let enrolled = Member::at(&fleet, "stolen").ok(&["enrol", &fleet.invite(&["bram"]).to_code()]);
    let mut invitation = fleet.invite(&["ada"]);
    invitation.federation.node_count = None;
    fleet.end(0, "KILL");
    fleet.launch(0);
    fleet.await_ready(0);
    fleet.end(0, "KILL");
    shell(&fleet, "mkdir loot && cp -a federation.toml operator nodes/n0 loot");
    fleet.launch(0);
    fleet.await_ready(0);
    fleet.admin(&["revoke", text(&enrolled[0]["device"])]);
    fleet.admin(&["revoke-operators"]);

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    shell(&fleet, "rm -r nodes/n0 operator && mv loot/n0 nodes && mv loot/* .");
    run_alone(&mut fleet);
    fleet.admin(&["resume"]);
    let ada = Member::at(&fleet, "ada");
    ada.ok(&["enrol", &invitation.to_code()]);
    ada.ok(&["create", "Quay"]);
    ada.fails(&["--timeout=5s", "add", "Quay", "bram"], 4, "not confirmed");
}

/// Bug FD5.
#[test]
fn resume_asks_for_the_authority_if_the_cluster_may_have_halved() {
    let fleet = Fleet::start(2, "");
    rename(&fleet, "authority", "offline");
    let asks = || {
        let said = String::from_utf8(fleet.hawser(&["admin", "resume"]).stderr).unwrap();
        said.contains("with the authority's key")
    };
    assert!(!asks());
    fleet.admin(&["remove", "n1"]);
    assert!(asks());
}
