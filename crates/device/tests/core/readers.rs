//! A message is encrypted for those that its sender meant, and reaches all that could read it.

use hawser_device::{Event, Failure, GroupEvent, Intent, Outcome};
use hawser_protocol::wire::{Record, Request, notice, record::Body, request};

use crate::world::World;

#[test]
fn a_message_written_after_asking_for_a_revocation_is_not_read_by_that_device() {
    // In the control, the same device is removed from the group instead.
    for revokes in [false, true] {
        let (mut world, group) = World::with_group(2);
        let stolen = world.enrol_sibling(0);
        world.grant(0, group, Intent::Add(vec![world.id(stolen)]));
        world.go_offline(0);
        let device = world.id(stolen);
        match revokes {
            true => world.phones[0].device.revoke(device, world.now_ms),
            false => _ = world.request_change(0, group, Intent::Remove(vec![device])),
        }
        world.send(0, group, "My phone was stolen. The new gate code is 7291");
        world.go_online(0);
        world.run(30_000);
        let done = |(_, it): &(u64, Event)| matches!(it, Event::Revoked { result: Ok(()), .. });
        assert_eq!(world.phones[0].shown.iter().any(done), revokes);
        assert_eq!(world.phones[1].heard(group).len(), 1);
        assert_eq!(world.phones[stolen].heard(group), [""; 0], "revoked: {revokes}");
    }
}

#[test]
fn nothing_is_encrypted_for_a_device_whose_departure_the_sender_has_read() {
    let (mut world, group) = World::with_group(3);
    let mut kept = world.view(2, group).keys().unwrap().clone();
    // The admin's request is accepted and logged, but it hears nothing more, and nobody else is there.
    [1, 2].into_iter().for_each(|phone| world.go_offline(phone));
    world.tamper = Box::new(|phone, notice| if phone == 0 { vec![] } else { vec![notice] });
    world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
    world.run(100);
    world.go_offline(0);
    world.run(60_000);
    let is_departure = |record: &Record| matches!(record.body, Some(Body::Departure(_)));
    assert!(world.relay.records(group).last().is_some_and(is_departure));

    world.send(1, group, "The new gate code is 7291");
    world.go_online(1);
    world.settle();
    assert!(world.view(1, group).member(world.id(2)).is_none());
    let read = |(_, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Post(post)) => kept.decrypt(&post.ciphertext).ok(),
        _ => None,
    };
    let read = world.requests.iter().filter_map(read);
    let read =
        Vec::from_iter(read.map(|it| String::from_utf8_lossy(&it.plaintext[1..]).into_owned()));
    assert_eq!(read, [""; 0], "the removed device's keys open what the relay was sent");
}

#[test]
fn a_newcomer_reads_nothing_that_was_written_before_it_was_asked_for() {
    // After a reboot, and in a browser always, a device cannot prove that its store is the latest.
    for rebooted in [false, true] {
        let (mut world, group) = World::with_group(2);
        let cleo = world.enrol("cleo");
        world.settle();
        world.go_offline(0);
        if rebooted {
            world.restore(0, world.phones[0].disk.clone());
        }
        world.send(0, group, "Between us: Cleo is not to be trusted");
        world.request_change(0, group, Intent::Add(vec![world.id(cleo)]));
        world.verify(group);
        assert_eq!(world.phones[1].heard(group).len(), 1);
        assert_eq!(world.phones[cleo].heard(group), [""; 0], "rebooted: {rebooted}");
    }
}

#[test]
fn a_restored_device_reads_all_that_it_has_the_keys_for() {
    // In the control, the original sent nothing after the backup. It never changes its key.
    for spoke in [false, true] {
        let (mut world, group) = World::with_group(3);
        let backup = world.phones[1].disk.clone();
        if spoke {
            world.send(1, group, "on my way");
            world.settle();
        }
        world.go_offline(1);
        world.send(0, group, "sent while the phone was being replaced");
        world.settle();
        world.restore(1, backup);
        world.go_online(1);
        world.settle();
        let heard = world.phones[1].heard(group);
        assert_eq!(heard, ["sent while the phone was being replaced"], "spoke: {spoke}");
    }
}

#[test]
fn a_message_cannot_be_hidden_by_dating_it_back_to_the_readers_seat() {
    // In the control, the relay changes the message's epoch and leaves its time.
    for backdates in [false, true] {
        let (mut world, group) = World::with_group(3);
        world.skip_days_losing_commits(5);
        world.tamper = Box::new(move |phone, mut notice| {
            if let (1, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
                && let Some(Body::Message(message)) = &mut record.body
                && message.sequence == 2
            {
                message.epoch = 0;
                record.time_ms *= u64::from(!backdates);
            }
            vec![notice]
        });
        for text in ["The meeting is at six", "Correction: at five", "See you"] {
            world.send(0, group, text);
        }
        world.settle();
        assert_eq!(world.phones[1].heard(group), ["The meeting is at six", "See you"]);
        let is_sign = |event: &GroupEvent| {
            matches!(
                event,
                GroupEvent::Alarm { .. }
                    | GroupEvent::Gap { .. }
                    | GroupEvent::Undecryptable { .. }
            )
        };
        assert!(world.phones[1].events(group).any(is_sign), "nothing shows that one is missing");
    }
}

#[test]
fn a_rotation_is_not_done_by_a_commit_that_the_device_could_not_read() {
    let (mut world, group) = World::with_group(12);
    let leaf_key = |world: &World, phone: usize| {
        world.view(phone, group).keys().unwrap().own_member().encryption_key().to_vec()
    };
    // Whoever folds the others' Updates into a commit spoils its membership tag.
    let keys = Vec::from_iter((0..12).map(|phone| world.key(phone)));
    let mut spoilt = false;
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind
            && !commit.proposals.is_empty()
            && !std::mem::replace(&mut spoilt, true)
        {
            let signed_by = |key: &&_| commit.clone().signed(key).signature == commit.signature;
            let key = keys.iter().find(signed_by).unwrap();
            let mut bytes = commit.commit.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            commit.commit = bytes.into();
            *commit = commit.clone().signed(key);
        }
        None
    });
    let stolen = Vec::from_iter(world.phones.iter().map(|phone| phone.disk.clone()));
    let intents =
        Vec::from_iter((0..12).map(|phone| world.request_change(phone, group, Intent::Rotate)));
    world.run(30_000);
    let is_done = |phone: &usize| {
        matches!(world.phones[*phone].outcome(group, intents[*phone]), Some(Outcome::Done { .. }))
    };
    assert!((0..12).filter(is_done).count() >= 11, "only the culprit may still be waiting");
    let is_stolen = |phone: &usize| {
        let key = leaf_key(&world, *phone);
        stolen[*phone].values().any(|value| value.windows(key.len()).any(|it| it == key))
    };
    let stale = Vec::from_iter((0..12).filter(is_done).filter(is_stolen));
    assert_eq!(stale, [0; 0], "these were told of a new key, and hold one from before the wish");
}

#[test]
fn a_message_that_was_queued_in_an_old_backup_is_not_called_unsent_if_it_arrived() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    let id = world.send(1, group, "I accept the offer");
    let backup = world.phones[1].disk.clone();
    world.go_online(1);
    world.settle();
    assert_eq!(world.phones[0].heard(group), ["I accept the offer"]);
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.skip_days_losing_commits(70);
    world.restore(1, backup);
    world.settle();
    let is_failure = |it: &&GroupEvent| matches!(it, GroupEvent::Failed { .. });
    let failure = world.phones[1].events(group).find(is_failure);
    assert_eq!(failure, Some(&GroupEvent::Failed { id, failure: Failure::Unknown }));
}

#[test]
fn a_relay_that_holds_the_time_still_cannot_hide_a_message_as_one_from_before_the_seat() {
    let (mut world, group) = World::with_group(3);
    let seated_ms = world.relay.records(group).last().unwrap().time_ms;
    world.skip_days_losing_commits(5);
    world.tamper = Box::new(move |phone, mut notice| {
        if let (1, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(Body::Message(message)) = &mut record.body
        {
            record.time_ms = seated_ms;
            message.epoch -= u64::from(message.sequence == 2);
        }
        vec![notice]
    });
    ["one", "two", "three"].into_iter().for_each(|text| _ = world.send(0, group, text));
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["one", "three"]);
    let is_flag = |event: &&GroupEvent| matches!(event, GroupEvent::Undecryptable { .. });
    assert_eq!(world.phones[1].events(group).filter(is_flag).count(), 1);
}
