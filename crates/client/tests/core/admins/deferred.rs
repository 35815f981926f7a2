//! Bug HC5: the last admin goes under release 0.1.0's rule that anyone may remove her.

use hawser_client::{Intent, Outcome};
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
    let keys = world.view(phone, group).keys().unwrap().clone();
    let (remove, admins) = (Who::AnyoneSparingAdmins.into(), vec![account(person)]);
    let policy = Policy { remove, admins, ..Policy::open() };
    let extensions = LabelDigests::of(keys.public().extensions()).to_extensions(&policy);
    let proposals = vec![Proposal::GroupContextExtensions(extensions)];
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

#[test]
fn the_successor_is_named_only_once_no_member_would_refuse_that() {
    let naming = Action::CloseWithSuccessors(account("p2").to_bytes().to_vec().into());
    for (closure, heir) in
        [(None, "p1"), (Some(Action::Close(Close {})), "p1"), (Some(naming), "p2")]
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

/// What is left of bug K19. The others cannot tell the group from one that was founded without admins.
#[test]
#[should_panic(expected = "nobody names the successor")]
fn the_successor_is_named_although_no_upgraded_member_that_saw_the_admin_go_is_left() {
    let (mut world, group) = group_with_an_old_member();
    off_board_the_admin(&mut world, Action::Close(Close {}));
    let newcomer = replace_those_who_know(&mut world, group);
    world.run(60_000);
    assert_eq!(world.view(newcomer, group).admins(), people("p1"), "nobody names the successor");
}
