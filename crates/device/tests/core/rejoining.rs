//! A device that cannot follow the keys says so, rejoins, and carries on its own numbering.

use hawser_device::{Failure, GapCause, GroupEvent, Intent, Outcome, Status};
use hawser_protocol::wire::{Entry, Policy, Reason, Subject, Who, notice::Kind};
use hawser_protocol::{About, GroupId};

use crate::world::{Crash, DAY_MS, World, account};

pub(crate) fn gaps(world: &World, phone: usize, group: GroupId) -> Vec<GapCause> {
    let cause = |event: &GroupEvent| {
        if let GroupEvent::Gap { cause, .. } = event { Some(*cause) } else { None }
    };
    world.phones[phone].events(group).filter_map(cause).collect()
}

/// Phones 0 and 1 can talk again, and nobody has raised an alarm.
pub(crate) fn assert_whole(world: &mut World, group: GroupId) {
    world.go_online(1);
    world.settle();
    world.send(0, group, "welcome back");
    world.send(1, group, "thanks");
    world.settle();
    world.verify_agreement(group);
    assert_eq!(world.phones[1].heard(group).last().unwrap(), "welcome back");
    assert_eq!(world.phones[0].heard(group).last().unwrap(), "thanks");
    let mut events = world.phones.iter().flat_map(|phone| phone.events(group));
    assert_eq!(
        events.find(|e| matches!(e, GroupEvent::Alarm { .. } | GroupEvent::Undecryptable { .. })),
        None
    );
}

/// Phone 1 goes away for this long, with one message that is logged but not acknowledged, and
/// one that is not sent.
fn absence(days: u64, meanwhile: impl Fn(&mut World, GroupId)) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    world.send(1, group, "logged");
    world.go_offline(1);
    world.send(1, group, "queued");
    world.send(0, group, "missed");
    world.grant(0, group, Intent::Rotate);
    meanwhile(&mut world, group);
    for _ in 0..2 {
        world.skip_days_losing_commits(days / 2);
        world.grant(2, group, Intent::Rotate);
    }
    (world, group)
}

#[test]
fn an_absence_within_retention_loses_nothing() {
    let (mut world, group) = absence(28, |_, _| ());
    world.verify(group);
    assert_eq!(world.phones[1].heard(group), ["missed"]);
}

#[test]
fn a_longer_one_is_a_gap_and_own_messages_still_arrive_once() {
    let (mut world, group) = absence(70, |_, _| ());
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, 1, group), [GapCause::Expired]);
    assert_eq!(world.phones[0].heard(group), ["logged", "queued", "thanks"]);
}

#[test]
fn a_device_may_be_killed_at_any_write_while_it_rejoins() {
    let (mut whole, group) = absence(70, |_, _| ());
    let before = whole.phones[1].writes;
    assert_whole(&mut whole, group);
    let writes = 0..whole.phones[1].writes - before;
    for (write, crash) in writes.flat_map(|write| [(write, Crash::Before), (write, Crash::After)]) {
        let (mut world, group) = absence(70, |_, _| ());
        world.phones[1].crash_at = Some((world.phones[1].writes + write, crash));
        assert_whole(&mut world, group);
        assert_eq!(world.phones[1].crashes, 1);
        assert_eq!(gaps(&world, 1, group), [GapCause::Expired]);
        assert_eq!(world.phones[0].heard(group), ["logged", "queued", "thanks"]);
        assert_eq!(world.view(1, group).epoch(), Some(5), "it rejoined more than once");
    }
}

#[test]
fn a_device_whose_removal_has_expired_learns_that_it_is_out() {
    let (mut world, group) =
        absence(70, |world, group| _ = world.grant(0, group, Intent::Remove(vec![world.id(1)])));
    world.go_online(1);
    world.settle();
    assert_eq!(world.view(1, group).status(), Status::Removed);
    let failure = |event: &GroupEvent| {
        if let GroupEvent::Failed { failure, .. } = event { Some(failure.clone()) } else { None }
    };
    let failures: Vec<_> = world.phones[1].events(group).filter_map(failure).collect();
    assert_eq!(failures, [Failure::Unknown, Failure::Moot]);
}

#[test]
fn a_welcome_that_has_expired_leads_to_a_rejoin() {
    let (mut world, group) = absence(70, |world, group| {
        world.grant(0, group, Intent::Remove(vec![world.id(1)]));
        world.grant(0, group, Intent::Add(vec![world.id(1)]));
    });
    assert_whole(&mut world, group);
}

#[test]
fn a_restored_backup_is_noticed_before_it_encrypts_anything() {
    let since_the_backup: [fn(&mut World, GroupId); 2] = [
        |world, group| _ = world.send(1, group, "forgotten"),
        |world, group| _ = world.request_change(1, group, Intent::Rotate),
    ];
    for act in since_the_backup {
        let mut world = World::new(1);
        world.witness = 0;
        let group = world.form_group(3, Default::default());
        let backup = world.phones[1].disk.clone();
        act(&mut world, group);
        world.settle();
        world.phones[1].disk = backup;
        world.crash(1);
        world.send(1, group, "new");
        assert_whole(&mut world, group);
        assert_eq!(gaps(&world, 1, group), [GapCause::Restored]);
        assert!(world.phones[0].heard(group).ends_with(&["new".into(), "thanks".into()]));
        assert!(!world.reused_a_key(1));
    }
}

#[test]
fn an_unreadable_welcome_leads_to_a_rejoin() {
    let (mut world, group) = World::with_group(1);
    world.enrol("late");
    world.settle();
    world.tamper = Box::new(|_, mut notice| {
        if let Some(Kind::Entry(entry)) = &mut notice.kind {
            entry.welcome = entry.welcome.slice(..entry.welcome.len() / 2);
        }
        vec![notice]
    });
    world.grant(0, group, Intent::AddPeople(vec!["late".into()]));
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, 1, group), [GapCause::Unreadable]);
}

#[test]
fn a_commit_that_only_members_can_fault_leads_to_a_rejoin() {
    let (mut world, group) = World::with_group(3);
    // The last byte is the membership tag's.
    let key = world.key(0);
    world.tamper = Box::new(move |phone, mut notice| {
        if let (1, Some(Kind::Record(record))) = (phone, &mut notice.kind)
            && let Some(hawser_protocol::wire::record::Body::Commit(body)) = &mut record.body
            && body.epoch == 2
        {
            let mut bytes = body.commit.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            body.commit = bytes.into();
            *body = body.clone().signed(&key);
        }
        vec![notice]
    });
    world.request_change(0, group, Intent::Rotate);
    world.run(50);
    world.send(1, group, "in flight");
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, 1, group), [GapCause::Unreadable]);
    assert_eq!(world.phones[0].heard(group), ["in flight", "thanks"]);
}

#[test]
fn an_intent_that_was_granted_during_a_gap_still_ends() {
    let (mut world, group) = World::with_group(3);
    world.lose_changes();
    let intent = world.request_change(1, group, Intent::Remove(vec![world.id(2)]));
    world.run(100);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.skip_days_losing_commits(70);
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, 1, group), [GapCause::Expired]);
    assert_eq!(world.phones[1].outcome(group, intent), Some(&Outcome::Moot));
}

#[test]
fn a_device_learns_that_its_group_is_over_though_that_has_expired() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.request_change(1, group, Intent::Leave);
    world.run(5000);
    world.go_offline(1);
    let revoker = world.enrol("p0");
    world.settle();
    let (lost, now_ms) = (world.id(0), world.now_ms);
    world.phones[revoker].device.revoke(lost, now_ms);
    world.settle();
    world.skip_days_losing_commits(70);
    world.go_online(1);
    world.settle();
    assert_eq!(world.view(1, group).status(), Status::Removed);
}

#[test]
fn a_welcome_that_outlives_its_key_is_blamed_on_nobody() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.go_offline(newcomer);
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    // To the newcomer it is a hundred days later, but the relay has not swept.
    world.phones[newcomer].device.handle_timeout(world.now_ms + 100 * DAY_MS);
    // It erases the key while the seat is withheld.
    for is_withheld in [true, false] {
        world.tamper = Box::new(move |phone, mut notice| {
            match notice.kind.as_mut().filter(|_| phone == newcomer) {
                Some(Kind::Ready(ready)) => ready.time_ms += 100 * DAY_MS,
                Some(Kind::Seat(_)) if is_withheld => return Vec::new(),
                _ => {}
            }
            vec![notice]
        });
        world.go_online(newcomer);
        world.run(5000);
        world.go_offline(newcomer);
    }
    assert_eq!(gaps(&world, newcomer, group), [GapCause::Expired]);
}

#[test]
fn a_late_answer_to_a_rejoin_is_not_taken_for_a_welcome() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.tamper = Box::new(|_, notice| match &notice.kind {
        Some(Kind::Entry(entry)) => {
            vec![Entry { welcome: Default::default(), ..entry.clone() }.into(), notice]
        }
        _ => vec![notice],
    });
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.verify(group);
}

#[test]
fn a_device_is_told_when_a_seat_that_it_never_entered_has_expired() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.intercept = Box::new(|request| {
        let forgotten = request.about().refusal(Reason::NotAMember.because("no seat"));
        (request.about().subject == Subject::Enter).then(|| vec![forgotten.into()])
    });
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    assert_eq!(gaps(&world, newcomer, group), [GapCause::Expired]);
    let last = world.phones[newcomer].events(group).last();
    assert!(matches!(last, Some(GroupEvent::Removed { by: None, .. })), "{last:?}");
}

#[test]
fn an_intent_that_a_gap_cut_in_two_is_not_done_before_its_second_half() {
    let (mut world, group) = World::with_group(2);
    let [first, second] = ["first", "second"].map(|person| world.enrol(person));
    world.settle();
    world.lose_changes();
    let both = [first, second].map(|phone| world.id(phone));
    let intent = world.request_change(1, group, Intent::Add(both.into()));
    world.run(100);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    world.grant(0, group, Intent::Add(vec![both[0]]));
    world.lose_changes();
    world.go_online(1);
    world.run(1000);
    assert_eq!(world.view(1, group).epoch(), Some(2));
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    assert_eq!(world.grant(0, group, Intent::Add(vec![both[1]])), Outcome::Done { epoch: 3 });
    world.skip_days_losing_commits(70);
    assert_whole(&mut world, group);
    assert_eq!(gaps(&world, 1, group), [GapCause::Expired]);
    assert_eq!(world.phones[1].outcome(group, intent), Some(&Outcome::Done { epoch: 4 }));
}

#[test]
fn a_message_saved_in_a_gap_has_an_epoch_only_if_that_is_certain() {
    let (mut world, group) = World::with_group(2);
    // Phone 1 sees the next commit, and then no more of the log.
    world.tamper = Box::new(|phone, notice| match &notice.kind {
        Some(Kind::Record(record)) if phone == 1 && record.number > 2 => Vec::new(),
        _ => vec![notice],
    });
    // Its first copy of a message is held up until after that commit, and so wins over the second.
    let mut first_copy = None;
    world.intercept = Box::new(move |request| match (request.about(), &first_copy) {
        (About { subject: Subject::Post, .. }, None) => {
            first_copy = Some(request.clone());
            Some(Vec::new())
        }
        (About { subject: Subject::Post, number: 1, .. }, Some(copy)) => {
            *request = copy.clone();
            None
        }
        _ => None,
    });
    world.send(1, group, "twice");
    world.request_change(0, group, Intent::Rotate);
    world.run(3000);
    world.send(1, group, "once");
    world.run(500);
    world.go_offline(1);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.intercept = Box::new(|_| None);
    world.skip_days_losing_commits(70);
    assert_whole(&mut world, group);

    let logged = world.phones[0].events(group).filter_map(|event| match event {
        GroupEvent::Received(message) => Some(message.epoch),
        _ => None,
    });
    let reported = world.phones[1].events(group).filter_map(|event| match event {
        GroupEvent::Saved { epoch, record: None, .. } => Some(*epoch),
        _ => None,
    });
    assert_eq!(Vec::from_iter(logged), [1, 2, 3]);
    assert_eq!(Vec::from_iter(reported), [None, Some(2)]);
}

#[test]
fn a_backup_from_beyond_retention_repeats_nothing_and_swallows_nothing() {
    // What the original sent has expired too, or was sent late enough to be kept.
    for days_until_sent in [0, 60] {
        let (mut world, group) = World::with_group(3);
        world.send(0, group, "first");
        world.go_offline(1);
        world.send(0, group, "missed");
        world.send(1, group, "queued");
        world.run(1000);
        let backup = world.phones[1].disk.clone();
        world.skip_days_losing_commits(days_until_sent);
        world.go_online(1);
        world.settle();
        world.go_offline(1);
        world.skip_days_losing_commits(70 - days_until_sent);
        world.grant(0, group, Intent::Rotate);

        world.phones[1].history.clear();
        world.restore(1, backup);
        world.send(1, group, "new");
        world.restore(1, world.phones[1].disk.clone());
        assert_whole(&mut world, group);
        assert_eq!(world.phones[0].heard(group), ["queued", "new", "thanks"]);
        let unknown = GroupEvent::Failed { id: 1, failure: Failure::Unknown };
        assert_eq!(world.phones[1].events(group).any(|it| *it == unknown), days_until_sent == 0);
    }
}

#[test]
fn a_message_for_a_seat_that_a_restart_forgot_and_that_has_expired_still_ends() {
    let (mut world, group) = World::with_group(2);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.intercept =
        Box::new(|request| (request.about().subject == Subject::Enter).then(Vec::new));
    world.request_change(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.run(1000);
    let id = world.send(newcomer, group, "too late");
    world.go_offline(newcomer);
    world.crash(newcomer);
    world.intercept = Box::new(|_| None);
    world.grant(0, group, Intent::Remove(vec![world.id(newcomer)]));
    world.skip_days_losing_commits(70);
    world.go_online(newcomer);
    world.settle();
    assert_eq!(gaps(&world, newcomer, group), [GapCause::Expired]);
    let failed = GroupEvent::Failed { id, failure: Failure::Moot };
    assert!(world.phones[newcomer].events(group).any(|event| *event == failed));
}

#[test]
fn a_backup_does_not_call_a_message_saved_because_its_original_used_that_number() {
    let mut world = World::new(1);
    let open = Policy { admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, open.clone());
    world.intercept = Box::new(|request| (request.about().subject == Subject::Post).then(Vec::new));
    let id = world.send(1, group, "never logged");
    world.run(100);
    let backup = world.phones[1].disk.clone();
    // The original is told that this message has failed, and gives its number to another.
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    world.grant(0, group, Intent::SetPolicy(Policy { post: Who::Admins.into(), ..open.clone() }));
    world.go_online(1);
    world.settle();
    world.grant(0, group, Intent::SetPolicy(open));
    world.send(1, group, "another");
    world.settle();
    world.go_offline(1);
    world.skip_days_losing_commits(70);

    world.phones[1].history.clear();
    world.restore(1, backup);
    assert_whole(&mut world, group);
    assert_eq!(world.phones[0].heard(group), ["another", "thanks"]);
    let is_end = |it: &&_| matches!(it, GroupEvent::Saved { .. } | GroupEvent::Failed { .. });
    let end = world.phones[1].events(group).find(is_end);
    assert_eq!(end, Some(&GroupEvent::Failed { id, failure: Failure::Unknown }));
}

#[test]
fn a_device_learns_that_its_seat_is_forgotten_although_its_idea_of_the_time_is_wrong() {
    // It has not read its own group's first record, or has only just entered by a Welcome.
    for phone in [0, 1] {
        let mut world = World::new(1);
        ["p0", "p1"].into_iter().for_each(|person| _ = world.enrol(person));
        world.settle();
        let now_ms = world.now_ms;
        let group = world.phones[0].device.create_group("", Policy::open(), now_ms).unwrap();
        world.pump(0);
        let mut backup = world.phones[0].disk.clone();
        world.tamper = Box::new(|to, notice| match notice.kind {
            Some(Kind::Head(_)) if to == 1 => Vec::new(),
            _ => vec![notice],
        });
        world.request_change(0, group, Intent::Add(vec![world.id(1)]));
        world.run(2000);
        if phone == 1 {
            backup = world.phones[1].disk.clone();
        }
        world.tamper = Box::new(|_, notice| vec![notice]);
        world.settle();
        world.grant(1 - phone, group, Intent::Remove(vec![world.id(phone)]));
        world.go_offline(phone);
        world.skip_days_losing_commits(45);

        // A relay's agreed time stands still for as long as it has no majority.
        world.tamper = Box::new(|_, mut notice| {
            if let Some(Kind::Ready(ready)) = &mut notice.kind {
                ready.time_ms -= 45 * DAY_MS;
            }
            vec![notice]
        });
        world.restore(phone, backup);
        world.go_online(phone);
        world.run(60_000);
        assert_eq!(world.view(phone, group).status(), Status::Removed, "phone {phone}");
    }
}

/// The new leader knows neither the Ask nor the turn, and may give the device an ordinary one.
#[test]
fn a_rejoin_is_done_within_five_seconds_whenever_the_leader_changes() {
    for (busy, at_ms) in (0..60).map(|step| (step % 2 == 1, step / 2 * 20)) {
        let (mut world, group) = absence(70, |_, _| ());
        world.go_online(1);
        world.run(at_ms);
        world.relay.fail_over();
        for step in 0..50 {
            if busy && step % 3 == 0 {
                world.request_change(step % 2 * 2, group, Intent::Rotate);
            }
            world.run(100);
        }
        assert_eq!(world.view(1, group).status(), Status::Member, "{busy}, at {at_ms} ms");
        assert_whole(&mut world, group);
    }
}
