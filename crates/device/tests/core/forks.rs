//! A captured relay and a revoked phone, against a device that has seen the revocation.

mod earlier;

use hawser_device::{Announcement, Event, GroupEvent, Hold, Intent, Outcome, RelayMisbehaviour};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{
    Amendment, DeviceList, ListEntry, Policy, Subject, list_entry, notice, request,
};
use hawser_protocol::{Account, DeviceId, Ending, GroupId};
use hawser_sequencer::Origin;

use crate::attestations::{fix_truth, show_truth};
use crate::world::{DAY_MS, World, account};

/// Phone 0 has read of the revocation in another group, and phones 1 and 2 have not heard of it.
const AWARE: usize = 0;
const ANA: usize = 3;
const STOLEN: usize = 4;

/// The state of Ana's list to which the relay goes back.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Rewind {
    Never,
    BeforeRevocation,
    BeforeEnrolment,
}

fn revoke(world: &mut World, by: usize, target: usize) {
    let device = world.id(target);
    world.phones[by].device.revoke(device, world.now_ms);
    world.run(5000);
}

/// Returns what takes the relay back to its present state.
fn back_up(world: &mut World) -> impl FnOnce(&mut World) + use<> {
    let host = &mut world.relay.host;
    let (state, history) = (host.sequencer.snapshot(0), host.history.clone());
    move |world| {
        let host = &mut world.relay.host;
        host.sequencer.restore(host.now, 0, state);
        host.history = history;
        world.relay.fail_over();
    }
}

/// Ana has revoked a phone and gone offline. The group has three other people, and phone 0 as its admin.
fn after_revocation(rewind: Rewind) -> (World, GroupId) {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.run(10_000);
    let mut restore = back_up(&mut world);
    world.enrol("ana");
    world.settle();
    world.enrol_sibling(ANA);
    let other = world.phones[AWARE].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(AWARE, other, add_ana());
    world.run(10_000);
    world.go_offline(STOLEN);
    if rewind == Rewind::BeforeRevocation {
        restore = back_up(&mut world);
    }
    revoke(&mut world, ANA, STOLEN);
    world.go_offline(ANA);
    world.crash(AWARE);
    world.run(5000);
    if rewind != Rewind::Never {
        restore(&mut world);
    }
    (world, group)
}

/// The same once the thief has enrolled a new phone, in a list that shows no revoked device as valid.
fn with_impostor(rewind: Rewind) -> (World, GroupId, usize) {
    let (mut world, group) = after_revocation(rewind);
    let impostor = if rewind == Rewind::BeforeEnrolment {
        // Every device keeps the secret of the invitation with which its owner first enrolled.
        let invitation = world.invitations[ANA].clone();
        assert_eq!(world.phones[STOLEN].device.identity().grant_secret(), invitation.secret);
        world.unbox(invitation)
    } else {
        world.go_online(STOLEN);
        world.run(5000);
        let invitation = world.phones[STOLEN].device.sponsor(60_000, world.now_ms);
        world.unbox(invitation)
    };
    world.go_online(impostor);
    world.run(5000);
    if rewind == Rewind::BeforeRevocation {
        revoke(&mut world, impostor, STOLEN);
        world.go_offline(STOLEN);
    }
    (world, group, impostor)
}

fn add_ana() -> Intent {
    Intent::AddPeople(vec!["ana".into()])
}

fn lies(world: &World, phone: usize, group: GroupId) -> Vec<RelayMisbehaviour> {
    let misbehaviour = |event: &GroupEvent| match event {
        GroupEvent::Alarm { misbehaviour, .. } => Some(misbehaviour.clone()),
        _ => None,
    };
    world.phones[phone].events(group).filter_map(misbehaviour).collect()
}

#[test]
fn a_device_that_has_seen_a_revocation_adds_nobody_from_a_list_that_lacks_it() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    world.request_change(AWARE, group, add_ana());
    world.run(10_000);
    assert_eq!(world.view(1, group).member_count(), 3);
    assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::FalseDeviceList]);
}

#[test]
fn a_device_that_has_seen_a_revocation_adds_no_phone_that_the_thief_has_enrolled_since() {
    for rewind in [Rewind::BeforeRevocation, Rewind::BeforeEnrolment] {
        let (mut world, group, impostor) = with_impostor(rewind);
        world.request_change(AWARE, group, add_ana());
        world.run(10_000);
        assert_eq!(world.view(1, group).member(world.id(impostor)), None, "{rewind:?}");
        assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::FalseDeviceList]);
    }
}

#[test]
fn a_member_that_has_seen_a_revocation_removes_the_thiefs_new_phone_before_it_writes() {
    for rewind in [Rewind::BeforeRevocation, Rewind::BeforeEnrolment] {
        let (mut world, group, impostor) = with_impostor(rewind);
        world.grant(1, group, add_ana());
        let device = world.id(impostor);
        assert!(world.view(1, group).member(device).is_some());
        world.send(AWARE, group, "for Ana only");
        world.run(10_000);
        assert_eq!(world.phones[impostor].heard(group), [""; 0], "{rewind:?}");
        assert_eq!(world.phones[1].heard(group), ["for Ana only"]);
        assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::UnlistedMember { device }]);
    }
}

#[test]
fn a_member_that_the_list_lacks_is_not_written_to_and_not_removed_on_the_relays_word() {
    let (mut world, group) = after_revocation(Rewind::Never);
    world.go_online(ANA);
    let length = world.phones[ANA].device.device_list().entries().len();
    let new = world.enrol_sibling(ANA);
    world.grant(1, group, add_ana());
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Found(found)) = &mut notice.kind {
            found.lists[0].entries.truncate(length);
        }
        vec![notice]
    });
    let message = world.send(AWARE, group, "hello");
    world.run(100_000);
    assert_eq!(world.view(AWARE, group).hold(message), Some(Hold::Revocation));
    assert_eq!(
        lies(&world, AWARE, group),
        [RelayMisbehaviour::UnlistedMember { device: world.id(new) }]
    );

    world.tamper = Box::new(|_, notice| vec![notice]);
    world.run(60_000);
    assert_eq!(world.phones[new].heard(group), ["hello"]);
}

#[test]
fn the_owner_revokes_the_thiefs_new_phone_as_soon_as_she_is_shown_it() {
    let (mut world, _, impostor) = with_impostor(Rewind::BeforeRevocation);
    world.go_online(ANA);
    world.run(10_000);
    let ana = &world.phones[ANA].device;
    assert!(ana.announcements().contains(&Announcement::ListRewritten));
    assert!(ana.device_list().revocation(world.id(impostor)).is_some());
}

#[test]
fn a_device_that_has_seen_a_revocation_does_not_believe_one_that_the_thief_has_made_since() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    let restore = back_up(&mut world);
    world.go_online(STOLEN);
    world.run(5000);
    revoke(&mut world, STOLEN, ANA);
    revoke(&mut world, STOLEN, STOLEN);
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(5000);

    restore(&mut world);
    world.request_change(AWARE, group, Intent::Add(vec![world.id(ANA)]));
    world.run(10_000);
    assert!(world.view(1, group).member(world.id(ANA)).is_some());
}

#[test]
fn a_replacement_phone_is_written_to_even_after_the_relays_have_been_restored_from_a_backup() {
    for rewind in [Rewind::Never, Rewind::BeforeRevocation] {
        let (mut world, group) = after_revocation(rewind);
        world.go_online(ANA);
        world.run(10_000);
        let invitation = world.phones[ANA].device.sponsor(60_000, world.now_ms);
        let new = world.unbox(invitation);
        world.go_online(new);
        world.run(5000);
        assert!(matches!(world.grant(1, group, add_ana()), Outcome::Done { .. }));
        world.send(AWARE, group, "welcome back");
        world.run(2000);
        assert_eq!(world.phones[new].heard(group), ["welcome back"], "{rewind:?}");
        assert_eq!(lies(&world, AWARE, group), []);
    }
}

#[test]
fn a_true_list_that_news_of_a_revocation_has_overtaken_raises_no_alarm() {
    for is_adding in [true, false] {
        let (mut world, group) = after_revocation(Rewind::Never);
        world.go_online(ANA);
        let [new, lost] = [(); 2].map(|()| world.enrol_sibling(ANA));
        let other = world.phones[1].device.create_group("", Policy::open(), world.now_ms).unwrap();
        world.grant(1, other, Intent::Add(vec![world.id(AWARE), world.id(lost)]));
        if !is_adding {
            world.grant(1, group, Intent::Add(vec![world.id(new)]));
        }
        let (delayed, arrived) = std::sync::mpsc::channel();
        world.tamper = Box::new(move |phone, notice| match (phone, &notice.kind) {
            (AWARE, Some(notice::Kind::Found(_))) => {
                delayed.send(notice).unwrap();
                vec![]
            }
            _ => vec![notice],
        });
        if is_adding {
            world.request_change(AWARE, group, add_ana());
        }
        world.send(AWARE, group, "hello");
        world.run(500);
        world.go_offline(lost);
        let device = world.id(lost);
        world.phones[ANA].device.revoke(device, world.now_ms);
        world.run(1000);
        assert_eq!(world.view(AWARE, other).member(device), None);

        world.tamper = Box::new(|_, notice| vec![notice]);
        world.tell(AWARE, arrived.try_recv().unwrap());
        world.run(10_000);
        assert_eq!(lies(&world, AWARE, group), [], "{is_adding}");
        assert_eq!(world.phones[new].heard(group), ["hello"]);
    }
}

fn revoke_as_operator(world: &mut World, device: DeviceId) {
    order(world, world.authority.amend(account("ana"), Action::Revoke(device)));
}

fn order(world: &mut World, amendment: Amendment) {
    let operator = Origin { node: 0, session: 999, device: <_>::default(), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, operator, amendment.into());
    world.run(5000);
}

/// Ana's first phone linked a tablet and a second phone, and the operator has now revoked it. Each
/// device was shown that revocation in a list from which so many nodes had cut the second phone. Then
/// they turned honest. Returns the tablet and the second phone, which are both members.
fn after_cut_list(captured: usize) -> (World, GroupId, [usize; 2]) {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.enrol("ana");
    world.settle();
    let tablet = world.enrol_sibling(ANA);
    let mut cut: Account = world.phones[tablet].device.device_list().clone();
    let second = world.enrol_sibling(ANA);
    world.grant(AWARE, group, add_ana());
    [ANA, tablet, second].into_iter().for_each(|phone| world.go_offline(phone));
    let first = world.id(ANA);
    let order = world.authority.amend(account("ana"), Action::Revoke(first));
    let event = Some(list_entry::Event::Amended(order));
    cut.append(ListEntry { event, ..ListEntry::default() }, world.now_ms).unwrap();
    world.tamper = Box::new(move |_, mut notice| {
        let list = match &mut notice.kind {
            Some(notice::Kind::Found(found)) => found.lists.first_mut(),
            Some(notice::Kind::Ready(ready)) => Some(&mut ready.list),
            _ => None,
        };
        if let Some(list) = list.filter(|it| it.account == cut.id()) {
            (list.from, list.entries) = (0, cut.entries().to_vec());
        }
        vec![notice]
    });
    let entries = world.phones[second].device.device_list().entries().to_vec();
    world.attesters.true_lists = vec![DeviceList { account: account("ana"), from: 0, entries }];
    world.attesters.captured = captured;
    revoke_as_operator(&mut world, first);
    world.go_online(tablet);
    world.run(5000);
    world.go_offline(tablet);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.attesters.true_lists.clear();
    world.go_online(second);
    world.run(5000);
    (world, group, [tablet, second])
}

#[test]
fn a_relay_alone_cannot_have_an_honest_phone_removed() {
    let (mut world, group, [_, second]) = after_cut_list(9);
    world.send(AWARE, group, "hello");
    world.run(60_000);
    let device = world.id(second);
    assert!(world.view(1, group).member(device).is_some(), "it was removed on the relay's word");
    assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::UnlistedMember { device }]);
}

#[test]
fn a_relay_alone_cannot_have_an_honest_phone_revoked() {
    let (mut world, _, [tablet, second]) = after_cut_list(9);
    world.go_online(tablet);
    world.run(60_000);
    let list = world.phones[tablet].device.device_list();
    let ended = list.device(world.id(second)).unwrap().ended;
    assert_eq!(ended, None, "it was revoked on the relay's word");
}

/// Bug N61. The same lists would show a phone that a thief had linked after the revocation.
#[test]
fn a_relay_alone_cannot_have_an_honest_phone_refused_for_good() {
    let (mut world, group, [tablet, second]) = after_cut_list(4);
    world.go_online(tablet);
    _ = [AWARE, tablet].map(|phone| world.send(phone, group, "hello"));
    world.run(600_000);
    assert_eq!(
        world.phones[second].heard(group),
        ["hello"; 2],
        "the honest phone is still refused"
    );
}

#[test]
fn messages_that_a_restore_of_the_relays_has_held_go_once_the_operator_revokes_again() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    // The relay does not take the revocation back from a member.
    world.intercept =
        Box::new(|it| matches!(it.kind, Some(request::Kind::Amend(_))).then(Vec::new));
    let new = world.enrol("ana");
    world.run(5000);
    world.grant(1, group, Intent::Add(vec![world.id(new)]));
    world.send(AWARE, group, "hello");
    world.run(60_000);
    assert_eq!(world.phones[new].heard(group), [""; 0]);
    let stolen = world.id(STOLEN);
    revoke_as_operator(&mut world, stolen);
    world.run(60_000);
    assert_eq!(world.phones[new].heard(group), ["hello"]);
}

/// Bug BR5. Nobody has proved this rollback.
#[test]
fn a_device_gives_back_a_revocation_that_a_list_lacks_and_its_messages_then_go() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    let new = world.enrol("ana");
    world.run(5000);
    world.grant(1, group, Intent::Add(vec![world.id(new)]));
    world.send(AWARE, group, "hello");
    world.run(60_000);
    assert_eq!(world.phones[new].heard(group), ["hello"]);
}

/// Bug N70. A Welcome that crosses a new name has the old one, so a member repeats the name.
#[test]
fn a_replacement_phone_is_told_a_name_that_crossed_its_welcome() {
    for lead_ms in (0..200).step_by(10) {
        let (mut world, group) = after_revocation(Rewind::Never);
        world.phones[1].device.lookup("ana", false, world.now_ms);
        world.run(5000);
        world.go_online(ANA);
        let new = world.enrol_sibling(ANA);
        world.request_change(1, group, Intent::Add(vec![world.id(new)]));
        world.run(lead_ms);
        world.phones[AWARE].device.rename(group, "dock 9", world.now_ms).unwrap();
        world.run(60_000);
        assert_eq!(world.view(new, group).name(), "dock 9", "at a lead of {lead_ms} ms");
    }
}

/// How a phone has ended, by the list that phone 0 has.
fn ending(world: &World, phone: usize) -> Option<Ending> {
    let list = world.phones[0].device.device_list();
    list.device(world.id(phone)).unwrap().ended.map(|(ending, _)| ending)
}

fn reconnect(world: &mut World, phone: usize) {
    world.go_offline(phone);
    world.go_online(phone);
    world.run(10_000);
}

/// Phone 0 is Ana's, and has linked the next two.
fn with_three_phones() -> World {
    let mut world = World::new(1);
    world.enrol("ana");
    world.settle();
    _ = [(); 2].map(|()| world.enrol_sibling(0));
    world
}

#[test]
fn a_relay_alone_cannot_have_an_honest_phone_revoked_by_saying_that_it_has_expired() {
    let mut world = with_three_phones();
    let mut list = world.phones[0].device.device_list().clone();
    let event = Some(list_entry::Event::Expired(world.id(1)));
    list.append(ListEntry { event, ..ListEntry::default() }, world.now_ms + 999 * DAY_MS).unwrap();
    world.tell(0, DeviceList { account: list.id(), from: 0, entries: list.entries().to_vec() });
    world.run(1000);
    assert_eq!(ending(&world, 1), Some(Ending::Expired));
    reconnect(&mut world, 0);
    assert_eq!(ending(&world, 1), None, "it was revoked on the relay's word");
}

#[test]
fn the_owner_does_not_repeat_a_revocation_that_the_thief_has_made() {
    let (mut world, [tablet, stolen]) = (with_three_phones(), [1, 2]);
    [tablet, stolen].into_iter().for_each(|phone| world.go_offline(phone));
    let capture = back_up(&mut world);
    revoke(&mut world, 0, stolen);
    world.go_offline(0);
    let recover = back_up(&mut world);
    capture(&mut world);
    reconnect(&mut world, stolen);
    revoke(&mut world, stolen, tablet);
    reconnect(&mut world, 0);
    assert_eq!([tablet, stolen].map(|it| ending(&world, it)), [Some(Ending::Revoked); 2]);

    recover(&mut world);
    reconnect(&mut world, 0);
    assert_eq!(ending(&world, tablet), None, "it was revoked on the thief's word");
}

#[test]
fn a_revoked_phone_that_enrols_again_after_a_restore_of_the_relays_is_revoked_again() {
    let mut world = with_three_phones();
    let restore = back_up(&mut world);
    let stolen = world.enrol_sibling(0);
    world.go_offline(stolen);
    revoke(&mut world, 0, stolen);
    restore(&mut world);
    [0, 1, 2].into_iter().for_each(|phone| reconnect(&mut world, phone));
    reconnect(&mut world, stolen);
    assert_eq!(ending(&world, stolen), Some(Ending::Revoked));
}

/// Bug N61. The attested list shows Ana's phone as valid, and its revoker is known to be revoked.
#[test]
fn a_revocation_that_the_thief_has_put_in_a_groups_log_is_not_believed_for_good() {
    let (mut world, group) = after_revocation(Rewind::BeforeRevocation);
    let restore = back_up(&mut world);
    let other = world.phones[1].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.request_change(1, other, Intent::Add(vec![world.id(AWARE), world.id(ANA)]));
    reconnect(&mut world, STOLEN);
    revoke(&mut world, STOLEN, ANA);

    restore(&mut world);
    world.request_change(AWARE, group, Intent::Add(vec![world.id(ANA)]));
    world.run(10_000);
    assert!(
        world.view(1, group).member(world.id(ANA)).is_some(),
        "the owner's phone is still refused"
    );
}

/// Bug A25. Phone 0 reads the revocation in a group's log, and is not shown the true list. The list
/// that it is shown reaches the head which Ana signed, and ends with her very revocation.
#[test]
fn a_device_that_has_only_the_evidence_of_a_revocation_adds_no_phone_that_the_thief_has_enrolled() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.enrol("ana");
    world.settle();
    world.enrol_sibling(ANA);
    let other = world.phones[AWARE].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(AWARE, other, add_ana());
    world.go_offline(STOLEN);
    let restore = back_up(&mut world);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Lookup).then(Vec::new));
    revoke(&mut world, ANA, STOLEN);
    assert_eq!(world.view(AWARE, other).member(world.id(STOLEN)), None);
    [AWARE, ANA].into_iter().for_each(|phone| world.go_offline(phone));

    fix_truth(&mut world, ANA);
    restore(&mut world);
    world.intercept = Box::new(|_| None);
    let invitation = world.phones[STOLEN].device.sponsor(60_000, world.now_ms);
    let impostor = world.unbox(invitation);
    reconnect(&mut world, impostor);
    let evidence = world.phones[ANA].device.device_list().revocation(world.id(STOLEN)).unwrap();
    order(&mut world, evidence.amendment.unwrap());
    reconnect(&mut world, AWARE);
    world.request_change(AWARE, group, add_ana());
    world.send(AWARE, group, "for Ana only");
    world.run(10_000);
    show_truth(&mut world);
    assert_eq!(world.phones[1].heard(group), ["for Ana only"]);
    assert_eq!(world.phones[impostor].heard(group), [""; 0], "the thief reads");
}

/// The same list comes about with an honest relay, so only the other nodes' signatures tell the two apart.
#[test]
fn a_phone_that_was_linked_just_as_its_sponsor_was_revoked_is_written_to() {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.enrol("ana");
    world.settle();
    let old = world.enrol_sibling(ANA);
    world.grant(AWARE, group, add_ana());
    world.go_offline(old);
    let invitation = world.phones[old].device.sponsor(60_000, world.now_ms);
    let (new, device) = (world.unbox(invitation), world.id(old));
    let ana = &world.phones[ANA].device;
    let amendment = ana.identity().amend(Action::Revoke(device), ana.device_list().head());
    reconnect(&mut world, new);
    order(&mut world, amendment);
    world.grant(1, group, add_ana());
    world.send(AWARE, group, "hello");
    world.run(60_000);
    assert_eq!(world.phones[new].heard(group), ["hello"]);
}

/// Phone 0 looks up this many other people.
fn meet_others(world: &mut World, count: usize) {
    for number in 0..count {
        let handle = format!("other{number}");
        let other = world.enrol(&handle);
        world.settle();
        world.go_offline(other);
        world.phones[AWARE].device.lookup(&handle, false, world.now_ms);
    }
    world.run(10_000);
    let is_listing =
        |it: &Event| matches!(it, Event::Found { result: Ok(it), .. } if it.devices.len() == 1);
    assert_eq!(world.phones[AWARE].shown.iter().filter(|it| is_listing(&it.1)).count(), count);
}

/// Phone 0 has seen Ana's true list, in which nobody is revoked, and then this many others. The relay
/// shows it one that starts again from her invitation. Returns what the thief then reads.
fn read_by_a_used_invitation(others: usize) -> usize {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.run(10_000);
    let restore = back_up(&mut world);
    world.enrol("ana");
    world.settle();
    let other = world.phones[AWARE].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(AWARE, other, add_ana());
    assert!(world.view(AWARE, other).member(world.id(ANA)).is_some());
    world.go_offline(ANA);
    meet_others(&mut world, others);
    if others > 0 {
        fix_truth(&mut world, ANA);
    }
    world.crash(AWARE);

    restore(&mut world);
    let thief = world.unbox(world.invitations[ANA].clone());
    world.go_online(thief);
    world.run(5000);
    world.request_change(AWARE, group, add_ana());
    world.run(10_000);
    world.send(AWARE, group, "for Ana only");
    world.run(10_000);
    world.phones[thief].heard(group).len()
}

#[test]
fn a_device_that_has_seen_the_true_list_adds_no_phone_that_a_used_invitation_has_enrolled() {
    assert_eq!(read_by_a_used_invitation(0), 0, "the thief reads");
}

/// Bug A25.
#[test]
fn a_device_refuses_a_used_invitation_however_many_lists_it_has_seen_since() {
    assert_eq!(read_by_a_used_invitation(1030), 0, "the thief reads");
}

#[test]
fn lists_with_no_revocation_do_not_crowd_out_one_that_has_one() {
    let (mut world, group, impostor) = with_impostor(Rewind::BeforeEnrolment);
    meet_others(&mut world, 1030);
    world.request_change(AWARE, group, add_ana());
    world.run(10_000);
    assert_eq!(world.view(1, group).member(world.id(impostor)), None);
    assert_eq!(lies(&world, AWARE, group), [RelayMisbehaviour::FalseDeviceList]);
}
