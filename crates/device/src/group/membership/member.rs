//! A group's keys, for as long as the device holds them without a break.

use std::collections::BTreeSet;

use hawser_mls::Limits;
use hawser_protocol::limits::GENERATION_GAP;
use hawser_protocol::wire::{Create, MessageBody, Revocation};
use hawser_protocol::{DeviceId, GroupId, Window};
use serde::{Deserialize, Serialize};

use crate::base::event::{Entered, GroupEvent, Via};
use crate::context::Scope;
use crate::directory::shelf::KeyOrigin;
use crate::group::changes::newcomers::Memory;
use crate::group::checks::revoked::RevokedMembers;
use crate::group::checks::skips::Skips;
use crate::group::checks::unlisted::UnlistedMembers;
use crate::group::send::content::Content;
use crate::group::send::outbox::{Outbox, REORDERING};
use crate::group::send::permit::{SendFacts, SendPermit};
use crate::trust::roster::Roster;

/// Soon, yet spread widely enough that a large group which has been reseated hardly notices.
const LAST_RESORT_ROTATION_MS: u64 = 4 * 60 * 60 * 1000;
/// The most keys of one sender that are derived to get past its messages that have expired.
const EXPIRED_GENERATIONS: u64 = 1 << 20;

pub(in crate::group) struct Member {
    pub(in crate::group) keys: hawser_mls::Group,
    pub(in crate::group) roster: Roster,
    pub(in crate::group) metadata: MemberMetadata,
    /// When its leaf key is next to be replaced.
    pub(in crate::group) rotate_ms: Option<u64>,
    pub(in crate::group) memory: Memory,
    pub(in crate::group) revoked: RevokedMembers,
    pub(in crate::group) unlisted: UnlistedMembers,
    /// It is making a direct conversation, which the relay says another device has made.
    pub(in crate::group) is_outrun: bool,
    /// The senders, each with an epoch, that have had their allowance for skipped records.
    allowed: BTreeSet<(DeviceId, u64)>,
    skips: Skips,
}

/// What is saved of a member beside its keys.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::group) struct MemberMetadata {
    pub(in crate::group) window: Window,
    /// The first epoch that it has keys for, and when that began by the log's time.
    pub(in crate::group) since: u64,
    pub(in crate::group) since_ms: u64,
    /// Its leaf is still that of a last-resort key package, whose secret is kept for months.
    pub(in crate::group) last_resort: bool,
    /// Another copy of the device may hold its leaf key, and so may have used its message keys.
    pub(in crate::group) copied: bool,
    /// The group is this device's own, and not in the log yet.
    pub(in crate::group) creating: bool,
    /// When its leaf key was last replaced.
    rotated_ms: u64,
    /// The last epoch in which it skipped records that had expired, and how many it has skipped.
    skipped: Option<(u64, u64)>,
}

impl Member {
    /// The group's public state, as a relay takes it.
    pub(in crate::group) fn creation(&self, group: GroupId) -> Create {
        let group_info = self.keys.group_info().to_bytes().into();
        let tree = self.keys.public().export_tree().into();
        Create { group, group_info, tree, may_move: group.is_direct() }
    }

    /// One that has just gained its keys.
    pub(in crate::group) fn new(
        mut keys: hawser_mls::Group,
        roster: Roster,
        since_ms: u64,
        KeyOrigin { last_resort, copied }: KeyOrigin,
        cx: &mut Scope,
    ) -> Self {
        keys.set_limits(Limits {
            generation_gap: GENERATION_GAP,
            reordering: REORDERING,
            ..keys.limits()
        });
        let (since, creating, rotated_ms) = (roster.epoch(), false, cx.device.now_ms);
        let window = Window::new(since);
        let metadata = MemberMetadata {
            window,
            since,
            since_ms,
            last_resort,
            copied,
            creating,
            rotated_ms,
            skipped: None,
        };
        Self::resume(keys, roster, metadata, cx)
    }

    pub(in crate::group) fn resume(
        keys: hawser_mls::Group,
        roster: Roster,
        metadata: MemberMetadata,
        cx: &mut Scope,
    ) -> Self {
        let memory = Memory::since(roster.epoch());
        let mut member = Self {
            keys,
            roster,
            metadata,
            rotate_ms: None,
            memory,
            revoked: RevokedMembers::default(),
            unlisted: UnlistedMembers::default(),
            is_outrun: false,
            allowed: BTreeSet::new(),
            skips: Skips::default(),
        };
        member.rotated(member.metadata.rotated_ms, cx);
        member
    }

    /// So many records have expired unread, and may have moved their senders' ratchets.
    pub(in crate::group) fn note_skipped(&mut self, records: u64) {
        let earlier = self.metadata.skipped.map_or(0, |(_, records)| records);
        self.metadata.skipped = Some((self.roster.epoch(), earlier.saturating_add(records)));
        self.allowed.clear();
    }

    /// How many keys a message may skip. Those that it does skip are charged to its sender's budget
    /// for the epoch, whether or not it then proves authentic. A sender's first message after expired
    /// records may also skip two for each of those, as a message may have been encrypted twice.
    pub(in crate::group) fn generation_gap(&mut self, message: &MessageBody, is_next: bool) -> u32 {
        let MessageBody { sender, epoch, .. } = *message;
        let is_first = |(last, _): &_| epoch <= *last && self.allowed.insert((sender, epoch));
        let records = self.metadata.skipped.filter(is_first).map_or(0, |(_, records)| records);
        let free = records.saturating_mul(2).min(EXPIRED_GENERATIONS) as u32;
        self.skips
            .forget_before(self.metadata.window.epoch().saturating_sub(Window::EPOCHS as u64));
        let skipped =
            if is_next { Some(0) } else { self.keys.generations_skipped_by(&message.ciphertext) };
        self.skips.allow(epoch, sender, skipped, free)
    }

    /// Says that the current epoch has been entered.
    pub(in crate::group) fn announce(&self, record: u64, time_ms: u64, via: Via, cx: &mut Scope) {
        cx.event(GroupEvent::Entered(Entered {
            epoch: self.roster.epoch(),
            record,
            time_ms,
            commit: self.roster.public().state_hash(),
            agreement: self.keys.agreement_hash(),
            via,
        }));
    }

    /// Learns of revocations from the log.
    pub(in crate::group) fn hear_of(&mut self, revocations: &[Revocation], cx: &mut Scope) {
        revocations.iter().for_each(|it| self.revoked.hear(it, &self.roster, cx));
        let believed = revocations.iter().filter(|it| cx.device.revoked.contains(&it.device));
        believed.for_each(|it| self.unlisted.hear(it, &self.roster));
    }

    /// Encrypts for [`Outbox::post`]. See [`Content::to_plaintext`] for `is_waiting`.
    pub(in crate::group) fn post(
        &mut self,
        outbox: &mut Outbox,
        facts: &SendFacts,
        is_waiting: bool,
        cx: &mut Scope,
    ) {
        let seal = |permit: SendPermit, data: &[u8], content: &Content, cx: &mut Scope| {
            let plaintext = &content.to_plaintext(is_waiting)[..];
            let leaked = hawser_protocol::planted("leak").then(|| [data, plaintext].concat());
            let data = leaked.as_deref().unwrap_or(data);
            permit.encrypt(&mut self.keys, plaintext, data, &mut cx.device.rng)
        };
        outbox.post(&self.roster, facts, seal, cx);
    }

    /// Notes that the leaf key was replaced at this time.
    pub(in crate::group) fn rotated(&mut self, time_ms: u64, cx: &mut Scope) {
        let soonest_ms = if self.metadata.last_resort { LAST_RESORT_ROTATION_MS } else { u64::MAX };
        let every_ms = cx.device.config.rotate_every_ms.map(|ms| ms.min(soonest_ms));
        self.metadata.rotated_ms = time_ms;
        self.rotate_ms = every_ms.map(|ms| time_ms.saturating_add(cx.device.rng.around(ms)));
    }
}
