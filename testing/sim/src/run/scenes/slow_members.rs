//! Groups in which only a member on a slow link can commit.

use super::*;

/// Bug N610. Both are on one gateway, which would rather name the quick one.
#[test]
fn a_member_on_a_slow_link_commits_the_leave_of_a_quick_one_that_stays_online() {
    for seed in 1..5 {
        let world = &mut started(Shape { gateways: 1, ..shape(1, 2) }, seed);
        let group = found(world, Who::Anyone, &[]);
        world.set_online(1, false);
        world.phones[1].jitter = ms(300);
        run_for(world, 1000);
        world.set_online(1, true);
        run_for(world, 10_000);

        request_change(world, 0, group, Intent::Leave);
        run_for(world, 5000);
        assert!(seen(world, 0).any(|it| matches!(it, GroupEvent::Removed { .. })), "seed {seed}");
    }
}
