//! The latest steps of one phone's connection, by which the report explains a long wait.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hawser_checker::{Cursor, Position, Server, Step};
use hawser_client::{Device, Event, GroupView, Status};
use hawser_protocol::EDGE_SUFFIX;
use hawser_protocol::wire::Relay;
use hawser_workload::DeviceId;

use super::surroundings::Surroundings;

/// A long drain must not push out those of the run's slowest send.
const STEPS: usize = 256;
/// A phone that has been connecting or catching up for less time than this is not yet named for it.
const GRACE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Trail {
    steps: VecDeque<(Instant, Step)>,
    relay: Option<Server>,
    /// When it went online or dialled, unless it has caught up or gone offline since.
    behind_since: Option<Instant>,
}

impl Trail {
    pub(super) fn note(&mut self, step: Step) {
        let now = Instant::now();
        match &step {
            Step::Online | Step::Dialled(_) => _ = self.behind_since.get_or_insert(now),
            Step::Offline | Step::CaughtUp => self.behind_since = None,
            Step::Accepted(server) => self.relay = Some(server.clone()),
            Step::Broken | Step::Stalled | Step::Resumed => {}
        }
        if self.steps.len() == STEPS {
            self.steps.pop_front();
        }
        self.steps.push_back((now, step));
    }

    pub(super) fn note_event(&mut self, event: &Event, device: &Device) {
        match *event {
            Event::Connected { relay } => self.note(Step::Accepted(server(relay, device.edge()))),
            Event::Stalled(true) => self.note(Step::Stalled),
            Event::Stalled(false) => self.note(Step::Resumed),
            _ => {}
        }
    }

    pub(super) fn note_progress(&mut self, device: &Device) {
        let is_dialling = matches!(self.steps.back(), Some((_, Step::Dialled(_))));
        if self.behind_since.is_some() && !is_dialling && device.is_settled() {
            self.note(Step::CaughtUp);
        }
    }

    pub(super) fn position(
        &self,
        (number, device): (DeviceId, &Device),
        is_online: bool,
        around: &Surroundings,
        [zero, ended]: [Instant; 2],
    ) -> Position {
        let seated = device.groups().filter(|view| view.status() == Status::Member);
        let cursor = |view: GroupView<'_>| Cursor {
            group: around.names.group(view.id()),
            next: view.cursor(),
            members: view.member_count() as u32,
        };
        let time_ms = |at: Instant| match at.checked_duration_since(zero) {
            Some(after) => after.as_millis() as i32,
            None => -((zero - at).as_millis() as i32),
        };
        let is_overdue = self.behind_since.is_none_or(|since| since + GRACE <= ended);
        Position {
            device: number,
            cursors: seated.map(cursor).collect(),
            waits_for: (is_online && is_overdue).then(|| waits_for(device, around)).flatten(),
            relay: self.relay.clone(),
            steps: self.steps.iter().map(|(at, step)| (time_ms(*at), step.clone())).collect(),
        }
    }
}

/// Where a link leads. A device knows an edge by the index of the relay that led there.
pub(super) fn server(relay: usize, to: Option<&Relay>) -> Server {
    match to.and_then(|it| it.name.strip_suffix(EDGE_SUFFIX)) {
        Some(edge) => Server::Edge(edge.into()),
        None => Server::Relay(relay as u16),
    }
}

fn waits_for(device: &Device, around: &Surroundings) -> Option<String> {
    if device.relay().is_none() {
        return Some("a relay".into());
    }
    let in_group = |view: GroupView<'_>| {
        let what = if let Some(trouble) = view.trouble() {
            format!("the end of {trouble:?}")
        } else if view.delayed() > 0 {
            format!("the keys to {} messages", view.delayed())
        } else if let Some((_, wait)) = view.waits().next() {
            wait.map_or("an acknowledgement".into(), |it| format!("{it:?} before it sends"))
        } else if view.intents().next().is_some() {
            "a change".into()
        } else if view.status() != Status::Removed && !view.is_caught_up() {
            format!("records, as {:?}", view.status())
        } else {
            return None;
        };
        Some(format!("{what} in {}", around.names.group(view.id())))
    };
    device.groups().find_map(in_group).or((!device.is_settled()).then(|| "an answer".into()))
}
