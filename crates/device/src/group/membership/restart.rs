//! A device's exchange with the relays about a group that they have lost.

use std::collections::BTreeSet;

use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{LastKnown, Message, Reason, Refusal};
use hawser_protocol::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::error::CommandError;
use crate::base::event::GroupEvent;
use crate::base::restart::{RestartPlan, RestartState};
use crate::base::retry_timer::RetryTimer;
use crate::context::Scope;
use crate::store::Part;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restart {
    /// The id under which the user wants it restarted.
    pub(in crate::group) wanted: Option<GroupId>,
    /// The new group, once the device is in it, and whom it left out in making that.
    pub(in crate::group) done: Option<(GroupId, Vec<String>)>,
    /// What the relays last said.
    #[serde(skip)]
    pub(in crate::group) answer: Option<RestartState>,
    /// What it would do without the witnesses that they lack, and what the user has confirmed.
    #[serde(skip)]
    pub(in crate::group) plan: Option<RestartPlan>,
    #[serde(skip)]
    pub(crate) confirmed: Option<RestartPlan>,
    /// The latest group of the conversation by their word, and whether the device has entered one that claims to be that.
    #[serde(skip)]
    pub(crate) named: Option<Named>,
    #[serde(skip)]
    pub(crate) has_claimant: bool,
    /// Whether the lost log may have had the leave that the device has just made without it.
    #[serde(skip)]
    pub(in crate::group) may_have_left: bool,
    /// The report that they have yet to answer.
    #[serde(skip)]
    pub(in crate::group) report: Option<Report>,
    /// Those whom its last report had as going.
    #[serde(skip)]
    pub(in crate::group) told: BTreeSet<u64>,
    /// Once it is done: the epoch and the roll of the last group of the conversation, for relays that have lost that.
    #[serde(skip)]
    pub(in crate::group) later_roll: Option<LastRoll>,
    #[serde(skip)]
    pub(in crate::group) repeat: RetryTimer,
}

#[derive(Clone, Copy)]
pub(crate) struct Named {
    pub(crate) id: GroupId,
    /// The group whose id that one's must bind: this one, unless the device has missed a restart.
    pub(crate) predecessor: GroupId,
    pub(crate) is_by_heir: bool,
}

/// The roll of the last epoch that an admin's device read before its seat ended. It may be all that shows a
/// removal or a promotion, if the relays lose the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LastRoll {
    pub(in crate::group) epoch: u64,
    /// An encoded `Roll`.
    pub(in crate::group) roll: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(in crate::group) struct Report {
    pub(in crate::group) has_roll: bool,
    pub(in crate::group) is_sent: bool,
}

impl Restart {
    pub(in crate::group) fn ask(&mut self, has_roll: bool) {
        self.repeat.reset();
        let has_word = self.done.is_none() || self.later_roll.is_some();
        self.report = has_word.then_some(Report { has_roll, is_sent: false });
    }

    /// Has the device report a group that it has continued by this roll of a later one. `epochs` is how many
    /// this one had.
    pub(crate) fn ask_by(&mut self, later: LastRoll, epochs: u64, has_roll: bool) {
        self.later_roll = Some(LastRoll { epoch: later.epoch.saturating_add(epochs), ..later });
        self.ask(has_roll);
    }

    /// Asking for the id that was used has the relays link the two again. That seats nobody, so it waits
    /// for no witness.
    pub(in crate::group) fn report_of_continued(
        &self,
        group: GroupId,
        has_roll: bool,
    ) -> Option<LastKnown> {
        let (successor, later) = (Some(self.done.as_ref()?.0), self.later_roll.as_ref()?);
        let roll = Roll::decode(&later.roll[..]).ok().filter(|_| has_roll).map(Box::new);
        let (epoch, going) = (later.epoch, Vec::new());
        Some(LastKnown {
            group,
            epoch,
            roll,
            going,
            successor,
            asks_first: true,
            is_confirmed: true,
        })
    }

    pub(in crate::group) fn note_answer(&mut self, answer: Option<RestartState>) {
        (self.answer, self.report, self.plan) = (answer, None, None);
        self.repeat.reset();
    }

    pub(crate) fn handle_awaiting(
        &mut self,
        devices: Vec<(String, DeviceId)>,
        plan: Option<RestartPlan>,
        cx: &mut Scope,
    ) {
        let answer = self.wanted.map(|_| RestartState::Awaiting(devices));
        if plan != self.plan && answer == self.answer {
            cx.event(GroupEvent::RestartChanged(None));
        }
        self.announce(answer, cx);
        self.plan = plan;
    }

    /// Has it go on without its witnesses, if this is the number of the plan.
    pub(in crate::group) fn confirm(&mut self, number: u32) -> Result<(), CommandError> {
        let Some(plan) = self.plan.take_if(|it| it.number == number) else {
            let why = "that number is not for the people whom the restart would now seat";
            return Err(Reason::Invalid.because(why).into());
        };
        self.confirmed = Some(plan);
        self.note_answer(None);
        self.ask(false);
        Ok(())
    }

    /// The relays say that there is a new group, which the device has not entered.
    pub(crate) fn handle_successor(&mut self, is_frozen: bool, cx: &mut Scope) {
        self.wanted.take().inspect(|_| cx.touch(Part::Restart));
        let answer = is_frozen.then_some(RestartState::WithoutSeat);
        self.announce(answer, cx);
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Scope) {
        if !refusal.reason().is_final() {
            return cx.device.put_off(refusal, &mut self.repeat);
        }
        self.refuse(refusal.detail.clone(), cx);
    }

    pub(crate) fn refuse(&mut self, why: String, cx: &mut Scope) {
        let wanted = self.wanted.take().inspect(|_| cx.touch(Part::Restart));
        self.announce(wanted.map(|_| RestartState::Refused(why)), cx);
    }

    fn announce(&mut self, answer: Option<RestartState>, cx: &mut Scope) {
        if answer.is_some() && answer != self.answer {
            cx.event(GroupEvent::RestartChanged(None));
        }
        self.note_answer(answer);
    }

    pub(in crate::group) fn rewind(&mut self) {
        self.report.iter_mut().for_each(|it| it.is_sent = false);
    }

    /// Whether it has nothing to say to the relays, and wants nothing of them.
    pub(in crate::group) fn is_idle(&self) -> bool {
        self.report.is_none() && self.wanted.is_none()
    }

    pub(in crate::group) fn is_asking(&self) -> bool {
        self.report.is_some() && !self.repeat.is_barred_for_long()
    }

    pub(in crate::group) fn state(&self) -> Option<RestartState> {
        match self.done.clone() {
            Some((successor, left_out)) => Some(RestartState::Done { successor, left_out }),
            None => self.answer.clone().or(self.wanted.map(|_| RestartState::Asked)),
        }
    }
}
