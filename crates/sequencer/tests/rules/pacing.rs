//! No pattern of valid commits keeps a distant sender out of the window, or delays a removal.
//!
//! The attackers here are next to the leader, and commit in no time at all. The sender needs half a
//! second between reading an epoch and its message reaching the gate.

mod colluders;
mod steady;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hawser_mls::{Padding, Proposal};
use hawser_protocol::sequence_data;
use hawser_protocol::wire::{Addition, Ask, Need, Policy, Post, Reason, Turn, Who};

use crate::commits::external_commit;
use crate::dock::Dock;
use crate::phone::{GROUP, Phone};

const STEP: Duration = Duration::from_millis(50);
const SENDER_STEPS: u32 = 10;
const SENDER: usize = 1;

/// One attempt by one attacker. It is given a turn if it has one.
type Attack = fn(&mut Dock, usize, Option<Turn>);

/// Has all but the first three phones attack for 20 s, while the sender posts and posts again.
/// Then the admin removes phone 2. The attackers are admins too.
#[track_caller]
fn assert_harmless(mut dock: Dock, attackers: Range<usize>, attack: Attack) {
    let (first_epoch, mut sequence, mut waited) = (dock.phones[0].mls().epoch().0, 1, 0);
    let step = |dock: &mut Dock| {
        let mut turns = dock.turns();
        for phone in attackers.clone() {
            let turn = turns.extract_if(.., |it| it.0 == phone).last().map(|it| it.1);
            attack(dock, phone, turn);
            dock.follow();
        }
        dock.node.wait(STEP);
        turns.into_iter().filter(|it| it.0 == 0).for_each(|turn| dock.take(turn));
    };
    // As a real sender does, it encrypts again for each new epoch without waiting to be refused.
    let (mut in_flight, mut posted) = (VecDeque::new(), None);
    for now in 0..400 {
        let state = Some((sequence, dock.phones[SENDER].mls().epoch()));
        if std::mem::replace(&mut posted, state) != state || in_flight.is_empty() {
            in_flight.push_back((now + SENDER_STEPS, dock.phones[SENDER].post(sequence)));
        }
        step(&mut dock);
        waited += 1;
        if let Some((_, post)) = in_flight.pop_front_if(|(due, _)| *due == now + 1) {
            dock.node.request(dock.id(SENDER), post);
        }
        if dock.messages().last() == Some(&sequence) {
            (sequence, waited) = (sequence + 1, 0);
        }
        assert!(waited * STEP < Duration::from_secs(4), "message {sequence} starved");
    }
    assert!(sequence > 15, "only {sequence} messages were taken");
    assert!(dock.phones[0].mls().epoch().0 > first_epoch + 5, "the attack made no commits");

    dock.ask_to_remove(0, 2);
    (0..20).for_each(|_| step(&mut dock));
    assert!(dock.phones[2].group.is_none(), "the removal took over a second");
}

fn policy(dock: &Dock) -> Policy {
    let admins = dock.phones.iter().map(|phone| phone.identity.account()).collect();
    Policy { admins, remove: Who::Admins.into(), ..Policy::open() }
}

fn with_attackers(people: usize) -> (Dock, Range<usize>) {
    let mut dock = Dock::open(3 + people);
    dock.commit(0, vec![Proposal::GroupContextExtensions(policy(&dock).to_extensions())]);
    (dock, 3..3 + people)
}

/// Commits in or out of turn, with whatever the turn requires.
fn commit(dock: &mut Dock, phone: usize, proposals: Vec<Proposal>, turn: Option<Turn>) {
    let turn = turn.filter(|turn| turn.epoch == dock.phones[phone].mls().epoch().0);
    let time_ms = dock.node.host.now.wall_ms;
    let commit = dock.phones[phone].commit(proposals, &turn.unwrap_or_default(), time_ms);
    dock.node.request(dock.id(phone), commit);
}

#[test]
fn rotations_do_not_starve_a_sender() {
    for people in [1, 8] {
        let (dock, attackers) = with_attackers(people);
        assert_harmless(dock, attackers, |dock, phone, turn| commit(dock, phone, vec![], turn));
    }
}

#[test]
fn changes_of_policy_do_not_starve_a_sender() {
    for people in [1, 8] {
        let (dock, attackers) = with_attackers(people);
        assert_harmless(dock, attackers, |dock, phone, turn| {
            let change = Proposal::GroupContextExtensions(policy(dock).to_extensions());
            commit(dock, phone, vec![change], turn);
        });
    }
}

#[test]
fn rejoins_on_turns_that_were_given_for_them_do_not_starve_a_sender() {
    for people in [1, 8] {
        let (mut dock, attackers) = with_attackers(people);
        attackers.clone().for_each(|phone| dock.phones[phone].group = None);
        assert_harmless(dock, attackers, |dock, phone, turn| {
            if turn.is_some() {
                let entry = dock.public_entry(phone);
                let commit = external_commit(dock, phone, &entry);
                dock.node.request(dock.id(phone), commit);
            }
            dock.ask(phone, Need::Rejoin);
        });
    }
}

#[test]
fn rejoins_do_not_starve_a_sender() {
    for people in [1, 8] {
        let (mut dock, attackers) = with_attackers(people);
        attackers.clone().for_each(|phone| dock.phones[phone].group = None);
        assert_harmless(dock, attackers, |dock, phone, _| {
            let entry = dock.public_entry(phone);
            let commit = external_commit(dock, phone, &entry);
            dock.node.request(dock.id(phone), commit);
            dock.ask(phone, Need::Rejoin);
        });
    }
}

/// An attacker's spare devices, which are in the group if `seated`.
fn spares(dock: &Dock, phone: usize, seated: bool) -> Vec<usize> {
    let (person, public) =
        (dock.phones[phone].identity.account(), dock.phones[phone].mls().public());
    let is_spare = |it: &usize| *it != phone && dock.phones[*it].identity.account() == person;
    let is_seated = |it: &usize| public.member_by_id(dock.id(*it).into()).is_some();
    (0..dock.phones.len()).filter(is_spare).filter(|it| is_seated(it) == seated).collect()
}

/// Puts back the spare devices that are out, in a commit that may also remove one.
fn refill(dock: &mut Dock, phone: usize) -> Vec<Proposal> {
    spares(dock, phone, false).into_iter().map(|spare| dock.add(spare)).collect()
}

#[test]
fn adding_and_removing_ones_own_devices_does_not_starve_a_sender() {
    let by_commit: Attack = |dock, phone, turn| {
        let mut proposals = refill(dock, phone);
        let spare = spares(dock, phone, true).pop();
        proposals.extend(spare.map(|spare| dock.phones[phone].remove(dock.id(spare))));
        commit(dock, phone, proposals, turn);
    };
    let by_request: Attack = |dock, phone, turn| match (spares(dock, phone, true).pop(), turn) {
        (Some(spare), None) => {
            let removals = vec![dock.phones[phone].removal(dock.id(spare))];
            dock.node.request(dock.id(phone), Ask { group: GROUP, removals, ..Ask::default() });
        }
        (_, turn) => {
            let is_limited = turn.as_ref().is_some_and(|turn| turn.removals_only);
            let proposals = if is_limited { Vec::new() } else { refill(dock, phone) };
            commit(dock, phone, proposals, turn);
        }
    };
    for (people, devices, attack) in
        [(1, 2, by_commit), (8, 2, by_commit), (1, 63, by_request), (4, 20, by_request)]
    {
        let (mut dock, attackers) = with_attackers(people);
        dock.add_siblings(attackers.clone(), devices);
        assert_harmless(dock, attackers, attack);
    }
}

#[test]
fn a_person_over_the_rate_limit_can_still_have_others_removed_and_nobody_else_waits() {
    let mut dock = Dock::open(4);
    let sibling = dock.add_siblings(1..2, 1).start;
    dock.join(sibling);
    for _ in 0..5 {
        dock.node.wait(Duration::from_millis(700));
        let entry = dock.entry(sibling, 0, true);
        dock.phones[sibling].group = None;
        let commit = external_commit(&mut dock, sibling, &entry);
        assert_eq!(dock.refusal(sibling, commit), None);
        dock.follow();
    }
    let commit = dock.build(1, vec![]);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Overloaded));
    dock.commit(2, vec![]);

    dock.ask_to_remove(1, 3);
    dock.node.wait(Duration::from_millis(250));
    let turn = dock.only_turn();
    assert!(turn.1.removals_only);
    dock.take(turn);
    dock.node.wait(Duration::from_secs(2));
    dock.commit(1, vec![]);
}

#[test]
fn a_person_who_revokes_device_after_device_cannot_add_more_at_once() {
    let mut dock = Dock::open(2);
    dock.node.online = vec![dock.id(0)];
    for sibling in dock.add_siblings(1..2, 8) {
        dock.node.request(dock.id(1), dock.phones[1].identity.revoke(dock.id(sibling)));
        let turn = dock.only_turn();
        dock.take(turn);
    }
    let spare = dock.sponsor(1);
    let add = dock.add(spare);
    let commit = dock.build(1, vec![add]);
    assert_eq!(dock.refusal(1, commit), Some(Reason::Overloaded));
}

#[test]
fn a_long_queue_of_rejoins_does_not_keep_other_changes_waiting() {
    let mut dock = Dock::open(12);
    (1..12).for_each(|phone| dock.ask(phone, Need::Rejoin));
    dock.ask(0, Need::Turn);
    let entry = dock.public_entry(1);
    let commit = external_commit(&mut dock, 1, &entry);
    dock.node.request(dock.id(1), commit);
    assert_eq!(dock.only_turn().0, 0);
}

#[test]
fn a_member_that_keeps_poisoning_cannot_use_up_its_victims_rate_limit() {
    // Phone 1's owner has four devices, and is too few to have phone 2 suspended.
    let mut dock = Dock::open(8);
    let victims = Vec::from_iter(dock.add_siblings(1..2, 3).chain([1]));
    dock.node.wait(Duration::from_secs(60));
    victims.iter().for_each(|phone| dock.phones[*phone].group = None);
    for _ in 0..3 {
        dock.commit(2, vec![]);
        let unreadable = dock.phones[2].mls().epoch().0;
        for &phone in &victims {
            let ask = Ask { group: GROUP, need: Need::Rejoin.into(), unreadable, ..Ask::default() };
            let entry = dock.public_entry(phone);
            dock.node.request(dock.id(phone), ask);
            let commit = external_commit(&mut dock, phone, &entry);
            dock.node.request(dock.id(phone), commit);
            dock.follow();
            assert_eq!(dock.phones[2].mls().epoch().0, entry.epoch + 1, "it could not rejoin");
            // Long enough for the group's own limit, and for a turn to reseat to lapse.
            dock.node.wait(Duration::from_secs(1));
        }
    }
}

/// Has a phone rejoin with no report, as after a spoilt Welcome. Returns whether it could.
fn rejoins_unreported(dock: &mut Dock, phone: usize) -> bool {
    dock.phones[phone].group = None;
    dock.ask(phone, Need::Rejoin);
    let entry = dock.public_entry(phone);
    let commit = external_commit(dock, phone, &entry);
    dock.node.request(dock.id(phone), commit);
    dock.follow();
    // Long enough for the group's own limit.
    dock.node.wait(Duration::from_secs(1));
    dock.phones[0].mls().epoch().0 == entry.epoch + 1
}

#[test]
fn spoilt_welcomes_do_not_use_up_their_victims_rate_limit() {
    let mut dock = Dock::open(4);
    for _ in 0..3 {
        for phone in dock.add_siblings(1..2, 4) {
            assert!(rejoins_unreported(&mut dock, phone), "it could not rejoin");
        }
    }
}

#[test]
fn an_addition_excuses_one_rejoin_each_for_four_of_a_persons_devices() {
    // The person's own bucket then holds six, with what it gains meanwhile.
    for (devices, each, taken) in [(1, 12, 1 + 6), (12, 1, 4 + 6)] {
        let mut dock = Dock::open(4);
        let phones = dock.add_siblings(1..2, devices).flat_map(|it| [it].repeat(each));
        assert_eq!(phones.take_while(|it| rejoins_unreported(&mut dock, *it)).count(), taken);
    }
}

#[test]
fn a_reported_commits_author_waits_for_each_victims_rejoin_but_only_once_for_each() {
    let mut dock = Dock::open(8);
    dock.commit(2, vec![]);
    let first = dock.phones[2].mls().epoch().0;
    dock.commit(2, vec![]);
    let mut is_held_after_rejoin = |phone: usize, unreadable| {
        // Long enough for any hold to end, and for a turn to reseat to lapse.
        dock.node.wait(Duration::from_secs(2));
        dock.phones[phone].group = None;
        let ask = Ask { group: GROUP, need: Need::Rejoin.into(), unreadable, ..Ask::default() };
        let entry = dock.public_entry(phone);
        dock.node.request(dock.id(phone), ask);
        let commit = external_commit(&mut dock, phone, &entry);
        dock.node.request(dock.id(phone), commit);
        dock.follow();
        assert_eq!(dock.phones[2].mls().epoch().0, entry.epoch + 1, "it could not rejoin");
        dock.node.wait(Duration::from_secs(1));
        let ask = Ask { group: GROUP, need: Need::Turn.into(), ..Ask::default() };
        dock.refusal(2, ask) == Some(Reason::Overloaded)
    };
    assert!(is_held_after_rejoin(1, first));
    assert!(is_held_after_rejoin(3, first));
    assert!(!is_held_after_rejoin(1, first + 1));
}

/// Whichever of the two has not just been reported asks at once, and the victim needs over a second.
#[test]
fn two_members_that_poison_in_turn_leave_their_victim_a_change_of_its_own() {
    let mut dock = Dock::open(8);
    dock.commit(2, vec![]);
    for (round, other) in [3, 2, 3].into_iter().enumerate() {
        dock.phones[1].group = None;
        let unreadable = dock.phones[0].mls().epoch().0;
        let ask = Ask { group: GROUP, need: Need::Rejoin.into(), unreadable, ..Ask::default() };
        let entry = dock.public_entry(1);
        dock.node.request(dock.id(1), ask);
        let commit = external_commit(&mut dock, 1, &entry);
        dock.node.request(dock.id(1), commit);
        dock.follow();
        dock.turns();
        if round == 0 {
            // A turn to reseat lapses, and nothing is known against the second member yet.
            dock.node.wait(Duration::from_secs(2));
            dock.commit(other, vec![]);
            dock.node.wait(Duration::from_secs(2));
            continue;
        }
        dock.ask(other, Need::Turn);
        dock.node.wait(Duration::from_millis(900));
        // The first time it wants nothing, and the other member waits only for a moment.
        if round == 1 {
            dock.node.wait(Duration::from_millis(100));
            let turn = dock.only_turn();
            dock.take(turn);
            dock.node.wait(Duration::from_secs(2));
        } else {
            let (asker, signature) = (dock.id(1), vec![0; 64].into());
            let additions = vec![Addition { asker, signature, ..Addition::default() }];
            dock.node.request(asker, Ask { group: GROUP, additions, ..Ask::default() });
            dock.node.wait(Duration::from_millis(400));
            dock.ask(1, Need::Proposal);
            assert_eq!(dock.only_turn().0, 1, "the victim would have been cut off again");
        }
    }
}

#[test]
fn a_stream_of_removals_does_not_starve_a_slow_sender() {
    let mut dock = Dock::open(80);
    let (mut in_flight, mut targets) = (VecDeque::new(), 2..80);
    dock.ask_to_remove(0, targets.next().unwrap());
    for now in 0..600 {
        if let Some(turn) = dock.turns().pop() {
            dock.take(turn);
            dock.ask_to_remove(0, targets.next().unwrap());
            // The sender encrypts again for each epoch, and needs a second to be heard.
            in_flight.push_back((now + 2 * SENDER_STEPS, dock.phones[SENDER].post(1)));
        }
        if let Some((_, post)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            dock.node.request(dock.id(SENDER), post);
        }
        dock.node.wait(STEP);
    }
    assert!(!dock.messages().is_empty(), "no message was taken in 30 s");
}

/// Bug H18. The sender needs two seconds to be heard, which is longer than the usual stretched gap.
#[test]
fn a_stream_of_removals_does_not_starve_a_sender_that_is_slower_than_a_stretched_gap() {
    let mut dock = Dock::open(80);
    let (mut in_flight, mut targets) = (VecDeque::new(), 2..80);
    dock.ask_to_remove(0, targets.next().unwrap());
    for now in 0..600 {
        if let Some(turn) = dock.turns().pop() {
            dock.take(turn);
            dock.ask_to_remove(0, targets.next().unwrap());
            in_flight.push_back((now + 4 * SENDER_STEPS, dock.phones[SENDER].post(1)));
        }
        if let Some((_, post)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            dock.node.request(dock.id(SENDER), post);
        }
        dock.node.wait(STEP);
    }
    assert!(!dock.messages().is_empty(), "no message was taken in 30 s");
}

/// The slow sender never gets its message in, so each gap that may be stretched is, to its end.
#[test]
fn a_stretched_gap_lets_in_nothing_that_was_written_after_its_removal_was_due() {
    let mut dock = Dock::open(80);
    let (stale, mut targets) = (dock.phones[SENDER].post(1), 3..80);
    let (mut sequence, mut waited, mut stretched) = (1, 0, 0);
    dock.ask_to_remove(0, targets.next().unwrap());
    for _ in 0..600 {
        if let Some(turn) = dock.turns().pop() {
            dock.take(turn);
            dock.ask_to_remove(0, targets.next().unwrap());
            (waited, stretched) = (0, stretched + u32::from(waited > 13));
        }
        dock.node.request(dock.id(SENDER), stale.clone());
        let is_taken = dock.post(2, sequence).is_none();
        sequence += u64::from(is_taken);
        assert_eq!(is_taken, waited < 12, "{:?} after the removal was asked for", waited * STEP);
        assert!(waited * STEP <= Duration::from_millis(1500), "the commit is too late");
        dock.node.wait(STEP);
        waited += 1;
    }
    assert!((2..=8).contains(&stretched), "{stretched} gaps were stretched");
}

/// It names a sequence number far ahead in a stale message, so that all of its own would be let in.
#[test]
fn a_device_cannot_put_off_its_own_removal_by_pretending_to_starve() {
    let mut dock = Dock::open(80);
    let (stale, mut targets) = (dock.phones[SENDER].post(1 << 40), 3..80);
    for round in 0..40 {
        // Once the stream is long, it pretends for just long enough to be thought starving.
        let target = if round == 39 { SENDER } else { targets.next().unwrap() };
        if round >= 35 {
            assert_eq!(dock.refusal(SENDER, stale.clone()), Some(Reason::WrongEpoch));
        }
        dock.ask_to_remove(0, target);
        dock.node.wait(Duration::from_millis(600));
        let turn = dock.turns().pop();
        dock.take(turn.unwrap_or_else(|| panic!("removal {round} was put off")));
    }
}

/// The bytes a second that a small group takes from these phones, each of which offers 2 MB.
fn flood(senders: Range<usize>, seconds: usize) -> usize {
    let mut dock = Dock::open(senders.end + 1);
    let mut taken = vec![0; senders.end];
    for _ in 0..seconds * 20 {
        for sender in senders.clone() {
            let data = sequence_data(taken[sender] as u64 + 1);
            let Phone { group, rng, .. } = &mut dock.phones[sender];
            let sealed = group.as_mut().unwrap().encrypt(&[0; 97_000], &data, Padding::None, rng);
            let post =
                Post { group: GROUP, ciphertext: sealed.unwrap().into(), ..Default::default() };
            taken[sender] += usize::from(dock.refusal(sender, post).is_none());
        }
        dock.node.wait(STEP);
    }
    assert_eq!(dock.post(0, 1), None, "a bystander was refused");
    taken.iter().sum::<usize>() * 97_000 / seconds
}

/// A reader that has fallen behind may fetch history at as little as 650 kB a second.
#[test]
fn one_member_cannot_fill_a_small_groups_log_faster_than_a_reader_catches_up() {
    let rate = flood(SENDER..SENDER + 1, 30);
    assert!(rate <= 650_000, "{rate} bytes a second");
}

#[test]
fn nor_can_four_members_together() {
    let rate = flood(SENDER..SENDER + 4, 30);
    assert!(rate <= 650_000, "{rate} bytes a second");
}

/// Bug N78. Each of these commits shuts out the messages in flight, and so pauses the group for a second.
#[test]
fn colluders_who_remove_devices_of_their_own_delay_a_change_by_under_ten_seconds() {
    let mut dock = Dock::open(20);
    dock.add_siblings(1..20, 1);
    (1..20).chain([0]).for_each(|phone| dock.ask(phone, Need::Turn));
    for _ in 0..200 {
        for (phone, turn) in dock.turns() {
            if phone == 0 {
                return;
            }
            let removal = dock.phones[phone].remove(dock.id(spares(&dock, phone, true)[0]));
            commit(&mut dock, phone, vec![removal], Some(turn));
            dock.follow();
        }
        dock.node.wait(STEP);
    }
    panic!("no turn in 10 s");
}

#[test]
fn colluders_who_rejoin_on_ordinary_turns_delay_a_change_by_under_ten_seconds() {
    let mut dock = Dock::open(20);
    (1..20).chain([0]).for_each(|phone| dock.ask(phone, Need::Turn));
    for _ in 0..200 {
        for (phone, _) in dock.turns() {
            if phone == 0 {
                return;
            }
            dock.phones[phone].group = None;
            let entry = dock.public_entry(phone);
            let commit = external_commit(&mut dock, phone, &entry);
            dock.node.request(dock.id(phone), commit);
        }
        dock.node.wait(STEP);
    }
    panic!("no turn in 10 s");
}

/// Bug N78. Eight other turns go after each rejoin, and the colluders use nearly all of each lease.
#[test]
fn six_colluders_who_rejoin_and_dawdle_delay_a_rejoin_by_under_ten_seconds() {
    let mut dock = Dock::open(7);
    (3..7).for_each(|phone| dock.phones[phone].group = None);
    (3..7).chain([0]).for_each(|phone| dock.ask(phone, Need::Rejoin));
    let end = dock.node.host.now.instant + Duration::from_secs(10);
    while dock.node.host.now.instant < end {
        let Some((phone, turn)) = dock.turns().pop() else {
            dock.node.wait(STEP);
            continue;
        };
        if phone == 0 {
            return;
        } else if turn.group_info.is_empty() {
            dock.node.wait(7 * STEP);
            commit(&mut dock, phone, vec![], Some(turn));
        } else {
            let entry = dock.public_entry(phone);
            let commit = external_commit(&mut dock, phone, &entry);
            [1, 2].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
            dock.node.request(dock.id(phone), commit);
        }
        dock.follow();
        [1, 2].into_iter().for_each(|phone| dock.ask(phone, Need::Turn));
    }
    panic!("no turn in 10 s");
}

/// Whether phone 0, which answers a Turn in half a second, rejoins within ten while others'
/// devices keep doing so. A removal that none of them commits may be waiting.
fn rejoins_among_strangers(is_removing: bool) -> bool {
    let (mut dock, strangers) = (Dock::open(9), 3..9);
    dock.phones.iter_mut().skip(3).for_each(|phone| phone.group = None);
    dock.phones[0].group = None;
    if is_removing {
        dock.ask_to_remove(2, 2);
    }
    let mut answers = VecDeque::new();
    for step in 0..200 {
        strangers.clone().chain([0]).for_each(|phone| dock.ask(phone, Need::Rejoin));
        for (phone, _) in dock.turns() {
            let entry = dock.public_entry(phone);
            let commit = external_commit(&mut dock, phone, &entry);
            match phone {
                0 => answers.push_back((step + SENDER_STEPS, commit)),
                _ => dock.node.request(dock.id(phone), commit),
            }
        }
        if let Some((_, commit)) = answers.pop_front_if(|(due, _)| *due <= step) {
            let before = dock.public_entry(1).epoch;
            dock.node.request(dock.id(0), commit);
            if dock.public_entry(1).epoch > before {
                return true;
            }
        }
        dock.node.wait(STEP);
    }
    false
}

/// Bug N198. A waiting removal cuts a slow phone's lease short.
#[test]
fn strangers_delay_a_rejoin_while_a_removal_waits_by_under_ten_seconds() {
    assert!(rejoins_among_strangers(false), "the control has failed");
    assert!(rejoins_among_strangers(true), "the rejoin is still waiting");
}
