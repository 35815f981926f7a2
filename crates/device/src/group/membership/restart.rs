//! A device's exchange with the relays about a group that they have lost.

use std::collections::BTreeSet;

use hawser_protocol::GroupId;
use hawser_protocol::wire::Refusal;
use hawser_protocol::wire::frozen::Awaiting;
use serde::{Deserialize, Serialize};

use crate::base::event::GroupEvent;
use crate::base::restart::RestartState;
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
    /// The report that they have yet to answer.
    #[serde(skip)]
    pub(in crate::group) report: Option<Report>,
    /// Those whom its last report had as going.
    #[serde(skip)]
    pub(in crate::group) told: BTreeSet<u64>,
    #[serde(skip)]
    pub(in crate::group) repeat: RetryTimer,
}

#[derive(Clone, Copy)]
pub(in crate::group) struct Report {
    pub(in crate::group) has_roll: bool,
    pub(in crate::group) is_sent: bool,
}

impl Restart {
    pub(in crate::group) fn ask(&mut self, has_roll: bool) {
        self.repeat.reset();
        self.report = self.done.is_none().then_some(Report { has_roll, is_sent: false });
    }

    pub(in crate::group) fn note_answer(&mut self, answer: Option<RestartState>) {
        (self.answer, self.report) = (answer, None);
        self.repeat.reset();
    }

    pub(crate) fn handle_awaiting(&mut self, awaiting: Awaiting, cx: &mut Scope) {
        let devices = awaiting.handles.into_iter().zip(awaiting.devices).collect();
        let answer = self.wanted.map(|_| RestartState::Awaiting(devices));
        self.announce(answer, cx);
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
