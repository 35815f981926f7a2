//! A removal waits for nothing, and is never dropped or undone in silence.

use hawser_device::{Intent, Outcome, PolicyEdit, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Policy;
use hawser_protocol::wire::Subject;

use crate::recovery::numbered;
use crate::world::{World, account};

const ANA: usize = 0;
const BEN: usize = 1;
const EVE: usize = 2;

fn add(person: &str) -> Intent {
    Intent::AddPeople(vec![person.into()])
}

fn remove(person: &str) -> Intent {
    Intent::RemovePeople(vec![person.into()])
}

fn two_admins() -> (World, GroupId) {
    let mut world = World::new(1);
    let mut admins = vec![account("p0"), account("p1")];
    admins.sort();
    let group = world.form_group(2, Policy { admins, ..Policy::default() });
    world.enrol("eve");
    world.settle();
    (world, group)
}

/// Eve replaces her phone while nobody is online to commit that.
fn recover(world: &mut World) {
    [ANA, EVE].into_iter().for_each(|it| world.go_offline(it));
    let code = numbered(world, "eve", 1024, true);
    let new = world.unbox(code);
    world.go_online(new);
    world.run(10_000);
}

/// The ways in which Eve's place ends although her phone goes by a revocation.
const ENDINGS: [fn(&mut World, GroupId); 3] = [
    |world, group| {
        recover(world);
        world.request_change(ANA, group, remove("eve"));
        world.go_online(ANA);
    },
    |world, group| {
        recover(world);
        world.go_online(ANA);
        while !world.view(ANA, group).is_departing(world.id(EVE)) {
            world.run(1);
        }
        world.request_change(ANA, group, remove("eve"));
    },
    |world, _| {
        let (id, now_ms) = (world.id(EVE), world.now_ms);
        world.phones[EVE].device.revoke(id, now_ms);
    },
];

#[test]
fn an_earlier_addition_brings_back_nobody_whose_phone_was_revoked_as_she_went() {
    for (case, end) in ENDINGS.into_iter().enumerate() {
        let (mut world, group) = two_admins();
        world.go_offline(BEN);
        let queued = world.request_change(BEN, group, add("eve"));
        world.grant(ANA, group, add("eve"));
        end(&mut world, group);
        world.run(60_000);
        assert!(!world.view(ANA, group).handles().contains("eve"), "{case}");
        world.go_online(BEN);
        world.run(60_000);
        let outcome = world.phones[BEN].outcome(group, queued);
        assert!(matches!(outcome, Some(Outcome::Refused(_))), "{case}: {outcome:?}");
        assert!(!world.view(ANA, group).handles().contains("eve"), "{case}");
    }
}

#[test]
fn nor_does_an_earlier_promotion_outlast_her_place() {
    for (case, end) in ENDINGS.into_iter().enumerate() {
        let (mut world, group) = two_admins();
        world.grant(ANA, group, add("eve"));
        world.go_offline(BEN);
        let edit = PolicyEdit { promote: vec!["eve".into()], ..PolicyEdit::default() };
        let queued = world.request_change(BEN, group, Intent::EditPolicy(edit));
        end(&mut world, group);
        world.run(60_000);
        world.request_change(ANA, group, add("eve"));
        world.run(60_000);
        assert!(world.view(ANA, group).handles().contains("eve"), "{case}");
        world.go_online(BEN);
        world.run(60_000);
        let outcome = world.phones[BEN].outcome(group, queued);
        assert!(matches!(outcome, Some(Outcome::Refused(_))), "{case}: {outcome:?}");
    }
}

#[test]
fn an_addition_that_follows_her_removal_is_made() {
    let (mut world, group) = two_admins();
    world.grant(ANA, group, add("eve"));
    world.go_offline(BEN);
    recover(&mut world);
    world.request_change(ANA, group, remove("eve"));
    let later = world.request_change(ANA, group, add("eve"));
    world.go_online(ANA);
    world.settle();
    assert!(matches!(world.phones[ANA].outcome(group, later), Some(Outcome::Done { .. })));
}

#[test]
fn a_removal_does_not_wait_for_a_group_to_be_confirmed() {
    for then_leaves in [false, true] {
        let (mut world, group) = crate::doubts::absence(|_, _| ());
        let removal = world.request_change(BEN, group, remove("p2"));
        then_leaves.then(|| world.request_change(BEN, group, Intent::Leave));
        // A commit of Ana's would vouch for the group.
        world.go_offline(ANA);
        world.run(60_000);
        let outcome = world.phones[BEN].outcome(group, removal);
        assert!(matches!(outcome, Some(Outcome::Done { .. })), "{outcome:?}");
        let status = if then_leaves { Status::Removed } else { Status::Unconfirmed };
        assert_eq!([BEN, EVE].map(|it| world.view(it, group).status()), [status, Status::Removed]);
    }
}

#[test]
fn a_removal_by_a_name_that_only_nearly_fits_a_member_fails_with_the_messages_behind_it() {
    let (mut world, group) = World::with_group(2);
    let ipek = world.enrol("İpek");
    world.settle();
    world.grant(ANA, group, add("ipek"));
    world.go_offline(ANA);
    let removal = world.request_change(ANA, group, remove("ipek"));
    world.send(ANA, group, "secret");
    world.go_online(ANA);
    world.settle();
    let outcome = world.phones[ANA].outcome(group, removal);
    assert!(matches!(outcome, Some(Outcome::Refused(it)) if it.detail.contains("İpek")));
    assert!(world.phones[ipek].heard(group).is_empty());
    assert!(matches!(world.grant(ANA, group, remove("İPEK")), Outcome::Done { .. }));
}

/// Bug EC2. The first commit is lost, so that the next has both the addition and the removal.
#[test]
fn an_addition_is_not_refused_for_the_commit_that_carries_it_out() {
    let (mut world, group) = World::with_group(2);
    let new = world.enrol_sibling(1);
    world.settle();
    world.go_offline(1);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Commit).then(Vec::new));
    let additions = [Intent::AddPeople(vec!["p1".into()]), Intent::Add(vec![world.id(new)])];
    let additions = additions.map(|it| world.request_change(0, group, it));
    world.run(300);
    world.go_offline(0);
    world.request_change(0, group, Intent::Remove(vec![world.id(1)]));
    world.intercept = Box::new(|_| None);
    world.run(3000);
    world.go_online(0);
    world.settle();
    let done = Outcome::Done { epoch: world.view(0, group).epoch().unwrap() };
    let [first, second] = additions.map(|it| world.phones[0].outcome(group, it).unwrap().clone());
    assert_eq!(first, done);
    assert!([done, Outcome::Moot].contains(&second), "{second:?}");
}
