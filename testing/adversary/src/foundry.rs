//! The groups that an attacker founds, from their Create until they are in a log.

use std::collections::BTreeMap;

use hawser_protocol::GroupId;
use hawser_protocol::wire::Request;

use crate::forge::{Forge, Founding};
use crate::tactic::Found;

/// In the id of every group that an attacker founds, so that it can tell them from its targets.
const FOUNDED_MARK: u64 = 0xBAD;
const REPEAT_MS: u64 = 500;

pub(crate) struct Foundry {
    regions: u8,
    /// Those that are not in a log yet, each with its founder and when it was last sent.
    pending: BTreeMap<GroupId, (usize, u64, Founding)>,
    begun: usize,
}

/// Whether an attacker founded this group.
pub fn is_hostile_group(group: GroupId) -> bool {
    group.low >> 32 == FOUNDED_MARK
}

impl Foundry {
    pub(crate) fn new(regions: u8) -> Self {
        Self { regions, pending: BTreeMap::new(), begun: 0 }
    }

    /// Takes out a group that the relay has answered for, with its founder.
    pub(crate) fn take(&mut self, group: GroupId) -> Option<(usize, Founding)> {
        self.pending.remove(&group).map(|(founder, _, founding)| (founder, founding))
    }

    pub(crate) fn found(
        &mut self,
        found: &Found,
        founder: usize,
        forge: &mut Forge,
    ) -> Vec<Request> {
        let mut requests = Vec::new();
        while self.begun < found.total && self.pending.len() < found.count {
            let rng = &mut forge.shared.rng;
            let home = u64::from(rng.u8(..self.regions)) << 56;
            let high = if found.low_ids { rng.u64(..1 << 46) } else { home | rng.u64(..1 << 56) };
            let group = GroupId { high, low: FOUNDED_MARK << 32 | u64::from(rng.u32(..)) };
            let Some(founding) = forge.found(found, group) else { break };
            requests.push(founding.create.clone().into());
            self.pending.insert(group, (founder, forge.shared.now_ms, founding));
            self.begun += 1;
        }
        requests
    }

    pub(crate) fn is_founder(&self, device: usize, group: GroupId) -> bool {
        self.pending.get(&group).is_some_and(|(founder, ..)| *founder == device)
    }

    /// A device's Creates that have gone unanswered.
    pub(crate) fn overdue(&mut self, device: usize, now_ms: u64) -> Vec<Request> {
        let mut requests = Vec::new();
        for (founder, sent_ms, founding) in self.pending.values_mut() {
            if *founder == device && *sent_ms + REPEAT_MS <= now_ms {
                *sent_ms = now_ms;
                requests.push(founding.create.clone().into());
            }
        }
        requests
    }
}
