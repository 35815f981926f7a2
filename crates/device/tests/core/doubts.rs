//! With an honest relay, a device that comes back asks its user only if nobody that it knew is
//! left to vouch for the group. Forgeries are tried on real relays, in `hawser-cli`.

use hawser_device::{GroupEvent, Intent, Outcome, Status};
use hawser_protocol::GroupId;

use crate::world::World;

const NEWCOMER: usize = 3;

fn questions(world: &World, group: GroupId) -> usize {
    world.phones[1].events(group).filter(|it| matches!(it, GroupEvent::Unconfirmed(_))).count()
}

/// Phone 1 is away for 70 days, and queues a message. Early on, a newcomer joins. After `lately`,
/// the last commit is the newcomer's.
pub(crate) fn absence(lately: impl Fn(&mut World, GroupId)) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    world.enrol("newcomer");
    world.settle();
    world.grant(0, group, Intent::Add(vec![world.id(NEWCOMER)]));
    for days in [1, 59] {
        world.skip_days_losing_commits(days);
        world.grant(NEWCOMER, group, Intent::Rotate);
    }
    lately(&mut world, group);
    world.skip_days_losing_commits(10);
    world.grant(NEWCOMER, group, Intent::Rotate);
    world.send(1, group, "queued");
    world.go_online(1);
    world.settle();
    (world, group)
}

#[test]
fn a_commit_by_a_known_member_anywhere_in_what_is_kept_is_enough() {
    let (world, group) = absence(|world, group| _ = world.grant(0, group, Intent::Rotate));
    assert_eq!(questions(&world, group), 0);
    assert_eq!(world.phones[0].heard(group), ["queued"]);
}

#[test]
fn otherwise_the_device_waits_for_one_or_for_its_user() {
    let endings: [fn(&mut World, GroupId); 2] = [
        |world, group| _ = world.grant(0, group, Intent::Rotate),
        |world, group| {
            let (unverified_rejoin, now_ms) =
                (world.view(1, group).unverified_rejoin().unwrap(), world.now_ms);
            world.phones[1].device.confirm(group, unverified_rejoin.number, now_ms).unwrap();
        },
    ];
    for end in endings {
        let (mut world, group) = absence(|_, _| ());
        // This member had done nothing that phone 1 saw, so it might itself have been deceived.
        world.grant(2, group, Intent::Rotate);
        world.crash(1);
        world.settle();
        assert_eq!(world.view(1, group).status(), Status::Unconfirmed);
        assert!(world.phones[0].heard(group).is_empty());
        end(&mut world, group);
        world.settle();
        assert_eq!(questions(&world, group), 1);
        assert_eq!(world.phones[0].heard(group), ["queued"]);
    }
}

#[test]
fn a_user_who_is_not_convinced_can_leave() {
    let (mut world, group) = absence(|_, _| ());
    assert!(matches!(world.grant(1, group, Intent::Leave), Outcome::Done { .. }));
    assert_eq!(world.view(1, group).status(), Status::Removed);
    assert!(world.phones[0].heard(group).is_empty());
}

#[test]
fn a_device_that_a_stranger_adds_again_reads_at_once_and_sends_when_a_known_member_has() {
    let (mut world, group) = World::with_group(3);
    world.enrol("newcomer");
    world.grant(0, group, Intent::Remove(vec![world.id(1)]));
    world.grant(0, group, Intent::Add(vec![world.id(NEWCOMER)]));
    world.grant(NEWCOMER, group, Intent::Add(vec![world.id(1)]));
    world.send(NEWCOMER, group, "come in");
    world.send(1, group, "held");
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["come in"]);
    assert_eq!(world.phones[0].heard(group), ["come in"]);
    world.send(0, group, "it is us");
    world.verify(group);
    assert_eq!(world.phones[0].heard(group), ["come in", "held"]);
}
