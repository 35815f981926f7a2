//! Losing every disk, restoring a backup and restarting a group, while relays and phones crash.
//!
//! Each person has two phones. The first two people are admins, and the last two are removed.

use std::collections::BTreeSet;

use hawser_client::{Failure, PolicyEdit, RestartState};
use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::restart::Fact;
use hawser_protocol::wire::restore_step::Stage;
use hawser_protocol::wire::{
    BackupPage, Message, Reason, RestartPermit, RestoreStep, frozen, notice,
};
use hawser_relay::admin::BackupCursor;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::world::Image;

const NODES: usize = 3;
const PHONES: usize = 10;
/// The only phone that knows of both removals, unless the seed lets a member read them.
const REMOVER: usize = 3;

fn back_up(world: &mut World) -> Vec<BackupPage> {
    let (node, mut pages) = (world.servers[0].node().unwrap(), Vec::new());
    for shard in 0..world.shape.layout.shards() {
        let mut next = Some(BackupCursor::default());
        while let Some(from) = next {
            let page;
            (page, next) = node.backup_page(shard, from).unwrap();
            pages.push(page);
        }
    }
    pages
}

/// Lets time pass, in which a relay may be killed and a phone may crash.
fn run_with_faults(world: &mut World, time_ms: u64) {
    let server = world.dice.of([0, 1, 2]);
    let is_killed = world.dice.one_in(3)
        && world.servers.iter().all(|it| it.node().is_some_and(|it| it.is_serving()));
    let part_ms = world.dice.number() % time_ms;
    run_for(world, part_ms);
    if is_killed {
        world.stop(server, End::Killed);
    }
    let phone = world.dice.number() as usize % PHONES;
    world.crash_phone(phone);
    run_for(world, time_ms - part_ms);
    start(world, server);
}

/// Starts a relay that has the file `await-restore`.
fn start(world: &mut World, server: usize) {
    world.start(server);
    world.with_node(server, |node| node.await_restore());
}

/// Takes these steps as `hawser admin restore` does, and repeats each until it is saved.
fn restore(world: &mut World, steps: &[RestoreStep]) {
    for step in steps {
        let (encoded, mut is_saved) = (step.encode_to_vec().into(), false);
        for tries in 0.. {
            for server in 0..NODES {
                world.with_node(server, |node| {
                    is_saved |= node.restore_step((step, &encoded), true) == Ok(true);
                });
            }
            if is_saved {
                break;
            }
            assert!(tries < 200, "{:?} is never saved", step.stage());
            run_with_faults(world, 300);
        }
    }
}

fn steps(world: &World, pages: Vec<BackupPage>) -> Vec<RestoreStep> {
    let step = |shard, stage: Stage| RestoreStep {
        backup: "backup".into(),
        shard,
        stage: stage.into(),
        ..RestoreStep::default()
    };
    let all = |stage| (0..world.shape.layout.shards()).map(move |it| step(it.into(), stage));
    let pages = (0..).zip(pages).map(|(number, page): (_, BackupPage)| {
        let step = step(page.shard, Stage::Page);
        RestoreStep { number, page: Some(page), ..step }
    });
    all(Stage::Begin).chain(pages).chain(all(Stage::Finish)).collect()
}

fn remove(world: &mut World, group: GroupId, person: &str) {
    request_change(world, REMOVER, group, Intent::RemovePeople(vec![person.into()]));
    run_for(world, 5000);
}

fn restart(world: &mut World, phone: usize, group: GroupId) -> bool {
    let asked = world.with_device(phone, |it, now_ms| it.device.restart_group(group, now_ms));
    run_for(world, 100);
    asked.is_ok()
}

fn state(world: &World, phone: usize, group: GroupId) -> Option<RestartState> {
    world.phones[phone].device.group(group).unwrap().restart()
}

/// A group that has lost one person before the backup and one after, unknown to the `stale` phones.
/// The cluster has been restored, and every phone but those that are `away` is online.
fn restored(
    seed: u64,
    stale: &[usize],
    away: &[usize],
    is_removed_admin: bool,
) -> (World, GroupId) {
    let layout = hawser_relay::Layout { regions: 1, shards_per_region: 3 };
    let mut world = started(Shape { layout, ..shape(NODES, PHONES) }, seed);
    let group = found(&mut world, Who::Admins, &[]);
    let promote = ["person1", "person3", "person4"].map(String::from);
    let promote = promote[..if is_removed_admin { 3 } else { 1 }].into();
    let edit = PolicyEdit { promote, ..PolicyEdit::default() };
    request_change(&mut world, 0, group, Intent::EditPolicy(edit));
    assert!(say(&mut world, 4, group, "before", 5000));
    stale.iter().for_each(|phone| world.set_online(*phone, false));
    remove(&mut world, group, "person3");
    let pages = back_up(&mut world);
    remove(&mut world, group, "person4");
    away.iter().for_each(|phone| world.set_online(*phone, false));

    world.ledger.is_lost = true;
    (0..NODES).for_each(|server| world.restore(server, Image::default()));
    (0..NODES).for_each(|server| start(&mut world, server));
    stale.iter().for_each(|phone| world.set_online(*phone, true));
    run_for(&mut world, 10_000);
    // The first attempt is interrupted.
    let steps = steps(&world, pages);
    let cut = world.dice.number() as usize % steps.len();
    restore(&mut world, &steps[..cut]);
    run_for(&mut world, 5000);
    assert!(world.phones.iter().all(|it| it.device.relay().is_none()));
    restore(&mut world, &steps);
    run_for(&mut world, 120_000);
    (world, group)
}

fn people(world: &World, phone: usize, group: GroupId) -> Vec<String> {
    BTreeSet::from_iter(world.phones[phone].device.group(group).unwrap().roll())
        .into_iter()
        .collect()
}

#[test]
fn stale_admins_who_restart_at_once_get_one_group_with_nobody_who_was_removed() {
    for seed in 0..12 {
        let stale =
            [&[0, 1, 2, 4, 5, 6, 7, 8, 9][..], &[0, 2, 6, 8], &[0, 1, 2, 9]][seed as usize % 3];
        let (mut world, old) = restored(seed, stale, &[REMOVER], seed % 2 == 1);
        let world = &mut world;
        assert!(!say(world, 5, old, "held", 1000));
        restart(world, 4, old);
        run_for(world, 10_000);
        assert!(
            matches!(state(world, 4, old), Some(RestartState::Refused(_))),
            "only an admin may"
        );
        // Those who were removed try too, if they take themselves for admins.
        for phone in [6, 8] {
            restart(world, phone, old);
        }
        assert!([0, 2].iter().all(|phone| restart(world, *phone, old)));
        (0..10).for_each(|_| run_with_faults(world, 2000));
        assert_eq!(world.ledger.groups(), [old], "seed {seed}: the remover has yet to connect");

        world.set_online(REMOVER, true);
        (0..30).for_each(|_| run_with_faults(world, 300));
        run_for(world, 120_000);
        let new = state(world, 0, old).and_then(|it| it.successor());
        let new = new.unwrap_or_else(|| panic!("seed {seed}: {:?}", state(world, 0, old)));
        assert_eq!(world.ledger.groups().len(), 2, "seed {seed}");
        assert!(say(world, 1, new, "after", 10_000));
        for phone in 0..6 {
            assert_eq!(state(world, phone, old).and_then(|it| it.successor()), Some(new));
            assert_eq!(people(world, phone, new), ["person0", "person1", "person2"]);
            let view = world.phones[phone].device.group(new).unwrap();
            assert_eq!((view.member_count(), view.admins().len()), (6, 2), "seed {seed}");
            assert_eq!(view.name(), world.phones[phone].device.group(old).unwrap().name());
            assert!(view.request().is_none());
            assert_eq!(read(world, phone).contains(&"after".into()), phone != 1);
        }
        // One who was left out asks again on each connection, and is then at rest.
        [false, true].into_iter().for_each(|is_online| world.set_online(8, is_online));
        run_for(world, 30_000);
        assert!(world.phones[8].device.is_group_settled(old), "seed {seed}");
        for device in ids(world, 6..PHONES) {
            assert!(
                !world.ledger.has_seat(new, device) && !world.ledger.has_lost_seat(new, device)
            );
        }
        // It is the first that this phone has queued there.
        let is_told = |it: &GroupEvent| matches!(it, GroupEvent::Failed { id: 1, failure: Failure::Refused(why) } if why.reason == Reason::RolledBack);
        assert!(seen(world, 5).any(is_told), "seed {seed}");
    }
}

/// The remover is revoked before it connects, so only a member who comes late knows of the second removal.
#[test]
fn a_member_who_knows_better_sends_nothing_to_somebody_whom_a_restart_has_brought_back() {
    let (mut world, old) = restored(1, &[0, 1, 2, 5, 6, 7, 8, 9], &[REMOVER, 4], false);
    let world = &mut world;
    let lost = world.phones[REMOVER].device.id();
    world.with_device(2, |it, now_ms| it.device.revoke(lost, now_ms));
    run_for(world, 5000);
    assert!(restart(world, 0, old));
    run_for(world, 20_000);
    let number = world.phones[0].device.group(old).unwrap().restart_plan().unwrap().number;
    world.with_device(0, |it, now_ms| it.device.confirm(old, number, now_ms)).unwrap();
    run_for(world, 20_000);
    let new = state(world, 0, old).and_then(|it| it.successor()).unwrap();
    assert_eq!(people(world, 0, new), ["person0", "person1", "person2", "person4"]);
    world.set_online(4, true);
    run_for(world, 20_000);
    let warning = world.phones[4].device.group(new).unwrap().restart_warning();
    assert!(warning.unwrap().starts_with("person4 was no longer in this group"));
    assert!(!say(world, 4, new, "secret", 60_000));
    assert!((0..PHONES).all(|phone| !read(world, phone).contains(&"secret".into())));
}

/// Bug BR2. The altered app writes its own permit.
#[test]
fn a_removed_admin_cannot_pass_off_her_own_group_to_those_who_missed_her_removal() {
    let (mut world, old) = restored(1, &[0, 1, 2, 4, 5, 6, 7, 8, 9], &[REMOVER], true);
    let (world, mut rng) = (&mut world, ChaCha8Rng::from_seed([0; 32]));
    let successor = old.successor(world.phones[8].device.account(), 0, &mut rng);
    let facts = ids(world, 0..PHONES).into_iter().map(|it| Fact::Seat(it).code()).collect();
    let permit = RestartPermit { successor, facts, going: Vec::new() };
    world.phones[8].tamper = Some(Box::new(move |notice| {
        if let notice::Kind::Frozen(it) = notice {
            it.state = Some(frozen::State::Permit(permit.clone()));
        }
    }));
    assert!(restart(world, 8, old));
    run_for(world, 20_000);
    assert!(world.phones[4].device.group(successor).is_some());
    let taken = state(world, 4, old).and_then(|it| it.successor());
    assert_eq!(taken, None, "it was taken for the successor");
}
