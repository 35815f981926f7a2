//! Which commits enter the log.

use std::time::Duration;

use hawser_mls::{Group, GroupInfo, Proposal, PublicGroup};
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Commit, Entry, Policy, Reason, Who};
use hawser_protocol::{Identity, Terms};

use crate::dock::Dock;
use crate::phone::{Phone, upload};

#[test]
fn an_epoch_gets_one_commit() {
    let mut dock = Dock::open(3);
    let [first, second] = [1, 2].map(|phone| dock.build(phone, vec![]));
    dock.node.host.stalled = true;
    assert_eq!(dock.refusal(1, first.clone()), None);
    assert_eq!(dock.refusal(2, second.clone()), Some(Reason::WrongEpoch));
    dock.node.resume();
    dock.node.fail_over();
    assert_eq!(dock.refusal(1, first), Some(Reason::WrongEpoch));
    assert_eq!(dock.refusal(2, second), Some(Reason::WrongEpoch));
    dock.follow();
    assert_eq!((dock.members(), dock.phones[0].mls().epoch().0), (vec![0, 1, 2], 2));
}

#[test]
fn a_commit_comes_with_all_that_is_needed_to_use_it() {
    let mut dock = Dock::open(2);
    let newcomer = dock.enrol();
    let add = dock.add(newcomer);
    let (good, other) = (dock.build(0, vec![add]), dock.build(0, vec![]));
    let mut flipped = good.commit.to_vec();
    flipped[200] ^= 1;
    let mut retagged = good.commit.to_vec();
    *retagged.last_mut().unwrap() ^= 1;
    let records = dock.node.records.len();
    for (sender, bad) in [
        (0, Commit { commit: flipped.into(), ..good.clone() }),
        (0, Commit { welcome: Default::default(), ..good.clone() }),
        (0, Commit { group_info: other.group_info, ..good.clone() }),
        (0, Commit { signature: other.signature, ..good.clone() }),
        (0, Commit { commit: retagged.into(), ..good.clone() }),
        (1, good.clone()),
    ] {
        assert!(dock.refusal(sender, bad).is_some_and(Reason::is_final));
    }
    assert_eq!(dock.node.records.len(), records);
    assert_eq!(dock.refusal(0, good), None);
}

#[test]
fn the_policy_says_who_changes_the_roster_and_the_policy() {
    let mut dock = Dock::new(3, Who::Admins);
    let newcomer = dock.enrol();
    let changes = [
        dock.add(newcomer),
        dock.phones[1].remove(dock.id(2)),
        Proposal::GroupContextExtensions(Policy::open().to_extensions()),
    ];
    for change in changes {
        let commit = dock.build(1, vec![change.clone()]);
        assert_eq!(dock.refusal(1, commit), Some(Reason::Forbidden));
        dock.commit(0, vec![change]);
    }
    assert_eq!(dock.post(1, 1), None, "the new policy lets anyone post");
}

#[test]
fn only_an_enrolled_certificate_can_be_added() {
    let mut dock = Dock::open(1);
    let invitation = dock.invite();
    let [first, second] = [(); 2].map(|()| dock.unbox(&invitation));
    dock.send(first, dock.hello(first));
    // This one has the enrolled device's key and account, and so its id, but another grant.
    let terms = Terms::new(invitation.grant.account, &invitation.grant.handle, 0);
    let another =
        dock.authority.invite(invitation.federation, terms, &mut dock.phones[0].rng).unwrap();
    let third = dock.unbox(&another);
    dock.phones[third].identity =
        Identity::enrol(&another, dock.phones[first].identity.key().clone()).unwrap();
    for (phone, reason) in [(second, Reason::Unavailable), (third, Reason::BadCredential)] {
        let add = dock.add(phone);
        let commit = dock.build(0, vec![add]);
        assert_eq!(dock.refusal(0, commit), Some(reason));
        dock.node.wait(Duration::from_secs(60));
    }
}

#[test]
fn members_are_reseated_only_by_invitation_and_with_nothing_else() {
    let mut dock = Dock::open(3);
    let mut proposals = vec![dock.phones[0].remove(dock.id(1)), dock.add(1)];
    let uninvited = dock.build(0, proposals.clone());
    assert_eq!(dock.refusal(0, uninvited), Some(Reason::Forbidden));
    proposals.push(dock.phones[0].remove(dock.id(2)));
    let evicting = dock.build(0, proposals);
    assert_eq!(dock.refusal(0, evicting), Some(Reason::Invalid));
}

#[test]
fn a_member_can_rejoin_and_a_removed_device_cannot() {
    let mut dock = Dock::open(3);
    dock.post(1, 1);
    let removal = dock.phones[0].remove(dock.id(2));
    dock.commit(0, vec![removal]);
    let entry = dock.entry(1, 0, true);

    let commit = external_commit(&mut dock, 2, &entry);
    assert_eq!(dock.refusal(2, commit), Some(Reason::NotAMember));
    let commit = external_commit(&mut dock, 1, &entry);
    assert_eq!(dock.refusal(1, commit), None);
    dock.phones[0].follow(&dock.node.records);
    assert_eq!(dock.phones[0].mls().public().member_count(), 2);
    assert_eq!(dock.node.host.sequencer.seats(dock.id(1)).len(), 1, "the seat carries on");
}

pub(crate) fn external_commit(dock: &mut Dock, phone: usize, entry: &Entry) -> Commit {
    let now = unix_time(dock.node.host.now.wall_ms);
    let Phone { identity, trust, rng, .. } = &mut dock.phones[phone];
    let info = GroupInfo::from_bytes(&entry.group_info).unwrap();
    let public = PublicGroup::new(&info, Some(&entry.tree), trust).unwrap();
    let built = Group::external_commit(&public, &info, &identity.mls(), b"", now, trust, rng);
    upload(&built.unwrap(), entry.epoch, vec![]).signed(identity.key())
}
