//! Whatever Removals the relay takes, members accept them together as warrants.

use hawser_device::{GroupEvent, Intent};
use hawser_protocol::wire::{Ask, Policy, Who};
use hawser_sequencer::Origin;

use crate::intents::strict;
use crate::world::World;

/// The admin removes p3 so long after p3 has begun to add a device. As soon as that addition is in
/// the log, p3 asks to remove an older device of its own, in a request that is dated back by an epoch.
/// If `is_hostile`, it names the new device in that too.
///
/// Returns the members, the messages heard and the alarms, eleven minutes and a failover later.
fn race(lead_ms: u64, is_hostile: bool) -> (usize, usize, usize) {
    let mut world = World::new(1);
    let group = world.form_group(4, Policy { add: Who::Anyone.into(), ..strict() });
    let (older, newer) = (world.enrol_sibling(3), world.enrol_sibling(3));
    world.grant(3, group, Intent::Add(vec![world.id(older)]));
    world.run(10_000);
    let epoch = world.view(3, group).epoch().unwrap();
    let targets =
        [older, newer].map(|it| world.id(it)).into_iter().take(1 + usize::from(is_hostile));
    let own = world.phones[3].device.identity().removal(group, epoch, targets.collect());
    let mut own = Some(Ask { group, removals: vec![own], ..Ask::default() });

    world.request_change(3, group, Intent::Add(vec![world.id(newer)]));
    for elapsed_ms in 0..1000 {
        if elapsed_ms == lead_ms {
            world.request_change(0, group, Intent::RemovePeople(vec!["p3".into()]));
        }
        let origin = Origin { node: 0, session: 999, device: world.id(3), near: true };
        let is_added = !world.relay.host.sequencer.seats(world.id(newer)).is_empty();
        if let Some(ask) = own.take_if(|_| is_added) {
            [3, older, newer].into_iter().for_each(|phone| world.go_offline(phone));
            let host = &mut world.relay.host;
            host.sequencer.handle_request(host.now, origin, ask.into());
        }
        world.run(1);
    }
    world.run(5_000);
    world.send(1, group, "Is anyone there?");
    world.run(60_000);
    world.relay.fail_over();
    world.crash(0);
    world.run(600_000);
    let events = world.phones.iter().flat_map(|phone| phone.events(group));
    let alarms = events.filter(|it| matches!(it, GroupEvent::Alarm { .. })).count();
    (world.view(0, group).member_count(), world.phones[2].heard(group).len(), alarms)
}

#[test]
fn a_person_who_is_being_removed_cannot_halt_the_group_by_a_removal_of_their_own() {
    for is_hostile in [false, true] {
        let outcomes = (0..300).step_by(10).map(|lead_ms| (lead_ms, race(lead_ms, is_hostile)));
        let halts = Vec::from_iter(outcomes.filter(|(_, outcome)| *outcome != (3, 1, 0)));
        assert_eq!(halts, [], "each lead in ms, with its members, messages heard and alarms");
    }
}
