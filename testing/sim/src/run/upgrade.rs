//! An operator who upgrades and rolls back in the middle of a storm, and not always in time.

use hawser_protocol::VERSION;

use super::{DRAIN, ROUND};
use crate::operator::Operator;
use crate::violation::{Verdict, ensure};
use crate::world::{NEXT, World};

/// Perhaps takes one step.
pub(super) fn proceed(world: &mut World, operator: &Operator) {
    let mut nodes = operator.survivors();
    world.dice.shuffle(&mut nodes);
    let old = nodes.iter().copied().find(|it| world.servers[*it].program < NEXT);
    let is_upgraded = world.is_upgraded();
    match (world.dice.between(0, 15), old) {
        (0..=4, Some(server)) => {
            world.install(server, NEXT);
            // It may have exited as too old.
            is_upgraded.then(|| world.start(server));
        }
        (0..=1, None) | (5, Some(_)) => {
            world.finish_upgrade();
            if old.is_none() && !is_upgraded && world.dice.one_in(2) {
                world.coverage.hit("upgrade: a rollback races with the finish");
                world.install(nodes[0], VERSION);
            }
        }
        (6, _) => {
            let when = if is_upgraded { "after" } else { "before" };
            world.coverage.hit(&format!("upgrade: a node is rolled back {when} the finish"));
            world.install(nodes[0], VERSION);
        }
        // A third of the phones keep the old release.
        (7, _) if world.dice.one_in(2) => {
            let phone = world.dice.between(0, world.phones.len() - 1);
            (!phone.is_multiple_of(3)).then(|| world.upgrade_phone(phone));
        }
        _ => {}
    }
}

/// Once the faults have ended, upgrades the other nodes, and finishes.
pub(super) fn complete(world: &mut World, operator: &mut Operator) -> Verdict {
    if world.is_upgraded() {
        world.coverage.hit("upgrade: finished during the storm");
    }
    for server in 0..world.servers.len() {
        (world.servers[server].program < NEXT).then(|| world.install(server, NEXT));
    }
    let end = world.now() + 2 * DRAIN;
    while !world.is_upgraded() {
        ensure!(world.now() < end, Drains, "the upgrade cannot be finished");
        operator.survivors().into_iter().for_each(|server| world.start(server));
        // A node that is gone blocks the finish.
        operator.bury();
        operator.attend(world);
        world.finish_upgrade();
        world.run_until(world.now() + ROUND)?;
    }
    Ok(())
}
