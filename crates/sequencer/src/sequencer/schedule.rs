//! Hearing what devices want changed, and telling them when to commit.

use std::time::{Duration, Instant};

use hawser_protocol::limits::{ASK_ADDITIONS, ASK_REMOVALS};
use hawser_protocol::wire::{
    Addition, Ask, Collect, Message, Need, Reason, Removal, SeatQuery, Warrants, record::Body,
};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use super::loading::Operation;
use super::seat_queries::list_seats;
use crate::origin::{Now, Origin};
use crate::output::Output;
use crate::owner::Candidate;
use crate::scheduler::succession::{is_deferred, rule_out_deferral};
use crate::scheduler::{Move, Task, TurnEnd, check_removal, check_targets, find_siblings, split};
use crate::trees::Tree;

/// The least time before the end of a group is logged again, and how much more for each byte of it.
const RESTATE: Duration = Duration::from_secs(5);
const RESTATE_PER_BYTE: Duration = Duration::from_millis(1);
/// More than a record has besides its body.
const RECORD_BYTES: usize = 128;
const SIGNATURE_BYTES: usize = 64;

impl Sequencer {
    /// Takes one node's answer to an [`Output::PresenceQuery`].
    pub fn handle_present(&mut self, now: Now, group: GroupId, present: &[Origin]) {
        self.now = now;
        let can_spare = |origin: &Origin| self.can_spare(origin.device);
        let mut helpers: Vec<Origin> = present.iter().copied().filter(can_spare).collect();
        if let Ok((scheduler, state)) = self.scheduler_and_state(group) {
            // A node that is behind may name a device that has been removed.
            helpers.retain(|origin| scheduler.tip.seat(origin.device).is_ok());
            scheduler.note_present(present, state, now);
            scheduler.additions.note_present(&helpers);
            scheduler.seatings.note_present(&helpers);
            scheduler
                .suspended_proposals
                .note_present(helpers.iter().map(|it| Candidate::new(state, *it)));
            self.ask_for_tree(group, &helpers);
            self.schedule(group);
        }
    }

    /// Whether a device may be asked to commit what others want. It is charged for that, so they
    /// could otherwise use up its person's quota, and silence it in every group.
    pub(super) fn can_spare(&self, device: DeviceId) -> bool {
        !self.state.person(device).is_some_and(|it| self.quota.is_half_spent(it, self.now.wall_ms))
    }

    pub(super) fn ask(&mut self, origin: Origin, ask: Ask) -> Result<(), Denial> {
        if ask.removals.len() > ASK_REMOVALS {
            return Err(Reason::TooLarge.because(format!("the limit is {ASK_REMOVALS} removals")));
        }
        if ask.additions.len() > ASK_ADDITIONS {
            return Err(Reason::TooLarge.because(format!("the limit is {ASK_ADDITIONS} additions")));
        }
        if let Some(query) = ask.query {
            return self.ask_from_behind(origin, ask.group, &query, ask.removals);
        }
        let (group, need, time, now) = (ask.group, ask.need(), self.now, self.now.instant);
        let is_summoned = need == Need::Summoned;
        let can_spare = is_summoned && self.can_spare(origin.device);
        let reporter = self.state.person(origin.device).filter(|_| ask.unreadable > 0);
        let (scheduler, state) = self.scheduler_and_state(group)?;
        if scheduler.last_commit == Some((origin.device, ask.offered_epoch)) {
            return Ok(());
        }
        let member = Candidate::new(state, origin);
        let seated = scheduler.tip.seat(origin.device)?.epoch;
        if let Some(person) = reporter {
            scheduler.recovery.count_people(&scheduler.tip, state);
            scheduler.recovery.report(member, person, ask.unreadable);
        } else if let Some(person) = state.person(origin.device).filter(|_| need == Need::Rejoin) {
            scheduler.recovery.excuse_newcomer(member, person, seated);
        }
        if scheduler.tip.is_over() {
            return self.restate_end(group, origin.device);
        }
        // A slow device has yet to read the reseat. If that leaves it without keys, it asks again.
        let is_answered =
            need == Need::Rejoin && scheduler.recovery.has_reseated(seated, ask.unreadable);
        if need == Need::Rejoin {
            scheduler.seat_offers.withdraw(origin.device);
        }
        let need = if is_answered { Need::Nothing } else { need };
        let (need, volunteers) = if need == Need::Departure || is_summoned {
            (Need::Nothing, true)
        } else {
            (need, false)
        };
        // A person who may not commit can still have others removed, and perhaps propose.
        let collect = (need == Need::Proposal && scheduler.may_only_propose(member, state, time))
            .then(|| Collect { group, epoch: scheduler.tip.epoch() });
        let wants_more = need != Need::Nothing || !ask.additions.is_empty();
        let is_reprieved = need == Need::Rejoin
            && ask.additions.is_empty()
            && scheduler.is_barred(member.owner, state, time)
            && scheduler.has_reprieve(member.owner, now);
        let governs = need == Need::Turn
            && ask.additions.is_empty()
            && scheduler.may_only_govern(member, state, time);
        let mut outcome = match wants_more && !is_reprieved && !governs {
            true => scheduler.check_may_commit(member.owner, state, time),
            false => Ok(()),
        };
        let need = if outcome.is_ok() { need } else { Need::Nothing };
        scheduler.turns.set_slow(origin.device, ask.slow);
        scheduler.turns.ask(member, need, now);
        if let Some(more) = ask.held.checked_sub(1) {
            let last = scheduler.tip.seat(origin.device)?.sequence.saturating_add(more.into());
            scheduler.starved_senders.note_held(origin.device, last, now);
        }
        match (ask.removals.is_empty(), need) {
            (true, _) if volunteers && scheduler.tip.has_departure() => {
                // A device that has read the departure holds its message back, and says so thus.
                scheduler.turned_away.note(now);
                scheduler.volunteer(member, state, time.wall_ms)
            }
            (true, _) if can_spare && scheduler.additions.ready().next().is_some() => {
                scheduler.additions.note_present(&[origin]);
            }
            (true, _) if is_summoned => {
                outcome = Err(Reason::Unavailable.because("no commit is wanted"))
            }
            (true, _) if volunteers => {}
            (true, Need::Nothing) if !wants_more => {
                scheduler.turns.pass(member, now);
                scheduler.seat_offers.end_turn(origin.device, TurnEnd::GivenBack);
            }
            (true, _) | (false, Need::Rejoin) => {}
            (false, _) => scheduler.volunteer(member, state, time.wall_ms),
        }
        // They are judged only if they come to be needed, but their size must be bounded now.
        let own =
            |it: &Addition| it.asker == origin.device && it.signature.len() == SIGNATURE_BYTES;
        for addition in ask.additions.into_iter().filter(own).filter(|_| outcome.is_ok()) {
            scheduler.additions.add(addition, now);
            scheduler.note_claiming(origin.device);
        }
        if let Some(turn) = scheduler.turns.repeat_for(origin) {
            self.notify(origin, *turn);
        }
        if let Some(collect) = collect {
            self.notify(origin, collect);
            outcome = Ok(());
        }
        let taken = self.take_removals(group, origin.device, ask.removals);
        self.schedule(group);
        // A refusal that only puts off the rest must not hide one that ends a removal.
        let is_invalid = taken.as_ref().is_err_and(|denial| denial.reason == Reason::Invalid);
        if is_invalid { taken } else { outcome.and(taken) }
    }

    /// The asker cannot commit, so another member does, or else the group halts.
    fn ask_from_behind(
        &mut self,
        origin: Origin,
        group: GroupId,
        query: &SeatQuery,
        removals: Vec<Removal>,
    ) -> Result<(), Denial> {
        let seat = self.scheduler(group)?.tip.seat(origin.device);
        if let Some(mut list) = list_seats(&self.state, group, origin.device, query) {
            list.vacancies.retain(|_| self.versions.in_force >= hawser_protocol::V7);
            self.notify(origin, list);
        }
        seat?;
        let taken = self.take_removals(group, origin.device, removals);
        self.schedule(group);
        taken
    }

    /// Logs the removals of an Ask that must wait for its group's tree. That takes no tree, and no
    /// quota puts off a removal.
    pub(super) fn halt_for_removals(&mut self, asker: DeviceId, ask: Ask) -> Result<(), Denial> {
        if !(1..=ASK_REMOVALS).contains(&ask.removals.len()) {
            return Ok(());
        }
        self.scheduler(ask.group)?.tip.seat(asker)?;
        let taken = self.take_removals(ask.group, asker, ask.removals);
        self.log_removals(ask.group);
        taken
    }

    /// A stale removal must not hold up the rest. A forged one ends the work on them.
    fn take_removals(
        &mut self,
        group: GroupId,
        asker: DeviceId,
        removals: Vec<Removal>,
    ) -> Result<(), Denial> {
        let mut outcome = Ok(());
        for removal in removals {
            let taken = self.take_removal(group, asker, removal);
            let is_forged = taken.as_ref().is_err_and(|denial| denial.reason == Reason::Invalid);
            outcome = outcome.and(taken);
            if is_forged {
                break;
            }
        }
        outcome
    }

    fn take_removal(
        &mut self,
        id: GroupId,
        asker: DeviceId,
        mut removal: Removal,
    ) -> Result<(), Denial> {
        let now = self.now;
        let is_known = self.review_deferral(id)?;
        let (scheduler, state) = self.scheduler_and_state(id)?;
        find_siblings(&mut removal, &scheduler.tip);
        // A device that is on its way out removes nobody: of two that name each other, one stays.
        if scheduler.removals.is_going(asker, &scheduler.tip) {
            return Ok(());
        }

        if scheduler.removals.covers(&removal, &scheduler.tip)
            && (removal.asker != asker
                || check_removal(&removal, &scheduler.tip, state).is_err()
                || !scheduler.removals.names_new_owner(&removal, &scheduler.tip, state))
        {
            return Ok(());
        }
        let forged = || Reason::Invalid.because("the removal is not signed by this device");
        if removal.asker != asker {
            return Err(forged());
        }
        check_targets(&removal, &scheduler.tip)?;
        let loading = || Reason::Unavailable.because("the leader has yet to load the group's tree");
        let verdict = check_removal(&removal, &scheduler.tip, state);
        verdict.map_err(|denial| if is_known { denial } else { loading() })?;
        if !removal.is_signed_by(id, &state.certificate(state.vouched(asker)?)) {
            return Err(forged());
        }
        scheduler.check_may_remove(&removal, state, now)?;
        scheduler.take_removal(removal, state, now.instant)
    }

    /// Returns whether the leader knows if this group awaits a successor. If not, it soon will.
    fn review_deferral(&mut self, id: GroupId) -> Result<bool, Denial> {
        if !is_deferred(&self.scheduler(id)?.tip.policy) {
            return Ok(true);
        }
        let epoch = self.state.group(id).map_or(0, |it| it.epoch());
        let tree = self.trees.nearest(id, epoch, self.now.instant);
        match &tree {
            Some(tree) => rule_out_deferral(&mut self.scheduler(id)?.tip, &tree.public),
            None if self.lacks_tree(id) => self.with_tree(id, epoch, Operation::Inspect),
            None => {}
        }
        Ok(tree.is_some())
    }

    /// A member does not know that its group is over: the departures expired before it read them.
    /// It pays for the new copy, and must wait twice as long for each further one.
    pub(super) fn restate_end(&mut self, group: GroupId, asker: DeviceId) -> Result<(), Denial> {
        let (Now { instant: now, wall_ms }, person) = (self.now, self.state.person(asker));
        let has_quota = self.quota.wait_ms(|| person, wall_ms).is_none();
        let scheduler = self.scheduler(group)?;
        let bytes = scheduler.tip.departure.warrants.encoded_len();
        let copies = scheduler.restated.entry(asker).or_default();
        let interval = (RESTATE + RESTATE_PER_BYTE * bytes as u32) * (1 << (*copies).min(20));
        if has_quota && scheduler.departed.is_none_or(|at| at + interval <= now) {
            *copies += 1;
            let warrants = scheduler.tip.departure.warrants.clone();
            self.depart(group, warrants);
            person.into_iter().for_each(|it| self.quota.charge(it, RECORD_BYTES + bytes, wall_ms));
        }
        Err(Reason::Halted.because("every member has left, so the group is over"))
    }

    pub(super) fn depart(&mut self, group: GroupId, warrants: Warrants) {
        let now = self.now.instant;
        for warrants in split(warrants) {
            let logged = self.append(group, Body::Departure(warrants), None);
            debug_assert!(logged.is_ok(), "the gate takes any departure that fits a frame");
        }
        if let Ok(scheduler) = self.scheduler(group) {
            scheduler.departed = Some(now);
            scheduler.dismiss_the_going();
        }
        self.note_halt(group);
    }

    /// Moves a group on, if this node leads it and it is not waiting for something.
    pub(super) fn schedule(&mut self, group: GroupId) {
        let now = self.now.instant;
        self.announce_seats(group);
        let Ok(scheduler) = self.scheduler(group) else { return };
        // A reseat can take seconds, and a removal must take effect sooner than that.
        if scheduler.turns.is_reseating() && !scheduler.removals.is_empty() {
            self.log_removals(group);
            return self.schedule(group);
        }
        let epoch = scheduler.tip.epoch();
        if let Some(Move::Wait(until)) = scheduler.under_way(now) {
            return self.set_alarm(group, until);
        }
        // So can a load, behind other people's.
        if !scheduler.removals.is_empty() && !self.trees.has(group, epoch) {
            self.log_overdue_removals(group);
            let overdue_at =
                self.scheduler(group).ok().and_then(|scheduler| scheduler.removals.overdue_at());
            self.set_alarm(group, overdue_at);
        }
        self.with_tree(group, epoch, Operation::Schedule);
    }

    /// The rest of [`Self::schedule`], once the tree is at hand.
    pub(super) fn make_move(&mut self, group: GroupId, tree: &Tree) -> Result<(), Denial> {
        let (time, now) = (self.now, self.now.instant);
        let scheduler = self.scheduler(group)?;
        let epoch = scheduler.tip.epoch();
        if epoch != tree.epoch() || scheduler.under_way(now).is_some() {
            return Ok(());
        }
        if let Some(until) = scheduler.stretch_gap(now) {
            self.set_alarm(group, Some(until));
            return Ok(());
        }
        self.log_overdue_removals(group);
        self.adopt_additions(group, tree)?;
        self.prepare_reseat(group, tree)?;
        self.release_seat_offers(group, tree)?;
        let (scheduler, state) = self.scheduler_and_state(group)?;
        match scheduler.next(tree, state, time) {
            Move::Wait(until) => self.set_alarm(group, until),
            Move::Collect(crowd) => {
                crowd.into_iter().for_each(|to| self.notify(to, Collect { group, epoch }));
                self.schedule(group);
            }
            Move::PresenceQuery { until, is_repeat } => {
                self.out.push_back(Output::PresenceQuery { group, is_repeat });
                self.set_alarm(group, Some(until));
            }
            Move::Invite(holder, task) => {
                let spent = task == Task::Change && !self.can_spare(holder.device);
                let task = if spent { Task::Own } else { task };
                let person = || self.state.person(holder.device);
                let is_over_quota = self.quota.wait_ms(person, time.wall_ms).is_some();
                let (scheduler, state) = self.scheduler_and_state(group)?;
                let others = Vec::from_iter(scheduler.turns.other_sessions(holder));
                let turn =
                    scheduler.invite(group, (holder, is_over_quota), task, tree, state, time);
                others.into_iter().for_each(|other| self.notify(other, turn.clone()));
                self.notify(holder, turn);
                self.schedule(group);
            }
        }
        Ok(())
    }

    /// Halts the group for the removals that no member has committed in time.
    pub(super) fn log_overdue_removals(&mut self, group: GroupId) {
        let now = self.now.instant;
        let Ok(scheduler) = self.scheduler(group) else { return };
        let is_draining = scheduler.tip.is_halted() && scheduler.starved_senders.is_draining(now);
        if scheduler.removals.are_overdue(now) && !is_draining {
            self.log_removals(group);
        }
    }

    /// Halts the group for all the removals that are waiting.
    fn log_removals(&mut self, group: GroupId) {
        let Ok((scheduler, state)) = self.scheduler_and_state(group) else { return };
        // They go into the log after any commit that is on its way, and members judge them as of then.
        if scheduler.proposed.is_some() {
            scheduler.removals.prune(&scheduler.tip, state);
        }
        let warrants = scheduler.removals.take();
        if !warrants.removals.is_empty() {
            self.depart(group, warrants);
        }
    }

    pub(super) fn set_alarm(&mut self, group: GroupId, at: Option<Instant>) {
        let Ok(scheduler) = self.scheduler(group) else { return };
        if let Some(old) = std::mem::replace(&mut scheduler.alarm, at) {
            self.alarms.remove(&(old, group));
        }
        self.alarms.extend(at.map(|at| (at, group)));
    }
}
