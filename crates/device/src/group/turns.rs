//! Asking for a share in the next commit, and answering the relay's invitations.
//!
//! Outside a [lull](super::changes::lull), nothing is built until the relay invites it. So a storm costs
//! each device one proposal or one commit, and never a lost race.

use hawser_mls::{Error, Extensions};
use hawser_protocol::wire::{Addition, Ask, Need, Propose, Turn, Warrants};
use hawser_protocol::{Denial, DeviceId};

use super::changes::agenda::Agenda;
use super::changes::claims::Claims;
use super::changes::intents::Intents;
use super::changes::lull::{Lull, is_worth_trying};
use super::changes::name::Name;
use super::changes::newcomers::{is_clock_in_the_way, keep_attested, keep_owed};
use super::changes::pending_commits::PendingCommits;
use super::changes::pending_removals::PendingRemovals;
use super::changes::targets::sign_removal;
use super::checks::ousted::Ousted;
use super::checks::senders::Senders;
use super::checks::seniority::Seniority;
use super::draft::{Pass, external_commit};
use super::membership::member::Member;
use crate::base::event::RelayMisbehaviour;
use crate::base::intent::IntentId;
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::trust::roster::Roster;

/// How often a device with nothing to send asks to commit a departure. Commands wait meanwhile.
const OFFERS: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct Turns {
    /// What the relay has been asked for in this epoch: a need, and the removals of these intents.
    asked: Option<(Need, Vec<IntentId>)>,
    /// How many messages wait for a departure, which each Ask says.
    held: u32,
    /// Invitations, held until their epoch begins.
    collect: Option<u64>,
    turn: Option<Box<Turn>>,
    /// Whether that turn is for this epoch, and waits for the nodes to attest whom it adds.
    awaits_verdicts: bool,
    /// Whether such offers have come to nothing on this connection.
    has_offered: bool,
    /// Set once the relay has asked for a committer, with the epoch in which this device has offered.
    summons: Option<Option<u64>>,
    /// Whether an operator's suspension has barred a rejoin in this epoch, since a leave was asked for.
    must_leave_without_keys: bool,
    lull: Lull,
    /// What the commit that has just gone ahead of the next Ask would begin, or 0.
    offered_epoch: u64,
    /// Whether the user has begun a message, for which the members or the key are not yet ready.
    pub(super) expects_message: bool,
    pub(super) repeat: RetryTimer,
}

/// What a member's answer to an invitation depends on.
pub(super) struct TurnFacts<'a> {
    pub(super) member: &'a Member,
    pub(super) intents: &'a Intents,
    pub(super) removals: &'a PendingRemovals,
    pub(super) senders: &'a Senders,
    pub(super) ousted: Option<&'a Ousted>,
    pub(super) name: &'a Name,
    /// Makes the extensions of a commit's Welcome.
    pub(super) welcome: &'a dyn Fn() -> Extensions,
    /// Whether the device has evidence of its own that a reseat is needed.
    pub(super) may_reseat: bool,
    /// How many messages are in the outbox.
    pub(super) queued: usize,
    /// The next record to read, and the time of the last that was.
    pub(super) cursor: u64,
    pub(super) read_ms: u64,
}

/// Why an invitation could not be answered. The group gives up what was in the way, and tries again.
pub(super) enum Setback {
    /// These devices' key packages cannot be used. The invitation is kept.
    Unfit(Vec<(DeviceId, Error)>),
    /// No commit can carry these intents. The turn has been given back.
    Failed(Vec<IntentId>, Denial),
}

impl Turns {
    pub(super) fn is_asking(&self) -> bool {
        self.asked.is_some() || self.awaits_verdicts
    }

    /// A summons gets one offer, which ends with its epoch or goes unanswered.
    pub(super) fn review_summons(&mut self, epoch: u64) {
        let is_in_vain =
            (self.repeat.tries() > 0 || self.repeat.is_barred()) && !self.awaits_verdicts;
        self.summons.take_if(|offered_in| *offered_in.get_or_insert(epoch) < epoch || is_in_vain);
    }

    pub(super) fn rewind(&mut self) {
        self.asked = None;
    }

    pub(super) fn next_epoch(&mut self) {
        self.rewind();
        (self.must_leave_without_keys, self.held) = (false, 0);
        self.repeat.reset();
    }

    /// Asks, unless the relay has been asked for just this.
    fn ask(
        &mut self,
        need: Need,
        agenda: &Agenda,
        additions: Vec<Addition>,
        epoch: u64,
        cx: &mut Scope,
    ) {
        let idle = need == Need::Nothing && agenda.remove.is_empty() && agenda.strike.is_empty();
        let asked = self.asked.as_ref().is_some_and(|it| (it.0, &it.1) == (need, &agenda.removals));
        if !(idle || asked) || !additions.is_empty() {
            let (removals, unreadable) = (
                Vec::from_iter(sign_removal(&agenda.remove, &agenda.strike, epoch, cx)),
                agenda.unreadable.unwrap_or(0),
            );
            let ask = Ask {
                slow: cx.device.link.has_slow_link,
                group: cx.group,
                need: need.into(),
                removals,
                unreadable,
                additions,
                query: None,
                held: self.held,
                offered_epoch: std::mem::take(&mut self.offered_epoch),
            };
            cx.device.output.request(ask.into());
            self.asked = Some((need, agenda.removals.clone()));
        }
        if idle { self.next_epoch() } else { cx.device.arm(&mut self.repeat) }
    }

    /// Whether the group seems quiet, and this device has yet to ask for anything in this epoch.
    fn may_go_first(&mut self, epoch: u64, now_ms: u64) -> bool {
        self.lull.review(epoch, now_ms)
            && !self.is_asking()
            && self.repeat.tries() == 0
            && !self.repeat.is_barred()
    }

    /// Takes the invitations for this epoch, and drops those for earlier ones.
    fn invitations(&mut self, epoch: u64) -> (bool, Option<Box<Turn>>) {
        self.awaits_verdicts = false;
        let collect = self.collect.take_if(|invited| *invited <= epoch);
        let turn = self.turn.take_if(|turn| turn.epoch <= epoch);
        (collect == Some(epoch), turn.filter(|turn| turn.epoch == epoch))
    }

    pub(super) fn handle_collect(&mut self, epoch: u64) {
        self.collect = Some(epoch);
    }

    pub(super) fn handle_turn(&mut self, turn: Turn) {
        self.turn = Some(Box::new(turn));
    }

    /// The relay has asked for a committer.
    pub(super) fn summon(&mut self) {
        self.summons.get_or_insert_default();
    }

    pub(super) fn is_summoned(&self) -> bool {
        self.summons.is_some()
    }

    pub(super) fn reconnect(&mut self) {
        self.has_offered = false;
    }

    /// An operator's suspension has refused a request.
    pub(super) fn note_suspension(&mut self, intents: &Intents) {
        self.must_leave_without_keys |= intents.has_leave();
    }

    pub(super) fn must_leave_without_keys(&self, intents: &Intents) -> bool {
        self.must_leave_without_keys && intents.has_leave()
    }

    /// Answers an invitation, and asks for whatever is still wanted.
    pub(super) fn take(
        &mut self,
        facts: &TurnFacts,
        claims: &mut Claims,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) -> Result<(), Setback> {
        let TurnFacts { member, intents, removals, name, .. } = *facts;
        let (has_messages, is_departing) = (facts.queued > 0, removals.is_departing(cx.device.id));
        let epoch = member.roster.epoch();
        let (collect, mut turn) = self.invitations(epoch);
        let due = member.rotate_ms.is_some_and(|time_ms| time_ms <= cx.device.now_ms);
        let due = due || (member.metadata.copied && (has_messages || self.expects_message));
        // Nobody has committed a departure from before this connection, and the relay may not look
        // for somebody again before it ends. A device with intents stays, and may do both in one
        // commit.
        let connected_ms = cx.device.now_ms.saturating_sub(cx.device.link.hello_ms);
        let is_stale =
            intents.is_empty() && facts.read_ms.saturating_add(connected_ms) < cx.device.log_ms();
        let has_departure = !removals.is_empty();
        let (is_stale, tries) = (is_stale && has_departure, self.repeat.tries());
        self.has_offered |= is_stale && (tries >= OFFERS || self.repeat.is_barred());
        let offers = is_stale && !self.has_offered;
        let is_held = (has_messages && has_departure)
            || intents.await_departure(&member.roster, removals, cx);
        let awaits_departure = is_held || offers;
        // A commit of its own shows whether the relay counts those departures. A bare offer comes
        // first, as the relay takes that even from a person who is suspended, and on full disks.
        let due = due || (removals.is_doubted() && (is_held || (offers && tries > 0)));
        let due = due && !is_departing;
        let additions = claims.additions(intents, &member.roster, &member.keys, cx);
        let mut agenda = Agenda::new(cx.device.id, intents, claims, due);
        let is_own = |it: &DeviceId| {
            member.roster.peer(*it).is_some_and(|it| it.account == cx.device.identity.account())
        };
        // A device that is departing gets no turn, so it can add nothing to what the log has.
        let is_wanted = |it: &DeviceId| !(is_departing && removals.is_departing(*it));
        agenda.remove.extend(member.revoked.devices().filter(is_own).filter(is_wanted));
        let (policy, me) = (member.roster.policy().sparing_admins(), cx.device.identity.account());
        let impostors = member.unlisted.impostors().filter(|it| policy.may_remove(me, it.account));
        agenda.remove.extend(impostors.map(|it| it.device).filter(is_wanted));
        // The relay may refuse newcomers to a group that is nearly full, and no removal may fail with them.
        let removes = !(agenda.remove.is_empty() && agenda.strike.is_empty())
            || turn.as_ref().is_some_and(|it| it.warrants != Warrants::default());
        let newcomers = agenda.newcomers();
        if removes && newcomers > 0 && !member.roster.roll().has_spare_seats(newcomers) {
            agenda.put_off_newcomers();
        }
        // A Post would make the same offer, but none is made while a device that is going could read it.
        let volunteers =
            (has_messages && !member.revoked.is_empty()) || (awaits_departure && !is_departing);
        let is_summoned = self.summons.is_some() && !is_departing;
        let need = match agenda.need() {
            Need::Nothing if volunteers => Need::Departure,
            Need::Nothing if is_summoned => Need::Summoned,
            need => need,
        };
        if let Some(offered) = turn.take() {
            let (mut attested, is_whole) = keep_attested(&offered, cx);
            // To answer without that device would let the queued messages pass it by.
            let is_whole = is_whole && !(has_messages && is_clock_in_the_way(&attested, cx));
            keep_owed(&mut attested, &member.roster, facts.ousted, cx);
            // No removal waits for a verdict.
            let is_urgent = !(offered.remove.is_empty()
                && agenda.remove.is_empty()
                && agenda.strike.is_empty());
            match is_whole || is_urgent {
                true => turn = Some(attested),
                false => (self.turn, self.awaits_verdicts) = (Some(offered), true),
            }
        }
        let may_go_first = self.may_go_first(epoch, cx.device.now_ms)
            && !has_departure
            && pending_commits.is_empty()
            && agenda.intents.len() == intents.begun().count();
        let mut offered = 0;
        if let Some(turn) = turn {
            // A lost phone's replacement is seated by the commit after its removal.
            if let Some(offered_in) = self.summons.as_mut().filter(|_| !turn.remove.is_empty()) {
                *offered_in = Some(epoch + 1);
            }
            let seniority = Seniority::new(&member.roster, facts.senders);
            let empty = Agenda::default();
            let own = if turn.removals_only { &empty } else { &agenda };
            let answer = match turn.reseat.is_empty() {
                _ if !seniority.is_warranted(
                    &turn.remove,
                    &turn.warrants,
                    cx.device.log_ms(),
                    cx,
                ) =>
                {
                    // An expiry may only seem early, if the device slept before it read the Ready.
                    let is_early =
                        seniority.is_warranted(&turn.remove, &turn.warrants, u64::MAX, cx);
                    Err(if is_early { Pass::Idle } else { Pass::Unwarranted })
                }
                true => member.commit((&(facts.welcome)(), name), own, &turn, pending_commits, cx),
                false if !facts.may_reseat => Err(Pass::Idle),
                false => member.reseat(name, &turn, pending_commits, cx),
            };
            offered = if answer.is_ok() && turn.reseat.is_empty() { own.newcomers() } else { 0 };
            match answer {
                // The commit says all that an Ask would, but for a leave.
                Ok(()) if agenda.remove.contains(&cx.device.id) => {}
                Ok(()) => self.asked = Some((need, agenda.removals.clone())),
                Err(Pass::Idle) => pass(cx),
                Err(Pass::Unwarranted) => {
                    cx.alarm(facts.cursor, RelayMisbehaviour::UnwarrantedRemoval);
                    pass(cx);
                }
                Err(Pass::Unfit(devices)) => {
                    self.turn = Some(turn);
                    return Err(Setback::Unfit(devices));
                }
                Err(Pass::Failed(denial)) => {
                    pass(cx);
                    return Err(Setback::Failed(own.intents.clone(), denial));
                }
            }
        } else if collect && agenda.need() == Need::Proposal {
            if let Err(devices) = member.propose(&agenda, pending_commits, cx) {
                self.collect = Some(epoch);
                return Err(Setback::Unfit(devices));
            }
            offered = agenda.newcomers();
        } else if collect {
            // This leaves the queue, so whatever needs a turn of its own is asked for again.
            cx.device
                .output
                .request(Propose { group: cx.group, epoch, proposals: Vec::new() }.into());
            self.rewind();
        } else if may_go_first && is_worth_trying(&agenda, has_messages, &member.roster, cx) {
            let turn = Turn { group: cx.group, epoch, ..Turn::default() };
            // Whatever is wrong with it shows again in its Turn.
            let sent =
                member.commit((&(facts.welcome)(), name), &agenda, &turn, pending_commits, cx);
            self.offered_epoch = sent.map_or(0, |()| epoch + 1);
        }
        self.held = if has_departure { facts.queued as u32 } else { 0 };
        self.ask(need, &agenda, additions, epoch, cx);
        claims.batch_size.note_offer(offered, cx.device.now_ms);
        Ok(())
    }

    /// Declines every invitation, as a device that is in doubt or may not rejoin must. It can leave.
    /// One in doubt first has others removed, as a Removal is signed over no tree.
    pub(super) fn stand_aside(
        &mut self,
        is_in_doubt: bool,
        intents: &mut Intents,
        claims: &Claims,
        roster: &Roster,
        cx: &mut Scope,
    ) {
        let (collect, turn) = self.invitations(roster.epoch());
        if collect || turn.is_some() {
            pass(cx);
        }
        let mut agenda = Agenda::default();
        if is_in_doubt {
            agenda.take_on_removals(cx.device.id, intents, claims);
        }
        if agenda.removals.is_empty() {
            intents.begin_leaves(roster, cx);
            let remove = intents.has_leave().then_some(cx.device.id).into_iter().collect();
            agenda = Agenda { remove, ..Agenda::default() };
        }
        self.ask(Need::Nothing, &agenda, Vec::new(), roster.epoch(), cx);
    }

    /// Answers a Turn with an external commit. If it has, returns the number of the device's next message.
    pub(super) fn answer_rejoin(
        &mut self,
        roster: &Roster,
        name: &Name,
        pending_commits: &mut PendingCommits,
        cx: &mut Scope,
    ) -> Option<u64> {
        let turn = self.invitations(roster.epoch()).1?;
        if external_commit(roster, name, &turn, pending_commits, cx).is_ok() {
            return Some(turn.sequence);
        }
        pass(cx);
        // It was given a member's turn, and giving that back leaves the queue.
        if turn.group_info.is_empty() {
            self.rewind();
        }
        None
    }

    pub(super) fn ask_to_rejoin(&mut self, agenda: &Agenda, epoch: u64, cx: &mut Scope) {
        self.ask(Need::Rejoin, agenda, Vec::new(), epoch, cx);
    }
}

/// Gives back a turn. Whatever the device still needs, it asks for again after a while.
fn pass(cx: &mut Scope) {
    cx.device.output.request(Ask { group: cx.group, ..Ask::default() }.into());
}
