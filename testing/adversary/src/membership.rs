//! One hostile device's view of one group, and the commits that it has offered there.

use hawser_mls::{Group, Held, PublicGroup, UpdateSecret, ValidatedCommit};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Commit, Turn};

/// How many epochs a pipeline of commits may run ahead of the log.
const PIPELINE_DEPTH: u64 = 12;
/// How many Updates' secrets are kept in one epoch.
const UPDATES: usize = 8;

pub(crate) struct Membership {
    pub(crate) public: PublicGroup,
    /// `None` while it has to rejoin. A removed device keeps its last keys.
    pub(crate) keys: Option<Group>,
    pub(crate) removed: bool,
    /// The next record to read.
    pub(crate) cursor: u64,
    /// The number of its next message, by the log and by what it has sent.
    logged_sequence: u64,
    sent_sequence: u64,
    turn: Option<Turn>,
    updates: Vec<UpdateSecret>,
    offers: Vec<Offer>,
    /// How many of its commits are assumed to have won, but are not in the log yet.
    lead: u64,
}

/// A commit that was sent. It is sent again unchanged for as long as it can still win.
pub(crate) struct Offer {
    /// The tactic that built it. `None` once it is not to be repeated.
    pub(crate) tactic: Option<usize>,
    pub(crate) request: Commit,
    /// The device's keys if it wins.
    pub(crate) keys: Option<Group>,
}

impl Membership {
    pub(crate) fn new(public: PublicGroup, keys: Option<Group>, cursor: u64) -> Self {
        let (turn, updates, offers) = Default::default();
        let (logged_sequence, sent_sequence, lead, removed) = (1, 1, 0, false);
        Self {
            public,
            keys,
            removed,
            cursor,
            logged_sequence,
            sent_sequence,
            turn,
            updates,
            offers,
            lead,
        }
    }

    pub(crate) fn epoch(&self) -> u64 {
        self.public.epoch().0
    }

    pub(crate) fn has_member(&self, device: DeviceId) -> bool {
        self.public.member_by_id(device.into()).is_some()
    }

    /// Its latest Turn, if that is for this epoch.
    pub(crate) fn turn(&self, epoch: u64) -> Option<&Turn> {
        self.turn.as_ref().filter(|turn| turn.epoch == epoch)
    }

    pub(crate) fn handle_turn(&mut self, turn: Turn) {
        if turn.sequence > 0 {
            self.note_logged(turn.sequence - 1);
        }
        if !(turn.remove.is_empty() && turn.proposals.is_empty() && turn.reseat.is_empty()) {
            self.offers.iter_mut().for_each(|offer| offer.tactic = None);
        }
        (self.turn, self.lead) = (Some(turn), 0);
    }

    /// Enters the next epoch, with keys if they can be had.
    pub(crate) fn handle_commit(&mut self, commit: &ValidatedCommit, me: DeviceId) {
        let next = commit.next();
        if next.member_by_id(me.into()).is_none() {
            self.removed = true;
            return;
        }
        let mut offered = self.offers.iter().filter_map(|offer| offer.keys.as_ref());
        if let Some(keys) = offered.find(|keys| keys.public().state_hash() == next.state_hash()) {
            self.keys = Some(keys.clone());
            self.offers.retain(|offer| offer.request.epoch >= next.epoch().0);
            self.lead = self.lead.saturating_sub(1);
        } else {
            let held = Held { updates: &self.updates, ..Held::default() };
            self.keys.take_if(|keys| !matches!(keys.apply(commit, held), Ok(true)));
            self.offers.clear();
            self.lead = 0;
        }
        self.updates.clear();
        self.public = next.clone();
    }

    /// The epoch that its next commit would end, and its keys for that epoch.
    pub(crate) fn commit_base(&mut self, tactic: usize, pipelined: bool) -> (u64, Option<&Group>) {
        let epoch = self.epoch() + self.lead;
        let after_last =
            self.offer(tactic, epoch.wrapping_sub(1)).is_some_and(|it| it.keys.is_some());
        if !(pipelined && after_last && self.lead < PIPELINE_DEPTH) {
            self.lead = 0;
            return (self.epoch(), self.keys.as_ref());
        }
        (epoch, self.offer(tactic, epoch - 1).and_then(|offer| offer.keys.as_ref()))
    }

    pub(crate) fn offer(&self, tactic: usize, epoch: u64) -> Option<&Offer> {
        self.offers.iter().find(|it| (it.tactic, it.request.epoch) == (Some(tactic), epoch))
    }

    /// Notes that a commit is being sent, and keeps it if it is new.
    pub(crate) fn note_offered(&mut self, new: Option<Offer>, pipelined: bool) {
        self.offers.extend(new);
        self.lead += u64::from(pipelined);
    }

    pub(crate) fn note_commit_refused(&mut self) {
        self.lead = 0;
    }

    pub(crate) fn hold_update(&mut self, secret: UpdateSecret) {
        self.updates.insert(0, secret);
        self.updates.truncate(UPDATES);
    }

    /// Takes the number for its next message.
    pub(crate) fn next_sequence(&mut self) -> u64 {
        self.sent_sequence += 1;
        self.sent_sequence - 1
    }

    pub(crate) fn note_logged(&mut self, sequence: u64) {
        self.logged_sequence = sequence + 1;
        self.sent_sequence = self.sent_sequence.max(self.logged_sequence);
    }

    pub(crate) fn note_post_refused(&mut self) {
        self.sent_sequence = self.logged_sequence;
    }
}
