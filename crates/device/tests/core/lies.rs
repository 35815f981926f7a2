//! A relay that lies is refused or exposed.

use hawser_device::{GroupEvent, Intent, Outcome, RelayMisbehaviour, Status};
use hawser_mls::{CommitRequest, Proposal};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{notice::Kind, record::Body, *};
use hawser_protocol::{Trust, sequence_data};

use crate::world::{World, account};

fn lies(world: &World, phone: usize, group: GroupId) -> Vec<RelayMisbehaviour> {
    let misbehaviour = |event: &GroupEvent| {
        if let GroupEvent::Alarm { misbehaviour, .. } = event {
            Some(misbehaviour.clone())
        } else {
            None
        }
    };
    world.phones[phone].events(group).filter_map(misbehaviour).collect()
}

/// Lets the relay rewrite the records that phone 1 is sent.
fn rewrite(world: &mut World, mut edit: impl FnMut(&mut Record) + 'static) {
    world.tamper = Box::new(move |phone, mut notice| {
        if let (1, Some(Kind::Record(record))) = (phone, &mut notice.kind) {
            edit(record);
        }
        vec![notice]
    });
}

/// Phone 0 says "a", "b" and "c", and phone 1 is sent each as `edit` leaves it.
fn three_messages(
    mut edit: impl FnMut(&mut MessageBody, &[MessageBody]) + 'static,
) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let mut earlier = Vec::new();
    rewrite(&mut world, move |record| {
        if let Some(Body::Message(message)) = &mut record.body {
            earlier.push(message.clone());
            edit(message, &earlier);
        }
    });
    for text in ["a", "b", "c"] {
        world.send(0, group, text);
    }
    world.settle();
    (world, group)
}

#[test]
fn a_replayed_message_is_dropped_and_the_one_it_hid_is_missed() {
    let (world, group) = three_messages(|message, earlier| {
        if message.sequence == 2 {
            *message = earlier[0].clone();
        }
    });
    let sender = world.id(0);
    assert_eq!(world.phones[1].heard(group), ["a", "c"]);
    let expected = [
        RelayMisbehaviour::Replayed { sender, sequence: 1 },
        RelayMisbehaviour::SkippedMessages { sender, missing: 1 },
    ];
    assert_eq!(lies(&world, 1, group), expected);
}

#[test]
fn a_message_under_another_name_or_number_is_dropped() {
    let edits: [fn(&mut MessageBody); 2] = [|m| m.sender.low ^= 1, |m| m.sequence += 1];
    for edit in edits {
        let (world, group) = three_messages(move |message, _| {
            if message.sequence == 3 {
                edit(message);
            }
        });
        assert_eq!(world.phones[1].heard(group), ["a", "b"]);
        assert_eq!(lies(&world, 1, group), [RelayMisbehaviour::WrongSender]);
    }
}

#[test]
fn an_undecryptable_message_is_skipped_and_flagged() {
    let (world, group) = three_messages(|message, _| {
        if message.sequence == 2 {
            message.ciphertext = "noise".into();
        }
    });
    assert_eq!(world.phones[1].heard(group), ["a", "c"]);
    assert!(
        world.phones[1]
            .events(group)
            .any(|e| *e
                == GroupEvent::Undecryptable { record: 3, sender: world.id(0), author: None })
    );
    assert_eq!(lies(&world, 1, group), []);
}

#[test]
fn a_record_left_out_is_asked_for_again() {
    let (mut world, group) = World::with_group(2);
    let mut dropped = false;
    world.tamper = Box::new(move |phone, notice| {
        let record = phone == 1 && matches!(notice.kind, Some(Kind::Record(_)));
        if record && !std::mem::replace(&mut dropped, true) { vec![] } else { vec![notice] }
    });
    for text in ["a", "b", "c"] {
        world.send(0, group, text);
    }
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["a", "b", "c"]);
    assert_eq!(lies(&world, 1, group), [RelayMisbehaviour::SkippedRecords { expected: 2 }]);
}

/// A group that only p0 may post to or remove from, and a copy of the keys of p2, an accomplice.
fn with_accomplice() -> (World, GroupId, hawser_mls::Group) {
    let mut world = World::new(1);
    let admins = Who::Admins.into();
    let group = world.form_group(
        3,
        Policy { add: admins, remove: admins, post: admins, admins: vec![account("p0")] },
    );
    let keys = world.view(2, group).keys().unwrap().clone();
    (world, group, keys)
}

#[test]
fn members_enforce_the_policy_on_commits_themselves() {
    let (mut world, group, keys) = with_accomplice();
    let admin = keys.public().member_by_id(world.id(0).into()).unwrap().leaf();
    let request =
        CommitRequest { proposals: vec![Proposal::Remove(admin)], ..CommitRequest::default() };
    let (now, trust) = (unix_time(world.now_ms), Trust::from(&world.federation));
    let commit = keys.commit(request, now, &trust, &mut world.rng).unwrap().commit;
    let forged =
        Body::Commit(CommitBody { commit: commit.into(), epoch: 2, ..CommitBody::default() });
    rewrite(&mut world, move |record| record.body = Some(forged.clone()));
    world.send(0, group, "hello");
    world.run(60_000);
    assert!(
        matches!(&lies(&world, 1, group)[..], [RelayMisbehaviour::BadCommit(d)] if d.reason == Reason::Forbidden)
    );
    assert_eq!(world.view(1, group).epoch(), Some(1));
    assert!(world.phones[1].dials > 1, "it should look for an honest relay");

    rewrite(&mut world, |_| ());
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}

/// Phone 1 is shown this as phone 2's first message, and must refuse it.
#[track_caller]
fn assert_forbidden(world: &mut World, group: GroupId, ciphertext: Vec<u8>) {
    let (sender, ciphertext) = (world.id(2), ciphertext.into());
    let forged = Body::Message(MessageBody { sender, sequence: 1, epoch: 1, ciphertext });
    rewrite(world, move |record| record.body = Some(forged.clone()));
    world.send(0, group, "hello");
    world.settle();
    assert!(world.phones[1].heard(group).is_empty());
    assert_eq!(lies(world, 1, group), [RelayMisbehaviour::Forbidden { sender }]);
}

#[test]
fn members_enforce_the_policy_on_messages_themselves() {
    let (mut world, group, mut keys) = with_accomplice();
    let ciphertext =
        keys.encrypt(b"\x01psst", &sequence_data(1), hawser_mls::Padding::None, &mut world.rng);
    assert_forbidden(&mut world, group, ciphertext.unwrap());
}

#[test]
fn a_message_from_before_a_removal_is_not_taken_after_it() {
    let (mut world, group) = World::with_group(3);
    let mut keys = world.view(2, group).keys().unwrap().clone();
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    let ciphertext = keys.encrypt(
        b"\x01still here",
        &sequence_data(1),
        hawser_mls::Padding::None,
        &mut world.rng,
    );
    assert_forbidden(&mut world, group, ciphertext.unwrap());
}

#[test]
fn a_swapped_or_altered_key_package_adds_nobody() {
    for swap in [true, false] {
        let (mut world, group) = World::with_group(1);
        let (friend, spy) = (world.enrol("friend"), world.enrol("spy"));
        world.settle();
        let stock = |(phone, request): &(usize, Request)| match &request.kind {
            Some(request::Kind::Stock(stock)) if *phone == spy => Some(stock.last_resort.clone()),
            _ => None,
        };
        let spys = world.requests.iter().find_map(stock).unwrap();
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(Kind::Claimed(claimed)) = &mut notice.kind {
                let mut altered = claimed.key_package.to_vec();
                altered[12] ^= 1;
                claimed.key_package = if swap { spys.clone() } else { altered.into() };
            }
            vec![notice]
        });
        let device = world.id(friend);
        assert!(matches!(world.grant(0, group, Intent::Add(vec![device])), Outcome::Refused(_)));
        assert_eq!(lies(&world, 0, group), [RelayMisbehaviour::WrongKeyPackage { device }]);
        assert_eq!(world.view(0, group).member_count(), 1);
    }
}

#[test]
fn a_tree_that_has_been_altered_is_not_joined() {
    let (mut world, group) = World::with_group(2);
    let late = world.enrol("late");
    world.settle();
    world.tamper = Box::new(|_, mut notice| {
        if let Some(Kind::Entry(entry)) = &mut notice.kind {
            let mut tree = entry.tree.to_vec();
            tree[12] ^= 1;
            entry.tree = tree.into();
        }
        vec![notice]
    });
    world.request_change(0, group, Intent::Add(vec![world.id(late)]));
    world.run(5000);
    assert!(matches!(lies(&world, late, group)[..], [RelayMisbehaviour::BadEntry(_)]));
    assert_eq!(world.view(late, group).status(), Status::Joining);
}

#[test]
fn a_name_in_a_welcome_is_believed_only_if_an_admin_signed_it() {
    let mut world = World::new(1);
    let admins = vec![account("p0")];
    let group = world.form_group(3, Policy { admins, ..Policy::open() });
    let [honest, deceived, next] = ["honest", "deceived", "next"].map(|it| world.enrol(it));
    world.settle();
    world.grant(1, group, Intent::Add(vec![world.id(honest)]));
    assert_eq!(world.view(honest, group).name(), "dock 7");

    // Phone 2 is no admin. Its owner edits the name in its store.
    let mut disk = world.phones[2].disk.clone();
    for value in disk.values_mut() {
        if let Some(at) = value.windows(6).position(|it| it == b"dock 7") {
            value[at..at + 6].copy_from_slice(b"payday");
        }
    }
    world.phones[2].disk = disk;
    world.crash(2);
    world.grant(2, group, Intent::Add(vec![world.id(deceived)]));
    world.grant(deceived, group, Intent::Add(vec![world.id(next)]));
    for phone in [deceived, next] {
        let view = world.view(phone, group);
        assert_eq!((view.name(), view.unverified_name()), ("", None));
    }

    world.grant(next, group, Intent::Rotate);
    world.run(2000);
    assert_eq!(world.view(deceived, group).name(), "dock 7");

    world.phones[0].device.rename(group, "dock 8", world.now_ms).unwrap();
    world.settle();
    let view = world.view(next, group);
    assert_eq!((view.name(), view.unverified_name()), ("dock 8", None));
}

#[test]
fn no_proof_is_given_to_a_node_that_goes_by_another_name() {
    let mut world = World::new(1);
    world.tamper =
        Box::new(|_, _| vec![Challenge { node: "node9".into(), ..Challenge::default() }.into()]);
    world.enrol("ana");
    world.run(10_000);
    assert!(world.requests.is_empty() && world.phones[0].dials > 1);
}

#[test]
fn a_member_that_may_remove_does_not_do_so_on_the_relays_word() {
    let (mut world, group) = World::with_group(3);
    let victim = world.id(2);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(Kind::Turn(turn)) = &mut notice.kind {
            turn.remove.push(victim);
        }
        vec![notice]
    });
    world.request_change(0, group, Intent::Rotate);
    world.run(500);
    assert_eq!(lies(&world, 0, group), [RelayMisbehaviour::UnwarrantedRemoval]);
    assert_eq!(world.view(0, group).member_count(), 3);
}

#[test]
fn a_device_that_restarts_just_after_joining_raises_an_alarm_for_an_early_gap() {
    for was_online in [true, false] {
        let (mut world, group) = World::with_group(2);
        let newcomer = world.enrol("newcomer");
        world.settle();
        if !was_online {
            world.go_offline(newcomer);
        }
        world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
        if !was_online {
            world.go_online(newcomer);
        }
        world.settle();
        world.go_offline(newcomer);
        let disk = world.phones[newcomer].disk.clone();
        world.phones[newcomer].device =
            hawser_device::Device::resume(disk, world.config.clone(), [1; 32]).unwrap();

        let first_kept = world.view(newcomer, group).cursor() + 1;
        world.tamper = Box::new(move |phone, notice| match &notice.kind {
            Some(Kind::Ready(_)) if phone == newcomer => {
                vec![notice, Gap { group, first_kept }.into()]
            }
            _ => vec![notice],
        });
        world.go_online(newcomer);
        world.run(1000);
        assert_eq!(
            lies(&world, newcomer, group),
            [RelayMisbehaviour::EarlyGap],
            "online: {was_online}"
        );
    }
}
