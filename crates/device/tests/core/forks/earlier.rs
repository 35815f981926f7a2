//! What a device makes of the lists that it was shown before an account's first revocation.

use hawser_device::{Intent, RelayMisbehaviour};
use hawser_protocol::wire::Policy;

use super::{
    ANA, AWARE, Rewind, STOLEN, add_ana, after_revocation, back_up, lies, reconnect, revoke,
    revoke_as_operator,
};
use crate::attestations::fix_truth;
use crate::world::World;

/// Phone 0 is shown a list in which the stolen phone has linked another. Then it is
/// shown the true list, which lacks that phone and has the account's first revocation.
#[test]
fn a_phone_that_only_a_list_with_no_revocation_has_shown_is_not_written_to_after_the_true_list() {
    for is_by_operator in [false, true] {
        let mut world = World::new(1);
        let group = world.form_group(3, Policy::default());
        world.enrol("ana");
        world.settle();
        world.enrol_sibling(ANA);
        world.run(10_000);
        [ANA, STOLEN].into_iter().for_each(|phone| world.go_offline(phone));
        let invitation = world.phones[STOLEN].device.sponsor(600_000, world.now_ms);
        let recover = back_up(&mut world);
        let impostor = world.unbox(invitation);
        reconnect(&mut world, impostor);
        world.phones[AWARE].device.lookup("ana", false, world.now_ms);
        world.run(5000);
        world.go_offline(impostor);
        let capture = back_up(&mut world);

        recover(&mut world);
        let stolen = world.id(STOLEN);
        reconnect(&mut world, ANA);
        match is_by_operator {
            true => revoke_as_operator(&mut world, stolen),
            false => revoke(&mut world, ANA, STOLEN),
        }
        world.go_offline(ANA);
        world.phones[AWARE].device.lookup("ana", false, world.now_ms);
        world.run(5000);
        world.crash(AWARE);

        capture(&mut world);
        reconnect(&mut world, impostor);
        revoke(&mut world, impostor, STOLEN);
        world.grant(1, group, add_ana());
        let device = world.id(impostor);
        assert!(world.view(1, group).member(device).is_some());
        world.send(AWARE, group, "for Ana only");
        world.run(10_000);
        assert_eq!(world.phones[impostor].heard(group), [""; 0], "{is_by_operator}");
        assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::UnlistedMember { device }]);
    }
}

/// The relay shows Ana's second enrolment and its revocation, and leaves out her first.
#[test]
fn an_invitation_stays_used_when_the_list_with_the_first_revocation_lacks_its_phone() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.run(10_000);
    let restore = back_up(&mut world);
    world.enrol("ana");
    world.settle();
    world.go_offline(ANA);
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(5000);

    restore(&mut world);
    let second = world.enrol("ana");
    world.run(5000);
    let device = world.id(second);
    revoke_as_operator(&mut world, device);
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(5000);
    let thief = world.unbox(world.invitations[ANA].clone());
    reconnect(&mut world, thief);
    world.request_change(AWARE, group, add_ana());
    world.run(10_000);
    assert_eq!(world.view(1, group).member(world.id(thief)), None);
    assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::FalseDeviceList]);
}

/// Bug A25. Only one node signs the false list, so the device never takes it.
#[test]
fn a_device_that_was_shown_a_false_list_first_adds_no_thief_once_it_has_seen_the_true_one() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.run(10_000);
    let restore = back_up(&mut world);
    world.enrol("ana");
    world.settle();
    fix_truth(&mut world, ANA);
    world.go_offline(ANA);
    let recover = back_up(&mut world);
    restore(&mut world);
    let thief = world.unbox(world.invitations[ANA].clone());
    reconnect(&mut world, thief);
    let capture = back_up(&mut world);
    for show_next in [Box::new(recover) as Box<dyn FnOnce(&mut World)>, Box::new(capture)] {
        world.phones[AWARE].device.lookup("ana", false, world.now_ms);
        world.run(5000);
        world.go_offline(thief);
        show_next(&mut world);
    }
    reconnect(&mut world, thief);
    world.request_change(AWARE, group, add_ana());
    world.send(AWARE, group, "for Ana only");
    world.run(10_000);
    assert_eq!(world.phones[thief].heard(group), [""; 0], "the thief reads");
}

#[test]
fn a_phone_whose_enrolment_a_restore_of_the_relays_has_lost_is_added_when_it_is_back() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.enrol("ana");
    world.settle();
    let old = world.enrol_sibling(ANA);
    world.run(10_000);
    let restore = back_up(&mut world);
    let tablet = world.enrol_sibling(ANA);
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(5000);
    [ANA, tablet, old].into_iter().for_each(|phone| world.go_offline(phone));

    restore(&mut world);
    reconnect(&mut world, ANA);
    revoke(&mut world, ANA, old);
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(5000);
    reconnect(&mut world, tablet);
    world.grant(AWARE, group, add_ana());
    world.send(AWARE, group, "hello");
    world.run(10_000);
    assert_eq!([ANA, tablet].map(|it| world.phones[it].heard(group)), [["hello"]; 2]);
    assert_eq!(lies(&world, AWARE, group), []);
}

/// Phone 0 is shown a list that starts again from Ana's invitation, and then her true one, in which she has
/// revoked a phone. Another member adds the thief. Returns what the thief reads of phone 0's next message.
fn read_after_a_false_list_and_a_true_revocation(thief_revokes: bool) -> usize {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.run(10_000);
    let restore = back_up(&mut world);
    world.enrol("ana");
    world.settle();
    world.enrol_sibling(ANA);
    world.go_offline(STOLEN);
    revoke(&mut world, ANA, STOLEN);
    fix_truth(&mut world, ANA);
    world.go_offline(ANA);
    let recover = back_up(&mut world);

    restore(&mut world);
    let thief = world.unbox(world.invitations[ANA].clone());
    reconnect(&mut world, thief);
    if thief_revokes {
        let spare = world.enrol_sibling(thief);
        world.go_offline(spare);
        revoke(&mut world, thief, spare);
    }
    let capture = back_up(&mut world);
    for show_next in [Box::new(recover) as Box<dyn FnOnce(&mut World)>, Box::new(capture)] {
        world.phones[AWARE].device.lookup("ana", false, world.now_ms);
        world.run(5000);
        world.go_offline(thief);
        show_next(&mut world);
    }
    reconnect(&mut world, thief);
    // For that member alone, every node lies.
    world.attesters.captured = 9;
    world.grant(1, group, add_ana());
    world.attesters.captured = 1;
    assert!(world.view(1, group).member(world.id(thief)).is_some());
    world.send(AWARE, group, "for Ana only");
    world.run(10_000);
    world.phones[thief].heard(group).len()
}

/// Bug A25.
#[test]
fn a_true_revocation_is_believed_after_a_false_list_that_has_none() {
    assert_eq!(read_after_a_false_list_and_a_true_revocation(false), 0, "the thief reads");
}

/// Bug A25.
#[test]
fn a_true_revocation_is_believed_after_a_false_list_that_has_one_of_its_own() {
    assert_eq!(read_after_a_false_list_and_a_true_revocation(true), 0, "the thief reads");
}

/// Bug N61. A restore that lost an honest phone and its revocation of the thief's would look the same.
#[test]
#[should_panic(expected = "the owner's phone is still refused")]
fn a_revocation_by_a_phone_that_the_thief_has_linked_is_not_believed_for_good() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    let restore = back_up(&mut world);
    let other = world.phones[1].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.request_change(1, other, Intent::Add(vec![world.id(AWARE), world.id(ANA)]));
    reconnect(&mut world, STOLEN);
    fix_truth(&mut world, ANA);
    let invitation = world.phones[STOLEN].device.sponsor(60_000, world.now_ms);
    let impostor = world.unbox(invitation);
    reconnect(&mut world, impostor);
    revoke(&mut world, impostor, ANA);

    restore(&mut world);
    world.attesters.true_lists.clear();
    world.request_change(AWARE, group, Intent::Add(vec![world.id(ANA)]));
    world.run(10_000);
    assert!(
        world.view(1, group).member(world.id(ANA)).is_some(),
        "the owner's phone is still refused"
    );
}

/// The mirror image of that, with no restore: the revoker is Ana's new phone, and the captured relay
/// keeps both its enrolment and its revocation from the other nodes.
#[test]
fn a_revocation_by_a_phone_that_a_captured_relay_has_hidden_is_believed() {
    let (mut world, group) = after_revocation(Rewind::Never);
    reconnect(&mut world, ANA);
    let stolen = world.enrol_sibling(ANA);
    world.run(10_000);
    world.go_offline(stolen);
    let show_truth = back_up(&mut world);
    let other = world.phones[1].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(1, other, Intent::Add(vec![world.id(AWARE), world.id(stolen)]));
    fix_truth(&mut world, ANA);
    let invitation = world.phones[ANA].device.sponsor(60_000, world.now_ms);
    world.go_offline(ANA);
    let new = world.unbox(invitation);
    reconnect(&mut world, new);
    revoke(&mut world, new, stolen);
    world.go_offline(new);

    show_truth(&mut world);
    world.attesters.true_lists.clear();
    world.request_change(AWARE, group, Intent::Add(vec![world.id(stolen)]));
    world.run(10_000);
    assert!(world.view(1, group).member(world.id(stolen)).is_none(), "the stolen phone is added");
}
