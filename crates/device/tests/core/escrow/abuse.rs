//! Members and relays that turn requests, answers and gaps against others.

use hawser_device::Status;

use super::*;
use crate::world::Health;

/// Has phone 0 read the latest request, and takes its keys before its answer reaches the relay.
fn take_over_phone_0(world: &mut World, group: GroupId) -> Impostor {
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    world.witness = 0;
    world.go_online(0);
    world.run(1000);
    let liar = Impostor::new(world, 0, group);
    world.intercept = Box::new(|_| None);
    liar
}

#[test]
fn a_member_that_gives_one_epoch_at_a_time_silences_the_others_only_once() {
    for is_partial in [true, false] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        // This uses up the hour's reseat.
        cut_off(&mut world, &victims, 0, &[1], group);
        world.run(10_000);
        world.grant(0, group, Intent::Rotate);
        world.go_offline(2);
        let mut shares = Vec::new();
        for round in 0..10 {
            let link = world.view(0, group).keys().unwrap().link();
            cut_off(&mut world, &victims, 0, if round == 0 { &[2] } else { &[] }, group);
            let head = head(&world, group);
            let masked = windows(&world, 0).find(|it| head.unmask(&link, it).is_some());
            shares.push(Share::Masked(epoch(&world, group), *masked.unwrap()));
        }
        say(&mut world, 1, group, "missed");
        [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
        come_back(&mut world, [2]);
        world.go_offline(2);
        let mut liar = take_over_phone_0(&mut world, group);
        for share in &shares[..2] {
            let want: Want = overheard(&world, group, world.first_keys(), WANT).pop().unwrap();
            let share = postcard::to_stdvec(&vec![share]).unwrap();
            let sealed = epoch_recovery::seal_answer(&want.key, &share, &mut world.rng).unwrap();
            let answer = Answer { asker: world.id(2), round: want.round, is_partial, sealed };
            liar.post(&mut world, Purpose::Answer, ANSWER, &answer);
            for phone in [1, 2] {
                come_back(&mut world, [phone]);
                world.go_offline(phone);
            }
        }
        assert_eq!(world.phones[2].heard(group), ["missed"], "{is_partial}");
    }
}

/// Asks for everything, and names phone 0 as a sender.
fn demand(world: &mut World, asker: &mut Impostor, round: u64) {
    let (key, awaited) = (epoch_recovery::key_pair(&mut world.rng).1, vec![world.id(0)]);
    let want = Want { key, round, epochs: vec![(0, 100)], awaited, tried: Vec::new() };
    asker.post(world, Purpose::Want, WANT | WAITING, &want);
}

/// Any member can make a victim ask again, once for each epoch that it gives.
#[test]
fn a_request_that_is_made_again_before_it_is_answered_keeps_its_turn() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(1);
    cut_off(&mut world, &victims, 0, &[2], group);
    let mut asker = Impostor::new(&mut world, 2, group);
    world.go_offline(0);
    (0..100).for_each(|round| demand(&mut world, &mut asker, round));
    come_back(&mut world, [0]);
    assert_eq!(logged(&world, group, Purpose::Answer), 1);
}

#[test]
fn a_persons_ration_of_answers_is_one_for_all_groups() {
    // With a slow relay, each request is replaced while its answer is on the way.
    for (late_ms, pause_ms) in [(0, 12_000), (3500, 0)] {
        let (mut world, first) = World::with_group(3);
        let mut groups = vec![first];
        for _ in 0..2 {
            let (device, now_ms) = (&mut world.phones[2].device, world.now_ms);
            groups.push(device.create_group("bait", Policy::open(), now_ms).unwrap());
            world.grant(2, *groups.last().unwrap(), Intent::Add(vec![world.id(0)]));
        }
        let mut askers = Vec::from_iter(groups.iter().map(|it| Impostor::new(&mut world, 2, *it)));
        (0..9).for_each(|node| world.set_health(node, Health::Busy(late_ms)));
        let start_ms = world.now_ms;
        for round in 0..200 {
            askers.iter_mut().for_each(|asker| demand(&mut world, asker, round));
            world.run(pause_ms);
        }
        let answers: usize = groups.iter().map(|it| logged(&world, *it, Purpose::Answer)).sum();
        let most = 32 + (world.now_ms - start_ms) as usize / 10_000;
        assert!((32..=most).contains(&answers), "{answers} of {most}");
    }
}

#[test]
fn a_request_that_cannot_be_decrypted_is_shown_only_if_its_sender_may_post() {
    for post in [Who::Admins, Who::Anyone] {
        let mut world = World::new(1);
        let group = world.form_group(3, Policy { post: post.into(), ..strict() });
        let mut liar = Impostor::new(&mut world, 2, group);
        let keys = liar.keys.clone();
        for purpose in [Purpose::Want, Purpose::Want, Purpose::Answer] {
            // The key is used up by the first.
            liar.keys = keys.clone();
            liar.post(&mut world, purpose, WANT, &Want::default());
        }
        let events = world.phones[1].events(group);
        let shown = events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count();
        // Otherwise a relay could hide any message by marking it as a request.
        assert_eq!(shown, if post == Who::Anyone { 2 } else { 0 });
    }
}

#[test]
fn a_thief_gets_nothing_from_before_a_message_that_the_supplier_was_cut_off_from() {
    for had_gap in [false, true] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        cut_off(&mut world, &victims, 0, if had_gap { &[2] } else { &[] }, group);
        world.run(10_000);
        world.grant(0, group, Intent::Rotate);
        world.go_offline(1);
        cut_off(&mut world, &victims, 0, &[1], group);
        say(&mut world, 2, group, "the phone's last message");
        let last = epoch(&world, group);
        world.go_offline(2);
        come_back(&mut world, [1]);
        assert_eq!(world.phones[1].heard(group).len(), 1);
        cut_off(&mut world, &victims, 0, &[2], group);
        world.go_offline(0);
        come_back(&mut world, [2]);
        let given = Impostor::new(&mut world, 2, group).ask(&mut world);
        assert!(!given.is_empty() && given.iter().all(|it| *it > last), "{given:?} {last}");
    }
}

#[test]
fn nor_from_before_one_that_a_restored_supplier_could_not_read() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.grant(0, group, Intent::Rotate);
    let backup = world.phones[1].disk.clone();
    world.grant(1, group, Intent::Rotate);
    say(&mut world, 2, group, "the phone's last message");
    let last = epoch(&world, group);
    world.restore(1, backup);
    world.settle();
    cut_off(&mut world, &victims, 0, &[2], group);
    world.grant(1, group, Intent::Rotate);
    world.go_offline(0);
    let given = Impostor::new(&mut world, 2, group).ask(&mut world);
    assert!(!given.is_empty() && given.iter().all(|it| *it > last), "{given:?} {last}");
}

#[test]
fn a_relay_that_drops_a_message_inside_a_gap_is_exposed() {
    for dropped in [2, 3] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        world.go_offline(2);
        say(&mut world, 1, group, "1");
        cut_off(&mut world, &victims, 0, &[2], group);
        ["2", "3", "4", "5"].into_iter().for_each(|text| say(&mut world, 1, group, text));
        let (mut spoil, sender) =
            (std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it])), world.id(1));
        world.tamper = Box::new(move |phone, mut notice| {
            if let Some(notice::Kind::Record(record)) = &mut notice.kind {
                let place = (2, sender, dropped);
                record.body.take_if(
                    |it| matches!(it, Body::Message(it) if (phone, it.sender, it.sequence) == place),
                );
            }
            spoil(phone, notice)
        });
        world.go_offline(1);
        come_back(&mut world, [2]);
        come_back(&mut world, [1]);
        say(&mut world, 1, group, "6");
        assert_eq!(world.phones[2].heard(group).len(), 5);
        let lies = world.phones[2].events(group).filter_map(|event| match event {
            GroupEvent::Alarm { misbehaviour, .. } => Some(misbehaviour.clone()),
            _ => None,
        });
        assert_eq!(
            Vec::from_iter(lies),
            [RelayMisbehaviour::SkippedMessages { sender, missing: 1 }]
        );
    }
}

#[test]
fn a_relay_that_passes_off_a_message_in_a_gap_as_an_answer_is_exposed() {
    for purpose in [Purpose::Answer, Purpose::Want] {
        [false, true].into_iter().for_each(|is_signed| pass_off(purpose, is_signed));
    }
}

/// If the forgery `is_signed`, that is by the poisoner.
fn pass_off(purpose: Purpose, is_signed: bool) {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    say(&mut world, 1, group, "1");
    cut_off(&mut world, &victims, 0, &[2], group);
    // The relay needs only the header, which is in the clear.
    let (mut keys, sender) = (world.view(0, group).keys().unwrap().clone(), world.id(1));
    let data = match is_signed {
        true => purpose.vouch(tagged_data(3, 0, sender), group, keys.epoch().0, &world.key(0)),
        false => purpose.mark(tagged_data(3, 0, sender)),
    };
    let forged = keys.encrypt(b"", &data, Padding::None, &mut world.rng).unwrap();
    ["2", "3", "4"].into_iter().for_each(|text| say(&mut world, 1, group, text));
    let mut spoil = std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && let Some(Body::Message(message)) = &mut record.body
            && (phone, message.sender, message.sequence) == (2, sender, 3)
        {
            message.ciphertext = forged.clone().into();
        }
        spoil(phone, notice)
    });
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["1", "2", "4"]);
    let is_flag =
        |it: &GroupEvent| matches!(it, GroupEvent::Alarm { .. } | GroupEvent::Undecryptable { .. });
    assert!(world.phones[2].events(group).any(is_flag), "it was hidden");
}

#[test]
fn a_relay_cannot_crash_a_device_by_the_epoch_that_it_gives_the_devices_own_message() {
    let (mut world, group) = World::with_group(2);
    world.tamper = Box::new(|phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && let (0, Some(Body::Message(message))) = (phone, &mut record.body)
        {
            message.epoch = u64::MAX;
        }
        vec![notice]
    });
    world.phones[0].device.rename(group, "dock 8", world.now_ms).unwrap();
    world.settle();
    assert_eq!(world.view(0, group).name(), "dock 8");
}

/// Seven phones talk, sleep, restart, are restored from backups, removed and added again, and a third
/// of the commits are spoilt for some of them.
fn a_turbulent_group(seed: u64) -> (World, GroupId) {
    let mut world = World::new(seed);
    let group = world.form_group(6, Policy::open());
    world.enrol_sibling(1);
    let victims = spoiling(&mut world);
    for epoch in 2..100 {
        let phones = (0..7).filter(|_| world.below(2) == 0).collect();
        if world.below(3) == 0 {
            victims.borrow_mut().insert(epoch, phones);
        }
    }
    let mut backups = Vec::from_iter(world.phones.iter().map(|it| it.disk.clone()));
    for step in 0..150 {
        let (phone, other, now_ms) = (world.below(7), 1 + world.below(6), world.now_ms);
        let other = vec![world.id(other)];
        let request_change = |world: &mut World, intent| {
            world.phones[phone].device.request_change(group, intent, now_ms)
        };
        match world.below(16) {
            0 | 1 => world.go_offline(phone),
            2..=4 => world.go_online(phone),
            5 => world.crash(phone),
            6 if step % 3 == 0 => world.restore(phone, backups[phone].clone()),
            6 => backups[phone] = world.phones[phone].disk.clone(),
            7 | 8 => _ = request_change(&mut world, Intent::Rotate),
            9 => _ = request_change(&mut world, Intent::Remove(other)),
            10..=12 => _ = request_change(&mut world, Intent::Add(other)),
            _ => _ = world.phones[phone].device.send(group, step.to_string().into(), now_ms),
        }
        let span_ms = [5, 50, 500, 5000][world.below(4)];
        world.run(span_ms);
    }
    (0..7).for_each(|phone| world.go_online(phone));
    world.run(600_000);
    (world, group)
}

#[test]
fn whatever_has_happened_no_supplier_gives_an_epoch_from_outside_the_seat_or_that_the_asker_wrote_in()
 {
    let (seeds, mut given) =
        (std::env::var("HAWSER_SEEDS").map_or(20, |it| it.parse().unwrap()), 0);
    for seed in 0..seeds {
        let (mut world, group) = a_turbulent_group(seed);
        for phone in 0..7 {
            let view = world.phones[phone].device.group(group);
            if view.is_none_or(|it| it.status() != Status::Member) {
                continue;
            }
            let (mut asker, id) = (Impostor::new(&mut world, phone, group), world.id(phone));
            let (mut seated, mut used) = (0, BTreeSet::new());
            for body in world.relay.records(group).into_iter().filter_map(|it| it.body) {
                match body {
                    Body::Commit(it) if it.added.contains(&id) => seated = it.epoch,
                    Body::Message(it) if it.sender == id => _ = used.insert(it.epoch),
                    _ => {}
                }
            }
            // Every supplier answers this one.
            let (awaited, tried) = (Vec::from_iter((0..7).map(|it| world.id(it))), vec![id]);
            for epoch in asker.ask_as(&mut world, &Want { awaited, tried, ..Want::default() }) {
                assert!(epoch >= seated && !used.contains(&epoch), "{seed} {phone} {epoch}");
                given += 1;
            }
        }
    }
    assert!(given > seeds, "the control");
}
