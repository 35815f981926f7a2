//! Asking for a share in the next commit, and answering the relay's invitations.
//!
//! Outside a [lull](super::changes::lull), nothing is built until the relay invites it, so a storm costs each
//! device one proposal or one commit, and never a lost race.

use hawser_mls::{Error, Violation};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Addition, Ask, Need, Propose, SeatList, Turn};

use super::changes::agenda::Agenda;
use super::changes::lull::{Lull, is_small};
use super::changes::newcomers::{is_clock_in_the_way, keep_attested, keep_owed};
use super::changes::targets::sign_removal;
use super::draft::{Pass, external_commit};
use super::{Group, Membership};
use crate::base::event::RelayMisbehaviour;
use crate::base::intent::IntentId;
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;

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
    pub(super) has_offered: bool,
    /// Set once the relay has asked for a committer, with the epoch in which this device has offered.
    pub(super) summons: Option<Option<u64>>,
    /// Whether an operator's suspension has barred a rejoin in this epoch, since a leave was asked for.
    pub(super) must_leave_without_keys: bool,
    lull: Lull,
    pub(super) repeat: RetryTimer,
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
    pub(super) fn ask(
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
                slow: cx.device.has_slow_link,
                group: cx.group,
                need: need.into(),
                removals,
                unreadable,
                additions,
                query: None,
                held: self.held,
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
    pub(super) fn invitations(&mut self, epoch: u64) -> (bool, Option<Box<Turn>>) {
        self.awaits_verdicts = false;
        let collect = self.collect.take_if(|invited| *invited <= epoch);
        let turn = self.turn.take_if(|turn| turn.epoch <= epoch);
        (collect == Some(epoch), turn.filter(|turn| turn.epoch == epoch))
    }
}

impl Group {
    pub(crate) fn handle_collect(&mut self, epoch: u64) {
        self.turns.collect = Some(epoch);
    }

    /// Gives the relays the public tree that they have lost. If this device is at another epoch,
    /// they ask again.
    pub(crate) fn handle_tree_wanted(&mut self, epoch: u64, cx: &mut Scope) {
        // A GroupInfo is signed, and so would vouch for a tree that this device has not yet verified.
        if let (Membership::Member(member), None) = (&self.membership, &self.unverified_rejoin)
            && member.roster.epoch() == epoch
        {
            cx.device.output.request(member.creation(cx.group).into());
        }
    }

    pub(crate) fn handle_seated(&mut self, epoch: u64) {
        self.seating.handle_seated(epoch);
    }

    pub(crate) fn handle_turn(&mut self, mut turn: Turn) {
        self.drop_additions_unless_wanted(&mut turn);
        self.turns.turn = Some(Box::new(turn));
    }

    /// A device that is behind can take no turn, but its removals do not wait for that.
    pub(super) fn send_removals_early(&mut self, cx: &mut Scope) {
        let roster = match &self.membership {
            Membership::Member(member) if !member.metadata.creating => &member.roster,
            Membership::Watching { roster, .. } => roster,
            _ => return,
        };
        if self.feed.has_head() {
            let first_pending = self.outbox.first_in_order();
            self.intents.send_early(roster, first_pending, self.turns.summons.is_some(), cx);
        }
    }

    pub(crate) fn has_unconfirmed_removal(&self) -> bool {
        self.intents.has_unconfirmed_removal()
    }

    pub(crate) fn awaits_leave(&self) -> bool {
        self.intents.awaits_leave()
    }

    pub(crate) fn look_for_members(&mut self, people: Vec<String>) {
        self.intents.queries.look_for(people);
    }

    pub(crate) fn handle_seat_list(&mut self, list: &SeatList, cx: &mut Scope) {
        self.intents.note_listed_seats(list, cx);
        if let Some(roster) = self.roster().cloned() {
            self.intents.handle_seat_list(list, &roster, self.feed.cursor, cx);
        }
    }

    /// Answers an invitation, and asks for whatever is still wanted.
    pub(super) fn take_turns(&mut self, cx: &mut Scope) {
        let Membership::Member(member) = &self.membership else { return self.rejoin(cx) };
        let epoch = member.roster.epoch();
        let (collect, mut turn) = self.turns.invitations(epoch);
        let due = member.rotate_ms.is_some_and(|time_ms| time_ms <= cx.device.now_ms);
        let due = due || (member.metadata.copied && self.outbox.first().is_some());
        // Nobody has committed a departure from before this connection, and the relay may not look
        // for somebody again before it ends. A device with intents stays, and may do both in one
        // commit.
        let connected_ms = cx.device.now_ms.saturating_sub(cx.device.hello_ms);
        let is_stale = self.intents.pending.is_empty()
            && self.read_ms.saturating_add(connected_ms) < cx.device.log_ms();
        let has_departure = !(self.departing.is_empty() && self.intents.striking.is_empty());
        let (is_stale, tries) = (is_stale && has_departure, self.turns.repeat.tries());
        self.turns.has_offered |= is_stale && (tries >= OFFERS || self.turns.repeat.is_barred());
        let pending_commits = is_stale && !self.turns.has_offered;
        let is_held = (self.outbox.first().is_some() && has_departure)
            || self.intents.await_departure(&member.roster, &self.departing, cx);
        let awaits_departure = is_held || pending_commits;
        // A commit of its own shows whether the relay counts those departures. A bare offer comes
        // first, as the relay takes that even from a person who is suspended, and on full disks.
        let due = due || (self.doubts_departure && (is_held || (pending_commits && tries > 0)));
        let due = due && !self.departing.contains(&cx.device.id);
        let additions = self.claims.additions(&self.intents, &member.roster, &member.keys, cx);
        let mut agenda = Agenda::new(cx.device.id, &self.intents, &self.claims, due);
        let is_own = |it: &DeviceId| {
            member.roster.peer(*it).is_some_and(|it| it.account == cx.device.identity.account())
        };
        agenda.remove.extend(member.revoked.devices().filter(is_own));
        let (policy, me) = (member.roster.policy().sparing_admins(), cx.device.identity.account());
        let impostors = member.unlisted.impostors().filter(|it| policy.may_remove(me, it.account));
        agenda.remove.extend(impostors.map(|it| it.device));
        // A Post would make the same offer, but none is made while a device that is going could read it.
        let volunteers = (self.outbox.first().is_some() && !member.revoked.is_empty())
            || (awaits_departure && !self.departing.contains(&cx.device.id));
        let is_summoned = self.turns.summons.is_some() && !self.departing.contains(&cx.device.id);
        let need = match agenda.need() {
            Need::Nothing if volunteers => Need::Departure,
            Need::Nothing if is_summoned => Need::Summoned,
            need => need,
        };
        if let Some(offered) = turn.take() {
            let (mut attested, is_whole) = keep_attested(&offered, cx);
            // To answer without that device would let the queued messages pass it by.
            let is_whole =
                is_whole && !(self.outbox.first().is_some() && is_clock_in_the_way(&attested, cx));
            keep_owed(&mut attested, &member.roster, self.ousted.as_ref(), cx);
            // No removal waits for a verdict.
            let is_urgent = !(offered.remove.is_empty()
                && agenda.remove.is_empty()
                && agenda.strike.is_empty());
            match is_whole || is_urgent {
                true => turn = Some(attested),
                false => (self.turns.turn, self.turns.awaits_verdicts) = (Some(offered), true),
            }
        }
        let may_go_first = self.turns.may_go_first(epoch, cx.device.now_ms);
        if let Some(turn) = turn {
            // A lost phone's replacement is seated by the commit after its removal.
            if let Some(offered_in) =
                self.turns.summons.as_mut().filter(|_| !turn.remove.is_empty())
            {
                *offered_in = Some(epoch + 1);
            }
            let empty = Agenda::default();
            let own = if turn.removals_only { &empty } else { &agenda };
            let answer = match turn.reseat.is_empty() {
                _ if !self.is_warranted(&turn.remove, &turn.warrants, cx.device.log_ms(), cx) => {
                    // An expiry may only seem early, if the device slept before it read the Ready.
                    let is_early = self.is_warranted(&turn.remove, &turn.warrants, u64::MAX, cx);
                    Err(if is_early { Pass::Idle } else { Pass::Unwarranted })
                }
                true => {
                    let welcome = self.mark_request(self.mark_checked());
                    let welcome = self.escrow.add_to_welcome(welcome, &member.keys);
                    let gifts = (&welcome, &self.name);
                    member.commit(gifts, own, &turn, &mut self.pending_commits, cx)
                }
                false if self.evidence.and_then(|it| it.epoch(cx)).is_none() => Err(Pass::Idle),
                false => member.reseat(&self.name, &turn, &mut self.pending_commits, cx),
            };
            match answer {
                // The commit says all that an Ask would, but for a leave.
                Ok(()) if agenda.remove.contains(&cx.device.id) => {}
                Ok(()) => self.turns.asked = Some((need, agenda.removals.clone())),
                Err(Pass::Idle) => pass(cx),
                Err(Pass::Unwarranted) => {
                    cx.alarm(self.feed.cursor, RelayMisbehaviour::UnwarrantedRemoval);
                    pass(cx);
                }
                Err(Pass::Unfit(devices)) => {
                    self.turns.turn = Some(turn);
                    return self.answer_without(devices, cx);
                }
                Err(Pass::Failed(denial)) => {
                    let carried = own.intents.clone();
                    pass(cx);
                    self.strike(&carried, &denial, cx);
                    return self.advance(cx);
                }
            }
        } else if collect && agenda.need() == Need::Proposal {
            if let Err(devices) = member.propose(&agenda, &mut self.pending_commits, cx) {
                self.turns.collect = Some(epoch);
                return self.answer_without(devices, cx);
            }
        } else if collect {
            // This leaves the queue, so whatever needs a turn of its own is asked for again.
            cx.device
                .output
                .request(Propose { group: cx.group, epoch, proposals: Vec::new() }.into());
            self.turns.rewind();
        } else if may_go_first
            && !(has_departure || cx.device.has_slow_link || self.seating.is_under_way())
            && (!agenda.intents.is_empty() || self.outbox.first().is_some())
            && self.pending_commits.is_empty()
            && is_small(&agenda, &member.roster, cx)
        {
            let welcome = self.mark_request(self.mark_checked());
            let welcome = self.escrow.add_to_welcome(welcome, &member.keys);
            let turn = Turn { group: cx.group, epoch, ..Turn::default() };
            // Whatever is wrong with it shows again in its Turn.
            _ = member.commit(
                (&welcome, &self.name),
                &agenda,
                &turn,
                &mut self.pending_commits,
                cx,
            );
        }
        self.turns.held = if has_departure { self.outbox.pending_messages.len() as u32 } else { 0 };
        self.turns.ask(need, &agenda, additions, epoch, cx);
    }

    /// Declines every invitation, as a device that is in doubt or may not rejoin must. It can leave.
    /// One in doubt first has others removed, as a Removal is signed over no tree.
    pub(super) fn stand_aside(&mut self, cx: &mut Scope) {
        let Some(roster) = self.roster().cloned() else { return };
        let (epoch, me, mut agenda) = (roster.epoch(), cx.device.id, Agenda::default());
        let (collect, turn) = self.turns.invitations(epoch);
        if collect || turn.is_some() {
            pass(cx);
        }
        if self.unverified_rejoin.is_some() {
            agenda.take_on_removals(me, &self.intents, &self.claims);
        }
        if agenda.removals.is_empty() {
            self.intents.begin_leaves(&roster, cx);
            let remove = self.intents.has_leave().then_some(me).into_iter().collect();
            agenda = Agenda { remove, ..Agenda::default() };
        }
        self.turns.ask(Need::Nothing, &agenda, Vec::new(), epoch, cx);
    }

    /// Gives up adding these devices, and answers the same invitation again.
    fn answer_without(&mut self, devices: Vec<(DeviceId, Error)>, cx: &mut Scope) {
        use Violation::{CredentialRefused, KeyPackageSignature, LeafSignature, Lifetime};
        for (device, error) in devices {
            if matches!(
                error,
                Error::Invalid(CredentialRefused | KeyPackageSignature | LeafSignature)
            ) {
                cx.alarm(self.feed.cursor, RelayMisbehaviour::WrongKeyPackage { device });
            }
            // The time may have been set since the claim. Claiming once more puts that right.
            if matches!(error, Error::Invalid(Lifetime)) && self.claims.excuse(device) {
                self.claims.spend(&[device]);
            } else {
                self.give_up(device, error.into(), cx);
            }
        }
        self.advance(cx);
    }

    fn rejoin(&mut self, cx: &mut Scope) {
        if self.turns.must_leave_without_keys && self.intents.has_leave() {
            // What is queued before the leave cannot be sent, and fails when the seat ends.
            return self.stand_aside(cx);
        }
        let Membership::Watching { roster, blind, .. } = &mut self.membership else { return };
        if let (_, Some(turn)) = self.turns.invitations(roster.epoch()) {
            match external_commit(roster, &self.name, &turn, &mut self.pending_commits, cx) {
                Ok(()) if std::mem::take(blind) => {
                    self.outbox.taken_unseen(
                        turn.sequence.saturating_sub(1),
                        cx.device.log_ms(),
                        cx,
                    );
                }
                Ok(()) => {}
                // It was given a member's turn, and giving that back leaves the queue.
                Err(_) if turn.group_info.is_empty() => {
                    pass(cx);
                    self.turns.rewind();
                }
                Err(_) => pass(cx),
            }
        }
        let mut agenda =
            Agenda { unreadable: self.evidence.and_then(|it| it.epoch(cx)), ..Agenda::default() };
        if self.skipped.is_none() {
            agenda.take_on_removals(cx.device.id, &self.intents, &self.claims);
        }
        self.turns.ask(Need::Rejoin, &agenda, Vec::new(), roster.epoch(), cx);
    }
}

/// Gives back a turn. Whatever the device still needs, it asks for again after a while.
pub(super) fn pass(cx: &mut Scope) {
    cx.device.output.request(Ask { group: cx.group, ..Ask::default() }.into());
}
