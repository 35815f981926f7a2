//! The timeline names whoever asked for a change, and never a member who only carried it.

use hawser_chat::timeline::{Cause, Entry, Kind, TimelineWriter};
use hawser_device::{AskedBy, Askers, Intent, Peer, PolicyEdit};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who, request};

use hawser_protocol::wire::Subject;

use crate::additions::ask_and_vanish;
use crate::intents::strict;
use crate::roll::{lose, replace};
use crate::world::World;

/// A phone's timeline, as it reads once stored.
fn timeline(world: &World, phone: usize) -> Vec<Kind> {
    let phone = &world.phones[phone];
    let entries =
        TimelineWriter::new(&phone.device).write(&phone.device, &phone.history, world.now_ms);
    entries.iter().map(|it| Entry::from_bytes(&it.to_bytes()).unwrap().kind).collect()
}

/// Who made the last commit that changed people or rules, and who asked for it.
fn last_change(world: &World, phone: usize) -> (Peer, Askers) {
    let change = |kind| match kind {
        Kind::Epoch {
            cause: Cause::Commit { committer, askers, added, removed, policy, .. },
            ..
        } if added.len() + removed.len() > 0 || policy.is_some() => Some((committer, *askers)),
        _ => None,
    };
    timeline(world, phone).into_iter().rev().find_map(change).unwrap()
}

fn adder(world: &World, phone: usize) -> Option<Peer> {
    let adder = |kind| match kind {
        Kind::Epoch { cause: Cause::Added { by }, .. } => Some(by),
        _ => None,
    };
    timeline(world, phone).into_iter().find_map(adder).unwrap()
}

fn peer(world: &World, phone: usize) -> Peer {
    world.phones[phone].device.identity().certificate().clone().into()
}

fn asked(world: &World, by: usize, whom: usize) -> AskedBy {
    AskedBy { by: peer(world, by), people: vec![peer(world, whom).person] }
}

fn with_outsiders<const N: usize>(people: [&str; N]) -> (World, GroupId, [usize; N]) {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::open());
    let phones = people.map(|person| world.enrol(person));
    world.settle();
    (world, group, phones)
}

#[test]
fn an_addition_is_its_askers_even_if_another_member_commits_it() {
    for vanishes in [false, true] {
        let (mut world, group, [zoe]) = with_outsiders(["zoe"]);
        if vanishes {
            ask_and_vanish(&mut world, 1, group, zoe);
            world.run(10_000);
        } else {
            world.grant(1, group, Intent::Add(vec![world.id(zoe)]));
        }
        let (committer, askers) = last_change(&world, 0);
        assert_eq!(committer != peer(&world, 1), vanishes);
        assert_eq!(askers.added_by, [asked(&world, 1, zoe)]);
        assert_eq!(adder(&world, zoe), Some(peer(&world, 1)));
    }
}

#[test]
fn additions_that_are_folded_into_one_commit_are_each_their_proposers() {
    let (mut world, group) = World::with_group(12);
    let newcomers: [usize; 12] = std::array::from_fn(|nth| world.enrol(&format!("new{nth}")));
    world.settle();
    for (member, newcomer) in newcomers.into_iter().enumerate() {
        world.request_change(member, group, Intent::Add(vec![world.id(newcomer)]));
    }
    world.settle();
    let is_proposal = |kind: &_| matches!(kind, Some(request::Kind::Propose(_)));
    assert!(world.requests.iter().any(|it| is_proposal(&it.1.kind)));
    let additions = timeline(&world, 0).into_iter().flat_map(|kind| match kind {
        Kind::Epoch { cause: Cause::Commit { askers, .. }, .. } => askers.added_by,
        _ => Vec::new(),
    });
    let additions = Vec::from_iter(additions);
    for (member, newcomer) in newcomers.into_iter().enumerate() {
        assert!(additions.contains(&asked(&world, member, newcomer)), "{additions:?}");
        assert_eq!(adder(&world, newcomer), Some(peer(&world, member)));
    }
}

#[test]
fn a_removal_is_its_askers_even_if_another_member_commits_it() {
    for vanishes in [false, true] {
        let (mut world, group, []) = with_outsiders([]);
        world.request_change(1, group, Intent::Remove(vec![world.id(2)]));
        if vanishes {
            world.intercept = Box::new(|it| (it.about().subject == Subject::Commit).then(Vec::new));
            world.run(30);
            world.go_offline(1);
            world.run(200);
            world.intercept = Box::new(|_| None);
        }
        world.run(30_000);
        let (committer, askers) = last_change(&world, 0);
        assert_eq!(committer != peer(&world, 1), vanishes);
        assert_eq!(askers, Askers { removed_by: vec![asked(&world, 1, 2)], ..Askers::default() });
        let removal = Kind::Removed { epoch: 2, by: Some(peer(&world, 1)) };
        assert_eq!(timeline(&world, 2).last(), Some(&removal));
    }
}

#[test]
fn somebody_who_leaves_was_removed_by_nobody() {
    let (mut world, group, []) = with_outsiders([]);
    world.grant(2, group, Intent::Leave);
    let left = vec![peer(&world, 2).person];
    assert_eq!(last_change(&world, 0).1, Askers { left, ..Askers::default() });
    assert!(timeline(&world, 2).contains(&Kind::Removed { epoch: 2, by: None }));
}

#[test]
fn nobody_asks_for_a_revocation_or_for_a_seat_that_the_roll_makes_due() {
    let (mut world, _, []) = with_outsiders([]);
    lose(&mut world, 2);
    assert_eq!(last_change(&world, 0).1, Askers::default());
    let new = replace(&mut world, "p2", 1);
    assert_eq!(adder(&world, new), None);
    assert_eq!(last_change(&world, 0).1, Askers::default());
}

#[test]
fn new_rules_name_the_admin_who_chose_them_and_a_succession_nobody() {
    let mut world = World::new(1);
    let group = world.form_group(3, strict());
    let edit = PolicyEdit { post: Some(Who::Admins), ..PolicyEdit::default() };
    world.grant(0, group, Intent::EditPolicy(edit));
    assert_eq!(last_change(&world, 1).1.policy_by, Some(peer(&world, 0)));
    world.grant(0, group, Intent::Leave);
    assert_eq!(last_change(&world, 1).1.policy_by, None);
}

/// Bug JE5.
#[test]
fn a_seat_that_the_relays_have_forgotten_ends_at_no_known_epoch() {
    let (mut world, group, []) = with_outsiders([]);
    world.go_offline(2);
    world.grant(0, group, Intent::Rotate);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.skip_days(33);
    world.go_online(2);
    world.run(120_000);
    assert_eq!(timeline(&world, 2).last(), Some(&Kind::Forgotten { unentered: 2 }));
}
