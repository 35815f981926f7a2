//! One run, from its seed to its verdict.

mod people;
mod upgrade;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use hawser_protocol::GroupId;
use hawser_relay::link::Content;

use crate::check::{self, Diary};
use crate::coverage::Coverage;
use crate::dice::{DAY_MS, Dice, ms};
use crate::faults::Faults;
use crate::files;
use crate::operator::Operator;
use crate::requests;
use crate::shape::{Shape, Variant};
use crate::siege::Siege;
use crate::users::{Users, accept_requests, confirm_groups};
use crate::violation::{Promise, Verdict, Violation, broken, ensure};
use crate::world::World;

/// How often the operator looks at the cluster.
const ROUND: Duration = ms(250);
/// How often, while waiting for a damaged node to be ready.
const GLANCE: Duration = ms(10);
/// How long each part of the drain may take.
const DRAIN: Duration = ms(90_000);

/// How far into it users begin to answer questions.
const PONDERING: Duration = ms(10_000);

/// What came of a run. A seed always gives the same.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// The first promise found broken, if any was.
    pub violation: Option<Violation>,
    /// A hash of every frame that was sent.
    pub trace: u64,
    /// What happened along the way.
    pub coverage: Coverage,
}

/// Runs one seed. A panic in any core is a violation.
pub fn run(seed: u64, variant: Variant) -> Outcome {
    let mut dice = Dice::new(seed);
    let mut world = World::new(Shape::draw(&mut dice, variant), dice);
    world.narrate(format_args!("{:?}", world.shape));
    let verdict = catch_unwind(AssertUnwindSafe(|| play(&mut world))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        let detail = text.or(panic.downcast().ok().map(|text| *text)).unwrap_or_default();
        Err(Violation { promise: Promise::Invariant, detail })
    });
    // Beyond a minority, data may be lost and the cluster may stop. Only a wrong answer counts.
    let is_allowed = |it: &Violation| matches!(it.promise, Promise::Drains | Promise::Kept);
    let verdict = verdict
        .or_else(|it| if crate::harsh::on("wipes") && is_allowed(&it) { Ok(()) } else { Err(it) });
    if verdict.is_ok() {
        world.shut_down();
    }
    Outcome { violation: verdict.err(), trace: world.trace(), coverage: world.coverage }
}

fn play(world: &mut World) -> Verdict {
    if world.shape.people {
        return people::play(world);
    }
    let (mut operator, mut users) = (Operator::new(world), Users::new(world));
    let siege = world.shape.hostile.then(|| Siege::begin(world, &mut users)).transpose()?;
    if crate::harsh::on("behind") {
        world.phones.iter_mut().skip(2).step_by(3).for_each(|phone| phone.stays_behind = true);
    }
    if let Some(mut siege) = siege {
        if world.dice.one_in(4) || crate::harsh::on("stormy") {
            storm(world, &mut operator, &mut users)?;
            siege.await_recovery(world, &mut operator, &users)?;
        }
        siege.hold(world, &mut operator, &mut users)?;
    } else {
        storm(world, &mut operator, &mut users)?;
    }

    if crate::harsh::on("tiny") {
        (0..world.servers.len()).for_each(|server| world.enlarge(server));
    }
    if crate::harsh::on("behind") {
        expire_part_of_each_backlog(world, &operator, &mut users)?;
    }
    if crate::harsh::on("edge") {
        // Some record is left with only minutes of its thirty days.
        let times = world.ledger.times();
        if let Some(time_ms) = world.dice.pick(times) {
            world.skipped_ms += (time_ms + 30 * DAY_MS - 400_000).saturating_sub(world.true_ms());
            world.narrate(format_args!("it is nearly thirty days after {time_ms}"));
            world.run_until(world.now() + ms(10_000))?;
        }
    }
    (0..world.phones.len()).for_each(|phone| world.set_online(phone, true));
    let healed = world.now();
    drain(world, &mut operator)?;
    let took = [5, 10, 20, 40, 90].into_iter().find(|s| world.now() - healed <= ms(s * 1000));
    world.coverage.hit(&format!("run: drained within {:2} s", took.unwrap_or(99)));
    if crate::harsh::on("finale") {
        let mut victims = operator.survivors();
        world.dice.shuffle(&mut victims);
        operator.take_ready(world);
        for server in victims {
            if operator.can_spare(server) {
                world.narrate(format_args!("FAULT node {server} is emptied at the end"));
                world.restore(server, crate::world::Image::default());
                operator.note_recovering(server);
            }
        }
        drain(world, &mut operator)?;
    }
    if crate::harsh::on("lasting") {
        ail(world, &mut operator, &mut users)?;
    }
    users.all_talk(world);
    files::fetch_all(world);
    drain(world, &mut operator)?;
    for group in world.ledger.groups() {
        let server = world.dice.pick(operator.survivors()).expect("a majority survives");
        read_back(world, server, group)?;
    }
    // Storms seldom outlive a file.
    if world.skipped_ms == 0 && world.dice.one_in(8) {
        world.skipped_ms = 32 * DAY_MS;
        world.run_until(world.now() + ms(10_000))?;
        files::fetch_all(world);
        drain(world, &mut operator)?;
    }
    // A message that waits for keys which nobody has must end, and free those behind it.
    let is_waiting = |world: &World| {
        let mut phones = world.phones.iter().filter(|it| !it.diary.revoked);
        phones.any(|it| it.device.groups().any(|it| it.delayed() > 0))
    };
    if is_waiting(world) {
        world.coverage.hit("run: delayed messages are left to run out");
        // One that waits behind it may still be about to get its own keys.
        world.run_until(world.now() + ms(30_000))?;
        world.skipped_ms += check::LONGEST_DELAY_MS;
        world.run_until(world.now() + ms(10_000))?;
        drain(world, &mut operator)?;
    }

    let size = [1, 2, 3, 4, 5, 8, 12, 39, 40].into_iter().find(|most| world.shape.nodes <= *most);
    world.coverage.hit(&format!("run: with up to {:2} nodes", size.unwrap_or(40)));
    world.coverage.add("run: virtual seconds", world.elapsed().as_secs());
    world.phones.iter().for_each(|phone| phone.diary.count(&mut world.coverage));
    Ok(())
}

fn storm(world: &mut World, operator: &mut Operator, users: &mut Users) -> Verdict {
    let faults = Faults::new(world);
    storm_with(world, operator, faults, users.next_at, |world| {
        users.act(world);
        users.next_at
    })
}

/// `act` has somebody do something, first at `act_at`, and returns when to call it next.
fn storm_with(
    world: &mut World,
    operator: &mut Operator,
    mut faults: Faults,
    mut act_at: Instant,
    mut act: impl FnMut(&mut World) -> Instant,
) -> Verdict {
    let mut round = world.now();
    let end = world.now() + world.shape.storm;
    while world.now() < end {
        let look = if operator.awaits_recovery() { round.min(world.now() + GLANCE) } else { round };
        if let Some(server) = world.run_until(look.min(act_at).min(faults.next_at()))? {
            faults.spring(world, operator, server);
        }
        faults.pounce(world, operator);
        faults.act(world, operator);
        if act_at <= world.now() {
            act_at = act(world);
        }
        if round <= world.now() {
            round += ROUND;
            world.shape.upgrade.then(|| upgrade::proceed(world, operator));
            operator.attend(world);
            nothing_is_lost(world)?;
        }
        faults.limit_wrong_clocks(world, operator);
    }
    faults.heal(world, operator);
    while crate::harsh::on("long") && world.is_any_frozen() {
        world.run_until(world.now() + ROUND)?;
    }
    if world.shape.upgrade { upgrade::complete(world, operator) } else { Ok(()) }
}

/// Gives a minority a fault that does not end. The users' work must finish all the same.
fn ail(world: &mut World, operator: &mut Operator, users: &mut Users) -> Verdict {
    use hawser_cluster::NodeId;
    let mut nodes = operator.survivors();
    world.dice.shuffle(&mut nodes);
    let leader = world.servers[nodes[0]]
        .node()
        .and_then(|it| it.cluster().leader(hawser_cluster::ShardId(0)));
    if world.dice.one_in(2) {
        nodes.sort_by_key(|it| Some(NodeId(*it as u16)) != leader);
    }
    let most = world.dice.of([1, 2, 40]);
    let mut ailing = Vec::new();
    for &server in &nodes {
        if ailing.len() < most && operator.can_spare(server) {
            operator.note_rotten(server);
            ailing.push(server);
        }
    }
    let kinds = [
        "deaf",
        "mute",
        "some links",
        "frozen",
        "full archive",
        "full log",
        "failing reads",
        "slow log",
        "slow jobs",
        "clock ahead",
        "clock behind",
        "starved reads",
        "stuck archive",
        "stuck log",
        "stuck disk",
        "stuck disk",
        "slow disk",
    ];
    let kind = world.dice.of(kinds);
    world.narrate(format_args!("LASTING {kind}: {ailing:?} of {nodes:?}"));
    let clocks = Vec::from_iter(world.servers.iter().map(|it| it.clock_ms));
    for &server in &ailing {
        let me = NodeId(server as u16);
        for other in nodes.iter().filter(|it| **it != server).map(|it| NodeId(*it as u16)) {
            let (out, back) = match kind {
                "deaf" => (false, true),
                "mute" => (true, false),
                "some links" => world.dice.of([
                    (false, false),
                    (false, false),
                    (true, true),
                    (true, false),
                    (false, true),
                ]),
                _ => (false, false),
            };
            out.then(|| world.hardware.cut(me, other));
            back.then(|| world.hardware.cut(other, me));
        }
        match kind {
            "frozen" => world.freeze(server, ms(3_000_000)),
            "full archive" => world.servers[server].files.set_full(true),
            "full log" if world.shape.volume_bytes.is_some() => world.leave_free(server, Some(0)),
            "failing reads" => world.servers[server].files.set_failing(true),
            "starved reads" => world.servers[server].files.set_starved(true),
            "slow log" => world.log_disk(server).latency = ms(3000),
            "stuck log" => world.log_disk(server).latency = ms(3_000_000),
            "slow jobs" => world.servers[server].job_time = ms(3000),
            "stuck archive" => world.servers[server].archive_time = ms(3_000_000),
            "stuck disk" | "slow disk" => {
                let time = ms(if kind == "slow disk" { 3000 } else { 3_000_000 });
                (world.servers[server].archive_time, world.log_disk(server).latency) = (time, time);
            }
            "clock ahead" => world.servers[server].clock_ms = 40 * DAY_MS as i64,
            "clock behind" => world.servers[server].clock_ms = -40 * DAY_MS as i64,
            _ => {}
        }
    }
    let end = world.now() + ms(10_000);
    while world.now() < end {
        world.run_until(users.next_at.max(world.now()))?;
        users.act(world);
    }
    (0..world.phones.len()).for_each(|phone| world.set_online(phone, true));
    users.all_talk(world);
    files::fetch_all(world);
    let (began, end) = (world.now(), world.now() + 3 * DRAIN);
    loop {
        world.run_until(world.now() + ROUND)?;
        nothing_is_lost(world)?;
        (0..world.phones.len()).for_each(|phone| accept_requests(world, phone));
        if world.now() > began + PONDERING {
            confirm_groups(world);
        }
        match are_phones_quiet(world).and_then(|()| judge(world)) {
            Ok(()) => break,
            Err(it) if world.now() > end => {
                return Err(Violation {
                    detail: format!("[{kind}] {ailing:?} of {}: {}", nodes.len(), it.detail),
                    ..it
                });
            }
            Err(_) => {}
        }
    }
    world.narrate(format_args!("the lasting fault ends"));
    world.hardware.heal();
    for &server in &ailing {
        if kind == "frozen" || kind.starts_with("stuck") {
            world.stop(server, crate::world::End::PowerCut);
        }
        world.servers[server].files.set_full(false);
        world.servers[server].files.set_failing(false);
        world.servers[server].files.set_starved(false);
        world.leave_free(server, None);
        world.servers[server].archive_time = Duration::ZERO;
        world.log_disk(server).latency = ms(1);
        (world.servers[server].job_time, world.servers[server].clock_ms) =
            (world.shape.job_time, clocks[server]);
    }
    drain(world, operator)
}

/// The phones that stay behind connect once after 20 days. They catch up after 20 more, when all that
/// came before that connection has expired.
fn expire_part_of_each_backlog(
    world: &mut World,
    operator: &Operator,
    users: &mut Users,
) -> Verdict {
    operator.survivors().into_iter().for_each(|server| world.start(server));
    for _ in 0..2 {
        (0..world.phones.len()).for_each(|phone| world.set_online(phone, true));
        users.all_talk(world);
        world.run_until(world.now() + ms(20_000))?;
        (0..world.phones.len()).for_each(|phone| world.set_online(phone, false));
        world.skipped_ms += 20 * DAY_MS;
        world.run_until(world.now() + ms(10_000))?;
    }
    world.phones.iter_mut().for_each(|phone| phone.stays_behind = false);
    Ok(())
}

/// Runs until nothing is pending and every promise holds.
fn drain(world: &mut World, operator: &mut Operator) -> Verdict {
    let end = world.now() + DRAIN;
    loop {
        // A failure that a disk reported just before it was mended still stops its node.
        operator.survivors().into_iter().for_each(|server| world.start(server));
        world.run_until(world.now() + ROUND)?;
        operator.attend(world);
        nothing_is_lost(world)?;
        (0..world.phones.len()).for_each(|phone| accept_requests(world, phone));
        if world.now() + DRAIN > end + PONDERING {
            confirm_groups(world);
        }
        if world.shape.hostile {
            requests::answer_all(world);
        }
        let verdict = is_quiet(world, operator).and_then(|()| judge(world));
        if verdict.is_ok() {
            return verdict;
        } else if world.now() >= end {
            // A wrong answer says more than the stall that may have followed from it.
            let diaries: Vec<&Diary> = world.phones.iter().map(|phone| &phone.diary).collect();
            return check::so_far(&diaries, &world.ledger).and(verdict);
        }
    }
}

/// A node stops waiting for what is beyond repair, and nothing may ever be.
fn nothing_is_lost(world: &World) -> Verdict {
    if crate::harsh::on("wipes") {
        return Ok(());
    }
    for (server, machine) in world.servers.iter().enumerate() {
        let lost = machine.node().map_or(0, |node| node.archive().stats().lost_fragments);
        ensure!(lost == 0, Kept, "node {server} has given up {lost} fragments for lost");
    }
    Ok(())
}

fn is_quiet(world: &World, operator: &Operator) -> Verdict {
    // These can outlast the other faults, and meanwhile their nodes still seem to serve.
    ensure!(!world.is_any_frozen(), Drains, "a node is still paused");
    ensure!(!world.is_any_about_to_fail(), Drains, "a failed disk has yet to stop its node");
    if let Some(complaint) = operator.complaint(world) {
        broken!(Drains, "{complaint}");
    }
    let nodes = world.servers.iter().enumerate().filter_map(|(at, it)| Some((at, it.node()?)));
    for (server, node) in nodes.filter(|(_, node)| node.is_serving()) {
        let behind_ms = world.true_ms().saturating_sub(node.time_ms() + world.shape.skew_ms);
        ensure!(behind_ms < 2000, Retained, "node {server}'s time is {behind_ms} ms behind");
    }
    are_phones_quiet(world)
}

fn are_phones_quiet(world: &World) -> Verdict {
    for (index, phone) in world.phones.iter().enumerate() {
        let groups = || {
            let views = phone.device.groups();
            Vec::from_iter(views.map(|it| {
                (
                    it.id().to_string(),
                    it.status(),
                    it.cursor(),
                    it.unsent().count(),
                    it.intents().count(),
                )
            }))
        };
        let (quiet, relay) =
            (phone.diary.revoked || phone.device.is_settled(), phone.device.relay());
        ensure!(quiet, Drains, "phone {index}, on node {relay:?}, still waits: {:?}", groups());
    }
    Ok(())
}

fn judge(world: &mut World) -> Verdict {
    for phone in &mut world.phones {
        let delaying = phone.device.groups().filter(|it| it.delayed() > 0);
        phone.diary.delaying = delaying.map(|it| it.id()).collect();
    }
    let diaries: Vec<&Diary> = world.phones.iter().map(|phone| &phone.diary).collect();
    check::in_full(&diaries, &world.ledger, world.latest_ms())
}

/// Reads a group's whole history from one node, and compares it with what was published.
fn read_back(world: &mut World, server: usize, group: GroupId) -> Verdict {
    let (mut from, head, end) = (0, world.ledger.head(group), world.now() + DRAIN);
    while from < head {
        world.read_history(server, group, from);
        let content = loop {
            let waited = world.now() >= end;
            ensure!(!waited, Kept, "node {server} cannot read record {from} of {group}");
            world.run_until(world.now() + ms(20))?;
            if let Some(page) = world.pages.pop() {
                break page.content;
            }
        };
        match content {
            Content::Records(records) => {
                world.coverage.add("run: records read back at the end", records.len() as u64);
                for record in records {
                    let same = world.ledger.agrees(group, from, &record);
                    ensure!(same, Kept, "node {server} has another record {from} of {group}");
                    from += 1;
                }
            }
            Content::Expired(first) => {
                let due = first > from
                    && world.ledger.may_have_expired(group, first - 1, world.latest_ms());
                ensure!(due, Retained, "node {server} has dropped {group} up to record {first}");
                world.coverage.add("run: records found expired at the end", first - from);
                from = first;
            }
            Content::Unavailable | Content::NotInMemory => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod full_disks;
#[cfg(test)]
mod scenes;

#[cfg(test)]
mod tests {
    use hawser_client::{Event, GroupEvent, Intent};
    use hawser_cluster::NodeId;
    use hawser_protocol::wire::Policy;
    use hawser_relay::Layout;

    use super::*;
    use crate::users::request_change;
    use crate::world::End;

    #[test]
    fn a_slow_clock_is_outvoted_even_when_only_two_nodes_are_left() {
        let mut dice = Dice::new(1);
        let shape = Shape { nodes: 3, skew_ms: 0, ..Shape::draw(&mut dice, Variant::default()) };
        let mut world = World::new(shape, dice);
        world.run_until(world.now() + ms(3000)).unwrap();
        world.servers[0].clock_ms = -4000 * DAY_MS as i64;
        world.stop(2, End::PowerCut);
        world.run_until(world.now() + ms(20_000)).unwrap();

        let asked_ms = world.true_ms();
        world
            .with_device(0, |it, now_ms| it.device.create_group("", Policy::open(), now_ms))
            .unwrap();
        world.run_until(world.now() + ms(5000)).unwrap();
        let logged_ms = world.phones[0].diary.events.iter().find_map(|(_, event)| match event {
            Event::Group(_, GroupEvent::Entered(entered)) => Some(entered.time_ms),
            _ => None,
        });
        assert!(logged_ms > Some(asked_ms - 1000), "{logged_ms:?} is long before {asked_ms}");
    }

    #[test]
    fn a_phone_that_crashes_before_its_first_save_is_judged_under_its_new_id() {
        let mut dice = Dice::new(1);
        let shape = Shape { nodes: 3, ..Shape::draw(&mut dice, Variant::default()) };
        let mut world = World::new(shape, dice);
        let mut operator = Operator::new(&world);
        let lost = world.phones[1].device.id();
        world.crash_phone(1);
        let newcomer = world.phones[1].device.id();
        assert_ne!(newcomer, lost);
        world.run_until(world.now() + ms(15_000)).unwrap();

        let group = Users::new(&mut world).found(&mut world, 0, Policy::open());
        request_change(&mut world, 0, group, Intent::Add(vec![newcomer]));
        drain(&mut world, &mut operator).unwrap();
        assert!(world.phones[1].diary.epoch_in(group) > 0, "it was never added");
    }

    #[test]
    fn the_drain_outlasts_a_pause_and_a_disk_failure_that_is_reported_late() {
        let mut dice = Dice::new(1);
        let shape = Shape { nodes: 3, ..Shape::draw(&mut dice, Variant::default()) };
        let mut world = World::new(shape, dice);
        let mut operator = Operator::new(&world);
        world.run_until(world.now() + ms(3000)).unwrap();
        let disk = world.log_disk(1);
        (disk.broken, disk.latency) = (true, ms(200));
        world
            .with_device(0, |it, now_ms| it.device.create_group("", Policy::open(), now_ms))
            .unwrap();
        while !world.is_any_about_to_fail() {
            world.run_until(world.now() + ms(1)).unwrap();
        }
        let thaws = world.now() + ms(30_000);
        world.freeze(1, ms(30_000));
        let disk = world.log_disk(1);
        (disk.broken, disk.latency) = (false, ms(1));

        drain(&mut world, &mut operator).unwrap();
        assert!(world.now() > thaws, "the drain ended while a node was paused");
        assert_eq!(world.coverage.hits("recovery: a node with a broken disk takes itself out"), 1);
        let group = world.ledger.groups()[0];
        read_back(&mut world, 1, group).unwrap();
    }

    #[test]
    fn a_node_that_is_behind_leaves_no_confirmed_device_out_of_a_lookup() {
        for seed in 0..12 {
            let mut dice = Dice::new(seed);
            let layout = Layout { regions: 3, shards_per_region: 1 };
            let drawn = Shape::draw(&mut dice, Variant::default());
            let mut world =
                World::new(Shape { nodes: 3, spares: 0, phones: 3, layout, ..drawn }, dice);
            // Phones 0 and 1 are one person's, and phone 2 is on node 2.
            world.set_online(1, false);
            world.run_until(world.now() + ms(60_000)).unwrap();
            for other in [0, 1].map(NodeId) {
                world.hardware.cut(other, NodeId(2));
            }
            world.set_online(1, true);
            while world.phones[1].diary.events.is_empty() {
                world.run_until(world.now() + ms(10)).unwrap();
            }
            assert!(matches!(world.phones[1].diary.events[0].1, Event::Connected { .. }));

            world.with_device(2, |it, now_ms| it.device.lookup("person0", false, now_ms));
            world.run_until(world.now() + ms(20_000)).unwrap();
            let found = world.phones[2].diary.events.iter().find_map(|(_, event)| match event {
                Event::Found { result: Ok(listing), .. } => Some(listing.devices.len()),
                _ => None,
            });
            assert_eq!(found, Some(2), "seed {seed}");
        }
    }
}
