//! Running processes that are put back with their memory. Bugs N44 and FE1.

use super::*;

#[derive(Clone, Copy, Debug)]
struct Case {
    seed: u64,
    nodes: u16,
    is_leader: bool,
    /// Whether its monotonic clock goes on from the snapshot. Otherwise it leaps to the present.
    has_clock_stood: bool,
    absence: Absence,
    /// For how long the original runs after the snapshot. The copy is resumed after 5 s.
    runs_on: Duration,
    /// Whether the absent nodes still take frames on the connections that it had.
    keeps_connections: bool,
    /// What happens once it has taken a proposal, and before it hears from any peer.
    meanwhile: fn(&mut World),
}

/// Why the largest minority hears nothing of the original after the snapshot.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    /// It does hear, and the copy reaches every node.
    None,
    CutOff,
    Killed,
}

fn cases(nodes: u16, is_leader: bool, absences: &[Absence]) -> impl Iterator<Item = Case> {
    let pairs = absences.iter().flat_map(|it| [(*it, false), (*it, true)]);
    pairs.zip(0..).map(move |((absence, has_clock_stood), seed)| Case {
        seed,
        nodes,
        is_leader,
        has_clock_stood,
        absence,
        runs_on: if nodes < 5 { ms(300) } else { secs(4) },
        keeps_connections: false,
        meanwhile: |_| {},
    })
}

fn propose(world: &mut World, id: NodeId, unique: u64) {
    let process = world.processes.get_mut(&id).unwrap();
    process.replicas[0].propose(&mut process.cluster, ShardId(0), unique, 0);
    world.react(id);
}

/// The copy is at first alone with the absent nodes.
fn put_back(case: Case) {
    println!("{case:?}");
    let mut twins = World::twins(case.seed, case.nodes, 1);
    let (all, id) = (ids(0..case.nodes), NodeId(u16::from(!case.is_leader)));
    let mut side = ids(case.nodes / 2 + 1..case.nodes);
    for world in &mut twins {
        match case.absence {
            Absence::None => {}
            Absence::CutOff => world.partition(&side, true, true),
            Absence::Killed => side.iter().for_each(|it| world.kill(*it)),
        }
        // The disk's jobs are not copied, so none may be in flight.
        world.load = None;
        world.run(ms(400));
        while world.cluster(NodeId(0)).uncommitted_bytes(ShardId(0)) > 0 {
            world.run(ms(100));
        }
        assert_eq!(world.leader(0), Some(NodeId(0)));
    }
    let [mut world, mut snapshot] = twins;
    assert_eq!(world.hardware.digest(), snapshot.hardware.digest());
    let saved = world.histories[0].len();
    world.load = Some(ms(20));
    world.run(case.runs_on);
    assert!(world.histories[0].len() > saved);
    world.cut_power(id);
    world.run(secs(5) - case.runs_on);

    world.hardware.disk(id).restore(snapshot.hardware.disk(id).backup());
    all.iter().for_each(|it| world.start(*it));
    world.processes.extend(snapshot.processes.remove_entry(&id));
    world.hardware.leap_clock(id, if case.has_clock_stood { -5000 } else { 0 });
    side.push(id);
    world.hardware.heal();
    world.partition(
        if case.keeps_connections { &side } else { &side[side.len() - 1..] },
        true,
        true,
    );
    // It takes a proposal before it finds that its peers have long closed their connections.
    let now = world.hardware.clock(id);
    world.cluster(id).handle_timeout(now);
    world.react(id);
    propose(&mut world, id, u64::MAX);
    for peer in &all {
        world.cluster(id).handle_link(now, *peer, Lane::Log, LinkState::Down);
    }
    (case.meanwhile)(&mut world);
    world.hardware.heal();
    if case.absence != Absence::None {
        world.partition(&side, true, true);
    }
    world.run(secs(8));
    world.hardware.heal();
    world.run(secs(5));
    world.start(id);
    world.drain(&all, secs(20));
}

#[test]
fn an_even_list_outlasts_a_follower_that_is_put_back_with_its_memory() {
    let each = |nodes| cases(nodes, false, &[Absence::CutOff, Absence::Killed]);
    [4, 6, 40].into_iter().flat_map(each).for_each(put_back);
}

#[test]
fn an_even_list_outlasts_a_leader_that_is_put_back_with_its_memory() {
    let each = |nodes| cases(nodes, true, &[Absence::CutOff, Absence::Killed]);
    [4, 6, 40].into_iter().flat_map(each).for_each(put_back);
}

#[test]
fn a_leader_that_is_put_back_keeps_nothing_that_it_logged_before_it_was_found_out() {
    [3, 5].into_iter().flat_map(|nodes| cases(nodes, true, &[Absence::None])).for_each(put_back);
}

#[test]
fn an_even_list_outlasts_a_leader_that_is_put_back_before_its_connections_have_closed() {
    let case = cases(6, true, &[Absence::CutOff]).find(|it| it.has_clock_stood).unwrap();
    (0..6).for_each(|seed| put_back(Case { seed, keeps_connections: true, ..case }));
}

/// The leader's clock shows no leap, and it is alone until `meanwhile` has ended.
fn put_back_alone(meanwhile: fn(&mut World)) {
    let all = [4, 6].into_iter().flat_map(|nodes| cases(nodes, true, &[Absence::None]));
    all.filter(|it| it.has_clock_stood).for_each(|case| put_back(Case { meanwhile, ..case }));
}

#[test]
fn an_even_list_outlasts_a_leader_that_is_put_back_and_killed_before_it_is_found_out() {
    put_back_alone(|world| {
        world.run(ms(100));
        world.kill(NodeId(0));
        world.start(NodeId(0));
    });
}

/// Its peers reboot in turn, so that none remembers the original, and it then follows one of them.
#[test]
fn an_even_list_outlasts_a_leader_that_is_put_back_and_follows_a_restarted_successor() {
    let meanwhile = |world: &mut World| {
        world.snapshots = 0.0;
        for id in ids(1..6) {
            world.stop(id);
            world.start(id);
            world.drain(&ids(1..6), secs(20));
        }
    };
    let case = cases(6, true, &[Absence::None]).find(|it| it.has_clock_stood).unwrap();
    put_back(Case { meanwhile, ..case });
}

/// The original takes one proposal, and runs for so long. Its neighbours are then cut off, and every
/// other peer restarts with its votes, so none has seen the frames that the copy repeats.
fn put_back_with_no_sign(nodes: u16, runs_on: Duration) {
    println!("{nodes} nodes, {runs_on:?}");
    let (mut twins, id) = (World::twins(runs_on.as_millis() as u64, nodes, 1), NodeId(0));
    for world in &mut twins {
        (world.load, world.snapshots) = (None, 0.0);
        world.run(ms(400));
        assert_eq!(world.leader(0), Some(id));
    }
    let [mut world, mut snapshot] = twins;
    propose(&mut world, id, u64::MAX - 1);
    world.run(runs_on);
    world.cut_power(id);
    let (near, far): (Vec<_>, Vec<_>) = ids(1..nodes).into_iter().partition(|it| it.0 % 3 == 0);
    world.partition(&near, true, true);
    far.iter().for_each(|it| world.kill(*it));

    world.hardware.disk(id).restore(snapshot.hardware.disk(id).backup());
    ids(0..nodes).into_iter().for_each(|it| world.start(it));
    world.processes.extend(snapshot.processes.remove_entry(&id));
    propose(&mut world, id, u64::MAX);
    world.run(secs(2));
    world.hardware.heal();
    world.load = Some(ms(20));
    world.run(secs(3));
    world.start(id);
    world.drain(&ids(0..nodes), secs(20));
}

#[test]
fn an_even_list_outlasts_a_leader_that_is_put_back_with_no_sign_showing() {
    for nodes in [4, 6] {
        (0..200).step_by(10).for_each(|time| put_back_with_no_sign(nodes, ms(time)));
    }
}
