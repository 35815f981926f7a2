//! A stolen phone links another, once every relay has forgotten its revocation.

use super::*;

/// All relays are put back to before Ana revoked a phone, whose thief then enrols another.
#[test]
#[ignore = "`make promises` runs it"]
fn a_device_that_has_seen_a_revocation_neither_adds_nor_writes_to_the_thiefs_new_phone() {
    roll_back_after_a_revocation(List::Racing, true);
}

#[test]
fn nor_does_one_that_has_seen_the_list_with_that_revocation() {
    roll_back_after_a_revocation(List::Seen, true);
}

/// Bug RV1.
#[test]
fn nor_does_one_that_has_yet_to_see_the_list_with_that_revocation() {
    roll_back_after_a_revocation(List::Unseen, true);
}

/// The true revocation then comes after the thief's link, where it looks honest.
#[test]
fn nor_once_it_has_given_that_revocation_back() {
    roll_back_after_a_revocation(List::Unseen, false);
}

/// Whether handset 0 has looked up Ana's list between the revocation and the rollback.
#[derive(Clone, Copy, PartialEq)]
enum List {
    Seen,
    /// It may have, or not.
    Racing,
    Unseen,
}

/// Handset 0 reads a revocation in a group, and then every relay forgets it. The thief is quicker than
/// its giving that back.
fn roll_back_after_a_revocation(list: List, thief_revokes: bool) {
    let mut quay = open(3);
    // Otherwise the relays would bar the thief's phone, and the device's own defence would go untried.
    quay.handsets[0].withholds_evidence = true;
    let [ana, stolen] = ["ana"; 2].map(|it| {
        let at = quay.enrol(it);
        quay.settle();
        at
    });
    let (group, add_ana) = (quay.group, Intent::AddPeople(vec!["ana".into()]));
    let other = quay.found(0, [ana, stolen].into_iter());
    quay.set_online(stolen, false);
    copy_folders(&mut quay.fleet, &[0, 1, 2], "data", "backup");
    let device = quay.id(stolen);
    if list == List::Unseen {
        quay.handsets[0].passes = |it| !matches!(it.kind, Some(request::Kind::Lookup(_)));
    }
    quay.handsets[ana].device.revoke(device, now_ms());
    quay.run_until("the revocation", |quay| {
        quay.handsets[ana].events.contains(&Event::Revoked { device, result: Ok(()) })
            && quay.handsets[0].device.group(other).unwrap().member(device).is_none()
    });
    if list == List::Seen {
        quay.settle();
    }
    quay.set_online(ana, false);
    quay.handsets[0].passes =
        |it| !matches!(it.kind, Some(request::Kind::Amend(_) | request::Kind::Lookup(_)));
    copy_folders(&mut quay.fleet, &[0, 1, 2], "backup", "data");
    quay.set_online(stolen, true);
    let invitation = quay.handsets[stolen].device.sponsor(600_000, now_ms());
    let impostor = quay.enrol_with(invitation);
    quay.run_until("enrolment", |quay| quay.handsets[impostor].device.is_settled());
    if thief_revokes {
        quay.handsets[impostor].device.revoke(device, now_ms());
    } else {
        quay.handsets[0].passes = |_| true;
        [false, true].into_iter().for_each(|is_online| quay.set_online(0, is_online));
    }
    quay.run_until("a list that shows the stolen phone as revoked", |quay| {
        quay.handsets[impostor].device.device_list().revocation(device).is_some()
    });
    quay.handsets[0].passes = |_| true;
    quay.set_online(stolen, false);
    let (device, log) = (quay.id(impostor), tap(&mut quay, 2));
    quay.handsets[0].device.request_change(group, add_ana.clone(), now_ms()).unwrap();
    quay.run_until("an alarm", |quay| {
        let has_alarm = quay.lies(0).contains(&RelayMisbehaviour::FalseDeviceList);
        assert!(has_alarm || quay.view(0).member(device).is_none(), "it added the thief's phone");
        has_alarm
    });
    quay.say(0, "for those who are here", 1..3);

    // A member that has not heard of the revocation adds the thief's phone, if it has not seated it unasked.
    quay.grant(1, add_ana);
    let adds =
        |it: &Record| matches!(&it.body, Some(Body::Commit(it)) if it.added.contains(&device));
    quay.run_until("the addition", |_| log.borrow().iter().any(adds));
    quay.run_until("another alarm", |quay| {
        quay.lies(0).contains(&RelayMisbehaviour::UnlistedMember { device })
    });
    quay.say(0, "for Ana only", 1..3);
    quay.run_for(Duration::from_secs(2));
    assert!(quay.view(1).member(device).is_none() && quay.heard(impostor).is_empty());
    let is_own =
        |it: &Record| matches!(&it.body, Some(Body::Commit(it)) if it.committer == quay.id(0));
    assert!(!log.borrow().iter().any(|it| adds(it) && is_own(it)));
    let asks = |it: &Request| matches!(&it.kind, Some(request::Kind::Ask(it)) if it.additions.iter().any(|it| it.device == device));
    assert!(!quay.handsets[0].said.iter().any(asks), "it asked another to add the thief's phone");
}
