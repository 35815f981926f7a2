//! Requests that are made while a link is dead, and the device does not know it yet.

use hawser_protocol::wire::{notice, request};

use super::{add, come_back, is_done, is_in, remove, scene};

/// Bug VB7.
#[test]
fn a_message_that_waits_for_a_removal_fails_if_its_target_has_gone_and_come_back() {
    for is_added_again in [false, true] {
        let (mut world, group) = scene();
        world.tamper = Box::new(|phone, notice| if phone == 1 { vec![] } else { vec![notice] });
        world.intercept =
            Box::new(|it| matches!(it.kind, Some(request::Kind::Ask(_))).then(Vec::new));
        let id = world.request_change(1, group, remove("p3"));
        world.send(1, group, "secret");
        world.run(100);
        world.go_offline(1);
        world.intercept = Box::new(|_| None);
        world.grant(0, group, remove("p3"));
        if is_added_again {
            world.grant(0, group, add("p3"));
        }
        world.tamper = Box::new(|_, notice| vec![notice]);
        let outcome = come_back(&mut world, group, id);
        let readers = [2, 3].map(|it| world.phones[it].heard(group).contains(&"secret".into()));
        assert_eq!((readers, is_done(&outcome)), ([!is_added_again, false], !is_added_again));
    }
}

/// Bug VB6. The dial that was under way at the asking is answered eight seconds later.
#[test]
fn an_addition_undoes_no_removal_that_is_made_while_its_dial_is_unanswered() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.transfer_ms = |it| if let Some(notice::Kind::Challenge(_)) = it.kind { 8000 } else { 0 };
    world.go_online(1);
    let id = world.request_change(1, group, add("p4"));
    for intent in [add("p4"), remove("p4")] {
        world.run(2000);
        world.request_change(0, group, intent);
    }
    world.run(2000);
    assert!(world.phones[1].device.relay().is_none() && !is_in(&world, group, 4));
    world.run(3000);
    world.transfer_ms = |_| 0;
    assert!(!is_done(&come_back(&mut world, group, id)) && !is_in(&world, group, 4));
}
