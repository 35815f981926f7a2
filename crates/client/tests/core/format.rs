//! What a device stores cannot change unless its format's number does.
//!
//! A store with every kind of part is kept under that number. After changing the number, make the
//! new one with `HAWSER_KEEP_STORE=1 cargo test -p hawser-client format::`, and delete the old.

use std::io::Write;

use hawser_client::{Config, Device, Wish};
use hawser_protocol::wire::{Policy, Subject};

use crate::rescue::{come_back, cut_off, say, spoiling};
use crate::world::{Disk, World};

/// Phone 1 in the middle of many things.
fn busy_store() -> Disk {
    let (mut world, group) = World::with_group(3);
    let [left, doubted] = ["left", "doubted"].map(|name| {
        let now_ms = world.now_ms;
        let other = world.phones[0].device.create_group(name, Policy::open(), now_ms).unwrap();
        world.grant(0, other, Wish::Add(vec![world.id(1)]));
        world.grant(0, other, Wish::Remove(vec![world.id(1)]));
        other
    });
    world.grant(0, doubted, Wish::Add(vec![world.id(2)]));
    world.grant(2, doubted, Wish::Add(vec![world.id(1)]));
    world.grant(0, left, Wish::Rotate);
    world.send(0, group, "heard");
    world.settle();
    // It holds a message that it was cut off from, and has asked for the key.
    let now_ms = world.now_ms;
    let poisoned = world.phones[0].device.create_group("poisoned", Policy::open(), now_ms).unwrap();
    world.grant(0, poisoned, Wish::Add(vec![world.id(1), world.id(2)]));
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
    world.wish(1, group, Wish::Rotate);
    world.wish(1, doubted, Wish::AddPeople(vec!["somebody".into()]));
    let (other, now_ms) = (world.id(2), world.now_ms);
    world.phones[1].device.revoke(other, now_ms);
    world.run(1000);
    world.phones[1].disk.clone()
}

/// What a device makes of a store, which must use up every byte of every value.
fn reading(disk: Disk) -> String {
    let device = Device::resume(disk, Config::default(), [1; 32]);
    let device = device.expect("the stored layout has changed, so the format's number must");
    let views = device.groups().map(|it| {
        let (unsent, wishes) = (Vec::from_iter(it.unsent()), Vec::from_iter(it.wishes()));
        let place = (it.name(), it.status(), it.cursor(), it.agreement(), it.doubt(), it.delayed());
        format!("{place:?} {unsent:?} {wishes:?}")
    });
    views.collect()
}

#[test]
fn a_store_of_the_present_format_reads_as_it_did_when_it_was_written() {
    let fresh = busy_store();
    let path = format!("{}/tests/stores/{}", env!("CARGO_MANIFEST_DIR"), fresh[&vec![0]][0]);
    // This writes the store that later builds must still read. It is off so that the test compares
    // with the store that was kept. Set it once, after changing the format's number. The gain was
    // not measured, and no journal entry covers it.
    if std::env::var_os("HAWSER_KEEP_STORE").is_some() {
        let kept = postcard::to_stdvec(&(reading(fresh.clone()), &fresh)).unwrap();
        std::fs::File::create_new(&path).unwrap().write_all(&kept).unwrap();
    }
    let kept = std::fs::read(path).expect("no store of this format has been kept yet");
    let (then, disk): (String, Disk) = postcard::from_bytes(&kept).unwrap();
    assert_eq!(reading(disk), then);
}
