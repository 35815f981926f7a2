//! The relay judges a commit at one time and members at another, and they must agree.

use hawser_device::{GroupEvent, Intent};
use hawser_mls::{CommitRequest, KeyPackageSecrets, Lifetime, Proposal};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::Commit;
use hawser_protocol::{Identity, Trust};
use hawser_sequencer::{Now, Origin};

use crate::world::{DAY_MS, World};

#[test]
fn a_commit_that_the_relay_takes_as_its_clock_steps_back_is_valid_at_its_records_time() {
    // In the control the clock stands still while the commit is validated.
    for step_ms in [0, 2] {
        let (mut world, group) = World::with_group(3);
        let spare = world.enrol_sibling(2);
        world.run(60_000);
        // The spare device is Mallory's own, so she may add it whatever the policy says.
        if world.view(2, group).member(world.id(spare)).is_some() {
            world.grant(2, group, Intent::Remove(vec![world.id(spare)]));
        }
        [2, spare].into_iter().for_each(|phone| world.go_offline(phone));
        world.run(60_000);
        let second_ms = world.now_ms.next_multiple_of(1000) + 1000;
        world.run(second_ms - step_ms - world.now_ms);

        // Its key package becomes valid on the second at which her commit arrives.
        let (now, trust) = (unix_time(second_ms), Trust::from(&world.federation));
        let identity = Identity::enrol(&world.invitations[spare], world.key(spare)).unwrap();
        let lifetime = Lifetime::starting(now, 3600);
        let package = KeyPackageSecrets::generate(&identity.mls(), lifetime, &mut world.rng);
        let proposals = vec![Proposal::Add(package.key_package().clone())];
        let keys = world.view(2, group).keys().unwrap().clone();
        let request = CommitRequest { proposals, ..CommitRequest::default() };
        let built = keys.commit(request, now, &trust, &mut world.rng).unwrap();
        let commit = Commit {
            group,
            epoch: keys.epoch().0,
            commit: built.commit.into(),
            welcome: built.welcome.unwrap().into(),
            group_info: built.group_info.into(),
            ..Commit::default()
        };
        let origin = Origin { node: 0, session: 999, device: world.id(2), near: true };
        let (commit, host) = (commit.signed(&world.key(2)), &mut world.relay.host);
        host.sequencer.handle_request(
            Now { wall_ms: second_ms, ..host.now },
            origin,
            commit.into(),
        );
        world.run(10_000);

        let removal = world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
        world.send(1, group, "is anybody there?");
        world.run(3_600_000);
        world.relay.fail_over();
        world.run(3_600_000);
        let alarm = |it: &&GroupEvent| matches!(it, GroupEvent::Alarm { .. });
        let phone = &world.phones[0];
        assert_eq!(
            (phone.heard(group), phone.outcome(group, removal).is_some()),
            (vec!["is anybody there?".to_owned()], true),
            "after a step of {step_ms} ms: {:?}",
            phone.events(group).find(alarm)
        );
    }
}

#[test]
fn a_device_that_slept_on_its_ready_raises_no_alarm_at_an_expiry_and_commits_it() {
    use hawser_protocol::wire::{notice::Kind, record::Body};
    const DAYS: u64 = 12;
    let (mut world, group) = World::with_group(1);
    world.term_ms = 8 * DAY_MS;
    let brief = world.enrol("brief");
    world.settle();
    world.grant(0, group, Intent::Add(vec![world.id(brief)]));
    [0, brief].into_iter().for_each(|phone| world.go_offline(phone));
    world.skip_days(DAYS);
    // The Ready is from before the sleep, and the first Turn overtakes the departure.
    let (cursor, mut departure) = (world.view(0, group).cursor(), None);
    world.tamper = Box::new(move |_, mut notice| {
        match &mut notice.kind {
            Some(Kind::Ready(ready)) => ready.time_ms -= DAYS * DAY_MS,
            Some(Kind::Head(head)) => head.next = cursor,
            Some(Kind::Record(it)) if matches!(it.body, Some(Body::Departure(_))) => {
                departure = Some(notice);
                return Vec::new();
            }
            Some(Kind::Pong(_)) => return [notice].into_iter().chain(departure.take()).collect(),
            _ => {}
        }
        vec![notice]
    });
    world.go_online(0);
    world.send(0, group, "after the expiry");
    world.run(120_000);
    let alarm = world.phones[0].events(group).find(|it| matches!(it, GroupEvent::Alarm { .. }));
    assert_eq!(alarm, None);
    assert_eq!(world.view(0, group).member_count(), 1);
}

/// Bug YC6.
#[test]
fn a_leap_of_a_connected_devices_clock_erases_no_key_package_that_the_relays_hand_out() {
    let (mut world, group) = World::with_group(1);
    let cleo = world.enrol("cleo");
    world.settle();
    world.phones[cleo].ahead_ms = 100 * crate::world::DAY_MS;
    world.run(5000);
    let skew_ms =
        world.phones[cleo].device.clock_skew_ms(world.now_ms + world.phones[cleo].ahead_ms);
    world.go_offline(cleo);
    world.phones[cleo].ahead_ms = 0;
    world.crash(cleo);
    world.grant(0, group, Intent::AddPeople(vec!["cleo".into()]));
    world.send(0, group, "first");
    world.settle();
    world.go_offline(0);
    world.go_online(cleo);
    world.run(20_000);
    assert_eq!(world.phones[cleo].heard(group), ["first"]);
    assert!(skew_ms.is_some(), "it has not asked for the time again");
}
