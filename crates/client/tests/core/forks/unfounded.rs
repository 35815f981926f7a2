//! Bug N61: a revocation that a group's log has shown, and that the attested list lacks.

use hawser_client::Intent;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Policy, Subject, notice};
use hawser_protocol::{Clerk, GroupId};

use super::{ANA, AWARE, back_up, order, reconnect, revoke};
use crate::world::{DAY_MS, World, account};

const ACCUSED: usize = 4;

#[derive(Debug, Clone, Copy)]
enum Revoker {
    Clerk,
    LinkedPhone,
    InvitedPhone,
    Authority,
}

/// Returns a group without Ana. Phone 0 shares another with her second phone, which is offline.
fn with_accused() -> (World, GroupId) {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy::default());
    world.enrol("ana");
    world.settle();
    world.enrol_sibling(ANA);
    let other = world.phones[1].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(1, other, Intent::Add(vec![world.id(AWARE), world.id(ACCUSED)]));
    world.run(10_000);
    [ANA, ACCUSED].into_iter().for_each(|phone| world.go_offline(phone));
    (world, group)
}

fn accuse(world: &mut World, revoker: Revoker) {
    let action = Action::Revoke(world.id(ACCUSED));
    let phone = match revoker {
        Revoker::Clerk => {
            let clerk = Clerk::new(&world.authority, "a", world.now_ms + DAY_MS, &mut world.rng);
            return order(world, clerk.amend(account("ana"), action));
        }
        Revoker::Authority => return order(world, world.authority.amend(account("ana"), action)),
        Revoker::InvitedPhone => world.enrol("ana"),
        Revoker::LinkedPhone => {
            let link = world.phones[ANA].device.sponsor(60_000, world.now_ms);
            world.unbox(link)
        }
    };
    reconnect(world, phone);
    revoke(world, phone, ACCUSED);
    world.go_offline(phone);
}

fn is_added(world: &mut World, group: GroupId) -> bool {
    world.request_change(AWARE, group, Intent::Add(vec![world.id(ACCUSED)]));
    world.run(10_000);
    world.view(2, group).member(world.id(ACCUSED)).is_some()
}

/// Phone 0 is shown no list until the revocation, and any phone that made it, have vanished.
fn is_taken_back(revoker: Revoker, is_restored: bool) -> bool {
    let (mut world, group) = with_accused();
    let go_back = back_up(&mut world);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Lookup).then(Vec::new));
    accuse(&mut world, revoker);
    world.crash(AWARE);
    world.intercept = Box::new(|_| None);
    go_back(&mut world);
    world.attesters.captured = 4;
    world.attesters.restored_ms = if is_restored { world.now_ms } else { 0 };
    is_added(&mut world, group)
}

#[test]
fn a_revocation_that_the_nodes_never_took_is_forgotten_but_not_one_that_a_restore_may_have_lost() {
    for revoker in [Revoker::Clerk, Revoker::LinkedPhone] {
        assert_eq!(
            [false, true].map(|it| is_taken_back(revoker, it)),
            [true, false],
            "{revoker:?}"
        );
    }
}

#[test]
fn nor_one_by_the_authority_or_by_a_phone_with_an_unused_invitation() {
    for revoker in [Revoker::Authority, Revoker::InvitedPhone] {
        assert!(!is_taken_back(revoker, false), "{revoker:?}");
    }
}

#[test]
fn nor_one_that_has_overtaken_a_true_list() {
    let (mut world, group) = with_accused();
    let go_back = back_up(&mut world);
    let (kept, arrived) = std::sync::mpsc::channel();
    world.tamper = Box::new(move |_, notice| match notice.kind {
        Some(notice::Kind::Found(_)) => kept.send(notice).map(|()| Vec::new()).unwrap(),
        _ => vec![notice],
    });
    world.phones[AWARE].device.lookup("ana", false, world.now_ms);
    world.run(500);
    let answers = world.attesters.accompany(arrived.try_recv().unwrap());
    accuse(&mut world, Revoker::Clerk);
    answers.into_iter().for_each(|notice| world.tell(AWARE, notice));

    // After a restore, only what the device remembers keeps the phone out.
    go_back(&mut world);
    world.attesters.restored_ms = world.now_ms;
    world.tamper = Box::new(|_, notice| vec![notice]);
    assert!(!is_added(&mut world, group));
}

/// The nodes attest throughout that the phone is valid.
#[test]
#[should_panic(expected = "the valid phone is removed")]
fn a_revocation_that_the_nodes_never_took_removes_nobody() {
    let (mut world, group) = with_accused();
    assert!(is_added(&mut world, group));
    crate::attestations::fix_truth(&mut world, ANA);
    accuse(&mut world, Revoker::Clerk);
    assert!(world.view(2, group).member(world.id(ACCUSED)).is_some(), "the valid phone is removed");
}
