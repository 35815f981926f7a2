//! The threads that serve a server's sealed history.

use std::time::Instant;

use hawser_cluster::NodeId;
use hawser_relay::ArchiveJob as Job;
use hawser_relay::history::{History, Input, Output};
use hawser_relay::node::Node;

use super::{Alarm, ServerStep, World};

pub(super) struct HistoryThread {
    pub(super) core: History,
    mail: Vec<Input>,
    alarm: Alarm,
}

pub(super) enum HistoryStep {
    Wakes,
    JobRuns(Box<Job>),
}

impl HistoryThread {
    pub(super) fn new(node: &Node, run: u64) -> Self {
        Self { core: node.history(run << 20), mail: Vec::new(), alarm: Alarm::default() }
    }
}

impl World {
    pub(super) fn mail_history(&mut self, server: usize, input: Input) {
        self.process(server).history.mail.push(input);
        let at = self.soon(self.shape.lag);
        self.wake_history_at(server, at);
    }

    pub(super) fn step_history(&mut self, server: usize, step: HistoryStep) {
        let now = self.now();
        match step {
            HistoryStep::Wakes if self.process(server).history.alarm.rings(now) => {
                self.turn_history(server);
            }
            HistoryStep::Wakes => {}
            HistoryStep::JobRuns(job) => {
                let done = job.run(&self.servers[server].files);
                self.mail_history(server, Input::Done(done));
            }
        }
    }

    fn turn_history(&mut self, server: usize) {
        let now = self.clock(server).instant;
        let HistoryThread { core, mail, .. } = &mut self.process(server).history;
        core.handle_time(now);
        mail.drain(..).for_each(|input| core.handle_input(input));
        while let Some(output) = self.process(server).history.core.poll() {
            match output {
                Output::Update(update) => self.pass_update(server, update),
                Output::Send(to, bytes) | Output::Ask(to, bytes) => {
                    self.hardware.send_direct(NodeId(server as u16), to, bytes)
                }
                Output::Job(job) => {
                    let mut at = self.soon(self.servers[server].job_time);
                    if !job.is_decoding() {
                        at += self.servers[server].archive_time;
                    }
                    self.on_server(
                        at,
                        server,
                        ServerStep::History(HistoryStep::JobRuns(job.into())),
                    );
                }
                Output::Report(report) => {
                    let step = ServerStep::JobReturns(Box::new(report.into()));
                    self.on_server(self.now(), server, step);
                }
            }
        }
        if let Some(deadline) = self.process(server).history.core.deadline() {
            self.wake_history_at(server, self.time_of(server, deadline));
        }
    }

    fn wake_history_at(&mut self, server: usize, at: Instant) {
        if self.process(server).history.alarm.set(at) {
            self.on_server(at, server, ServerStep::History(HistoryStep::Wakes));
        }
    }
}
