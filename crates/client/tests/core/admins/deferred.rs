//! Bug HC5: the last admin goes under release 0.1.0's rule that anyone may remove her.

use hawser_client::{GroupEvent, Intent, Outcome, PolicyEdit};
use hawser_mls::{CommitRequest, Proposal};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Close, Commit, LabelDigests, Policy, Who};
use hawser_protocol::{GroupId, POLICY_EXTENSION, Trust};

use super::people;
use crate::epoch_recovery::inject;
use crate::world::{World, account};

/// Phone 0 is the only admin, and phone 1 the member of longest standing. The last of the four is
/// switched off with the leaf of an earlier release, which it replaces when it is switched on.
fn group_with_an_old_member() -> (World, GroupId) {
    let mut world = World::new(1);
    let policy = Policy { post: Who::Admins.into(), admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, policy);
    let later = ["p2", "p3"].map(|person| world.enrol(person));
    world.settle();
    world.grant(0, group, Intent::Add(later.map(|it| world.id(it)).into()));
    take_old_leaf(&mut world, 3, group);
    (world, group)
}

fn take_old_leaf(world: &mut World, phone: usize, group: GroupId) {
    let keys = world.view(phone, group).keys().unwrap().clone();
    world.go_offline(phone);
    let me = hawser_mls::Identity {
        signing_key: world.key(phone),
        credential: keys.own_member().credential().to_vec(),
        extension_types: vec![POLICY_EXTENSION],
    };
    let (trust, now) = (Trust::from(&world.federation), unix_time(world.now_ms));
    let (info, rng) = (keys.group_info(), &mut world.rng);
    let built =
        hawser_mls::Group::external_commit(keys.public(), &info, &me, &[], now, &trust, rng);
    assert!(is_taken(world, phone, group, built.unwrap()));
}

fn is_taken(
    world: &mut World,
    phone: usize,
    group: GroupId,
    built: hawser_mls::BuiltCommit,
) -> bool {
    let epoch = world.view(phone, group).epoch().unwrap();
    let (commit, group_info) = (built.commit.into(), built.group_info.into());
    let commit = Commit { group, epoch, commit, group_info, ..Commit::default() };
    let (commit, records) = (commit.signed(&world.key(phone)), world.relay.records(group).len());
    world.run(10_000);
    inject(world, phone, commit.into());
    world.relay.records(group).len() > records
}

/// Whether a phone can make this person the admin by a commit of its own.
fn can_appoint(world: &mut World, phone: usize, group: GroupId, person: &str) -> bool {
    let (remove, admins) = (Who::AnyoneSparingAdmins.into(), vec![account(person)]);
    let policy = Policy { remove, admins, post: Who::Admins.into(), ..Policy::open() };
    let keys = world.view(phone, group).keys().unwrap().clone();
    let extensions = LabelDigests::of(keys.public().extensions()).to_extensions(&policy);
    can_commit(world, phone, group, Proposal::GroupContextExtensions(extensions))
}

fn can_commit(world: &mut World, phone: usize, group: GroupId, proposal: Proposal) -> bool {
    let (keys, proposals) = (world.view(phone, group).keys().unwrap().clone(), vec![proposal]);
    let (trust, now) = (Trust::from(&world.federation), unix_time(world.now_ms));
    let request = CommitRequest { proposals, ..CommitRequest::default() };
    let built = keys.commit(request, now, &trust, &mut world.rng).unwrap();
    is_taken(world, phone, group, built)
}

fn off_board_the_admin(world: &mut World, action: Action) {
    let close = world.authority.amend(account("p0"), action);
    world.go_offline(0);
    crate::roll::inject(world, None, close);
    world.run(20_000);
}

fn naming(person: &str) -> Action {
    Action::CloseWithSuccessors(account(person).to_bytes().to_vec().into())
}

#[test]
fn the_successor_is_named_only_once_no_member_would_refuse_that() {
    for (closure, heir) in
        [(None, "p1"), (Some(Action::Close(Close {})), "p1"), (Some(naming("p2")), "p2")]
    {
        for is_upgraded in [true, false] {
            let (mut world, group) = group_with_an_old_member();
            match closure.clone() {
                Some(action) => off_board_the_admin(&mut world, action),
                None => {
                    let admin = world.id(0);
                    world.phones[0].device.revoke(admin, world.now_ms);
                    world.run(20_000);
                    world.go_offline(0);
                }
            }
            let policy = world.view(1, group).policy().cloned();
            assert_eq!(policy, Some(Policy::open()), "earlier releases refuse that commit");
            [1, 2].into_iter().for_each(|phone| world.crash(phone));
            match is_upgraded {
                true => {
                    world.send(3, group, "unauthorised");
                    world.go_online(3);
                }
                false => _ = world.grant(1, group, Intent::Remove(vec![world.id(3)])),
            }
            world.run(60_000);
            for phone in [1, 2].into_iter().chain(is_upgraded.then_some(3)) {
                assert_eq!(world.view(phone, group).admins(), people(heir));
                assert_eq!(world.view(phone, group).policy().unwrap().post(), Who::Admins);
                assert!(world.phones[phone].heard(group).is_empty());
                assert!(matches!(world.grant(phone, group, Intent::Rotate), Outcome::Done { .. }));
            }
        }
    }
}

#[test]
fn no_member_can_choose_a_late_successor() {
    for (person, is_heir) in [("new", false), ("p1", true)] {
        let (mut world, group) = group_with_an_old_member();
        off_board_the_admin(&mut world, Action::Close(Close {}));
        let newcomer = replace_those_who_know(&mut world, group);
        assert_eq!(can_appoint(&mut world, newcomer, group, person), is_heir);
    }
}

/// Adds a phone, which removes the old member. All who saw the admin go are switched off by then.
fn replace_those_who_know(world: &mut World, group: GroupId) -> usize {
    let newcomer = world.enrol("new");
    world.run(5000);
    world.grant(1, group, Intent::Add(vec![world.id(newcomer)]));
    [1, 2].into_iter().for_each(|phone| world.go_offline(phone));
    world.grant(newcomer, group, Intent::Remove(vec![world.id(3)]));
    newcomer
}

#[test]
fn nor_give_an_admin_to_a_group_that_was_founded_without() {
    let mut world = World::new(1);
    let group = world.form_group(2, Policy::open());
    assert!(!can_appoint(&mut world, 0, group, "p0"));
}

fn promoting(person: &str, post: Option<Who>) -> Intent {
    Intent::EditPolicy(PolicyEdit { promote: people(person), post, ..PolicyEdit::default() })
}

#[track_caller]
fn assert_refused(outcome: Outcome) {
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// Bug K19. The others cannot tell the group from one that was founded without admins, so a user asks.
#[test]
fn the_successor_is_named_although_no_upgraded_member_that_saw_the_admin_go_is_left() {
    let (mut world, group) = group_with_an_old_member();
    off_board_the_admin(&mut world, Action::Close(Close {}));
    let newcomer = replace_those_who_know(&mut world, group);
    for (person, post) in [("new", Some(Who::Admins)), ("p1", None)] {
        assert_refused(world.grant(newcomer, group, promoting(person, post)));
        world.run(60_000);
    }
    let outcome = world.grant(newcomer, group, promoting("p1", Some(Who::Admins)));
    assert!(matches!(outcome, Outcome::Done { .. }), "{outcome:?}");
    assert_eq!(world.view(newcomer, group).admins(), people("p1"));
}

/// Bug K19.
#[test]
fn while_the_succession_waits_only_the_heir_posts_where_only_admins_did() {
    let (mut world, group) = group_with_an_old_member();
    off_board_the_admin(&mut world, naming("p2"));
    world.send(1, group, "from a member");
    world.send(2, group, "from the heir");
    world.run(20_000);
    assert!(world.phones[2].heard(group).is_empty());
    assert_eq!(world.phones[1].heard(group), ["from the heir"]);
    let count = |world: &World, test: fn(&&GroupEvent) -> bool| {
        world.phones[1].events(group).filter(test).count()
    };
    assert_eq!(count(&world, |it| matches!(it, GroupEvent::Failed { .. })), 1);

    // If she leaves, her rights pass on.
    world.grant(2, group, Intent::Leave);
    world.send(1, group, "from the next");
    world.run(20_000);
    assert_eq!(count(&world, |it| matches!(it, GroupEvent::Saved { .. })), 1);
    world.go_online(3);
    world.run(60_000);
    assert_eq!(world.view(3, group).admins(), people("p1"));
}

/// Bug GE2. The heir is the member for whose upgrade the group waits.
#[test]
fn while_the_succession_waits_nobody_removes_the_heir() {
    let (mut world, group) = group_with_an_old_member();
    off_board_the_admin(&mut world, naming("p3"));
    let heir = world.id(3);
    for intent in [Intent::RemovePeople(people("p3")), Intent::Remove(vec![heir])] {
        assert_refused(world.grant(1, group, intent));
    }
    let keys = world.view(2, group).keys().unwrap().clone();
    let leaf = keys.public().member_by_id(heir.into()).unwrap().leaf();
    assert!(!can_commit(&mut world, 2, group, Proposal::Remove(leaf)));
    world.go_online(3);
    world.run(60_000);
    assert_eq!(world.view(1, group).admins(), people("p3"));
}

/// Bug GE2. A commit that leaves out the closure looks sound to every member.
#[test]
fn nor_takes_her_place_when_the_wait_is_over() {
    let (mut world, group) = group_with_an_old_member();
    off_board_the_admin(&mut world, naming("p2"));
    let newcomer = replace_those_who_know(&mut world, group);
    assert!(!can_appoint(&mut world, newcomer, group, "p1"));
    world.go_online(2);
    world.run(60_000);
    assert_eq!(world.view(2, group).admins(), people("p2"));
}
