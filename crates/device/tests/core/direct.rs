//! Two people have one direct conversation, however they start it.

use hawser_device::{
    CommandError, DirectState, Event, Failure, GroupEvent, Intent, Listing, Outcome, Person, Quota,
    Status,
};
use hawser_protocol::wire::{Close, Request, Subject, amendment::Action};
use hawser_protocol::{Denial, GroupId};
use hawser_sequencer::Origin;

use crate::recovery::numbered;
use crate::world::{World, account};

mod blocks;
mod endings;
mod first_words;
mod generations;
mod outsiders;

const ANA: usize = 0;
const BO: usize = 1;
const CY: usize = 2;

/// Three people who are strangers to each other.
fn scene(seed: u64) -> World {
    let mut world = World::new(seed);
    world.config.unaccepted = Some(Quota::default());
    ["ana", "bo", "cy"].into_iter().for_each(|person| _ = world.enrol(person));
    world.settle();
    world
}

fn person(handle: &str) -> Person {
    Person { account: account(handle), person: handle.into() }
}

/// Opens a conversation by what the phone knows.
fn guess(world: &mut World, phone: usize, peer: &str) -> GroupId {
    world.phones[phone].device.open_direct(person(peer), None, world.now_ms).unwrap()
}

fn look_up(world: &mut World, phone: usize, peer: &str) -> Listing {
    let asked = world.phones[phone].device.lookup(peer, false, world.now_ms);
    world.run(2000);
    let listing = world.phones[phone].shown.iter().find_map(|(_, event)| match event {
        Event::Found { id, result } if *id == asked => result.clone().ok(),
        _ => None,
    });
    listing.unwrap()
}

/// Opens one after a lookup, as the apps do.
fn open(world: &mut World, phone: usize, peer: &str) -> GroupId {
    let (listing, device) = (look_up(world, phone, peer), &mut world.phones[phone].device);
    let generation = Some(listing.direct_generation);
    device.open_direct(listing.addressee(peer).unwrap(), generation, world.now_ms).unwrap()
}

pub(crate) fn say(world: &mut World, phone: usize, peer: &str, text: &str) -> GroupId {
    let id = open(world, phone, peer);
    world.send(phone, id, text);
    world.run(15_000);
    id
}

/// The ids and names of a phone's conversations that have not ended.
fn open_ones(world: &World, phone: usize) -> Vec<(GroupId, &str)> {
    let groups = world.phones[phone].device.groups();
    let open = groups.filter(|it| it.direct_state().is_some_and(|it| it != DirectState::Ended));
    open.map(|it| (it.id(), it.name())).collect()
}

fn failures(world: &World, phone: usize, id: GroupId) -> usize {
    world.phones[phone].events(id).filter(|it| matches!(it, GroupEvent::Failed { .. })).count()
}

fn as_operator(world: &mut World, request: impl Into<Request>) {
    let origin = Origin { node: 0, session: 999, device: <_>::default(), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, request.into());
    world.run(5000);
}

fn lose(world: &mut World, phone: usize) {
    let (owner, device) = (world.phones[phone].device.account(), world.id(phone));
    world.go_offline(phone);
    as_operator(world, world.authority.amend(owner, Action::Revoke(device)));
}

fn recover(world: &mut World, handle: &str) -> usize {
    let code = numbered(world, handle, 1024, true);
    let new = world.unbox(code);
    world.go_online(new);
    world.run(10_000);
    new
}

#[test]
fn it_is_a_request_under_the_others_name_on_every_device_and_opening_it_again_finds_it() {
    let mut world = scene(1);
    let [laptop, tablet] = [ANA, BO].map(|phone| world.enrol_sibling(phone));
    let id = say(&mut world, ANA, "BO", "hello");
    assert_eq!(world.view(BO, id).request().unwrap().adder.person, "ana");
    assert_eq!(say(&mut world, tablet, "ana", "hi"), id);
    assert_eq!(open(&mut world, laptop, "bo"), id);
    world.crash(BO);
    for (phone, name) in [(ANA, "bo"), (laptop, "bo"), (BO, "ana"), (tablet, "ana")] {
        assert_eq!(open_ones(&world, phone), [(id, name)]);
        assert_eq!(world.view(phone, id).request(), None);
    }
    assert_eq!([laptop, BO].map(|it| world.phones[it].heard(id)), [["hello", "hi"]; 2]);
}

#[test]
fn starts_that_collide_lose_no_message_through_outages_crashes_and_changes_of_leader() {
    let mut losers = 0;
    for seed in 0..40 {
        let mut world = scene(seed);
        let [laptop, tablet] = [ANA, BO].map(|phone| world.enrol_sibling(phone));
        let phones = [(ANA, "bo"), (BO, "ana"), (laptop, "bo"), (tablet, "ana")];
        let id = GroupId::direct(["ana", "bo"].map(account), 0);
        for step in 0..16 {
            let (phone, peer) = phones[(step + seed as usize) % 4];
            match world.below(10) {
                0..3 => world.go_offline(phone),
                3..5 => world.go_online(phone),
                5 => world.crash(phone),
                6 => world.relay.fail_over(),
                _ => {}
            }
            assert_eq!(guess(&mut world, phone, peer), id, "seed {seed}");
            world.send(phone, id, &format!("{phone}: {}", step / 4));
            let gap_ms = [0, 0, 15, 60, 400, 40_000][world.below(6)];
            world.run(gap_ms);
        }
        phones.iter().for_each(|(phone, _)| world.go_online(*phone));
        world.run(60_000);
        world.settle();
        world.verify_agreement(id);
        for (reader, peer) in phones {
            assert_eq!(open_ones(&world, reader), [(id, peer)], "seed {seed}");
            for (sender, _) in phones.iter().filter(|it| it.0 != reader) {
                let mut heard = world.phones[reader].heard(id);
                heard.retain(|it| it.starts_with(&format!("{sender}:")));
                assert_eq!(heard, [0, 1, 2, 3].map(|it| format!("{sender}: {it}")), "seed {seed}");
            }
            let is_bad = |event: &&GroupEvent| match event {
                GroupEvent::Ended { outcome, .. } => {
                    !matches!(outcome, Outcome::Done { .. } | Outcome::Moot)
                }
                event => matches!(
                    event,
                    GroupEvent::Alarm { .. } | GroupEvent::Gap { .. } | GroupEvent::Troubled(_)
                ),
            };
            assert_eq!(world.phones[reader].events(id).find(is_bad), None, "seed {seed}");
        }
        let has_created = |phone| {
            let mut own = world.requests.iter().filter(|it| it.0 == phone);
            own.any(|it| it.1.about().subject == Subject::Create)
        };
        losers += phones.iter().filter(|it| has_created(it.0)).count() - 1;
    }
    assert!(losers >= 20, "only {losers} starts collided");
}

#[test]
fn a_message_to_someone_who_has_yet_to_enrol_waits_for_her_even_if_she_starts_too() {
    let mut world = scene(1);
    let invitation = numbered(&mut world, "dee", 1, false);
    as_operator(&mut world, invitation.grant.clone());
    let id = say(&mut world, ANA, "dee", "welcome");
    world.settle();
    assert_eq!(world.view(ANA, id).direct_state(), Some(DirectState::AwaitingPeer));
    let laptop = world.enrol_sibling(ANA);
    world.grant(ANA, id, Intent::Add(vec![world.id(laptop)]));
    [ANA, laptop].into_iter().for_each(|phone| world.go_offline(phone));
    let dee = world.unbox(invitation);
    world.go_online(dee);
    assert_eq!(say(&mut world, dee, "ana", "I am new"), id);
    world.run(600_000);
    world.settle();
    let repeats =
        world.requests.iter().filter(|it| it.1.about().subject == Subject::Create).count();
    assert!(repeats < 150, "{repeats} Creates in ten minutes");
    let waiting = world.view(dee, id);
    assert_eq!(
        (waiting.direct_state(), waiting.trouble()),
        (Some(DirectState::AwaitingSeat), None)
    );

    world.skip_days(2);
    world.go_online(ANA);
    world.run(1500);
    assert_eq!([dee, ANA].map(|it| world.phones[it].heard(id)), [["welcome"], ["I am new"]]);
}

#[test]
fn a_replacement_phone_has_the_conversation_and_what_was_written_while_there_was_none() {
    let mut world = scene(1);
    let id = say(&mut world, ANA, "bo", "one");
    lose(&mut world, BO);
    assert_eq!(say(&mut world, ANA, "bo", "two"), id);
    let new = recover(&mut world, "bo");
    assert_eq!(open_ones(&world, new), [(id, "ana")]);
    assert_eq!(world.phones[new].heard(id), ["two"]);
}

#[test]
fn two_people_who_have_both_lost_their_phones_start_afresh() {
    let mut world = scene(1);
    let old = say(&mut world, ANA, "bo", "one");
    [ANA, BO].into_iter().for_each(|phone| lose(&mut world, phone));
    let [ana, bo] = ["ana", "bo"].map(|handle| recover(&mut world, handle));
    assert_eq!(guess(&mut world, bo, "ana"), old);
    world.send(bo, old, "too late");
    world.settle();
    assert_eq!(failures(&world, bo, old), 1);
    let new = say(&mut world, ana, "bo", "two");
    assert_eq!(open_ones(&world, bo), [(new, "ana")]);
    assert_eq!(world.phones[bo].heard(new), ["two"]);
}

#[test]
fn a_founder_that_is_lost_before_it_has_added_anybody_locks_nobody_out() {
    let mut world = scene(1);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Claim).then(Vec::new));
    let stillborn = say(&mut world, ANA, "bo", "lost with the phone");
    world.go_offline(ANA);
    world.intercept = Box::new(|_| None);
    assert_eq!(say(&mut world, BO, "ana", "held"), stillborn);
    assert_eq!(world.view(BO, stillborn).direct_state(), Some(DirectState::AwaitingSeat));
    let new = recover(&mut world, "ana");
    world.run(30_000);
    assert_eq!(failures(&world, BO, stillborn), 1);
    let id = say(&mut world, BO, "ana", "again");
    assert_eq!(open_ones(&world, new), [(id, "bo")]);
    assert_eq!(world.phones[new].heard(id), ["again"]);
}

/// Bug UW9. The other person stays away, so nobody can commit either removal.
#[test]
fn a_device_is_settled_in_a_conversation_that_its_sibling_has_ended_before_revoking_itself() {
    let mut world = scene(1);
    let laptop = world.enrol_sibling(ANA);
    let id = say(&mut world, ANA, "bo", "one");
    say(&mut world, BO, "ana", "two");
    world.go_offline(BO);
    world.request_change(ANA, id, Intent::Leave);
    world.run(10_000);
    let old = world.id(ANA);
    world.phones[ANA].device.revoke(old, world.now_ms);
    world.run(10_000);
    world.crash(laptop);
    world.run(10_000);
    assert!(world.phones[laptop].device.is_group_settled(id));
}

/// Bug KA25.
#[test]
#[should_panic(expected = "the conversation waits for a lost phone")]
fn a_founder_that_is_lost_and_never_revoked_locks_nobody_out() {
    let mut world = scene(1);
    let laptop = world.enrol_sibling(ANA);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Claim).then(Vec::new));
    say(&mut world, ANA, "bo", "lost with the phone");
    world.go_offline(ANA);
    world.intercept = Box::new(|_| None);
    say(&mut world, BO, "ana", "held");
    world.skip_days(7);
    let id = say(&mut world, BO, "ana", "again");
    assert!(!world.phones[laptop].heard(id).is_empty(), "the conversation waits for a lost phone");
}

#[test]
fn a_message_that_races_a_leave_fails_or_reaches_the_leavers_other_device() {
    let mut fates = std::collections::BTreeSet::new();
    for lead_ms in [0, 5, 10, 20, 40, 80, 400] {
        let mut world = scene(lead_ms);
        let laptop = world.enrol_sibling(ANA);
        let id = say(&mut world, ANA, "bo", "one");
        world.go_offline(laptop);
        say(&mut world, BO, "ana", "two");
        world.request_change(ANA, id, Intent::Leave);
        world.run(lead_ms);
        let is_queued = world.phones[BO].device.send(id, "three".into(), world.now_ms).is_ok();
        world.run(10_000);
        world.go_online(laptop);
        world.settle();
        let is_saved = is_queued && failures(&world, BO, id) == 0;
        assert_eq!(world.view(BO, id).unsent().count(), 0);
        assert_eq!(
            world.phones[laptop].heard(id),
            ["one", "two", "three"][..2 + usize::from(is_saved)]
        );
        fates.insert(is_saved);
    }
    assert_eq!(fates.len(), 2);
}

#[test]
fn leaving_ends_it_on_all_devices_and_either_can_start_again_while_the_other_is_away() {
    let mut world = scene(1);
    let tablet = world.enrol_sibling(BO);
    let first = say(&mut world, BO, "ana", "one");
    open(&mut world, ANA, "bo");
    [ANA, tablet].into_iter().for_each(|phone| world.go_offline(phone));
    world.send(ANA, first, "unheard");
    world.request_change(BO, first, Intent::Leave);
    let second = guess(&mut world, BO, "ana");
    world.send(BO, second, "two");
    world.run(30_000);
    assert_eq!(world.view(BO, second).unsent().count(), 0);
    [ANA, tablet].into_iter().for_each(|phone| world.go_online(phone));
    world.run(10_000);
    for (phone, name) in [(ANA, "bo"), (BO, "ana"), (tablet, "ana")] {
        assert_eq!(open_ones(&world, phone), [(second, name)]);
        let ended = world.view(phone, first);
        assert_eq!((ended.status(), ended.name()), (Status::Removed, name));
    }
    assert_eq!(failures(&world, ANA, first), 1);
    assert_eq!(world.phones[ANA].heard(second), ["two"]);

    world.grant(BO, second, Intent::Leave);
    let third = say(&mut world, ANA, "bo", "three");
    assert_eq!(open_ones(&world, tablet), [(third, "ana")]);
    assert_eq!(world.phones[BO].heard(third), ["three"]);
}

#[test]
fn a_conversation_that_waits_for_another_device_can_be_left() {
    let mut world = scene(1);
    let id = say(&mut world, ANA, "bo", "one");
    let laptop = world.enrol_sibling(ANA);
    lose(&mut world, BO);
    for phone in [laptop, ANA] {
        assert_eq!(say(&mut world, phone, "bo", "held"), id);
        assert!(world.view(phone, id).awaits_other_device());
    }
    let leaves = [laptop, ANA].map(|it| (it, world.request_change(it, id, Intent::Leave)));
    world.run(30_000);
    for (phone, leave) in leaves {
        assert!(matches!(world.phones[phone].outcome(id, leave), Some(Outcome::Done { .. })));
        assert_eq!(failures(&world, phone, id), 1);
    }
}

#[test]
fn a_leave_on_a_new_phone_that_has_yet_to_be_seated_ends_it() {
    let mut world = scene(1);
    let id = say(&mut world, BO, "ana", "one");
    [ANA, BO].into_iter().for_each(|phone| world.go_offline(phone));
    let new = recover(&mut world, "bo");
    assert_eq!(say(&mut world, new, "ana", "held"), id);
    let leave = world.request_change(new, id, Intent::Leave);
    world.run(30_000);
    assert_eq!(world.phones[new].outcome(id, leave), None);
    world.crash(new);
    world.go_online(ANA);
    world.run(30_000);
    assert!(matches!(world.phones[new].outcome(id, leave), Some(Outcome::Done { .. })));
    assert!(open_ones(&world, new).is_empty(), "it has come back");
    assert!(open_ones(&world, ANA).is_empty(), "it has not ended for the other person");
    let next = say(&mut world, ANA, "bo", "two");
    assert_ne!(next, id);
    assert_eq!(world.phones[new].heard(next), ["two"]);
}

#[test]
fn a_decline_ends_it_on_all_devices_and_a_later_start_is_a_new_request() {
    let mut world = scene(1);
    let tablet = world.enrol_sibling(BO);
    world.go_offline(tablet);
    let first = say(&mut world, ANA, "bo", "one");
    world.go_offline(ANA);
    world.send(ANA, first, "unheard");
    world.phones[BO].device.decline(first, world.now_ms).unwrap();
    world.run(10_000);
    assert_eq!(world.view(BO, first).direct_peer(), None);
    [ANA, tablet].into_iter().for_each(|phone| world.go_online(phone));
    world.run(10_000);
    assert_eq!([ANA, BO, tablet].map(|it| open_ones(&world, it).len()), [0; 3]);
    assert_eq!(failures(&world, ANA, first), 1);

    let second = say(&mut world, ANA, "bo", "two");
    for phone in [BO, tablet] {
        assert!(world.view(phone, second).request().is_some());
        assert_eq!(world.phones[phone].heard(second), ["two"]);
    }
}

#[test]
fn blocking_ends_it_and_keeps_its_history_and_his_next_start_is_refused() {
    let mut world = scene(1);
    let tablet = world.enrol_sibling(BO);
    let first = say(&mut world, BO, "ana", "one");
    open(&mut world, ANA, "bo");
    world.phones[tablet].device.block(account("ana"), "ana", world.now_ms).unwrap();
    world.run(10_000);
    assert_eq!(look_up(&mut world, ANA, "bo").addressee("bo"), Err(Denial::blocked_in_direct()));
    let second = guess(&mut world, ANA, "bo");
    let id = world.send(ANA, second, "two");
    world.settle();
    let is_refused = |it: &GroupEvent| matches!(it, GroupEvent::Failed { id: it, failure: Failure::Refused(why), .. } if *it == id && *why == Denial::blocked_in_direct());
    assert!(world.phones[ANA].events(second).any(is_refused));
    let listed = world.phones[BO].device.groups().map(|it| (it.id(), it.status(), it.name()));
    assert_eq!(Vec::from_iter(listed), [(first, Status::Removed, "ana")]);
    for peer in ["ana", "bo"] {
        let refused = world.phones[BO].device.open_direct(person(peer), None, world.now_ms);
        assert!(matches!(refused, Err(CommandError::Invalid(_))));
    }
    world.phones[BO].device.unblock(account("ana"), world.now_ms).unwrap();
    world.settle();
    let third = say(&mut world, ANA, "bo", "three");
    assert_eq!(world.phones[BO].heard(third), ["three"]);
}

#[test]
fn a_message_to_someone_who_is_off_boarded_fails() {
    let mut world = scene(1);
    let begun = say(&mut world, CY, "bo", "one");
    lose(&mut world, BO);
    world.send(CY, begun, "held");
    let closure = world.authority.amend(account("bo"), Action::Close(Close::default()));
    as_operator(&mut world, closure);
    let late = guess(&mut world, ANA, "bo");
    world.send(ANA, late, "late");
    world.run(10_000);
    for (phone, id) in [(CY, begun), (ANA, late)] {
        assert_eq!((failures(&world, phone, id), open_ones(&world, phone)), (1, vec![]));
    }
}

#[test]
fn a_backup_that_starts_the_conversation_which_its_original_made_rejoins_it() {
    let mut world = scene(1);
    let backup = world.phones[ANA].disk.clone();
    let id = say(&mut world, ANA, "bo", "one");
    say(&mut world, BO, "ana", "two");
    world.go_offline(ANA);
    world.restore(ANA, backup);
    assert_eq!(guess(&mut world, ANA, "bo"), id);
    world.send(ANA, id, "three");
    world.go_online(ANA);
    world.run(30_000);
    assert_eq!(world.phones[BO].heard(id), ["one", "three"]);
    assert!(!world.phones[ANA].events(id).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

#[test]
fn after_any_mix_of_starting_leaving_and_declining_all_devices_share_one_conversation() {
    for seed in 0..30 {
        let mut world = scene(seed);
        let [laptop, tablet] = [ANA, BO].map(|phone| world.enrol_sibling(phone));
        let phones = [(ANA, "bo"), (BO, "ana"), (laptop, "bo"), (tablet, "ana")];
        for _ in 0..20 {
            let (phone, peer) = phones[world.below(4)];
            let current = open_ones(&world, phone).first().map(|it| it.0);
            match (world.below(9), current) {
                (0, _) => world.go_offline(phone),
                (1, _) => world.go_online(phone),
                (2, _) => world.crash(phone),
                (3, Some(id)) if world.view(phone, id).request().is_none_or(|it| !it.paused) => {
                    _ = world.request_change(phone, id, Intent::Leave)
                }
                (3 | 4, Some(id)) => world.phones[phone].device.decline(id, world.now_ms).unwrap(),
                _ => {
                    let id = guess(&mut world, phone, peer);
                    world.send(phone, id, "early");
                }
            }
            let gap_ms = [0, 15, 60, 150, 400, 5000][world.below(6)];
            world.run(gap_ms);
        }
        phones.iter().for_each(|(phone, _)| world.go_online(*phone));
        world.run(90_000);
        let id = say(&mut world, ANA, "bo", "last");
        for (phone, peer) in phones {
            let unsent: usize =
                world.phones[phone].device.groups().map(|it| it.unsent().count()).sum();
            let has_heard = phone == ANA || world.phones[phone].heard(id).contains(&"last".into());
            let found = (open_ones(&world, phone), unsent, has_heard);
            assert_eq!(found, (vec![(id, peer)], 0, true), "seed {seed}, phone {phone}");
        }
    }
}
