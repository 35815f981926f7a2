//! Taking devices, keeping them through a stall, and sending them away.
//!
//! A stalled node's records are all committed, so it may pass them on. But it may have missed more
//! of them, or a revocation. So it accepts no Hello, tells nobody where a log ends or who has a seat
//! or a device, and serves no history and no files.

use hawser_protocol::Denial;
use hawser_protocol::wire::{Reason, Referral, Resumed, Stalled, request::Kind};
use hawser_sequencer::Now;

use super::Gateway;
use crate::link::SessionId;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Service {
    /// It takes no new devices, though it may still have some.
    Closed,
    Open,
    Stalled {
        /// Whether the devices know.
        told: bool,
    },
}

impl Service {
    pub(super) fn is_stalled(self) -> bool {
        matches!(self, Self::Stalled { .. })
    }

    /// Whether this node would answer a request itself, from what may be out of date.
    pub(super) fn withholds(self, request: &Kind) -> bool {
        self.is_stalled()
            && matches!(
                request,
                Kind::Follow(_)
                    | Kind::Enter(_)
                    | Kind::Lookup(_)
                    | Kind::Fetch(_)
                    | Kind::ReadRange(_)
            )
    }
}

impl Gateway {
    pub(super) fn shed(&mut self, now: Now) {
        self.service = Service::Closed;
        for (id, _) in self.everyone() {
            self.refuse(now, id, unavailable());
        }
    }

    pub(super) fn stall(&mut self, now: Now, notice: Option<Stalled>) {
        self.service = Service::Stalled { told: notice.is_some() };
        for (id, open) in self.everyone() {
            match (open, notice) {
                (false, _) => self.refuse(now, id, unavailable()),
                (true, Some(notice)) => self.tell(now, id, notice.into()),
                (true, None) => {}
            }
        }
    }

    pub(super) fn resume(&mut self, now: Now) {
        let previous = std::mem::replace(&mut self.service, Service::Open);
        for (id, _) in self.everyone() {
            match previous {
                Service::Stalled { told: true } => self.tell(now, id, Resumed {}.into()),
                _ => self.schedule(now, id),
            }
        }
    }

    /// Advises the next few that are not catching up to move. Each is asked before any is again.
    pub(super) fn refer(&mut self, now: Now, relay: String, count: usize) {
        let (slots, last) = (self.sessions.slots(), self.last_referred);
        let turns = (1..=slots).map(|step| (last + step) % slots);
        let settled = |slot| self.sessions.at(slot).filter(|it| it.is_settled()).map(|it| it.id);
        for id in turns.filter_map(settled).take(count).collect::<Vec<_>>() {
            self.last_referred = id.slot();
            self.stats.referrals += 1;
            self.tell(now, id, Referral { relay: relay.clone() }.into());
        }
    }

    /// Every session, and whether it is open.
    pub(super) fn everyone(&mut self) -> Vec<(SessionId, bool)> {
        let slots = 0..self.sessions.slots();
        slots.filter_map(|slot| self.sessions.at(slot).map(|it| (it.id, it.is_open()))).collect()
    }
}

pub(super) fn unavailable() -> Denial {
    Reason::Unavailable.because("this node is not serving; try another")
}

pub(super) fn full() -> Denial {
    Reason::Overloaded.because("this node is full; try another")
}
