//! A group's intents, from being made to their end.
//!
//! An intent *begins* once the device is up to date and no earlier intent stands in its way. It is
//! then judged against the roster, and from there on only the log moves it: each commit strikes
//! out what it did, whoever made it.
//!
//! An intent yields to an opposite change that is [later](super::asked) than it, and is then
//! refused. But a removal yields to no addition that may be the work of those to be removed, so it
//! can undo an honest one. Removals and leaves are sent [ahead of a backlog](early), as another
//! copy of the device may have sent them too. They then begin at the record that shows that.

mod additions;
mod early;
mod intent_kind;
mod leaves;
mod order;
mod records;
mod renames;
mod saved;
mod succession;
mod waiting;

use hawser_protocol::handle::selects;
use hawser_protocol::wire::{Policy, Reason};
use hawser_protocol::{Denial, DeviceId};
use serde::{Deserialize, Serialize};

use super::asked::Asked;
use super::pending_removals::PendingRemovals;
use super::targets::Entrants;
use crate::base::absence::add_failure_of;
use crate::base::event::{GroupEvent, MessageId};
use crate::base::intent::{IntentId, Outcome};
use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::Roster;
use early::{Early, SeatQueries};
pub(in crate::group) use intent_kind::IntentKind;

/// The most intents that wait in one group.
const INTENTS: usize = 4096;
/// An intent is refused once this many commits that carried it were. An addition must first take
/// back what it has signed, and goes on trying to for as long as that takes.
const STRIKES: u8 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) struct Pending {
    pub(in crate::group) id: IntentId,
    pub(in crate::group) aim: IntentKind,
    /// The newest pending message when it was made.
    after: MessageId,
    asked: Asked,
    /// Set when it begins. A rotation counts only if it leads to a later epoch than this.
    begun: Option<u64>,
    /// Once some of it is done, an epoch by which all that has been struck out was.
    done: Option<u64>,
    /// Why some of it cannot be done.
    #[serde(with = "crate::store::denial")]
    partial_failure: Option<Denial>,
    /// Whether this device, or another copy of it, may have sent anything for it.
    may_be_sent: bool,
    /// Whether commits that may be later than it have expired unread.
    is_blind: bool,
    #[serde(skip)]
    early: Early,
    #[serde(skip)]
    strikes: u8,
    /// Why an addition is past its strikes. Its Reservations go into no more commits, and are given
    /// up when the epoch of those ends.
    #[serde(skip)]
    pub(in crate::group) refusal: Option<Denial>,
    /// For a change of policy, what it comes to in this epoch.
    #[serde(skip)]
    pub(in crate::group) draft: Option<Policy>,
    /// Whether it was made since the device was loaded, so that its asker may still be waiting.
    #[serde(skip)]
    is_awaited: bool,
    /// Whether the relay has not been asked how far the log reaches since the intent was made.
    #[serde(skip)]
    is_unchecked: bool,
    /// Whether it goes on after the seat that is ending, in case there is a later one.
    #[serde(skip)]
    outlasts_seat: bool,
}

#[derive(Debug, Default)]
pub(in crate::group) struct Intents {
    last_id: IntentId,
    pending: Vec<Pending>,
    /// The earliest removal that has just failed. The messages that it held must not be sent.
    failed_removal: Option<(IntentId, Denial)>,
    /// A removal from an earlier run has failed, and the user may not know. Nothing that is written
    /// in the belief that it is still queued may be sent.
    is_failure_untold: bool,
    queries: SeatQueries,
    /// Whether the people who are being added are to be looked up again, on a new connection.
    looks_again: bool,
    /// An operator's suspension has put off those up to this one. They stay queued, as a signed
    /// Addition cannot be taken back without a commit, but nothing waits for them.
    suspended: IntentId,
    /// It becomes an intent whenever the last member that would refuse a successor has ceased to.
    succession: Option<super::edit::Deferred>,
}

/// What an intent is judged against.
pub(in crate::group) struct Grounds<'a> {
    pub(in crate::group) roster: &'a Roster,
    pub(in crate::group) removals: &'a PendingRemovals,
    pub(in crate::group) first_pending_message: Option<MessageId>,
    /// The last epoch for which this device has already made a key.
    pub(in crate::group) keyed_epoch: u64,
    /// Whether nothing may be encrypted for the present members, as one is being revoked.
    pub(in crate::group) is_held: bool,
    /// Whether the relay has put off what is queued for so long that a leave goes ahead of it.
    pub(in crate::group) is_put_off: bool,
    /// Whether the device is offering to make a commit that the relay has asked for.
    pub(in crate::group) is_summoned: bool,
}

impl Intents {
    pub(in crate::group) fn is_full(&self) -> bool {
        self.pending.len() >= INTENTS
    }

    pub(in crate::group) fn push(
        &mut self,
        aim: IntentKind,
        asked: Asked,
        after: MessageId,
        cx: &mut Scope,
    ) -> IntentId {
        if let IntentKind::Remove(leavers) = &aim {
            for earlier in &mut self.pending {
                if let IntentKind::Add(entrants) = &mut earlier.aim
                    && leavers.bar_from(entrants)
                {
                    earlier.drop_barred(|_, _| false);
                    cx.touch(Part::Intent(earlier.id));
                }
            }
        }
        self.last_id += 1;
        let id = self.last_id;
        self.pending.push(Pending {
            id,
            aim,
            after,
            asked,
            begun: None,
            done: None,
            partial_failure: None,
            may_be_sent: false,
            is_blind: false,
            early: Early::default(),
            strikes: 0,
            refusal: None,
            draft: None,
            is_awaited: cx.device.config.awaits_intents,
            is_unchecked: true,
            outlasts_seat: false,
        });
        cx.touch(Part::Header);
        cx.touch(Part::Intent(id));
        id
    }

    pub(in crate::group) fn begun(&self) -> impl Iterator<Item = &Pending> {
        self.pending.iter().filter(|intent| intent.begun.is_some())
    }

    /// The targets of the additions that have begun.
    pub(in crate::group) fn additions(&self) -> impl Iterator<Item = &Entrants> {
        self.begun().filter_map(Pending::entrants)
    }

    /// The earliest removal that has not ended. Later messages wait for it.
    pub(in crate::group) fn first_removal(&self) -> Option<IntentId> {
        self.pending.iter().find(|it| matches!(it.aim, IntentKind::Remove(_))).map(|it| it.id)
    }

    /// The same of the additions that are not put off, with the last message that it waits for.
    pub(in crate::group) fn first_addition(&self) -> Option<(IntentId, MessageId)> {
        let holds = |it: &&Pending| it.entrants().is_some() && it.id > self.suspended;
        self.pending.iter().find(holds).map(|it| (it.id, it.after))
    }

    pub(in crate::group) fn has_removal(&self) -> bool {
        self.first_removal().is_some()
    }

    pub(in crate::group) fn has_leave(&self) -> bool {
        self.pending.iter().any(|intent| matches!(intent.aim, IntentKind::Leave))
    }

    /// Whether the log says that all of a removal's targets are to go, and only its commit is missing.
    pub(in crate::group) fn is_logged(&self, id: IntentId, removals: &PendingRemovals) -> bool {
        self.begun().filter(|it| it.id == id && it.partial_failure.is_none()).any(|intent| {
            matches!(&intent.aim, IntentKind::Remove(it)
                if !it.is_empty() && removals.covers(&it.devices, &it.accounts))
        })
    }

    /// Whether this device, or another copy of it, may have sent anything for any of them.
    pub(in crate::group) fn may_be_sent(&self) -> bool {
        self.pending.iter().any(|intent| intent.may_be_sent)
    }

    pub(in crate::group) fn is_adding(&self, person: &str) -> bool {
        self.pending.iter().filter_map(Pending::entrants).any(|it| it.names_person(person))
    }

    pub(in crate::group) fn being_added(&self) -> impl Iterator<Item = &String> {
        self.pending.iter().filter_map(Pending::entrants).flat_map(|it| it.named().iter())
    }

    /// Whether an addition is waiting for a departure to be committed.
    pub(in crate::group) fn await_departure(
        &self,
        roster: &Roster,
        removals: &PendingRemovals,
        cx: &Scope,
    ) -> bool {
        let succeeds = self.await_succession(roster, removals, cx);
        self.pending.iter().any(|it| {
            it.begun.is_none() && it.awaits_departure(roster, removals.departing(), succeeds)
        })
    }

    /// Whether there are intents, and the last admin's departure may give this device the rights.
    /// Her closure can name any member.
    fn await_succession(&self, roster: &Roster, removals: &PendingRemovals, cx: &Scope) -> bool {
        let me = cx.device.identity.account();
        let has_successor =
            |next: Policy| next.admins.iter().any(|it| !roster.policy().is_admin(*it));
        !self.pending.is_empty()
            && !roster.policy().is_admin(me)
            && removals.policy_after(roster).is_some_and(has_successor)
    }

    /// Whether an intent would be found to be so already, by a roster that may be older than the
    /// intent. A link can be silent for a while before that is noticed.
    pub(in crate::group) fn need_fresh_roster(&self, roster: &Roster) -> bool {
        let seems_done = |intent: &Pending| match &intent.aim {
            IntentKind::Add(entrants) => entrants.devices.iter().any(|it| roster.contains(*it)),
            IntentKind::Remove(leavers) => leavers.names_outsider(roster),
            IntentKind::Policy(edit) => edit.holds_in(roster),
            IntentKind::Leave | IntentKind::Rotate => false,
        };
        self.pending.iter().any(|it| it.is_unchecked && it.begun.is_none() && seems_done(it))
    }

    /// The relay is being asked how far the log reaches.
    pub(in crate::group) fn note_follow(&mut self) {
        self.pending.iter_mut().for_each(|intent| intent.is_unchecked = false);
    }

    /// People may have changed phones since they were looked up.
    pub(in crate::group) fn look_again(&mut self, roster: &Roster, cx: &mut Scope) {
        let may_add = roster.policy().may_add_others(cx.device.identity.account());
        for intent in self.pending.iter_mut().filter(|_| may_add) {
            if let IntentKind::Add(entrants) = &mut intent.aim {
                entrants.look_again();
                cx.touch(Part::Intent(intent.id));
            }
        }
    }

    pub(in crate::group) fn mark_copied(&mut self, cx: &mut Scope) {
        for intent in &mut self.pending {
            intent.may_be_sent = true;
            cx.touch(Part::Intent(intent.id));
        }
    }

    /// Begins the intents that can begin, and ends those that cannot go on.
    pub(in crate::group) fn review(&mut self, grounds: &Grounds, cx: &mut Scope) {
        let (mut index, count) = (0, self.pending.len());
        let succeeds = self.await_succession(grounds.roster, grounds.removals, cx);
        while index < self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let Some((intent, later)) = rest.split_first_mut() else { break };
            intent.asked.fix();
            let is_held = grounds.is_held && intent.aim.is_rename();
            let must_wait = match intent.aim {
                IntentKind::Leave => {
                    intent.leave_must_wait((earlier, later), self.suspended, grounds, cx)
                }
                _ => intent.must_wait(earlier, later, grounds.first_pending_message),
            };
            if intent.begun.is_none()
                && !(must_wait || is_held)
                && !intent.awaits_departure(grounds.roster, grounds.removals.departing(), succeeds)
            {
                intent.refuse_if_stranding(grounds, cx);
                intent.begin(grounds.roster, grounds.keyed_epoch, cx);
            }
            match intent.outcome(earlier, grounds, cx) {
                Some(outcome) => self.end(index, outcome, cx),
                None => index += 1,
            }
        }
        if self.pending.len() < count && self.has_leave() {
            // It may have been waiting for a later removal.
            self.review(grounds, cx);
        }
    }

    /// The same for the removals alone, in a device that has yet to rejoin or is in doubt. That may
    /// last, and another member can commit them meanwhile.
    pub(in crate::group) fn review_removals(&mut self, grounds: &Grounds, cx: &mut Scope) {
        let mut index = 0;
        while index < self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let intent = &mut rest[0];
            let is_removal = matches!(intent.aim, IntentKind::Remove(_));
            if is_removal && intent.begun.is_none() {
                intent.begin(grounds.roster, grounds.keyed_epoch, cx);
            }
            match is_removal.then(|| intent.outcome(earlier, grounds, cx)).flatten() {
                Some(outcome) => self.end(index, outcome, cx),
                None => index += 1,
            }
        }
    }

    /// Begins the rotations of a device that is about to rejoin, as that replaces its key too.
    /// Otherwise each would need a second commit, which repeated poison could put off again and again.
    pub(in crate::group) fn begin_rotations(
        &mut self,
        roster: &Roster,
        keyed_epoch: u64,
        cx: &mut Scope,
    ) {
        for index in 0..self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let intent = &mut rest[0];
            let is_new = matches!(intent.aim, IntentKind::Rotate) && intent.begun.is_none();
            if is_new && !intent.must_wait(earlier, &[], None) {
                intent.begin(roster, keyed_epoch, cx);
            }
        }
    }

    /// Begins the leaves of a device that is in doubt, and so can do nothing else.
    pub(in crate::group) fn begin_leaves(&mut self, roster: &Roster, cx: &mut Scope) {
        for intent in &mut self.pending {
            if matches!(intent.aim, IntentKind::Leave) && intent.begun.is_none() {
                intent.begin(roster, roster.epoch(), cx);
            }
        }
    }

    /// Something that carried these intents was refused for good. Returns the devices to give up.
    /// A lone addition of more devices than the group has `room` for is not tried again.
    pub(in crate::group) fn strike(
        &mut self,
        carried: &[IntentId],
        denial: &Denial,
        room: usize,
        cx: &mut Scope,
    ) -> Vec<DeviceId> {
        let mut hopeless = Vec::new();
        let judge = |intent: &mut Pending, _: &[Pending]| {
            intent.strikes = intent.strikes.saturating_add(match &intent.aim {
                IntentKind::Add(it) if carried == [intent.id] && it.devices.len() > room => STRIKES,
                _ => carried.contains(&intent.id).into(),
            });
            match &intent.aim {
                _ if intent.strikes < STRIKES => None,
                IntentKind::Add(entrants) => {
                    hopeless.extend(&entrants.devices);
                    intent.refusal = Some(denial.clone());
                    None
                }
                _ => Some(Outcome::Refused(denial.clone())),
            }
        };
        self.end_if(judge, cx);
        hopeless
    }

    /// The device has ended. A leave stays, in case that is only one relay's lie.
    pub(in crate::group) fn abandon(&mut self, ending: &Denial, cx: &mut Scope) {
        let judge = |intent: &mut Pending, _: &[Pending]| {
            (!matches!(intent.aim, IntentKind::Leave)).then(|| intent.cut_short(ending.clone()))
        };
        self.end_if(judge, cx);
    }

    /// Ends each intent for which `judge`, given it and those before it, has an outcome.
    fn end_if(
        &mut self,
        mut judge: impl FnMut(&mut Pending, &[Pending]) -> Option<Outcome>,
        cx: &mut Scope,
    ) {
        let mut index = 0;
        while index < self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            match judge(&mut rest[0], earlier) {
                Some(outcome) => self.end(index, outcome, cx),
                None => index += 1,
            }
        }
    }

    /// Returns why what was waiting for it fails.
    fn note_failed_removal(&mut self, id: IntentId, reason: Reason) -> Denial {
        let first = self.failed_removal.take().map_or(id, |(first, _)| first.min(id));
        let denial = reason.because("the removal that it was waiting for has failed");
        self.failed_removal = Some((first, denial.clone()));
        denial
    }

    fn end(&mut self, index: usize, outcome: Outcome, cx: &mut Scope) {
        let Pending { id, aim, is_awaited, done, .. } = self.pending.remove(index);
        let is_partial =
            done.is_some() && matches!(aim, IntentKind::Add(_) | IntentKind::Remove(_));
        let outcome = match outcome {
            Outcome::Refused(denial) if is_partial => Outcome::Partial(denial),
            outcome if cx.group.is_direct() && aim.is_made_moot_by(&outcome) => Outcome::Moot,
            outcome => outcome,
        };
        let reason = match &outcome {
            Outcome::Refused(denial) | Outcome::Partial(denial) => Some(denial.reason),
            Outcome::Unknown => Some(Reason::Expired),
            Outcome::Done { .. } | Outcome::Moot => None,
        };
        if (reason.is_none() || is_partial) && aim.is_writing() {
            cx.note_written();
        }
        if let (IntentKind::Remove(_), Some(reason)) = (&aim, reason) {
            let denial = self.note_failed_removal(id, reason);
            self.refuse_renames(|later, _| later > id, &denial, cx);
            self.is_failure_untold |= !is_awaited;
            cx.touch(Part::Header);
        }
        cx.touch(Part::Intent(id));
        aim.is_users().then(|| cx.event(GroupEvent::Ended { intent: id, outcome }));
    }
}

impl Pending {
    /// Whether it may be why a commit was refused. One that is past its strikes adds nobody.
    pub(in crate::group) fn is_suspect(&self) -> bool {
        (1..STRIKES).contains(&self.strikes)
    }

    pub(in crate::group) fn is_removing(&self) -> bool {
        matches!(&self.aim, IntentKind::Leave)
            || matches!(&self.aim, IntentKind::Remove(it) if !it.is_empty())
    }

    fn entrants(&self) -> Option<&Entrants> {
        if let IntentKind::Add(entrants) = &self.aim { Some(entrants) } else { None }
    }

    fn begin(&mut self, roster: &Roster, keyed_epoch: u64, cx: &mut Scope) {
        self.begun = Some(keyed_epoch);
        self.asked.fix();
        let sent_targets = if self.may_be_sent { self.aim.targets() } else { 0 };
        self.may_be_sent |= !self.is_blind || self.aim.takes_access();
        cx.touch(Part::Intent(self.id));
        // What it did before a gap may not be all, and the rest may have been done inside it.
        self.done = self.done.and(Some(roster.epoch()));
        match &mut self.aim {
            IntentKind::Add(entrants) => {
                entrants.devices.retain(|device| !roster.contains(*device))
            }
            IntentKind::Remove(leavers) => {
                let near_miss = leavers.near_miss(roster.everyone().map(|it| it.person));
                self.partial_failure = self.partial_failure.take().or(near_miss);
                leavers.resolve(roster, cx.device.id);
            }
            IntentKind::Leave | IntentKind::Rotate | IntentKind::Policy(_) => {}
        }
        // It must not end as refused if some of it was done inside the gap.
        if self.partial_failure.is_some() && self.aim.targets() < sent_targets {
            self.done = Some(roster.epoch());
        }
    }

    /// Gives up those who are barred, but for devices that a signed Addition could still bring in.
    fn drop_barred(&mut self, is_void: impl Fn(Option<DeviceId>, Option<&String>) -> bool) {
        let unsigned = self.begun.is_none();
        let IntentKind::Add(entrants) = &mut self.aim else { return };
        for name in entrants.drop_barred(|it, owner| unsigned || is_void(it, owner)) {
            add_failure_of(&name, &mut self.partial_failure, &overtaken());
        }
    }

    /// Whether nothing is left to do, or nothing more may be done.
    fn is_over(&self, earlier: &[Self]) -> bool {
        match &self.aim {
            IntentKind::Add(entrants) => entrants.is_empty(),
            IntentKind::Remove(leavers) => {
                let mut additions =
                    earlier.iter().filter(|it| it.begun.is_some()).filter_map(Self::entrants);
                self.begun.is_some()
                    && leavers.is_empty()
                    && !additions.any(|it| leavers.awaits(it, self.done.is_some()))
            }
            IntentKind::Leave | IntentKind::Rotate | IntentKind::Policy(_) => {
                self.done.is_some() || self.partial_failure.is_some()
            }
        }
    }

    /// How an intent ends without a further commit, if it does.
    fn outcome(&mut self, earlier: &[Self], grounds: &Grounds, cx: &Scope) -> Option<Outcome> {
        if self.is_over(earlier) {
            if let (IntentKind::Remove(leavers), None, None) =
                (&self.aim, self.done, &self.partial_failure)
            {
                let entrants = earlier.iter().filter_map(Self::entrants);
                self.partial_failure =
                    leavers.near_miss(entrants.flat_map(|it| it.named().iter().cloned()));
            }
            return Some(self.conclusion());
        }
        self.begun?;
        let Grounds { roster, removals, .. } = *grounds;
        let (me, policy) = (cx.device.identity.account(), roster.policy());
        let refused = |why| Some(Outcome::Refused(Reason::Forbidden.because(why)));
        let is_protected = |device: &DeviceId| {
            roster
                .peer(*device)
                .is_some_and(|peer| !policy.sparing_admins().may_remove(me, peer.account))
        };
        let is_other = |them: &String| !selects(them, cx.device.identity.handle());
        match &self.aim {
            IntentKind::Leave | IntentKind::Rotate => None,
            IntentKind::Policy(_) if self.draft.is_some() => None,
            IntentKind::Policy(edit) if edit.holds_in(roster) => Some(Outcome::Moot),
            _ if self.is_blind && !self.aim.takes_access() => Some(self.cut_short(
                Reason::Expired.because("it was asked for before changes that have expired unread"),
            )),
            IntentKind::Add(entrants)
                if !policy.may_add_others(me)
                    && (entrants.has_reservations() || entrants.people.iter().any(is_other)) =>
            {
                refused("only admins may add other people")
            }
            IntentKind::Remove(leavers)
                if !policy.sparing_admins().may_remove_others(me)
                    && (leavers.devices.iter().any(is_protected)
                        || leavers
                            .accounts
                            .iter()
                            .any(|it| !policy.sparing_admins().may_remove(me, *it))) =>
            {
                refused(policy.sparing_admins().removal_rule())
            }
            IntentKind::Add(_) | IntentKind::Remove(_) => None,
            aim if aim.is_rename() && !roster.may_rename(cx.device.id) => {
                refused("only admins may rename the group")
            }
            aim if aim.is_for_admins(roster) && !policy.is_admin(me) => {
                refused("only admins may change the policy")
            }
            IntentKind::Policy(edit) => match edit.apply(roster, removals.departing()) {
                Ok(draft) => {
                    self.draft = Some(draft);
                    None
                }
                Err(denial) => Some(Outcome::Refused(denial)),
            },
        }
    }

    /// How it ends if the device cannot go on with it, and has not read all that it may have caused.
    fn cut_short(&self, denial: Denial) -> Outcome {
        if self.may_be_sent { Outcome::Unknown } else { Outcome::Refused(denial) }
    }

    fn conclusion(&self) -> Outcome {
        match (&self.partial_failure, self.done) {
            (Some(denial), None) if denial.reason == Reason::Expired && self.aim.takes_access() => {
                Outcome::Unknown
            }
            (Some(denial), _) => Outcome::Refused(denial.clone()),
            (None, Some(epoch)) => Outcome::Done { epoch },
            (None, None) => Outcome::Moot,
        }
    }
}

/// Why an intent yields to a later change.
pub(in crate::group) fn overtaken() -> Denial {
    Reason::WrongEpoch
        .because("it would undo a change that this device had not seen when it was asked for")
}
