//! A push service, which is slow and sometimes fails.

use std::time::Duration;

use hawser_relay::node::{Push, PushOutcome};
use hawser_relay::round::NodeMail;

use super::{ServerStep, World};
use crate::dice::ms;

impl World {
    pub(super) fn send_pushes(&mut self, server: usize) {
        while let Some(push) = self.process(server).node.poll_push() {
            let at = self.soon(ms(300));
            self.on_server(at, server, ServerStep::PushReturns(push.into()));
        }
    }

    /// It is down for the first three seconds of each 37.
    pub(super) fn answer_push(&mut self, server: usize, push: Push) {
        let is_up = self.elapsed().as_secs() % 37 >= 3;
        if is_up && !push.is_check() {
            self.pushes.insert((push.device, push.group));
        }
        let outcome =
            if is_up { PushOutcome::Accepted } else { PushOutcome::Failed(Duration::ZERO) };
        self.mail_node(server, NodeMail::Pushed(push, outcome));
    }
}
