//! Applying a committed entry. Every node does this alike, so nothing here may depend on the node.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::limits::{KEY_HISTORY_MS, LASTING_TREE_MS};
use hawser_protocol::wire::{
    BlockList, Hold, LastKnown, ListEntry, Lookup, Message, Reason, Record, record::Body,
};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId};

use super::checkpoints::{Checkpoints, MarkKind};
use super::group::Seat;
use super::push::AlertRecord;
use super::{Appended, ClaimId, Device, Group, PushState, Shard, StateMachine, Swept};
use crate::ending_mark::EndingMark;
use crate::entry::{Action, Alert, LogEntry, PushAction, Transition};
use crate::format;
use crate::history::{EpochStart, PREVIOUS_TREE, Stream};
use crate::layout::ShardId;
use crate::origin::Origin;
use crate::output::{Output, Published};

/// What an entry did, as far as a leader cares.
pub(crate) enum Applied {
    Routine,
    /// A device sent the message with this number. If it alerts: in which group, and whom it mentions.
    Message(DeviceId, u64, Option<(GroupId, Vec<DeviceId>)>),
    /// By this device.
    GapNote(DeviceId),
    /// A device has stocked key packages, perhaps with a last-resort one, which may be its first.
    Stocked {
        device: DeviceId,
        has_last_resort: bool,
        /// If it is the first, the mark before the one that it took.
        first_after: Option<EndingMark>,
    },
    /// A device began a group's epoch, with these new members, and changed these accounts' places.
    Epoch(GroupId, DeviceId, Vec<DeviceId>, Vec<AccountId>),
    Checkpoint,
    /// A device list has taken an entry, or had it already, or has refused it.
    Listed(Result<Option<Appended>, Denial>),
    Swept(Swept),
    /// Retention may have changed.
    Retention,
    EndingsAcknowledged,
    PushReported(DeviceId),
    /// With the serial of the subscription.
    PushSent(DeviceId, GroupId, u64),
    /// An account has a new block list.
    Blocked(AccountId, Arc<BlockList>),
    /// This Lookup is of the owner of that device, whose handle it still lacks.
    OwnerWanted(Origin, DeviceId, Box<Lookup>),
    /// A step of a restore, which may have brought endings.
    Restored,
    /// This device has spoken of a frozen group, and awaits an answer. With whether a restart may have
    /// been waiting for that.
    LastKnown(Origin, Box<LastKnown>, bool),
}

/// Where an entry's effects go.
struct Effects<'a> {
    shard: ShardId,
    time_ms: u64,
    /// An older entry must give the archive just what it gave under the release that logged it.
    keeps_key_history: bool,
    /// Entries of earlier releases put every checkpoint there.
    thins_trees: bool,
    out: &'a mut VecDeque<Output>,
    push: &'a mut PushState,
}

impl Effects<'_> {
    fn append(&mut self, stream: Stream, number: u64, bytes: Bytes) {
        let Self { shard, time_ms, .. } = *self;
        let is_key_history = self.keeps_key_history && stream.is_key_history();
        self.out.push_back(Output::Append {
            shard,
            stream,
            number,
            time_ms,
            bytes,
            is_key_history,
        });
    }
}

impl StateMachine {
    pub(crate) fn apply(
        &mut self,
        (version, entry): (u8, LogEntry),
        out: &mut VecDeque<Output>,
    ) -> Result<Applied, Denial> {
        let (shard, state) = (self.id, &mut self.shard);
        let previous_ms = state.time_ms;
        let time_ms = state.advance_time(entry.time_ms, entry.delayed_ms);
        let keeps_key_history = version > format::V10;
        let thins_trees = version > format::V14;
        let mut effects =
            Effects { shard, time_ms, keeps_key_history, thins_trees, out, push: &mut self.push };
        match entry.action {
            Action::Record(bytes, transition) => {
                return state.apply_record(bytes, transition.as_deref(), None, effects);
            }
            Action::RollCommit(bytes, transition, places) => {
                let transition = Transition { places, ..*transition };
                return state.apply_record(bytes, Some(&transition), None, effects);
            }
            Action::AlertingMessage(bytes, alert) => {
                return state.apply_record(bytes, None, Some(alert), effects);
            }
            Action::Push(device, action) => {
                let applied = match action {
                    PushAction::Report { .. } | PushAction::Unsubscribe => {
                        Applied::PushReported(device)
                    }
                    PushAction::Sent { group, serial, .. } => {
                        Applied::PushSent(device, group, serial)
                    }
                    PushAction::Drop { .. } => Applied::Routine,
                };
                if !state.directory.has_ended(device) {
                    effects.push.apply(device, action, time_ms);
                }
                return Ok(applied);
            }
            Action::Block(account, list) => {
                if self.blocks.replace(account, &list) {
                    return Ok(Applied::Blocked(account, list));
                }
            }
            Action::MergeBlocks(account, news) => {
                let change = self.blocks.merge(account, &news, time_ms);
                return Ok(Applied::Blocked(account, Arc::new(change)));
            }
            Action::Checkpoint { group: id, epoch, checkpoint } => {
                if let Some(checkpoints) = state.checkpoints_at(id, epoch) {
                    let kind = if checkpoints.has_tree_after(epoch) {
                        MarkKind::BeforeCommit
                    } else if keeps_key_history && checkpoints.has_lasting_tree() {
                        MarkKind::Repeat
                    } else {
                        MarkKind::Passing
                    };
                    let mark = checkpoints.add(kind, epoch, checkpoint.len(), time_ms);
                    effects.append(Stream::Checkpoints(id), mark.number, checkpoint);
                    return Ok(Applied::Checkpoint);
                }
            }
            Action::CheckpointBeforeCommit { group: id, epoch, checkpoint } => {
                if let Some(checkpoints) = state.checkpoints_at(id, epoch) {
                    // Its own epoch may have a tree already, which would expire before the Welcomes.
                    if !checkpoints.has_tree_after(epoch) {
                        let tree = [PREVIOUS_TREE, &checkpoint].concat();
                        effects.append(Stream::Trees(id), epoch + 1, tree.into());
                    }
                    let mark =
                        checkpoints.add(MarkKind::BeforeCommit, epoch, checkpoint.len(), time_ms);
                    effects.append(Stream::Checkpoints(id), mark.number, checkpoint);
                    return Ok(Applied::Checkpoint);
                }
            }
            Action::Suspend { group, until } => {
                if let Some(group) = state.groups.get_mut(&group) {
                    Arc::make_mut(group).suspend(&until, time_ms);
                }
            }
            Action::RefreshFailed { group, checkpoint } => {
                if let Some(group) = state.groups.get_mut(&group) {
                    Arc::make_mut(group).checkpoints.note_failure(checkpoint, time_ms);
                }
            }
            Action::List { account, entry, skeleton } => {
                return state.apply_to_list(account, entry, None, &skeleton, effects);
            }
            Action::Admit { account, entry, revocations, skeleton } => {
                return state.apply_to_list(account, entry, Some(revocations), &skeleton, effects);
            }
            Action::TakeBack { evidence, resumed_ms } => {
                let appended = state.directory.take_back(decode(evidence)?, resumed_ms, time_ms);
                return Ok(state.note_listed(appended, effects));
            }
            Action::KeepRenewal { device, made_ms, entry } => {
                state.directory.keep_renewal(device, made_ms, &entry);
                let answer =
                    Reason::Invalid.because("it is kept until the relays' time has caught up");
                return Ok(Applied::Listed(Err(answer)));
            }
            Action::Stock { device: id, batch, one_time, last_resort, expires_ms } => {
                let until_ms = expires_ms.min(state.retention.stocked_until_ms(time_ms));
                let Some(device) = state.valid_device(id) else { return Ok(Applied::Routine) };
                let has_last_resort = !last_resort.is_empty();
                let is_first = has_last_resort && device.last_resort.is_empty();
                if version > format::V15 {
                    device.forget_unlikely_batch(time_ms);
                }
                let numbers = device.stock(batch, one_time.len(), last_resort, time_ms, until_ms);
                for (number, package) in numbers.zip(one_time) {
                    effects.append(Stream::KeyPackages(id), number, package);
                }
                let first_after = is_first.then_some(state.directory.last_ending);
                if is_first && version > format::V14 {
                    state.directory.last_ending = state.directory.last_ending.next(time_ms);
                }
                return Ok(Applied::Stocked { device: id, has_last_resort, first_after });
            }
            Action::Claim { device, claimer, person, id } => {
                let claim = ClaimId { device, claimer, id };
                if state.claims.package(claim, time_ms).is_none()
                    && let Some(device) = state.valid_device(device)
                    && let Some((package, until_ms)) = device.take_package(person, time_ms)
                {
                    state.claims.grant(claim, package, until_ms, time_ms);
                }
            }
            Action::Hold(to, is_wanted) => {
                state.holds.set(to, is_wanted.then_some(time_ms));
                let notice = Box::new(Hold { is_wanted }.into());
                effects.out.push_back(Output::Push { to, notice });
            }
            sweep @ (Action::Sweep | Action::HeldSweep(_)) => {
                let held_ms = if let Action::HeldSweep(it) = sweep { it } else { u64::MAX };
                let swept = state.sweep_slice(held_ms);
                let is_disbanded =
                    |id: &&GroupId| state.groups.get(*id).is_some_and(|it| it.is_disbanded());
                swept
                    .groups
                    .iter()
                    .filter(is_disbanded)
                    .for_each(|id| effects.push.forget_group(*id));
                let slack_ms = if thins_trees { LASTING_TREE_MS } else { 0 };
                let expire = |before_ms: u64| Output::Expire {
                    shard,
                    before_ms,
                    key_history_before_ms: before_ms.saturating_sub(KEY_HISTORY_MS + slack_ms),
                };
                effects.out.extend(swept.expire_before_ms.map(expire));
                return Ok(Applied::Swept(swept));
            }
            Action::Retain(setting) => {
                state.retention.change(setting);
                return Ok(Applied::Retention);
            }
            Action::AcknowledgeEndings(marks) => {
                state.known_endings.advance(marks);
                return Ok(Applied::EndingsAcknowledged);
            }
            Action::RevokeClerk(key) => state.revoked_clerks.insert(&key),
            Action::Decree(decree) => self.decrees.apply(decree),
            Action::Barrier => {}
            Action::Restore(step) => {
                self.apply_restore(version, decode(step)?, time_ms);
                return Ok(Applied::Restored);
            }
            Action::LastKnown(origin, known) => {
                let known = decode(known)?;
                let ends_wait = self.restoration.take_report(version, origin.device, &known);
                return Ok(Applied::LastKnown(origin, Box::new(known), ends_wait));
            }
            Action::AwaitDevices { group, epoch, devices } => {
                self.restoration.await_devices(group, epoch, &devices);
            }
            Action::PermitRestart { to, group, epoch, replaces, successor } => {
                self.restoration.permit(group, replaces, (to.device, successor));
                let successor = Some(successor);
                let known = LastKnown { group, epoch, successor, ..LastKnown::default() };
                return Ok(Applied::LastKnown(to, Box::new(known), false));
            }
            Action::LookUpOwner { asker, device, nonce, node_count } => {
                let node_count = node_count.map(Box::new);
                let lookup = Lookup { id: nonce, nonce, node_count, ..Lookup::default() };
                return Ok(Applied::OwnerWanted(asker, device, Box::new(lookup)));
            }
            Action::DoubtClocks(is_open) => state.clock_doubts.set_open(is_open, time_ms),
            Action::ClockLag(lag_ms) => state.clock_doubts.note_lag(lag_ms),
            Action::SkipTime(span) => state.skipped_time.insert(span),
            Action::Lead(key) => {
                state.continuity.note_leader(key, previous_ms, time_ms);
                state.holds.note_leader(version, previous_ms);
            }
            Action::Branch { key, id, mark } => {
                state.continuity.note_leader(key, previous_ms, time_ms);
                state.continuity.note_branch(id, mark, previous_ms, time_ms);
            }
            Action::StampShown(stamp) => state.continuity.note_shown(stamp, time_ms),
            Action::Rollback { lost_ms } => state.continuity.note_lost(lost_ms),
            Action::AcknowledgeRollbacks { until_ms } => state.continuity.acknowledge(until_ms),
        }
        Ok(Applied::Routine)
    }
}

impl Shard {
    /// A group's checkpoints, if it is still in this epoch.
    fn checkpoints_at(&mut self, id: GroupId, epoch: u64) -> Option<&mut Checkpoints> {
        let group =
            self.groups.get_mut(&id).filter(|it| !it.is_disbanded() && it.epoch() == epoch)?;
        Some(&mut Arc::make_mut(group).checkpoints)
    }

    fn apply_to_list(
        &mut self,
        account: AccountId,
        entry: Bytes,
        revocations: Option<Vec<Bytes>>,
        skeleton: &str,
        effects: Effects<'_>,
    ) -> Result<Applied, Denial> {
        let entry: ListEntry = decode(entry)?;
        let revocations = revocations.map(|it| it.into_iter().map(decode).collect()).transpose()?;
        let if_new = entry.event.iter().try_for_each(|it| {
            self.revoked_clerks.check(it).and_then(|()| self.directory.check_unbarred(account, it))
        });
        let appended =
            self.directory.append(account, entry, revocations, skeleton, effects.time_ms, if_new);
        Ok(self.note_listed(appended, effects))
    }

    fn note_listed(
        &mut self,
        appended: Result<Option<Appended>, Denial>,
        effects: Effects<'_>,
    ) -> Applied {
        let ended = appended.iter().flatten().flat_map(|it| &it.ended);
        ended.for_each(|device| effects.push.unsubscribe(*device));
        appended.iter().flatten().for_each(|it| self.roll_index.note_listed(it));
        Applied::Listed(appended)
    }

    fn apply_record(
        &mut self,
        bytes: Bytes,
        transition: Option<&Transition>,
        alert: Option<Alert>,
        mut effects: Effects<'_>,
    ) -> Result<Applied, Denial> {
        let record = Record::decode(bytes.clone()).map_err(|e| Reason::Malformed.because(e))?;
        let (id, number) = (record.group, record.number);
        let founded;
        let mut has_tree = false;
        let group = match (self.groups.get_mut(&id), transition) {
            (Some(group), _) => {
                let group = Arc::make_mut(group);
                let ending = seats_ended_by(&record, group);
                has_tree = transition.is_some()
                    && (group.checkpoints.has_tree_after(group.epoch())
                        || (effects.thins_trees
                            && group.checkpoints.has_recent_tree(record.time_ms)));
                group.apply(&record, transition)?;
                if transition.is_some() && !effects.keeps_key_history {
                    group.checkpoints.note_passing();
                }
                for (device, seat) in ending {
                    self.memberships.end(device, id, seat, (number, record.time_ms));
                }
                &*group
            }
            (None, Some(transition)) => {
                let mut group = Group::found(&record, transition)?;
                if !effects.thins_trees {
                    group.checkpoints.note_passing();
                }
                founded = Arc::new(group);
                self.groups.insert(id, founded.clone());
                if let Some(maker) = founded.maker {
                    self.made.insert(maker, self.made.get(&maker).map_or(1, |count| count + 1));
                }
                &founded
            }
            (None, None) => return Err(super::stranger()),
        };
        let epoch = group.epoch();
        effects.append(Stream::Records(id), number, bytes.clone());
        if let (Some(alert), Some(Body::Message(message))) = (&alert, &record.body) {
            effects.push.note_alert(
                id,
                AlertRecord { record: number, time_ms: record.time_ms },
                message.epoch,
                alert,
            );
        }
        let alert = alert.map(|alert| (id, alert.mentions));
        let (mut applied, author) = match &record.body {
            Some(Body::Message(it)) => (Applied::Message(it.sender, it.sequence, alert), it.sender),
            Some(Body::Commit(commit)) => (Applied::Routine, commit.committer),
            Some(Body::Creation(creation)) => (Applied::Routine, creation.creator),
            Some(Body::GapNote(note)) => {
                let kept_ms = self.retention.setting.kept_ms(effects.time_ms);
                self.gap_notes.apply((id, number), note, effects.time_ms, kept_ms);
                let nobody = DeviceId::default();
                let author = if note.supplier == nobody { note.asker } else { note.supplier };
                (Applied::GapNote(author), nobody)
            }
            _ => (Applied::Routine, DeviceId::default()),
        };
        let (added, removed) = match record.body {
            Some(Body::Commit(commit)) => (commit.added, commit.removed),
            _ => (transition.map(|t| t.founders.clone()).unwrap_or_default(), Vec::new()),
        };

        if let Some(Transition { group_info, welcomes, checkpoint, places, .. }) = transition {
            let start = EpochStart { record: bytes.clone(), group_info: group_info.clone() };
            effects.append(Stream::Epochs(id), epoch, format::encode_derived(&start));
            if let Some(welcomes) = welcomes {
                effects.append(Stream::Welcomes(id), epoch, welcomes.clone());
            }
            if let (Some(checkpoint), Some(mark)) = (checkpoint, group.checkpoints.newest()) {
                effects.append(Stream::Checkpoints(id), mark.number, checkpoint.clone());
                if effects.keeps_key_history && epoch > 0 && !has_tree {
                    effects.append(Stream::Trees(id), epoch, checkpoint.clone());
                }
            }
            for device in &added {
                self.memberships.begin(*device, id, group.seat(*device)?);
            }
            effects.push.forget_members(id, &removed);
            self.roll_index.note_commit(id, places);
            let changed = places.iter().filter(|(_, place)| place.is_some()).map(|it| it.0);
            applied = Applied::Epoch(id, author, added.clone(), changed.collect());
        }
        let published =
            Published { group: id, number, epoch, record: bytes, author, added, removed };
        effects.out.push_back(Output::Publish(published));
        Ok(applied)
    }

    fn valid_device(&mut self, id: DeviceId) -> Option<&mut Device> {
        self.directory.device_mut(id).filter(|device| device.ended.is_none())
    }
}

fn decode<T: Message + Default>(bytes: Bytes) -> Result<T, Denial> {
    T::decode(bytes).map_err(|error| Reason::Malformed.because(error))
}

/// The seats that a record will end if the group takes it. A new seat replaces its device's old one.
fn seats_ended_by(record: &Record, group: &Group) -> Vec<(DeviceId, Seat)> {
    let Some(Body::Commit(commit)) = &record.body else { return Vec::new() };
    let devices = commit.removed.iter().chain(&commit.added);
    devices.filter_map(|device| Some((*device, group.find_seat(*device)?))).collect()
}
