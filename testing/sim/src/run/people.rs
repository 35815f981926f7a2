//! A run that is about [people](crate::people), under the usual faults.

use super::{DRAIN, PONDERING, ROUND, is_quiet, nothing_is_lost, storm_with};
use crate::dice::{DAY_MS, ms};
use crate::faults::Faults;
use crate::operator::Operator;
use crate::people::{People, Succession, attend, walk_out};
use crate::users::confirm_groups;
use crate::violation::Verdict;
use crate::world::{End, World};

/// The storm is shorter than retention, so no message is excused as expired.
const STORM_DAYS: u64 = 20;

pub(super) fn play(world: &mut World) -> Verdict {
    let (mut operator, mut people) = (Operator::new(world), People::new(world));
    let faults = Faults::new(world).within_days(STORM_DAYS);
    storm_with(world, &mut operator, faults, people.next_at, |world| {
        attend(world);
        people.act(world);
        people.next_at
    })?;
    let wake_all =
        |world: &mut World| (0..world.phones.len()).for_each(|it| world.set_online(it, true));
    wake_all(world);
    settle(world, &mut operator, |world, operator| {
        is_quiet(world, operator)?;
        people.follow_moves(world);
        people.check_one_for_each_pair(world)?;
        people.check_endings(world)?;
        People::check_shown(world).and_then(|()| people.check_seats(world))
    })?;

    people.check_seated_first(world)?;

    if let Some(succession) = Succession::draw(world) {
        world.coverage.hit("people: an admin is off-boarded with a successor");
        settle(world, &mut operator, |world, operator| {
            succession.check(world).inspect_err(|_| succession.order(world))?;
            is_quiet(world, operator)
        })?;
    }

    for phone in 0..world.phones.len() {
        let is_awake = world.dice.one_in(2);
        world.set_online(phone, is_awake);
    }
    let due = People::due_pushes(world);
    world.coverage.add("people: pushes that were due", due.len() as u64);
    world.pushes.clear();
    people.all_talk(world);
    let delay = world.dice.up_to(ms(200));
    world.run_until(world.now() + delay)?;
    if let Some(server) = world.dice.pick(operator.survivors()) {
        world.stop(server, End::Killed);
    }
    settle(world, &mut operator, |world, _| People::check_pushes(world, &due))?;

    // Requests that nobody answers must be read before they expire.
    for days in [0, 10, 10] {
        (0..world.phones.len()).for_each(|it| world.set_online(it, false));
        world.skipped_ms += days * DAY_MS;
        // The nodes take a moment to agree on the new time.
        world.run_until(world.now() + ms(5000))?;
        wake_all(world);
        settle(world, &mut operator, |world, operator| is_quiet(world, operator))?;
        People::check_woken(world)?;
    }
    settle(world, &mut operator, |world, _| people.check_messages(world))?;
    people.check_direct_messages(world)?;
    people.check_refusals(world)?;
    people.check_exits(world)
}

/// Runs until this has held for a while. A device does not wait for what others owe it.
fn settle(
    world: &mut World,
    operator: &mut Operator,
    mut check: impl FnMut(&mut World, &Operator) -> Verdict,
) -> Verdict {
    let (began, mut failed_at) = (world.now(), world.now());
    while world.now() < failed_at + ms(5000) {
        operator.survivors().into_iter().for_each(|server| world.start(server));
        world.run_until(world.now() + ROUND)?;
        operator.attend(world);
        nothing_is_lost(world)?;
        attend(world);
        if world.now() > began + PONDERING {
            confirm_groups(world);
            walk_out(world);
        }
        match check(world, operator) {
            Err(violation) if world.now() >= began + DRAIN => return Err(violation),
            Err(_) => failed_at = world.now(),
            Ok(()) => {}
        }
    }
    Ok(())
}
