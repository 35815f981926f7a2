//! A group works with its last seat taken, and refuses one more.

use hawser_device::{GroupEvent, Intent, Outcome};
use hawser_mls::SigningKey;
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::{CommitRequest, Epoch, KeyPackageSecrets, LeafIndex, Lifetime, Proposal};
use hawser_protocol::limits::{FRAME_BYTES, GROUP_MEMBERS, HANDLE_BYTES, TREE_BYTES};
use hawser_protocol::rules::{judge_commit, unix_time};
use hawser_protocol::wire::{Policy, Reason, notice, request::Kind};
use hawser_protocol::{DeviceId, GroupId, Identity};
use hawser_sequencer::Origin;

use crate::roll::{add, invite, is_in, lose, replace, switch_on};
use crate::world::World;

/// Phones 0 and 1 at the two ends of a group that has one seat left. Returns the members between
/// them, who have the longest handles and stay offline.
fn nearly_full() -> (World, GroupId, Vec<DeviceId>) {
    let mut world = World::new(1);
    world.largest_frame = FRAME_BYTES;
    let phones = ["p0", "p1"].map(|person| world.enrol(person));
    world.settle();
    let [first, last] = phones.map(|it| world.phones[it].device.identity().mls());
    let (mut members, mut sleepers) = (vec![first], Vec::new());
    for number in 0..GROUP_MEMBERS - 3 {
        let invitation = world.invite(&format!("{number:q>HANDLE_BYTES$}"));
        let identity = Identity::enrol(&invitation, SigningKey::generate(&mut world.rng)).unwrap();
        let origin = Origin { node: 0, session: 999, device: identity.device(), near: true };
        let host = &mut world.relay.host;
        host.sequencer.handle_request(host.now, origin, identity.hello(&<_>::default()).into());
        while host.poll().is_some() {}
        members.push(identity.mls());
        sleepers.push(identity.device());
    }
    members.push(last);

    let group = GroupId::random(0, &mut world.rng);
    let (group_id, extensions) = (&group.to_bytes(), Policy::open().to_extensions());
    let order =
        Order { group_id, epoch: Epoch(1), extensions, members: &members, shape: Shape::Full };
    let deal = Deal::new(&order, &world.authority.trust(), &mut world.rng).unwrap();
    assert!(deal.public().export_tree().len() > TREE_BYTES / 2);
    world.phones[0].device.found(deal.member(LeafIndex(0)), world.now_ms).unwrap();
    let keys = deal.member(LeafIndex(members.len() as u32 - 1));
    world.phones[1].device.adopt(keys, world.now_ms).unwrap();
    world.settle();
    (world, group, sleepers)
}

/// The relay and every member judge by the same rules as the device that refuses to make the commit.
fn judge_one_more(world: &mut World, group: GroupId, newcomer: usize) -> Result<(), Reason> {
    let keys = world.view(0, group).keys().unwrap().clone();
    let (now, trust) = (unix_time(world.now_ms), world.authority.trust());
    let identity = world.phones[newcomer].device.identity().mls();
    let secrets =
        KeyPackageSecrets::generate(&identity, Lifetime::starting(now, 60), &mut world.rng);
    let proposals = vec![Proposal::Add(secrets.key_package().clone())];
    let request = CommitRequest { proposals, ..CommitRequest::default() };
    let commit = keys.commit(request, now, &trust, &mut world.rng).unwrap().commit;
    let judged = judge_commit(&trust, keys.public(), &commit, &[[]; 0], world.now_ms);
    judged.map(drop).map_err(|denial| denial.reason)
}

/// It is one test because the group is dear to make.
#[test]
fn a_full_group_refuses_one_more_and_goes_on_and_can_be_emptied_at_once() {
    let (mut world, group, sleepers) = nearly_full();
    let [last, extra] = ["last", "extra"].map(|person| world.enrol(person));
    world.settle();
    assert_eq!(judge_one_more(&mut world, group, extra), Ok(()));
    assert!(matches!(world.grant(0, group, add("last")), Outcome::Done { .. }));
    assert_eq!(world.view(last, group).member_count(), GROUP_MEMBERS);
    assert_eq!(judge_one_more(&mut world, group, extra), Err(Reason::TooLarge));

    let intent = world.request_change(1, group, add("extra"));
    world.send(1, group, "behind the refusal");
    world.run(2000);
    let Some(Outcome::Refused(denial)) = world.phones[1].outcome(group, intent) else {
        panic!("{:?}", world.phones[1].outcome(group, intent))
    };
    assert_eq!(denial.reason, Reason::TooLarge);
    assert!(denial.detail.contains(&format!("{GROUP_MEMBERS} devices")), "{denial}");
    assert_eq!(world.phones[last].heard(group), ["behind the refusal"]);

    // A device that the roll makes due has to wait for a seat, and nobody's messages wait with it.
    let tablet = replace(&mut world, "p1", 1);
    world.crash(last);
    world.relay.fail_over();
    world.send(last, group, "from the last seat");
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["from the last seat"]);
    assert!(!is_in(&world, tablet, group));
    assert_eq!(world.view(last, group).passed_by(), 1);

    assert!(matches!(world.grant(0, group, Intent::Remove(sleepers)), Outcome::Done { .. }));
    world.send(0, group, "room again");
    world.run(10_000);
    assert_eq!(world.phones[tablet].heard(group), ["room again"]);
    assert_eq!(world.view(0, group).passed_by(), 0);
    assert_eq!(world.view(last, group).member_count(), 4);
    world.verify_agreement(group);
    let mut events = world.phones.iter().flat_map(|it| it.events(group));
    assert!(!events.any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

/// Bugs XL3 and XL2.
#[test]
fn a_full_group_keeps_a_seat_for_each_place_and_a_message_waits_for_the_room_that_a_removal_makes()
{
    let (mut world, group, _) = nearly_full();
    let [invitation, _] = ["dana", "emeka"].map(|person| invite(&mut world, person, 1));
    world.enrol("extra");
    world.settle();
    assert!(matches!(world.grant(0, group, add("dana")), Outcome::Done { .. }));
    for person in ["emeka", "extra"] {
        let intent = world.request_change(0, group, add(person));
        world.run(60_000);
        let outcome = world.phones[0].outcome(group, intent);
        let is_refused =
            matches!(&outcome, Some(Outcome::Refused(it)) if it.reason == Reason::TooLarge);
        assert!(is_refused, "{person}: {outcome:?}");
    }
    let dana = switch_on(&mut world, invitation);
    assert_eq!(world.view(dana, group).member_count(), GROUP_MEMBERS);

    [0, dana].into_iter().for_each(|it| world.go_offline(it));
    lose(&mut world, 1);
    let new = replace(&mut world, "p1", 1);
    world.send(0, group, "first");
    world.go_online(0);
    world.run(30_000);
    assert_eq!(world.phones[new].heard(group), ["first"]);
}

/// A gateway does this while a request of over 8 MiB waits, such as the tree of 20,000 members.
#[test]
fn a_group_is_founded_although_the_relay_refuses_whatever_is_just_behind_its_tree() {
    let mut world = World::new(1);
    let founder = world.enrol("p0");
    world.settle();
    let mut was_tree = false;
    world.intercept = Box::new(move |request| {
        let is_tree = matches!(request.kind, Some(Kind::Create(_)));
        let refusal = request.about().refuse(Reason::Overloaded.because("too much is waiting"));
        std::mem::replace(&mut was_tree, is_tree).then(|| vec![refusal])
    });
    // The Seat would prompt a Follow of its own, which a repeat of the tree can be ahead of too.
    world.tamper = Box::new(|_, it| {
        Vec::from_iter((!matches!(it.kind, Some(notice::Kind::Seat(_)))).then_some(it))
    });
    let device = &mut world.phones[founder].device;
    let group = device.create_group("all hands", Policy::open(), world.now_ms).unwrap();
    world.settle();
    assert!(is_in(&world, founder, group));
}

#[test]
fn a_browser_takes_the_largest_frame() {
    let limit = format!("const FRAME_BYTES = {} << 20;", FRAME_BYTES.div_ceil(1 << 20));
    assert!(include_str!("../../../../web/src/worker/links.ts").contains(&limit));
}
