//! A device's exchange with the relays about a group that they have lost.

use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::base::restart::RestartState;
use crate::base::retry_timer::RetryTimer;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::group) struct Restart {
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
