//! What one relay once told a device does not outlast that relay.

use hawser_device::{Action, Device, Intent};
use hawser_protocol::wire::{Policy, Relay, Relays, notice::Kind};

use crate::world::{DAY_MS, World};

#[test]
fn a_device_that_was_given_a_false_list_of_relays_still_dials_the_true_ones() {
    // The control is a list that is shorter than a search's memory.
    for listed in [20, 128] {
        let mut world = World::new(1);
        world.federation.regions = ["a", "b", "c"].map(String::from).into();
        let group = world.form_group(2, Policy::open());
        let address = || "127.0.0.1:1".to_owned();
        let closed = |n| Relay { name: format!("junk{n}"), address: address(), ..Relay::default() };
        world.tell(1, Relays { relays: (0..listed).map(closed).collect() });
        world.run(20);

        // The app starts again, and each dial is refused at once, for a day at most.
        let (disk, config) = (world.phones[1].disk.clone(), world.config.clone());
        let mut device = Device::resume(disk, config, world.seed()).unwrap();
        let (mut now_ms, mut dials, mut found) = (world.now_ms, 0, false);
        device.send(group, "Is anyone there?".into(), now_ms).unwrap();
        device.poll_batch();
        device.handle_saved();
        device.go_online(now_ms);
        while !found && now_ms < world.now_ms + DAY_MS {
            while let Some(action) = device.poll_action() {
                if let Action::Dial { link, to, .. } = action {
                    dials += usize::from(!found);
                    found |= to.name.starts_with("node");
                    device.handle_closed(link, now_ms);
                }
            }
            now_ms = device.poll_timeout().unwrap().max(now_ms);
            device.handle_timeout(now_ms);
        }
        assert!(found, "after a list of {listed}, none of {dials} dials was to a true relay");
        assert!(dials <= 5, "a command would have given up before dial {dials}");
    }
}

#[test]
fn a_device_that_was_once_shown_a_false_shelf_can_still_be_added() {
    for batch in [1000, u64::MAX] {
        let (mut world, group) = World::with_group(2);
        let newcomer = world.enrol("newcomer");
        world.settle();
        world.go_offline(newcomer);
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(Kind::Ready(ready)) = &mut notice.kind {
                ready.shelf.batch = batch;
            }
            vec![notice]
        });
        world.go_online(newcomer);
        world.run(1000);
        world.go_offline(newcomer);
        world.tamper = Box::new(|_, notice| vec![notice]);

        // From here on every relay is honest, and the device connects every three weeks.
        for _ in 0..7 {
            world.skip_days(21);
            world.go_online(newcomer);
            world.run(1000);
            world.go_offline(newcomer);
        }
        world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
        world.send(0, group, "Your shift starts on Monday");
        world.settle();
        world.go_online(newcomer);
        world.run(5000);
        let heard = world.phones[newcomer].heard(group);
        assert_eq!(heard, ["Your shift starts on Monday"], "shown batch {batch}");
    }
}

#[test]
fn a_device_that_was_told_a_number_which_a_failover_undid_can_still_send() {
    // In the control, the original has no message in flight when its backup takes over.
    for in_flight in [false, true] {
        let (mut world, group) = World::with_group(3);
        let backup = world.phones[1].disk.clone();
        world.send(0, group, "this expires");
        world.settle();
        (0..2).for_each(|_| world.skip_days(20));
        world.relay.host.stalled = true;
        if in_flight {
            world.send(1, group, "never committed");
        }
        world.run(100);
        world.restore(1, backup);
        world.run(1000);
        world.relay.fail_over();
        world.settle();
        world.send(1, group, "hello again");
        world.run(3_600_000);
        let trouble = world.view(1, group).trouble();
        assert_eq!(world.phones[0].heard(group), ["hello again"], "{trouble:?}");
        let posted = world.requests.iter().rev().map(|(_, request)| request.about());
        let posted = posted.filter(|about| about.subject == hawser_protocol::wire::Subject::Post);
        assert_eq!(posted.map(|about| about.number).max(), Some(1));
    }
}

#[test]
fn a_false_time_does_not_make_a_device_erase_the_secret_of_a_welcome_that_waits() {
    for ahead_days in [0, 70, 500] {
        let (mut world, group) = World::with_group(2);
        let newcomer = world.enrol("newcomer");
        world.settle();
        world.go_offline(newcomer);
        world.grant(0, group, Intent::Add(vec![world.id(newcomer)]));
        world.send(0, group, "Your shift starts on Monday");
        world.settle();
        world.tamper = Box::new(move |_, mut notice| {
            match &mut notice.kind {
                Some(Kind::Ready(ready)) => ready.time_ms += ahead_days * DAY_MS,
                Some(Kind::Seat(_)) => return Vec::new(),
                _ => {}
            }
            vec![notice]
        });
        world.go_online(newcomer);
        world.run(5000);
        world.go_offline(newcomer);

        world.tamper = Box::new(|_, notice| vec![notice]);
        world.go_online(newcomer);
        world.run(5000);
        let heard = world.phones[newcomer].heard(group);
        assert_eq!(heard, ["Your shift starts on Monday"], "told a time {ahead_days} days ahead");
    }
}
