//! What a poisoned commit or Welcome makes a member miss, it gets from any member that was there.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use hawser_device::{GroupEvent, Intent};
use hawser_mls::CommitRequest;
use hawser_mls::dealer::Poison;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Commit, Policy, Request, Who, notice, record::Body, request};
use hawser_protocol::{GroupId, Trust};
use hawser_sequencer::Origin;

use crate::intents::strict;
use crate::world::{Crash, World};

mod packages;
mod paging;
mod parting;
mod restored;
mod room;
mod thieves;

pub(crate) fn spoil(bytes: &mut Bytes) {
    let mut spoilt = bytes.to_vec();
    *spoilt.last_mut().unwrap() ^= 1;
    *bytes = spoilt.into();
}

/// A request in the name of a phone that is switched off.
pub(crate) fn inject(world: &mut World, phone: usize, request: Request) {
    let origin = Origin { node: 0, session: 999, device: world.id(phone), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, request);
    world.run(1000);
}

/// The phone makes a commit with really spoilt parts, and is not heard of again.
pub(crate) fn poison(world: &mut World, culprit: usize, group: GroupId, poison: Poison) {
    let keys = world.view(culprit, group).keys().unwrap().clone();
    world.go_offline(culprit);
    let (trust, now) = (Trust::from(&world.federation), unix_time(world.now_ms));
    let request = CommitRequest { poison: Some(poison), ..CommitRequest::default() };
    let built = keys.commit(request, now, &trust, &mut world.rng).unwrap();
    let (epoch, commit, group_info) =
        (keys.epoch().0, built.commit.into(), built.group_info.into());
    let commit = Commit { group, epoch, commit, group_info, ..Commit::default() };
    let commit = commit.signed(&world.key(culprit));
    inject(world, culprit, commit.into());
}

/// For each epoch, the phones for which its commit or Welcome is spoilt.
pub(crate) type Victims = Rc<RefCell<BTreeMap<u64, BTreeSet<usize>>>>;

/// Has every committer spoil its commits for whichever phones the test names.
pub(crate) fn spoiling(world: &mut World) -> Victims {
    let victims = Victims::default();
    let keys: BTreeMap<_, _> =
        (0..world.phones.len()).map(|n| (world.id(n), world.key(n))).collect();
    let (shared, ids) = (victims.clone(), Vec::from_iter((0..keys.len()).map(|n| world.id(n))));
    world.tamper = Box::new(move |phone, mut notice| {
        let hits = |epoch| shared.borrow().get(&epoch).is_some_and(|it| it.contains(&phone));
        match &mut notice.kind {
            Some(notice::Kind::Record(record)) => {
                if let Some(Body::Commit(body)) = &mut record.body
                    && hits(body.epoch)
                    && body.committer != ids[phone]
                    // A rejoin has no membership tag to spoil. This byte is the kind of sender.
                    && body.commit[13 + usize::from(body.commit[4])] == 1
                {
                    spoil(if body.welcome.is_empty() {
                        &mut body.commit
                    } else {
                        &mut body.welcome
                    });
                    *body = body.clone().signed(&keys[&body.committer]);
                }
            }
            Some(notice::Kind::Entry(entry)) if hits(entry.epoch) && !entry.welcome.is_empty() => {
                spoil(&mut entry.welcome);
            }
            _ => {}
        }
        vec![notice]
    });
    victims
}

pub(crate) fn cut_off(
    world: &mut World,
    victims: &Victims,
    by: usize,
    phones: &[usize],
    group: GroupId,
) {
    let epoch = world.view(by, group).epoch().unwrap() + 1;
    victims.borrow_mut().insert(epoch, phones.iter().copied().collect());
    world.grant(by, group, Intent::Rotate);
}

pub(crate) fn say(world: &mut World, phone: usize, group: GroupId, text: &str) {
    world.send(phone, group, text);
    world.settle();
}

pub(crate) fn come_back(world: &mut World, phones: impl IntoIterator<Item = usize>) {
    phones.into_iter().for_each(|phone| world.go_online(phone));
    world.run(10_000);
    world.settle();
}

/// Eight phones, of which the far four are offline when the fourth spoils their path secret. It is
/// removed, and the admin writes on each of seven days. Returns the victims.
pub(crate) fn a_week(
    policy: Policy,
    crash: Option<(usize, usize, Crash)>,
) -> (World, GroupId, Vec<usize>) {
    let mut world = World::new(1);
    let group = world.form_group(8, policy);
    world.run(10_000);
    let leaves = world.view(0, group).members();
    let phone_at = |leaf: usize| (0..8).find(|it| world.id(*it) == leaves[leaf].device).unwrap();
    let (culprit, victims) = (phone_at(3), Vec::from_iter((4..8).map(phone_at)));
    victims.iter().for_each(|phone| world.go_offline(*phone));
    poison(&mut world, culprit, group, Poison::FarPathSecret);
    world.grant(0, group, Intent::Remove(vec![world.id(culprit)]));
    for day in 1..=7 {
        say(&mut world, 0, group, &format!("day {day}"));
        world.grant(0, group, Intent::Rotate);
        world.skip_days(1);
    }
    if let Some((phone, write, how)) = crash {
        let phone = [0, victims[0]][phone];
        world.phones[phone].crash_at = Some((world.phones[phone].writes + write, how));
        (1..8).filter(|it| !victims.contains(it)).for_each(|it| world.go_offline(it));
    }
    (world, group, victims)
}

pub(crate) fn days() -> Vec<String> {
    (1..=7).map(|day| format!("day {day}")).collect()
}

#[test]
fn members_that_were_offline_for_a_week_after_the_poison_miss_nothing() {
    let (mut world, group, victims) = a_week(strict(), None);
    come_back(&mut world, victims.clone());
    victims.iter().for_each(|phone| assert_eq!(world.phones[*phone].heard(group), days()));
}

#[test]
fn a_crash_of_the_victim_or_its_supplier_at_any_write_loses_and_repeats_nothing() {
    for (phone, how) in [0, 1].into_iter().flat_map(|it| [(it, Crash::Before), (it, Crash::After)])
    {
        for write in 1.. {
            let (mut world, group, victims) = a_week(strict(), Some((phone, write, how)));
            come_back(&mut world, victims.clone());
            for victim in &victims {
                assert_eq!(world.phones[*victim].heard(group), days(), "{phone} {write} {how:?}");
            }
            if world.phones.iter().all(|it| it.crashes == 0) {
                assert!(write > 3);
                break;
            }
        }
    }
}

#[test]
fn the_author_of_a_commit_that_was_spoilt_as_it_left_misses_nothing() {
    let (mut world, group) = World::with_group(4);
    world.tamper = Box::new(|phone, notice| match &notice.kind {
        Some(notice::Kind::Record(_)) if phone == 3 => vec![],
        _ => vec![notice],
    });
    (0..3).for_each(|phone| world.go_offline(phone));
    crate::poison::poison(&mut world, 3, group);
    world.run(500);
    world.go_offline(3);
    world.tamper = Box::new(|_, notice| vec![notice]);
    // The relay hears no report, so the first phone rejoins alone and nobody is reseated.
    world.intercept = Box::new(|request| {
        if let Some(request::Kind::Ask(ask)) = &mut request.kind {
            ask.unreadable = 0;
        }
        None
    });
    come_back(&mut world, [0]);
    say(&mut world, 0, group, "meanwhile");
    come_back(&mut world, [1, 2, 3]);
    say(&mut world, 0, group, "afterwards");
    for phone in 1..4 {
        assert_eq!(world.phones[phone].heard(group), ["meanwhile", "afterwards"], "{phone}");
    }
}

#[test]
fn a_silent_member_supplies_what_a_sender_said_that_has_since_been_removed() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    world.go_offline(3);
    cut_off(&mut world, &victims, 0, &[3], group);
    say(&mut world, 1, group, "goodbye");
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.go_offline(0);
    come_back(&mut world, [3]);
    assert_eq!(world.phones[3].heard(group), ["goodbye"]);
}

#[test]
fn later_messages_wait_behind_their_own_senders_unread_ones_and_no_others() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    [2, 3].into_iter().for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, 3], group);
    say(&mut world, 1, group, "1a");
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2]);
    world.go_offline(2);
    come_back(&mut world, [0]);
    say(&mut world, 0, group, "0a");
    world.go_offline(0);
    come_back(&mut world, [1]);
    say(&mut world, 1, group, "1b");
    world.go_offline(1);
    come_back(&mut world, [3]);
    assert_eq!(world.phones[3].heard(group), ["0a"]);
    world.go_offline(3);
    come_back(&mut world, [0]);
    world.go_offline(0);
    come_back(&mut world, [3]);
    assert_eq!(world.phones[3].heard(group), ["0a", "1a", "1b"]);
}

#[test]
fn a_newcomer_whose_welcome_is_spoilt_gets_all_since_its_addition_and_nothing_earlier() {
    let (mut world, group) = World::with_group(3);
    let newcomer = world.enrol("newcomer");
    world.settle();
    let victims = spoiling(&mut world);
    world.go_offline(newcomer);
    say(&mut world, 1, group, "before");
    victims.borrow_mut().insert(world.view(0, group).epoch().unwrap() + 1, [newcomer].into());
    world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
    world.go_offline(0);
    for text in ["a", "b"] {
        say(&mut world, 1, group, text);
        world.grant(2, group, Intent::Rotate);
    }
    come_back(&mut world, [newcomer]);
    assert_eq!(world.phones[newcomer].heard(group), ["a", "b"]);
}

#[test]
fn two_poisons_that_leave_no_honest_chain_of_epochs_lose_nothing() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    // This uses up the hour's reseat.
    cut_off(&mut world, &victims, 0, &[3], group);
    (1..4).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[1], group);
    world.grant(0, group, Intent::Rotate);
    cut_off(&mut world, &victims, 0, &[2], group);
    world.go_offline(0);
    come_back(&mut world, [1]);
    say(&mut world, 1, group, "after both");
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["after both"]);
}

/// Phones talk, sleep, restart and commit at random, two are added, and a third of all commits are
/// spoilt for some of them. Returns how many messages were owed, and how many arrived.
fn random_history(seed: u64, restarts: bool) -> (usize, usize) {
    let mut world = World::new(seed);
    let group = world.form_group(8, Policy::default());
    let mut outside = Vec::from_iter(["p8", "p9"].map(|it| world.enrol(it)));
    world.settle();
    let victims = spoiling(&mut world);
    for epoch in 2..60 {
        let phones = (0..10).filter(|_| world.below(2) == 0).collect();
        if world.below(3) == 0 {
            victims.borrow_mut().insert(epoch, phones);
        }
    }
    for step in 0..150 {
        let phone = world.below(10);
        let is_in = world.phones[phone].device.group(group).is_some();
        match world.below(11) {
            0 | 1 => world.go_offline(phone),
            2 | 3 => world.go_online(phone),
            4 if restarts => world.crash(phone),
            _ if !is_in => {}
            5 => _ = world.request_change(phone, group, Intent::Rotate),
            6 if step > 30 && !outside.is_empty() => {
                let newcomer = world.id(outside.pop().unwrap());
                world.request_change(phone, group, Intent::Add(vec![newcomer]));
            }
            _ => _ = world.send(phone, group, &format!("{phone} {step}")),
        }
        let span_ms = [5, 50, 500, 5000][world.below(4)];
        world.run(span_ms);
    }
    (0..10).for_each(|phone| world.go_online(phone));
    world.run(2 * 3_600_000);
    world.verify_agreement(group);
    let (mut owed, mut arrived, records) = (0, 0, world.relay.records(group));
    for reader in 0..10 {
        let seated = records.iter().find_map(|record| match &record.body {
            Some(Body::Commit(it)) if it.added.contains(&world.id(reader)) => Some(it.epoch),
            _ => None,
        });
        let since = seated.unwrap_or(if reader == 0 { 0 } else { u64::MAX });
        for (sender, phone) in world.phones.iter().enumerate().filter(|(it, _)| *it != reader) {
            let texts = Vec::from_iter(phone.commands.iter().filter_map(|(_, it)| it.clone()));
            let sent = phone.events(group).filter_map(|event| match *event {
                GroupEvent::Saved { id, epoch, .. } if epoch.unwrap() >= since => {
                    Some(String::from_utf8(texts[id as usize - 1].to_vec()).unwrap())
                }
                _ => None,
            });
            let (sent, mut heard) = (Vec::from_iter(sent), world.phones[reader].heard(group));
            heard.retain(|it| it.starts_with(&format!("{sender} ")));
            let mut rest = sent.iter();
            assert!(heard.iter().all(|it| rest.any(|sent| sent == it)), "seed {seed}: {heard:?}");
            (owed, arrived) = (owed + sent.len(), arrived + heard.len());
        }
    }
    let is_alarm = |it: &GroupEvent| matches!(it, GroupEvent::Alarm { .. });
    let alarm = world.phones.iter().flat_map(|it| it.events(group)).find(|it| is_alarm(it));
    assert_eq!(alarm, None, "seed {seed}");
    (owed, arrived)
}

#[test]
fn every_message_arrives_once_and_in_order_whatever_is_poisoned() {
    let seeds = std::env::var("HAWSER_SEEDS").map_or(20, |it| it.parse().unwrap());
    let runs: Vec<_> = (0..seeds).map(|seed| (seed, random_history(seed, seed % 2 == 1))).collect();
    let sum = runs.iter().fold((0, 0), |sum, (_, it)| (sum.0 + it.0, sum.1 + it.1));
    println!("{} owed, {} arrived", sum.0, sum.1);
    assert_eq!(Vec::from_iter(runs.iter().filter(|(_, (owed, got))| owed != got)), [] as [&_; 0]);
}

#[test]
fn a_gap_of_more_epochs_than_fit_in_an_answer_is_filled() {
    let (mut world, group) = World::with_group(4);
    let victims = spoiling(&mut world);
    // This uses up the hour's reseat.
    cut_off(&mut world, &victims, 0, &[3], group);
    [1, 2].into_iter().for_each(|phone| world.go_offline(phone));
    // Nobody has the first missed epoch, and one report is too few for another reseat.
    poison(&mut world, 3, group, Poison::ConfirmationTag);
    world.settle();
    for round in 0..1100 {
        world.grant(0, group, Intent::Rotate);
        if round % 500 == 99 {
            say(&mut world, 0, group, &round.to_string());
        }
    }
    come_back(&mut world, [2]);
    let is_entry = |it: &&GroupEvent| matches!(it, GroupEvent::Entered(_));
    assert!(world.phones[2].events(group).filter(is_entry).count() < 20, "it followed them");
    assert_eq!(world.phones[2].heard(group), ["99", "599", "1099"]);
}

#[test]
fn a_victim_that_may_not_post_misses_nothing() {
    let (mut world, group, victims) = a_week(Policy { post: Who::Admins.into(), ..strict() }, None);
    come_back(&mut world, victims.clone());
    assert_eq!(world.phones[victims[0]].heard(group), days());
}

#[test]
fn a_sender_that_may_no_longer_post_still_supplies() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "while I may");
    world.grant(0, group, Intent::SetPolicy(Policy { post: Who::Admins.into(), ..strict() }));
    world.go_offline(0);
    come_back(&mut world, [2]);
    assert_eq!(world.phones[2].heard(group), ["while I may"]);
}

/// Phone 2 has missed a message of phone 1's, which has lost its escrow and then sent another. Phone 0
/// alone can supply, and is offline.
fn a_sender_without_escrow() -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "missed");
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.grant(0, group, Intent::Add(vec![world.id(1)]));
    world.go_offline(0);
    come_back(&mut world, [2]);
    come_back(&mut world, [2]);
    say(&mut world, 1, group, "later");
    (world, group)
}

#[test]
fn a_sender_that_cannot_supply_costs_no_message_that_another_soon_can() {
    let (mut world, group) = a_sender_without_escrow();
    world.run(3_600_000);
    come_back(&mut world, [0]);
    assert_eq!(world.phones[2].heard(group), ["missed", "later"]);
}

#[test]
fn a_message_that_nobody_can_supply_holds_up_later_ones_for_only_about_a_day() {
    let (mut world, group) = a_sender_without_escrow();
    world.grant(1, group, Intent::Remove(vec![world.id(0)]));
    world.skip_days(2);
    come_back(&mut world, [1, 2]);
    assert_eq!(world.phones[2].heard(group), ["later"]);
    assert_eq!(world.view(2, group).delayed(), 0);
}

#[test]
fn nor_for_longer_if_the_other_members_all_say_that_they_were_cut_off_too() {
    let (mut world, group) = World::with_group(5);
    let victims = spoiling(&mut world);
    (2..5).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, 3, 4], group);
    say(&mut world, 1, group, "missed");
    world.grant(1, group, Intent::Remove(vec![world.id(0)]));
    world.go_offline(1);
    come_back(&mut world, 2..5);
    world.grant(2, group, Intent::Remove(vec![world.id(1)]));
    world.grant(2, group, Intent::Add(vec![world.id(1)]));
    come_back(&mut world, [1]);
    say(&mut world, 1, group, "later");
    world.skip_days(2);
    come_back(&mut world, 1..5);
    world.run(60_000);
    (2..5).for_each(|phone| assert_eq!(world.phones[phone].heard(group), ["later"], "{phone}"));
}

#[test]
fn a_supplier_that_never_returns_holds_up_later_messages_for_sixty_days_and_loses_none_of_them() {
    let (mut world, group) = a_sender_without_escrow();
    for days in [20, 20, 19, 2] {
        assert!(world.phones[2].heard(group).is_empty());
        world.skip_days(days);
        come_back(&mut world, [1, 2]);
    }
    assert_eq!(world.phones[2].heard(group), ["later"]);
    assert_eq!(world.view(2, group).delayed(), 0);
}

#[test]
fn a_sender_that_cannot_supply_costs_no_message_that_another_can_days_later() {
    let (mut world, group) = a_sender_without_escrow();
    world.skip_days(2);
    come_back(&mut world, [1, 2]);
    come_back(&mut world, [0]);
    assert!(
        world.phones[2].heard(group) == ["missed", "later"],
        "the earlier message was given up"
    );
}

#[test]
fn a_backup_from_before_a_gap_that_nobody_is_owed_any_more_hears_a_large_group_again_in_a_day() {
    let (mut world, group) = World::with_group(12);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    let backup = world.phones[2].disk.clone();
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "missed");
    come_back(&mut world, [2]);
    say(&mut world, 2, group, "I have it");
    world.restore(2, backup);
    come_back(&mut world, [2]);
    say(&mut world, 1, group, "later");
    world.run(60_000);
    world.skip_days(2);
    assert_eq!(world.phones[2].heard(group).last().unwrap(), "later");
    assert_eq!(world.view(2, group).delayed(), 0);
}

#[test]
fn a_sender_that_has_been_restored_costs_no_message_that_another_can_supply_days_later() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    let backup = world.phones[1].disk.clone();
    cut_off(&mut world, &victims, 1, &[2], group);
    say(&mut world, 1, group, "missed");
    world.restore(1, backup);
    come_back(&mut world, [1]);
    world.go_offline(0);
    come_back(&mut world, [2]);
    say(&mut world, 1, group, "later");
    world.run(60_000);
    world.crash(2);
    world.skip_days(2);
    come_back(&mut world, [0]);
    assert_eq!(world.phones[2].heard(group), ["missed", "later"]);
}

#[test]
fn a_gap_that_a_restored_phone_has_no_key_for_does_not_keep_it_from_filling_a_later_one() {
    // In the second case the masks that it cannot use are more than fit in an answer.
    for epochs in [1, 300] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        // This uses up the hour's reseat, so that the original rejoins with a leaf of its own.
        cut_off(&mut world, &victims, 0, &[2], group);
        let backup = world.phones[2].disk.clone();
        cut_off(&mut world, &victims, 0, &[2], group);
        world.run(10_000);
        world.go_offline(2);
        // At its first change of key, phone 1 seals the epoch to that leaf.
        world.grant(1, group, Intent::Rotate);
        (0..epochs).for_each(|_| _ = world.grant(0, group, Intent::Rotate));
        say(&mut world, 0, group, "for the original");
        world.go_offline(0);
        world.restore(2, backup);
        come_back(&mut world, [2]);
        world.go_offline(2);
        cut_off(&mut world, &victims, 1, &[2], group);
        say(&mut world, 1, group, "missed");
        come_back(&mut world, [2]);
        assert_eq!(world.phones[2].heard(group), ["missed"], "{epochs}");
    }
}

#[test]
fn a_supplier_that_never_stops_sending_still_answers() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, "missed");
    world.go_offline(1);
    world.go_online(2);
    for _ in 0..500 {
        world.send(0, group, "chatter");
        world.run(10);
    }
    assert!(world.phones[2].heard(group).contains(&"missed".into()));
}

#[test]
fn a_delayed_name_is_taken_unless_a_later_one_has_been() {
    for later in [None, Some("later")] {
        let (mut world, group) = World::with_group(3);
        let victims = spoiling(&mut world);
        let rename = |world: &mut World, name: &str| {
            world.phones[0].device.rename(group, name, world.now_ms).unwrap();
            world.settle();
        };
        world.go_offline(2);
        cut_off(&mut world, &victims, 0, &[2], group);
        rename(&mut world, "in the gap");
        [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
        come_back(&mut world, [2]);
        world.phones[0].device.rename(group, later.unwrap_or("\na topic"), world.now_ms).unwrap();
        come_back(&mut world, [0]);
        assert_eq!(world.view(2, group).name(), later.unwrap_or("in the gap"));
    }
}
