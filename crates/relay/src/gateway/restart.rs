//! Starting an edge's sessions again for a new relay, on the connections that they have.
//!
//! The new relay may be ahead of the last or behind it, and may have seen revocations, seats and lists
//! that never came. A device's Hello settles all that, so each open session is challenged again.

use std::cmp::Reverse;

use hawser_protocol::wire::Reason;
use hawser_sequencer::Now;

use super::Gateway;
use super::requests::challenge;
use super::service::Service;
use super::session::Session;
use crate::link::Caller;

impl Gateway {
    pub(super) fn restart_sessions(&mut self, now: Now) {
        (self.service, self.is_on_edge) = (Service::Open, true);
        // Those that were last in use are challenged first.
        let mut everyone = self.everyone();
        everyone.sort_by_cached_key(|(id, _)| Reverse(self.sessions.get(*id).map(|it| it.since)));
        for (id, is_open) in everyone {
            if is_open {
                self.detach(id);
                let nonce = self.nonce();
                let Some(session) = self.sessions.get(id) else { continue };
                session.uncount(&mut self.session_memory);
                let mut last =
                    std::mem::replace(session, Session::new(id, now.instant, nonce.clone()));
                last.outbox.discard();
                (session.outbox, session.held, session.noise) =
                    (last.outbox, last.held, last.noise);
                (session.holder, session.has_socket) = (last.holder, last.has_socket);
                (session.versions, session.is_restarted) = (last.versions, true);
                session.push_notice(challenge(&self.settings.node, self.versions, nonce));
            }
            self.schedule(now, id);
            self.greet(id);
        }
        // The reads under way will not be answered, and the new relay's log may not be the last one's.
        self.feed.reads = <_>::default();
        self.feed.pages.clear();
    }

    /// Ends a session that the edge's relay has given up.
    pub(super) fn dismiss_for_relay(&mut self, now: Now, caller: Caller) {
        if self.sessions.get(caller.session).is_some_and(|it| it.caller() == Some(caller)) {
            let denial = Reason::Overloaded.because("this edge's relay has ended the session");
            self.refuse(now, caller.session, denial);
        }
    }
}
