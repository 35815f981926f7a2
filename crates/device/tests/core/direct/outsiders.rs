//! Nobody else gets into a direct conversation, poses as one, or learns of one.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_device::{GroupEvent, Intent, Outcome, PolicyEdit};
use hawser_mls::{CommitRequest, KeyPackage, Proposal};
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{
    Ask, Commit, Create, Enter, Message, Payload, Policy, Propose, Request, Reservation, notice,
    request::Kind,
};
use hawser_protocol::{Denial, GroupId, Trust};

use super::{ANA, BO, CY, failures, open, say, scene};
use crate::world::{World, account};

/// What the relay and Bo make of a commit by Ana.
fn verdict(
    world: &mut World,
    id: GroupId,
    proposals: Vec<Proposal>,
    data: &[u8],
) -> Option<Denial> {
    let (keys, trust) =
        (world.view(ANA, id).keys().unwrap().clone(), Trust::from(&world.federation));
    let request = CommitRequest { proposals, authenticated_data: data, ..<_>::default() };
    let built = keys.commit(request, unix_time(world.now_ms), &trust, &mut world.rng).unwrap();
    judge_commit(&trust, keys.public(), &built.commit, &[[0; 0]; 0], world.now_ms).err()
}

#[test]
fn neither_of_the_two_can_add_a_third_or_change_the_rules() {
    let mut world = scene(1);
    let id = say(&mut world, ANA, "bo", "one");
    let (third, fixed) = (Denial::third_in_direct(), Denial::fixed_in_direct());
    let (device, now_ms) = (&mut world.phones[ANA].device, world.now_ms);
    let by_name = device.request_change(id, Intent::AddPeople(vec!["cy".into()]), now_ms);
    assert_eq!(by_name, Err(third.clone().into()));
    let edit = Intent::EditPolicy(PolicyEdit { demote: vec!["bo".into()], ..<_>::default() });
    assert_eq!(device.request_change(id, edit, now_ms), Err(fixed.clone().into()));
    assert_eq!(device.rename(id, "cy", now_ms), Err(fixed.clone().into()));
    assert!(matches!(world.grant(ANA, id, Intent::Add(vec![world.id(CY)])), Outcome::Refused(_)));

    let package = world.requests.iter().find_map(|(phone, request)| match &request.kind {
        Some(Kind::Stock(stock)) if *phone == CY => KeyPackage::from_bytes(&stock.last_resort).ok(),
        _ => None,
    });
    let place = Reservation { grant: world.invitations[CY].grant.clone(), is_spent: false };
    let note = Roll::of(world.view(ANA, id).keys().unwrap().public()).note(vec![place]);
    let policy = |people: [&str; 2]| {
        vec![Proposal::GroupContextExtensions(Policy::direct(&people.map(account)).to_extensions())]
    };
    assert_eq!(verdict(&mut world, id, vec![], &[]), None);
    assert_eq!(
        verdict(&mut world, id, vec![Proposal::Add(package.unwrap())], &[]),
        Some(third.clone())
    );
    assert_eq!(verdict(&mut world, id, vec![], &note.encode_to_vec()), Some(third));
    assert_eq!(verdict(&mut world, id, policy(["ana", "cy"]), &[]), Some(fixed.clone()));
    assert_eq!(verdict(&mut world, id, policy(["bo", "ana"]), &[]), Some(fixed));
}

#[test]
fn neither_can_delete_the_others_messages() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    open(&mut world, ANA, "bo");
    world.phones[ANA].device.send(id, Payload::admin_deletion(2).to_bytes(), world.now_ms).unwrap();
    world.settle();
    assert_eq!(failures(&world, ANA, id), 1);
    assert!(!world.phones[BO].events(id).any(|it| matches!(it, GroupEvent::Received(_))));
}

/// The reasons for which the relay refuses this request on Cy's connection.
fn refusals(world: &mut World, request: Request) -> Vec<Denial> {
    let (seen, mut request) = (Rc::new(RefCell::new(Vec::new())), Some(request));
    let refusals = Rc::clone(&seen);
    world.tamper = Box::new(move |_, notice| {
        if let Some(notice::Kind::Refusal(it)) = &notice.kind {
            refusals.borrow_mut().push(it.reason().because(&it.detail));
        }
        vec![notice]
    });
    world.intercept = Box::new(move |sent| {
        request.take().into_iter().for_each(|request| *sent = request);
        None
    });
    world.phones[CY].device.lookup("cy", false, world.now_ms);
    world.settle();
    seen.take()
}

fn keys_of_cy(world: &mut World, id: GroupId, admins: &[&str]) -> hawser_mls::Group {
    let policy = Policy::direct(&Vec::from_iter(admins.iter().map(|it| account(it))));
    let (me, trust) = (world.phones[CY].device.identity().mls(), Trust::from(&world.federation));
    hawser_mls::Group::create(&id.to_bytes(), policy.to_extensions(), &me, &trust, &mut world.rng)
        .unwrap()
}

#[test]
fn a_third_can_neither_make_their_conversation_nor_tell_whether_they_have_one() {
    let mut world = scene(1);
    let id = GroupId::direct(["ana", "bo"].map(account), 0);
    let mut probes: Vec<Request> = vec![
        Create { group: id, ..<_>::default() }.into(),
        Commit { group: id, epoch: 7, ..<_>::default() }.into(),
        Propose { group: id, epoch: 7, ..<_>::default() }.into(),
        Ask { group: id, ..<_>::default() }.into(),
        Ask { group: id, query: Some(<_>::default()), ..<_>::default() }.into(),
        Enter { group: id, epoch: 1, rejoin: false }.into(),
        Enter { group: id, epoch: 7, rejoin: true }.into(),
    ];
    for admins in [&["ana", "bo"][..], &["ana", "cy"], &["ana", "bo", "cy"], &["cy"]] {
        let keys = keys_of_cy(&mut world, id, admins);
        let (group_info, tree) =
            (keys.group_info().to_bytes().into(), keys.public().export_tree().into());
        probes.push(Create { group: id, group_info, tree, ..<_>::default() }.into());
    }
    let answers =
        |world: &mut World| Vec::from_iter(probes.iter().map(|it| refusals(world, it.clone())));
    let before = answers(&mut world);
    assert!(before.iter().all(|it| it.len() == 1), "{before:?}");
    assert_eq!(say(&mut world, ANA, "bo", "one"), id);
    assert_eq!(world.phones[BO].heard(id), ["one"]);
    assert_eq!(answers(&mut world), before);
    let is_behind = |phone| world.relay.host.sequencer.is_behind(world.id(phone), id, 100);
    assert_eq!([BO, CY].map(is_behind), [true, false]);
}

#[test]
fn a_group_with_a_persons_name_is_not_taken_for_the_conversation_with_her() {
    let mut world = scene(1);
    let policy = Policy::direct(&["ana", "cy"].map(account));
    let fake = world.phones[CY].device.create_group("bo", policy, world.now_ms).unwrap();
    world.grant(CY, fake, Intent::AddPeople(vec!["ana".into()]));
    assert_eq!((world.view(ANA, fake).name(), world.view(ANA, fake).direct_state()), ("bo", None));
    assert!(world.phones[ANA].device.direct_with("bo").is_none());
    assert_ne!(open(&mut world, ANA, "bo"), fake);
}
