//! The real disk.

use std::{fs, io::ErrorKind, path::Path};

use hawser_archive::{Disk, Durability, FileDisk, NodeId, Read, Record};

use crate::{
    cluster::{Cluster, Entry},
    world::{SHARD, seconds, stream, uncached},
};

#[test]
fn files_outlive_a_reopening() {
    let root = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(root.path()).unwrap();
    disk.write("fragments/0/0/a", b"hawser", Durability::Synced).unwrap();
    disk.write("kept/b", b"cache", Durability::Scratch).unwrap();

    let disk = FileDisk::open(root.path()).unwrap();
    assert_eq!(disk.read("fragments/0/0/a", 1..4).unwrap(), b"aws");
    assert_eq!(disk.read("kept/b", 0..5).unwrap(), b"cache");
    assert_eq!(disk.read("kept/c", 0..5).unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(disk.list("fragments/0/0").unwrap(), [("a".to_owned(), 6)]);
    disk.remove("fragments/0").unwrap();
    assert_eq!(disk.list("fragments/0/0").unwrap(), []);
}

#[test]
fn a_directory_of_another_version_is_refused() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("FORMAT"), "hawser archive 2\n").unwrap();
    let refusal = FileDisk::open(root.path()).unwrap_err().to_string();
    assert!(refusal.contains("format version 2"), "{refusal}");
}

fn only_fragment(root: &Path) -> std::path::PathBuf {
    fs::read_dir(root.join("fragments/0/0")).unwrap().next().unwrap().unwrap().path()
}

#[test]
fn a_truncated_file_is_read_around_and_replaced() {
    let roots: Vec<_> = (0..5).map(|_| tempfile::tempdir().unwrap()).collect();
    let open = |n: u32| (NodeId(n), FileDisk::open(roots[n as usize].path()).unwrap());
    let mut cluster = Cluster::new(uncached(), (0..5).map(open).collect(), 1, 1);
    (0..5).for_each(|n| cluster.start(NodeId(n)));
    cluster.elect();
    let data = (0..100_000u32).flat_map(u32::to_le_bytes).collect();
    let record = Record { number: 7, time_ms: 1, data };
    cluster.commit(SHARD, Entry::Records(vec![(stream(0), record.clone())]));
    cluster.run_for(seconds(3));

    let path = only_fragment(roots[0].path());
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[..5000]).unwrap();
    let Read::Pending(ticket) = cluster.archive(NodeId(1)).read(SHARD, stream(0), 0, 1) else {
        panic!("nothing is cached")
    };
    cluster.run_for(seconds(4));
    let (_, page) = cluster.process(NodeId(1)).answers.remove(&ticket).unwrap();
    assert!(page.unwrap().records == [record]);
    assert!(fs::read(&path).unwrap() == sound);
}

/// Bug SC5.
#[test]
fn a_file_that_an_archive_which_was_set_aside_has_too_takes_no_more_room() {
    use std::os::unix::fs::MetadataExt;
    let root = tempfile::tempdir().unwrap();
    let [former, present] = ["former", "present"].map(|name| root.path().join(name));
    let [old, mut new] = [&former, &present].map(|path| FileDisk::open(path).unwrap());
    new.share_with(former.clone());
    for (name, content, links) in [("kept/same", b"monday", 2), ("kept/other", b"friday", 1)] {
        old.write(name, b"monday", Durability::Synced).unwrap();
        (0..2).for_each(|_| new.write(name, content, Durability::Synced).unwrap());
        assert_eq!(new.read(name, 0..6).unwrap(), content);
        assert_eq!(former.join(name).metadata().unwrap().nlink(), links);
        new.write(name, b"sunday", Durability::Synced).unwrap();
        assert_eq!(old.read(name, 0..6).unwrap(), b"monday");
    }
}
