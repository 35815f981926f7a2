//! Enrolling, the directory, second devices and revocation.

use hawser_device::{Config, Device, Event, Intent, LoadError, Outcome, Status};
use hawser_protocol::wire::{Policy, Reason, Who};

use crate::world::{DAY_MS, World, account};

pub(crate) fn rejection(world: &World, phone: usize) -> Option<Reason> {
    world.phones[phone].shown.iter().find_map(|(_, event)| match event {
        Event::Rejected(denial) => Some(denial.reason),
        _ => None,
    })
}

#[test]
fn an_invitation_enrols_one_device_and_only_in_time() {
    let mut world = World::new(1);
    let first = world.enrol("ana");
    world.settle();
    let copy = world.unbox(world.invitations[first].clone());
    let invitation = world.invite("bo");
    let late = world.unbox(invitation);
    world.skip_days(2);
    [copy, late].into_iter().for_each(|phone| world.go_online(phone));
    world.run(60_000);
    assert_eq!(rejection(&world, first), None);
    assert_eq!(rejection(&world, copy), Some(Reason::InvitationUsed));
    assert_eq!(rejection(&world, late), Some(Reason::Expired));
    assert_eq!(world.phones[copy].dials, 1);
}

#[test]
fn nothing_is_dialled_until_the_key_is_saved() {
    let mut world = World::new(1);
    let invitation = world.invite("ana");
    let phone = world.unbox(invitation);
    world.phones[phone].disk_ms = 1000;
    world.go_online(phone);
    world.run(999);
    assert_eq!(world.phones[phone].dials, 0);
    world.settle();
}

#[test]
fn the_directory_finds_people_by_prefix() {
    let mut world = World::new(1);
    for person in ["Ana", "Ánders", "bo"] {
        world.enrol(person);
    }
    world.settle();
    let asked = world.phones[2].device.lookup("an", true, world.now_ms);
    world.settle();
    let Some((_, Event::Found { id, result: Ok(listing) })) = world.phones[2].shown.last() else {
        panic!()
    };
    let found: Vec<_> =
        listing.devices.iter().map(|peer| (peer.device, &peer.person[..])).collect();
    assert_eq!((*id, found), (asked, vec![(world.id(0), "Ana"), (world.id(1), "Ánders")]));
}

#[test]
fn the_directory_finds_people_by_their_present_display_names() {
    let mut world = World::new(1);
    for person in ["d104", "bo"] {
        world.enrol(person);
    }
    for name in ["Chidi Eze", "Chidi Òkafor"] {
        world.settle();
        world.phones[0].device.set_display_name(name, world.now_ms);
    }
    world.settle();
    for (typed, prefix, count) in [
        ("chidi o", true, 1),
        ("oka", true, 1),
        ("eze", true, 0),
        ("okafor", false, 0),
        ("", true, 2),
    ] {
        world.phones[1].device.lookup(typed, prefix, world.now_ms);
        world.settle();
        let Some((_, Event::Found { result: Ok(listing), .. })) = world.phones[1].shown.last()
        else {
            panic!()
        };
        assert_eq!(listing.devices.len(), count, "{typed}");
    }
}

#[test]
fn a_second_device_is_sponsored_added_and_can_revoke_the_first() {
    let mut world = World::new(1);
    let admins = Who::Admins.into();
    let policy =
        Policy { add: admins, remove: admins, admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, policy);
    let invitation = world.phones[1].device.sponsor(DAY_MS, world.now_ms);
    let second = world.unbox(invitation);
    world.go_online(second);
    world.settle();
    assert!(matches!(
        world.grant(1, group, Intent::AddPeople(vec!["p1".into()])),
        Outcome::Done { .. }
    ));

    for target in [0, 1] {
        let device = world.id(target);
        world.phones[second].device.revoke(device, world.now_ms);
    }
    world.run(2000);
    let answer = |target| {
        world.phones[second].history.iter().find_map(|event| match event {
            Event::Revoked { device, result } if *device == world.id(target) => {
                Some(result.is_ok())
            }
            _ => None,
        })
    };
    assert_eq!([answer(0), answer(1)], [Some(false), Some(true)]);
    assert_eq!(rejection(&world, 1), Some(Reason::Revoked));
    assert_eq!(world.view(0, group).member(world.id(1)), None);
    assert_eq!(world.view(second, group).status(), Status::Member);
}

#[test]
fn a_damaged_store_is_an_error_and_never_a_panic() {
    let (mut world, group) = World::with_group(2);
    world.send(1, group, "hello");
    world.settle();
    let load = |disk| Device::load(disk, Config::default(), [1; 32]).err();
    let disk = &world.phones[0].disk;
    assert_eq!(load(crate::world::Disk::new()), Some(LoadError::Empty));
    for (key, value) in disk {
        let mut cut = disk.clone();
        cut.insert(key.clone(), value[..value.len() - 1].into());
        if key[1..].starts_with(&postcard::to_stdvec(&group).unwrap()) {
            let device = Device::load(cut, Config::default(), [1; 32]).unwrap();
            let trouble = device.group(group).unwrap().trouble();
            assert_eq!(trouble, Some(&hawser_device::Trouble::Damaged), "{key:?}");
        } else {
            assert_eq!(load(cut), Some(LoadError::Damaged), "{key:?}");
        }
    }
    // No release wrote the first three.
    for format in [20, 23, 26, 99] {
        let mut other = disk.clone();
        other.insert(vec![0], vec![format]);
        assert_eq!(load(other), Some(LoadError::Format(format.into())));
    }
}
