//! Enrolment and key packages.

use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::Account;
use hawser_protocol::limits::DEFAULT_RETENTION_MS;
use hawser_protocol::wire::{
    Certificate, Claim, Follow, Hello, ListHead, Lookup, Message, Reason, Request, Stamp, Stock,
    amendment::Action, notice::Kind,
};

use crate::dock::Dock;
use crate::phone::GROUP;

#[test]
fn an_invitation_is_used_once_and_in_time() {
    let mut dock = Dock::open(1);
    let (used, kept) = (dock.invite(), dock.invite());
    let (first, second, late) = (dock.unbox(&used), dock.unbox(&used), dock.unbox(&kept));
    assert_eq!(dock.refusal(first, dock.hello(first)), None);
    assert_eq!(dock.refusal(second, dock.hello(second)), Some(Reason::InvitationUsed));
    dock.node.wait(Duration::from_secs(2));
    assert_eq!(dock.refusal(late, dock.hello(late)), Some(Reason::Expired));
    assert_eq!(dock.refusal(first, dock.hello(first)), None);
}

/// Bug N161. Any member can claim a rollback, and any member can send a grant to be registered.
#[test]
fn only_a_proved_rollback_voids_an_invitation_and_no_member_can_revive_it() {
    let mut dock = Dock::open(1);
    let backup = dock.node.host.sequencer.snapshot(0);
    dock.node.wait(Duration::from_millis(100));
    let invitations = [(); 2].map(|()| dock.invite());
    let [honest, thief] = invitations.each_ref().map(|it| dock.unbox(it));
    assert_eq!(dock.post(0, 1), None);
    let lost = dock.node.records.last().unwrap();
    let proof = Stamp { time_ms: lost.time_ms, tag: lost.time_tag };
    dock.node.wait(Duration::from_millis(100));
    dock.node.host.sequencer.restore(dock.node.host.now, 0, backup);
    dock.node.fail_over();

    dock.send(
        0,
        Follow {
            group: GROUP,
            next: 9,
            last: Stamp { tag: !proof.tag, ..proof },
            ..Follow::default()
        },
    );
    assert_eq!(dock.refusal(honest, dock.hello(honest)), None);
    dock.send(0, Follow { group: GROUP, next: 9, last: proof, ..Follow::default() });
    assert_eq!(dock.refusal(honest, dock.hello(honest)), None);
    assert_eq!(dock.refusal(0, invitations[1].grant.clone()), Some(Reason::RolledBack));
    assert_eq!(dock.refusal(thief, dock.hello(thief)), Some(Reason::RolledBack));
    dock.enrol();
}

/// Bug N161. This device may have enrolled and been revoked in the lost period.
#[test]
fn a_rollback_that_nobody_has_proved_lets_no_forgotten_device_enrol() {
    let mut dock = Dock::open(1);
    let backup = dock.node.host.sequencer.snapshot(0);
    let invitation = dock.invite();
    let thief = dock.unbox(&invitation);
    assert_eq!(dock.refusal(thief, dock.hello(thief)), None);
    dock.node.wait(Duration::from_millis(100));
    dock.node.host.sequencer.restore(dock.node.host.now, 0, backup);
    dock.node.fail_over();
    let now = Duration::from_millis(dock.node.host.now.wall_ms);
    dock.node.host.sequencer.note_cold_start(0, now, None);
    assert!(dock.refusal(thief, dock.hello(thief)).is_some(), "it has enrolled");
    dock.enrol();
}

#[test]
fn a_forged_certificate_does_not_enrol() {
    let mut dock = Dock::open(1);
    let invitation = dock.invite();
    let phone = dock.unbox(&invitation);
    let forgeries: [fn(&mut Certificate); 3] = [
        |certificate| certificate.grant.handle = "docker 0".into(),
        |certificate| certificate.grant.enrol_by_ms += 1,
        |certificate| certificate.device_key = certificate.grant.key.clone(),
    ];
    for forge in forgeries {
        let mut certificate = dock.phones[phone].identity.certificate().clone();
        forge(&mut certificate);
        let hello = Hello { certificate: certificate.encode_to_vec().into(), ..Hello::default() };
        assert_eq!(dock.refusal(phone, hello), Some(Reason::BadCredential));
    }
}

#[test]
fn a_device_sponsors_its_owners_next_until_it_is_revoked() {
    let mut dock = Dock::open(2);
    let federation = dock.invite().federation;
    let [second, third] = [(); 2].map(|()| {
        let sponsor = &mut dock.phones[1];
        let invitation = sponsor.identity.sponsor(
            federation.clone(),
            u64::MAX,
            <_>::default(),
            &mut sponsor.rng,
        );
        dock.unbox(&invitation)
    });
    assert_eq!(dock.refusal(second, dock.hello(second)), None);
    let lookup = Lookup { id: 1, handle: "docker 1".into(), ..Lookup::default() };
    let [Kind::Found(found)] = &dock.send(0, lookup)[..] else { panic!() };
    assert_eq!(
        Account::verify(&found.lists[0], &dock.authority.trust()).unwrap().valid_devices().count(),
        2
    );

    assert_eq!(dock.refusal(second, dock.phones[second].identity.revoke(dock.id(1))), None);
    assert_eq!(dock.refusal(third, dock.hello(third)), Some(Reason::Revoked));
}

/// Bug XG6.
#[test]
fn a_batch_that_no_device_would_believe_is_refused() {
    let mut dock = Dock::open(2);
    let last = hawser_protocol::limits::last_batch(dock.node.host.now.wall_ms);
    let stock = |batch| Stock { batch, ..Stock::default() };
    for batch in [u64::MAX, last + 1] {
        assert_eq!(dock.refusal(1, stock(batch)), Some(Reason::Invalid));
    }
    assert_eq!(dock.refusal(1, stock(last)), None);
    dock.node.host.now.wall_ms += 1;
    assert!(
        matches!(&dock.send(1, stock(last + 1))[..], [Kind::Shelf(it)] if it.batch == last + 1)
    );
}

/// Bug XG6. Nodes of both releases must apply an entry of format 15 alike.
#[test]
fn such_a_batch_that_an_earlier_release_logged_is_forgotten_once_the_upgrade_is_finished() {
    let mut dock = Dock::open(2);
    let stock = |batch| Stock { batch, ..Stock::default() };
    let newest = std::mem::replace(&mut dock.node.host.version, 15);
    dock.node.host.stalled = true;
    dock.send(1, stock(0x1234_5678));
    let [sent, highest] = [0x1234_5678, u64::MAX].map(|it| postcard::to_stdvec(&it).unwrap());
    let entry = dock.node.host.uncommitted.back_mut().unwrap();
    let at = entry.windows(sent.len()).position(|it| it == sent).unwrap();
    *entry = [&entry[..at], &highest, &entry[at + sent.len()..]].concat().into();
    dock.node.host.stalled = false;
    for (version, expected) in [(15, u64::MAX), (newest, 1)] {
        dock.node.host.version = version;
        assert!(
            matches!(dock.send(1, stock(1)).pop(), Some(Kind::Shelf(it)) if it.batch == expected)
        );
    }
}

#[test]
fn a_key_package_is_claimed_once_and_a_repeat_gets_the_same() {
    let mut dock = Dock::open(2);
    let claim = |dock: &mut Dock, id| match &dock
        .send(0, Claim { id, device: dock.id(1), ..<_>::default() })[..]
    {
        [Kind::Claimed(claimed)] => Ok(claimed.key_package.clone()),
        [Kind::Refusal(refusal)] => Err(refusal.reason()),
        other => panic!("{other:?}"),
    };
    assert_eq!(claim(&mut dock, 1), Err(Reason::NoKeyPackage));

    let time_ms = dock.node.host.now.wall_ms;
    let [a, b, last]: [Bytes; 3] =
        [(); 3].map(|()| dock.phones[1].key_package(time_ms).key_package().to_bytes().into());
    let stock = Stock { batch: 1, one_time: vec![a.clone(), b.clone()], last_resort: last.clone() };
    assert_eq!(dock.refusal(0, stock.clone()), Some(Reason::BadCredential));
    dock.send(1, stock.clone());
    assert_eq!(claim(&mut dock, 1), Ok(a.clone()));
    dock.node.fail_over();
    dock.send(1, stock);
    assert_eq!(claim(&mut dock, 1), Ok(a));
    // One person may not have both.
    let others = dock.send(1, Claim { id: 2, device: dock.id(1), ..<_>::default() });
    assert!(matches!(&others[..], [Kind::Claimed(claimed)] if claimed.key_package == b));
    assert_eq!(claim(&mut dock, 3), Ok(last.clone()));

    // Unless the repeat comes when its package is too old to hand out.
    dock.node.host.now.wall_ms += DEFAULT_RETENTION_MS;
    assert_eq!(claim(&mut dock, 1), Ok(last));
}

#[test]
fn a_leader_that_cannot_commit_calls_no_device_unknown_or_unstocked() {
    let mut dock = Dock::open(2);
    let invitation = dock.invite();
    let absent = dock.unbox(&invitation);
    // Another leader may have enrolled the one and stocked the other since.
    dock.node.host.stalled = true;
    assert_eq!(dock.send(0, Claim { id: 1, device: dock.id(absent), ..<_>::default() }), []);
    assert_eq!(dock.send(0, Claim { id: 2, device: dock.id(1), ..<_>::default() }), []);
    assert_eq!(dock.send(0, dock.phones[0].identity.revoke(dock.id(absent))), []);

    dock.node.resume();
    let reasons = dock.node.notices(dock.id(0)).into_iter().map(|notice| match notice {
        Kind::Refusal(refusal) => refusal.reason(),
        other => panic!("{other:?}"),
    });
    let expected = [Reason::UnknownDevice, Reason::NoKeyPackage, Reason::BadCredential];
    assert_eq!(Vec::from_iter(reasons), expected);
}

#[test]
fn a_sender_whose_enrolment_has_not_reached_the_leader_is_told_to_wait() {
    let mut dock = Dock::open(1);
    let invitation = dock.invite();
    let sender = dock.unbox(&invitation);
    assert_eq!(dock.refusal(sender, Stock::default()), Some(Reason::Unavailable));
}

#[test]
fn a_package_that_was_stocked_late_in_its_life_is_not_handed_out_once_it_has_expired() {
    let mut dock = Dock::open(2);
    let package = |dock: &mut Dock| -> Bytes {
        dock.phones[1].key_package(dock.node.host.now.wall_ms).key_package().to_bytes().into()
    };
    let one_time = vec![package(&mut dock), package(&mut dock)];
    dock.node.skip_days(80.0);
    let last_resort = package(&mut dock);
    dock.send(1, Stock { batch: 1, one_time: one_time.clone(), last_resort: last_resort.clone() });
    for (id, days, expected) in [(1, 9.0, &one_time[0]), (2, 2.0, &last_resort)] {
        dock.node.skip_days(days);
        let answer = dock.send(0, Claim { id, device: dock.id(1), ..<_>::default() });
        assert!(matches!(&answer[..], [Kind::Claimed(it)] if it.key_package == expected));
    }
}

/// Changes to device lists are neither limited nor charged to a quota, and any key can sign one.
#[test]
fn a_padded_change_to_a_device_list_does_not_enter_the_log() {
    let mut dock = Dock::open(2);
    let (padding, stranger) = ("x".repeat(1 << 20), dock.unbox_sibling(0));
    let signer = dock.phones[stranger].identity.clone();
    let head = ListHead { length: 1, hash: padding.clone().into() };
    let federation = dock.invite().federation;
    let link = signer.sponsor(federation, u64::MAX, head.clone(), &mut dock.phones[1].rng);
    let linked = dock.unbox(&link);
    let requests: [(usize, Request); 3] = [
        (1, signer.amend(Action::DisplayName(padding), ListHead::default()).into()),
        (1, signer.amend(Action::Revoke(dock.id(0)), head).into()),
        (linked, dock.hello(linked).into()),
    ];
    dock.node.host.stalled = true;
    for (sender, request) in requests {
        let refusal = dock.refusal(sender, request);
        assert_eq!(dock.node.host.uncommitted.iter().map(Bytes::len).sum::<usize>(), 0);
        assert_eq!(refusal, Some(Reason::TooLarge));
    }
}

#[test]
fn an_amendment_that_is_forged_futile_or_replayed_does_not_enter_the_log() {
    let mut dock = Dock::open(2);
    let (unlisted, dead) = (dock.unbox_sibling(0), dock.sponsor(0));
    let [owner, unlisted, dead] = [0, unlisted, dead].map(|it| dock.phones[it].identity.clone());
    let revocation = owner.revoke(dead.device());
    assert_eq!(dock.refusal(0, revocation.clone()), None);
    let another_list = ListHead { length: 1, hash: vec![1; 32].into() };
    let name = |name: &str| Action::DisplayName(name.into());
    let amendments = [
        (1, unlisted.revoke(owner.device())),
        (1, unlisted.revoke(dead.device())),
        (1, unlisted.amend(name("Mallory"), ListHead::default())),
        (1, revocation),
        (1, owner.revoke(dock.id(1))),
        (0, owner.amend(name("two\nlines"), ListHead::default())),
        (0, owner.amend(Action::Close(<_>::default()), ListHead::default())),
        (0, owner.amend(Action::Revoke(owner.device()), another_list)),
    ];
    dock.node.host.stalled = true;
    for (case, (sender, amendment)) in amendments.into_iter().enumerate() {
        assert_eq!(dock.send(sender, amendment).len(), 1, "case {case} is answered");
        assert_eq!(dock.node.host.uncommitted.len(), 0, "case {case}");
    }
}
