//! Connects the push [`Dispatcher`](crate::push::Dispatcher) to requests, the logs and the node.

use hawser_protocol::wire::{PushReport, PushSaved};
use hawser_protocol::{Denial, DeviceId, GroupId};

use super::Sequencer;
use crate::entry::{Action, Alert};
use crate::origin::{Now, Origin};
use crate::push::{Push, PushOutcome, Reported};

impl Sequencer {
    /// The next push to send. Each must be answered with [`Self::handle_push_outcome`].
    pub fn poll_push(&mut self) -> Option<Push> {
        self.push.pushes.pop_front()
    }

    /// The next [check](Push::is_check) to make, which is answered in the same way.
    pub fn poll_push_check(&mut self) -> Option<Push> {
        self.push.services.checks.pop_front()
    }

    /// Takes the end of a try at a push.
    pub fn handle_push_outcome(&mut self, now: Now, push: &Push, outcome: PushOutcome) {
        self.now = now;
        self.push.handle_outcome(push, outcome, &self.state, now);
        self.propose_for_push();
    }

    /// Another node has been lost or has come back, so its devices may have gone without a Sleep.
    pub fn note_outage(&mut self, now: Now, node: u32) {
        self.push.note_outage(node, now.instant);
    }

    pub(super) fn take_push_report(
        &mut self,
        from: Origin,
        report: PushReport,
    ) -> Result<(), Denial> {
        let id = report.id;
        match self.push.handle_report(from, report, &self.state, self.now.instant)? {
            Reported::Saved => self.answer_push_report(from, id),
            Reported::Proposed => {}
            Reported::Overtaken(time_ms) => {
                self.notify(from, PushSaved { id, is_forbidden: None, overtaken_ms: Some(time_ms) })
            }
        }
        self.propose_for_push();
        Ok(())
    }

    pub(super) fn answer_push_report(&mut self, to: Origin, id: u64) {
        let subscriber = self.state.subscriber(to.device);
        let is_forbidden =
            subscriber.and_then(|it| self.push.services.is_forbidden(&it.subscription));
        self.notify(to, PushSaved { id, is_forbidden, overtaken_ms: None });
    }

    /// What to log with an alerting message. It can mention only other people's members who can read it.
    pub(super) fn alert(
        &mut self,
        group: GroupId,
        sender: DeviceId,
        epoch: u64,
        mut mentions: Vec<DeviceId>,
    ) -> Result<Alert, Denial> {
        let (scheduler, state) = self.scheduler_and_state(group)?;
        let sender = state.person(sender).unwrap_or_default();
        mentions.retain(|it| {
            scheduler.tip.find_seat(*it).is_some_and(|seat| seat.epoch <= epoch)
                && state.person(*it) != Some(sender)
        });
        Ok(Alert { sender: sender.low, mentions })
    }

    pub(super) fn propose_for_push(&mut self) {
        while let Some((device, action)) = self.push.proposals.pop_front() {
            self.propose(self.state.layout.device_shard(device), Action::Push(device, action));
        }
    }
}
