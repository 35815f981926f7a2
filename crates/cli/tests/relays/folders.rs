//! The operator's folder, and copies of it that have fallen behind the cluster.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use hawser_relay::admin::{Operator, Order, OrderError};
use hawser_relay::federation::{Directory, Federation};
use tempfile::TempDir;

use crate::fleet::{Fleet, HAWSER, TIMEOUT, eventually};
use crate::member::Member;

/// A copy of a fleet's folder, as a second operator would have.
struct Copy(TempDir);

impl Copy {
    fn of(fleet: &Fleet) -> Self {
        let copy = TempDir::new().unwrap();
        let parts =
            ["authority", "operator", "federation.toml"].map(|it| fleet.dir.path().join(it));
        assert!(
            Command::new("cp").arg("-r").args(parts).arg(copy.path()).status().unwrap().success()
        );
        Self(copy)
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn admin(&self, args: &[&str]) -> Output {
        let mut command = Command::new("timeout");
        command.args([&TIMEOUT.as_secs().to_string(), HAWSER, "admin", "--federation"]);
        command.arg(self.path()).args(args).output().unwrap()
    }

    #[track_caller]
    fn ok(&self, args: &[&str]) {
        let output = self.admin(args);
        assert!(output.status.success(), "{args:?}: {output:?}");
    }

    #[track_caller]
    fn refuses(&self, args: &[&str], saying: &str) {
        let output = self.admin(args);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(saying), "{args:?}: {output:?}");
    }

    fn federation(&self) -> Federation {
        Federation::load(&self.path().join("federation.toml")).unwrap()
    }
}

fn standings(fleet: &Fleet) -> Vec<String> {
    let nodes = fleet.status(0)["nodes"].take();
    nodes.as_array().unwrap().iter().map(|it| it["standing"].as_str().unwrap().into()).collect()
}

#[test]
fn an_order_from_a_stale_folder_never_falls_on_another_node() {
    let mut fleet = Fleet::start(3, "");
    let copy = Copy::of(&fleet);
    // Neither folder can know of the other's new nodes, so both give out the ids 3, 4 and 5.
    copy.ok(&["certify", "x,r0,127.0.0.1:1", "y,r1,127.0.0.1:11", "n5,r2,127.0.0.1:21"]);
    (3..6).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n3", "n4", "n5"]);

    copy.refuses(&["declare-dead", "y"], "hawser admin forget x y n5");
    copy.refuses(&["remove", "x"], "hawser admin forget x y n5");
    // This one has even the name of a member.
    copy.refuses(&["drain", "n5"], "hawser admin forget x y n5");
    copy.ok(&["status"]);
    assert_eq!(standings(&fleet), ["active"; 6]);

    copy.ok(&["forget", "x", "y", "n5"]);
    copy.refuses(&["remove", "x"], "no node is named x");
    copy.ok(&["drain", "n5"]);
    assert_eq!(standings(&fleet)[5], "draining");
}

#[test]
fn the_cluster_itself_refuses_a_node_that_it_does_not_have() {
    let mut fleet = Fleet::start(3, "");
    let copy = Copy::of(&fleet);
    let spec = format!("n3,r0,{}", fleet.address(4));
    copy.ok(&["certify", &spec]);
    fleet.spare();
    fleet.admin(&["add", "n3"]);

    let namesake = copy.federation().node("n3").unwrap().clone();
    let operator = Operator::load(&Directory::open(copy.path()).unwrap()).unwrap();
    let uid = namesake.uid;
    let changes = [Order::Drain(uid), Order::Remove(uid), Order::DeclareDead(uid)];
    for order in changes.into_iter().chain([Order::Add(namesake.clone()), Order::Move(namesake)]) {
        let answer = operator.order::<()>(&fleet.federation.nodes[0], &order);
        assert!(matches!(answer, Err(OrderError::Refused(_))), "{order:?}: {answer:?}");
    }

    // Nor can it stand in for the member, with a good certificate for that name and at its address.
    fleet.end(3, "KILL");
    fs::remove_dir_all(fleet.path(3, "data")).unwrap();
    for file in ["node.crt", "node.key", "federation.toml"] {
        fs::copy(copy.path().join("nodes/n3").join(file), fleet.path(3, file)).unwrap();
    }
    fleet.launch(3);
    eventually("a refusal", || fleet.log(0).contains("was certified separately").then_some(()));
    assert_eq!(fleet.get(3, "/readyz").unwrap().0, 503);
}

#[test]
fn a_stale_folder_learns_of_new_nodes_before_it_gives_out_an_id() {
    let mut fleet = Fleet::start(1, "");
    let [copy, another] = [(); 2].map(|()| Copy::of(&fleet));
    (1..3).for_each(|_| fleet.spare());
    fleet.admin(&["add", "n1", "n2"]);
    another.ok(&["halted"]);
    assert_eq!(another.federation().nodes.len(), 3);
    copy.ok(&["certify", "x,r0,127.0.0.1:1"]);
    let mut nodes = copy.federation().nodes;
    assert_eq!(nodes.pop().map(|x| (x.id, x.listed)), Some((3, false)));
    assert_eq!(nodes, Directory::open(fleet.dir.path()).unwrap().federation.nodes);
    copy.refuses(&["remove", "x"], "never had that node");

    // It also goes on working once the only node that it first knew has gone.
    fleet.admin(&["remove", "n0"]);
    fleet.end(0, "KILL");
    copy.ok(&["wait"]);
    assert!(!copy.federation().nodes[0].listed);
}

#[test]
fn a_mistake_in_certify_costs_no_name() {
    let mut fleet = Fleet::start(1, "");
    fleet.admin_refuses(&["certify", "n1,r0,127.0.0.1:1", "n2,nowhere,127.0.0.1:11"], "`region`");
    fleet.admin(&["certify", "n1,r0,mistyped.invalid"]);
    fleet.admin_refuses(&["certify", "n1,r0,127.0.0.1:1"], "hawser admin forget n1");
    fleet.admin(&["forget", "n1"]);
    fleet.spare();
    fleet.admin(&["add", "n1"]);
    fleet.admin(&["remove", "n1"]);
    fleet.admin_refuses(&["forget", "n1"], "is or was a member");
}

#[test]
fn a_node_moves_to_a_new_address_and_its_peers_devices_and_operators_follow() {
    let mut fleet = Fleet::start(3, "");
    let copy = Copy::of(&fleet);
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    // The node with the highest id dials nobody, so it gets back in only if its peers follow it.
    fleet.end(2, "KILL");
    fleet.admin(&["move", &format!("n2,{}", fleet.address(7))]);
    fleet.relocate(2, 7);
    fleet.launch(2);
    copy.ok(&["wait"]);
    assert_eq!(copy.federation().nodes[2].address, fleet.address(7));
    ada.ok(&["send", "Quay", "one"]);
    bram.expect("Quay", &["ada: one"]);

    // Devices were invited to the old address, and now only the new one takes them.
    copy.ok(&["drain", "n0", "n1"]);
    ada.ok(&["send", "Quay", "two"]);
    bram.expect("Quay", &["ada: one", "ada: two"]);
}

#[test]
fn running_nodes_are_moved_ahead_only_one_at_a_time() {
    let mut fleet = Fleet::start(3, "");
    let [n1, n2] = [1, 2].map(|node| format!("n{node},{}", fleet.address(node + 5)));
    fleet.admin_refuses(&["move", &n1, &n2], "one at a time");
    assert_eq!(Directory::open(fleet.dir.path()).unwrap().federation, fleet.federation);
    // n1 would dial n2 only where it is not yet.
    fleet.end(1, "TERM");
    fleet.admin_refuses(&["move", &n1, &n2], "one at a time");
    fleet.launch(1);
    fleet.admin(&["wait"]);

    for _ in 0..2 {
        fleet.admin(&["move", &n2]);
    }
    fleet.admin_refuses(&["move", &n1], "one at a time");
    let restart = |fleet: &mut Fleet, node| {
        fleet.end(node, "TERM");
        fleet.relocate(node, node + 5);
        fleet.launch(node);
        fleet.await_ready(node + 5);
    };
    restart(&mut fleet, 2);
    fleet.admin(&["move", &n1]);
    restart(&mut fleet, 1);
}

#[test]
fn a_mistyped_move_of_the_only_node_can_be_taken_back() {
    let fleet = Fleet::start(1, "");
    fleet.admin(&["move", &format!("n0,{}", fleet.address(7))]);
    fleet.admin(&["move", &format!("n0,{}", fleet.address(0))]);
    assert_eq!(fleet.status(0)["nodes"][0]["entry"]["address"], fleet.address(0));
    fleet.admin(&["status"]);
}

#[test]
fn a_removed_node_that_knows_every_member_as_removed_is_added_only_once_it_is_emptied() {
    let mut fleet = Fleet::start(3, "");
    fleet.admin(&["remove", "n0"]);
    let knows = || fleet.status(1)["nodes"][0]["standing"] == "removed";
    eventually("n1 to know of that", || knows().then_some(()));
    fleet.admin(&["remove", "n1"]);
    fleet.end(1, "TERM");
    fleet.admin(&["add", "n0"]);
    fleet.admin(&["remove", "n2"]);
    fleet.end(2, "KILL");
    fleet.launch(1);
    let knows = || fleet.status(1)["nodes"][0]["standing"] == "removed";
    eventually("n1 to read its log", || knows().then_some(()));
    Copy::of(&fleet).refuses(&["add", "n1"], "empty its `data_dir`");
    assert_eq!(standings(&fleet), ["active", "removed", "removed"]);

    fleet.end(1, "KILL");
    fs::remove_dir_all(fleet.path(1, "data")).unwrap();
    fleet.launch(1);
    fleet.status(1);
    fleet.admin(&["add", "n1"]);
}

#[test]
fn a_removed_node_that_has_run_on_while_every_member_was_replaced_is_refused() {
    let mut fleet = Fleet::start(2, "");
    fleet.admin(&["remove", "n1"]);
    fleet.spare();
    fleet.admin(&["add", "n2"]);
    fleet.admin(&["remove", "n0"]);
    fleet.end(0, "KILL");
    Copy::of(&fleet).refuses(&["add", "n1"], "empty its `data_dir`");
}

#[test]
fn a_removed_node_that_has_run_on_while_the_members_that_it_dials_moved_is_refused() {
    let mut fleet = Fleet::start(2, "");
    fleet.admin(&["remove", "n0"]);
    let is_cut_off = || fleet.status(1)["nodes"][0]["live"] == false;
    eventually("the link to close", || is_cut_off().then_some(()));
    fleet.admin(&["move", &format!("n1,{}", fleet.address(7))]);
    fleet.end(1, "TERM");
    fleet.relocate(1, 7);
    fleet.launch(1);
    fleet.await_ready(7);
    Copy::of(&fleet).refuses(&["add", "n0"], "empty its `data_dir`");
}

/// A fleet whose n1 stays joining, as it takes peers on another port than the listed one.
fn with_a_joiner() -> Fleet {
    let mut fleet = Fleet::start(1, "");
    fleet.spare();
    fleet.end(1, "KILL");
    let config = fs::read_to_string(fleet.path(1, "relay.toml")).unwrap();
    fs::write(fleet.path(1, "relay.toml"), config.replace(":7411", ":7419")).unwrap();
    fleet.launch(1);
    fleet.status(1);
    let operator = Operator::load(&Directory::open(fleet.dir.path()).unwrap()).unwrap();
    let nodes = &fleet.federation.nodes;
    operator.order::<bool>(&nodes[0], &Order::Add(nodes[1].clone())).unwrap();
    eventually("the addition", || (standings(&fleet) == ["active", "joining"]).then_some(()));
    fleet
}

#[test]
fn status_asks_a_joining_node() {
    let table = with_a_joiner().admin(&["status"]);
    let row = table.lines().find(|row| row.starts_with("n1")).unwrap();
    assert!(row.contains("joining") && row.contains(" days"), "{table}");
}

#[test]
fn renew_covers_a_joining_node() {
    let fleet = with_a_joiner();
    let certificate = || fs::read(fleet.path(1, "node.crt")).unwrap();
    let before = certificate();
    fleet.admin(&["renew"]);
    assert!(certificate() != before);
}

#[test]
fn a_cluster_that_has_lost_all_its_addresses_resumes_at_those_in_the_file() {
    let mut fleet = Fleet::start(3, "");
    let mut directory = Directory::open(fleet.dir.path()).unwrap();
    for (index, node) in directory.federation.nodes.iter_mut().enumerate() {
        fleet.end(index, "KILL");
        fleet.relocate(index, index + 5);
        for address in [&mut node.address, &mut node.peer_address, &mut node.admin_address] {
            *address = address.replace(&format!(":74{index}"), &format!(":74{}", index + 5));
        }
    }
    directory.save().unwrap();
    (0..3).for_each(|node| fleet.launch(node));
    fleet.admin(&["wait"]);
    let warnings =
        |fleet: &Fleet| String::from_utf8(fleet.hawser(&["admin", "status"]).stderr).unwrap();
    assert!(warnings(&fleet).contains("hawser admin move"));
    let specs = [0, 1, 2].map(|node| format!("n{node},{}", fleet.address(node + 5)));
    fleet.admin(&["move", &specs[0], &specs[1], &specs[2]]);
    eventually("the list to be corrected", || warnings(&fleet).is_empty().then_some(()));
}

/// Every command that changes the nodes saves the folder as it ends.
#[test]
fn commands_that_save_one_folder_at_once_all_succeed_and_leave_it_whole() {
    let fleet = Fleet::init(1, "");
    let save = || (0..25).for_each(|_| Directory::open(fleet.dir.path()).unwrap().save().unwrap());
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(save))));
}

/// The `move` reads the folder, and then waits for a majority while other commands change it.
#[test]
fn a_command_that_has_waited_keeps_what_others_wrote_in_the_folder_meanwhile() {
    let mut fleet = Fleet::start(3, "");
    fleet.admin(&["certify", "mistake,r0,127.0.0.1:1"]);
    let mut command = Command::new("timeout");
    command.args([&(3 * TIMEOUT).as_secs().to_string(), HAWSER, "admin", "move"]);
    command.arg(format!("n0,{}", fleet.address(0))).arg("--federation").arg(fleet.dir.path());
    [1, 2].into_iter().for_each(|node| _ = fleet.end(node, "KILL"));
    let mut waiting = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Waiting")));

    fleet.admin(&["certify", "late,r0,127.0.0.1:11"]);
    // The command waits for a majority too, and then writes to the folder in this way.
    Directory::open(fleet.dir.path()).unwrap().forget("mistake").unwrap();
    [1, 2].into_iter().for_each(|node| fleet.launch(node));
    assert!(waiting.wait().unwrap().success());
    let nodes = Directory::open(fleet.dir.path()).unwrap().federation.nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| &it.name)), ["n0", "n1", "n2", "late"]);
}

/// Starts commands while the folder is locked, as by another that is writing, and keeps it so
/// until each waits for the lock or has ended.
fn held_up<const N: usize>(fleet: &Fleet, commands: [[&str; 2]; N]) -> (fs::File, [Child; N]) {
    let lock = fs::File::open(fleet.dir.path()).unwrap();
    lock.lock().unwrap();
    let start = |args| {
        let mut command = Command::new(HAWSER);
        command.arg("admin").args(args).arg("--federation").arg(fleet.dir.path());
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        eventually("the command to reach the lock", || {
            let (locks, id) = (fs::read_to_string("/proc/locks").unwrap(), child.id());
            let waits =
                locks.lines().any(|it| it.contains("->") && it.contains(&format!(" {id} ")));
            (waits || child.try_wait().unwrap().is_some()).then_some(())
        });
        child
    };
    (lock, commands.map(start))
}

#[test]
fn commands_that_certify_at_once_give_out_different_ids_and_never_one_name_twice() {
    let fleet = Fleet::init(1, "");
    let specs = ["x,r0,127.0.0.1:1", "y,r0,127.0.0.1:11", "x,r0,127.0.0.1:21"];
    let (lock, commands) = held_up(&fleet, specs.map(|spec| ["certify", spec]));
    lock.unlock().unwrap();
    let [x, y, other_x] = commands.map(|mut it| it.wait().unwrap().success());
    let nodes = Directory::open(fleet.dir.path()).unwrap().federation.nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|it| it.id)), [0, 1, 2]);
    assert!(y && x != other_x);
}

/// Otherwise the key could be one command's, and the certificate the other's.
#[test]
fn a_renewal_waits_for_another_that_is_under_way() {
    let fleet = Fleet::init(1, "");
    let key = || fs::read(fleet.path(0, "node.key")).unwrap();
    let before = key();
    let (lock, [mut renewal]) = held_up(&fleet, [["renew", "n0"]]);
    assert!(key() == before, "it did not wait");
    lock.unlock().unwrap();
    assert!(renewal.wait().unwrap().success() && key() != before);
}

/// Bug N196. `add` prints its forecast between reading the node's entry and giving its order, so
/// a full standard error holds it there.
#[test]
fn a_confirmed_move_outlasts_an_addition_that_overlaps_it() {
    let mut fleet = Fleet::start(1, "");
    fleet.spare();
    fleet.status(1);
    let (mut reader, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut add = Command::new(HAWSER)
        .args(["admin", "add", "n1", "--federation"])
        .arg(fleet.dir.path())
        .stdout(Stdio::null())
        .stderr(OwnedFd::from(full))
        .spawn()
        .unwrap();
    eventually("the addition to wait on descriptor 2", || {
        let call = fs::read_to_string(format!("/proc/{}/syscall", add.id())).unwrap();
        (call.split(' ').nth(1) == Some("0x2")).then_some(())
    });
    assert_eq!(standings(&fleet), ["active"]);

    fleet.admin(&["move", &format!("n1,{}", fleet.address(7))]);
    std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    eventually("the addition to end", || add.try_wait().unwrap());
    let is_added = add.wait().unwrap().success();
    let listed = fleet.status(0)["nodes"][1]["entry"]["address"].clone();
    assert!(!is_added || listed == fleet.address(7), "the move is lost: n1 is at {listed}");
}

/// An `add` lists a node that a `move` has given new addresses since the `add` read the folder.
#[test]
fn a_command_that_lists_a_node_keeps_the_addresses_that_another_has_saved() {
    let fleet = Fleet::init(1, "");
    fleet.admin(&["certify", "n1,r0,127.0.0.1:1"]);
    let [mut adding, mut moving] = [(); 2].map(|()| Directory::open(fleet.dir.path()).unwrap());
    moving.federation.nodes[1].address = "127.0.0.1:11".into();
    moving.save().unwrap();
    adding.federation.nodes[1].listed = true;
    adding.save().unwrap();
    let saved = Directory::open(fleet.dir.path()).unwrap().federation.nodes.remove(1);
    assert_eq!((saved.address.as_str(), saved.listed), ("127.0.0.1:11", true));
}
