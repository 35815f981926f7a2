//! One order to send history to a sibling. It is a debt, which only the log's having each parcel pays.
//!
//! A group that goes on is sent once this device has read the sibling's seat there, so each message is
//! either in a parcel or the sibling's to read. Any other is sent at once. Groups take turns, and what
//! is outstanding is saved with the file that has been queued. What a failed parcel held is owed again.

use std::collections::VecDeque;

use hawser_device::{Device, DirectState, Failure, GroupView, MessageId, Status};
use hawser_protocol::limits::{DAY_MS, DEFAULT_RETENTION_MS};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::channel::{self, Channels, Note};
use super::marks::Marks;
use super::unread::Survey;
use super::{NEW_MS, RETRY_MS, Turn};
use crate::earlier::{Intake, Outstanding, Packing, Store, queued_deletions};
use crate::timeline::Position;

/// How many parcels may wait in the outbox.
const QUEUED: usize = 8;
/// How many of a store's pages are surveyed in one turn.
const SURVEY_PAGES: usize = 64;
/// How long it rests after a refusal. That doubles with each in a row, up to about an hour.
const REST_MS: u64 = 15_000;
const MOST_DOUBLINGS: u32 = 8;
/// The seat of a sibling that has none.
pub(super) const NO_SEAT: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Scope {
    Everything,
    /// Only which messages have been deleted. Any sibling may ask for this, so it holds no words.
    Deletions,
    /// No history, but a request for that. It is repeated whenever it may have expired unanswered.
    Question,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub(super) to: DeviceId,
    pub(super) scope: Scope,
    pub(super) until_ms: u64,
    /// Whether the sibling has been asked the question, or told that history is owed.
    pub(super) is_opened: bool,
    /// Whether it is to be told once all has been sent.
    pub(super) must_close: bool,
    /// In the order of their turns.
    pub(super) groups: VecDeque<Progress>,
    /// Whether an earlier release has queued parcels, which are in no flight.
    pub(super) has_untracked: bool,
    /// Whether it has sent no parcel since it last began.
    is_fresh: bool,
    flights: Vec<Flight>,
    /// The channel that has all that the sibling has yet to give a receipt for.
    channel: Option<GroupId>,
    /// The number of the last word that all is paid, if the sibling would drop those parcels were this
    /// device revoked, and has yet to say that it has them.
    unreceipted: Option<u64>,
    /// Why the relays have refused the last parcel.
    pub(super) refusal: Option<String>,
    #[serde(skip)]
    refusals: u32,
    #[serde(skip)]
    rests_until_ms: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) group: GroupId,
    /// Once the first parcel has been made, the epoch of the sibling's seat, or [`NO_SEAT`]. What is logged
    /// later for an earlier epoch is out of its reach.
    pub(super) seat: Option<u64>,
    pub(super) outstanding: Outstanding,
    /// Until the sibling has been told what is unread.
    pub(super) survey: Option<Survey>,
}

/// A message in a channel that the log has yet to take.
#[derive(Serialize, Deserialize)]
struct Flight {
    channel: GroupId,
    id: MessageId,
    cargo: Cargo,
}

#[derive(Serialize, Deserialize)]
enum Cargo {
    Opening,
    Parcel(GroupId, Outstanding),
    Unread(GroupId),
    Closing,
}

/// What an order can do next.
#[derive(Clone, Copy)]
enum Step {
    Open,
    Survey,
    /// With the index of its group.
    Parcel(usize),
    Close,
}

impl Order {
    pub(super) fn new(to: DeviceId, scope: Scope, now_ms: u64) -> Self {
        Self {
            to,
            scope,
            until_ms: now_ms + DEFAULT_RETENTION_MS,
            is_opened: false,
            must_close: false,
            groups: VecDeque::new(),
            has_untracked: false,
            is_fresh: false,
            flights: Vec::new(),
            channel: None,
            unreceipted: None,
            refusal: None,
            refusals: 0,
            rests_until_ms: None,
        }
    }

    /// Owes all of each of its groups.
    pub(super) fn begin(&mut self) {
        (self.is_opened, self.has_untracked, self.is_fresh) = (false, false, true);
        self.must_close |= self.scope == Scope::Everything;
        for it in &mut self.groups {
            (it.seat, it.outstanding) = (None, Outstanding::before(Position::MAX));
            it.survey = (self.scope == Scope::Everything).then(Survey::default);
        }
    }

    /// A group that it did not begin with waits for no seat, as nobody may have ordered one.
    pub(super) fn progress(&mut self, group: GroupId) -> &mut Progress {
        let found = self.groups.iter().position(|it| it.group == group);
        let at = found.unwrap_or(self.groups.len());
        self.groups
            .extend(found.is_none().then(|| Progress { seat: Some(0), ..Progress::new(group) }));
        &mut self.groups[at]
    }

    /// Whether the log lacks anything that it has to send.
    pub(super) fn is_owing(&self) -> bool {
        self.must_close
            || !self.flights.is_empty()
            || self.groups.iter().any(|it| !it.outstanding.is_empty())
    }

    pub(super) fn awaits_receipt(&self) -> bool {
        self.unreceipted.is_some()
    }

    /// Whether it can go on without waiting for a seat, or for the relays to relent.
    pub(super) fn has_work(&self, device: &Device) -> bool {
        let is_in_channel = || channel::with(device, self.to).is_some();
        self.rests_until_ms.is_none()
            && match self.next(device) {
                None => false,
                Some(Step::Open) if self.next_parcel(device).is_none() && !self.must_close => {
                    is_in_channel() || channel::is_busy(device)
                }
                Some(_) => is_in_channel() || channel::can_add(device, self.to),
            }
    }

    /// A message in a channel has been saved, or has failed. Returns whether it was this order's.
    pub(super) fn handle_ending(
        &mut self,
        (channel, id): (GroupId, MessageId),
        failure: Option<&Failure>,
        now_ms: u64,
    ) -> bool {
        let found = self.flights.iter().position(|it| (it.channel, it.id) == (channel, id));
        match (found.map(|at| self.flights.remove(at).cargo), failure) {
            (None, Some(_)) if self.has_untracked => self.begin(),
            (None, _) => return false,
            (Some(Cargo::Parcel(..) | Cargo::Closing), None) => {
                // One that was queued behind a refused one shows nothing of the next.
                if self.rests_until_ms.is_none() {
                    (self.refusal, self.refusals) = (None, 0);
                }
            }
            (Some(_), None) => {}
            (Some(cargo), Some(failure)) => {
                self.owe_again(cargo);
                if let Failure::Refused(denial) = failure {
                    self.handle_refusal(&denial.detail, now_ms);
                }
            }
        }
        true
    }

    pub(super) fn handle_refusal(&mut self, why: &str, now_ms: u64) {
        self.refusal = Some(why.into());
        if self.rests_until_ms.is_none() {
            self.rests_until_ms = Some(now_ms + (REST_MS << self.refusals.min(MOST_DOUBLINGS)));
            self.refusals += 1;
        }
    }

    pub(super) fn handle_receipt(&mut self, number: u64) {
        if self.unreceipted.is_none_or(|it| it == number) && !self.is_owing() {
            self.channel = None;
        }
        self.unreceipted.take_if(|it| *it == number);
    }

    /// Takes one step.
    pub(super) fn advance<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        (intake, marks, channels): (&Intake, &Marks, &mut Channels),
        turn: &mut Turn,
    ) -> Result<(), S::Error> {
        if self
            .channel
            .take_if(|it| device.group(*it).is_some_and(|it| it.is_rolled_back()))
            .is_some()
        {
            // The relays may have lost what they had confirmed.
            self.flights.clear();
            self.begin();
            turn.note_step();
        }
        self.rests_until_ms.take_if(|it| *it <= turn.now_ms);
        if let Some(time_ms) = self.rests_until_ms {
            turn.wake_by(time_ms);
            return Ok(());
        }
        let Some(step) = self.next(device) else { return Ok(()) };
        let Some(channel) = channels.reach(device, self.to, turn) else { return Ok(()) };
        if device.group(channel).is_none_or(|it| it.pending().count() >= QUEUED) {
            return Ok(());
        }
        let (to, now_ms) = (self.to, turn.now_ms);
        let is_taken = match step {
            Step::Parcel(at) => self.send_parcel(device, store, intake, (channel, at), turn)?,
            Step::Survey => self.survey(device, store, marks, channel, now_ms)?,
            Step::Open => {
                let note = match self.scope {
                    Scope::Everything => Some(Note::Owing { to, is_all: self.is_fresh }),
                    Scope::Question => Some(Note::WhatIsDeleted { to }),
                    Scope::Deletions => None,
                };
                self.is_opened =
                    note.is_none_or(|it| self.send(device, channel, it, Cargo::Opening, now_ms));
                self.is_opened
            }
            Step::Close => self.close(device, channel, now_ms),
        };
        match is_taken {
            true => turn.note_step(),
            false => turn.wake_by(now_ms + RETRY_MS),
        }
        Ok(())
    }

    fn owe_again(&mut self, cargo: Cargo) {
        match cargo {
            Cargo::Opening => self.is_opened = false,
            Cargo::Parcel(group, held) => self.progress(group).outstanding.merge(held),
            Cargo::Unread(group) => self.progress(group).survey = Some(Survey::default()),
            Cargo::Closing => self.must_close = true,
        }
    }

    fn next(&self, device: &Device) -> Option<Step> {
        if !self.is_opened {
            return Some(Step::Open);
        } else if self.refusal.is_some() && !self.flights.is_empty() {
            // One is enough to see whether the relays still refuse them.
            return None;
        }
        let is_paid = || {
            self.flights.is_empty()
                && self.groups.iter().all(|it| it.outstanding.is_empty() && it.survey.is_none())
        };
        (self.next_survey().map(|_| Step::Survey))
            .or_else(|| self.next_parcel(device).map(Step::Parcel))
            .or_else(|| (self.must_close && is_paid()).then_some(Step::Close))
    }

    /// The index of the first group that has something to send now.
    fn next_parcel(&self, device: &Device) -> Option<usize> {
        self.groups.iter().position(|it| {
            let may_wait = self.scope == Scope::Everything && it.seat.is_none();
            !it.outstanding.is_empty()
                && it.outstanding.has_more_than(&self.packing(device, it.group).undecided)
                && !(may_wait
                    && device.group(it.group).is_some_and(|it| awaits_seat(device, it, self.to)))
        })
    }

    /// That of the first whose parcels are all in the log, and that has yet to be surveyed.
    fn next_survey(&self) -> Option<usize> {
        let is_flying = |group| {
            self.flights.iter().any(|it| matches!(it.cargo, Cargo::Parcel(it, _) if it == group))
        };
        let mut groups = self.groups.iter();
        groups
            .position(|it| it.survey.is_some() && it.outstanding.is_empty() && !is_flying(it.group))
    }

    fn packing(&self, device: &Device, group: GroupId) -> Packing {
        let has_messages = self.scope == Scope::Everything;
        let undecided = queued_deletions(device.group(group).filter(|_| has_messages));
        Packing { group, has_messages, undecided }
    }

    /// Queues a note. Returns whether the device took it.
    fn send(
        &mut self,
        device: &mut Device,
        channel: GroupId,
        note: Note,
        cargo: Cargo,
        now_ms: u64,
    ) -> bool {
        let sent = device.send(channel, note.to_payload(), now_ms);
        sent.map(|id| self.note_flight(Flight { channel, id, cargo })).is_ok()
    }

    fn note_flight(&mut self, flight: Flight) {
        self.channel = Some(flight.channel);
        self.flights.push(flight);
    }

    /// The same for the word that all has been sent.
    fn close(&mut self, device: &mut Device, channel: GroupId, now_ms: u64) -> bool {
        let (to, has_words) = (self.to, self.scope == Scope::Everything);
        let note =
            if has_words { Note::Paid { to, number: now_ms } } else { Note::Answered { to } };
        if !self.send(device, channel, note, Cargo::Closing, now_ms) {
            return false;
        }
        (self.must_close, self.has_untracked) = (false, false);
        // The sibling goes by the relays' clock, which this device knows only roughly.
        let log_ms = now_ms.saturating_add_signed(device.clock_skew_ms(now_ms).unwrap_or(0));
        let listed = device.device_list().device(to);
        let is_new = listed.is_some_and(|it| log_ms + DAY_MS / 24 < it.enrolled_ms + NEW_MS);
        self.unreceipted = (has_words && !is_new).then_some(now_ms);
        true
    }

    /// The same for what is unread in the next groups, if anything is.
    fn survey<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        marks: &Marks,
        channel: GroupId,
        now_ms: u64,
    ) -> Result<bool, S::Error> {
        for _ in 0..SURVEY_PAGES {
            let Some(at) = self.next_survey() else { break };
            let Progress { group, seat, survey, .. } = &mut self.groups[at];
            let (to, group, seat) = (self.to, *group, *seat);
            let mut unread = None;
            if let (Some(survey), Some(seat)) = (survey, seat) {
                if survey.advance(device, store, group, seat)? {
                    continue;
                }
                unread = survey.unread(seat, marks.inherited(group));
            }
            let is_told = unread.is_some();
            if let Some(unread) = unread {
                let note = Note::Unread { to, group, unread };
                if !self.send(device, channel, note, Cargo::Unread(group), now_ms) {
                    return Ok(false);
                }
            }
            self.groups[at].survey = None;
            if is_told {
                break;
            }
        }
        Ok(true)
    }

    /// The same for the next parcel of the group at an index.
    fn send_parcel<S: Store>(
        &mut self,
        device: &mut Device,
        store: &mut S,
        intake: &Intake,
        (channel, at): (GroupId, usize),
        &Turn { now_ms, ref questions_out, .. }: &Turn,
    ) -> Result<bool, S::Error> {
        let (to, &Progress { group, ref outstanding, .. }) = (self.to, &self.groups[at]);
        let (mut parcel, rest) = outstanding.next(store, &self.packing(device, group))?;
        let (held, view) = (outstanding.without(&rest), device.group(group));
        let seat = view.filter(|it| it.is_staying(to)).and_then(|it| it.seated_in(to));
        if seat.is_none() && !parcel.messages.is_empty() {
            parcel.title = Some(intake.title(device, group));
        }
        if !parcel.messages.is_empty() {
            parcel.questions = questions_out.get(&group).cloned().unwrap_or_default();
        }
        let turn = if parcel.ends_turn() { self.groups.len() - 1 } else { at };
        let details = parcel.split_off_details().map(|it| (it, true));
        for (parcel, is_details) in
            details.into_iter().chain((!parcel.is_empty()).then_some((parcel, false)))
        {
            let note = |file| match is_details {
                true => Note::Details { to, group, file }.to_payload(),
                false => Note::Parcel { to, group, file }.to_payload(),
            };
            let Ok(id) = device.send_to_sibling((channel, to), &parcel.to_bytes(), note, now_ms)
            else {
                return Ok(false);
            };
            let cargo = Cargo::Parcel(group, held.clone());
            self.note_flight(Flight { channel, id, cargo });
            self.must_close |= self.scope == Scope::Everything;
            self.is_fresh = false;
        }
        let progress = self.groups.remove(at).expect("it has just been used");
        let seat = seat.or(progress.seat).or(Some(NO_SEAT));
        self.groups.insert(turn, Progress { seat, outstanding: rest, ..progress });
        Ok(true)
    }
}

impl Progress {
    /// One that owes nothing.
    pub(super) fn new(group: GroupId) -> Self {
        Self { group, seat: None, outstanding: Outstanding::default(), survey: None }
    }
}

/// Whether a group is the user's and goes on, so that a sibling is to have a seat there, and may yet get it.
fn awaits_seat(device: &Device, group: GroupView, sibling: DeviceId) -> bool {
    let has_tried = || {
        let mut additions = device.shared_with(sibling).into_iter().flatten();
        group.intents().next().is_none()
            && group.is_caught_up()
            && additions.any(|(id, _)| id == group.id())
    };
    !group.is_staying(sibling)
        && group.status() != Status::Removed
        && group.request().is_none()
        && !group.awaits_seat()
        && !(group.is_leaving(device.id()) || group.is_rolled_back() || group.is_set_aside())
        && group.direct_state() != Some(DirectState::Ended)
        && !has_tried()
}
