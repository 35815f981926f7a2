//! Scenes in which an addition is too long for one turn.

use super::*;

/// Bug XL1. Phone 0 adds 120 devices over 250 kbit/s, and writes. Meanwhile a key changes each second,
/// and either she or a relay crashes.
#[test]
fn a_long_addition_on_a_thin_uplink_ends_in_a_busy_group_and_keeps_every_promise() {
    for seed in 0..4 {
        let world = &mut started(shape(3, 4), seed);
        let (mut operator, group) = (Operator::new(world), found(world, Who::Anyone, &[]));
        for number in 0..120 {
            let invitation = world.invite_with(format!("crew{number}"), 1, false);
            world.enrol(invitation);
        }
        run_for(world, 10_000);
        (4..124).for_each(|phone| world.set_online(phone, false));
        world.phones[0].up_bytes_per_ms = Some(31);
        request_change(world, 0, group, Intent::Add(ids(world, 4..124)));
        let mut users = Users::new(world);
        users.talk(world, 0, group);
        for second in 0..60 {
            request_change(world, 1 + second % 3, group, Intent::Rotate);
            match (second, seed as usize) {
                (12, 3) => world.crash_phone(0),
                (12, server) => world.stop(server, End::Killed),
                _ => {}
            }
            run_for(world, 1000);
        }
        let members = world.phones[1].device.group(group).unwrap().member_count();
        (4..124).for_each(|phone| world.set_online(phone, true));
        drain(world, &mut operator).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        assert_eq!(members, 124, "seed {seed}");
    }
}
