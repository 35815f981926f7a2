//! Bugs K19 and GE2: the last admin goes under release 0.1.0's rule that anyone may remove her.

use hawser_device::{Intent, Outcome, PolicyEdit};
use hawser_mls::{CommitRequest, Proposal};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{Close, Commit, LabelDigests, Message, Policy, Warrants, Who};
use hawser_protocol::{GroupId, Trust};

use super::people;
use crate::epoch_recovery::inject;
use crate::world::{World, account};

/// Phone 0 is the only admin, and phone 1 the member of longest standing.
fn old_group(mut world: World) -> (World, GroupId) {
    let policy = Policy { post: Who::Admins.into(), admins: vec![account("p0")], ..Policy::open() };
    let group = world.form_group(2, policy);
    let later = ["p2", "p3"].map(|person| world.enrol(person));
    world.settle();
    world.grant(0, group, Intent::Add(later.map(|it| world.id(it)).into()));
    (world, group)
}

/// The same, after phone 3 has committed the admin's closure as that release did. Nobody has read that.
fn deferred_group(closure: Action) -> (World, GroupId) {
    let mut world = World::new(1);
    world.relay.host.marks_deferrals = true;
    let (mut world, group) = old_group(world);
    (0..4).for_each(|phone| world.go_offline(phone));
    world.relay.fail_over();
    off_board_the_admin(&mut world, closure);
    let warrants = world.relay.records(group).into_iter().find_map(|it| match it.body? {
        Body::Departure(warrants) => Some(warrants),
        _ => None,
    });
    let keys = world.view(3, group).keys().unwrap().clone();
    let admin = keys.public().member_by_id(world.id(0).into()).unwrap().leaf();
    let proposals = vec![Proposal::Remove(admin), setting(&world, 3, group, &Policy::open())];
    assert!(can_commit(&mut world, 3, group, proposals, &warrants.unwrap()));
    world.relay.host.marks_deferrals = false;
    world.relay.fail_over();
    (world, group)
}

/// Switches a phone off with a leaf that lacks the capability for which release `f1688e7b` waited.
fn take_old_leaf(world: &mut World, phone: usize, group: GroupId) {
    let keys = world.view(phone, group).keys().unwrap().clone();
    world.go_offline(phone);
    let me = hawser_mls::Identity {
        signing_key: world.key(phone),
        credential: keys.own_member().credential().to_vec(),
        extension_types: vec![hawser_protocol::POLICY_EXTENSION],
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
    let policy = setting(world, phone, group, &Policy { remove, admins, ..Policy::open() });
    can_commit(world, phone, group, vec![policy], &Warrants::default())
}

fn setting(world: &World, phone: usize, group: GroupId, policy: &Policy) -> Proposal {
    let digests = LabelDigests::of(world.view(phone, group).keys().unwrap().public().extensions());
    Proposal::GroupContextExtensions(digests.to_extensions(policy))
}

fn can_commit(
    world: &mut World,
    phone: usize,
    group: GroupId,
    proposals: Vec<Proposal>,
    warrants: &Warrants,
) -> bool {
    let keys = world.view(phone, group).keys().unwrap().clone();
    let (trust, now) = (Trust::from(&world.federation), unix_time(world.now_ms));
    let note = Roll::of(keys.public()).note(Vec::new());
    let authenticated_data = &[warrants.encode_to_vec(), note.encode_to_vec()].concat();
    let request = CommitRequest { proposals, authenticated_data, ..CommitRequest::default() };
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

fn closures() -> [(Action, &'static str); 2] {
    [(Action::Close(Close {}), "p1"), (naming("p2"), "p2")]
}

#[track_caller]
fn assert_succeeded_by(world: &World, phone: usize, group: GroupId, heir: &str) {
    assert_eq!(world.view(phone, group).admins(), people(heir));
    assert_eq!(world.view(phone, group).policy().unwrap().post(), Who::Admins);
}

#[test]
fn the_successor_is_named_at_once_though_a_member_has_an_earlier_releases_leaf() {
    for (closure, heir) in closures() {
        let (mut world, group) = old_group(World::new(1));
        take_old_leaf(&mut world, 1, group);
        off_board_the_admin(&mut world, closure);
        assert_succeeded_by(&world, 3, group, heir);
    }
}

#[test]
fn the_first_member_to_read_a_deferral_ends_it() {
    for (closure, heir) in closures() {
        let (mut world, group) = deferred_group(closure);
        world.go_online(1);
        world.run(20_000);
        assert_succeeded_by(&world, 1, group, heir);
        world.go_online(2);
        world.run(20_000);
        assert_succeeded_by(&world, 2, group, heir);
        assert!(matches!(world.grant(2, group, Intent::Rotate), Outcome::Done { .. }));
    }
}

#[test]
fn no_member_can_give_an_admin_to_a_group_that_was_founded_without() {
    let mut world = World::new(1);
    let group = world.form_group(2, Policy::open());
    assert!(!can_appoint(&mut world, 0, group, "p0"));
    assert_refused(world.grant(0, group, promoting("p0")));
}

fn promoting(person: &str) -> Intent {
    let (promote, post) = (people(person), Some(Who::Admins));
    Intent::EditPolicy(PolicyEdit { promote, post, ..PolicyEdit::default() })
}

#[track_caller]
fn assert_refused(outcome: Outcome) {
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

/// Phone 0 founded the group, and is its member of longest standing. No member has read a deferral, but
/// the relays have logged one.
fn deferred_group_that_nobody_remembers() -> (World, GroupId) {
    let mut world = World::new(1);
    world.relay.host.marks_deferrals = true;
    let group = world.form_group(3, Policy::open());
    world.relay.host.marks_deferrals = false;
    world.relay.fail_over();
    world.run(10_000);
    (world, group)
}

#[test]
fn the_successor_is_named_although_no_upgraded_member_that_saw_the_admin_go_is_left() {
    let (mut world, group) = deferred_group_that_nobody_remembers();
    assert_refused(world.grant(1, group, promoting("p1")));
    assert!(matches!(world.grant(1, group, promoting("p0")), Outcome::Done { .. }));
    assert_succeeded_by(&world, 2, group, "p0");
}

#[test]
fn until_then_no_member_removes_the_heir_or_takes_her_place() {
    let (mut world, group) = deferred_group_that_nobody_remembers();
    let heir = world.id(0);
    for intent in [Intent::RemovePeople(people("p0")), Intent::Remove(vec![heir])] {
        assert_refused(world.grant(1, group, intent));
    }
    let leaf =
        world.view(2, group).keys().unwrap().public().member_by_id(heir.into()).unwrap().leaf();
    assert!(!can_commit(&mut world, 2, group, vec![Proposal::Remove(leaf)], &Warrants::default()));
    assert!(!can_appoint(&mut world, 2, group, "p2"));
    assert!(matches!(world.grant(1, group, Intent::Leave), Outcome::Done { .. }));
}
