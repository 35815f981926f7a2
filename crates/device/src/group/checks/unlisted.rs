//! Members whose accounts have had a revocation, and whom no sound device list has shown.
//!
//! A leaf does not say who enrolled its device, so such a member could be the revoked phone's
//! [doing](crate::trust::lists). This device encrypts nothing until it has looked the account up.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;
use hawser_protocol::wire::Revocation;

use crate::base::event::{Change, Peer, RelayMisbehaviour};
use crate::context::Scope;
use crate::trust::lists::Suspicion;
use crate::trust::roster::{Roster, peer};

/// How long a Lookup stands before the relay is asked again.
const ASK_EVERY_MS: u64 = 30_000;
/// In a larger group, only a member that has something to send fetches the list that a revocation
/// has changed. Otherwise one revocation would cost the relay thousands of lists.
const SMALL_GROUP: usize = 256;

/// None of this is saved.
#[derive(Debug, Default)]
pub(in crate::group) struct UnlistedMembers {
    members: BTreeMap<DeviceId, Unlisted>,
    /// The epoch and the latest change of lists for which `members` and `newcomers` have every candidate.
    as_of: Option<(u64, u64)>,
    newcomers: Vec<Peer>,
    /// Members of whose revocation the log has told, while no list has.
    departed: BTreeMap<DeviceId, Peer>,
    deadline: Option<u64>,
}

#[derive(Debug)]
struct Unlisted {
    peer: Peer,
    ask_ms: u64,
    suspicion: Option<Suspicion>,
}

impl UnlistedMembers {
    pub(in crate::group) fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// When [`Self::refresh`] next has something to do.
    pub(in crate::group) fn deadline(&self) -> Option<u64> {
        self.deadline
    }

    /// Those that a dead credential is known to have enrolled.
    pub(in crate::group) fn impostors(&self) -> impl Iterator<Item = &Peer> {
        let proved = self.members.values().filter(|it| it.suspicion == Some(Suspicion::Impostor));
        proved.map(|it| &it.peer)
    }

    /// Notes the commit that ended this roster's epoch, which spares a pass over all members.
    pub(in crate::group) fn note(&mut self, change: &Change, before: &Roster) {
        let are_few = self.newcomers.len() + change.newcomers.len() <= SMALL_GROUP;
        if let Some((epoch, _)) = self.as_of.as_mut().filter(|it| are_few && it.0 == before.epoch())
        {
            *epoch += 1;
            self.newcomers.extend_from_slice(&change.newcomers);
        }
    }

    /// Notes a revocation in the log, so that the list is fetched while the relay still shows it.
    pub(in crate::group) fn hear(&mut self, revocation: &Revocation, roster: &Roster) {
        self.departed.extend(roster.peer(revocation.device).map(|peer| (peer.device, peer)));
    }

    fn consider(&mut self, peer: Peer) {
        self.members.entry(peer.device).or_insert(Unlisted { peer, ask_ms: 0, suspicion: None });
    }

    /// Brings the set up to date, asks for lists, and raises the alarm over what they have shown.
    pub(in crate::group) fn refresh(
        &mut self,
        roster: &Roster,
        is_writing: bool,
        record: u64,
        cx: &mut Scope,
    ) {
        let device = &mut *cx.device;
        let (lists, own) = (&mut device.revoked.lists, device.identity.account());
        let as_of = Some((roster.epoch(), lists.latest()));
        if std::mem::replace(&mut self.as_of, as_of) != as_of {
            // An id ends as its account's does, so very few certificates are read.
            let partitions = lists.partitions();
            let members = roster.public().members().take_while(|_| !partitions.is_empty());
            let likely =
                members.filter(|it| partitions.contains(&DeviceId::from(it.id()).partition()));
            likely.for_each(|member| self.consider(peer(member)));
        }
        std::mem::take(&mut self.newcomers).into_iter().for_each(|peer| self.consider(peer));
        self.members.retain(|id, it| {
            *id != device.id && roster.contains(*id) && lists.is_unlisted(&it.peer)
        });
        if is_writing || roster.public().member_count() <= SMALL_GROUP {
            for peer in std::mem::take(&mut self.departed).into_values() {
                if peer.account != own && !lists.has_revoked(peer.account, peer.device) {
                    lists.wanted.entry(peer.person).or_default();
                }
            }
        }
        let mut exposed = BTreeSet::new();
        self.deadline = None;
        for (id, member) in &mut self.members {
            if let Some(suspicion) = lists.suspicion(*id)
                && member.suspicion.replace(suspicion).is_none()
            {
                exposed.insert(*id);
            }
            if is_writing || member.peer.account == own {
                if member.ask_ms <= device.now_ms {
                    member.ask_ms = device.now_ms + ASK_EVERY_MS;
                    lists.wanted.entry(member.peer.person.clone()).or_default().insert(*id);
                }
                self.deadline = Some(self.deadline.unwrap_or(u64::MAX).min(member.ask_ms));
            }
        }
        exposed
            .into_iter()
            .for_each(|device| cx.alarm(record, RelayMisbehaviour::UnlistedMember { device }));
    }
}
