//! Hearing what devices last knew of a frozen group, and letting one admin's restart it.
//!
//! Whatever changes anything is logged, and the leader then answers from the state.

use hawser_protocol::restart::Fact;
use hawser_protocol::wire::frozen::{Awaiting, State as Answer};
use hawser_protocol::wire::{Frozen, LastKnown, Message, Reason, RestartPermit, Subject};
use hawser_protocol::{About, Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::entry::Action;
use crate::origin::Origin;
use crate::output::Output;
use crate::state::frozen::{FACTS, FrozenGroup, NAMED};

/// How many of the devices that a restart waits for are named to its asker, and prompted.
const SHOWN: usize = 16;

impl Sequencer {
    pub(super) fn take_last_known(
        &mut self,
        origin: Origin,
        mut known: LastKnown,
    ) -> Result<(), Denial> {
        let (device, shard) = (origin.device, self.state.layout.group_shard(known.group));
        let is_large = known.roll.as_ref().is_some_and(|it| {
            it.facts.len() > FACTS || it.admins.len() + it.removers.len() > 16 * NAMED
        });
        if is_large || known.going.len() > NAMED {
            return Err(Reason::TooLarge.because("no group has so many members"));
        }
        self.check_not_restoring()?;
        self.state.vouched(device)?;
        if !self.state.is_restored() {
            let why = "a group can be restarted only after `hawser admin restore`; make a new one";
            return Err(Reason::Invalid.because(why));
        }
        if known.group.is_direct() {
            // This is the same whatever the two have done since, so it tells an outsider nothing.
            let successor = known.group.with_generation(self.state.first_generation(known.group));
            let permit = RestartPermit { successor, ..RestartPermit::default() };
            self.notify(origin, frozen(known.group, Answer::Permit(permit)));
            return Ok(());
        }
        let has_facts = known.roll.as_ref().is_some_and(|it| !it.facts.is_empty());
        let (wants_roll, is_news) = match self.state.frozen_group(known.group) {
            Some(group) if self.successor_of(group).is_some() => (false, false),
            Some(group) => {
                let asks = known.successor.is_some() && group.may_ask(device);
                let has_going = !group.news_in(device, &known.going).is_empty();
                (group.wants_roll(device, known.epoch), asks || has_going)
            }
            None if self.state.restoration(shard).has_room() => {
                (has_facts || known.roll.is_none(), false)
            }
            None => return Err(Reason::TooLarge.because("the backup does not have this group")),
        };
        if wants_roll && known.roll.is_none() {
            self.notify(origin, frozen(known.group, Answer::AskAgain(true)));
        } else if wants_roll || is_news {
            known.roll.take_if(|_| !wants_roll);
            self.propose(shard, Action::LastKnown(origin, known.encode_to_vec().into()));
        } else {
            self.answer_last_known(origin, &known);
        }
        Ok(())
    }

    /// A device's report, or the permit that it asked for, has been applied.
    pub(super) fn last_known_applied(&mut self, origin: Origin, known: &LastKnown) {
        if let Some(group) = self.state.frozen_group(known.group) {
            let prompted = match group.asker {
                _ if group.successor.is_some() => Vec::new(),
                Some(asker) if asker == origin.device => self.awaited(group, known.epoch),
                asker => Vec::from_iter(asker),
            };
            for to in prompted {
                let notice = Box::new(frozen(known.group, Answer::AskAgain(false)).into());
                self.out.push_back(Output::Push { to, notice });
            }
        }
        if self.leadership(self.state.layout.group_shard(known.group)).is_ok() {
            self.answer_last_known(origin, known);
        }
    }

    fn answer_last_known(&mut self, to: Origin, known: &LastKnown) {
        match self.judge_restart(to, known) {
            Ok(Some(answer)) => self.notify(to, frozen(known.group, answer)),
            Ok(None) => {}
            Err(denial) => {
                let about = About { subject: Subject::LastKnown, group: known.group, number: 0 };
                self.refuse(to, about, denial);
            }
        }
    }

    /// `None` if a permit has been proposed, after which this is asked again.
    fn judge_restart(&mut self, to: Origin, known: &LastKnown) -> Result<Option<Answer>, Denial> {
        let (device, awaiting) = (to.device, |it| Ok(Some(Answer::Awaiting(it))));
        let group = self.state.frozen_group(known.group);
        if let Some(successor) = group.and_then(|it| self.successor_of(it)) {
            return Ok(Some(Answer::Successor(successor)));
        }
        let (Some(group), Some(wanted)) = (group, known.successor) else {
            return awaiting(Awaiting::default());
        };
        let owner = self.owner(device)?;
        // By its own epoch, a device could put itself beyond any other's word.
        let is_admin = |since| {
            let stands = |fact| group.stands(fact, since);
            stands(Fact::Seat(device)) && (stands(Fact::Admin(owner)) || stands(Fact::NoAdmins))
        };
        let awaited = match group.successor {
            Some((founder, successor)) if founder == device => {
                let (facts, going) = (group.standing(known.epoch), group.going.clone());
                let going = going.into_iter().collect();
                return Ok(Some(Answer::Permit(RestartPermit { successor, facts, going })));
            }
            _ if !group.admin_since(device).is_some_and(is_admin) => {
                let why = "by the backup, or by another member, this device is no longer an admin's, \
                    or the admin who made it one has yet to connect";
                return Err(Reason::Forbidden.because(why));
            }
            Some((founder, _)) if self.state.active(founder).is_ok() => vec![founder],
            _ => self.awaited(group, known.epoch),
        };
        if !awaited.is_empty() || group.lacks_latest_roll() {
            let handle = |it: &DeviceId| {
                let owner = self.state.person(*it).unwrap_or_default();
                self.state.directory(owner).handle(owner).unwrap_or_default()
            };
            let handles = awaited.iter().map(handle).collect();
            return awaiting(Awaiting { handles, devices: awaited });
        }
        // A node that has yet to apply another shard's restore would take its devices for lost.
        self.check_not_restoring()?;
        let (replaces, shard) =
            (group.successor.map(|it| it.1), self.state.layout.group_shard(known.group));
        let (group, epoch) = (known.group, known.epoch);
        self.propose(
            shard,
            Action::PermitRestart { to, group, epoch, replaces, successor: wanted },
        );
        Ok(None)
    }

    /// The first few. A device that has ended, or enrolled after the backup, can never answer.
    fn awaited(&self, group: &FrozenGroup, epoch: u64) -> Vec<DeviceId> {
        group.awaited(epoch).filter(|it| self.state.active(*it).is_ok()).take(SHOWN).collect()
    }

    fn successor_of(&self, group: &FrozenGroup) -> Option<GroupId> {
        group.successor.map(|it| it.1).filter(|it| self.has_made(*it))
    }

    pub(super) fn has_made(&self, id: GroupId) -> bool {
        self.state.group(id).is_some() || self.state.frozen_group(id).is_some()
    }
}

fn frozen(group: GroupId, answer: Answer) -> Frozen {
    Frozen { group, state: Some(answer) }
}
