//! What the log does to intents: its commits and departures, a gap in it, and the end of the seat.

use hawser_protocol::restart::Fact;
use std::collections::BTreeSet;

use hawser_protocol::wire::{Head, Reason};
use hawser_protocol::{Denial, DeviceId};

use super::{IntentKind, Intents, Pending, overtaken};
use crate::base::absence::add_failure_of;
use crate::base::event::{Change, MessageId, Peer};
use crate::base::intent::{IntentId, Outcome};
use crate::context::Scope;
use crate::group::changes::edit::Edit;
use crate::group::changes::targets::Loss;
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

impl Intents {
    pub(in crate::group) fn leave_unawaited(&mut self, id: IntentId) {
        self.pending.iter_mut().filter(|it| it.id == id).for_each(|it| it.is_awaited = false);
    }

    /// The devices and the people that the queued removals are for.
    pub(in crate::group) fn leavers(&self) -> (Vec<DeviceId>, Vec<String>) {
        let (mut devices, mut people) = (Vec::new(), Vec::new());
        for fact in self.going_facts() {
            match fact {
                Fact::Seat(device) => devices.push(device),
                Fact::Person(person) => people.push(person.to_owned()),
                _ => {}
            }
        }
        (devices, people)
    }

    /// The group gives way to another. A removal is moot unless that has one of its targets.
    pub(in crate::group) fn hand_on_removals(
        &mut self,
        stays: impl Fn(Fact) -> bool,
        cx: &mut Scope,
    ) {
        let why =
            "the group was frozen, so this has been asked for again in the one that continues it";
        let judge = |intent: &mut Pending, _: &[Pending]| match &intent.aim {
            IntentKind::Remove(leavers) if leavers.facts().any(&stays) => {
                Some(Outcome::Refused(Reason::RolledBack.because(why)))
            }
            IntentKind::Remove(_) => Some(Outcome::Moot),
            _ => None,
        };
        self.end_if(judge, cx);
    }

    /// The codes of the facts that the queued removals are to end.
    pub(in crate::group) fn going(&self) -> impl Iterator<Item = u64> {
        self.going_facts().map(Fact::code)
    }

    fn going_facts(&self) -> impl Iterator<Item = Fact<'_>> {
        let removals = self.pending.iter().filter_map(|it| match &it.aim {
            IntentKind::Remove(leavers) => Some(leavers),
            _ => None,
        });
        removals.flat_map(|it| it.facts())
    }

    /// Whether any intent could undo a removal, or repeat one.
    pub(in crate::group) fn heed_losses(&self) -> bool {
        let heeds = |it: &Pending| matches!(it.aim, IntentKind::Add(_) | IntentKind::Policy(_));
        self.pending.iter().any(|intent| heeds(intent) || intent.may_be_in_log())
    }

    /// Begins each removal or leave that a record shows this device, or another copy of it, to have
    /// sent. The log then strikes it out, so that it is not made a second time.
    pub(in crate::group) fn begin_traced(
        &mut self,
        losses: &[Loss],
        roster: &Roster,
        record: u64,
        cx: &mut Scope,
    ) {
        let is_explained = |loss: &Loss| {
            self.pending
                .iter()
                .any(|intent| matches!(&intent.aim, IntentKind::Remove(it) if it.is_removing(&loss.peer)))
        };
        let traces =
            Vec::from_iter(losses.iter().filter(|it| it.is_own_doing && !is_explained(it)));
        for intent in &mut self.pending {
            let is_traced = traces.iter().any(|it| intent.names(&it.peer, cx.device.id));
            if is_traced && intent.may_be_in_log() && intent.asked.precedes(record) {
                intent.begin(roster, roster.epoch(), cx);
            }
        }
    }

    /// This record is the first to say that these devices go.
    pub(in crate::group) fn note_losses(&mut self, losses: &[Loss], record: u64, cx: &mut Scope) {
        for index in 0..self.pending.len() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let intent = &mut rest[0];
            intent.draft = None;
            if !intent.precedes(record, cx) {
                continue;
            }
            let was_asked_first = |loss: &&Loss| {
                let names = |other: &Pending| matches!(&other.aim, IntentKind::Remove(it) if it.is_removing(&loss.peer));
                loss.is_own_doing && earlier.iter().any(names)
            };
            for loss in losses.iter().filter(|loss| !was_asked_first(loss)) {
                let is_news = match &mut intent.aim {
                    IntentKind::Add(entrants) => {
                        (entrants.names(&loss.peer) && entrants.bar_device(loss.peer.device))
                            | (loss.is_last
                                && !loss.is_replaced
                                && entrants.bar_person(&loss.peer.person))
                    }
                    IntentKind::Policy(edit) if edit.is_voided_by(loss) => {
                        intent.partial_failure.replace(overtaken()).is_none()
                    }
                    _ => false,
                };
                if is_news {
                    cx.touch(Part::Intent(intent.id));
                }
            }
            intent.drop_barred(|_, _| false);
        }
    }

    /// The removals that this commit serves, each with the newest pending message when it was asked
    /// for.
    pub(in crate::group) fn served_by(&self, change: &Change) -> Vec<(IntentId, MessageId)> {
        let is_served = |intent: &&Pending| match &intent.aim {
            IntentKind::Remove(leavers) => {
                change.removed.iter().any(|it| leavers.devices.contains(it))
            }
            _ => false,
        };
        self.begun().filter(is_served).map(|intent| (intent.id, intent.after)).collect()
    }

    /// Strikes out what a commit did to `before`, and what it has made out of date.
    ///
    /// If the device `has_messages_to_hold` until it has read further, no removal ends here. Its
    /// target may have been added again in what follows, and those messages must then fail.
    pub(in crate::group) fn note(
        &mut self,
        before: &Roster,
        verdict: &Verdict,
        record: u64,
        has_messages_to_hold: bool,
        cx: &mut Scope,
    ) {
        if self.pending.is_empty() {
            return;
        }
        let (change, after, me) = (&verdict.change, &verdict.next, cx.device.id);
        let epoch = after.epoch();
        let gone = Vec::from_iter(change.removed.iter().filter_map(|it| before.peer(*it)));
        let reserved = Vec::from_iter(change.reserved.iter().cloned().map(Peer::absent));
        let gone_people = BTreeSet::from_iter(
            gone.iter().map(|it| &it.person).chain(change.struck.iter().map(|it| &it.person)),
        );
        let is_adding = !(change.added.is_empty() && reserved.is_empty());
        let targets = if is_adding { self.targets_in(before) } else { Vec::new() };
        let is_target = |peer: &Peer| targets.iter().any(|it| it.account == peer.account);
        let by_targets = change.askers.added_by.iter().filter(|it| is_target(&it.by));
        let by_targets = BTreeSet::from_iter(by_targets.flat_map(|it| &it.people));
        // Nobody is named as asking for a further device of somebody who is on the roll.
        let is_by_target = |it: &Peer| by_targets.contains(&it.person) || is_target(it);
        // From the last to the first, so that each sees the earlier ones as they were.
        for index in (0..self.pending.len()).rev() {
            let (earlier, rest) = self.pending.split_at_mut(index);
            let intent = &mut rest[0];
            let precedes = intent.precedes(record, cx);
            let is_own_addition = |peer: &Peer| {
                earlier.iter().filter_map(Pending::entrants).any(|entrants| entrants.names(peer))
            };
            let is_own_edit = |other: &Pending| {
                matches!(&other.aim, IntentKind::Policy(edit) if edit.holds_in(after))
                    && other.begun.is_some()
                    && change.committer == me
            };
            let (mut acted, mut is_overtaken, mut is_changed) = (false, false, false);
            match (&mut intent.aim, intent.begun) {
                (IntentKind::Add(entrants), Some(_)) => {
                    acted = strike_out(&mut entrants.devices, &change.added);
                    is_changed = entrants.barred().next().is_some() || entrants.has_reservations();
                    acted |= entrants.strike_out_reservations(after, &verdict.reservations);
                    if acted && intent.refusal.is_none() {
                        intent.strikes = 0;
                    }
                    for person in entrants.drop_blockers() {
                        add_failure_of(&person, &mut intent.partial_failure, &Denial::blocked());
                    }
                    if let Some(denial) = &intent.refusal {
                        for person in entrants.drop_reservations() {
                            add_failure_of(&person, &mut intent.partial_failure, denial);
                        }
                    }
                }
                (IntentKind::Remove(leavers), Some(_)) => {
                    for peer in change.newcomers.iter().chain(&reserved) {
                        if leavers.accounts.contains(&peer.account)
                            || (leavers.names(peer) && is_own_addition(peer))
                        {
                            leavers.take(peer);
                            is_changed = true;
                        } else if leavers.is_empty() && leavers.would_undo(peer, before) {
                            is_overtaken = true;
                        }
                    }
                    acted = strike_out(&mut leavers.devices, &change.removed)
                        || change.struck.iter().any(|it| leavers.accounts.contains(&it.account));
                    leavers.forget_outsiders(after);
                }
                (IntentKind::Remove(_), None) if change.removed.contains(&me) => {
                    intent.outlasts_seat = !intent.asked.precedes(record + 1);
                }
                (IntentKind::Remove(leavers), None) if precedes => {
                    for peer in
                        change.newcomers.iter().chain(&reserved).filter(|it| !is_own_addition(it))
                    {
                        if leavers.may_have_accomplice || is_by_target(peer) {
                            leavers.may_have_accomplice |= !leavers.names(peer);
                            is_changed = true;
                        } else if leavers.would_undo(peer, before) {
                            leavers.spare(peer);
                            is_overtaken = true;
                        }
                    }
                }
                (IntentKind::Leave, begun) if change.removed.contains(&me) => {
                    acted = begun.is_some();
                    intent.outlasts_seat = !acted;
                }
                (IntentKind::Policy(edit), begun) if edit.is_touched(before, after) => {
                    acted = begun.is_some() && edit.holds_in(after);
                    // A whole policy is a copy of the one that the device knew, however old.
                    is_overtaken = (precedes || matches!(edit, Edit::Whole(_)))
                        && edit.would_undo(before, after)
                        // Removing an admin changes the policy too. The lost seat is the reason then.
                        && !change.removed.contains(&me)
                        && !earlier.iter().any(is_own_edit);
                }
                _ => {}
            }
            intent.draft = None;
            // No member acts on an Addition that is older than a removal from its device's account.
            // A Reservation is only ever in a commit of this device's, and each ends with its epoch.
            intent.drop_barred(|device, owner| {
                let Some(device) = device else { return true };
                change.removed.binary_search(&device).is_ok()
                    || owner.is_some_and(|it| gone_people.contains(it))
            });
            if acted {
                intent.done = Some(epoch);
            }
            if is_overtaken {
                intent.partial_failure.get_or_insert_with(overtaken);
            }
            if acted || is_overtaken || is_changed {
                cx.touch(Part::Intent(intent.id));
            }
        }
        let judge = |intent: &mut Pending, earlier: &[Pending]| {
            let is_over = intent.is_over(earlier);
            let is_sound_removal =
                matches!(intent.aim, IntentKind::Remove(_)) && intent.partial_failure.is_none();
            (is_over && !(is_sound_removal && has_messages_to_hold)).then(|| intent.conclusion())
        };
        self.end_if(judge, cx);
    }

    /// The members whom this device's removals name, of those that have yet to begin.
    fn targets_in(&self, roster: &Roster) -> Vec<Peer> {
        let mut targets = Vec::new();
        for intent in &self.pending {
            if let (IntentKind::Remove(leavers), None) = (&intent.aim, intent.begun) {
                targets.extend(roster.peers().filter(|it| leavers.names(it)));
            }
        }
        targets
    }

    /// The device has entered this epoch with a new key of its own. A commit that it cannot use
    /// ends no rotation, as a reseat may then give it an old key.
    pub(in crate::group) fn note_new_key(&mut self, epoch: u64, cx: &mut Scope) {
        let judge = |intent: &mut Pending, _: &[Pending]| {
            let is_new = intent.begun.is_some_and(|begun| epoch > begun);
            (matches!(intent.aim, IntentKind::Rotate) && is_new).then_some(Outcome::Done { epoch })
        };
        self.end_if(judge, cx);
    }

    /// The device cannot use its own commit. Trying again might only cut the others off again.
    pub(in crate::group) fn refuse_rotations(&mut self, cx: &mut Scope) {
        let denial = Reason::Invalid.because("this device's own key change was faulty");
        let judge = |intent: &mut Pending, _: &[Pending]| {
            let is_begun = matches!(intent.aim, IntentKind::Rotate) && intent.begun.is_some();
            is_begun.then(|| Outcome::Refused(denial.clone()))
        };
        self.end_if(judge, cx);
    }

    /// Commits have been missed, so each intent must be judged against the roster again.
    pub(in crate::group) fn suspend(&mut self, cx: &mut Scope) {
        for intent in &mut self.pending {
            (intent.begun, intent.draft) = (None, None);
            cx.touch(Part::Intent(intent.id));
        }
    }

    /// The relay says how far the log reaches. That may include what an intent has been sent for.
    pub(in crate::group) fn note_head(&mut self, &Head { next, epoch, .. }: &Head, cx: &mut Scope) {
        self.queries.known_end = next;
        epoch.into_iter().for_each(|epoch| self.queries.note_epoch(epoch, next));
        for intent in self.pending.iter_mut().filter(|it| !it.may_be_sent) {
            if intent.asked.is_live(cx.device) {
                intent.asked.advance(next, cx.device);
                cx.touch(Part::Intent(intent.id));
            }
            // A Head reaches only to the end of a seat, and a removal goes on to the next.
            if !intent.aim.takes_access() {
                intent.asked.fix();
            }
        }
    }

    /// The device will never read the commits after `epoch`, up to the record that led to this
    /// roster. Any of them may have carried out an intent, and another undone it.
    pub(in crate::group) fn note_unread(
        &mut self,
        epoch: u64,
        roster: &Roster,
        record: u64,
        cx: &mut Scope,
    ) {
        for intent in &mut self.pending {
            let precedes = intent.precedes(record, cx);
            intent.is_blind |= precedes || matches!(intent.aim, IntentKind::Policy(Edit::Whole(_)));
            if let IntentKind::Remove(leavers) = &mut intent.aim {
                if precedes && leavers.spare_later_than(epoch, roster) {
                    let why =
                        "somebody whom it names was added in records that have expired unread";
                    intent.partial_failure.get_or_insert(Reason::Expired.because(why));
                } else if intent.early.had_targets
                    && !roster.everyone().any(|it| leavers.is_about(&it))
                {
                    intent.done = Some(roster.epoch());
                }
            }
            cx.touch(Part::Intent(intent.id));
        }
    }

    /// The seat has ended at a time that is not known, and another has been offered.
    pub(in crate::group) fn carry_leaves(&mut self) {
        self.pending
            .iter_mut()
            .for_each(|it| it.outlasts_seat = matches!(it.aim, IntentKind::Leave));
    }

    /// The seat is ending, at this record if that has been read. A rotation suits any later seat. So
    /// does an addition or an edit that has only just been asked for, when this one was over.
    pub(in crate::group) fn carry(&mut self, record: Option<u64>, cx: &mut Scope) {
        for intent in &mut self.pending {
            cx.touch(Part::Intent(intent.id));
            match intent.aim {
                IntentKind::Rotate => {
                    (intent.outlasts_seat, intent.begun) = (true, None);
                    intent.may_be_sent &= record.is_none();
                }
                IntentKind::Leave | IntentKind::Remove(_) | IntentKind::Policy(Edit::Whole(_)) => {}
                IntentKind::Add(_) | IntentKind::Policy(_) => {
                    intent.outlasts_seat = !intent.may_be_sent
                        && intent.aim.is_users()
                        && intent.asked.is_on_same_link(cx.device)
                        && record.is_none_or(|it| !intent.asked.precedes(it));
                }
            }
        }
    }

    /// Has the messages fail that wait for a removal which fails with the seat that is ending.
    pub(in crate::group) fn fail_removals_of_seat(&mut self) {
        let fails = |it: &&Pending| matches!(it.aim, IntentKind::Remove(_)) && !it.outlasts_seat;
        if let Some(id) = self.pending.iter().find(fails).map(|it| it.id) {
            self.note_failed_removal(id, Reason::NotAMember);
        }
    }

    /// This record gave the device a seat. An earlier leave was not about that one. An addition or an
    /// edit that has waited for it could undo a change from between the seats, which it cannot read.
    pub(in crate::group) fn note_seat(&mut self, record: u64, is_first: bool, cx: &mut Scope) {
        let is_older = |it: &&Pending| {
            it.precedes(record, cx)
                && match it.aim {
                    // Whoever leaves a direct conversation ends it, whichever seat is hers.
                    IntentKind::Leave => !cx.group.is_direct(),
                    IntentKind::Add(_) | IntentKind::Policy(_) => {
                        !is_first && !it.asked.is_on_same_link(cx.device)
                    }
                    IntentKind::Remove(_) | IntentKind::Rotate => false,
                }
        };
        let older = Vec::from_iter(self.pending.iter().filter(is_older).map(|it| it.id));
        self.end_if(
            |intent, _| {
                older.contains(&intent.id).then(|| match intent.aim {
                    // The relay had said that the device was out, so this seat came after the leave.
                    IntentKind::Leave if intent.early.is_confirmed() => Outcome::Moot,
                    IntentKind::Leave => Outcome::Refused(overtaken()),
                    _ => intent.cut_short(unseated()),
                })
            },
            cx,
        );
    }

    /// The relay says that the device has no seat to leave.
    pub(in crate::group) fn end_leaves(&mut self, cx: &mut Scope) {
        self.end_if(
            |intent, _| matches!(intent.aim, IntentKind::Leave).then_some(Outcome::Moot),
            cx,
        );
    }

    /// Every member is departing, so the removals that were asked for have come about.
    pub(in crate::group) fn note_disbanding(&mut self, epoch: u64, cx: &mut Scope) {
        let judge = |intent: &mut Pending, _: &[Pending]| {
            let is_asked = matches!(&intent.aim, IntentKind::Remove(it) if !it.is_empty());
            (is_asked && intent.begun.is_some()).then_some(Outcome::Done { epoch })
        };
        self.end_if(judge, cx);
    }

    /// The device lost its seat in `epoch`. If it is `blind`, it has not read the log up to there.
    pub(in crate::group) fn end_all(&mut self, epoch: u64, blind: bool, cx: &mut Scope) {
        let denial = unseated();
        let judge = |intent: &mut Pending, _: &[Pending]| match intent.aim {
            _ if std::mem::take(&mut intent.outlasts_seat) => None,
            IntentKind::Leave => Some(Outcome::Done { epoch }),
            _ if blind || intent.is_blind => Some(intent.cut_short(denial.clone())),
            _ => Some(Outcome::Refused(denial.clone())),
        };
        self.end_if(judge, cx);

        self.failed_removal = None;
    }

    /// The device will read no more, so it will not see the record that would end a leave.
    pub(in crate::group) fn give_up_leave(&mut self, outcome: Outcome, cx: &mut Scope) {
        self.end_if(|it, _| matches!(it.aim, IntentKind::Leave).then(|| outcome.clone()), cx);
    }
}

impl Pending {
    /// Whether it is a removal or a leave that has yet to begin, and that may have been sent.
    fn may_be_in_log(&self) -> bool {
        self.aim.takes_access() && self.may_be_sent && self.begun.is_none()
    }

    /// Whether a record that has just been read counts as later than the intent. None does while a
    /// removal waits to hear its position.
    fn precedes(&self, record: u64, cx: &Scope) -> bool {
        let is_waiting = self.aim.takes_access() && self.asked.is_live(cx.device);
        self.begun.is_some() || (self.asked.precedes(record) && !is_waiting)
    }
}

fn unseated() -> Denial {
    Reason::NotAMember.because("this device was out of the group by then")
}

/// Returns whether any was struck out.
fn strike_out(targets: &mut BTreeSet<DeviceId>, devices: &[DeviceId]) -> bool {
    devices.iter().filter(|device| targets.remove(device)).count() > 0
}
