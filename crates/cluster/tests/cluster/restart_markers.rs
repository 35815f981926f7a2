//! Which real processes keep their votes, and which do not.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use hawser_cluster::*;
use tempfile::TempDir;

use crate::rack::Rack;

fn serving(count: u16) -> Rack {
    let mut rack = Rack::new(count);
    rack.run_dir = Some(TempDir::new_in("/dev/shm").unwrap());
    (0..count.into()).for_each(|node| rack.start(node));
    rack.write("first");
    rack.settle();
    rack
}

/// As `cp -a`. A child process would hold other tests' locks until it had started.
fn copy(from: &Path, to: &Path) {
    if let Ok(files) = fs::read_dir(from) {
        let _ = fs::remove_dir_all(to);
        fs::create_dir(to).unwrap();
        files.map(Result::unwrap).for_each(|it| copy(&it.path(), &to.join(it.file_name())));
    } else {
        fs::copy(from, to).unwrap();
        let modified = from.metadata().unwrap().modified().unwrap();
        fs::File::open(to).unwrap().set_modified(modified).unwrap();
    }
}

fn restart_marker(rack: &Rack) -> PathBuf {
    rack.run_dir.as_ref().unwrap().path().join(format!("witness-{:016x}", 0))
}

/// A file's time of change, as a seal begins.
fn changed(path: &Path) -> Vec<u8> {
    let stat = path.metadata().unwrap();
    [stat.ctime(), stat.ctime_nsec()].map(i64::to_le_bytes).concat()
}

/// Starts node 0, and has it replay its log. It is stopped before it could start cold.
fn keeps_votes(rack: &mut Rack) -> bool {
    rack.start(0);
    while rack.node(0).cluster.poll_event().is_some() {}
    let shards = rack.node(0).cluster.status().shards;
    rack.stop(0);
    shards.iter().any(|shard| shard.voter)
}

#[test]
fn two_real_nodes_of_three_outlast_their_restarts() {
    let mut rack = serving(3);
    rack.stop(2);
    for (round, nodes) in [&[0][..], &[1], &[0, 1]].into_iter().enumerate() {
        nodes.iter().for_each(|node| rack.stop(*node));
        nodes.iter().for_each(|node| rack.start(*node));
        rack.write(format!("round {round}"));
        rack.settle();
    }
}

#[test]
fn a_copy_of_the_data_directory_keeps_the_votes_only_if_it_lacks_nothing() {
    let (mut rack, old, new) = (serving(1), TempDir::new().unwrap(), TempDir::new().unwrap());
    rack.stop(0);
    copy(&rack.dir(0), old.path());
    rack.start(0);
    rack.write("second");
    rack.stop(0);
    copy(&rack.dir(0), new.path());
    copy(new.path(), &rack.dir(0));
    assert!(keeps_votes(&mut rack));
    copy(old.path(), &rack.dir(0));
    assert!(!keeps_votes(&mut rack));
    copy(new.path(), &rack.dir(0));
    assert!(!keeps_votes(&mut rack), "ids that have been given up stay so");
}

#[test]
fn a_restart_marker_that_is_torn_or_held_by_another_process_keeps_no_vote() {
    let mut rack = serving(1);
    rack.stop(0);
    let (path, whole) = (restart_marker(&rack), fs::read(restart_marker(&rack)).unwrap());
    // As the node itself would write it, so that only the checksum can tell.
    let write = |bytes: Vec<u8>| {
        fs::write(&path, &bytes).unwrap();
        fs::write(path.with_extension("seal"), [changed(&path), bytes].concat()).unwrap();
    };
    for at in 0..whole.len() {
        let mut torn = whole.clone();
        torn[at] ^= 1;
        write(torn);
        assert!(!keeps_votes(&mut rack), "at byte {at}");
    }
    write(whole);
    assert!(keeps_votes(&mut rack));
    let other = fs::File::open(path).unwrap();
    other.lock().unwrap();
    assert!(!keeps_votes(&mut rack));
}

#[test]
fn a_second_process_on_one_directory_is_refused_and_costs_the_first_nothing() {
    let mut rack = serving(1);
    let site = Site {
        lasting_secret: Vec::new(),
        newest_version: hawser_cluster::FIRST_VERSION,
        data_dir: rack.dir(0),
        run_dir: rack.run_dir.as_ref().map(|dir| dir.path().into()),
        vmclock: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        dial: [].into(),
        tls: rack.authority.issue("relay-0", true),
    };
    assert!(matches!(Driver::open(rack.config.clone(), site), Err(DriverError::Disk(_))));
    rack.stop(0);
    assert!(keeps_votes(&mut rack));
}

#[test]
fn a_log_that_could_not_be_opened_keeps_no_vote() {
    let mut rack = serving(1);
    rack.stop(0);
    let (mark, aside) = (rack.dir(0).join("log/mark"), rack.dir(0).join("mark"));
    fs::rename(&mark, &aside).unwrap();
    fs::create_dir(&mark).unwrap();
    assert!(rack.start_with(0, rack.authority.issue("relay-0", true)).is_err());
    fs::remove_dir(&mark).unwrap();
    fs::rename(&aside, &mark).unwrap();
    assert!(!keeps_votes(&mut rack));
}

/// A backup of the whole file tree is put back, with no reboot since it was made.
fn assert_no_vote_after_a_restore(put_back: impl FnOnce(&Path, &Path)) {
    let (mut rack, backup) = (serving(1), TempDir::new().unwrap());
    let (log, run) = (backup.path().join("log"), backup.path().join("witness"));
    rack.stop(0);
    copy(&rack.dir(0), &log);
    copy(&restart_marker(&rack), &run);
    copy(&restart_marker(&rack).with_extension("seal"), &run.with_extension("seal"));
    rack.start(0);
    rack.write("second");
    rack.stop(0);
    copy(&log, &rack.dir(0));
    put_back(&run, &restart_marker(&rack));
    assert!(!keeps_votes(&mut rack), "it votes with an old log");
}

#[test]
fn a_restart_marker_that_is_put_back_with_its_log_keeps_no_vote() {
    assert_no_vote_after_a_restore(copy);
    assert_no_vote_after_a_restore(|from, to| {
        fs::write(to.with_extension("new"), fs::read(from).unwrap()).unwrap();
        fs::rename(to.with_extension("new"), to).unwrap();
    });
}

#[test]
fn a_restart_marker_that_is_rewritten_in_place_keeps_no_vote() {
    for files in [&[""][..], &["seal"], &["", "seal"], &["seal", ""]] {
        assert_no_vote_after_a_restore(|from, to| {
            for file in files {
                let old = fs::read(from.with_extension(file)).unwrap();
                fs::write(to.with_extension(file), old).unwrap();
            }
        });
    }
}

/// After a write through a mapping, the time in the seal may still be the restart marker's.
#[test]
fn a_restart_marker_that_is_rewritten_with_no_change_of_time_keeps_no_vote() {
    assert_no_vote_after_a_restore(|from, to| {
        fs::write(to, fs::read(from).unwrap()).unwrap();
        let seal = fs::read(to.with_extension("seal")).unwrap();
        fs::write(to.with_extension("seal"), [&changed(to), &seal[16..]].concat()).unwrap();
    });
}

/// Writes what node 0's hypervisor shows in its VMClock device.
fn set_vmclock(rack: &Rack, disruptions: u64, generation: Option<u64>) {
    let flags = if generation.is_some() { 0x300 } else { 0 };
    let mut page = vec![0; 4096];
    let header = 4096 << 32 | 0x4b4c_4356;
    for (at, it) in [(0, header), (16, disruptions), (24, flags), (104, generation.unwrap_or(0))] {
        page[at..at + 8].copy_from_slice(&it.to_le_bytes());
    }
    let file = fs::File::options().write(true).create(true).truncate(false).open(rack.vmclock(0));
    file.unwrap().write_all_at(&page, 0).unwrap();
}

fn serving_under_a_hypervisor(count: u16, generation: Option<u64>) -> Rack {
    let mut rack = Rack::new(count);
    rack.run_dir = Some(TempDir::new_in("/dev/shm").unwrap());
    set_vmclock(&rack, 0, generation);
    (0..count.into()).for_each(|node| rack.start(node));
    rack.write("first");
    rack.settle();
    rack
}

/// The log and the restart marker go back, and the restart marker's seal holds, as after a snapshot
/// with memory.
#[test]
fn a_stopped_node_whose_hypervisor_has_resumed_it_keeps_no_vote() {
    for (generation, keeps) in [(0, true), (1, false)] {
        let (mut rack, log) = (serving_under_a_hypervisor(1, Some(0)), TempDir::new().unwrap());
        rack.stop(0);
        copy(&rack.dir(0), log.path());
        let (path, old) = (restart_marker(&rack), fs::read(restart_marker(&rack)).unwrap());
        rack.start(0);
        rack.write("second");
        rack.stop(0);
        copy(log.path(), &rack.dir(0));
        fs::write(&path, &old).unwrap();
        fs::write(path.with_extension("seal"), [changed(&path), old].concat()).unwrap();
        set_vmclock(&rack, generation, Some(generation));
        assert_eq!(keeps_votes(&mut rack), keeps, "in generation {generation}");
    }
}

#[test]
fn a_running_node_whose_hypervisor_has_resumed_it_sends_nothing_more_and_rejoins_afresh() {
    for counter in [Some(0), None] {
        let mut rack = serving_under_a_hypervisor(3, counter);
        let send = |rack: &mut Rack, text: &'static str| {
            rack.node(0).cluster.send(NodeId(1), Lane::Log, text.into()).is_ok()
        };
        rack.run_until("a datagram has arrived", |rack| {
            send(rack, "before");
            !rack.node(1).received.is_empty()
        });
        rack.run_until("another is queued", |rack| send(rack, "after"));
        // It is due, as no tick is longer than this.
        std::thread::sleep(rack.config.timing.tick);
        set_vmclock(&rack, 1, counter.map(|it| it + 1));
        let outcome = rack.node(0).turn();
        assert!(matches!(outcome, Err(DriverError::Disk(DiskError::Resumed))), "{outcome:?}");
        let mut resumed = rack.nodes[0].take().unwrap();
        rack.write("without it");
        assert!(resumed.turn().is_err() && !restart_marker(&rack).exists());
        assert!(rack.node(1).received.iter().all(|it| it == "before"));
        drop(resumed);
        // A node that has failed does not wait for its disk's threads.
        rack.run_until("its log is closed", |rack| !Driver::is_running(&rack.dir(0)));
        assert!(!keeps_votes(&mut rack));
        rack.start(0);
        rack.settle();
    }
}

#[test]
fn a_live_migration_costs_nothing_if_the_hypervisor_counts_generations() {
    let mut rack = serving_under_a_hypervisor(1, Some(0));
    set_vmclock(&rack, 1, Some(0));
    rack.write("second");
    rack.stop(0);
    assert!(keeps_votes(&mut rack));
}
