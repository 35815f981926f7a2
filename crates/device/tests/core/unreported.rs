//! A poisoned commit whose victims are all offline, so that nobody reports it.

use hawser_device::{GroupEvent, Intent};
use hawser_mls::CommitRequest;
use hawser_mls::dealer::Poison;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::Commit;
use hawser_protocol::{GroupId, Trust};
use hawser_sequencer::Origin;

use crate::intents::strict;
use crate::world::World;

/// Phone 3, which is no admin, commits while phones 4 to 7 are offline. They are the far half of the
/// tree. The admin then removes it, and writes to the group on each of seven days.
fn a_week_after(poison: Option<Poison>) -> (World, GroupId) {
    let mut world = World::new(1);
    let group = world.form_group(8, strict());
    world.run(10_000);
    let leaves = world.view(0, group).members();
    let phone_at = |leaf: usize| (0..8).find(|it| world.id(*it) == leaves[leaf].device).unwrap();
    let (culprit, victims) = (phone_at(3), Vec::from_iter((4..8).map(phone_at)));
    let keys = world.view(culprit, group).keys().unwrap().clone();
    victims.iter().chain([&culprit]).for_each(|phone| world.go_offline(*phone));

    let (trust, now) = (Trust::from(&world.federation), unix_time(world.now_ms));
    let request = CommitRequest { poison, ..CommitRequest::default() };
    let built = keys.commit(request, now, &trust, &mut world.rng).unwrap();
    let (epoch, commit, group_info) =
        (keys.epoch().0, built.commit.into(), built.group_info.into());
    let commit = Commit { group, epoch, commit, group_info, ..Commit::default() };
    let origin = Origin { node: 0, session: 999, device: world.id(culprit), near: true };
    let (commit, host) = (commit.signed(&world.key(culprit)), &mut world.relay.host);
    host.sequencer.handle_request(host.now, origin, commit.into());
    world.run(1000);
    assert_eq!(world.view(0, group).epoch(), Some(epoch + 1));

    world.grant(0, group, Intent::Remove(vec![world.id(culprit)]));
    for day in 1..=7 {
        world.send(0, group, &format!("day {day}"));
        world.settle();
        world.skip_days(1);
    }
    let saved = world.phones[0].events(group).filter(|it| matches!(it, GroupEvent::Saved { .. }));
    assert_eq!(saved.count(), 7);
    victims.iter().for_each(|phone| world.go_online(*phone));
    world.settle();
    (world, group)
}

#[test]
fn a_member_cannot_make_those_who_are_offline_miss_acknowledged_messages() {
    for poison in [None, Some(Poison::FarPathSecret)] {
        let (world, group) = a_week_after(poison);
        let is_member = |phone: &usize| world.view(0, group).member(world.id(*phone)).is_some();
        let heard = (1..8).filter(is_member).map(|phone| world.phones[phone].heard(group).len());
        assert_eq!(Vec::from_iter(heard), [7; 6], "with {poison:?}");
    }
}
