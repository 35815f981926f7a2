//! The sequencer itself: its inputs, and which part handles each.

mod additions;
mod appending;
mod arrivals;
mod backups;
mod blocks;
mod clerks;
mod commits;
mod decrees;
mod devices;
mod direct;
mod entries;
mod expulsions;
mod gap_notes;
mod grace;
mod halts;
mod holds;
mod inspection;
mod job_quota;
mod leadership;
mod list_gate;
mod loading;
mod lookups;
mod lost_trees;
mod offers;
mod posts;
mod proposals;
mod push;
mod queries;
mod quota;
mod reseats;
mod restart_rates;
mod restarts;
mod restores;
mod retention;
mod review;
mod rollbacks;
mod schedule;
mod seat_gate;
mod seat_queries;
mod seatings;
mod upkeep;
mod witnesses;

use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Notice, Reason, Refusal, Request, Subject, request::Kind};
use hawser_protocol::{About, Denial, DeviceId, GroupId, Versions};

pub use self::backups::BackupCursor;
use self::expulsions::Revokers;
pub use self::halts::{
    DepartureReport, FailedTurns, HaltCause, HaltCounts, HaltReport, NamedDevice,
};
use self::inspection::ShutOutChecks;
pub use self::inspection::{
    AccountQuery, AccountReport, DeviceReport, GroupReport, InvitationReport, TreeReport,
};
use self::job_quota::JobQuota;
use self::leadership::LeaderState;
use self::loading::Load;
pub use self::offers::OfferScan;
pub use self::quota::DAILY_BYTES;
use self::quota::Quota;
use crate::format::{self, Unreadable};
use crate::job::{Debt, DirectoryKeys, Done, Job, Outcome, Payer, Work};
use crate::layout::{Layout, Route, ShardId};
use crate::message_run::MessageRun;
use crate::origin::{Now, Origin};
use crate::output::{Output, Purpose, Ticket};
use crate::push::Dispatcher;
use crate::scheduler::{CommitScheduler, GROUP_BYTES_PER_S};
use crate::stamp_key::StampKey;
use crate::state::{Applied, SkippedTime, State, stranger};
use crate::trees::Trees;

/// How many devices each node should name in answer to an [`Output::PresenceQuery`].
pub const PRESENCE_QUERY_SAMPLE: usize = 64;

/// Why a committed entry had no effect.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    /// Other nodes may be able to read it, so this one must stop.
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    /// Its leader should not have proposed it. Every node passes over it alike, and can go on.
    #[error("a committed entry breaks its group's rules: {0}")]
    Skipped(Denial),
}

/// One node's sequencer.
///
/// The node must:
/// - [`apply`](Self::apply) every shard's committed entries, in order;
/// - call [`lead`](Self::lead) only once a shard's whole log is applied, and
///   [`resign`](Self::resign) as soon as a proposal might be dropped. In between, the log must be
///   just what was proposed, in order;
/// - bring each authenticated request to the node that [`Layout::route`] names;
/// - after any input, [`poll`](Self::poll) and [`poll_push`](Self::poll_push) until there is nothing left, and call
///   [`handle_timeout`](Self::handle_timeout) at the [`deadline`](Self::deadline).
pub struct Sequencer {
    keys: Arc<DirectoryKeys>,
    versions: Versions,
    state: State,
    trees: Trees,
    loads: HashMap<(GroupId, u64), Load>,
    /// For each shard, if this node leads it.
    leaderships: Vec<Option<LeaderState>>,
    terms_begun: u64,
    time_in_doubt: bool,
    /// Since when no majority of clocks have been near the time, if none are.
    clocks_disagree_since: Option<Now>,
    clock_lag_ms: u64,
    /// What this node itself has skipped, which its leaderships log.
    skipped_time: SkippedTime,
    /// Whether the stops in logs of version 6 count as that.
    skips_stops: bool,
    /// Whether the cluster's disks are nearly full.
    short_of_room: bool,
    /// For a shard of which this node is the first leader.
    spare_stamp_key: StampKey,
    /// For each shard, what the cluster drew for its last cold start.
    marks: Vec<u64>,
    alarms: BTreeSet<(Instant, GroupId)>,
    upkeep_at: Instant,
    job_quota: JobQuota,
    /// The device whose request is being handled. It pays for any tree that this has loaded.
    asker: Option<DeviceId>,
    quota: Quota,
    group_rate: u64,
    revokers: Revokers,
    rewinds: restores::Rewinds,
    restart_rates: restart_rates::RestartRates,
    /// The witnesses that have been asked about frozen groups, and may have been offline.
    prompts: std::collections::BTreeSet<(DeviceId, GroupId)>,
    /// The count of the device that wants the most attestations, if that is more than others do.
    highest_count: Option<hawser_protocol::wire::NodeCount>,
    shut_out: ShutOutChecks,
    push: Dispatcher,
    now: Now,
    out: VecDeque<Output>,
}

impl Sequencer {
    /// A sequencer with every shard empty.
    pub fn new(now: Now, layout: Layout, keys: DirectoryKeys) -> Self {
        Self {
            keys: Arc::new(keys),
            versions: Versions::default(),
            state: State::new(layout),
            trees: Trees::default(),
            loads: HashMap::default(),
            leaderships: (0..layout.shards()).map(|_| None).collect(),
            terms_begun: 0,
            time_in_doubt: false,
            clocks_disagree_since: None,
            clock_lag_ms: 0,
            skipped_time: SkippedTime::default(),
            skips_stops: false,
            short_of_room: false,
            spare_stamp_key: StampKey::default(),
            marks: vec![0; layout.shards().into()],
            alarms: BTreeSet::new(),
            upkeep_at: now.instant,
            job_quota: JobQuota::default(),
            asker: None,
            quota: Quota::new(),
            group_rate: GROUP_BYTES_PER_S,
            revokers: Revokers::default(),
            rewinds: Default::default(),
            restart_rates: Default::default(),
            prompts: <_>::default(),
            highest_count: None,
            shut_out: ShutOutChecks::default(),
            push: Dispatcher::new(layout, now.instant),
            now,
            out: VecDeque::new(),
        }
    }

    /// Says which version is in force. Until then, entries are written for the oldest that is supported.
    pub fn set_versions(&mut self, versions: Versions) {
        self.versions = versions;
        (0..self.state.layout.shards()).for_each(|shard| _ = self.begin_branch(shard));
    }

    /// Sets what one person may add to history in a day. It must not be zero.
    pub fn set_quota(&mut self, daily_bytes: u64) {
        self.quota.daily_bytes = daily_bytes;
    }

    /// Sets the bytes a second that a person may post to one group. It must not be zero.
    pub fn set_group_rate(&mut self, bytes_per_s: u64) {
        self.group_rate = bytes_per_s;
    }

    /// Gives the key for any shard that this node is the first to lead. Outside tests it must be set,
    /// to a secret one, before [`lead`](Self::lead) is called.
    pub fn set_stamp_key(&mut self, key: StampKey) {
        self.spare_stamp_key = key;
    }

    /// The next thing for the node to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.out.pop_front()
    }

    /// Handles a request from a device that has proved who it is. A Hello enrols its sender.
    pub fn handle_request(&mut self, now: Now, origin: Origin, request: Request) {
        self.now = now;
        let about = request.about();
        if self.is_over_job_quota(origin.device, about.group, &request) {
            if let Some(Kind::Ask(ask)) = request.kind {
                self.halt_for_removals(origin.device, ask).unwrap_or_default();
            }
            let denial = Reason::Overloaded.because("earlier requests are still being checked");
            let retry_after_ms = job_quota::RETRY.as_millis() as u32;
            self.notify(origin, Refusal { retry_after_ms, ..about.refusal(denial) });
        } else if let Some(wait_ms) = self.quota_wait_ms(origin.device, about, &request) {
            let denial = Reason::Overloaded.because("this person has stored too much today");
            let retry_after_ms = wait_ms.try_into().unwrap_or(u32::MAX);
            self.notify(origin, Refusal { retry_after_ms, ..about.refusal(denial) });
        } else if let Some(wait) = self.fan_out_wait(origin.device, about) {
            let denial =
                Reason::Overloaded.because("this person is sending too much to this group");
            let retry_after_ms = wait.as_millis() as u32 + 1;
            self.notify(origin, Refusal { retry_after_ms, ..about.refusal(denial) });
        } else {
            self.asker = Some(origin.device);
            if let Err(denial) = self.dispatch(origin, about, request) {
                self.refuse(origin, about, denial);
            }
            self.asker = None;
        }
    }

    /// Each device may always have one Amendment checked or one tree loaded, or a thief could use up
    /// the share of the phone's owner.
    fn is_over_job_quota(&self, device: DeviceId, group: GroupId, request: &Request) -> bool {
        use Kind::{Amend, Ask, Commit, Create, DatedPost, Enter, Post, Propose, Register, Stock};
        let is_limited = match request.kind {
            Some(Commit(_) | Create(_) | Enter(_) | Propose(_) | Register(_) | Stock(_)) => true,
            Some(Kind::ReadGapAnswer(_)) => true,
            Some(Amend(_) | Kind::GiveBack(_)) => self.job_quota.has_job(device),
            Some(Ask(_) | Kind::OfferSeats(_)) => {
                self.job_quota.has_job(device) && self.lacks_tree(group)
            }
            Some(Post(_) | DatedPost(_)) => {
                self.job_quota.has_job(device)
                    && self.state.group(group).is_some_and(|it| it.is_halted())
                    && self.lacks_tree(group)
            }
            _ => false,
        };
        let is_spent = |person| self.job_quota.is_spent(Payer::Person(person));
        is_limited && self.state.person(device).is_some_and(is_spent)
    }

    /// Someone who is over the quota can still read, leave, remove others and revoke. Reading may take
    /// a rejoin, or a new device's first key packages.
    fn quota_wait_ms(&mut self, device: DeviceId, about: About, request: &Request) -> Option<u64> {
        use Subject::{Commit, Create, LastKnown, Post, PostGapNote, Stock};
        let stores =
            matches!(about.subject, Post | PostGapNote | Commit | Create | Stock | LastKnown);
        let wait_ms = stores
            .then(|| self.quota.wait_ms(|| self.state.person(device), self.now.wall_ms))??;
        let is_exempt = match &request.kind {
            Some(Kind::Commit(_)) => {
                self.scheduler(about.group).is_ok_and(|it| it.is_exempt_from_quota(device))
            }
            // Without a last-resort key package, a new phone could be seated nowhere.
            Some(Kind::Stock(stock)) if !stock.last_resort.is_empty() => {
                self.state.device(device).is_some_and(|it| it.last_resort.is_empty())
            }
            _ => false,
        };
        (!is_exempt).then_some(wait_ms)
    }

    fn dispatch(&mut self, origin: Origin, about: About, request: Request) -> Result<(), Denial> {
        self.phase().check_open()?;
        if let Route::Leader(shard) = self.state.layout.route(&request, origin.device) {
            self.leadership(shard)?;
        }
        match request.kind {
            Some(Kind::Post(post)) => self.post(origin, post),
            Some(Kind::DatedPost(dated)) => self.post_by(origin, dated),
            Some(Kind::PostGapNote(post)) => self.post_gap_note(origin, post),
            Some(Kind::ReadGapAnswer(read)) => self.read_gap_answer(origin, read),
            Some(Kind::Ask(ask)) => self.ask(origin, ask),
            Some(Kind::OfferSeats(offer)) => self.take_seat_offer(origin, &offer),
            Some(Kind::Propose(propose)) => self.take_proposals(origin, about, propose),
            Some(Kind::Commit(commit)) => self.offer(origin, about, commit),
            Some(Kind::Create(create)) => self.create(origin, about, create),
            Some(Kind::Enter(enter)) => self.enter(origin, about, enter),
            Some(Kind::Hello(hello)) => self.enrol(origin, about, hello),
            Some(Kind::Stock(stock)) => self.stock(origin, about, stock),
            Some(Kind::Claim(claim)) => self.claim(origin, about, claim),
            Some(Kind::Amend(it)) => self.take_amendment(origin, about, it),
            Some(Kind::GiveBack(it)) => self.take_back(origin, about, *it),
            Some(Kind::Register(grant)) => self.amend(origin, about, Event::Invited(grant)),
            Some(Kind::BlockList(list)) => self.take_block_list(origin, list),
            Some(Kind::LastKnown(known)) => self.take_last_known(origin, known),
            Some(Kind::Hold(hold)) => self.take_hold(origin, hold),
            Some(Kind::PushReport(report)) => self.take_push_report(origin, report),
            Some(Kind::Sleep(_)) => {
                self.push.handle_sleep(origin, &self.state, self.now.instant);
                self.propose_for_push();
                Ok(())
            }
            Some(Kind::Follow(cursor)) => {
                self.report_rollback(&cursor);
                Ok(())
            }
            Some(Kind::Lookup(lookup)) => self.answer_lookup(origin, &lookup),
            Some(
                Kind::PackedPost(_)
                | Kind::ChunkCredit(_)
                | Kind::Resume(_)
                | Kind::Ping(_)
                | Kind::Credit(_)
                | Kind::Unfollow(_)
                | Kind::Offers(_),
            )
            | Some(Kind::Upload(_) | Kind::Fetch(_) | Kind::ReadRange(_))
            | None => Err(Reason::Malformed.because("not a request that the sequencer handles")),
        }
    }

    /// Applies a shard's next committed entry.
    pub fn apply(&mut self, now: Now, shard: ShardId, entry: &[u8]) -> Result<(), ApplyError> {
        self.now = now;
        let applied = self.state.apply(shard, format::decode_versioned(entry)?, &mut self.out);
        let time_ms = self.state.shard(shard).time_ms;
        let refusal = match &applied {
            Ok(Applied::Listed(Err(denial))) => Some(denial.clone()),
            _ => None,
        };
        self.note_applied(shard, time_ms, refusal);
        match applied.map_err(ApplyError::Skipped)? {
            Applied::Routine => {}
            Applied::Message(sender, sequence, alert) => {
                if let Some((group, mentions)) = alert {
                    self.push.note_alert(group, &mentions, now.instant);
                }
                self.charge(time_ms, sender, quota::message_bytes(entry.len(), sequence));
                // A message halts no group, so no revoker can be answered.
                return Ok(());
            }
            Applied::GapNote(author) => self.charge(time_ms, author, entry.len()),
            Applied::Stocked { device, has_last_resort, first_after } => {
                self.charge(time_ms, device, entry.len());
                self.stocked(device, has_last_resort, first_after);
            }
            Applied::Epoch(group, author, added, accounts) => {
                self.charge(time_ms, author, entry.len());
                self.epoch_began(group, &added);
                self.visit_changed_places(group, &added, accounts);
                for device in added.into_iter().filter(|it| self.state.subscriber(*it).is_some()) {
                    self.push.check_soon(device, group, now.instant);
                }
            }
            Applied::Checkpoint | Applied::Retention => self.note_refreshed(shard),
            Applied::Listed(Ok(Some(appended))) => self.listed(appended),
            Applied::Listed(_) => {}
            Applied::EndingsAcknowledged => self.endings_acknowledged(shard),
            Applied::PushReported(device) => {
                if let Some((to, id)) = self.push.note_reported(device, now.instant) {
                    self.answer_push_report(to, id);
                }
            }
            Applied::PushSent(device, group, serial) => {
                self.push.note_sent(device, group, serial, now.instant)
            }
            Applied::Blocked(account, list) => self.announce_block_list(account, &list),
            Applied::OwnerWanted(to, of, lookup) => self.look_up_owner(shard, to, of, lookup),
            Applied::LastKnown(origin, known, ends_wait) => {
                self.charge(time_ms, origin.device, entry.len());
                self.last_known_applied(origin, &known, ends_wait);
            }
            Applied::Restored => {
                self.acknowledge_endings_everywhere();
                if self.is_restored() {
                    self.push.restart_reviews();
                }
            }
            Applied::Swept(swept) => self.note_swept(shard, swept),
        }
        self.answer_revokers();
        Ok(())
    }

    /// Applies a shard's next committed entries for as long as they are messages, far faster than
    /// [`apply`](Self::apply), which must be given the first that is left. No [`Output`] names these
    /// messages. The node must add them to their [streams](crate::Stream::Records) and publish them
    /// before it polls, and must have polled everything before this call.
    pub fn apply_messages(&mut self, now: Now, shard: ShardId, entries: &[&[u8]]) -> MessageRun {
        self.now = now;
        let applied = self.state.machine(shard).apply_messages(entries);
        for (message, entry) in applied.iter().zip(entries) {
            self.note_applied(shard, message.time_ms, None);
            if let Some(alert) = &message.alert {
                self.push.note_alert(message.group, &alert.mentions, now.instant);
            }
            let bytes = quota::message_bytes(entry.len(), message.header.sequence);
            self.charge(message.time_ms, message.header.sender, bytes);
        }
        MessageRun::new(&applied)
    }

    /// A leader counts each entry that is applied, and answers the request that waited for it.
    fn note_applied(&mut self, shard: ShardId, time_ms: u64, refusal: Option<Denial>) {
        if let Some(leadership) = &mut self.leaderships[usize::from(shard)] {
            leadership.note_applied(time_ms, self.now, self.time_in_doubt);
            self.answer_applied(shard, refusal);
        }
    }

    fn charge(&mut self, time_ms: u64, device: DeviceId, bytes: usize) {
        if bytes > 0
            && let Some(person) = self.state.person(device)
        {
            self.quota.charge(person, bytes, time_ms);
        }
    }

    /// Takes the items that an [`Output::Read`] found, each with its number: as many as is
    /// convenient, but none only if they have expired, or never existed.
    pub fn handle_read(&mut self, now: Now, ticket: Ticket, items: Vec<(u64, Bytes)>) {
        self.now = now;
        let item = |wanted| items.iter().find(|(n, _)| *n == wanted).map(|(_, item)| item.clone());
        match ticket.0 {
            Purpose::Welcome { to, about, tree, debt } => {
                self.job_quota.repay(debt);
                let welcomes = item(tree.epoch());
                self.welcome_read(to, about, tree, welcomes);
            }
            Purpose::KeyPackage { to, about, device, number } => {
                self.give_key_package(to, about, device, item(number));
            }
            Purpose::GapAnswer { to, answer, number, debt } => {
                self.job_quota.repay(debt);
                self.give_gap_answer(to, answer, item(number));
            }
            Purpose::Addition { group, addition, number } => {
                self.supply_addition(group, &addition, item(number));
                self.schedule(group);
            }
            Purpose::Reseat { group, epoch, device } => {
                self.supply_reseat(group, epoch, device, items);
                self.schedule(group);
            }
            Purpose::Tree { group, epoch } => self.load_read(group, epoch, items),
        }
    }

    /// Takes the result of an [`Output::Job`].
    pub fn handle_done(&mut self, now: Now, done: Done) {
        self.now = now;
        self.job_quota.repay(done.1);
        match done.0 {
            Outcome::Nothing => {}
            Outcome::Compared(undone) => self.rewinds.note(undone),
            Outcome::Notice(to, notice) => self.notify(to, *notice),
            Outcome::Checked { origin, about, request } => self.checked(origin, about, request),
            Outcome::Founded(origin, about, founded) => self.founded(origin, about, *founded),
            Outcome::Judged(offer, verdict) => self.judged(offer, verdict.map(|boxed| *boxed)),
            Outcome::Proposals(proposals, verdict) => self.proposals_checked(*proposals, verdict),
            Outcome::Replayed { group, epoch, tree } => self.loaded(group, epoch, tree),
            Outcome::Supplied { group, tree, checkpoint } => {
                self.tree_supplied(group, tree, checkpoint)
            }
            Outcome::Exported { group, epoch, checkpoint } => {
                self.exported(group, epoch, checkpoint)
            }
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn deadline(&self) -> Instant {
        if self.shard_to_review().or(self.shard_with_visits()).is_some()
            || self.has_expulsions_due()
        {
            return self.now.instant;
        }
        let alarm = self.alarms.first().map(|(at, _)| *at);
        alarm.into_iter().chain(self.push.deadline(self.now.instant)).fold(self.upkeep_at, Ord::min)
    }

    /// Does whatever has fallen due.
    pub fn handle_timeout(&mut self, now: Now) {
        self.now = now;
        while let Some((_, group)) =
            self.alarms.first().copied().filter(|(at, _)| *at <= now.instant)
        {
            self.alarms.pop_first();
            self.schedule(group);
        }
        if let Some(shard) = self.shard_to_review() {
            self.review_slice(shard);
        }
        self.shard_with_visits().into_iter().for_each(|shard| self.visit_slice(shard));
        self.continue_expulsions();
        self.push.advance(&self.state, now);
        self.propose_for_push();
        if self.upkeep_at <= now.instant {
            self.upkeep();
        }
    }

    fn leadership(&mut self, shard: ShardId) -> Result<&mut LeaderState, Denial> {
        self.leaderships[usize::from(shard)].as_mut().ok_or_else(not_leading)
    }

    fn scheduler(&mut self, group: GroupId) -> Result<&mut CommitScheduler, Denial> {
        self.scheduler_and_state(group).map(|(scheduler, _)| scheduler)
    }

    /// A group's scheduler, if this leadership has used it.
    fn open_scheduler(&mut self, group: GroupId) -> Option<&mut CommitScheduler> {
        let leadership = self.leadership(self.state.layout.group_shard(group)).ok()?;
        leadership.schedulers.get_mut(&group).map(Box::as_mut)
    }

    /// A group's scheduler, opened on first use.
    fn scheduler_and_state(
        &mut self,
        group: GroupId,
    ) -> Result<(&mut CommitScheduler, &State), Denial> {
        let leadership =
            self.leaderships[usize::from(self.state.layout.group_shard(group))].as_mut();
        let scheduler = match leadership.ok_or_else(not_leading)?.schedulers.entry(group) {
            Occupied(scheduler) => scheduler.into_mut(),
            Vacant(place) => {
                let applied = self.state.group(group).ok_or_else(stranger)?;
                place.insert(Box::new(CommitScheduler::new(
                    applied.as_ref().clone(),
                    self.now.instant,
                )))
            }
        };
        Ok((scheduler, &self.state))
    }

    fn start(&mut self, work: Work) {
        let debt = work.cause().and_then(|(device, bytes)| self.lend(device, bytes));
        self.start_charged(work, debt);
    }

    fn start_charged(&mut self, work: Work, debt: Debt) {
        self.out.push_back(Output::Job(Job::new(Arc::clone(&self.keys), work, debt)));
    }

    /// Charges work to the quota of a device's owner, until the debt is repaid.
    fn lend(&mut self, device: DeviceId, bytes: usize) -> Debt {
        let debt = Some((Payer::Person(self.state.person(device)?), device, bytes));
        self.job_quota.lend(debt);
        debt
    }

    /// Has a worker free something large.
    fn discard(&mut self, garbage: impl Send + 'static) {
        self.start(Work::Discard(Box::new(garbage)));
    }

    fn notify(&mut self, to: Origin, notice: impl Into<Notice>) {
        self.out.push_back(Output::Notify { to, notice: Box::new(notice.into()) });
    }

    fn refuse(&mut self, to: Origin, about: About, denial: Denial) {
        self.notify(to, about.refusal(denial));
    }
}

fn not_leading() -> Denial {
    Reason::Unavailable.because("this node does not lead that shard")
}
