//! Sharing each shard's log between the sequencer and the archive.
//!
//! An entry is its owner's bytes, after one byte that says whose they are. The sequencer's are a
//! [`Batch`].

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hawser_archive::{Archive, Fault, NewRecord, Packer};
use hawser_cluster::{NodeId, ShardId};
use hawser_protocol::wire::{Reason, notice::Kind};
use hawser_protocol::{DeviceId, V7};
use hawser_sequencer::{ApplyError, Fence, MessageRun, Output, Published, Stream};

use super::batch_timer::Batch;
use super::datagram::Datagram;
use super::job::{Job, Work};
use super::reads::archived;
use super::role::Role;
use super::service::Service;
use super::{Node, NodeError};
use crate::latency::Stage;
use crate::link::{Publication, Seating, Update};
use crate::overload::Overload;
use crate::stored_messages;

/// Only release 0.1.0 wrote these.
const UNPACKED_SEQUENCER: u8 = 1;
const ARCHIVE: u8 = 2;
/// Only earlier releases wrote these, and they change nothing.
const MARK: u8 = 3;
/// The messages of such a batch are stored as Records. It is written until version 7 is in force.
const SEQUENCER_V6: u8 = 4;
/// Those of this one are [stored packed](stored_messages).
const SEQUENCER: u8 = 5;
/// A batch is appended early, rather than grow beyond this. One node forwards it to a whole region.
const BATCH_BYTES: usize = 64 << 10;

impl Node {
    /// For each [number of fragments](Archive::needed_by), the last entry of a shard's log that stored
    /// history which needs so many.
    pub fn stored_at(&self, shard: u16) -> &BTreeMap<u16, u64> {
        &self.shards[usize::from(shard)].stored_at
    }

    /// The size of all the entries that it has applied.
    pub(crate) fn log_bytes(&self) -> u64 {
        self.stats.log_bytes
    }

    pub(super) fn apply(&mut self, shard: u16, index: u64, entry: Bytes) -> Result<(), NodeError> {
        self.stats.log_bytes += entry.len() as u64;
        self.shards[usize::from(shard)].traffic.window.note_applied(entry.len());
        match entry.first() {
            Some(&kind @ (SEQUENCER | SEQUENCER_V6)) => {
                // A batch has left the cache by the time that it is committed. Reading it in order is
                // quicker than missing the cache at each length, which only the one before leads to.
                std::hint::black_box(entry.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
                let mut buffer = std::mem::take(&mut self.unpacked);
                self.apply_batch(shard, index, kind, buffer.unpack(&entry[1..]))?;
                self.unpacked = buffer;
            }
            Some(&UNPACKED_SEQUENCER) => {
                self.apply_batch(shard, index, UNPACKED_SEQUENCER, Batch::split(&entry[1..]))?
            }
            Some(&ARCHIVE) => {
                self.stats.entries += 1;
                let stored = Archive::needed_by(&entry[1..]).map(|needed| (needed, index));
                self.shards[usize::from(shard)].stored_at.extend(stored);
                let applied = self.archive.apply(hawser_archive::ShardId(shard), &entry[1..]);
                applied.map_err(|error| NodeError::unreadable(shard, error))?;
            }
            Some(&MARK) => {}
            _ => return Err(NodeError::unreadable(shard, "an entry is of an unknown kind")),
        }
        self.consider_snapshot(shard, index, entry.len());
        Ok(())
    }

    fn apply_batch(
        &mut self,
        shard: u16,
        index: u64,
        kind: u8,
        entries: Option<Vec<&[u8]>>,
    ) -> Result<(), NodeError> {
        let state = &mut self.shards[usize::from(shard)];
        if let Some(at) = state.role.note_applied() {
            self.record_latency(Stage::Quorum, self.now.instant - at);
        }
        let entries =
            entries.ok_or_else(|| NodeError::unreadable(shard, "a batch is cut short"))?;
        self.stats.entries += entries.len() as u64;
        let mut rest = &entries[..];
        loop {
            let run = self.sequencer.apply_messages(self.now, shard, rest);
            rest = &rest[run.messages.len()..];
            self.keep_and_publish(shard, kind, run);
            self.drain_sequencer();

            let Some(entry) = rest.split_off_first() else { return Ok(()) };
            match self.sequencer.apply(self.now, shard, entry) {
                Ok(()) => {}
                Err(ApplyError::Unreadable(error)) => {
                    return Err(NodeError::unreadable(shard, error));
                }
                Err(error @ ApplyError::Skipped(_)) => {
                    self.stats.skipped_entries += 1;
                    tracing::error!(shard, index, %error);
                }
            }
            self.drain_sequencer();
        }
    }

    /// Gives messages to the archive and the gateways. The kind of their batch says how they are stored.
    fn keep_and_publish(&mut self, shard: u16, kind: u8, run: MessageRun) {
        if run.messages.is_empty() {
            return;
        }
        self.stats.records += run.messages.len() as u64;
        let records = Vec::from_iter(run.messages.iter().map(|message| NewRecord {
            stream: archived(Stream::Records(message.group)),
            number: message.number,
            time_ms: message.time_ms,
            range: message.range(),
        }));
        let packer = (kind == SEQUENCER).then_some(stored_messages::pack as Packer);
        self.archive.append_to_pack(hawser_archive::ShardId(shard), &run.records, &records, packer);
        if self.service == Service::Closed {
            if let Some(unpublished) = &mut self.unpublished {
                unpublished.extend(run.messages.iter().map(|it| Publication::of_message(&run, it)));
            }
        } else if let Some(Update::Messages(runs)) = self.updates.back_mut() {
            Arc::make_mut(runs).push(run);
        } else {
            self.updates.push_back(Update::Messages(Arc::new(vec![run])));
        }
    }

    /// Leaves entries in the log while this node's archive is too far behind to take them, or too many
    /// wait for a snapshot to be decoded. A leader refuses requests for its own backlog sooner, but
    /// knows nothing of a follower's.
    pub(super) fn limit_delivery(&mut self) {
        for shard in 0..self.settings.layout.shards() {
            let unbuilt_bytes = self.archive.unbuilt_bytes(hawser_archive::ShardId(shard));
            let restore = self.shards[usize::from(shard)].restore.as_ref();
            let waiting_bytes = unbuilt_bytes + restore.map_or(0, |it| it.backlog_bytes);
            let credit = (2 * self.settings.backlog_bytes).saturating_sub(waiting_bytes);
            self.cluster.set_delivery_credit(ShardId(shard), credit);
        }
    }

    /// Acts on all that the sequencer has put out. This must follow every call into it, so that
    /// its state never runs ahead of what gateways, the archive and the log have been told.
    pub(super) fn drain_sequencer(&mut self) {
        while let Some(output) = self.sequencer.poll() {
            match output {
                Output::Propose { shard, entry, fence } => self.sequence(shard, &entry, fence),
                Output::Append { shard, stream, number, time_ms, bytes, is_key_history } => {
                    let append =
                        if is_key_history { Archive::append_long_term } else { Archive::append };
                    let shard = hawser_archive::ShardId(shard);
                    append(&mut self.archive, shard, archived(stream), number, time_ms, bytes);
                }
                Output::Publish(published) => {
                    let Published { group, number, epoch, record, author, added, removed } =
                        published;
                    self.stats.records += 1;
                    let seated = !added.is_empty() || !removed.is_empty();
                    let seating = seated.then(|| {
                        let offer = self.sequencer.offer_by(author, group, number, epoch);
                        let previous = |device: &DeviceId| {
                            Some((*device, self.sequencer.previous_seat(*device, group, number)?))
                        };
                        let later = added.iter().filter(|_| number > 0);
                        let returning = later.filter_map(previous).collect();
                        let own =
                            |it: &DeviceId| Some((*it, self.sequencer.own_offer(*it, &offer)?));
                        let placed = added.iter().filter(|_| number > 0).filter_map(own).collect();
                        Arc::new(Seating { offer, added, returning, placed, removed })
                    });
                    let publication = Publication { group, number, record, seating };
                    if self.service != Service::Closed {
                        self.updates.push_back(Update::Publish(publication));
                    } else if let Some(unpublished) = &mut self.unpublished {
                        unpublished.push(publication);
                    }
                }
                Output::Notify { to, notice } => {
                    if matches!(&notice.kind, Some(Kind::Refusal(it)) if it.reason() == Reason::Overloaded)
                    {
                        self.stats.refusals.count(Overload::Person);
                    }
                    self.notify(to, *notice);
                }
                Output::Lookup { origin, lookup, shard } => {
                    self.defer_answer(origin, *lookup, Some(shard))
                }
                Output::Read { ticket, shard, stream, numbers } => {
                    self.read(shard, stream, numbers, ticket);
                }
                Output::Job(job) => {
                    self.stats.sequencing_jobs += 1;
                    self.jobs.push_back(Job(Work::Sequencer(job)));
                }
                Output::PresenceQuery { group, is_repeat } => {
                    self.send_to_all(|| Datagram::PresenceQuery { group, is_repeat });
                }
                Output::SeatsDue(group, are_due) => {
                    self.send_to_all(|| Datagram::SeatsDue(group, are_due));
                }
                Output::Expire { shard, before_ms, key_history_before_ms } => {
                    // Devices must know of a shorter period before they are told of its gaps.
                    self.announce_retention();
                    self.archive.expire(hawser_archive::ShardId(shard), before_ms);
                    self.archive
                        .expire_long_term(hawser_archive::ShardId(shard), key_history_before_ms);
                    self.expire_files(shard, before_ms);
                    self.shards[usize::from(shard)].snapshots.expired = true;
                }
                Output::TreeUnreadable(group) => {
                    self.stats.unreadable_trees += 1;
                    tracing::error!(%group, "a group's tree cannot be read; asking its members for it");
                }
                Output::Push { to, notice } => self.updates.push_back(Update::Push(to, notice)),
                Output::Revoked(device, ending) => {
                    self.updates.push_back(Update::Revoked(device, ending))
                }
            }
        }
    }

    /// Keeps the sequencer's entry for the next pulse.
    fn sequence(&mut self, shard: u16, entry: &[u8], fence: Fence) {
        if self.shards[usize::from(shard)].role.batched_bytes() + entry.len() > BATCH_BYTES {
            self.append(shard);
        }
        let kind = if self.cluster.versions().in_force >= V7 { SEQUENCER } else { SEQUENCER_V6 };
        self.shards[usize::from(shard)].role.push(kind, entry, fence, self.now.instant);
    }

    /// When the entries that are being kept should be appended, if there are any.
    pub(super) fn next_append(&self) -> Option<Instant> {
        self.shards.iter().any(|shard| shard.role.has_batch()).then(|| self.batch_timer.due())
    }

    /// Ends a shard's batch, and proposes it. The sequencer has gated later entries on it, so if it
    /// is refused, the leadership is interrupted.
    pub(super) fn append(&mut self, shard: u16) {
        let state = &mut self.shards[usize::from(shard)];
        let Some((batch, fence, at)) = state.role.close_batch(self.now.instant) else { return };
        self.sequencer.end_batch(self.now, shard);
        self.stats.latencies.record(Stage::Batch, self.now.instant - at);
        if let Err(error) = self.cluster.propose_fenced(ShardId(shard), batch, fence) {
            tracing::info!(shard, %error, "a proposal was not taken");
            state.role = Role::Resuming;
            self.sequencer.resign(shard);
        }
    }

    /// Acts on all that the archive has put out.
    pub(super) fn drain_archive(&mut self) -> Result<(), NodeError> {
        use hawser_archive::Output;
        while let Some(output) = self.archive.poll() {
            match output {
                // The archive repeats whatever is lost.
                Output::Propose { shard, entry } => {
                    let entry = [&[ARCHIVE], &entry[..]].concat();
                    _ = self.cluster.propose(ShardId(shard.0), entry.into());
                }
                Output::Send { to, datagram } => {
                    _ = self.send(NodeId(to.0 as u16), Datagram::Archive(datagram));
                }
                Output::Job(job) => {
                    let job = crate::ArchiveJob(job, self.cluster.versions());
                    self.jobs.push_back(self.archive_jobs.begin(job, self.now.instant))
                }
                Output::Read { ticket, result } => self.answer_read(ticket, result),
                Output::BlobStored(shard, name) => self.part_stored(shard, name),
                Output::BlobRead { name, result } => self.part_read(name, result),
                Output::Stored(shard) => self.queue_if_safe(shard.0),
                // The reports of space already say so, and nothing is wrong with the disk.
                Output::Fault(Fault::Disk(error))
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) =>
                {
                    tracing::debug!("there is no room for a fragment");
                }
                Output::Fault(error @ Fault::Disk(_)) => {
                    self.stats.disk_faults += 1;
                    tracing::error!(%error);
                }
                Output::Fault(fault @ Fault::Diverged { .. }) => {
                    return Err(NodeError::Diverged(fault));
                }
            }
        }
        Ok(())
    }
}
