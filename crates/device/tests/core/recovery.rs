//! A recovery code replaces a lost phone, with no operator.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    Enrolment, Hello, Invitation, ListEntry, Reason, Recovery, Request, amendment::Action, request,
};
use hawser_protocol::{Account, Terms};

use crate::world::{DAY_MS, World, account};

/// An invitation for this person with this serial, which is open for 100 days.
pub(crate) fn numbered(
    world: &mut World,
    person: &str,
    serial: u64,
    is_recovery: bool,
) -> Invitation {
    let terms = Terms::new(account(person), person, world.now_ms);
    let terms = Terms { serial, is_recovery, enrol_within_ms: 100 * DAY_MS, ..terms };
    world.authority.invite(world.federation.clone(), terms, &mut world.rng).unwrap()
}

fn switch_on(world: &mut World, invitation: Invitation) -> usize {
    let phone = world.unbox(invitation);
    world.go_online(phone);
    world.run(10_000);
    phone
}

fn rejection(world: &World, phone: usize) -> Option<Reason> {
    world.phones[phone].device.rejection().map(|it| it.reason)
}

#[test]
fn a_recovery_code_ends_every_earlier_device_and_invitation_and_works_once() {
    let (mut world, group) = World::with_group(3);
    let linked = world.enrol_sibling(1);
    let (code, spare) =
        (numbered(&mut world, "p1", 1024, true), numbered(&mut world, "p1", 1, false));
    let new = switch_on(&mut world, code.clone());
    assert_eq!([1, linked].map(|it| rejection(&world, it)), [Some(Reason::Revoked); 2]);
    world.send(0, group, "the new gate code");
    world.run(10_000);
    assert_eq!([1, 2].map(|it| world.phones[it].heard(group).len()), [0, 1]);

    let late = [code, spare].map(|it| switch_on(&mut world, it));
    assert_eq!(
        late.map(|it| rejection(&world, it)),
        [Reason::InvitationUsed, Reason::Revoked].map(Some)
    );
    // A device that it links has the same grant, and replaces nothing.
    let link = world.phones[new].device.sponsor(DAY_MS, world.now_ms);
    let tablet = switch_on(&mut world, link);
    assert_eq!([new, tablet].map(|it| rejection(&world, it)), [None; 2]);
}

#[test]
fn wherever_the_new_phone_falls_silent_the_code_is_unused_or_the_lost_phone_is_out() {
    for heard in 0..6 {
        let (mut world, group) = World::with_group(3);
        let (code, mut count) = (numbered(&mut world, "p1", 1024, true), 0);
        world.tamper = Box::new(move |phone, notice| {
            count += usize::from(phone == 3);
            Vec::from_iter((phone != 3 || count <= heard).then_some(notice))
        });
        let new = switch_on(&mut world, code.clone());
        world.go_offline(new);
        world.send(0, group, "the new gate code");
        world.run(10_000);
        let reads_on = !world.phones[1].heard(group).is_empty();
        assert_eq!(world.view(0, group).member(world.id(1)).is_some(), reads_on);
        let other = switch_on(&mut world, code);
        let expected = (!reads_on).then_some(Reason::InvitationUsed);
        assert_eq!(rejection(&world, other), expected, "after {heard} notices");
    }
}

#[test]
fn a_thief_who_is_quicker_than_the_new_phone_can_neither_revoke_it_nor_link_another() {
    let (mut world, _) = World::with_group(2);
    let code = numbered(&mut world, "p1", 1024, true);
    // What the new phone first signs is held back, and arrives after the thief has linked another.
    let stale = Rc::new(RefCell::new(None));
    let (held, is_signed) = (stale.clone(), |it: &Recovery| !it.signatures.is_empty());
    world.intercept = Box::new(move |request| {
        let Some(request::Kind::Hello(hello)) = &mut request.kind else { return None };
        held.replace(Some(hello.recovery.take_if(|it| is_signed(it))?));
        Some(Vec::new())
    });
    let new = switch_on(&mut world, code);
    let (id, now_ms) = (world.id(new), world.now_ms);
    world.phones[1].device.revoke(id, now_ms);
    let [early, late] = [(); 2].map(|()| world.phones[1].device.sponsor(DAY_MS, now_ms));
    let early = switch_on(&mut world, early);
    assert!(stale.borrow().is_some() && rejection(&world, early).is_none());

    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::Hello(Hello { recovery: Some(it), .. })) = &mut request.kind {
            *it = stale.take()?;
        }
        None
    });
    world.go_offline(new);
    world.go_online(new);
    world.run(10_000);
    let late = switch_on(&mut world, late);
    assert_eq!([1, early, late].map(|it| rejection(&world, it)), [Some(Reason::Revoked); 3]);
    assert!(world.phones[new].device.relay().is_some());
}

#[test]
fn a_list_takes_no_recovery_that_leaves_an_earlier_device_valid() {
    let (mut world, _) = World::with_group(2);
    let code = numbered(&mut world, "p1", 1024, true);
    let new = world.unbox(code);
    let stale = world.phones[1].device.device_list().recovery();
    world.enrol_sibling(1);
    let mut list = world.phones[1].device.device_list().clone();
    let identity = world.phones[new].device.identity();
    let entry = |event| ListEntry { event: Some(event), ..ListEntry::default() };
    let enrolment = Enrolment { certificate: identity.encoded().clone(), link: None };
    for (wanted, is_whole, valid) in [(stale, false, 2), (list.recovery(), true, 1)] {
        let signed = wanted.signed_by(identity);
        let revocations = signed.amendments(identity.certificate()).map(Event::Amended).map(entry);
        let verdict = list.admit(
            entry(Event::Enrolled(enrolment.clone())),
            revocations.collect(),
            world.now_ms,
        );
        assert_eq!((verdict.is_ok(), list.valid_devices().count()), (is_whole, valid));
    }
}

#[test]
fn invitations_count_below_an_open_recovery_code_and_above_a_dead_one() {
    let mut world = World::new(1);
    let (mut list, now_ms) = (Account::new(account("ana")), world.now_ms);
    let append = |list: &mut Account, event| {
        list.append(ListEntry { event: Some(event), ..ListEntry::default() }, now_ms).unwrap()
    };
    let grants = [false, true, false].map(|is_recovery| {
        let serial =
            if is_recovery { list.next_recovery_serial() } else { list.next_serial(now_ms) };
        let grant = numbered(&mut world, "ana", serial, is_recovery).grant;
        append(&mut list, Event::Invited(grant.clone()));
        grant
    });
    assert_eq!(grants.each_ref().map(|it| it.serial), [1, 1025, 2]);
    let mut serials = vec![list.next_serial(now_ms)];
    for grant in grants {
        append(
            &mut list,
            Event::Amended(world.authority.amend(grant.account, Action::Cancel(grant.key))),
        );
        serials.push(list.next_serial(now_ms));
    }
    assert_eq!(serials, [3, 3, 1026, 1026]);
}

#[test]
fn a_grants_serial_and_kind_are_signed() {
    let mut world = World::new(1);
    for made in [(0, false), (1, false), (1, true)] {
        let mut grant = numbered(&mut world, "ana", made.0, made.1).grant;
        for shown in [(0, false), (0, true), (1, false), (1, true), (2, false)] {
            (grant.serial, grant.recovery) = shown;
            let verdict = world.authority.trust().verify_event(&Event::Invited(grant.clone()));
            assert_eq!(verdict.is_ok(), made == shown);
        }
    }
}

/// Bug J9. Both were numbered by the same list, and are in the log together.
#[test]
fn of_two_invitations_with_one_serial_only_the_first_is_registered() {
    for (serial, is_recovery) in [(1, false), (1024, true)] {
        let (mut world, _) = World::with_group(2);
        let grants = [(); 2].map(|()| numbered(&mut world, "p1", serial, is_recovery).grant);
        let requests = grants.clone().map(Request::from);
        world.relay.host.stalled = true;
        for request in &requests {
            world.phones[0].device.submit(request.clone(), world.now_ms);
        }
        world.run(500);
        world.relay.host.stalled = false;
        world.run(2000);
        let listed = world.phones[1].device.device_list().invitations(0).map(|(it, _)| &it.key);
        assert_eq!(Vec::from_iter(listed), [&grants[0].key]);
        let answers = requests.map(|it| world.phones[0].device.submission_answer(&it));
        assert!(matches!(answers, [None, Some(Err(_))]), "{answers:?}");
    }
}
