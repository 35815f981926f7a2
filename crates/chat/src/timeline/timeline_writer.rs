//! Turning events into entries.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_device::internal::disambiguate;
use hawser_device::{
    Change, Device, Entered, Event, Failure, GapCause, GroupEvent, GroupView, MessageId, Outcome,
    Peer, Person, Received, RestartState, Via,
};
use hawser_protocol::wire::{Payload, Reason};
use hawser_protocol::{AccountId, DeviceId, GroupId};

use super::gaps::OpenGaps;
use super::{Cause, Entry, Kind, LATEST_MS, Message, Operation, RollChange};

/// Writes a device's timeline.
///
/// By the time that a batch is taken, the device may have forgotten who a removed member was, and
/// what a saved message said. The timeline writer remembers both. Make a new one whenever the
/// device is loaded: it has nothing of its own to save.
pub struct TimelineWriter {
    people: BTreeMap<DeviceId, Peer>,
    /// Each person's devices in each group.
    seats: BTreeMap<GroupId, BTreeMap<String, Vec<DeviceId>>>,
    /// The handles of the people in each group who have no device there.
    awaited: BTreeMap<GroupId, BTreeMap<AccountId, String>>,
    unsent: BTreeMap<(GroupId, MessageId), Bytes>,
    gaps: OpenGaps,
}

impl TimelineWriter {
    /// A timeline writer for a device that has just been made or loaded.
    pub fn new(device: &Device) -> Self {
        let people = [(device.id(), device.identity().certificate().clone().into())].into();
        let mut timeline_writer = Self {
            people,
            seats: BTreeMap::new(),
            awaited: BTreeMap::new(),
            unsent: BTreeMap::new(),
            gaps: OpenGaps::default(),
        };
        for group in device.groups() {
            timeline_writer.meet(Some(group));
            group
                .pending()
                .for_each(|(id, payload)| timeline_writer.queued(group.id(), id, payload.clone()));
        }
        timeline_writer
    }

    /// Must follow each [`Device::send`] and [`Device::send_file`].
    pub fn queued(&mut self, group: GroupId, id: MessageId, payload: Bytes) {
        self.unsent.insert((group, id), payload);
    }

    /// The entries for the [events of a batch](hawser_device::Batch::events) that has just been taken.
    /// The time is by the wall clock, which counts what the device has slept.
    pub fn write(&mut self, device: &Device, events: &[Event], now_ms: u64) -> Vec<Entry> {
        let mut entries = Vec::new();
        for event in events {
            let &Event::Group(group, ref event) = event else { continue };
            if group.is_own_channel() || self.gaps.is_continued_by(group, event) {
                continue;
            }
            if let Some(entry) = self.entry(device, group, event, now_ms) {
                // What a removal leaves undone is listed before it, as part of the membership that it
                // ends. Declining a later request erases all that comes after.
                let is_undone = matches!(
                    entry.kind,
                    Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. }
                );
                let removal = entries.pop_if(|last: &mut Entry| {
                    is_undone && last.group == group && last.kind.seat_end().is_some()
                });
                entries.extend([entry].into_iter().chain(removal));
            }
            let GroupEvent::Received(received) = event else { continue };
            entries.extend(received.overtaken_by.iter().map(|it| Entry {
                group,
                time_ms: it.time_ms,
                ends: None,
                kind: Kind::Reapplied(message(it)),
            }));
        }
        entries
    }

    fn entry(
        &mut self,
        device: &Device,
        group: GroupId,
        event: &GroupEvent,
        now_ms: u64,
    ) -> Option<Entry> {
        let (mut time_ms, mut ends) = (now_ms, None);
        let kind = match event {
            // It is not kept either, as nothing could tell which message to erase it with.
            GroupEvent::Received(it) if Payload::is_passed_over(&it.payload) => return None,
            GroupEvent::Received(received @ Received { author, .. }) => {
                time_ms = received.time_ms;
                self.people.entry(author.device).or_insert_with(|| author.clone());
                // Release 0.1.0 settled no mentions, and a message of the greatest size has no room to.
                let message = message(received);
                let handles = device.group(group).into_iter().flat_map(GroupView::roll);
                let payload = disambiguate(message.payload, handles, usize::MAX);
                Kind::Message(Message { payload, ..message })
            }
            &GroupEvent::Saved { id, epoch, record, time_ms: at } => {
                (time_ms, ends) = (at, Some(Operation::Message(id)));
                let sender = self.peer(device.id());
                let message = |payload: Bytes| match Payload::is_passed_over(&payload) {
                    true => Kind::Disappeared { record, epoch },
                    false => Kind::Message(Message { sender, record, epoch, payload }),
                };
                self.unsent.remove(&(group, id)).map_or(Kind::Done { epoch }, message)
            }
            GroupEvent::Failed { id, failure } => {
                ends = Some(Operation::Message(*id));
                let payload = self.unsent.remove(&(group, *id));
                match failure {
                    Failure::Unknown => {
                        let ending = device.check_valid().err().map(|it| it.to_string());
                        Kind::Unknown {
                            reason: ending.unwrap_or_else(|| failure.to_string()),
                            payload,
                        }
                    }
                    _ => {
                        let advice = advice(failure, payload.as_deref(), device.group(group));
                        let reason = format!("{failure}{}", advice.unwrap_or_default());
                        Kind::Failed { reason, payload }
                    }
                }
            }
            &GroupEvent::Entered(Entered {
                record,
                epoch,
                agreement,
                ref via,
                time_ms: at,
                ..
            }) => {
                (time_ms, ends) = (at, (*via == Via::Founding).then_some(Operation::Creation));
                Kind::Epoch { epoch, agreement, cause: self.cause(via, record, device, group) }
            }
            &GroupEvent::Moved(to) => {
                let moved = self.unsent.extract_if((group, 0)..=(group, u64::MAX), |_, _| true);
                let moved = Vec::from_iter(moved.map(|((_, id), payload)| ((to, id), payload)));
                self.unsent.extend(moved);
                return None;
            }
            GroupEvent::NotCreated(denial) => {
                ends = Some(Operation::Creation);
                Kind::Failed { reason: denial.to_string(), payload: None }
            }
            GroupEvent::Ended { intent, outcome } => {
                ends = Some(Operation::Intent(*intent));
                match outcome {
                    Outcome::Done { epoch } => Kind::Done { epoch: Some(*epoch) },
                    Outcome::Moot => Kind::Done { epoch: None },
                    Outcome::Unknown => {
                        let reason = "this device cannot read the records that would tell".into();
                        Kind::Unknown { reason, payload: None }
                    }
                    Outcome::Partial(why) => Kind::Partial { reason: why.to_string() },
                    Outcome::Refused(why) => {
                        Kind::Failed { reason: why.to_string(), payload: None }
                    }
                }
            }
            &GroupEvent::Removed { epoch, is_forgotten: true, .. } => {
                Kind::Forgotten { unentered: epoch }
            }
            GroupEvent::Removed { epoch, asker, .. } => {
                Kind::Removed { epoch: *epoch, by: asker.clone() }
            }
            GroupEvent::Renamed { by, name } => {
                Kind::Renamed { by: self.peer(*by), name: name.clone() }
            }
            &GroupEvent::Undecryptable { record, sender, ref author } => {
                let sender = author.clone().unwrap_or_else(|| self.peer(sender));
                Kind::Undecryptable { record, sender }
            }
            GroupEvent::Gap { from, cause, authors } => {
                let reason = match &authors[..] {
                    [] => cause.to_string(),
                    [author] => format!("{cause}; it was made by {}", author.person),
                    [author, earlier, ..] => format!(
                        "{cause}; it was made by {}, from keys that {} gave, and either may be at fault",
                        author.person, earlier.person
                    ),
                };
                match cause {
                    GapCause::Unreadable => Kind::Delayed { from: *from, reason },
                    GapCause::Expired | GapCause::ExpiredEarly | GapCause::Restored => {
                        Kind::Gap { from: *from, reason }
                    }
                }
            }
            GroupEvent::Alarm { record, misbehaviour } => {
                Kind::Alarm { record: *record, reason: misbehaviour.to_string() }
            }
            GroupEvent::Unconfirmed(unverified_rejoin) => {
                Kind::Unconfirmed { strangers: unverified_rejoin.strangers.clone() }
            }
            GroupEvent::Overtaken { messages, .. } => Kind::Overtaken { count: messages.len() },
            &GroupEvent::Declined { kept } => Kind::Declined { kept },
            GroupEvent::Progress { .. }
            | GroupEvent::Requested(_)
            | GroupEvent::Held { .. }
            | GroupEvent::Troubled(_)
            | GroupEvent::RestartChanged(_)
            | GroupEvent::Recovered
            | GroupEvent::Aside { .. }
            | GroupEvent::Uploaded(_)
            | GroupEvent::CommitRefused { .. } => return None,
        };
        Some(Entry { group, time_ms: time_ms.min(LATEST_MS), ends, kind })
    }

    fn cause(&mut self, via: &Via, record: u64, device: &Device, group: GroupId) -> Cause {
        let cause = match via {
            Via::Commit(change) => {
                // A reseat may end a gap, in which members came unannounced.
                if !change.reseated.is_empty() {
                    self.meet(device.group(group));
                }
                return self.commit(group, change);
            }
            Via::Founding => Cause::Founded,
            Via::Welcome(by) => Cause::Added { by: by.clone() },
            Via::Rejoining(_) => Cause::Rejoined { record },
        };
        self.meet(device.group(group));
        cause
    }

    fn commit(&mut self, group: GroupId, change: &Change) -> Cause {
        self.people.extend(change.newcomers.iter().map(|peer| (peer.device, peer.clone())));
        let removed: Vec<_> = change.removed.iter().map(|device| self.peer(*device)).collect();
        let (seats, moved) =
            (self.seats.entry(group).or_default(), || removed.iter().chain(&change.newcomers));
        for peer in moved() {
            seats.entry(peer.person.clone()).or_default().retain(|device| *device != peer.device);
        }
        let [going, coming] = [&removed, &change.newcomers]
            .map(|peers| BTreeSet::from_iter(peers.iter().map(|peer| &peer.person)));
        let seated =
            change.newcomers.iter().filter(|it| change.seated.binary_search(&it.device).is_ok());
        let seated = BTreeSet::from_iter(seated.map(|it| &it.person));
        let vacated = BTreeSet::from_iter(change.vacated.iter().map(|it| &it.person));
        // One who has no other seat stays too, if the commit both ends one of hers and begins one.
        let staying = moved().map(|peer| &peer.person).filter(|person| {
            !seats[*person].is_empty()
                || seated.contains(person)
                || vacated.contains(person)
                || (going.contains(person) && coming.contains(person))
        });
        let staying = Vec::from_iter(staying.cloned().collect::<BTreeSet<_>>());
        for peer in &change.newcomers {
            seats.entry(peer.person.clone()).or_default().push(peer.device);
        }
        let awaited = self.awaited.entry(group).or_default();
        change.struck.iter().for_each(|it| _ = awaited.remove(&it.account));
        change.newcomers.iter().for_each(|it| _ = awaited.remove(&it.account));
        awaited.extend(change.reserved.iter().chain(&change.vacated).cloned().map(by_account));
        let members = seats.values().filter_map(|devices| self.people.get(devices.first()?));
        let admins = change.policy.iter().flat_map(|policy| {
            let present =
                members.clone().filter(|peer| policy.is_admin(peer.account)).map(|it| &it.person);
            present.chain(policy.admins.iter().filter_map(|it| awaited.get(it))).cloned()
        });
        let struck = change.struck.iter().map(|it| &it.person).filter(|it| !going.contains(it));
        let first = change
            .newcomers
            .iter()
            .filter(|it| change.first_seated.binary_search(&it.device).is_ok());
        let roll = RollChange {
            first_seated: first.map(|it| it.person.clone()).collect(),
            seated: seated.into_iter().cloned().collect(),
            reserved: change.reserved.iter().map(|it| it.person.clone()).collect(),
            struck: struck.cloned().collect(),
        };
        Cause::Commit {
            roll: roll.into(),
            askers: change.askers.clone().into(),
            admins: admins.collect(),
            committer: self.peer(change.committer),
            added: change.newcomers.clone(),
            removed,
            staying,
            policy: change.policy.clone().filter(|_| !group.is_direct()),
        }
    }

    fn meet(&mut self, group: Option<GroupView>) {
        let Some(group) = group else { return };
        self.awaited.insert(group.id(), group.awaited().into_iter().map(by_account).collect());
        let seats = self.seats.entry(group.id()).or_default();
        seats.clear();
        for peer in group.members() {
            seats.entry(peer.person.clone()).or_default().push(peer.device);
            self.people.insert(peer.device, peer);
        }
    }

    /// A device that it has never met, which a lying relay can name, goes by its id.
    fn peer(&self, device: DeviceId) -> Peer {
        let unknown = || Peer { device, account: AccountId::default(), person: device.to_string() };
        self.people.get(&device).cloned().unwrap_or_else(unknown)
    }
}

/// What to do about a message that a restart has failed. An amendment's target is not in the new group.
fn advice(
    failure: &Failure,
    payload: Option<&[u8]>,
    group: Option<GroupView>,
) -> Option<&'static str> {
    let is_amendment =
        payload.and_then(Payload::parse).is_some_and(|it| it.traits().target.is_some());
    if is_amendment || !matches!(failure, Failure::Refused(it) if it.reason == Reason::RolledBack) {
        return None;
    }
    match group?.restart()? {
        RestartState::Done { .. } => Some("; send it again in the new one"),
        RestartState::WithoutSeat => {
            Some("; if this device is added, send it again in the new one")
        }
        _ => None,
    }
}

fn by_account(Person { account, person }: Person) -> (AccountId, String) {
    (account, person)
}

fn message(received: &Received) -> Message {
    let Received { author, record, epoch, payload, .. } = received;
    let (sender, payload) = (author.clone(), payload.clone());
    Message { sender, record: Some(*record), epoch: Some(*epoch), payload }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn someone_whose_only_device_is_swapped_in_one_commit_stays() {
        let peer = |person: &str, device: u8| Peer {
            device: DeviceId::from_bytes([device; 16]),
            account: AccountId::from_seed(person, &[]),
            person: person.into(),
        };
        let [phone, tablet, leaver] = [peer("dana", 1), peer("dana", 2), peer("emre", 3)];
        let people = [&phone, &leaver].map(|it| (it.device, it.clone())).into();
        let mut timeline_writer = TimelineWriter {
            people,
            seats: BTreeMap::new(),
            awaited: BTreeMap::new(),
            unsent: BTreeMap::new(),
            gaps: OpenGaps::default(),
        };
        let newcomers = vec![tablet, peer("femi", 4)];
        let change = Change {
            askers: <_>::default(),
            seated: Vec::new(),
            first_seated: Vec::new(),
            reserved: Vec::new(),
            vacated: Vec::new(),
            struck: Vec::new(),
            committer: DeviceId::default(),
            added: newcomers.iter().map(|it| it.device).collect(),
            newcomers,
            removed: vec![phone.device, leaver.device],
            reseated: Vec::new(),
            updated: Vec::new(),
            policy: None,
            members: 3,
            encryptions: 0,
            bytes: 0,
            repair: false,
        };
        let cause = timeline_writer.commit(GroupId::default(), &change);
        assert!(matches!(cause, Cause::Commit { staying, .. } if staying == ["dana"]));
    }
}
