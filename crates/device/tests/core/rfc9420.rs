//! Rules that RFC 9420 leaves to the application, each named for its section.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_device::{GroupEvent, Intent, Outcome, RelayMisbehaviour};
use hawser_protocol::wire::{Collect, Notice, Seat, notice::Kind, request};

use crate::world::World;

#[test]
fn s10_1_a_key_package_is_validated_before_it_is_proposed() {
    for forged in [false, true] {
        let (mut world, group) = World::with_group(2);
        let friend = world.enrol("friend");
        world.settle();
        let mut collected = false;
        world.tamper = Box::new(move |_, mut notice| {
            match &mut notice.kind {
                Some(Kind::Claimed(claimed)) => {
                    let mut package = claimed.key_package.to_vec();
                    package[12] ^= u8::from(forged);
                    claimed.key_package = package.into();
                }
                Some(Kind::Turn(turn)) if !std::mem::replace(&mut collected, true) => {
                    notice = Collect { group, epoch: turn.epoch }.into();
                }
                _ => {}
            }
            vec![notice]
        });
        let device = world.id(friend);
        let outcome = world.grant(0, group, Intent::Add(vec![device]));
        let proposed = world.requests.iter().any(|(_, request)| {
            matches!(&request.kind, Some(request::Kind::Propose(it)) if !it.proposals.is_empty())
        });
        let told = world.phones[0].events(group).any(|event| {
            matches!(event, GroupEvent::Alarm { misbehaviour, .. } if *misbehaviour == RelayMisbehaviour::WrongKeyPackage { device })
        });
        assert_eq!([!proposed, told, matches!(outcome, Outcome::Refused(_))], [forged; 3]);
    }
}

#[test]
fn s12_4_3_a_welcome_into_a_group_that_the_device_is_in_is_ignored() {
    let (mut world, entries) = (World::new(1), Rc::new(RefCell::new(Vec::new())));
    // It joins by its last resort, so it could open the same Welcome again.
    world.config.key_packages = Some(0);
    let seen = Rc::clone(&entries);
    world.tamper = Box::new(move |_, notice| {
        if let Some(Kind::Entry(entry)) = &notice.kind {
            seen.borrow_mut().push(entry.clone());
        }
        vec![notice]
    });
    let group = world.form_group(2, Default::default());
    world.grant(0, group, Intent::Rotate);
    world.settle();

    let mut entry = entries.take().pop().unwrap();
    entry.record = 1000;
    let seat = Seat { group, record: entry.record, epoch: entry.epoch, ..Seat::default() };
    let mut again: Vec<Notice> = vec![seat.into(), entry.into()];
    world.tamper = Box::new(move |phone, notice| match phone {
        1 => again.drain(..).chain([notice]).collect(),
        _ => vec![notice],
    });
    world.send(0, group, "hello");
    world.run(1000);
    assert_eq!(world.view(1, group).epoch(), Some(2));
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}
