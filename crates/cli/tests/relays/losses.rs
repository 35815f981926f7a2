//! Following the guide after some of seven relays have died for good.

use std::fs;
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
    // As three whole copies, these would take all the room that is left.
    tight.talk("meanwhile", 160);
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
