//! The members of a restarted group whom this device has reason to keep its messages from.
//!
//! A restart that went on without a witness can bring back somebody whom this device saw go. Or it was
//! made by somebody whom this device did not know as an admin, and who may herself have been removed.
//! Messages wait until those members have gone, or the user has confirmed them.

use serde::{Deserialize, Serialize};

use crate::base::error::CommandError;
use crate::base::event::{GroupEvent, UnverifiedRejoin};
use crate::base::peer::Peer;
use crate::base::restart::Suspicion;
use crate::context::Scope;
use crate::store::{Part, encode};
use crate::trust::roster::Roster;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::group) struct Suspects {
    members: Vec<(Peer, Suspicion)>,
    /// The number of the question that the user is asked.
    number: u32,
}

impl Suspects {
    pub(in crate::group) fn save(&self) -> Option<Vec<u8>> {
        (!self.is_empty()).then(|| encode(self))
    }

    pub(in crate::group) fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub(in crate::group) fn members(&self) -> &[(Peer, Suspicion)] {
        &self.members
    }

    pub(in crate::group) fn set(&mut self, members: Vec<(Peer, Suspicion)>, cx: &mut Scope) {
        if members != self.members {
            (self.members, self.number) = (members, cx.device.rng.below(1_000_000) as u32);
            cx.touch(Part::Suspects);
            cx.event(GroupEvent::RestartChanged(None));
        }
    }

    /// Forgets those who are no longer there.
    pub(in crate::group) fn review(&mut self, roster: &Roster, cx: &mut Scope) {
        let is_there = |(peer, why): &&(Peer, Suspicion)| match why {
            Suspicion::RemovedDevice => roster.contains(peer.device),
            Suspicion::RemovedPerson | Suspicion::NoAdmin => roster.roll().contains(peer.account),
        };
        if !self.members.iter().all(|it| is_there(&it)) {
            self.set(self.members.iter().filter(is_there).cloned().collect(), cx);
        }
    }

    pub(in crate::group) fn question(&self) -> UnverifiedRejoin {
        let strangers = self.members.iter().map(|it| it.0.clone()).collect();
        UnverifiedRejoin { number: self.number, strangers }
    }

    pub(in crate::group) fn confirm(
        &mut self,
        number: u32,
        cx: &mut Scope,
    ) -> Result<(), CommandError> {
        if !self.is_empty() && number != self.number {
            return Err(CommandError::OtherRejoin);
        }
        self.set(Vec::new(), cx);
        Ok(())
    }
}
