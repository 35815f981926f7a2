//! A removal or a leave takes effect at once, however far behind its asker is.

use hawser_device::{Intent, IntentId, Outcome, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Ask, Who, notice, request};

use super::{add, ask_live, come_back, is_done, is_in, remove, scene};
use crate::world::{Health, World};

/// Phone 1 misses a backlog that takes it over ten seconds to read, and then whatever `ending` does.
pub(super) fn behind(in_commits: bool, ending: fn(&mut World, GroupId)) -> (World, GroupId) {
    let (mut world, group) = scene();
    world.enrol_sibling(3);
    world.go_offline(1);
    world.phones[1].config.credit_bytes = 1;
    world.crash(1);
    for _ in 0..300 {
        match in_commits {
            true => world.request_change(0, group, Intent::Rotate),
            false => world.send(0, group, "old"),
        };
        world.run(1000);
    }
    world.settle();
    ending(&mut world, group);
    world.run(10_000);
    world.transfer_ms = |it| if let Some(notice::Kind::Record(_)) = it.kind { 35 } else { 0 };
    (world, group)
}

/// Phone 1 comes online and asks. Two seconds later, phone 0 sends what `targets` must not read.
fn check((mut world, group): (World, GroupId), intent: Intent, targets: &[usize], is_alone: bool) {
    let case = format!("{intent:?}, alone: {is_alone}");
    let others = (0..world.phones.len()).filter(|it| is_alone && *it != 1 && !targets.contains(it));
    others.for_each(|phone| world.go_offline(phone));
    let id = ask_live(&mut world, group, intent);
    world.run(2000);
    world.go_online(0);
    world.send(0, group, "secret");
    world.run(3000);
    assert!(!world.view(1, group).is_caught_up(), "{case}: the backlog is too short");
    let confirmed = world.view(1, group).confirmed_removal(id);
    world.go_online(2);
    let outcome = come_back(&mut world, group, id);
    let has_read = |phone: usize| world.phones[phone].heard(group).contains(&"secret".into());
    assert!(has_read(2) && !targets.iter().any(|it| has_read(*it)), "{case}: a target read on");
    assert!(is_done(&outcome) && confirmed == Some(true), "{case}: {outcome:?}, {confirmed:?}");
    let is_alarm = |it: &_| matches!(it, hawser_device::GroupEvent::Alarm { .. });
    assert!(!world.phones.iter().flat_map(|it| it.events(group)).any(is_alarm), "{case}");
}

fn add_again(world: &mut World, group: GroupId, person: &str) {
    world.grant(0, group, remove(person));
    world.grant(0, group, add(person));
}

#[test]
fn a_removal_waits_for_no_backlog() {
    for (in_commits, is_alone) in [(false, false), (false, true), (true, false), (true, true)] {
        check(behind(in_commits, |_, _| {}), remove("p3"), &[3], is_alone);
    }
}

#[test]
fn a_leave_waits_for_no_backlog() {
    for is_alone in [false, true] {
        check(behind(false, |_, _| {}), Intent::Leave, &[1], is_alone);
        check(behind(false, |it, group| add_again(it, group, "p1")), Intent::Leave, &[1], is_alone);
    }
}

/// Phone 1 misses a backlog that the relay suspends, and queues a leave.
fn leaving_a_flood() -> (World, GroupId, IntentId) {
    let (mut world, group) = scene();
    world.go_offline(1);
    (0..20).for_each(|_| _ = world.send(0, group, &"word ".repeat(20_000)));
    world.settle();
    let id = world.request_change(1, group, Intent::Leave);
    (world, group, id)
}

/// Bugs LC4 and DD6.
#[test]
fn a_long_backlog_is_read_only_once_a_leave_is_confirmed() {
    let (mut world, group, id) = leaving_a_flood();
    [0, 2, 3].into_iter().for_each(|it| world.go_offline(it));
    world.go_online(1);
    for _ in 0..1000 {
        world.run(10);
        let is_confirmed = world.view(1, group).is_leave_confirmed();
        assert!(is_confirmed || world.phones[1].heard(group).is_empty());
    }
    assert_eq!(world.phones[1].heard(group).len(), 20);
    world.go_online(0);
    assert!(is_done(&come_back(&mut world, group, id)));
}

#[test]
fn a_leave_that_is_overtaken_or_unanswered_keeps_no_backlog_from_being_read() {
    for is_answered in [true, false] {
        let (mut world, group, id) = leaving_a_flood();
        add_again(&mut world, group, "p1");
        world.tamper = Box::new(move |_, notice| match notice.kind {
            Some(notice::Kind::SeatList(_)) if !is_answered => vec![],
            _ => vec![notice],
        });
        world.go_online(1);
        world.run(if is_answered { 3000 } else { 40_000 });
        assert_eq!(world.phones[1].heard(group).len(), 20);
        assert!(matches!(come_back(&mut world, group, id), Outcome::Refused(_)));
    }
}

#[test]
fn a_leave_that_has_been_confirmed_is_not_refused() {
    let (mut world, group, id) = leaving_a_flood();
    world.grant(0, group, remove("p1"));
    world.transfer_ms = |it| if let Some(notice::Kind::Record(_)) = it.kind { 300 } else { 0 };
    world.go_online(1);
    world.run(1500);
    assert!(world.view(1, group).is_leave_confirmed());
    world.grant(0, group, add("p1"));
    assert_eq!(come_back(&mut world, group, id), Outcome::Moot);
    assert!(is_in(&world, group, 1));
}

#[test]
fn a_removal_waits_for_no_backlog_in_which_its_target_joined() {
    for is_alone in [false, true] {
        let newcomer = || behind(false, |world, group| _ = world.grant(0, group, add("p4")));
        check(newcomer(), remove("p4"), &[4], is_alone);
        let scene = newcomer();
        let devices = Intent::Remove(vec![scene.0.id(3), scene.0.id(4)]);
        check(scene, devices, &[3, 4], is_alone);
        let tablet = behind(false, |world, group| _ = world.grant(0, group, add("p3")));
        check(tablet, remove("p3"), &[3, 5], is_alone);
        let returned = behind(false, |world, group| add_again(world, group, "p3"));
        check(returned, remove("p3"), &[3, 5], is_alone);
    }
}

fn ask(world: &mut World, group: GroupId, intent: Intent) -> IntentId {
    let id = ask_live(world, group, intent);
    world.run(5000);
    id
}

#[test]
fn a_removal_is_confirmed_only_as_far_as_it_is_true() {
    let (mut world, group) = behind(false, |it, group| _ = it.grant(0, group, remove("p3")));
    let id = ask(&mut world, group, remove("p3"));
    assert_eq!(world.view(1, group).confirmed_removal(id), Some(false));
    assert_eq!(come_back(&mut world, group, id), Outcome::Moot);

    let (mut world, group) = behind(false, |it, group| _ = it.grant(0, group, super::demote("p1")));
    let id = ask(&mut world, group, remove("p3"));
    assert_eq!(world.view(1, group).confirmed_removal(id), None);
    assert!(matches!(come_back(&mut world, group, id), Outcome::Refused(_)));
    assert!(is_in(&world, group, 3));
}

#[test]
fn a_removal_that_found_no_relay_does_not_undo_a_later_addition() {
    let (mut world, group) = scene();
    (0..9).for_each(|node| world.set_health(node, Health::Dead));
    world.run(1000);
    let id = world.request_change(1, group, remove("p3"));
    world.run(20_000);
    // The others find a relay first.
    world.tamper = Box::new(|phone, notice| if phone == 1 { vec![] } else { vec![notice] });
    (0..9).for_each(|node| world.set_health(node, Health::Up));
    for intent in [remove("p3"), add("p3")] {
        world.request_change(0, group, intent);
        world.run(30_000);
    }
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert!(!is_done(&come_back(&mut world, group, id)) && is_in(&world, group, 3));
}

#[test]
fn a_relay_cannot_have_a_removal_signed_for_somebody_else() {
    let (mut world, group) = behind(false, |world, group| {
        world.grant(0, group, add("p4"));
        world.grant(0, group, add("p3"));
    });
    let tablet = world.id(5);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::SeatList(list)) = &mut notice.kind {
            list.seats.iter_mut().for_each(|seat| seat.device = tablet);
        }
        vec![notice]
    });
    let id = ask(&mut world, group, remove("p4"));
    assert!(is_done(&come_back(&mut world, group, id)) && !is_in(&world, group, 4));
    let names = |ask: &Ask| ask.removals.iter().any(|it| it.targets.contains(&tablet));
    let mut requests = world.requests.iter().map(|(_, it)| &it.kind);
    assert!(!requests.any(|it| matches!(it, Some(request::Kind::Ask(ask)) if names(ask))));
}

/// Phone 1 sleeps before it has an answer, and its clock shows this much of that.
fn remove_and_sleep(shown_ms: u64) {
    for is_sent in [false, true] {
        let (mut world, group) = behind(false, |_, _| {});
        world.tamper = Box::new(move |phone, notice| match notice.kind {
            Some(notice::Kind::SeatList(_)) => vec![],
            _ if phone == 1 && !is_sent => vec![],
            _ => vec![notice],
        });
        let id = ask_live(&mut world, group, remove("p3"));
        world.run(500);
        assert_eq!(is_in(&world, group, 3), !is_sent);
        for intent in [remove("p3"), add("p3")] {
            world.request_change(0, group, intent);
            world.run(300);
        }
        assert!(is_in(&world, group, 3));
        // No link outlasts the sleep.
        world.now_ms += shown_ms;
        for health in [Health::Dead, Health::Up] {
            (0..9).for_each(|node| world.set_health(node, health));
        }
        world.tamper = Box::new(|_, notice| vec![notice]);
        let outcome = come_back(&mut world, group, id);
        assert!(is_in(&world, group, 3), "the removal undid a later addition");
        assert_eq!(is_done(&outcome), is_sent, "{outcome:?}");
    }
}

#[test]
fn a_removal_that_is_asked_for_just_before_a_sleep_does_not_undo_a_later_addition() {
    remove_and_sleep(3_600_000);
}

/// The device sees just what it would if its relay had restarted.
#[test]
fn a_removal_undoes_no_later_addition_although_the_clock_shows_no_sleep() {
    remove_and_sleep(0);
}

#[test]
fn a_removal_whose_answer_is_lost_on_a_working_link_undoes_no_later_addition() {
    let (mut world, group) = behind(false, |_, _| {});
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::SeatList(_)) => vec![],
        _ => vec![notice],
    });
    let id = ask_live(&mut world, group, remove("p3"));
    world.run(1000);
    assert!(!is_in(&world, group, 3));
    world.request_change(0, group, add("p3"));
    world.run(500);
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert!(is_done(&come_back(&mut world, group, id)));
    assert!(is_in(&world, group, 3), "the removal undid a later addition");
}

#[test]
fn a_removal_of_a_newcomer_keeps_its_position_when_its_relay_dies() {
    let (mut world, group) = behind(false, |world, group| _ = world.grant(0, group, add("p4")));
    world.go_online(1);
    world.run(500);
    world.tamper = Box::new(|phone, notice| if phone == 1 { vec![] } else { vec![notice] });
    let id = world.request_change(1, group, remove("p4"));
    for health in [Health::Dead, Health::Up] {
        (0..9).for_each(|node| world.set_health(node, health));
    }
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert!(is_done(&come_back(&mut world, group, id)) && !is_in(&world, group, 4));
}

#[test]
fn a_forbidden_removal_holds_up_no_other() {
    let (mut world, group) = behind(false, |world, group| {
        let (remove, demote) = (Some(Who::Anyone), vec!["p1".into()]);
        world.grant(
            0,
            group,
            Intent::EditPolicy(PolicyEdit { remove, demote, ..Default::default() }),
        );
    });
    ask_live(&mut world, group, remove("p0"));
    check((world, group), remove("p3"), &[3], false);
}

#[test]
fn more_newcomers_than_one_answer_identifies_are_found_without_backoff() {
    let (mut world, group) = behind(false, |world, group| {
        let newcomers = Vec::from_iter((0..8).map(|n| world.enrol(&format!("new{n}"))));
        world.settle();
        let intent = Intent::Add(newcomers.iter().map(|it| world.id(*it)).collect());
        assert!(is_done(&world.grant(0, group, intent)));
    });
    // A relay's limit is 1,024 certificates.
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::SeatList(list)) = &mut notice.kind {
            list.seats.iter_mut().skip(1).for_each(|seat| seat.certificate = Default::default());
        }
        vec![notice]
    });
    let people = Vec::from_iter((0..8).map(|n| format!("new{n}")));
    world.go_online(1);
    world.phones[1].device.look_for_members(group, people.clone(), world.now_ms).unwrap();
    world.run(4000);
    let found = people.iter().filter(|it| world.view(1, group).has_found(it) == Some(true));
    assert_eq!(found.count(), people.len());
}

#[test]
fn a_removal_that_is_sent_again_after_a_restart_spares_the_new_device_of_one_who_has_returned() {
    let (mut world, group) = behind(false, |_, _| {});
    let id = ask(&mut world, group, remove("p3"));
    world.go_offline(1);
    world.crash(1);
    for phone in [3, 5] {
        world.grant(0, group, Intent::Add(vec![world.id(phone)]));
    }
    assert!(is_done(&come_back(&mut world, group, id)));
    assert!(is_in(&world, group, 3) && is_in(&world, group, 5));
}

/// The relay's answer comes behind all the records that the device has given credit for.
#[test]
fn a_removal_of_a_newcomer_waits_for_no_backlog_on_a_slow_link() {
    let (mut world, group) = behind(false, |world, group| _ = world.grant(0, group, add("p4")));
    world.phones[1].config.credit_bytes = 1 << 20;
    world.crash(1);
    check((world, group), remove("p4"), &[4], false);
}

/// Phone 1 has its usual credit, and the relay sends its backlog of large messages at about 256 kbit/s.
fn far_behind(ending: fn(&mut World, GroupId)) -> (World, GroupId) {
    let (mut world, group) = scene();
    world.go_offline(1);
    for n in 0..600 {
        world.send(0, group, &"old ".repeat(500));
        if n % 20 == 0 {
            world.grant(0, group, Intent::Rotate);
        }
        world.run(200);
    }
    ending(&mut world, group);
    world.settle();
    world.transfer_ms = |it| hawser_protocol::wire::Message::encoded_len(it) as u64 / 32;
    (world, group)
}

#[test]
fn a_removal_of_a_newcomer_is_as_quick_in_the_middle_of_a_slow_backlog() {
    for reading_ms in [4000, 12_000] {
        let (mut world, group) = far_behind(|world, group| _ = world.grant(0, group, add("p4")));
        world.go_online(1);
        world.run(reading_ms);
        check((world, group), remove("p4"), &[4], false);
    }
}

#[test]
fn a_name_from_the_backlog_is_learnt_ahead_of_its_messages() {
    // The commits have yet to be fetched, are on their way, or are saved already.
    for reading_ms in [0, 2500, 12_000] {
        let (mut world, group) = far_behind(|world, group| {
            world.phones[0].device.rename(group, "north quay", world.now_ms).unwrap();
        });
        world.go_online(1);
        world.run(reading_ms);
        world.phones[1].device.look_ahead(world.now_ms);
        assert!(world.view(1, group).is_looking_ahead());
        world.run(6000);
        let view = world.view(1, group);
        assert_eq!((view.name(), view.latest_name()), ("dock 7", "north quay"), "{reading_ms}");
        assert!(!view.is_looking_ahead());
        world.run(60_000);
        assert_eq!(world.view(1, group).name(), "north quay");
        assert_eq!(world.phones[1].heard(group).len(), 600);
    }
}

#[test]
fn a_name_is_learnt_ahead_by_a_device_that_was_added_again() {
    let (mut world, group) = far_behind(|world, group| {
        add_again(world, group, "p1");
        world.phones[0].device.rename(group, "north quay", world.now_ms).unwrap();
    });
    world.go_online(1);
    world.phones[1].device.look_ahead(world.now_ms);
    world.run(6000);
    assert_eq!(world.view(1, group).latest_name(), "north quay", "bug N241");
}

/// Bug K25.
#[test]
fn a_forbidden_removal_is_refused_ahead_of_the_backlog_unless_that_allows_it() {
    for is_allowed_since in [false, true] {
        let (mut world, group) = scene();
        world.grant(0, group, super::demote("p1"));
        world.go_offline(1);
        (0..200).for_each(|_| _ = world.send(0, group, &"old ".repeat(500)));
        world.settle();
        if is_allowed_since {
            world.grant(0, group, super::promote("p1"));
        }
        world.transfer_ms = |it| hawser_protocol::wire::Message::encoded_len(it) as u64 / 32;
        let id = ask_live(&mut world, group, remove("p3"));
        world.run(3000);
        assert!(!world.view(1, group).is_caught_up());
        assert_eq!(world.view(1, group).intents().count(), usize::from(is_allowed_since));
        assert_eq!(is_done(&come_back(&mut world, group, id)), is_allowed_since);
    }
}

/// Bug F11.
#[test]
fn a_message_waits_for_no_commits_of_another_group() {
    let (mut world, churning) = scene();
    let policy = hawser_protocol::wire::Policy::open();
    let group = world.phones[0].device.create_group("long", policy, world.now_ms).unwrap();
    world.grant(0, group, add("p1"));
    world.send(1, group, "hello");
    world.settle();
    world.go_offline(1);
    (0..300).for_each(|_| _ = world.grant(0, churning, Intent::Rotate));
    (0..70).for_each(|_| _ = world.send(0, group, &"x".repeat(900)));
    world.settle();
    // Only commits take any time.
    world.transfer_ms = |it| match &it.kind {
        Some(notice::Kind::Range(range)) => 100 * range.records.len() as u64,
        _ => 0,
    };
    world.send(1, group, "back");
    world.go_online(1);
    world.run(15_000);
    assert_eq!(world.phones[0].heard(group), ["hello", "back"]);
}

/// Bug N241. Credit that was given for live records cannot be taken back.
#[test]
fn a_removal_of_a_newcomer_waits_for_no_live_messages_that_fill_the_link() {
    let (mut world, group) = scene();
    [2, 3].into_iter().for_each(|phone| world.go_offline(phone));
    world.transfer_ms = |it| hawser_protocol::wire::Message::encoded_len(it) as u64 / 32;
    (0..200).for_each(|_| _ = world.send(0, group, &"old ".repeat(500)));
    world.run(500);
    world.transfer_ms = |_| 0;
    world.go_online(2);
    world.request_change(2, group, add("p4"));
    world.run(1000);
    assert!(world.view(2, group).member(world.id(4)).is_some());
    world.request_change(1, group, remove("p4"));
    world.run(2000);
    assert!(world.view(2, group).member(world.id(4)).is_none(), "bug N241");
}
