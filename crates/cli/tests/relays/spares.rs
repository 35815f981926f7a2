//! Nodes that are up and cannot be counted on, as status, `wait`, `--check` and `remove` see them.

use std::fs;

use crate::disks::{await_status, volumes};
use crate::fleet::{FORGETFUL, Fleet, eventually};
use crate::member::Member;

const NO_SPARE: &str = "no node to spare";

#[track_caller]
fn await_complaint(fleet: &Fleet, args: &[&str], saying: &str) {
    let said = || String::from_utf8(fleet.hawser(args).stderr).unwrap();
    eventually(saying, || said().contains(saying).then_some(()));
}

/// All agree that n0 cannot be lost, for this reason.
#[track_caller]
fn none_is_spare(fleet: &Fleet, why: &str) {
    await_complaint(fleet, &["admin", "wait", "--timeout=1s"], why);
    await_status(fleet, "Writes   will stop if one more node is lost");
    await_complaint(fleet, &["relay", "--check", "--config=nodes/n0/relay.toml"], NO_SPARE);
    assert_eq!(fleet.metric(0, "spare_nodes"), 0);
    assert_eq!(fleet.hawser(&["admin", "wait", "--timeout=1s"]).status.code(), Some(5));
}

/// Bugs S1 and S4.
#[test]
fn a_full_node_is_no_spare_and_makes_up_for_no_removal() {
    let fleet = Fleet::init(3, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let mut fleet = fleet.launched();
    fleet.admin(&["wait"]);
    volumes[2].leave_free(5 << 20);
    none_is_spare(&fleet, "n2 has no room for messages");
    eventually("every node to hear of it", || {
        let is_told =
            |node| fleet.status(node)["nodes"][2]["disk"]["free_bytes"].as_u64() < Some(6 << 20);
        (0..3).all(is_told).then_some(())
    });
    await_complaint(&fleet, &["admin", "remove", "n0", "--dry-run"], "must be up, have room");
    fleet.end(0, "TERM");
    assert!(fleet.log(0).contains(NO_SPARE));
}

/// Bug S14.
#[test]
fn a_node_whose_certificate_has_expired_is_no_spare() {
    let mut fleet = Fleet::init(3, "").with_movable_clock();
    fleet.admin(&["renew", "--valid-for=2days", "n2"]);
    fleet = fleet.launched();
    fleet.admin(&["wait"]);
    fleet.skip_to(3.0);
    none_is_spare(&fleet, "n2 has a certificate that has expired");
    fleet.admin(&["renew", "n2"]);
    fleet.signal(2, "HUP");
    fleet.admin(&["wait"]);
}

/// Bug S15. Nothing listens where n1 dials n2 once it has restarted.
#[test]
fn of_two_nodes_with_no_link_only_one_counts() {
    let mut fleet = Fleet::start(3, "");
    fleet.admin(&["drain", "n1", "n2"]);
    fleet.admin(&["wait"]);
    fleet.end(1, "TERM");
    let config = fs::read_to_string(fleet.path(1, "relay.toml")).unwrap();
    let config = config.replace("[dial]\n", &format!("[dial]\nn2 = \"{}\"\n", fleet.address(9)));
    fs::write(fleet.path(1, "relay.toml"), config).unwrap();
    fleet.launch(1);
    eventually("n1 to vote", || (fleet.status(0)["spare_nodes"] == 1).then_some(()));
    none_is_spare(&fleet, "has no link with");
    await_complaint(&fleet, &["admin", "status"], "has no link with");
}

/// Bug K21.
#[test]
fn a_node_whose_folder_of_fragments_is_unusable_is_no_spare() {
    let fleet = Fleet::start(3, "");
    fleet.admin(&["wait"]);
    let folder = fleet.path(2, "data/archive/fragments");
    eventually("the folder to be replaced", || {
        drop(fs::remove_dir_all(&folder));
        fs::write(&folder, "").ok()
    });
    none_is_spare(&fleet, "n2 cannot write to its archive");
}

/// Bug S13.
#[test]
fn a_halt_on_full_disks_is_not_blamed_on_the_members() {
    let fleet = Fleet::init(1, FORGETFUL);
    let Some(volumes) = volumes(&fleet, 64) else { return };
    let fleet = fleet.launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.sees("Quay", "devices", 2);
    volumes[0].leave_free(5 << 19);
    await_status(&fleet, "key changes wait on devices");
    let _online = ada.spawn(&["notify"]);
    fleet.admin(&["revoke", crate::member::text(&bram.ok(&["status"])[0]["device"])]);
    let said = eventually("turns to fail", || {
        Some(fleet.admin(&["halted"])).filter(|it| it.contains("too full") || it.contains("turns"))
    });
    assert!(said.contains("too full for commits") && !said.contains("revoke"), "{said}");
}
