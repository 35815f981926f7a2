//! How each intent ended (P14), that no long addition starved, and that no message overtook its
//! sender's earlier addition or removal.

use std::collections::{BTreeMap, BTreeSet};

use hawser_client::{GroupEvent, Intent, Outcome};
use hawser_protocol::wire::{Reason, record::Body};
use hawser_protocol::{AccountId, DeviceId};

use super::diary::{Diary, Order};
use super::epochs::{Epochs, Path};
use super::ledger::policies_in;
use super::messages::{Fate, is_restricted, letters};
use crate::violation::{Verdict, broken, ensure};

/// An addition of more devices than this makes its commits smaller until one wins, which takes fewer
/// epochs than the second.
const LONG_ADDITION: usize = 32;
const LOST_EPOCHS: usize = 10;

/// One intent's time.
#[derive(Clone, Copy)]
struct Life {
    id: u64,
    /// The last epoch that its device had shown when it was made.
    made_in: u64,
    ended_ms: u64,
}

pub(super) fn check(epochs: &Epochs, diaries: &[&Diary], drained: bool) -> Verdict {
    let group = epochs.group;
    for (phone, diary) in diaries.iter().enumerate() {
        let (mut outcomes, letters) = (BTreeMap::new(), letters(epochs, diary)?);
        for (time_ms, event) in diary.seen_in(group) {
            if let GroupEvent::Ended { intent, outcome } = event {
                let once = outcomes.insert(*intent, (time_ms, outcome)).is_none();
                ensure!(once, Answered, "wish {intent} of phone {phone} in {group} ended twice");
            }
        }
        // The first epoch with all the additions and removals that this device has asked for so
        // far, and whether one of those has yet to end.
        let (mut floor, mut unended) = (0, false);
        for command in diary.told_in(group) {
            match (&command.order, command.id) {
                (Order::Intent(intent, made_in), id) => {
                    let holds = matches!(
                        intent,
                        Intent::Add(_) | Intent::Remove(_) | Intent::RemovePeople(_)
                    );
                    let lost = most_epochs_lost(epochs, diary, id, intent);
                    ensure!(
                        lost < LOST_EPOCHS,
                        Answered,
                        "addition {id} of phone {phone} in {group} lost {lost} epochs in a row"
                    );
                    let Some((ended_ms, outcome)) = outcomes.remove(&id) else {
                        unended |= holds;
                        ensure!(
                            !drained || diary.revoked,
                            Drains,
                            "{intent:?} of phone {phone} in {group} never ended"
                        );
                        continue;
                    };
                    let life = Life { id, made_in: *made_in, ended_ms };
                    let just =
                        diary.restored || is_just(epochs, diaries, phone, intent, life, outcome);
                    ensure!(
                        just,
                        Answered,
                        "wish {id}, {intent:?}, of phone {phone} in {group} ended as {outcome:?}"
                    );
                    if let (true, Outcome::Done { epoch }) = (holds, outcome) {
                        floor = floor.max(*epoch);
                    }
                }
                (Order::Send(_), id) => {
                    let fate = letters.iter().find(|letter| letter.id == id).map(|it| it.fate);
                    let early =
                        matches!(fate, Some(Fate::Saved { epoch, .. }) if unended || epoch < floor);
                    ensure!(
                        !early || diary.restored,
                        Immediate,
                        "phone {phone} sent {fate:?} to {group} ahead of its earlier addition or removal"
                    );
                }
                (Order::Create, _) => {}
            }
        }
        if let Some((intent, _)) = outcomes.first_key_value() {
            broken!(Answered, "phone {phone} never made wish {intent} in {group}, but it ended");
        }
    }
    Ok(())
}

/// The most epochs in a row for which a long addition was uploaded, and that added none of its devices.
fn most_epochs_lost(epochs: &Epochs, diary: &Diary, id: u64, intent: &Intent) -> usize {
    let devices = match intent {
        Intent::Add(devices) if devices.len() > LONG_ADDITION => devices,
        _ => return 0,
    };
    let offered = diary.seen_in(epochs.group).filter_map(|(_, event)| match event {
        GroupEvent::Uploaded(upload) if upload.intents.contains(&id) => Some(upload.epoch),
        _ => None,
    });
    let is_won = |epoch: &u64| {
        let change = epochs.all.get(epoch).and_then(|it| it.change);
        change.is_none_or(|it| it.added.iter().any(|it| devices.contains(it)))
    };
    let offered = Vec::from_iter(BTreeSet::from_iter(offered));
    offered.split(is_won).map(<[u64]>::len).max().unwrap_or(0)
}

fn is_just(
    epochs: &Epochs,
    diaries: &[&Diary],
    phone: usize,
    intent: &Intent,
    life: Life,
    outcome: &Outcome,
) -> bool {
    let made_in = life.made_in;
    let (diary, Path { removals, gaps, .. }) = (diaries[phone], &epochs.paths[phone]);
    let changes = || epochs.all.values().filter_map(|epoch| epoch.change);
    // A commit that no member saw may have added anyone.
    let added_by = |epoch: u64, device: &DeviceId| {
        let earlier = || epochs.all.range(..=epoch);
        let unseen = earlier()
            .zip(0..)
            .any(|((number, it), place)| *number != place || *number > 0 && it.change.is_none());
        unseen || earlier().any(|(_, it)| it.change.is_some_and(|it| it.added.contains(device)))
    };
    let all_added_by = |epoch: u64, devices: &[DeviceId]| {
        let is_in = |it: &DeviceId| epochs.has(0, *it) || added_by(epoch, it);
        let by_name = diary.by_name.contains(&(epochs.group, life.id));
        // A person is added without a phone that has expired. Phones are owned in pairs.
        let is_spared = |device: &DeviceId| {
            let had_expired = |it: &Diary| it.expired_ms.is_some_and(|ms| ms <= life.ended_ms);
            let at = diaries.iter().position(|it| it.device == *device && had_expired(it));
            by_name && at.and_then(|at| diaries.get(at ^ 1)).is_some_and(|it| is_in(&it.device))
        };
        devices.iter().all(|device| is_in(device) || is_spared(device))
    };
    match outcome {
        Outcome::Done { epoch } => {
            let change = epochs.all.get(epoch).and_then(|epoch| epoch.change);
            let removed_by = |device| {
                let since = epochs.all.range(..=epoch).filter(|(number, _)| **number > made_in);
                since.filter_map(|(_, it)| it.change).any(|it| it.removed.contains(device))
            };
            match intent {
                Intent::Add(devices) => all_added_by(*epoch, devices),
                // Another member may have added back one that was removed first, since the intent.
                Intent::Remove(devices) => {
                    let is_out = |device| !epochs.has(*epoch, device);
                    devices.iter().copied().any(is_out)
                        && devices.iter().all(|device| is_out(*device) || removed_by(device))
                }
                Intent::Leave => removals.contains(epoch),
                Intent::Rotate => change.is_some_and(|it| it.updated.contains(&diary.device)),
                Intent::SetPolicy(policy) => changes().any(|it| it.policy.as_ref() == Some(policy)),
                // A group in which every member is departing ends with no commit.
                Intent::RemovePeople(_)
                    if removals.contains(epoch) && is_over(epochs, diaries, *epoch) =>
                {
                    true
                }
                Intent::RemovePeople(people) if crate::harsh::on("people") => {
                    let theirs = diaries
                        .iter()
                        .enumerate()
                        .filter(|(at, _)| people.contains(&format!("person{}", at / 2)));
                    let is_in = |it: &Diary, epoch| {
                        epochs.ledger.was_member(epochs.group, it.device, epoch)
                    };
                    people.iter().all(|person| {
                        let theirs =
                            theirs.clone().filter(|(at, _)| *person == format!("person{}", at / 2));
                        (made_in..=*epoch)
                            .any(|epoch| !theirs.clone().any(|(_, it)| is_in(it, epoch)))
                    })
                }
                Intent::AddPeople(_) | Intent::RemovePeople(_) | Intent::EditPolicy(_) => true,
            }
        }
        Outcome::Moot => {
            // A gap may hide who did it, and a leave is moot if the seat had ended already.
            !gaps.is_empty()
                || (*intent == Intent::Leave && !removals.is_empty())
                || match intent {
                    Intent::Add(devices) => all_added_by(u64::MAX, devices),
                    Intent::Remove(devices) => {
                        devices.iter().all(|device| changes().any(|it| it.removed.contains(device)))
                    }
                    Intent::SetPolicy(_) => true,
                    // Only attackers are removed so, and they may have left by themselves.
                    Intent::RemovePeople(_) => {
                        !epochs.ledger.hostile.is_empty() || crate::harsh::on("people")
                    }
                    _ => false,
                }
        }
        Outcome::Unknown => !gaps.is_empty() || diary.has_quit(epochs.group),
        Outcome::Refused(denial) | Outcome::Partial(denial) => {
            let revoked = |device| diaries.iter().any(|it| it.revoked && it.device == device);
            match (denial.reason, intent) {
                _ if diary.revoked => true,
                // Only a seat that ended since the intent was made excuses it, and not any at all.
                (Reason::NotAMember, _) => {
                    removals.iter().any(|it| *it >= made_in) || diary.has_quit(epochs.group)
                }
                (Reason::WrongEpoch, _) => is_overtaken(epochs, diaries, phone, intent, life),
                // A removal outlasts a gap, except for those who were added in it.
                (Reason::Expired, Intent::Remove(_) | Intent::RemovePeople(_)) => {
                    matches!(outcome, Outcome::Partial(_))
                        && was_added_in_gap(epochs, diaries, phone, intent, life)
                }
                (Reason::Expired, _) if !gaps.is_empty() => true,
                // A device that has been away for a year has no key package left.
                (Reason::Expired, Intent::Add(_)) if crate::harsh::on("days") => true,
                (Reason::Forbidden, Intent::SetPolicy(_)) => true,
                (Reason::Forbidden, Intent::Leave) => would_strand(epochs, diaries, phone, life),
                (
                    Reason::Forbidden,
                    Intent::Add(_) | Intent::Remove(_) | Intent::RemovePeople(_),
                ) => is_restricted(epochs) || removes_admin(epochs, diaries, phone, intent, life),
                (_, Intent::Add(devices)) => devices.iter().copied().any(revoked),
                _ => false,
            }
        }
    }
}

/// Whether, while a leave was pending, its device was the last to stay in a group where somebody's
/// revoked phone may have left her a place. That ends once she is seated again, or struck off.
fn would_strand(epochs: &Epochs, diaries: &[&Diary], phone: usize, life: Life) -> bool {
    let seen = epochs.all.get(&life.made_in).map_or(0, |epoch| epoch.entered.record);
    // Those phones, each with its account once the log has shown that.
    let (mut vacating, mut struck) = (BTreeMap::<DeviceId, Option<AccountId>>::new(), Vec::new());
    epochs.ledger.steps(epochs.group).any(|(record, _, after)| {
        if let Some(Body::Departure(warrants)) = &record.body {
            for it in &warrants.revocations {
                let account = it.amendment.as_ref().map(|it| it.account);
                vacating.entry(it.device).and_modify(|known| *known = account);
            }
            struck.extend(warrants.removals.iter().flat_map(|it| &it.accounts).copied());
        } else if let Some(Body::Commit(_)) = &record.body {
            vacating.retain(|_, account| account.is_none_or(|it| !struck.contains(&it)));
            struck.clear();
        }
        for seated in diaries.iter().filter(|it| !it.revoked && after.stays(it.device)) {
            vacating.retain(|it, _| owner(diaries, *it) != owner(diaries, seated.device));
        }
        let had_ended =
            |it: &Diary| it.revoked_ms.or(it.expired_ms).is_some_and(|ms| ms <= life.ended_ms);
        for it in diaries.iter().filter(|it| had_ended(it) && after.has(it.device)) {
            vacating.entry(it.device).or_insert(None);
        }
        let staying = after.seats.keys().filter(|it| after.stays(**it));
        !vacating.is_empty()
            && record.number >= seen
            && record.time_ms <= life.ended_ms
            && staying.eq([&diaries[phone].device])
    })
}

/// Whether the intent removes a device of somebody else who was an admin while it was pending.
/// The founder is the first.
fn removes_admin(
    epochs: &Epochs,
    diaries: &[&Diary],
    phone: usize,
    intent: &Intent,
    life: Life,
) -> bool {
    let account =
        |device| owner(diaries, device).map(|it| AccountId::from_seed(&format!("person{it}"), &[]));
    let seen = epochs.all.get(&life.made_in).map_or(0, |epoch| epoch.entered.record);
    let mut admins = Vec::new();
    for (record, ..) in epochs.ledger.steps(epochs.group) {
        if let Some(Body::Creation(it)) = &record.body {
            admins.extend(account(it.creator));
        }
        for policy in policies_in(record).filter(|_| record.time_ms <= life.ended_ms) {
            if record.number <= seen {
                admins.clear();
            }
            admins.extend(policy.admins);
        }
    }
    let named = diaries.iter().filter(|it| removes(diaries, intent, it.device));
    let mut owners = named.filter_map(|it| account(it.device));
    owners.any(|it| Some(it) != account(diaries[phone].device) && admins.contains(&it))
}

/// Phones are owned in pairs.
fn owner(diaries: &[&Diary], device: DeviceId) -> Option<usize> {
    diaries.iter().position(|it| it.device == device).map(|at| at / 2)
}

fn removes(diaries: &[&Diary], intent: &Intent, device: DeviceId) -> bool {
    match intent {
        Intent::Remove(devices) => devices.contains(&device),
        Intent::RemovePeople(people) => {
            owner(diaries, device).is_some_and(|it| people.contains(&format!("person{it}")))
        }
        _ => false,
    }
}

/// Whether a device that the removal names was added after the last epoch that its asker had shown,
/// and before it ended, in a record that the asker was told it had missed.
fn was_added_in_gap(
    epochs: &Epochs,
    diaries: &[&Diary],
    phone: usize,
    intent: &Intent,
    Life { made_in, ended_ms, .. }: Life,
) -> bool {
    let seen = epochs.all.get(&made_in).map_or(0, |epoch| epoch.entered.record);
    epochs.ledger.steps(epochs.group).any(|(record, before, after)| {
        let is_added = |it: &DeviceId| !before.has(*it) && after.has(*it);
        record.number > seen
            && record.time_ms <= ended_ms
            && epochs.paths[phone].is_in_gap(record.number)
            && after.seats.keys().any(|it| is_added(it) && removes(diaries, intent, *it))
    })
}

/// Whether the intent would undo something that its device had not shown when it was made, and that
/// was logged before it ended, or is an addition that the device has since asked to undo.
fn is_overtaken(
    epochs: &Epochs,
    diaries: &[&Diary],
    phone: usize,
    intent: &Intent,
    Life { id, made_in, ended_ms }: Life,
) -> bool {
    let group = epochs.group;
    let seen = epochs.all.get(&made_in).map_or(0, |epoch| epoch.entered.record);
    let steps = || {
        let steps = epochs.ledger.steps(group);
        steps.filter(|(record, ..)| record.number > seen && record.time_ms <= ended_ms)
    };
    let owner = |device| owner(diaries, device);
    let is_named = |intent: &Intent, device| removes(diaries, intent, device);
    let is_called_off = |device| {
        let mut later = diaries[phone].told_in(group).filter(|command| command.id > id);
        later.any(|it| matches!(&it.order, Order::Intent(it, _) if is_named(it, device)))
    };
    // A departure and the commit that carries it out can each be the first that a device hears.
    let is_taken_out = |device: DeviceId| {
        let kin = || diaries.iter().map(|it| it.device).filter(|it| owner(*it) == owner(device));
        steps().any(|(record, before, after)| {
            let me = diaries[phone].device;
            let is_own = matches!(&record.body, Some(Body::Commit(it)) if it.committer == me);
            let goes =
                |it| before.stays(it) && !after.stays(it) || before.has(it) && !after.has(it);
            // A device that another member's commit adds at the same time begins a new place.
            goes(device)
                || kin().any(goes) && !kin().any(|it| (is_own || before.has(it)) && after.stays(it))
        })
    };
    match intent {
        Intent::Add(devices) => devices.iter().any(|it| is_called_off(*it) || is_taken_out(*it)),
        Intent::Remove(_) | Intent::RemovePeople(_) => steps().any(|(_, before, after)| {
            after.seats.keys().any(|it| !before.has(*it) && after.has(*it) && is_named(intent, *it))
        }),
        Intent::Leave => {
            let me = diaries[phone].device;
            steps().any(|(_, before, after)| !before.has(me) && after.has(me))
        }
        Intent::SetPolicy(requested) => {
            steps().flat_map(|(record, ..)| policies_in(record)).any(|it| it != *requested)
        }
        _ => false,
    }
}

/// Whether some member saw the group end, in place of this epoch.
fn is_over(epochs: &Epochs, diaries: &[&Diary], epoch: u64) -> bool {
    let end = GroupEvent::Removed { epoch, by: None, asker: None, is_forgotten: false };
    epochs.all.range(epoch..).next().is_none()
        && diaries.iter().any(|it| it.seen_in(epochs.group).any(|(_, event)| *event == end))
}

#[cfg(test)]
mod tests {
    use hawser_client::{Entered, Event, Via};
    use hawser_protocol::GroupId;
    use hawser_protocol::wire::{
        CommitBody, CreationBody, Message, Record, Removal, Warrants, record::Body,
    };
    use hawser_relay::link::Publication;

    use super::super::Ledger;
    use super::*;

    #[test]
    fn an_addition_may_leave_out_a_phone_only_if_it_named_the_owner_and_the_phone_has_ended() {
        let (group, ids) = (GroupId::default(), [0, 1, 2, 3].map(|low| DeviceId { high: 0, low }));
        let is_just = |by_name: bool, expired_ms: Option<u64>| {
            let (mut diaries, ledger) = (ids.map(Diary::new), Ledger::default());
            diaries[0].by_name.extend(by_name.then_some((group, 1)));
            (diaries[2].revoked, diaries[2].expired_ms) = (expired_ms.is_some(), expired_ms);
            let (commit, agreement, via) = ([0; 32], [0; 32], Via::Founding);
            let entered = Entered { epoch: 0, record: 0, time_ms: 0, commit, agreement, via };
            diaries[3].events.push((0, Event::Group(group, GroupEvent::Entered(entered))));
            let diaries = diaries.each_ref();
            let epochs = Epochs::gather(group, &diaries, &ledger).unwrap();
            let (intent, life) =
                (Intent::Add(ids[2..].into()), Life { id: 1, made_in: 0, ended_ms: 0 });
            [Outcome::Done { epoch: 0 }, Outcome::Moot]
                .map(|it| super::is_just(&epochs, &diaries, 0, &intent, life, &it))
        };
        assert_eq!(is_just(true, Some(0)), [true; 2]);
        assert_eq!([is_just(false, Some(0)), is_just(true, None)], [[false; 2]; 2]);
        assert_eq!(is_just(true, Some(1)), [false; 2], "it expired only afterwards");
    }

    #[test]
    fn an_addition_yields_only_to_its_persons_departure_and_only_once_that_is_logged() {
        let (group, ids) = (GroupId::default(), [0, 1, 2, 3].map(|low| DeviceId { high: 0, low }));
        let is_just = |seated: &[DeviceId], ended_ms| {
            let removal = Removal { epoch: 1, targets: vec![ids[3]], ..Removal::default() };
            let bodies = [
                Body::Creation(CreationBody { creator: ids[0], epoch: 0, ..<_>::default() }),
                Body::Commit(CommitBody { epoch: 1, added: seated.into(), ..<_>::default() }),
                Body::Departure(Warrants { removals: vec![removal], ..Warrants::default() }),
            ];
            let mut ledger = Ledger::default();
            for (number, body) in (0..).zip(bodies) {
                let record = Record { number, time_ms: number, body: Some(body), ..<_>::default() };
                let (record, seating) = (record.encode_to_vec().into(), None);
                ledger.note(&Publication { group, number, record, seating }, 2).unwrap();
            }
            let diaries = ids.map(Diary::new);
            let diaries = diaries.each_ref();
            let epochs = Epochs::gather(group, &diaries, &ledger).unwrap();
            let life = Life { id: 1, made_in: 0, ended_ms };
            is_overtaken(&epochs, &diaries, 0, &Intent::Add(vec![ids[2]]), life)
        };
        assert!(is_just(&ids[3..], 2));
        assert!(!is_just(&ids[3..], 1), "it was refused before the departure");
        assert!(!is_just(&ids[2..], 2), "the person stays");
    }

    #[test]
    fn a_removal_may_spare_only_a_device_that_was_added_in_its_askers_gap() {
        let (group, ids) = (GroupId::default(), [0, 1, 2, 3].map(|low| DeviceId { high: 0, low }));
        let adds = |epoch, device| {
            Body::Commit(CommitBody { epoch, added: vec![device], ..<_>::default() })
        };
        let creation = Body::Creation(CreationBody { creator: ids[0], epoch: 0, ..<_>::default() });
        let mut ledger = Ledger::default();
        for (number, body) in (0..).zip([creation, adds(1, ids[2]), adds(2, ids[3])]) {
            let record = Record { number, time_ms: number, body: Some(body), ..<_>::default() };
            let (record, seating) = (record.encode_to_vec().into(), None);
            ledger.note(&Publication { group, number, record, seating }, 2).unwrap();
        }
        let diaries = ids.map(Diary::new);
        let diaries = diaries.each_ref();
        let mut epochs = Epochs::gather(group, &diaries, &ledger).unwrap();
        epochs.paths[0].gaps.push(2..3);
        let is_just = |targets: &[DeviceId], ended_ms, outcome: fn(_) -> Outcome| {
            let (life, outcome) =
                (Life { id: 1, made_in: 0, ended_ms }, outcome(Reason::Expired.because("")));
            super::is_just(&epochs, &diaries, 0, &Intent::Remove(targets.into()), life, &outcome)
        };
        assert!(is_just(&ids[2..], 2, Outcome::Partial));
        assert!(!is_just(&ids[1..3], 2, Outcome::Partial), "it was added before the gap");
        assert!(!is_just(&ids[2..], 1, Outcome::Partial), "it was added after the removal ended");
        assert!(!is_just(&ids[2..], 2, Outcome::Refused), "the other must still be removed");
    }
}
