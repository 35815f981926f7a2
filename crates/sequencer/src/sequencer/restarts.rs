//! Hearing what devices last knew of a frozen group, and letting one member's restart it.
//!
//! Whatever changes anything is logged, and the leader then answers from the state. A request's sender
//! pays for the work [before it is done](super::restart_rates), and has a share of what is kept.

use std::time::Duration;

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::frozen::{Awaiting, State as Answer};
use hawser_protocol::wire::{
    Frozen, LastKnown, Lineage, Message, Notice, Reason, Refusal, RestartPermit, Subject,
};
use hawser_protocol::{About, AccountId, Denial, DeviceId, GroupId};

use super::Sequencer;
use super::restart_rates::Task;
use super::witnesses::Witnesses;
use crate::entry::Action;
use crate::format;
use crate::origin::Origin;
use crate::output::Output;
use crate::state::frozen::{self, FACTS, FrozenGroup, NAMED};

/// How many prompts a device gets as it connects. The rest come when it next does.
const MISSED: usize = 256;
/// The most groups of one conversation that an answer follows.
const LINKS: usize = 16;
/// The items that one person's reports may add to frozen groups, for good. It is about 50 MiB, or at
/// least a hundred groups of 8,000 that the backup lacks and that nobody else reports first.
const PERSON_ITEMS: u64 = 3 << 20;
const ADMINS_ONLY: &str = "only admins may restart the group, or the successor whom the operator \
    has named. Once every admin has left or has no device, any member may";

/// Why a request has no answer.
enum Unanswered {
    Refused(Denial),
    /// Its sender may repeat it after this long.
    OverRate(Duration),
}

impl From<Denial> for Unanswered {
    fn from(denial: Denial) -> Self {
        Self::Refused(denial)
    }
}

/// `None` if an entry has been proposed, and the answer follows that.
type Outcome = Result<Option<Answer>, Unanswered>;

impl Sequencer {
    pub(super) fn take_last_known(&mut self, from: Origin, known: LastKnown) -> Result<(), Denial> {
        let (group, person) = (known.group, self.owner(from.device)?);
        let outcome = self.judge_report(from, person, known);
        self.tell_outcome(from, group, outcome);
        Ok(())
    }

    fn judge_report(&mut self, origin: Origin, person: AccountId, mut known: LastKnown) -> Outcome {
        let (device, shard) = (origin.device, self.state.layout.group_shard(known.group));
        let is_large = known.roll.as_ref().is_some_and(|it| {
            it.facts.len() > FACTS || it.admins.len() + it.removers.len() > 16 * NAMED
        });
        if is_large || known.going.len() > NAMED {
            return Err(Reason::TooLarge.because("no group has so many members").into());
        }
        if !self.state.is_restored() {
            let why = "a group can be restarted only after `hawser admin restore`; make a new one";
            return Err(Reason::Invalid.because(why).into());
        }
        if known.group.is_direct() {
            // This is the same whatever the two have done since, so it tells an outsider nothing.
            let first = self.state.generations(known.group).next_from(0);
            let successor = known.group.with_generation(first);
            return Ok(Some(Answer::Permit(RestartPermit { successor, ..<_>::default() })));
        }
        if self.state.group(known.group).is_some() {
            let why = "the relays still have this group, so it cannot be restarted; make a new one";
            return Err(Reason::Invalid.because(why).into());
        }
        let (payer, now) = ((person, Task::Report), self.now.instant);
        let admitted = self.restart_rates.admit(payer, frozen::items(&known), now);
        admitted.map_err(Unanswered::OverRate)?;

        let group = self.state.frozen_group(known.group);
        let is_upgraded = format::in_force(self.versions) > format::V15;
        let has_room = is_upgraded || self.state.restoration(shard).has_common_room();
        let claims_seat = frozen::claims_seat(device, &known);
        let is_to_hold = is_upgraded
            && claims_seat
            && group.is_some_and(|it| !it.hears(device))
            && !self.state.restoration(shard).holds_report(known.group, device);
        let (wants_roll, is_news) = match group {
            Some(group) if self.successor_of(group).is_some() => (false, false),
            Some(group) => {
                let asks = known.successor.is_some() && group.hears(device);
                let has_going = !group.news_in(device, &known.going).is_empty();
                (group.wants_roll(device, known.epoch) || is_to_hold, asks || has_going)
            }
            None if has_room => {
                (frozen::has_facts(&known) || (known.roll.is_none() && claims_seat), false)
            }
            None => {
                let why = "the backup does not have this group, and the relays have no room for it \
                    until `hawser admin finish-upgrade`";
                return Err(Reason::TooLarge.because(why).into());
            }
        };
        if wants_roll && known.roll.is_none() {
            return Ok(Some(Answer::AskAgain(true)));
        } else if !wants_roll && !is_news {
            return self.judge_restart(origin, &known);
        }
        known.roll.take_if(|_| !wants_roll);
        self.restart_rates.charge(payer, group.map_or(0, |it| it.items_passed_by(&known)), now);
        if is_to_hold || group.is_none_or(|it| it.may_grow_by(device, &known)) {
            let (items, lookups) = self.state.reported_by(person);
            self.restart_rates.charge(payer, lookups, now);
            if items >= PERSON_ITEMS {
                let why = "this person has told the relays more of frozen groups than they keep";
                return Err(Reason::TooLarge.because(why).into());
            }
        }
        self.propose(shard, Action::LastKnown(origin, known.encode_to_vec().into()));
        Ok(None)
    }

    /// A device's report, or the permit that it asked for, has been applied. `ends_wait` if that
    /// was something that a restart may have been waiting for.
    pub(super) fn last_known_applied(&mut self, from: Origin, known: &LastKnown, ends_wait: bool) {
        let (person, now) = (self.state.person(from.device).unwrap_or_default(), self.now.instant);
        if let Some(group) = self.state.frozen_group(known.group) {
            // Every node has done this work, whichever leader admitted it.
            let items = frozen::items(known) + group.items_passed_by(known);
            self.restart_rates.charge((person, Task::Report), items, now);
            if !group.is_awaiting(from.device) {
                self.prompts.remove(&(from.device, known.group));
            }
            let mut prompted = Vec::new();
            if group.successor.is_none() {
                let asker = group.asker.filter(|it| *it != from.device);
                prompted.extend(asker.map(|it| (it, ends_wait)));
                if known.successor.is_some() && group.hears(from.device) {
                    // Only an admin of an earlier epoch can say that the asker has been made one.
                    let epoch = if group.may_ask(from.device) { known.epoch } else { 0 };
                    let missing = Witnesses { group, state: &self.state }.missing(epoch, false);
                    prompted.extend(missing.into_iter().map(|it| (it, false)));
                }
            }
            for (to, is_owed) in prompted {
                if is_owed || self.restart_rates.may_prompt(person, to, now) {
                    if group.is_awaiting(to) {
                        self.prompts.insert((to, known.group));
                    }
                    let notice = Box::new(notice(known.group, Answer::AskAgain(false)).into());
                    self.out.push_back(Output::Push { to, notice });
                }
            }
        }
        if self.leadership(self.state.layout.group_shard(known.group)).is_ok() {
            let outcome = self.judge_restart(from, known);
            self.tell_outcome(from, known.group, outcome);
        }
    }

    /// What a device that has just connected is to be asked, as restarts have waited for it meanwhile.
    pub fn missed_prompts(&mut self, device: DeviceId) -> Vec<Notice> {
        let from = self.prompts.range((device, GroupId::default())..);
        let groups =
            Vec::from_iter(from.take_while(|it| it.0 == device).take(MISSED).map(|it| it.1));
        let is_due = |id: &GroupId| {
            let group = self.state.frozen_group(*id);
            let is_due = group.is_some_and(|it| it.successor.is_none() && it.is_awaiting(device));
            if !is_due {
                self.prompts.remove(&(device, *id));
            }
            is_due
        };
        groups
            .into_iter()
            .filter(is_due)
            .map(|id| notice(id, Answer::AskAgain(false)).into())
            .collect()
    }

    fn tell_outcome(&mut self, to: Origin, group: GroupId, outcome: Outcome) {
        let about = About { subject: Subject::LastKnown, group, number: 0 };
        match outcome {
            Ok(Some(answer)) => {
                let next = |it: &GroupId| self.successor_of(self.state.frozen_group(*it)?);
                let chain = Vec::from_iter(std::iter::successors(Some(group), next).take(LINKS));
                // A backup keeps a successor's id, and not who made it.
                let is_by_heir =
                    chain.iter().filter_map(|it| self.state.frozen_group(*it)).any(|group| {
                        let maker =
                            group.successor.map(|it| it.0).filter(|it| *it != DeviceId::default());
                        maker.is_some_and(|it| group.admin_since(it).is_none())
                    });
                let later = chain.into_iter().skip(2).collect();
                self.notify(to, Frozen { later, is_by_heir, ..notice(group, answer) });
            }
            Ok(None) => {}
            Err(Unanswered::Refused(denial)) => self.refuse(to, about, denial),
            Err(Unanswered::OverRate(wait)) => {
                let denial = Reason::Overloaded.because("this person is restarting too much");
                let retry_after_ms = wait.as_millis() as u32 + 1;
                self.notify(to, Refusal { retry_after_ms, ..about.refusal(denial) });
            }
        }
    }

    fn judge_restart(&mut self, to: Origin, known: &LastKnown) -> Outcome {
        let (device, awaiting) = (to.device, |it| Ok(Some(Answer::Awaiting(it))));
        let group = self.state.frozen_group(known.group);
        if let Some(successor) = group.and_then(|it| self.successor_of(it)) {
            return Ok(Some(Answer::Successor(successor)));
        }
        let (Some(group), Some(wanted)) = (group, known.successor) else {
            let permitted = group.and_then(|it| it.successor).map(|it| it.1);
            return awaiting(Awaiting { permitted, ..Awaiting::default() });
        };
        let (owner, witnesses) = (self.owner(device)?, Witnesses { group, state: &self.state });
        let permitted = group.successor.filter(|(founder, _)| *founder == device);
        // By its own epoch, a device could put itself beyond any other's word.
        let is_admin = |since: &u64| {
            let stands = |fact| group.stands(fact, *since);
            let has_right = stands(Fact::Admin(owner)) || stands(Fact::NoAdmins);
            stands(Fact::Seat(device)) && (has_right || permitted.is_some())
        };
        let admin_since = group.admin_since(device).filter(is_admin);
        let is_member =
            group.admin_since(device).is_none() && group.stands(Fact::Seat(device), u64::MAX);
        if admin_since.is_none() && !is_member {
            let why = "by the backup, or by another member, this device is no longer an admin's, \
                or the admin who made it one has yet to connect";
            return Err(Reason::Forbidden.because(why).into());
        }
        let (payer, now) = ((owner, Task::Answer), self.now.instant);
        self.restart_rates.admit(payer, group.items(), now).map_err(Unanswered::OverRate)?;
        // An answer must show nothing of a roll that lacks the device.
        let epoch = match admin_since {
            _ if group.stands(Fact::Seat(device), known.epoch) => known.epoch,
            Some(since) => since,
            None => return Err(Reason::Forbidden.because(ADMINS_ONLY).into()),
        };
        let permit = |successor| {
            let (facts, going) = (group.standing(epoch), group.going.iter().copied().collect());
            RestartPermit { successor, facts, going }
        };
        if let Some((_, successor)) = permitted {
            return Ok(Some(Answer::Permit(permit(successor))));
        }
        self.restart_rates.charge(payer, witnesses.list_items(), now);
        let name = |devices: Vec<DeviceId>, plan: Option<RestartPermit>| {
            let handle = |it: &DeviceId| {
                let owner = self.state.person(*it).unwrap_or_default();
                self.state.directory(owner).handle(owner).unwrap_or_default()
            };
            let (handles, plan) = (devices.iter().map(handle).collect(), plan.map(Box::new));
            awaiting(Awaiting { handles, devices, plan, permitted: None })
        };
        let is_heir = admin_since.is_none();
        if is_heir && !(known.asks_first && witnesses.is_heir(owner)) {
            // If she has been made an admin since the backup, only an earlier one can say so.
            let missing = witnesses.missing(0, false);
            return match group.stands(Fact::Admin(owner), u64::MAX) && !missing.is_empty() {
                true => name(missing, None),
                false => Err(Reason::Forbidden.because(ADMINS_ONLY).into()),
            };
        }
        if let Some((holder, _)) = group.successor
            && self.state.active(holder).is_ok()
            && group.admin_since(holder).map_or(group.hears(holder), |_| group.may_ask(holder))
        {
            return name(vec![holder], None);
        }
        let shard = self.state.layout.group_shard(known.group);
        if !known.is_confirmed {
            let is_upgraded = format::in_force(self.versions) > format::V15;
            let devices =
                if is_upgraded && !is_heir { witnesses.unlisted(epoch) } else { Vec::new() };
            if !devices.is_empty() {
                let again = LastKnown { roll: None, going: Vec::new(), ..known.clone() };
                self.propose(shard, Action::AwaitDevices { group: known.group, epoch, devices });
                self.propose(shard, Action::LastKnown(to, again.encode_to_vec().into()));
                return Ok(None);
            }
            let missing = witnesses.missing(if is_heir { 0 } else { epoch }, known.asks_first);
            if !missing.is_empty() || group.lacks_latest_roll() || is_heir {
                return name(missing, known.asks_first.then(|| permit(wanted)));
            }
            // A device of release 0.2.0 cannot ask its user. A group that has been made seats nobody more.
            if !self.has_made(wanted)
                && !known.asks_first
                && !witnesses.missing(epoch, true).is_empty()
            {
                let why = "a device that may know of a removal can never answer, so somebody must \
                    confirm the people; update this app, and restart the group again";
                return Err(Reason::Forbidden.because(why).into());
            }
        }
        // It would take that group's place in the index of successors.
        if self.state.predecessors(wanted).any(|it| it != known.group) {
            return Err(Reason::Invalid.because("that id continues another group").into());
        }
        // A node that has yet to apply another shard's restore would take its devices for lost.
        self.phase().check_open()?;
        let (replaces, group) = (group.successor.map(|it| it.1), known.group);
        self.propose(
            shard,
            Action::PermitRestart { to, group, epoch, replaces, successor: wanted },
        );
        Ok(None)
    }

    /// The frozen groups that this live one continues, if it does.
    pub(super) fn lineage(&self, id: GroupId) -> Option<Lineage> {
        let mut claimed = self.state.predecessors(id).peekable();
        claimed.peek()?;
        let founder = self.state.person(self.state.group(id)?.creator)?;
        let first = claimed.find(|old| id.continues(*old, founder).is_some())?;
        let earlier = |it: &GroupId| self.state.predecessors(*it).next();
        let predecessors = std::iter::successors(Some(first), earlier).take(LINKS).collect();
        Some(Lineage { predecessors, founder, epoch: self.state.frozen_group(first)?.epoch() })
    }

    fn successor_of(&self, group: &FrozenGroup) -> Option<GroupId> {
        group.successor.map(|it| it.1).filter(|it| self.has_made(*it))
    }

    pub(super) fn has_made(&self, id: GroupId) -> bool {
        self.state.group(id).is_some() || self.state.frozen_group(id).is_some()
    }

    /// Keeps a frozen group's id from a new group, which would leave the old one no way to restart.
    /// A founder that is still repeating its Create may go on, as nobody else has been in that group.
    pub(super) fn check_not_frozen(&self, id: GroupId, creator: DeviceId) -> Result<(), Denial> {
        match self.state.frozen_group(id).is_none_or(|it| it.was_only_founded_by(creator)) {
            true => Ok(()),
            false => Err(Reason::RolledBack.because("a frozen group has this id")),
        }
    }
}

fn notice(group: GroupId, answer: Answer) -> Frozen {
    Frozen { group, state: Some(answer), ..Frozen::default() }
}
