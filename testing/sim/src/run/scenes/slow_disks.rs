//! Scenes in which the archive's disks are slow, or hang.

use super::*;

#[test]
fn a_leader_whose_archive_has_hung_gives_way() {
    let is_saved_if_hung = |leader_hangs: bool| {
        let archive = hawser_archive::Config { seal_bytes: 4096, ..Default::default() };
        let world = &mut started(Shape { archive, backlog_bytes: 4 * 4096, ..shape(3, 2) }, 0);
        let group = found(world, Who::Anyone, &[]);
        let leader = world.servers[0].cluster().unwrap().leader(ShardId(0)).unwrap();
        let server = (usize::from(leader.0) + usize::from(!leader_hangs)) % 3;
        world.servers[server].archive_time = ms(3_600_000);
        (0..40).for_each(|_| _ = say(world, 0, group, &"x".repeat(4096), 500));
        say(world, 0, group, "hello", 300_000)
    };
    assert!(is_saved_if_hung(false), "a follower's archive holds nothing up");
    assert!(is_saved_if_hung(true), "no message has been taken for five minutes");
}

#[test]
fn a_node_whose_archive_has_hung_serves_history_from_the_other_nodes() {
    for server in 0..5 {
        let (recent_bytes, keeper_bytes, seal_bytes) = (0, 0, 4096);
        let archive =
            hawser_archive::Config { recent_bytes, keeper_bytes, seal_bytes, ..Default::default() };
        let world = &mut started(Shape { archive, ..shape(5, 2) }, 0);
        let group = found(world, Who::Anyone, &[]);
        world.set_online(1, false);
        (0..20).for_each(|_| assert!(say(world, 0, group, &"x".repeat(4096), 2000)));
        run_for(world, 10_000);
        world.servers[server].archive_time = ms(3_600_000);
        world.set_online(1, true);
        run_for(world, 60_000);
        assert_eq!(read(world, 1).len(), 20, "node {server} hangs");
    }
}

/// Whether an addition is made within ten seconds of accepting a group that was flooded for so long.
fn is_added_after(flood_ms: u64) -> bool {
    let usual = shape(3, 2);
    let archive = hawser_archive::Config { seal_bytes: 32 << 10, recent_bytes: 0, ..usual.archive };
    let world = &mut started(Shape { archive, job_time: ms(50), ..usual }, 0);
    let attacker = world.add_attacker(1, 1);
    run_for(world, 5000);
    let found = Found {
        count: 1,
        total: 1,
        victims: 1,
        with_own: false,
        welcomed: true,
        low_ids: false,
        restricted: false,
        padding: 0,
    };
    let post = Post { count: 1, bytes: 75_000, kind: 2, ..Post::default() };
    let tactics = [Action::Found(found), Action::Post(post)];
    let tactics = tactics.map(|it| Tactic::new(Trigger::Every(50), Actors::First, it));
    world.start_attack(attacker, tactics.into(), RATE);
    run_for(world, flood_ms);
    world.stop_attacks();
    run_for(world, 5000);

    let group = world.ledger.groups()[0];
    let phone = (0..2).find(|it| world.phones[*it].device.group(group).is_some()).unwrap();
    world.with_device(phone, |it, now_ms| it.device.accept(group, now_ms)).unwrap();
    request_change(world, phone, group, Intent::Add(ids(world, 1 - phone..2 - phone)));
    run_for(world, 10_000);
    world.phones[1 - phone].device.group(group).is_some()
}

#[test]
fn an_addition_just_after_accepting_a_flooded_request_is_made_within_ten_seconds() {
    assert!(is_added_after(1000));
    assert!(is_added_after(60_000));
}

/// Bug N148. A device reads all of a backlog before it commits.
#[test]
#[should_panic(expected = "the addition is still waiting")]
fn an_addition_after_a_far_longer_flood_is_made_within_ten_seconds() {
    assert!(is_added_after(600_000), "the addition is still waiting");
}
