//! What a load generator needs: dealt groups, no store, and shared public work.

use std::sync::Arc;

use hawser_device::{Change, Device, GroupEvent, Intent, RelayMisbehaviour, Shared, Via};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::{Epoch, LeafIndex, SigningKey};
use hawser_protocol::wire::{Policy, notice::Kind, record::Body};
use hawser_protocol::{GroupId, Identity, Trust};

use crate::world::World;

/// Six phones with no store in a dealt group. All but the last share.
fn dealt() -> (World, GroupId) {
    let mut world = World::new(1);
    (world.config.persistent, world.config.shared) = (false, Some(Shared::new()));
    let mut members = Vec::new();
    for n in 0..6 {
        let invitation = world.invite(&format!("p{n}"));
        let identity = Identity::enrol(&invitation, SigningKey::generate(&mut world.rng)).unwrap();
        members.push(identity.mls());
        let mut config = world.config.clone();
        config.shared.take_if(|_| n == 5);
        let device =
            Device::new(identity, Arc::new(world.federation.clone()), config, world.seed());
        let phone = world.add_phone(device, invitation);
        world.go_online(phone);
    }
    world.settle();
    let group = GroupId::random(0, &mut world.rng);
    let (group_id, extensions) = (&group.to_bytes(), Policy::open().to_extensions());
    let order =
        Order { group_id, epoch: Epoch(40), extensions, members: &members, shape: Shape::Full };
    let deal = Deal::new(&order, &Trust::from(&world.federation), &mut world.rng).unwrap();
    for (n, phone) in world.phones.iter_mut().enumerate() {
        let take = if n == 0 { Device::found } else { Device::adopt };
        assert_eq!(
            take(&mut phone.device, deal.member(LeafIndex(n as u32)), world.now_ms),
            Ok(group)
        );
    }
    world.settle();
    (world, group)
}

fn last_change(world: &World, phone: usize, group: GroupId) -> Arc<Change> {
    let change = |event: &GroupEvent| match event {
        GroupEvent::Entered(entered) => {
            if let Via::Commit(change) = &entered.via {
                Some(change.clone())
            } else {
                None
            }
        }
        _ => None,
    };
    world.phones[phone].events(group).filter_map(change).last().unwrap()
}

#[test]
fn a_dealt_group_works_like_any_other_and_nothing_is_written() {
    let (mut world, group) = dealt();
    let late = world.enrol("late");
    world.settle();
    world.request_change(3, group, Intent::Add(vec![world.id(late)]));
    world.request_change(4, group, Intent::Remove(vec![world.id(2)]));
    for phone in 0..6 {
        world.send(phone, group, "hello");
    }
    world.settle();
    world.send(late, group, "hello");
    world.verify(group);
    assert!(world.phones.iter().all(|phone| phone.writes == 0));
}

#[test]
fn a_commit_is_judged_once_by_those_who_share_and_again_by_one_who_does_not() {
    let (mut world, group) = dealt();
    world.grant(1, group, Intent::Rotate);
    let [first, second, alone] = [0, 4, 5].map(|phone| last_change(&world, phone, group));
    assert!(Arc::ptr_eq(&first, &second) && !Arc::ptr_eq(&first, &alone));
    assert_eq!((&first, &first.updated, first.encryptions), (&alone, &vec![world.id(1)], 3));
}

#[test]
fn sharing_does_not_hide_a_lie_told_to_one_device() {
    let (mut world, group) = dealt();
    world.tamper = Box::new(|phone, mut notice| {
        if let (4, Some(Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(Body::Commit(body)) = &mut record.body
        {
            let mut bytes = body.commit.to_vec();
            bytes[60] ^= 1;
            body.commit = bytes.into();
        }
        vec![notice]
    });
    world.request_change(0, group, Intent::Rotate);
    world.run(500);
    let alarmed = |phone: usize| {
        world.phones[phone].events(group).any(|e| {
            matches!(e, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::BadCommit(_), .. })
        })
    };
    assert_eq!(Vec::from_iter((0..6).filter(|phone| alarmed(*phone))), [4]);
}
