//! A spent or expired invitation, and a revoked phone, give no power over an account.

use std::time::Duration;

use hawser_client::{Event, Status};
use hawser_mls::{CommitRequest, Proposal};
use hawser_protocol::Identity;
use hawser_protocol::wire::{Invitation, Message, Reason, Revocation, Warrants};

use super::halts::strict;
use super::quay::{Quay, now_ms};
use crate::line::Line;
use crate::phone::identity;

fn greet(quay: &Quay, who: &Identity) -> Result<(), Reason> {
    let attempt = || Some(Line::dial(&quay.fleet, 0)?.greet(who, Vec::new()));
    crate::fleet::eventually("a verdict", || attempt().filter(|it| *it != Err(Reason::Unavailable)))
}

fn link(quay: &Quay, by: &Identity) -> Invitation {
    let federation = quay.handsets[0].device.federation().clone();
    by.sponsor(federation, u64::MAX, <_>::default(), &mut rand::rng())
}

/// Checks that nothing which can be made with this identity's secrets, and those of the thief's
/// own enrolled device, is admitted to the identity's account.
#[track_caller]
fn assert_enrols_nobody(quay: &Quay, dead: &Identity, own: &Identity) {
    let (first, by_thief) = (link(quay, dead), link(quay, own));
    let unlinked = Invitation { link: None, ..first.clone() };
    let grafted =
        Invitation { link: by_thief.link, link_secret: by_thief.link_secret, ..first.clone() };
    for invitation in [first, unlinked, grafted] {
        let child = Identity::enrol_unchecked(&invitation, key()).unwrap();
        // Each is tried as the sponsor of another before it connects itself.
        let grandchild = Identity::enrol_unchecked(&link(quay, &child), key()).unwrap();
        for impostor in [&grandchild, &child, &grandchild] {
            assert_eq!(impostor.account(), dead.account());
            assert!(greet(quay, impostor).is_err(), "an impostor became {}", dead.handle());
        }
    }
    assert_eq!(greet(quay, &identity(&link(quay, own))), Ok(()), "a live device can link another");
}

fn key() -> hawser_mls::SigningKey {
    hawser_mls::SigningKey::generate(&mut rand::rng())
}

fn revoke(quay: &mut Quay, by: usize, target: usize) {
    let id = quay.id(target);
    quay.handsets[by].device.revoke(id, now_ms());
    let is_done = |it: &Event| *it == Event::Revoked { device: id, result: Ok(()) };
    quay.run_until("a revocation", |quay| quay.handsets[by].events.iter().any(is_done));
    quay.set_online(target, false);
}

#[test]
fn a_used_invitation_is_worth_nothing() {
    let mut quay = strict(2);
    let invitation = quay.fleet.invite(&["ada"]);
    let ada = quay.enrol_with(invitation.clone());
    quay.settle();
    let twin = identity(&invitation);
    assert_eq!(greet(&quay, &twin), Err(Reason::InvitationUsed));
    assert_enrols_nobody(&quay, &twin, &quay.handsets[1].identity);
    assert_eq!(quay.refusal(1, twin.revoke(quay.id(ada))).reason(), Reason::BadCredential);
    assert_eq!(greet(&quay, &quay.handsets[ada].identity), Ok(()));
}

#[test]
fn a_revoked_phone_sponsors_nobody() {
    let mut quay = strict(2);
    let (stolen, new) = (quay.enrol("ada"), quay.enrol("ada"));
    quay.settle();
    let thief = quay.handsets[stolen].identity.clone();
    let made_before = identity(&link(&quay, &thief));
    revoke(&mut quay, new, stolen);
    assert_eq!(greet(&quay, &made_before), Err(Reason::Revoked));
    assert_eq!(greet(&quay, &identity(&link(&quay, &thief))), Err(Reason::Revoked));
    assert_enrols_nobody(&quay, &thief, &quay.handsets[1].identity);
}

#[test]
fn an_expired_invitation_is_worth_nothing() {
    let mut quay = strict(2);
    let stale = identity(&quay.fleet.invite(&["p0", "--expires-in=1s"]));
    quay.run_for(Duration::from_secs(3));
    assert_eq!(greet(&quay, &stale), Err(Reason::Expired));
    assert_enrols_nobody(&quay, &stale, &quay.handsets[1].identity);
}

#[test]
fn a_revoked_phone_evicts_nobody() {
    let mut quay = strict(4);
    let stolen = quay.enrol("p0");
    quay.run_until("its seating", |quay| quay.view(3).member_count() == 5);
    quay.settle();
    revoke(&mut quay, 0, stolen);
    quay.run_until("its removal", |quay| quay.view(3).member_count() == 4);
    let (admin, thief) = (quay.id(0), quay.handsets[stolen].identity.clone());
    let amendment = thief.revoke(admin);
    assert_eq!(quay.refusal(3, amendment.clone()).reason(), Reason::Revoked);

    // p3 is no admin. Its commit carries the revoked phone's amendment as the warrant: bare, with
    // the countersignature of the revocation that did take place, and disguised as an expiry.
    let has_evidence =
        |quay: &Quay| quay.handsets[0].device.device_list().revocation(thief.device());
    quay.run_until("the device list", |quay| has_evidence(quay).is_some());
    let bare = Revocation {
        device: admin,
        amendment: Some(amendment),
        revoker: thief.encoded().clone(),
        countersignature: None,
    };
    let countersignature = has_evidence(&quay).unwrap().countersignature;
    let borrowed = Revocation { countersignature, ..bare.clone() };
    let expiry = Revocation { device: admin, ..Revocation::default() };
    quay.agree(0..4);
    quay.set_online(3, false);
    let keys = quay.keys(3);
    for revocation in [bare, borrowed, expiry] {
        let warrants = Warrants { revocations: vec![revocation], removals: vec![] };
        let request = CommitRequest {
            proposals: vec![Proposal::Remove(
                keys.public().member_by_id(admin.into()).unwrap().leaf(),
            )],
            authenticated_data: &warrants.encode_to_vec(),
            ..CommitRequest::default()
        };
        assert_eq!(quay.refusal(3, quay.build(&keys, request)).reason(), Reason::Forbidden);
    }
    quay.say(1, "still here", [0, 2].into_iter());
    assert_eq!(quay.view(0).status(), Status::Member, "the only admin was evicted");
}
