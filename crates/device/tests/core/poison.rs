//! A commit that the relay cannot fault and members cannot read costs a gap, not the group.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use hawser_device::{GapCause, GroupEvent, Intent, RelayMisbehaviour, Status, Via};
use hawser_mls::GroupInfo;
use hawser_mls::codec::Encode;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{
    Commit, CommitBody, Need, Record, Request, Turn, notice, record::Body, request,
};

use crate::reseats::reasons;
use crate::world::World;

pub(crate) fn commits(world: &World, group: GroupId) -> Vec<CommitBody> {
    let records = world.relay.records(group).into_iter();
    records
        .filter_map(|r| if let Some(Body::Commit(body)) = r.body { Some(body) } else { None })
        .collect()
}

fn reseats(world: &World, group: GroupId) -> usize {
    commits(world, group).iter().filter(|commit| !commit.welcome.is_empty()).count()
}

fn had_gap(world: &World, phone: usize, group: GroupId) -> bool {
    let mut events = world.phones[phone].events(group);
    events.any(|event| matches!(event, GroupEvent::Gap { cause: GapCause::Unreadable, .. }))
}

/// The last byte is the membership tag's, which only members can check.
fn spoil(commit: &mut Bytes) {
    let mut bytes = commit.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    *commit = bytes.into();
}

/// The phone commits a rotation that nobody can read.
pub(crate) fn poison(world: &mut World, phone: usize, group: GroupId) {
    let (epoch, key) = (world.view(phone, group).epoch(), world.key(phone));
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind
            && Some(commit.epoch) == epoch
        {
            spoil(&mut commit.commit);
            *commit = commit.clone().signed(&key);
        }
        None
    });
    world.request_change(phone, group, Intent::Rotate);
}

/// The phone alone finds the next commit unreadable, as if it lied or its path secret were bad.
pub(crate) fn poison_for(world: &mut World, victim: usize, group: GroupId) {
    spoil_next_for(world, victim, group);
    world.grant(0, group, Intent::Rotate);
    world.settle();
}

pub(crate) fn spoil_next_for(world: &mut World, victim: usize, group: GroupId) {
    spoil_next_for_all(world, victim..victim + 1, group);
}

fn spoil_next_for_all(world: &mut World, victims: Range<usize>, group: GroupId) {
    let (epoch, key) = (world.view(0, group).epoch().unwrap() + 1, world.key(0));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && let Some(Body::Commit(body)) = &mut record.body
            && victims.contains(&phone)
            && body.epoch == epoch
        {
            spoil(&mut body.commit);
            *body = body.clone().signed(&key);
        }
        vec![notice]
    });
}

/// The same, but the relay never hears the report, so the victim rejoins and is not asked to reseat.
pub(crate) fn poison_unreported(world: &mut World, victim: usize, group: GroupId) {
    world.intercept = Box::new(|request| {
        if let Some(request::Kind::Ask(ask)) = &mut request.kind {
            ask.unreadable = 0;
        }
        None
    });
    poison_for(world, victim, group);
    world.intercept = Box::new(|_| None);
    world.tamper = Box::new(|_, notice| vec![notice]);
}

pub(crate) fn is_reseat(event: &GroupEvent) -> bool {
    let reseats = |via: &Via| matches!(via, Via::Commit(change) if !change.reseated.is_empty());
    matches!(event, GroupEvent::Entered(entered) if reseats(&entered.via))
}

/// The last-resort key package that each phone but one first published.
fn last_resorts(world: &World, but: usize) -> Vec<Bytes> {
    let stocked = |(phone, request): &(usize, Request)| match &request.kind {
        Some(request::Kind::Stock(it)) if *phone != but => Some(it.last_resort.clone()),
        _ => None,
    };
    world.requests.iter().filter_map(stocked).filter(|package| !package.is_empty()).collect()
}

/// Whether a phone offers any commit when a lying relay invites it to reseat the others.
fn obeys_an_order_to_reseat(world: &mut World, phone: usize, group: GroupId) -> bool {
    let (epoch, reseat) = (world.view(phone, group).epoch().unwrap(), last_resorts(world, phone));
    let turn = Turn { group, epoch, reseat, ..Turn::default() };
    world.tamper = Box::new(move |to, notice| match to == phone {
        true => vec![notice, turn.clone().into()],
        false => vec![notice],
    });
    let before = world.requests.len();
    world.send(2, group, "anything");
    world.run(200);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.requests[before..].iter().any(|(_, it)| matches!(it.kind, Some(request::Kind::Commit(_))))
}

#[test]
fn a_device_reseats_only_a_group_that_it_has_seen_poisoned() {
    let (mut world, group) = World::with_group(4);
    (1..4).for_each(|phone| _ = world.grant(phone, group, Intent::Rotate));
    assert!(!obeys_an_order_to_reseat(&mut world, 1, group), "a healthy device signed a reseat");
    poison_unreported(&mut world, 1, group);
    assert!(obeys_an_order_to_reseat(&mut world, 1, group));
}

#[test]
fn evidence_of_poison_outlasts_a_restart_but_not_a_reseat_nor_an_hour() {
    let (mut world, group) = World::with_group(4);
    poison_unreported(&mut world, 1, group);
    world.crash(1);
    world.settle();
    assert!(obeys_an_order_to_reseat(&mut world, 1, group));
    world.run(3_600_000);
    assert!(!obeys_an_order_to_reseat(&mut world, 1, group));

    poison_unreported(&mut world, 1, group);
    poison_for(&mut world, 3, group);
    assert_eq!(reseats(&world, group), 1);
    for phone in [1, 3] {
        assert!(!obeys_an_order_to_reseat(&mut world, phone, group));
    }
}

#[test]
fn a_tag_that_the_relay_spoils_is_an_alarm_and_costs_no_keys() {
    // The membership tag ends the commit, and the confirmation tag comes just before it.
    for from_end in [1, 40] {
        let (mut world, group) = World::with_group(4);
        let mut lied = false;
        world.tamper = Box::new(move |phone, mut notice| {
            if let (1, Some(notice::Kind::Record(record))) = (phone, &mut notice.kind)
                && let Some(Body::Commit(body)) = &mut record.body
                && !std::mem::replace(&mut lied, true)
            {
                let mut bytes = body.commit.to_vec();
                bytes[body.commit.len() - from_end] ^= 1;
                body.commit = bytes.into();
            }
            vec![notice]
        });
        world.grant(0, group, Intent::Rotate);
        let alarm = |it: &GroupEvent| {
            matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::BadCommit(_), .. })
        };
        assert!(world.phones[1].events(group).any(alarm));
        assert_eq!((had_gap(&world, 1, group), reseats(&world, group)), (false, 0));
        assert!(!obeys_an_order_to_reseat(&mut world, 1, group));
        world.verify_agreement(group);
    }
}

#[test]
fn a_welcome_that_the_relay_spoils_is_no_ground_for_a_reseat() {
    let (mut world, group) = World::with_group(3);
    let newcomer = world.enrol("newcomer");
    world.settle();
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Entry(entry)) = &mut notice.kind {
            spoil(&mut entry.welcome);
        }
        vec![notice]
    });
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    assert_eq!((had_gap(&world, newcomer, group), reseats(&world, group)), (true, 0));
    assert!(!obeys_an_order_to_reseat(&mut world, newcomer, group));
    world.verify_agreement(group);
}

#[test]
fn a_reseat_whose_welcome_its_author_spoils_is_ground_for_another() {
    let (mut world, group) = World::with_group(8);
    let key = world.key(1);
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(it)) = &mut request.kind
            && !it.welcome.is_empty()
            && it.is_signed_by(key.public_key().as_bytes(), true)
        {
            spoil(&mut it.welcome);
            let (commit, welcome) = (it.commit.clone(), it.welcome.clone());
            it.signature =
                CommitBody { commit, welcome, ..CommitBody::default() }.signed(&key).signature;
        }
        None
    });
    world.go_offline(7);
    poison_for(&mut world, 1, group);
    assert_eq!(reseats(&world, group), 2);
    world.send(2, group, "after");
    world.go_online(7);
    world.settle();
    assert_eq!(world.phones[7].heard(group), ["after"]);
}

/// Each phone's first one-time package has been used to join, so its secret is gone.
fn spent_packages(world: &World, but: usize) -> Vec<Bytes> {
    let first = |phone| {
        world.requests.iter().find_map(|(from, request)| match &request.kind {
            Some(request::Kind::Stock(it)) if *from == phone => it.one_time.first().cloned(),
            _ => None,
        })
    };
    (1..world.phones.len()).filter(|phone| *phone != but).filter_map(first).collect()
}

fn swap_the_packages_of_reseats(world: &mut World, packages: Vec<Bytes>) {
    let mut earlier = std::mem::replace(&mut world.tamper, Box::new(|_, notice| vec![notice]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Turn(turn)) = &mut notice.kind
            && !turn.reseat.is_empty()
        {
            turn.reseat.clone_from(&packages);
        }
        earlier(phone, notice)
    });
}

#[test]
fn the_relay_refuses_a_reseat_by_other_packages_than_it_offered() {
    let (mut world, group) = World::with_group(4);
    (1..4).for_each(|phone| _ = world.grant(phone, group, Intent::Rotate));
    let packages = spent_packages(&world, 1);
    spoil_next_for(&mut world, 1, group);
    swap_the_packages_of_reseats(&mut world, packages);
    world.grant(0, group, Intent::Rotate);
    let refused = |it: &GroupEvent| matches!(it, GroupEvent::CommitRefused { .. });
    assert!(world.phones[1].first_shown(refused).is_some());
    assert_eq!(reseats(&world, group), 0);
}

#[test]
fn a_reseat_by_a_package_whose_secret_is_gone_is_no_ground_for_another() {
    let (mut world, group) = World::with_group(4);
    (1..4).for_each(|phone| _ = world.grant(phone, group, Intent::Rotate));
    // The secrets of the packages by which they were added are kept for two hours.
    world.skip_days(1);
    poison_unreported(&mut world, 1, group);
    let (epoch, reseat) = (world.view(1, group).epoch().unwrap(), spent_packages(&world, 1));
    world.tell(1, Turn { group, epoch, reseat, ..Turn::default() });
    world.run(100);
    let signed = world.requests.iter().rev().find_map(|(_, request)| match request.kind.clone() {
        Some(request::Kind::Commit(Commit { commit, welcome, signature, .. })) => {
            Some(CommitBody { commit, welcome, signature, ..CommitBody::default() })
        }
        _ => None,
    });
    let (number, before) = (world.view(3, group).cursor(), world.requests.len());
    world.tell(
        3,
        Record {
            time_tag: 0,
            group,
            number,
            time_ms: world.now_ms,
            body: signed.map(Body::Commit),
        },
    );
    world.run(100);
    assert!(had_gap(&world, 3, group));
    let reports = world.requests[before..].iter().filter_map(|(_, it)| match &it.kind {
        Some(request::Kind::Ask(ask)) if ask.need() == Need::Rejoin => Some(ask.unreadable),
        _ => None,
    });
    assert_eq!(reports.max(), Some(0));
}

#[test]
fn a_group_recovers_in_a_few_commits_and_the_offline_follow() {
    let (mut world, group) = World::with_group(40);
    (30..40).for_each(|phone| world.go_offline(phone));
    world.send(1, group, "before");
    world.settle();
    let before = commits(&world, group).len();
    poison(&mut world, 29, group);
    world.run(400);
    world.send(1, group, "meanwhile");
    world.run(5_000);
    assert_eq!(reseats(&world, group), 1);
    let since: Vec<_> = commits(&world, group)[before..].iter().map(|c| c.repair).collect();
    assert_eq!(since[..3], [false; 3], "the poison, a rejoin, and the reseat");
    assert!(since[3..].iter().all(|repair| *repair), "then only repairs: {since:?}");

    world.send(2, group, "after");
    world.run(1_000);
    (30..40).for_each(|phone| world.go_online(phone));
    world.run(5_000);
    world.verify_agreement(group);
    for phone in 3..40 {
        assert_eq!(world.view(phone, group).status(), Status::Member);
        assert_eq!(world.view(phone, group).member_count(), 40);
        assert!(had_gap(&world, phone, group));
        assert_eq!(world.phones[phone].heard(group), ["before", "meanwhile", "after"]);
    }
}

/// Phone 0 commits, and these phones report that sound commit as unreadable.
pub(crate) fn accuse(world: &mut World, liars: Range<usize>, group: GroupId) {
    let before = reseats(world, group);
    spoil_next_for_all(world, liars, group);
    world.request_change(0, group, Intent::Rotate);
    world.run(1_000);
    assert_eq!(reseats(world, group), before + 1);
}

#[test]
fn false_reports_by_three_people_delay_an_honest_persons_changes_by_seconds() {
    for (people, liars) in [(3, 1..3), (5, 1..3), (4, 1..4), (7, 1..4)] {
        let (mut world, group) = World::with_group(people);
        // Each liar can lead one reseat a day, so that is how often they can do it.
        for _ in liars.clone() {
            accuse(&mut world, liars.clone(), group);
            let intent = world.request_change(0, group, Intent::Rotate);
            world.run(8_000);
            assert!(world.phones[0].outcome(group, intent).is_some(), "{liars:?} of {people}");
        }
    }
}

#[test]
fn a_poisoned_rejoin_delays_the_honest_author_of_the_commit_before_it_by_seconds() {
    let (mut world, group) = World::with_group(8);
    let (honest, key) = (world.view(0, group).epoch().unwrap() + 1, world.key(7));
    // Phone 7 rejoins after phone 0's commit, which it does not report, with a bad confirmation tag.
    spoil_next_for(&mut world, 7, group);
    world.intercept = Box::new(move |request| {
        match &mut request.kind {
            Some(request::Kind::Ask(ask)) if ask.unreadable == honest => ask.unreadable = 0,
            Some(request::Kind::Commit(commit)) if commit.epoch == honest => {
                spoil(&mut commit.commit);
                let mut info = GroupInfo::from_bytes(&commit.group_info).unwrap();
                let tag = &commit.commit[commit.commit.len() - info.confirmation_tag.len()..];
                info.confirmation_tag = tag.to_vec();
                let signed =
                    ((&info.context, &info.extensions), (&info.confirmation_tag, info.signer));
                info.signature = key.sign("GroupInfoTBS", &signed.encoded()).into();
                commit.group_info = info.to_bytes().into();
                *commit = commit.clone().signed(&key);
            }
            _ => {}
        }
        None
    });
    world.request_change(0, group, Intent::Rotate);
    world.run(1_000);
    assert_eq!(reseats(&world, group), 1);
    let named = "it was made by p7, from keys that p0 gave, and either may be at fault";
    assert!(reasons(&world, 1)[0].ends_with(named), "{:?}", reasons(&world, 1));
    let intent = world.request_change(0, group, Intent::Rotate);
    world.run(8_000);
    assert!(world.phones[0].outcome(group, intent).is_some());
}

#[test]
fn a_member_of_a_small_group_that_poisons_every_commit_stops_no_message_nor_its_removal() {
    let (mut world, group) = World::with_group(4);
    let key = world.key(3);
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Commit(commit)) = &mut request.kind
            && commit.is_signed_by(key.public_key().as_bytes(), false)
        {
            spoil(&mut commit.commit);
            *commit = commit.clone().signed(&key);
        }
        None
    });
    for round in 0..8 {
        world.request_change(3, group, Intent::Rotate);
        world.run(5_000);
        world.send(1, group, &round.to_string());
        world.run(1_000);
        assert_eq!(world.phones[0].heard(group).len(), round + 1);
    }
    assert!(reseats(&world, group) > 1, "it poisoned only once");
    world.request_change(3, group, Intent::Rotate);
    world.run(100);
    world.request_change(0, group, Intent::Remove(vec![world.id(3)]));
    world.run(8_000);
    assert_eq!(world.view(1, group).member(world.id(3)), None);
}

/// Phone 7 has been suspended. Returns another phone of its owner's, which is a member.
fn with_suspect() -> (World, GroupId, usize) {
    let (mut world, group) = World::with_group(8);
    let sibling = world.enrol_sibling(7);
    world.grant(7, group, Intent::Add(vec![world.id(sibling)]));
    poison(&mut world, 7, group);
    world.run(5_000);
    assert_eq!(reseats(&world, group), 1);
    (world, group, sibling)
}

#[test]
fn a_suspended_person_commits_nothing_from_any_device_even_with_a_removal_waiting() {
    let (mut world, group, sibling) = with_suspect();
    let outsider = world.enrol("outsider");
    world.settle();
    let recovered = commits(&world, group).len();
    world.request_change(sibling, group, Intent::Rotate);
    world.request_change(7, group, Intent::Add(vec![world.id(outsider)]));
    world.run(1_000);
    world.request_change(7, group, Intent::Remove(vec![world.id(6)]));
    world.run(30_000);
    let since = &commits(&world, group)[recovered..];
    assert!(since.iter().any(|commit| commit.removed == [world.id(6)]));
    assert!(since.iter().all(|it| ![world.id(7), world.id(sibling)].contains(&it.committer)));
}

#[test]
fn a_suspended_device_that_is_alone_commits_a_departure_and_nothing_more() {
    let (mut world, group, sibling) = with_suspect();
    let outsider = world.enrol("outsider");
    world.settle();
    (0..7).chain([sibling]).for_each(|phone| world.go_offline(phone));
    world.request_change(7, group, Intent::Add(vec![world.id(outsider)]));
    world.run(1_000);
    world.request_change(7, group, Intent::Remove(vec![world.id(6)]));
    world.run(5_000);
    let member = |phone| world.view(7, group).member(world.id(phone));
    assert_eq!((member(6), member(outsider)), (None, None));
}

#[test]
fn a_culprit_cannot_have_the_reseat_refused_by_revoking_a_device() {
    let (mut world, group) = World::with_group(8);
    let sibling = world.enrol_sibling(7);
    world.grant(7, group, Intent::Add(vec![world.id(sibling)]));
    poison(&mut world, 7, group);
    let is_reseat = |(_, request): &(usize, Request)| matches!(&request.kind, Some(request::Kind::Commit(it)) if it.epoch > 2 && !it.welcome.is_empty());
    // The revocation leaves just before the reseat, and so overtakes it.
    let is_invited = Rc::new(Cell::new(false));
    let seen = is_invited.clone();
    world.tamper = Box::new(move |_, notice| {
        seen.set(
            seen.get()
                || matches!(&notice.kind, Some(notice::Kind::Turn(it)) if !it.reseat.is_empty()),
        );
        vec![notice]
    });
    while !is_invited.get() {
        world.run(1);
    }
    let lost = world.id(sibling);
    world.phones[7].device.revoke(lost, world.now_ms);
    world.run(5_000);
    assert_eq!(world.requests.iter().filter(|it| is_reseat(it)).count(), 1);
    assert_eq!((reseats(&world, group), world.view(0, group).member(lost)), (1, None));
    world.send(1, group, "after");
    world.run(1_000);
    assert_eq!(world.phones[0].heard(group), ["after"]);
    assert!(world.phones[sibling].heard(group).is_empty());
}

#[test]
fn a_culprit_cannot_put_the_quorum_out_of_reach_with_devices_of_its_own() {
    let (mut world, group) = World::with_group(8);
    let spares: Vec<usize> = (0..24).map(|_| world.enrol_sibling(7)).collect();
    world.grant(7, group, Intent::Add(spares.iter().map(|phone| world.id(*phone)).collect()));
    spares.into_iter().for_each(|phone| world.go_offline(phone));
    world.run(30_000);
    poison(&mut world, 7, group);
    world.run(30_000);
    (0..7).for_each(|phone| world.go_offline(phone));
    let intent = world.request_change(7, group, Intent::Rotate);
    world.run(30_000);
    assert_eq!((reseats(&world, group), world.phones[7].outcome(group, intent)), (1, None));
}

#[test]
fn lone_reports_cause_one_reseat_and_cost_the_others_nothing() {
    let (mut world, group) = World::with_group(8);
    for (round, victim) in [1, 1, 2, 1].into_iter().enumerate() {
        world.send(3, group, &round.to_string());
        world.settle();
        poison_for(&mut world, victim, group);
    }
    assert_eq!(reseats(&world, group), 1);
    world.verify_agreement(group);
    for phone in 4..8 {
        assert!(!had_gap(&world, phone, group));
        assert_eq!(world.view(phone, group).member_count(), 8);
        assert_eq!(world.phones[phone].heard(group), ["0", "1", "2", "3"]);
    }
}

#[test]
fn members_that_were_reseated_replace_their_last_resort_keys_within_hours() {
    let mut world = World::new(1);
    world.config.rotate_every_ms = Some(7 * crate::world::DAY_MS);
    let group = world.form_group(2, Default::default());
    poison_for(&mut world, 1, group);
    assert_eq!(reseats(&world, group), 1);
    let key =
        |world: &World| world.view(0, group).keys().unwrap().own_member().encryption_key().to_vec();
    let reseated = key(&world);
    world.run(2 * 3_600_000);
    assert_eq!(key(&world), reseated);
    world.run(4 * 3_600_000);
    assert_ne!(key(&world), reseated);
}

#[test]
fn a_change_of_leader_renews_no_ration_of_reseats() {
    let (mut world, group) = World::with_group(8);
    for victim in [1, 1, 2] {
        poison_for(&mut world, victim, group);
        world.relay.fail_over();
    }
    assert_eq!(reseats(&world, group), 1);
    world.run(3_600_000);
    poison_for(&mut world, 1, group);
    assert_eq!(reseats(&world, group), 1, "it has led one today");
    poison_for(&mut world, 2, group);
    assert_eq!(reseats(&world, group), 2);
}

#[test]
fn a_change_of_leader_does_not_end_a_suspension() {
    let (mut world, group) = World::with_group(8);
    poison(&mut world, 7, group);
    world.run(5_000);
    world.relay.fail_over();
    (0..7).for_each(|phone| world.go_offline(phone));
    let recovered = commits(&world, group).len();
    world.request_change(7, group, Intent::Rotate);
    world.run(30_000);
    assert_eq!(commits(&world, group).len(), recovered);
    world.run(3_600_000);
    assert!(commits(&world, group).len() > recovered);
}

#[test]
fn a_rejoin_is_the_rotation_that_was_asked_for_during_the_gap() {
    let (mut world, group) = World::with_group(4);
    // The relay hears no report, and no request to rejoin until the rotation has been asked for.
    let muted = Rc::new(Cell::new(true));
    let is_muted = muted.clone();
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Ask(ask)) = &mut request.kind
            && ask.need() == Need::Rejoin
        {
            ask.unreadable = 0;
            ask.set_need(if is_muted.get() { Need::Nothing } else { Need::Rejoin });
        }
        None
    });
    spoil_next_for(&mut world, 1, group);
    world.request_change(0, group, Intent::Rotate);
    world.run(1000);
    assert_eq!(world.view(1, group).status(), Status::Rejoining);

    let before = commits(&world, group).len();
    world.request_change(1, group, Intent::Rotate);
    muted.set(false);
    world.settle();
    assert_eq!(world.view(1, group).intents().count(), 0);
    assert_eq!(commits(&world, group).len(), before + 1);
}
