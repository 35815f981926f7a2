//! Who decrypted what: P7, P9 and P10.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_client::{Entered, Failure, GroupEvent, Intent, MessageId, Outcome, Received, Via};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Reason};

use super::diary::{Command, Diary, Order};
use super::epochs::Epochs;
use super::excuses::Unread;
use crate::violation::{Verdict, broken, ensure};

/// A message, as its sender knows it.
pub(super) struct Letter<'a> {
    pub(super) id: MessageId,
    payload: &'a Bytes,
    pub(super) fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Pending,
    Saved {
        epoch: u64,
        record: u64,
    },
    NeverSent,
    /// Its sender lost its seat inside a gap.
    Unknown,
}

/// Whether a device called a message's fate unknown, other than on reading a removal so old that
/// a later seat, in which another copy of it had sent that message, could have been forgotten.
fn has_needless_doubt(epochs: &Epochs, diary: &Diary) -> bool {
    let mut removal = None;
    diary.seen_in(epochs.group).any(|(time_ms, event)| {
        match event {
            GroupEvent::Removed { epoch, .. } => removal = epochs.all.get(epoch),
            GroupEvent::Entered(_) => removal = None,
            _ => {}
        }
        let is_old = |record| epochs.ledger.may_have_expired(epochs.group, record, time_ms);
        matches!(event, GroupEvent::Failed { failure: Failure::Unknown, .. })
            && !removal.is_some_and(|it| is_old(it.entered.record))
    })
}

pub(super) fn check(epochs: &Epochs, diaries: &[&Diary], drained_ms: Option<u64>) -> Verdict {
    let (group, drained) = (epochs.group, drained_ms.is_some());
    for (sender, diary) in diaries.iter().enumerate() {
        let letters = letters(epochs, diary)?;
        let mut fates: Vec<_> = letters.iter().map(|letter| letter.fate).collect();
        let pending = letters.iter().find(|letter| letter.fate == Fate::Pending);
        if let Some(Letter { id, .. }) = pending.filter(|_| drained && !diary.has_quit(group)) {
            broken!(Drains, "message {id} of phone {sender} to {group} never ended");
        }

        if crate::harsh::on("strict") && drained && !diary.has_quit(group) {
            let saved = fates.iter().filter(|it| matches!(it, Fate::Saved { .. })).count();
            let logged = epochs.ledger.count_messages(group, diary.device);
            ensure!(
                saved <= logged,
                Kept,
                "phone {sender} has {saved} saved in {group}, of {logged} logged"
            );
            let unknown = has_needless_doubt(epochs, diary);
            ensure!(
                !unknown || diary.restored || !epochs.paths[sender].gaps.is_empty(),
                Answered,
                "phone {sender} lost track in {group} with no gap"
            );
        }
        let mut heard = Vec::new();
        for (reader, listener) in diaries.iter().enumerate() {
            let mut read = BTreeMap::new();
            for (_, event) in listener.seen_in(group) {
                let GroupEvent::Received(message) = event else { continue };
                let Received { epoch, record, .. } = *message;
                if message.sender != diary.device {
                    continue;
                }
                if diary.ghosts.contains(&message.payload) {
                    let first = listener.seen_in(group).find_map(|(_, it)| match it {
                        GroupEvent::Received(it) if it.payload == message.payload => {
                            Some(it.record)
                        }
                        _ => None,
                    });
                    ensure!(
                        first == Some(record),
                        InOrder,
                        "phone {reader} read a ghost's record {record} of {group} twice"
                    );
                    continue;
                }
                let Some(index) = letters.iter().position(|it| *it.payload == message.payload)
                else {
                    broken!(
                        Delivered,
                        "phone {reader} read record {record} of {group}, which phone {sender} never sent"
                    );
                };
                let rises = read.last_key_value().is_none_or(|(last, _)| *last < index);
                ensure!(
                    rises,
                    InOrder,
                    "phone {reader} read record {record} of {group} twice, or late"
                );
                let entitled = reader != sender
                    && (epochs.has(epoch, listener.device)
                        || epochs.paths[reader].is_in_gap(record)
                            && epochs.ledger.was_member(group, listener.device, epoch));
                ensure!(
                    entitled,
                    Delivered,
                    "phone {reader} read record {record} of {group} from outside epoch {epoch}"
                );
                // Whatever one device was shown counts as saved, for all.
                let (shown, fate) = (Fate::Saved { epoch, record }, fates[index]);
                let agrees = [shown, Fate::Pending, Fate::Unknown].contains(&fate);
                ensure!(
                    agrees,
                    OneLog,
                    "phone {reader} read as {shown:?} of {group} what phone {sender} knows as {fate:?}"
                );
                fates[index] = shown;
                read.insert(index, record);
            }
            heard.push(read);
        }

        for (index, fate) in fates.into_iter().enumerate() {
            let Fate::Saved { epoch, record } = fate else { continue };
            for (number, later) in epochs.all.range(epoch + 1..) {
                let removal = later.change.is_some_and(|change| !change.removed.is_empty());
                let late = removal && record > later.entered.record;
                ensure!(
                    !late,
                    Immediate,
                    "{fate:?} of {group} came after the removal at epoch {number}"
                );
            }
            let Some(now_ms) = drained_ms else { continue };
            for (reader, listener) in diaries.iter().enumerate() {
                let owed = reader != sender
                    && !listener.has_quit(group)
                    && !heard[reader].contains_key(&index)
                    && (epochs.has(epoch, listener.device)
                        || epochs.ledger.was_member(group, listener.device, epoch));
                let unread =
                    Unread { epochs, reader, diaries, diary: listener, epoch, record, now_ms };
                let delivered = !owed || unread.is_excused();
                ensure!(
                    delivered,
                    Delivered,
                    "phone {reader} never read {fate:?} of {group}, from phone {sender}"
                );
            }
        }
    }
    Ok(())
}

/// A device's messages to the group, having checked that they end once and in order.
pub(super) fn letters<'a>(epochs: &Epochs, diary: &'a Diary) -> Verdict<Vec<Letter<'a>>> {
    let (group, device) = (epochs.group, diary.device);
    let sent = diary.told_in(group).filter_map(|command| match &command.order {
        Order::Send(payload) => Some(Letter { id: command.id, payload, fate: Fate::Pending }),
        _ => None,
    });
    let mut letters: Vec<_> = sent.collect();
    let (mut unended, mut seated) = (letters.iter_mut(), true);
    // In a gap, the record from which the log has its next message.
    let mut next = None;
    for (_, event) in diary.seen_in(group) {
        let (id, fate) = match event {
            &GroupEvent::Gap { from, .. } => {
                next = next.or(Some(from));
                continue;
            }
            // A device that reads on after a gap learns what became of its messages as it rejoins.
            GroupEvent::Entered(Entered { via: Via::Commit(_), .. }) => continue,
            GroupEvent::Entered(_) | GroupEvent::Removed { .. } => {
                next = None;
                continue;
            }
            &GroupEvent::Saved { id, epoch: Some(epoch), record: Some(record), .. } => {
                next = next.and(Some(record + 1));
                (id, Fate::Saved { epoch, record })
            }
            &GroupEvent::Saved { id, epoch: told, record, .. } => {
                let logged = next.and_then(|from| epochs.ledger.next_message(group, device, from));
                let fits = |(_, epoch): &_| record.is_none() && told.is_none_or(|it| it == *epoch);
                let Some((record, epoch)) = logged.filter(fits) else {
                    broken!(OneLog, "in {group}, {device} saw {event:?} of {logged:?} in the log");
                };
                next = Some(record + 1);
                (id, Fate::Saved { epoch, record })
            }
            GroupEvent::Failed { id, failure: Failure::Refused(denial) } => {
                let no_room = denial.reason == Reason::TooLarge
                    && epochs.ledger.files_may_be_refused
                    && has_file(diary, group, *id);
                let forbidden = denial.reason == Reason::Forbidden && is_restricted(epochs);
                // A restored device sees only the blank that its original sent in the message's place.
                let by_original = diary.restored
                    && denial.detail.contains("another copy")
                    && (diary.given_up.contains(&(group, *id))
                        || is_restricted(epochs)
                        || epochs.ledger.files_may_be_refused && has_file(diary, group, *id));
                let just = forbidden
                    || by_original
                    || no_room
                    || diary.revoked
                    || follows_failed_removal(diary, group, *id);
                ensure!(just, Answered, "in {group}, {device} saw {event:?}");
                // A blank has taken the file's place in the log.
                let blank = next.and_then(|from| epochs.ledger.next_message(group, device, from));
                next = blank.filter(|_| no_room).map(|(record, _)| record + 1).or(next);
                (*id, Fate::NeverSent)
            }
            GroupEvent::Failed { id, failure: Failure::Moot } => {
                let removed = |(_, it): (u64, &GroupEvent)| {
                    matches!(it, GroupEvent::Removed { .. } | GroupEvent::NotCreated(_))
                };
                seated = seated && !diary.seen_in(group).any(removed);
                ensure!(!seated, Answered, "in {group}, {device} saw {event:?}, but kept its seat");
                (*id, Fate::NeverSent)
            }
            GroupEvent::Failed { id, failure: Failure::Unknown } => {
                // It stands for one of the numbers that the log took inside the gap.
                let logged = next.and_then(|from| epochs.ledger.next_message(group, device, from));
                next = logged.map(|(record, _)| record + 1).or(next);
                (*id, Fate::Unknown)
            }
            _ => continue,
        };
        match unended.next() {
            Some(letter) if letter.id == id => letter.fate = fate,
            _ => broken!(InOrder, "in {group}, {device} saw {event:?} out of turn"),
        }
    }
    Ok(letters)
}

/// Whether a removal that was asked for before this message has failed.
pub(crate) fn follows_failed_removal(diary: &Diary, group: GroupId, id: MessageId) -> bool {
    let has_failed = |removal: u64| {
        diary.seen_in(group).any(|(_, event)| match event {
            GroupEvent::Ended {
                intent,
                outcome: Outcome::Refused(_) | Outcome::Partial(_) | Outcome::Unknown,
            } => *intent == removal,
            _ => false,
        })
    };
    let is_message = |it: &&Command| matches!(it.order, Order::Send(_)) && it.id == id;
    diary.told_in(group).take_while(|it| !is_message(it)).any(|command| {
        matches!(command.order, Order::Intent(Intent::Remove(_) | Intent::RemovePeople(_), _))
            && has_failed(command.id)
    })
}

fn has_file(diary: &Diary, group: GroupId, id: MessageId) -> bool {
    diary.told_in(group).filter(|command| command.id == id).any(|command| match &command.order {
        Order::Send(payload) => Payload::parse(payload).is_some_and(|it| it.as_file().is_some()),
        _ => false,
    })
}

/// Whether any of the group's policies was not open to all.
pub(super) fn is_restricted(epochs: &Epochs) -> bool {
    let seen = epochs.all.values().filter_map(|epoch| epoch.change?.policy.clone());
    let mut policies = seen.chain(epochs.ledger.policies(epochs.group));
    epochs.ledger.began_restricted(epochs.group)
        || policies.any(|policy| [policy.add, policy.remove, policy.post] != [0; 3])
}
