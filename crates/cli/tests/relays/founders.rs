//! The nodes that founded a cluster, when they come back empty or from before it grew.

use std::fs;
use std::process::Command;

use hawser_relay::admin::{Operator, Order};
use hawser_relay::federation::Directory;

use crate::disks::await_status;
use crate::fleet::{Fleet, UNCAPPED, eventually};
use crate::member::{Member, text};
use crate::rollback::copy_folders;

/// Lists expire as they do off loopback.
pub(crate) const A_DAY: &str = "[cluster]\nlist_lifetime_s = 86400";

/// One relay is backed up with its configuration, the cluster grows to three, and it is stopped and
/// put back. The other two are a majority, and go on.
fn grow_and_restore_the_founder() -> Fleet {
    grow_and_restore(Fleet::start(1, UNCAPPED), |fleet| _ = fleet.admin(&["add", "n1", "n2"]))
}

fn grow_and_restore(mut fleet: Fleet, grow: impl Fn(&Fleet)) -> Fleet {
    let [folder, image] = ["nodes/n0", "image"].map(|name| fleet.dir.path().join(name));
    fleet.end(0, "KILL");
    assert!(Command::new("cp").arg("-a").args([&folder, &image]).status().unwrap().success());
    fleet.launch(0);
    fleet.await_resumed(0);
    (0..2).for_each(|_| fleet.spare());
    grow(&fleet);
    fleet.end(0, "KILL");
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(image, folder).unwrap();
    fleet
}

#[test]
fn a_founder_that_is_put_back_with_its_old_configuration_rejoins() {
    let mut fleet = grow_and_restore_the_founder();
    fleet.launch(0);
    fleet.await_ready(0);
    assert_eq!(fleet.status(0)["nodes"].as_array().unwrap().len(), 3);
    fleet.admin(&["wait"]);
}

#[test]
fn status_fails_if_a_founder_was_put_back_out_of_the_others_reach() {
    let fleet = Fleet::start(1, "[cluster]\nlist_lifetime_s = 0");
    let mut fleet = grow_and_restore(fleet, |fleet| _ = fleet.admin(&["add", "n1", "n2"]));
    let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
    fs::write(fleet.path(0, "relay.toml"), config.replace(":7401", ":7409")).unwrap();
    fleet.launch(0);
    (0..3).for_each(|node| fleet.await_ready(node));
    fleet.admin_refuses(&["status"], "disagree on the list of nodes");
    fleet.admin_refuses(&["wait"], "disagree on the list of nodes");
}

/// Bug R3, on loopback.
#[test]
fn a_founder_that_is_put_back_from_a_copy_does_not_resume_while_the_others_are_down() {
    let mut fleet = grow_and_restore_the_founder();
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    for _ in 0..2 {
        fleet.launch(0);
        await_expiry(&fleet);
        fleet.admin_refuses(&["resume"], "this folder lists n1, n2");
        fleet.end(0, "KILL");
    }
    (0..3).for_each(|node| fleet.launch(node));
    let version = |node| fleet.status(node)["list_version"].as_u64();
    eventually("the later list", || (version(0) >= version(1).max(version(2))).then_some(()));
    (0..3).for_each(|node| fleet.await_resumed(node));
}

/// Bug GC2.
#[test]
fn a_relay_that_has_run_throughout_vouches_for_itself_alone() {
    let mut fleet = Fleet::start(3, UNCAPPED);
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    (1..3).for_each(|node| fleet.launch(node));
    await_expiry(&fleet);
    assert!(fleet.admin(&["resume", "--keep-invitations"]).contains("has resumed"));
    fleet.admin(&["wait"]);
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    await_status(&fleet, "hawser admin declare-dead n1 n2");
    fleet.admin(&["declare-dead", "n1", "n2", "--accept-loss"]);
    fleet.await_ready(0);
}

#[test]
fn founders_whose_disks_are_emptied_do_not_found_a_second_cluster() {
    let mut fleet = Fleet::start(1, "");
    fleet.end(0, "KILL");
    fs::remove_dir_all(fleet.path(0, "data")).unwrap();
    fleet.launch(0);
    let outcome = eventually("the relay to be ready, or to say that it cannot be", || {
        let (status, why) = fleet.get(0, "/readyz")?;
        (status == 200 || why.contains("no node has a log")).then_some(status)
    });
    assert_eq!(outcome, 503);
}

/// The date so many days from now, in UTC.
fn day(days: i64) -> String {
    let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24 * days);
    time.strftime("%Y-%m-%d").to_string()
}

pub(crate) fn await_expiry(fleet: &Fleet) {
    eventually("the list to expire", || (fleet.status(0)["list_expired"] == true).then_some(()));
}

/// Leaves the folder as an `add` does that is interrupted, and that the cluster completes.
fn unlist_the_new_nodes(fleet: &Fleet) {
    let mut directory = Directory::open(fleet.dir.path()).unwrap();
    ["n1", "n2"].iter().for_each(|name| directory.set_listed(name, false).unwrap());
}

/// Bug N211. The folder lists only a node that has been removed.
#[test]
fn a_folder_that_missed_the_end_of_a_change_resumes_the_cluster() {
    let began = day(0);
    let mut fleet = Fleet::init(1, A_DAY).with_movable_clock().launched();
    (0..2).for_each(|_| fleet.spare());
    let path = fleet.dir.path().join("federation.toml");
    let earlier = fs::read(&path).unwrap();
    fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    fleet.admin(&["remove", "n0"]);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fs::write(path, earlier).unwrap();
    fleet.skip_to(2.0);
    (1..3).for_each(|node| fleet.launch(node));
    eventually("the list to expire", || (fleet.status(1)["list_expired"] == true).then_some(()));
    fleet.admin_refuses(&["resume"], "hawser admin resume --not-members n0");
    let resume = ["resume", "--not-members", "n0", "--keep-invitations", "--last-ran", &began];
    assert!(fleet.admin(&resume).contains("has resumed"));
}

/// Bug R3.
#[test]
fn a_founder_that_is_put_back_out_of_reach_has_expired_and_is_not_resumed() {
    let fleet = Fleet::init(1, A_DAY).with_movable_clock().launched();
    let mut fleet = grow_and_restore(fleet, |fleet| {
        // Bug CS3.
        fleet.admin_refuses(&["add", "n1", "n2"], "--skip-wait");
        fleet.skip_to(1.0);
        fleet.admin_refuses(&["add", "n1", "n2"], "--skip-wait");
        fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    });
    let config = fs::read_to_string(fleet.path(0, "relay.toml")).unwrap();
    fs::write(fleet.path(0, "relay.toml"), config.replace(":7401", ":7409")).unwrap();
    fleet.launch(0);
    await_expiry(&fleet);
    fleet.admin_refuses(&["resume"], "has a later list");

    // Bug N210.
    unlist_the_new_nodes(&fleet);
    fleet.admin_refuses(&["resume", "--not-members", "n1", "n2"], "has a later list");
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.admin_refuses(&["resume"], "this folder lists n1, n2");
    unlist_the_new_nodes(&fleet);
    fleet.admin_refuses(&["resume"], "this folder lists n1, n2");
    assert_eq!(fleet.status(0)["list_expired"], true);
}

#[test]
fn a_cluster_that_was_down_for_days_resumes_at_the_operators_word() {
    let began = day(0);
    let mut fleet = Fleet::init(1, A_DAY).with_movable_clock().launched();
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "--skip-wait", "n1", "n2"]);
    fleet.invite(&["ada"]);
    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fleet.skip_to(2.0);
    (0..3).for_each(|node| fleet.launch(node));
    await_expiry(&fleet);
    fleet.operators_environment = fleet.environment.clone();
    // Bug K4. A folder that has missed a change cannot tell these from old images.
    fleet.admin_refuses(&["resume", "--cancel-invitations"], "give that with --last-ran");
    let later = ["resume", "--cancel-invitations", "--last-ran", &day(2)];
    fleet.admin_refuses(&later, "so they are old images");
    fleet.admin_refuses(&["resume", "--last-ran", &began], "--keep-invitations");
    assert_eq!(fleet.status(0)["list_expired"], true);
    let said = fleet.admin(&["resume", "--cancel-invitations", "--last-ran", &began]);
    assert!(said.contains("has resumed") && said.contains("for ada"), "{said}");
    assert!(!fleet.admin(&["invitations"]).contains("ada"));
}

/// Bug N161. No device has read a lost record.
#[test]
fn a_restore_that_nobody_proves_does_not_revive_a_link_whose_device_was_revoked() {
    let mut fleet = Fleet::start(1, A_DAY);
    let ana = Member::enrol(&fleet, "ana", 0);
    let kept = fleet.invite(&["bram"]).to_code();
    copy_folders(&mut fleet, &[0], "data", "backup");
    let (stolen, link) = (Member::at(&fleet, "stolen"), ana.ok(&["devices", "link", "--no-wait"]));
    let enrolled = stolen.ok(&["enrol", text(&link[0]["code"])]);
    fleet.admin(&["revoke", text(&enrolled[0]["device"])]);
    copy_folders(&mut fleet, &[0], "backup", "data");
    stolen.fails(&["status"], 3, "from a backup");
    let advice = stolen.plain(&["status"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&advice).contains("`hawser devices link` again"));
    assert_eq!(fleet.metric(0, "rolled_back_shards"), 0);
    Member::at(&fleet, "bram").ok(&["enrol", &kept]);
}

/// Waits until the time that the relays go by has passed the present one.
fn await_the_time(fleet: &Fleet) {
    let now_ms = jiff::Timestamp::now().as_millisecond() as u64;
    eventually("the time", || (fleet.status(0)["time_ms"].as_u64()? > now_ms).then_some(()));
}

pub(crate) fn give(fleet: &Fleet, orders: &[Order]) {
    let directory = Directory::open(fleet.dir.path()).unwrap();
    let operator = Operator::load(&directory).unwrap();
    for order in orders {
        operator.order::<()>(&directory.federation.nodes[0], order).unwrap();
    }
}

/// Bug SE6. Here too no cold start has made the relay suspect a restore.
#[test]
fn cancelling_the_invitations_voids_the_links_too() {
    let fleet = Fleet::start(1, "");
    let ana = Member::enrol(&fleet, "ana", 0);
    let link = ana.ok(&["devices", "link", "--no-wait"]);
    await_the_time(&fleet);
    fleet.admin(&["resume", "--cancel-invitations"]);
    Member::at(&fleet, "stolen").fails(&["enrol", text(&link[0]["code"])], 3, "from a backup");
    await_the_time(&fleet);
    let link = ana.ok(&["devices", "link", "--no-wait"]);
    Member::at(&fleet, "laptop").ok(&["enrol", text(&link[0]["code"])]);
}

/// Bug SE5.
#[test]
fn a_phone_whose_recovery_a_restore_has_lost_is_told_so() {
    let mut fleet = Fleet::start(1, A_DAY);
    Member::enrol(&fleet, "ana", 0);
    let code = String::from_utf8(fleet.hawser(&["invite", "ana", "--recovery"]).stdout).unwrap();
    copy_folders(&mut fleet, &[0], "data", "backup");
    let new = Member::at(&fleet, "new");
    new.ok(&["enrol", code.trim()]);
    copy_folders(&mut fleet, &[0], "backup", "data");
    new.fails(&["status"], 3, "from a backup");
}

/// Only the founder is left, from before the cluster grew, but with today's `federation.toml`.
fn restore_the_founder_with_todays_file() -> Fleet {
    let mut fleet = grow_and_restore_the_founder();
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    let own = fleet.path(0, "federation.toml");
    fs::remove_file(&own).unwrap();
    fs::copy(fleet.dir.path().join("federation.toml"), own).unwrap();
    fleet.launch(0);
    await_status(&fleet, "hawser admin resume --not-members n1 n2");
    fleet
}

/// Bug SE4.
#[test]
fn a_cold_start_goes_without_configured_nodes_that_are_not_members() {
    let mut fleet = restore_the_founder_with_todays_file();
    let resume = ["resume", "--keep-invitations", "--not-members", "n1", "n2"];
    let todays = fs::read(fleet.path(0, "federation.toml")).unwrap();
    assert!(fleet.admin(&resume).contains("has resumed"));
    // The file that the command has changed is not copied to the node.
    fleet.end(0, "KILL");
    fs::write(fleet.path(0, "federation.toml"), todays).unwrap();
    fleet.launch(0);
    await_status(&fleet, "hawser admin resume --not-members n1 n2");
    assert!(fleet.admin(&resume).contains("has resumed"));
}

/// Bug SE4.
#[test]
fn declaring_dead_a_node_that_the_list_lacks_finishes() {
    let fleet = restore_the_founder_with_todays_file();
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(fleet.admin(&["declare-dead", "n1", "n2"]).contains("n2 is dead")));
        await_expiry(&fleet);
        give(&fleet, &[Order::Resume]);
    });
}

/// Bug SE2.
#[test]
fn a_resume_that_did_not_give_the_word_still_signs_the_number_of_nodes() {
    let mut fleet = grow_and_restore_the_founder();
    (1..3).for_each(|node| _ = fleet.end(node, "KILL"));
    let three = Directory::open(fleet.dir.path()).unwrap().federation.for_devices().node_count;
    unlist_the_new_nodes(&fleet);
    fleet.launch(0);
    await_expiry(&fleet);
    give(&fleet, &[Order::Resume]);
    fleet.await_ready(0);
    fleet.admin(&["resume", "--keep-invitations", "--not-members", "n1", "n2"]);
    Member::enrol(&fleet, "bram", 0);
    // Ada's device counts three nodes, like one that saw the cluster grow.
    let mut invitation = fleet.invite(&["ada"]);
    invitation.federation.node_count = three;
    let ada = Member::at(&fleet, "ada");
    ada.ok(&["enrol", &invitation.to_code()]);
    ada.ok(&["create", "Quay", "bram"]);
}

/// Bug SE8.
#[test]
fn the_commands_on_accounts_give_up_at_the_operators_timeout() {
    let mut fleet = Fleet::start(1, UNCAPPED);
    fleet.end(0, "KILL");
    fleet.launch(0);
    await_expiry(&fleet);
    for words in [&["people"][..], &["offboard", "ana"], &["revoke-clerk", &"00".repeat(32)]] {
        let output = fleet.hawser(&[&["admin", "--timeout=100ms"], words].concat());
        assert_eq!(output.status.code(), Some(5), "{output:?}");
    }
    let said = fleet.hawser(&["admin", "--timeout=100ms", "offboard", "ana"]).stderr;
    assert!(String::from_utf8(said).unwrap().contains("no account has been changed"));
}

/// Bug N68.
#[test]
fn an_emptied_node_whose_configured_peers_have_all_gone_rejoins() {
    let mut fleet = Fleet::start(2, "");
    let first_file = fs::read(fleet.path(0, "federation.toml")).unwrap();
    (0..2).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n2", "n3"]);
    fleet.admin(&["remove", "n1"]);
    (0..2).for_each(|node| _ = fleet.end(node, "KILL"));
    fs::remove_dir_all(fleet.path(0, "data")).unwrap();
    fs::write(fleet.path(0, "federation.toml"), first_file).unwrap();
    fleet.launch(0);
    fleet.await_ready(0);
}
