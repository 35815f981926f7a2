//! The lead's copy of the keys, and what it makes of the records that it reads.
//!
//! It checks them as the reader does, but raises no alarm: it stops, and the reader will find the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hawser_mls::SignatureCache;
use hawser_protocol::limits::GENERATION_GAP;
use hawser_protocol::wire::{MessageBody, Record, Stamp, Warrants, record::Body};
use hawser_protocol::{DeviceId, Purpose};

use super::ledger::Ledger;
use super::{Reader, Stop};
use crate::context::Scope;
use crate::event::{Acknowledgement, GroupEvent, Peer, Received};
use crate::group::content::Content;
use crate::group::log::{find_fault, is_borrowed};
use crate::group::member::Member;
use crate::group::outbox::{AHEAD, Outbox};
use crate::preview::PREVIEW_RECORDS;
use crate::roster::{Verdict, peer};

/// The most keys that are derived to get past the skipped messages, which takes about a second.
const MOST_GENERATIONS: u64 = 1 << 22;

pub(super) struct Follower {
    pub(super) member: Member,
    /// Of the last record that it has read.
    pub(super) stamp: Stamp,
    /// The latest messages, the device's own included.
    pub(super) newest: VecDeque<Received>,
    /// How many more keys it may pass over, for all senders together.
    generations_left: u32,
    /// Each sender's last sequence number.
    sequences: BTreeMap<DeviceId, u64>,
    /// The members whose departure it has read, and whether it may have skipped an outstanding one.
    departing: BTreeSet<DeviceId>,
    may_have_skipped_departure: bool,
}

impl Follower {
    /// Copies the reader's keys, in order to skip so many records.
    pub(super) fn new(member: &Member, skipped: u64, cx: &mut Scope) -> Self {
        let Member { keys, roster, metadata, .. } = member;
        Self {
            member: Member::resume(keys.clone(), roster.clone(), metadata.clone(), cx),
            stamp: Stamp::default(),
            newest: VecDeque::new(),
            // A message may have been encrypted twice.
            generations_left: skipped.saturating_mul(2).min(MOST_GENERATIONS) as u32,
            sequences: BTreeMap::new(),
            departing: BTreeSet::new(),
            may_have_skipped_departure: true,
        }
    }

    pub(super) fn epoch(&self) -> u64 {
        self.member.roster.epoch()
    }

    /// Whether the log may hold a departure that no commit has carried out.
    pub(super) fn may_be_halted(&self) -> bool {
        self.may_have_skipped_departure || !self.departing.is_empty()
    }

    /// Takes the next record of the tail, from which none is left out.
    pub(super) fn take_record(
        &mut self,
        record: &Record,
        ledger: &mut Ledger,
        reader: &mut Reader,
        cx: &mut Scope,
    ) -> Result<(), Stop> {
        // During a departure, the gate takes no message and no commit but to remove or to recover.
        match &record.body {
            Some(Body::Message(message)) => {
                self.may_have_skipped_departure = false;
                let read = match message.sender == cx.device.id {
                    true => acknowledge(record, message, ledger, reader.outbox, cx)?,
                    false => self.decrypt(record, message, cx)?,
                };
                if let Some((author, content)) = read {
                    self.take_content(record, message, author, content, cx);
                }
            }
            Some(Body::Commit(_)) => {
                if self.take_commit(record, ledger, reader, cx)?.is_plain() {
                    self.may_have_skipped_departure = false;
                    self.departing.retain(|it| *it == cx.device.id);
                }
                reader.outbox.rewind_before(self.member.metadata.window.oldest(record.time_ms));
            }
            Some(Body::Departure(warrants)) => self.take_departure(warrants, cx),
            Some(Body::GapNote(_)) => {}
            Some(Body::Creation(_)) | None => return Err(Stop(record.number)),
        }
        self.stamp = Stamp { time_ms: record.time_ms, tag: record.time_tag };
        Ok(())
    }

    pub(super) fn take_commit(
        &mut self,
        record: &Record,
        ledger: &Ledger,
        reader: &Reader,
        cx: &mut Scope,
    ) -> Result<Arc<Verdict>, Stop> {
        let (stop, me) = (|| Stop(record.number), cx.device.id);
        let Some(Body::Commit(body)) = &record.body else { return Err(stop()) };
        let verdict = cx.judge(&self.member.roster, body, record.time_ms).map_err(|_| stop())?;
        let change = &verdict.change;
        if change.removed.contains(&me) || change.reseated.contains(&me) {
            return Err(stop());
        }
        if !change.removed.is_empty() {
            self.member.hear_of(&Warrants::carried_by(&verdict.commit).revocations, cx);
        }
        let secrets = match self.epoch() == reader.member.roster.epoch() {
            true => reader.pending_commits,
            false => &ledger.commits_in(self.epoch()),
        };
        self.member.follow(record, &verdict, secrets).map_err(|_| stop())?;
        // Only escrow has a use for it, and that is the reader's.
        self.member.keys.take_epoch_secret();
        if change.updated.contains(&me) {
            self.member.metadata.copied &= secrets.copied;
        }
        change.removed.iter().for_each(|device| _ = self.sequences.remove(device));
        self.departing.retain(|it| verdict.next.contains(*it));
        Ok(verdict)
    }

    /// Its warrants are not checked, as believing it only keeps the lead from sending.
    fn take_departure(&mut self, warrants: &Warrants, cx: &mut Scope) {
        let asked = warrants.removals.iter().flat_map(|removal| {
            removal.targets.iter().chain(removal.siblings.iter().map(|it| &it.device))
        });
        let named = asked.chain(warrants.revocations.iter().map(|it| &it.device));
        self.departing.extend(named.filter(|it| self.member.roster.contains(**it)));
        self.member.hear_of(&warrants.revocations, cx);
    }

    /// Another's message, or `None` if the reader will not be able to decrypt it either.
    fn decrypt(
        &mut self,
        record: &Record,
        message: &MessageBody,
        cx: &Scope,
    ) -> Result<Option<(Peer, Content)>, Stop> {
        let (Member { keys, roster, metadata, .. }, stop) = (&mut self.member, Stop(record.number));
        if message.epoch < metadata.since {
            return Ok(None);
        }
        let skipped = keys.generations_skipped_by(&message.ciphertext).unwrap_or(0);
        if !metadata.window.admits(message.epoch, record.time_ms)
            || skipped > self.generations_left + GENERATION_GAP
        {
            return Err(stop);
        }
        self.generations_left = self.generations_left.saturating_sub(skipped);
        let last = self.sequences.insert(message.sender, message.sequence);
        if last.is_some_and(|last| last.checked_add(1) != Some(message.sequence)) {
            return Err(stop);
        }
        let cache = cx.device.config.shared.as_deref().map(|shared| shared as &dyn SignatureCache);
        let opened = keys.open(&message.ciphertext, skipped, cache).ok();
        let Some(opened) = opened.filter(|it| !is_borrowed(message, it.message())) else {
            return Ok(None);
        };
        if find_fault(message, opened.message(), roster.policy()).is_some() {
            return Err(stop);
        }
        let (opened, purpose) = (opened.accept(), Purpose::of(&message.ciphertext));
        let author = peer(&opened.sender);
        let is_admin = || roster.policy().is_admin(author.account);
        let (content, _) = Content::from_plaintext(opened.plaintext.into(), purpose, is_admin);
        Ok(Some((author, content)))
    }

    fn take_content(
        &mut self,
        record: &Record,
        message: &MessageBody,
        author: Peer,
        content: Content,
        cx: &mut Scope,
    ) {
        match content {
            Content::Revocation(revocation) => self.member.hear_of(&[*revocation], cx),
            Content::Payload(payload) => {
                if self.newest.len() == PREVIEW_RECORDS {
                    self.newest.pop_front();
                }
                let MessageBody { sender, sequence, epoch, .. } = *message;
                self.newest.push_back(Received {
                    record: record.number,
                    time_ms: record.time_ms,
                    sender,
                    author,
                    sequence,
                    epoch,
                    payload,
                    overtaken_by: Vec::new(),
                });
            }
            _ => {}
        }
    }
}

/// Takes a record in this device's name. It stops unless this copy of the device made that.
fn acknowledge(
    record: &Record,
    message: &MessageBody,
    ledger: &mut Ledger,
    outbox: &mut Outbox,
    cx: &mut Scope,
) -> Result<Option<(Peer, Content)>, Stop> {
    let (id, content) = outbox.recognise(message).ok_or(Stop(record.number))?;
    let Record { number: record, time_ms, .. } = *record;
    let acknowledgement = Acknowledgement { id, epoch: message.epoch, record, time_ms };
    // A blank in a message's place is a failure, which the reader reports.
    let acknowledgement =
        Some(acknowledgement).filter(|_| id != AHEAD && content != Content::Blank);
    if ledger.note_logged(id, acknowledgement, cx) {
        outbox.note_progress(message.sequence);
        acknowledgement.into_iter().for_each(|it| cx.event(GroupEvent::Acknowledged(it)));
    }
    Ok(Some((cx.device.identity.certificate().clone().into(), content)))
}
