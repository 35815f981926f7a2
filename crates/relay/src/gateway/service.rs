//! Taking devices, keeping them through a stall, and sending them away.
//!
//! A stalled node's records are all committed, so it may pass them on. But it may have missed more
//! of them, or a revocation. So it accepts no Hello, tells nobody where a log ends or who has a seat
//! or a device, and serves no history and no files. Devices that were connecting wait for the stall
//! to end, unless another relay would be better.
//!
//! A node that lags on some shards withholds the same from just the devices of those shards' accounts.

use std::sync::Arc;

use hawser_protocol::wire::{Reason, Referral, Resumed, Stalled, Subject, request::Kind};
use hawser_protocol::{About, Denial, DeviceId};
use hawser_sequencer::{Layout, Now};

use super::{Gateway, Lane};
use crate::backlogs::CROWDED;
use crate::link::{ALL_STALLED, Command, SessionId};

/// It bounds the handshakes if no relay can read that history.
const RESCUES_A_TICK: usize = 4;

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
}

/// The shards in which the node may have missed a revocation.
#[derive(Debug, Default)]
pub(super) struct StaleShards(Option<(Layout, Arc<[u16]>)>);

impl StaleShards {
    pub(super) fn holds(&self, device: DeviceId) -> bool {
        self.0
            .as_ref()
            .is_some_and(|(layout, shards)| shards.contains(&layout.device_shard(device)))
    }
}

/// Whether the node would answer a request itself, from what may be out of date.
pub(super) fn is_answered_locally(request: &Kind) -> bool {
    matches!(
        request,
        Kind::Follow(_) | Kind::Enter(_) | Kind::Lookup(_) | Kind::Fetch(_) | Kind::ReadRange(_)
    )
}

impl Gateway {
    /// Why a newcomer is not taken, if it is not, and where it should go instead.
    pub(super) fn objection(
        &mut self,
        now: Now,
        id: SessionId,
    ) -> Option<(Denial, Option<Referral>)> {
        if self.service != Service::Open {
            Some((unavailable(), self.referrer.alternative()))
        } else if !self.has_place(now, id) {
            Some((full(), self.referrer.alternative()))
        } else {
            let referral = self.referrer.redirect()?;
            Some((Reason::Overloaded.because("this node is slow; try another"), Some(referral)))
        }
    }

    /// Whether a session that is lent out has had history among what it is writing.
    pub fn is_sending_history(&mut self, id: SessionId) -> bool {
        self.sessions.get(id).is_some_and(|session| session.has_history())
    }

    /// Whether some edge has room for the newcomers that are turned away.
    pub fn knows_open_edge(&self) -> bool {
        self.referrer.knows_open_edge()
    }

    pub(super) fn turn_away(&mut self, now: Now, id: SessionId, why: Denial, to: Option<Referral>) {
        self.dismiss_to(now, id, About::subject(Subject::Connection).refusal(why), to);
    }

    pub(super) fn shed(&mut self, now: Now) {
        self.service = Service::Closed;
        for (id, _) in self.everyone() {
            let alternative = self.referrer.alternative();
            self.turn_away(now, id, unavailable(), alternative);
        }
        // No more advice comes until the node serves again.
        self.referrer.follow(Default::default());
    }

    pub(super) fn stall(&mut self, now: Now, notice: Option<Stalled>) {
        self.service = Service::Stalled { told: notice.is_some() };
        let Some(notice) = notice else { return };
        let should_leave = notice != ALL_STALLED;
        for (id, open) in self.everyone() {
            let alternative = self.referrer.alternative().filter(|_| should_leave);
            if open {
                self.tell(now, id, notice.into());
                alternative.into_iter().for_each(|referral| self.tell(now, id, referral.into()));
            } else if should_leave {
                self.turn_away(now, id, unavailable(), alternative);
            }
        }
    }

    pub(super) fn resume(&mut self, now: Now) {
        let previous = std::mem::replace(&mut self.service, Service::Open);
        for (id, open) in self.everyone() {
            match previous {
                Service::Stalled { told: true } if open => self.tell(now, id, Resumed {}.into()),
                _ => self.schedule(now, id),
            }
            self.greet(id);
        }
    }

    /// Takes a new list of stale shards, and resumes the devices that it no longer covers.
    pub(super) fn set_stale(&mut self, now: Now, layout: Layout, shards: Arc<[u16]>) {
        let stale = StaleShards((!shards.is_empty()).then_some((layout, shards)));
        let previous = std::mem::replace(&mut self.stale, stale);
        for (id, _) in self.everyone() {
            let device = self.sessions.get(id).and_then(|it| it.device);
            if device.is_some_and(|it| previous.holds(it) && !self.stale.holds(it)) {
                self.schedule(now, id);
                self.greet(id);
            }
        }
    }

    /// Advises an open session to move, if the node wants one like it to. One whose user is waiting
    /// for a backlog has precedence here, and would at first only lose time by a handshake.
    pub(super) fn consider_referring(&mut self, now: Now, id: SessionId) {
        let Some(session) = self.sessions.get(id) else { return };
        if session.opened.is_awaited() && !self.referrer.is_overdue(now.instant, &session.candidate)
        {
            return;
        }
        let (is_settled, device) = (session.is_settled(), &mut session.candidate);
        if let Some(referral) = self.referrer.refer(now.instant, device, is_settled) {
            self.refer(now, id, referral);
        }
    }

    /// Refers the newcomers that want history. On an edge, tells the uplink how many [readers](super::readers) are left.
    pub(super) fn review_readers(&mut self, now: Now) {
        for id in self.referrer.take_newcomers() {
            self.consider_referring(now, id);
            self.sessions.get(id).into_iter().for_each(|it| it.schedule(&mut self.lanes));
        }
        let had_any = !self.referrer.readers.is_empty();
        self.referrer.readers.retain(|id| {
            let Some(session) = self.sessions.get(*id) else { return false };
            let has_caught_up = session.is_settled();
            if has_caught_up {
                session.candidate.note_caught_up();
            }
            !has_caught_up
        });
        if had_any && self.is_on_edge {
            let (gateway, count) = (self.settings.index, self.referrer.readers.len() as u32);
            self.commands.push_back((Command::Readers { gateway, count }, None));
        }
    }

    /// Refers some of the sessions whose history this node cannot read, or this edge cannot get. It answers their pings, so
    /// their devices would wait for as long as they stayed connected.
    pub(super) fn refer_stranded(&mut self, now: Now) {
        let reads = &self.feed.reads;
        let starved = self.is_on_edge.then(|| reads.starved(now.instant)).into_iter().flatten();
        let stranded = reads.stranded(now.instant).chain(starved).filter_map(|id| {
            Some((id, self.referrer.rescue(now.instant, &mut self.sessions.get(id)?.candidate)?))
        });
        for (id, referral) in Vec::from_iter(stranded.take(RESCUES_A_TICK)) {
            self.refer(now, id, referral);
        }
    }

    /// If backlogs wait long for their turns, tells the node, and refers as many as it has advised.
    pub(super) fn review_backlogs(&mut self, now: Now) {
        let wait = self.lanes.time_backlogs(now.instant);
        self.feed.is_crowded = wait >= CROWDED;
        if !self.feed.is_crowded || self.is_on_edge {
            return;
        }
        self.commands.push_back((Command::Crowded(wait.as_millis() as u32), None));
        let referrals = self.referrer.share_backlogs(self.lanes.last_backlogs().len());
        let movers = self.lanes.last_backlogs().filter_map(|slot| {
            let session = self.sessions.at(slot)?;
            let has_far_to_go = !session.lacks_little && session.waits_in(Lane::Backlog);
            let may_go = has_far_to_go && !session.opened.is_awaited();
            (may_go && session.candidate.try_asking(now.instant)).then_some(session.id)
        });
        for (referral, id) in Vec::from_iter(referrals.into_iter().zip(movers)) {
            self.refer(now, id, referral);
        }
    }

    /// A referral is not held, or it would wait for as long as the records that it is about.
    fn refer(&mut self, now: Now, id: SessionId, referral: Referral) {
        self.stats.referrals += 1;
        self.sessions.get(id).into_iter().for_each(|session| session.hasten());
        self.tell(now, id, referral.into());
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
