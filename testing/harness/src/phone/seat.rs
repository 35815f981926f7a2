//! One phone's dealings with one group: the plan's operations become the device's commands, and the
//! device's events become the checker's.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hawser_checker::{Commit, Content, Digest, Entry, Event, Roster};
use hawser_client::{
    Device, Entered, Failure, GapCause, GroupEvent, Intent, IntentId, MessageId, Outcome, Received,
    RelayMisbehaviour, Status, Via,
};
use hawser_protocol::wire::Reason;
use hawser_workload::{Change, DeviceId, GroupId, RequestId, Stamp};

use super::input::Operation;
use super::siege::Siege;
use super::surroundings::Surroundings;

/// What a phone has seen, and when.
pub(super) type Notes = Vec<(Instant, GroupId, Event)>;

pub(super) struct Seat {
    pub(super) group: GroupId,
    id: hawser_protocol::GroupId,
    /// The last epoch entered, with its members and this phone's leaf key.
    epoch: u64,
    roster: Roster,
    leaf: Digest,
    /// Since when it has been cut off by a commit that it could not read.
    poisoned: Option<Instant>,
    /// Whether it has had any other gap since it last entered an epoch.
    lapsed: bool,
    /// Whether it has ever lost its seat.
    pub(super) was_removed: bool,
    /// Operations that wait for the phone to be a member, each with the least epoch it needs. The
    /// plan gives a seat at the instant of the request, which is before the device can know.
    held: VecDeque<(Operation, u64)>,
    sends: VecDeque<(MessageId, Stamp)>,
    /// Set once a removal has yielded to a later addition. The device then fails the messages that
    /// waited for it, and its user sends these again, ahead of anything newer.
    again: Option<Vec<Stamp>>,
    intents: VecDeque<(IntentId, RequestId)>,
}

impl Seat {
    pub(super) fn new(group: GroupId, id: hawser_protocol::GroupId) -> Self {
        Self {
            group,
            id,
            epoch: 0,
            roster: Roster::default(),
            leaf: Digest::default(),
            poisoned: None,
            lapsed: false,
            was_removed: false,
            held: VecDeque::new(),
            sends: VecDeque::new(),
            again: None,
            intents: VecDeque::new(),
        }
    }

    fn note(&self, notes: &mut Notes, event: Event) {
        notes.push((Instant::now(), self.group, event));
    }

    fn note_failure(&self, notes: &mut Notes, reason: String) {
        self.note(notes, Event::Failed { reason: reason.into() });
    }

    pub(super) fn hold(
        &mut self,
        operation: Operation,
        epoch: u64,
        me: DeviceId,
        around: &Surroundings,
        notes: &mut Notes,
    ) {
        match operation {
            Operation::Send(stamp) => {
                let content = Content::of(&around.plan.plaintext(me, self.group, stamp));
                self.note(notes, Event::Sent { stamp, content });
            }
            Operation::Ask(request) => self.note(notes, Event::Asked { request }),
            Operation::KeepBack => {}
        }
        self.held.push_back((operation, epoch));
    }

    /// Gives the device the operations that it is ready for. Returns one that is for the phone
    /// itself.
    pub(super) fn run_operations(
        &mut self,
        me: DeviceId,
        device: &mut Device,
        around: &Surroundings,
    ) -> Option<Operation> {
        const TAKEN: &str = "a member's command is taken";
        while let Some(&(operation, least)) = self.held.front() {
            let view = device.group(self.id)?;
            let is_seated = matches!(view.status(), Status::Member | Status::Rejoining);
            if !is_seated || view.is_leaving(device.id()) || self.epoch < least {
                return None;
            }
            if self.again.is_some() && !self.sends.is_empty() {
                return None;
            }
            self.held.pop_front();
            let now = around.clock.now_ms();
            match operation {
                Operation::Send(stamp) => {
                    let plaintext = around.plan.plaintext(me, self.group, stamp).into();
                    self.sends
                        .push_back((device.send(self.id, plaintext, now).expect(TAKEN), stamp));
                }
                Operation::Ask(request) => {
                    let ids =
                        |all: &[_]| all.iter().map(|&one| around.names.device_id(one)).collect();
                    let intent = match &around.plan.request(request).change {
                        Change::Join(joiners) => Intent::Add(ids(joiners)),
                        Change::Remove(targets) => Intent::Remove(ids(targets)),
                        Change::Leave => Intent::Leave,
                        Change::Rotate => Intent::Rotate,
                    };
                    self.intents.push_back((
                        device.request_change(self.id, intent, now).expect(TAKEN),
                        request,
                    ));
                }
                Operation::KeepBack => return Some(operation),
            }
        }
        None
    }

    /// Takes back the messages to send again, once the device has answered for all that it had.
    /// Returns whether operations may have been waiting for that.
    pub(super) fn resume(&mut self, was_saved: bool) -> bool {
        let Some(again) = self.again.as_mut().filter(|_| self.sends.is_empty()) else {
            return false;
        };
        let is_over = was_saved && again.is_empty();
        again.drain(..).rev().for_each(|stamp| self.held.push_front((Operation::Send(stamp), 0)));
        if is_over {
            self.again = None;
        }
        true
    }

    fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub(super) fn has_operations(&self) -> bool {
        self.is_holding() || self.is_busy()
    }

    /// Whether the device has operations that have not ended.
    pub(super) fn is_busy(&self) -> bool {
        !(self.sends.is_empty() && self.intents.is_empty())
    }

    pub(super) fn give_up(&mut self, notes: &mut Notes) {
        for (operation, _) in std::mem::take(&mut self.held) {
            match operation {
                Operation::Send(stamp) => self.note(notes, Event::SendMoot { n: stamp.n }),
                Operation::Ask(request) => self.note(notes, Event::RequestMoot { request }),
                Operation::KeepBack => {}
            }
        }
    }

    pub(super) fn witness(
        &mut self,
        event: GroupEvent,
        me: DeviceId,
        device: &Device,
        around: &Surroundings,
        notes: &mut Notes,
    ) {
        match event {
            GroupEvent::Received(message) => self.received(&message, around, notes),
            GroupEvent::Saved { epoch: None, .. } => {
                self.note_failure(notes, "a gap hides the epoch of its message".into());
                around.counters.finish_one();
            }
            GroupEvent::Saved { id, epoch: Some(epoch), .. } => {
                self.note_end(notes, around, |seat| {
                    Some(Event::Acked { n: take(&mut seat.sends, id)?.n, epoch })
                });
            }
            GroupEvent::Failed { id, failure } => {
                if matches!(&failure, Failure::Refused(why) if why.reason == Reason::WrongEpoch)
                    && let Some(again) = &mut self.again
                    && let Some(stamp) = take(&mut self.sends, id)
                {
                    return again.push(stamp);
                }
                if let Failure::Refused(denial) = failure {
                    self.note_failure(notes, format!("its message was refused: {denial}"));
                }
                self.note_end(notes, around, |seat| {
                    Some(Event::SendMoot { n: take(&mut seat.sends, id)?.n })
                });
            }
            GroupEvent::Ended { intent, outcome } => {
                let removes = |&(id, request): &(IntentId, RequestId)| {
                    id == intent && matches!(around.plan.request(request).change, Change::Remove(_))
                };
                if matches!(&outcome, Outcome::Refused(why) | Outcome::Partial(why) if why.reason == Reason::WrongEpoch)
                    && self.intents.iter().any(removes)
                {
                    self.again.get_or_insert_default();
                }
                match &outcome {
                    Outcome::Done { epoch } => {
                        around.counters.epochs[self.group.index()].fetch_max(*epoch, Relaxed);
                    }
                    // The checker knows whether a seat was lost, or a later request came first.
                    Outcome::Refused(why) | Outcome::Partial(why)
                        if matches!(why.reason, Reason::NotAMember | Reason::WrongEpoch) => {}
                    // It knows too whether this phone spoilt its own commit.
                    Outcome::Refused(why) | Outcome::Partial(why)
                        if why.reason == Reason::Invalid && around.poison.is_some() => {}
                    Outcome::Refused(why) | Outcome::Partial(why) => {
                        self.note_failure(notes, format!("its request was refused: {why}"))
                    }
                    Outcome::Moot | Outcome::Unknown => {}
                }
                self.note_end(notes, around, |seat| {
                    let request = take(&mut seat.intents, intent)?;
                    Some(match outcome {
                        Outcome::Done { epoch } => Event::Done { request, epoch },
                        _ => Event::RequestMoot { request },
                    })
                });
            }
            GroupEvent::Entered(entered) => self.entered(&entered, me, device, around, notes),
            GroupEvent::Removed { epoch, .. } => {
                self.was_removed = true;
                self.note(notes, Event::Removed { epoch });
            }
            GroupEvent::Uploaded(upload) => {
                let rotates = |(intent, request): &(IntentId, RequestId)| {
                    upload.intents.contains(intent)
                        && around.plan.request(*request).change == Change::Rotate
                };
                if self.intents.iter().any(rotates) {
                    self.note(notes, Event::RotationUpload);
                }
                if upload.commit.is_some() {
                    (around.on_commit)(self.group);
                }
            }
            GroupEvent::CommitRefused { commit: Some(commit), .. } => {
                self.note(notes, Event::Refused { commit: Digest::of(&commit) });
            }
            GroupEvent::Undecryptable { record, .. } => {
                self.note_failure(notes, format!("record {record} would not decrypt"));
            }
            GroupEvent::Alarm { record, misbehaviour } => {
                if misbehaviour == RelayMisbehaviour::RolledBack {
                    self.note(notes, Event::RolledBack);
                }
                self.note_failure(notes, format!("at record {record}, {misbehaviour}"))
            }
            GroupEvent::Unconfirmed(_) => {
                self.note_failure(notes, "nobody that it knew has vouched for the group".into())
            }
            GroupEvent::NotCreated(denial) => panic!("{} was not created: {denial}", self.group),
            GroupEvent::Gap { cause: GapCause::Unreadable, .. } => {
                self.poisoned.get_or_insert_with(Instant::now);
            }
            // A gap is noted when it ends.
            GroupEvent::Gap { .. } => self.lapsed = true,
            GroupEvent::CommitRefused { commit: None, .. }
            | GroupEvent::Held { .. }
            | GroupEvent::Overtaken { .. }
            | GroupEvent::Troubled(_)
            | GroupEvent::Moved(_)
            | GroupEvent::RestartChanged(_)
            | GroupEvent::Recovered
            | GroupEvent::Aside { .. }
            | GroupEvent::Requested(_)
            | GroupEvent::Declined { .. }
            | GroupEvent::Renamed { .. }
            | GroupEvent::Progress { .. } => {}
        }
    }

    /// Notes the end of an operation, which `ending` finds unless it has ended already.
    fn note_end(
        &mut self,
        notes: &mut Notes,
        around: &Surroundings,
        ending: impl FnOnce(&mut Self) -> Option<Event>,
    ) {
        match ending(self) {
            Some(event) => self.note(notes, event),
            None => self.note_failure(notes, "a message or request ended twice".into()),
        }
        around.counters.finish_one();
    }

    fn received(&self, message: &Received, around: &Surroundings, notes: &mut Notes) {
        let Some(sender) = around.honest([message.sender]).next() else { return };
        let (epoch, content) = (message.epoch, Content::of(&message.payload));
        match around.plan.stamp(sender, self.group, &message.payload) {
            Some(stamp) => self.note(notes, Event::Decrypted { sender, stamp, epoch, content }),
            None => self.note_failure(
                notes,
                format!("record {} holds no plaintext of ours", message.record),
            ),
        }
    }

    fn entered(
        &mut self,
        entered: &Entered,
        me: DeviceId,
        device: &Device,
        around: &Surroundings,
        notes: &mut Notes,
    ) {
        let Entered { epoch, ref via, .. } = *entered;
        let (names, commit) = (&around.names, Digest::of(&entered.commit));
        let numbers = |ids: &[_]| around.honest(ids.iter().copied()).collect::<Vec<_>>();
        let keys = device.group(self.id).and_then(|view| view.keys());
        let change = match via {
            Via::Commit(change) | Via::Rejoining(change) => Some(change),
            Via::Founding | Via::Welcome(_) => None,
        };
        match via {
            Via::Founding => {
                self.roster = names.founders(self.group);
                if around.plan.groups()[self.group.index()].founders[0] == me {
                    around.counters.finish_one();
                }
            }
            // A victim of poison enters by a reseat, and has missed the changes before that.
            Via::Commit(change) if self.roster != Roster::default() && epoch == self.epoch + 1 => {
                numbers(&change.removed).into_iter().for_each(|it| self.roster.remove(it));
                numbers(&change.added).into_iter().for_each(|it| self.roster.add(it));
            }
            Via::Commit(_) | Via::Welcome(_) | Via::Rejoining(_) => {
                let members = keys.iter().flat_map(|keys| keys.public().members());
                let ids =
                    members.map(|member| hawser_protocol::DeviceId::from_bytes(member.id().0));
                self.roster = around.honest(ids).collect();
            }
        }
        // The device may be past this epoch already, so its key is read only when that changed.
        let is_rekeyed = |change: &Arc<hawser_client::Change>| {
            change.updated.contains(&device.id())
                || change.reseated.binary_search(&device.id()).is_ok()
        };
        if change.is_none_or(is_rekeyed) {
            let key = keys.map(|keys| keys.own_member().encryption_key());
            self.leaf = Digest::of(key.unwrap_or(&entered.agreement));
        }
        let lapsed = std::mem::take(&mut self.lapsed);
        if let Some(since) = self.poisoned.take() {
            around.poison.iter().for_each(|poison| poison.note_recovery(since));
            self.note(notes, Event::Unreadable { until: epoch });
        } else if lapsed {
            self.note(notes, Event::Gap { from: self.epoch, to: epoch });
        }
        let siege = around.siege.as_ref();
        let stands_in = |it: &&Siege| {
            it.remover == me && change.is_some_and(|change| it.is_hostile(change.committer))
        };
        let stands_in = siege.filter(stands_in).inspect(|siege| siege.count_commit()).is_some();
        if let Some(change) = change.filter(|change| change.committer == device.id() || stands_in) {
            let mut updated = numbers(&change.updated);
            updated.retain(|&member| member != me);
            let commit = Commit {
                epoch,
                commit,
                added: numbers(&change.added),
                removed: numbers(&change.removed),
                updated,
                encryptions: change.encryptions as u32,
                bytes: change.bytes as u32,
                repair: change.repair,
                hostile: siege.is_some_and(|siege| siege.has_part_in(change)),
            };
            self.note(notes, Event::Committed(Box::new(commit)));
            if !change.reseated.is_empty() {
                self.note(notes, Event::Reseated { epoch });
            }
        }
        self.epoch = epoch;
        let entry = Entry {
            epoch,
            commit,
            secret: Digest::of(&entered.agreement),
            roster: self.roster,
            removal: change.is_some_and(|change| !change.removed.is_empty()),
            leaf: self.leaf,
        };
        self.note(notes, Event::Entered(Box::new(entry)));
    }
}

fn take<T>(pending: &mut VecDeque<(u64, T)>, id: u64) -> Option<T> {
    let place = pending.iter().position(|(pending, _)| *pending == id)?;
    pending.remove(place).map(|(_, value)| value)
}

#[cfg(test)]
mod tests;
