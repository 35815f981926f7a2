//! Following the guide after some of seven relays have died for good.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::disks::{Volume, await_status, volumes};
use crate::fleet::{FORGETFUL, Fleet, HAWSER, eventually};
use crate::history::await_archived;
use crate::member::Member;
use crate::phone::{Phone, texts};

const RESERVE_MIB: u64 = 2;

/// Seven relays whose disks are 1.6 times their share of history, as the guide's are.
struct Tight {
    fleet: Fleet,
    volumes: Vec<Volume>,
    ana: Phone,
    /// He has read nothing.
    ben: Phone,
    said: Vec<String>,
    share_bytes: u64,
}

impl Tight {
    fn new(settings: &str) -> Option<Self> {
        let tables =
            format!("{FORGETFUL}seal_kib = 256\n{settings}\n[disk]\nreserve_mib = {RESERVE_MIB}");
        let fleet = Fleet::init_in(7, 3, &tables);
        let volumes = volumes(&fleet, 128)?;
        (0..7).for_each(|node| keep_only_history_on_volume(&fleet, node));
        let fleet = fleet.launched();
        let [mut ana, mut ben] = Phone::crew(&fleet, [6, 5]);
        ben.line.socket.close(None).unwrap();
        let said = texts("past", 750, 40_000);
        said.chunks(5).for_each(|some| ana.say(some));
        await_archived(&fleet, 0..7);
        let share_bytes = fleet.metric(6, "archive_share_bytes");
        let free_bytes = share_bytes * 6 / 10 + (RESERVE_MIB << 20);
        volumes.iter().for_each(|it| it.leave_free(free_bytes));
        // Nodes measure their disks once a second, and a forecast goes by what they last reported.
        let has_shrunk = |node: &Value| {
            node["disk"]["free_bytes"].as_u64().is_some_and(|it| it < 2 * free_bytes)
        };
        for node in 0..7 {
            let is_known =
                || fleet.status(node)["nodes"].as_array().unwrap().iter().all(has_shrunk);
            eventually("every disk to shrink", || is_known().then_some(()));
        }
        Some(Self { fleet, volumes, ana, ben, said, share_bytes })
    }

    /// Starts the next relay, with this much room.
    fn spare(&mut self, room_bytes: u64) {
        let node = self.volumes.len();
        self.fleet.spare();
        self.fleet.end(node, "KILL");
        fs::remove_dir_all(self.fleet.path(node, "data")).unwrap();
        self.volumes.extend(Volume::mount(&self.fleet, node, 128));
        keep_only_history_on_volume(&self.fleet, node);
        self.fleet.launch(node);
        let disk = || self.fleet.status(node)["archive"]["disk"]["free_bytes"].as_u64();
        eventually("its disk to be measured", disk);
        let free_bytes = room_bytes + (RESERVE_MIB << 20);
        self.volumes[node].leave_free(free_bytes);
        eventually("its disk to shrink", || disk().filter(|it| *it <= free_bytes));
    }

    fn talk(&mut self, label: &str, count: usize) {
        let more = texts(label, count, 40_000);
        more.chunks(5).for_each(|some| self.ana.say(some));
        self.said.extend(more);
    }

    fn read_everything(&mut self, node: usize) {
        self.ben.reconnect(&self.fleet, node);
        assert!(self.ben.hear(self.said.len()) == self.said);
    }
}

/// The log comes and goes in files as large as all this history, which no real cluster's does.
fn keep_only_history_on_volume(fleet: &Fleet, node: usize) {
    let data = fleet.path(node, "data");
    let volume = fs::read_link(&data).unwrap();
    fs::remove_file(&data).unwrap();
    fs::create_dir(&data).unwrap();
    std::os::unix::fs::symlink(volume, data.join("archive")).unwrap();
}

#[test]
fn dead_relays_are_replaced_on_tight_disks_which_never_fill() {
    let Some(mut tight) = Tight::new("presume_lost_s = 1") else { return };
    (0..3).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    // Each is kept whole on all four, in case the three are only cut off.
    tight.talk("meanwhile", 40);
    await_status(&tight.fleet, "if 1 more are lost, and the disks are TOO SMALL");
    assert_eq!(tight.fleet.metric(6, "archive_short_of_space"), 1);

    (0..3).for_each(|_| tight.spare(tight.share_bytes * 16 / 10));
    tight.fleet.admin(&["replace", "n0", "n7"]);
    tight.talk("between", 10);
    tight.fleet.admin(&["replace", "n1", "n8", "n2", "n9"]);
    await_status(&tight.fleet, "if 4 more are lost, and outlasts any minority");
    assert!((3..10).all(|node| tight.fleet.metric(node, "archive_disk_faults_total") == 0));
    (3..6).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    tight.read_everything(9);
}

#[test]
fn with_relays_down_messages_wait_for_room_until_those_are_declared_dead() {
    let Some(mut tight) = Tight::new("presume_lost_s = 1") else { return };
    (0..3).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    // As whole copies, these would take more than all the room that is left.
    let more = texts("meanwhile", 200, 40_000);
    let refused = more.iter().position(|text| !tight.ana.say_if_there_is_room(text));
    let refused = refused.expect("no redundancy is given up for nodes that may return");
    await_status(&tight.fleet, "hawser admin declare-dead n0 n1 n2");
    tight.fleet.admin(&["declare-dead", "n0", "n1", "n2"]);
    more[refused + 1..].chunks(5).for_each(|some| tight.ana.say(some));
    tight.said.extend(more);
    await_archived(&tight.fleet, 3..7);
    tight.fleet.admin(&["wait"]);
    tight.fleet.end(3, "KILL");
    tight.read_everything(6);
}

#[test]
fn dead_relays_are_replaced_on_disks_that_have_filled_meanwhile() {
    let Some(mut tight) = Tight::new("presume_lost_s = 1") else { return };
    (0..3).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    let more = texts("meanwhile", 200, 40_000);
    let refused = more.iter().position(|text| !tight.ana.say_if_there_is_room(text)).unwrap();

    (0..3).for_each(|_| tight.spare(tight.share_bytes * 17 / 10));
    tight.fleet.admin(&["replace", "n0", "n7"]);
    tight.fleet.admin(&["replace", "n1", "n8", "n2", "n9"]);
    more[refused + 1..].chunks(5).for_each(|some| tight.ana.say(some));
    tight.said.extend(more);
    await_archived(&tight.fleet, 3..10);
    await_status(&tight.fleet, "if 4 more are lost, and outlasts any minority");
    assert!((3..10).all(|node| tight.fleet.metric(node, "archive_disk_faults_total") == 0));
    (3..6).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    tight.read_everything(9);
}

/// These disks have no room to recode history, so it needs three nodes throughout.
#[test]
fn history_is_given_up_only_with_accept_loss_and_status_then_fails() {
    let Some(mut tight) = Tight::new("presume_lost_s = 1") else { return };
    let fleet = &mut tight.fleet;
    let kill = |fleet: &mut Fleet, node: usize| {
        fleet.end(node, "KILL");
        let is_down = || fleet.status(6)["nodes"][node]["live"] == false;
        eventually("the loss to be noticed", || is_down().then_some(()));
    };
    let declare_dead = |fleet: &Fleet, words: &[&str]| {
        eventually("every node to notice the loss", || {
            let output = fleet.hawser(&[&["admin", "declare-dead"], words].concat());
            let said = String::from_utf8(output.stderr).unwrap();
            (!said.contains("is running")).then_some((output.status.success(), said))
        })
    };
    (0..3).for_each(|node| kill(fleet, node));
    assert!(declare_dead(fleet, &["n0", "n1", "n2"]).0);
    kill(fleet, 3);
    assert!(declare_dead(fleet, &["n3"]).0);
    assert_eq!(fleet.metric(6, "archive_unreadable_shards"), 0);

    kill(fleet, 4);
    await_status(fleet, "History  CANNOT all be read");
    fleet.admin_refuses(&["remove", "n4"], "cannot be read without the nodes that are down");
    // Without a majority there is no leader to give a verdict, and the answer is the same.
    fleet.end(5, "KILL");
    fleet.launch(5);
    await_status(fleet, "A cold start is held up");
    let (is_dead, complaint) = declare_dead(fleet, &["n4"]);
    assert!(!is_dead && complaint.contains("some history needs 3 nodes"), "it said: {complaint}");

    let (is_dead, said) = declare_dead(fleet, &["n4", "--accept-loss"]);
    assert!(is_dead && !said.contains("stays readable"), "it said: {said}");
    await_status(fleet, "Writes   will stop if one more node is lost");
    fleet.admin_refuses(&["status"], "some acknowledged history cannot be read");
    assert!(fleet.metric(6, "archive_unreadable_shards") > 0);
}

#[test]
fn what_cannot_fit_is_refused_and_a_replacement_of_the_dead_can_be_called_off() {
    let Some(mut tight) = Tight::new("presume_lost_s = 3600") else { return };
    tight.fleet.admin_refuses(&["remove", "n0", "n1", "n2", "n3"], "history would not fit");
    tight.spare(tight.share_bytes / 2);
    tight.fleet.admin_refuses(&["replace", "n0", "n7"], "n7 has room for");

    (0..3).for_each(|node| _ = tight.fleet.end(node, "KILL"));
    await_status(&tight.fleet, "will stop if one more node is lost");
    tight.spare(tight.share_bytes * 16 / 10);
    let forecast = tight.fleet.admin(&["replace", "n0", "n8", "--dry-run", "--json"]);
    let forecast = serde_json::from_str::<Value>(&forecast).unwrap()["forecast"].take();
    let figures = ["recode_bytes", "spare_nodes", "minority_nodes"].map(|it| forecast[it].as_u64());
    assert_eq!(figures, [0, 2, 1].map(Some));
    assert_eq!(tight.fleet.metric(6, "changing_nodes"), 0);

    // It cannot finish, as it waits an hour for the others that are down.
    let mut command = Command::new(HAWSER);
    command.args(["admin", "replace", "n0", "n8"]).current_dir(&tight.fleet.dir);
    let mut replacing = command.stderr(Stdio::null()).spawn().unwrap();
    let has_begun = || {
        tight.fleet.metric(8, "archive_lacking_fragments") == 0
            && tight.fleet.disk_bytes(8, "archive") > tight.share_bytes
    };
    eventually("n8 to take its share", || has_begun().then_some(()));
    drop((replacing.kill(), replacing.wait()));
    let outcome = tight.fleet.admin(&["call-off"]);
    assert!(outcome.contains("n0 is no longer leaving") && outcome.contains("n8 is removed"));
    assert_eq!(["changing_nodes", "member_nodes"].map(|it| tight.fleet.metric(6, it)), [0, 7]);
    tight.fleet.end(8, "KILL");
    tight.talk("afterwards", 5);
    tight.read_everything(3);
}

#[test]
fn with_two_of_seven_dead_and_one_file_stored_every_change_finishes() {
    let tables = format!("{FORGETFUL}presume_lost_s = 1");
    let mut fleet = Fleet::init_in(7, 3, &tables).launched();
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    let (path, mut file) = (fleet.dir.path().join("cargo.bin"), vec![0; 3 << 20]);
    rand::fill(&mut file[..]);
    fs::write(&path, &file).unwrap();
    ada.ok(&["attach", "Quay", path.to_str().unwrap()]);
    // Enough for the log to be trimmed, so that each new node needs a snapshot.
    let [mut ana, _ben] = Phone::crew(&fleet, [6, 5]);
    texts("past", 100, 2000).chunks(5).for_each(|some| ana.say(some));
    await_archived(&fleet, 0..7);
    (0..2).for_each(|node| _ = fleet.end(node, "KILL"));
    (0..2).for_each(|_| fleet.spare());

    fleet.admin(&["add", "n7"]);
    fleet.admin(&["replace", "n2", "n8"]);
    fleet.end(2, "KILL");
    fleet.admin(&["remove", "n3"]);
    fleet.end(3, "KILL");
    fleet.admin(&["remove", "n0"]);
    fleet.admin(&["declare-dead", "n1"]);
    fleet.admin(&["wait"]);
    // Two of the five that are left, both of which held the file from the start.
    (4..6).for_each(|node| _ = fleet.end(node, "KILL"));
    let folder = fleet.dir.path().join("saved");
    fs::create_dir(&folder).unwrap();
    let events = bram.timeline("Quay");
    let record = events.iter().find(|it| it["file"].is_object()).unwrap()["record"].to_string();
    bram.ok(&["save", "Quay", &record, folder.to_str().unwrap()]);
    assert!(fs::read(folder.join("cargo.bin")).unwrap() == file);
}

/// A host that has vanished refuses no connection, so each question to it waits for a timeout.
#[test]
fn a_command_asks_a_silent_node_only_once() {
    let mut fleet = Fleet::start(3, "");
    fleet.end(2, "KILL");
    await_status(&fleet, "DOWN");
    let silent = TcpListener::bind(fleet.admin_address(2)).unwrap();
    fleet.admin(&["declare-dead", "n2"]);
    silent.set_nonblocking(true).unwrap();
    silent.accept().unwrap();
    assert_eq!(silent.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
