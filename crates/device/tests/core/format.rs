//! What a release stored reads the same in every later one.
//!
//! A store with every kind of part is kept for each released format. For a release with a new
//! format, add one with `HAWSER_KEEP_STORE=1 cargo test -p hawser-device format::`.

use std::io::Write;
use std::path::{Path, PathBuf};

use hawser_chat::timeline::{Entry, Kind, Operation};
use hawser_device::{Config, Device, Intent};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Subject};

use crate::epoch_recovery::{come_back, cut_off, say, spoiling};
use crate::world::{Disk, World};

/// Phone 1 in the middle of many things.
fn busy_store() -> Disk {
    let (mut world, group) = World::with_group(3);
    let [left, doubted] = ["left", "doubted"].map(|name| {
        let now_ms = world.now_ms;
        let other = world.phones[0].device.create_group(name, Policy::open(), now_ms).unwrap();
        world.grant(0, other, Intent::Add(vec![world.id(1)]));
        world.grant(0, other, Intent::Remove(vec![world.id(1)]));
        other
    });
    world.grant(0, doubted, Intent::Add(vec![world.id(2)]));
    world.grant(2, doubted, Intent::Add(vec![world.id(1)]));
    world.grant(0, left, Intent::Rotate);
    world.send(0, group, "heard");
    world.settle();
    // It holds a message that it was cut off from, and has asked for the key.
    let now_ms = world.now_ms;
    let poisoned = world.phones[0].device.create_group("poisoned", Policy::open(), now_ms).unwrap();
    world.grant(0, poisoned, Intent::Add(vec![world.id(1), world.id(2)]));
    let victims = spoiling(&mut world);
    world.go_offline(1);
    cut_off(&mut world, &victims, 0, &[1], poisoned);
    say(&mut world, 0, poisoned, "delayed");
    [0, 2].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [1]);
    world.intercept = Box::new(|request| {
        let lost = [Subject::Post, Subject::Commit, Subject::Amend];
        lost.contains(&request.about().subject).then(Vec::new)
    });
    world.send(1, group, "in flight");
    world.request_change(1, group, Intent::Rotate);
    world.request_change(1, doubted, Intent::AddPeople(vec!["somebody".into()]));
    let (other, now_ms) = (world.id(2), world.now_ms);
    world.phones[1].device.revoke(other, now_ms);
    world.run(1000);
    world.phones[1].disk.clone()
}

/// What a device makes of a store, which must use up every byte of every value.
fn reading(disk: Disk) -> String {
    let device = Device::resume(disk, Config::default(), [1; 32]);
    let device = device.expect("the stored layout has changed, so it needs a migration");
    let views = device.groups().map(|it| {
        let (unsent, intents) = (Vec::from_iter(it.unsent()), Vec::from_iter(it.intents()));
        let place = (
            it.name(),
            it.status(),
            it.cursor(),
            it.agreement(),
            it.unverified_rejoin(),
            it.delayed(),
        );
        format!("{place:?} {unsent:?} {intents:?}")
    });
    // The kept reading has the name that this type had then.
    String::from_iter(views).replace("UnverifiedRejoin {", "Doubt {")
}

fn stores() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores")
}

/// Each released store, with what its own release made of it.
fn released_stores() -> Vec<(String, Disk)> {
    let files = std::fs::read_dir(stores()).unwrap();
    let files = files.map(|file| std::fs::read(file.unwrap().path()).unwrap());
    let kept = Vec::from_iter(files.map(|bytes| postcard::from_bytes(&bytes).unwrap()));
    assert!(!kept.is_empty());
    kept
}

#[test]
fn a_released_store_reads_as_it_did_when_it_was_written() {
    for (then, disk) in released_stores() {
        assert_eq!(reading(disk), then);
    }
}

#[test]
fn the_first_batch_brings_a_released_store_wholly_to_the_present_format() {
    let (fresh, format_key) = (busy_store(), vec![0]);
    // This writes the store that later releases must still read. It is off because a format keeps
    // changing until it is released. Set it once for each release. See
    // journal/decisions/stored-formats.md.
    if std::env::var_os("HAWSER_KEEP_STORE").is_some() {
        let kept = postcard::to_stdvec(&(reading(fresh.clone()), &fresh)).unwrap();
        let path = stores().join(fresh[&format_key][0].to_string());
        std::fs::File::create_new(path).unwrap().write_all(&kept).unwrap();
    }
    for (then, mut disk) in released_stores() {
        let mut device = Device::resume(disk.clone(), Config::default(), [1; 32]).unwrap();
        for (key, value) in device.poll_batch().unwrap_or_default().changes {
            match value {
                Some(value) => disk.insert(key, value),
                None => disk.remove(&key),
            };
        }
        assert_eq!(disk[&format_key], fresh[&format_key]);
        assert_eq!(reading(disk), then);
    }
}

#[test]
fn timeline_entries_of_the_released_and_the_present_version_read_alike() {
    let group = GroupId::default();
    for ends in [None, Some(Operation::Creation)] {
        let entry = Entry { group, time_ms: 5, ends, kind: Kind::Removed { epoch: 7, by: None } };
        let mut released = postcard::to_stdvec(&group).unwrap();
        released.extend(if ends.is_some() { &[5, 1, 0, 2, 7][..] } else { &[5, 0, 2, 7] });
        assert_eq!(Entry::from_bytes(&released).as_ref(), Ok(&entry));
        assert_eq!(Entry::from_bytes(&entry.to_bytes()), Ok(entry));
    }
}
