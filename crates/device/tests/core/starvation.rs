//! Real devices keep talking while another member commits as fast as it can.

use hawser_device::Intent;
use hawser_mls::{Group, NO_PROPOSALS};
use hawser_protocol::Trust;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Commit, Policy, Who};
use hawser_sequencer::Origin;

use crate::world::{World, account};

/// A member that is no admin sends valid external commits, and repeats each until it is taken.
#[test]
fn a_stream_of_rejoins_does_not_starve_senders() {
    for period_ms in [100, 30] {
        let mut world = World::new(1);
        world.config.region = 1;
        let admins = Who::Admins.into();
        let policy =
            Policy { add: admins, remove: admins, admins: vec![account("p0")], ..Policy::open() };
        let group = world.form_group(6, policy);
        let mallory = world.enrol_sibling(5);
        world.grant(5, group, Intent::Add(vec![world.id(mallory)]));
        world.run(10_000);
        let mut keys = world.view(mallory, group).keys().unwrap().clone();
        world.go_offline(mallory);
        let (trust, key) = (Trust::from(&world.federation), world.key(mallory));
        let me = world.phones[mallory].device.identity().clone();
        let origin = Origin { node: 0, session: 999, device: me.device(), near: true };

        let first_epoch = keys.epoch().0;
        for step in 0..20_000 / period_ms {
            let (now, public, info) = (unix_time(world.now_ms), keys.public(), keys.group_info());
            let rng = &mut world.rng;
            let built = Group::external_commit(public, &info, &me.mls(), &[], now, &trust, rng);
            let built = built.unwrap();
            let valid = public.validate_commit(&built.commit, NO_PROPOSALS, now, &trust).unwrap();
            let commit = Commit {
                group,
                epoch: keys.epoch().0,
                commit: built.commit.into(),
                group_info: built.group_info.into(),
                ..Commit::default()
            };
            let host = &mut world.relay.host;
            host.sequencer.handle_request(host.now, origin, commit.signed(&key).into());
            if step % (4_000 / period_ms) == 3 {
                (0..5).for_each(|phone| _ = world.send(phone, group, "hello"));
            }
            world.run(period_ms);
            let report = world.relay.host.sequencer.inspect_group(world.relay.host.now, group);
            if report.unwrap().epoch > keys.epoch().0 {
                keys = Group::join_by_commit(&valid, &built.pending, key.clone()).unwrap();
            }
            if step % (4_000 / period_ms) == 3 + 2_000 / period_ms {
                let sent = 4 * (1 + step / (4_000 / period_ms)) as usize;
                assert_eq!(world.phones[0].heard(group).len(), sent, "2 s after they were sent");
            }
        }
        assert!(keys.epoch().0 >= first_epoch + 8, "the attack stopped");
        assert_eq!(world.phones[5].heard(group).len(), 25);
    }
}

/// The leader looks for a committer ever more rarely, and a command connects for only a moment.
#[test]
fn a_member_that_connects_briefly_commits_a_leave_that_nobody_was_there_for() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    let intent = world.request_change(1, group, Intent::Leave);
    world.run(630_000);
    assert_eq!(world.phones[1].outcome(group, intent), None);
    world.go_online(0);
    world.run(1000);
    world.go_offline(0);
    world.run(1000);
    assert!(world.phones[1].outcome(group, intent).is_some(), "the leave is still waiting");
}

/// Bug HC6. Removals come faster than anybody can commit them, so each commit finds more in the log.
#[test]
fn a_stream_of_removals_does_not_starve_a_group_whose_phones_are_all_slow() {
    for lag_ms in [1500, 2500, 4000] {
        let mut world = World::new(1);
        let group = world.form_group(80, Policy::open());
        (20..80).for_each(|phone| world.go_offline(phone));
        world.lag_ms = lag_ms;
        let mut backlog = 0;
        for second in 0..60 {
            world.request_change(
                6 + second % 14,
                group,
                Intent::Remove(vec![world.id(20 + second)]),
            );
            world.send(1 + second % 5, group, &second.to_string());
            world.run(1000);
            backlog = backlog.max(second + 1 - world.phones[0].heard(group).len());
        }
        assert!(backlog < 35, "at {lag_ms} ms, the messages of {backlog} s were waiting");
        (20..80).for_each(|phone| world.go_online(phone));
        world.lag_ms = 0;
        world.run(60_000);
        assert_eq!(world.view(0, group).member_count(), 20);
        for (second, phone) in world.phones[20..].iter().enumerate() {
            let latest = phone.heard(group).iter().map(|it| it.parse::<usize>().unwrap()).max();
            assert!(latest <= Some(second + 2), "the removal of second {second} let in {latest:?}");
        }
    }
}
