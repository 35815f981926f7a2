//! Having another relay ready by the time that a silent one is given up.
//!
//! While its user waits, a device begins to dial as soon as a pong is late. The winner's Challenge is
//! kept unanswered until the ping has had all its time, so a false alarm costs one handshake and no move.

use hawser_protocol::wire::Challenge;

use super::{Connection, LinkId};

/// A dial that has won its race.
#[derive(Debug)]
pub(super) struct Standby {
    link: LinkId,
    challenge: Challenge,
    since_ms: u64,
}

impl Connection {
    /// Keeps a dial's Challenge, if the current link may yet answer. Says whether it has.
    pub(crate) fn stand_by(&mut self, link: LinkId, challenge: &Challenge, now_ms: u64) -> bool {
        let is_early = self.is_hedging();
        if is_early && !self.has_standby() {
            self.standby = Some(Standby { link, challenge: challenge.clone(), since_ms: now_ms });
        } else if is_early {
            self.dials.retain(|dial| dial.id != link);
            self.actions.push_back(super::Action::Close { link });
        }
        is_early
    }

    /// The Challenge that was kept, once it is time to answer it.
    pub(crate) fn take_standby(&mut self, now_ms: u64) -> Option<(LinkId, Challenge)> {
        if self.has_standby() && self.keepalive_ms().is_some_and(|due_ms| due_ms <= now_ms) {
            self.check_keepalive(now_ms);
        }
        let is_early = self.is_hedging();
        let Standby { link, challenge, since_ms } = self.standby.take_if(|_| !is_early)?;
        // The wait was no part of its handshake.
        self.dials.iter_mut().find(|dial| dial.id == link)?.dialled_ms += now_ms - since_ms;
        Some((link, challenge))
    }

    /// Whether it is dialling although the current link's ping has time left.
    pub(super) fn is_hedging(&self) -> bool {
        self.ready && self.stall.is_none() && self.keepalive.is_hedging()
    }

    pub(super) fn has_standby(&self) -> bool {
        self.standby.as_ref().is_some_and(|it| self.dialling(it.link).is_some())
    }

    pub(super) fn hedge_ms(&self) -> Option<u64> {
        self.keepalive.hedge_ms().filter(|_| self.ready && self.search.is_none())
    }
}
