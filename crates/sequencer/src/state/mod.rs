//! What the committed logs add up to. Every node holds the same.

mod apply;
mod blocks;
mod checkpoints;
mod claims;
mod clerks;
mod clock_doubts;
mod contacts;
mod device;
mod directory;
mod endings;
pub(crate) mod frozen;
mod gap_notes;
mod group;
pub(crate) mod handle_key;
mod held_reports;
mod holds;
mod memberships;
mod messages;
mod push;
mod restoration;
mod retention;
mod roll_index;
mod skipped_time;
mod sweep;
mod v10;
mod v14;
mod v16;
mod v9;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{Certificate, Message, Reason, Revocation};
use hawser_protocol::{Account, AccountId, Denial, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

pub(crate) use self::apply::Applied;
use self::blocks::BlockLists;
pub(crate) use self::checkpoints::MarkKind;
pub(crate) use self::claims::ClaimId;
use self::claims::Claims;
pub(crate) use self::clerks::RevokedClerks;
use self::clock_doubts::ClockDoubts;
pub(crate) use self::device::Device;
pub(crate) use self::directory::{Appended, Directory};
use self::endings::KnownEndings;
use self::gap_notes::GapNotes;
pub(crate) use self::group::{Group, Seat, stranger};
use self::holds::Holds;
use self::memberships::Memberships;
pub use self::memberships::Span;
use self::push::PushState;
pub(crate) use self::push::{Subscriber, find_cursor};
pub(crate) use self::restoration::Restoration;
use self::retention::Retention;
pub(crate) use self::retention::STOP_MS;
use self::roll_index::RollIndex;
pub(crate) use self::skipped_time::SkippedTime;
use self::sweep::Sweep;
pub(crate) use self::sweep::Swept;
use crate::continuity::Continuity;
use crate::decree::Decrees;
use crate::entry::LogEntry;
use crate::format::{self, Unreadable};
use crate::layout::{Layout, ShardId};
use crate::output::Output;
use crate::paged_map::PagedMap;
use crate::phase::Phase;

/// One shard's state at one entry. It is quick to take and to install. Encode, decode and drop it
/// on another thread, as those take time in proportion to its size.
#[derive(Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub(crate) shard: Shard,
    pub(crate) debts: Vec<Debt>,
    pub(crate) push: PushState,
    pub(crate) blocks: BlockLists,
    pub(crate) decrees: Decrees,
    pub(crate) restoration: Restoration,
}

impl Snapshot {
    /// Its bytes, for a disk or a peer.
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        self.encode_into(&mut bytes);
        bytes.into()
    }

    /// Appends the same bytes to a buffer.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        match v16::Added::of(self) {
            Some(added) => format::encode_into(format::VERSION, &(self, added), out),
            None => format::encode_into(format::V15, self, out),
        }
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        match bytes {
            [format::V9, ..] => format::decode::<v9::Snapshot>(bytes).map(Self::from),
            [format::V10, ..] => format::decode::<v10::Snapshot>(bytes).map(Self::from),
            [format::V14, ..] => format::decode::<v14::Snapshot>(bytes).map(Self::from),
            [format::V15, ..] => format::decode(bytes),
            _ => format::decode::<(Self, v16::Added)>(bytes).map(|(it, added)| added.complete(it)),
        }
    }
}

/// What one person has used of their quota, by one node's count. It is no part of a shard's state.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Debt {
    pub(crate) person: AccountId,
    /// When it will all have come back.
    pub(crate) rested_ms: u64,
    /// It counts what was stored up to this time.
    pub(crate) as_of_ms: u64,
}

/// All that grows with the population is copied on write, so that a snapshot shares it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shard {
    /// The time of the latest entry.
    pub(crate) time_ms: u64,
    pub(crate) sweep: Sweep,
    pub(crate) retention: Retention,
    pub(crate) continuity: Continuity,
    groups: PagedMap<GroupId, Arc<Group>>,
    /// For each account, how many of those groups have it as their `maker`.
    made: PagedMap<AccountId, usize>,
    memberships: Memberships,
    pub(crate) directory: Directory,
    known_endings: KnownEndings,
    claims: Claims,
    holds: Holds,
    pub(crate) roll_index: RollIndex,
    pub(crate) revoked_clerks: RevokedClerks,
    pub(crate) clock_doubts: ClockDoubts,
    pub(crate) gap_notes: GapNotes,
    #[serde(skip)]
    pub(crate) skipped_time: SkippedTime,
}

impl Shard {
    /// Takes an entry's times. Returns the log's, which never goes back.
    fn advance_time(&mut self, time_ms: u64, delayed_ms: Option<u64>) -> u64 {
        if let Some(until_ms) = delayed_ms.filter(|_| !self.groups.is_empty()) {
            self.retention.note_delay(self.time_ms, until_ms);
        }
        self.clock_doubts.note_step(time_ms.saturating_sub(self.time_ms));
        self.time_ms = self.time_ms.max(time_ms);
        self.time_ms
    }

    /// The time by which its history ages when the log's is this.
    pub(crate) fn aged_ms(&self, time_ms: u64) -> u64 {
        self.skipped_time.aged_ms(time_ms, &self.retention.setting)
    }

    /// The groups from this id on, in order.
    pub(crate) fn groups_from(&self, first: GroupId) -> impl Iterator<Item = (GroupId, &Group)> {
        let groups = self.groups.iter_from(&first).inspect(|_| crate::steps::count(1));
        groups.map(|(id, group)| (*id, &**group))
    }
}

/// All that one shard's log adds up to. Applying that log reads and changes nothing else.
#[derive(Default)]
pub(crate) struct StateMachine {
    id: ShardId,
    shard: Shard,
    push: PushState,
    blocks: BlockLists,
    decrees: Decrees,
    restoration: Restoration,
}

/// Every shard's state machine, for the questions whose answers may lie in any of them.
pub(crate) struct State {
    pub(crate) layout: Layout,
    machines: Vec<StateMachine>,
    /// Whether the operator has told this node so. It counts only while the directory is empty.
    awaits_restore: bool,
    /// It follows from the rest, and is kept because every request needs it.
    phase: Phase,
}

impl State {
    pub(crate) fn new(layout: Layout) -> Self {
        let machines = (0..layout.shards()).map(|id| StateMachine { id, ..<_>::default() });
        Self { layout, machines: machines.collect(), awaits_restore: false, phase: Phase::Open }
    }

    /// Applies a shard's next entry.
    pub(crate) fn apply(
        &mut self,
        shard: ShardId,
        entry: (u8, LogEntry),
        out: &mut VecDeque<Output>,
    ) -> Result<Applied, Denial> {
        let applied = self.machine(shard).apply(entry, out);
        if self.phase != Phase::Open || matches!(applied, Ok(Applied::Restored)) {
            self.update_phase();
        }
        applied
    }

    pub(crate) fn machine(&mut self, shard: ShardId) -> &mut StateMachine {
        &mut self.machines[usize::from(shard)]
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.machines.iter().map(|machine| &machine.shard)
    }

    pub(crate) fn shard(&self, shard: ShardId) -> &Shard {
        &self.machines[usize::from(shard)].shard
    }

    pub(crate) fn push(&self, shard: ShardId) -> &PushState {
        &self.machines[usize::from(shard)].push
    }

    pub(crate) fn decrees(&self, shard: ShardId) -> &Decrees {
        &self.machines[usize::from(shard)].decrees
    }

    pub(crate) fn subscriber(&self, device: DeviceId) -> Option<&Subscriber> {
        self.push(self.layout.device_shard(device)).subscriber(device)
    }

    pub(crate) fn group(&self, id: GroupId) -> Option<&Arc<Group>> {
        self.shard(self.layout.group_shard(id)).groups.get(&id)
    }

    /// The directory that holds an account and its devices.
    pub(crate) fn directory(&self, id: AccountId) -> &Directory {
        &self.shard(self.layout.account_shard(id)).directory
    }

    pub(crate) fn directories(&self) -> impl Iterator<Item = &Directory> {
        self.shards().map(|shard| &shard.directory)
    }

    /// When the latest proved rollback ended, or a backup was restored. Old disks take every shard back, but only those with
    /// a lost record that somebody had read can have the proof.
    pub(crate) fn restored_ms(&self) -> Option<u64> {
        let restores = self.machines.iter().map(|it| it.restoration.began_ms).filter(|it| *it > 0);
        self.shards().filter_map(|shard| shard.continuity.restored_ms()).chain(restores).max()
    }

    /// From when on a shard's entries follow all that it has lost, if it can have lost any. Its last cold
    /// start stands in for a proof that has yet to come.
    pub(crate) fn resumed_ms(&self, shard: ShardId) -> Option<u64> {
        self.restored_ms().into_iter().chain(self.shard(shard).continuity.cold_start_ms()).min()
    }

    /// A span that ends when the relays were last restored, and covers all that has been lost.
    pub(crate) fn lost_span(&self) -> Option<std::ops::Range<u64>> {
        // A backup's pages are read one after another, and an idle shard's log may be an hour old.
        const MARGIN_MS: u64 = hawser_protocol::limits::DAY_MS;
        let until_ms = self.restored_ms()?;
        let restores = self.machines.iter().map(|it| &it.restoration).filter(|it| it.has_begun());
        let saved_ms = restores.map(|it| it.saved_ms).max();
        let rollbacks = self.shards().filter_map(|shard| shard.continuity.lost_from_ms());
        Some(rollbacks.chain(saved_ms).min()?.saturating_sub(MARGIN_MS)..until_ms)
    }

    pub(crate) fn account(&self, id: AccountId) -> Account {
        self.directory(id).account(id)
    }

    pub(crate) fn device(&self, id: DeviceId) -> Option<&Device> {
        self.shard(self.layout.device_shard(id)).directory.device(id)
    }

    /// Whose device this is, whether or not it has ended.
    pub(crate) fn person(&self, id: DeviceId) -> Option<AccountId> {
        self.device(id).map(|device| device.account)
    }

    /// The certificate that a device enrolled with.
    pub(crate) fn certificate(&self, device: &Device) -> Certificate {
        Certificate::decode(self.directory(device.account).certificate(device)).unwrap_or_default()
    }

    /// The one-time key package that a claim was lately given.
    pub(crate) fn claimed(&self, claim: ClaimId, time_ms: u64) -> Option<u64> {
        self.shard(self.layout.device_shard(claim.device)).claims.package(claim, time_ms)
    }

    /// Whether a device has been revoked, or has expired.
    pub(crate) fn has_ended(&self, id: DeviceId) -> bool {
        self.shard(self.layout.device_shard(id)).directory.has_ended(id)
    }

    /// The evidence of that, for members.
    pub(crate) fn revocation(&self, id: DeviceId) -> Option<Revocation> {
        self.shard(self.layout.device_shard(id)).directory.revocation(id)
    }

    /// A valid device's account, if that has used a later invitation than the device's.
    pub(crate) fn superseded_owner(&self, id: DeviceId) -> Option<AccountId> {
        self.shard(self.layout.device_shard(id)).roll_index.superseded_owner(id)
    }

    /// A device that is enrolled and has not ended.
    pub(crate) fn active(&self, id: DeviceId) -> Result<&Device, Denial> {
        let unknown = || Reason::UnknownDevice.because(format!("device {id} is not enrolled"));
        let device = self.device(id).ok_or_else(unknown)?;
        device.ended.map_or(Ok(device), |ending| Err(ending.denial(id)))
    }

    /// The same, for a device that is known to have enrolled, though perhaps not yet to this node.
    pub(crate) fn vouched(&self, id: DeviceId) -> Result<&Device, Denial> {
        self.active(id).map_err(|denial| match denial.reason {
            Reason::UnknownDevice => {
                Reason::Unavailable.because(format!("device {id} is not enrolled yet"))
            }
            _ => denial,
        })
    }

    /// How many groups a person has made whose creator still has its first membership, or had it
    /// within retention.
    pub(crate) fn groups_made_by(&self, person: AccountId) -> usize {
        self.shards().filter_map(|shard| shard.made.get(&person)).sum()
    }

    /// A device's seats, past and present. Those of one group are together, the earliest first.
    /// This searches every shard.
    pub(crate) fn spans(&self, device: DeviceId) -> impl Iterator<Item = Span> {
        self.shards().flat_map(move |shard| shard.memberships.of(device))
    }

    /// The same, but starting at one that an earlier call gave, or where that was.
    pub(crate) fn spans_from(
        &self,
        device: DeviceId,
        first: Option<Span>,
    ) -> impl Iterator<Item = Span> {
        let shard = first.map(|span| self.layout.group_shard(span.group));
        let resumed = first.zip(shard).into_iter().flat_map(move |(span, shard)| {
            self.shard(shard).memberships.of_from(device, (span.group, span.record))
        });
        let later = self.shards().skip(shard.map_or(0, |shard| usize::from(shard) + 1));
        resumed.chain(later.flat_map(move |shard| shard.memberships.of(device)))
    }

    /// The same, in one shard alone.
    pub(crate) fn spans_in_shard(
        &self,
        shard: ShardId,
        device: DeviceId,
        first: Option<Span>,
    ) -> impl Iterator<Item = Span> {
        let memberships = &self.shard(shard).memberships;
        let resumed = first.map(|span| memberships.of_from(device, (span.group, span.record)));
        let all = first.is_none().then(|| memberships.of(device));
        resumed.into_iter().flatten().chain(all.into_iter().flatten())
    }

    /// The last of those in one group that `is_early`, which must hold of all before it too.
    pub(crate) fn last_span_in(
        &self,
        device: DeviceId,
        group: GroupId,
        is_early: impl Fn(&Span) -> bool,
    ) -> Option<Span> {
        let head = self.group(group).map_or(u64::MAX, |it| it.next_record);
        let memberships = &self.shard(self.layout.group_shard(group)).memberships;
        memberships.last_within(device, (group, head), is_early)
    }

    /// Replaces a shard's state, and returns the old one.
    pub(crate) fn replace(&mut self, id: ShardId, snapshot: Snapshot) -> StateMachine {
        let Snapshot { shard, push, blocks, decrees, mut restoration, .. } = snapshot;
        restoration.index_successors();
        let machine = StateMachine { id, shard, push, blocks, decrees, restoration };
        let old = std::mem::replace(self.machine(id), machine);
        self.update_phase();
        old
    }
}
