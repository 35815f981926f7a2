//! What a commit that was poisoned on purpose excuses. All else is owed as in any run.
//!
//! A device may skip epochs only inside one gap that it showed its user. That gap must begin at the
//! commit that could cut this device off, and end by its own rejoining or by the first reseat,
//! whichever came first. A device that was offline gets no longer a gap than the others. It is owed
//! every message of those epochs all the same.

use std::ops::Range;

use hawser_workload::DeviceId;

use super::chain::Chain;
use crate::event::{Event, Flaw};
use crate::record::Seen;

pub(super) struct Poison<'a> {
    chain: &'a Chain<'a>,
    /// The epoch that the commit starts.
    pub(super) epoch: u64,
    flaw: Flaw,
    /// The first epoch after it that gave everyone a new leaf.
    reseat: Option<u64>,
}

impl<'a> Poison<'a> {
    /// The first in a group's events. A second excuses nothing.
    pub(super) fn find(chain: &'a Chain<'a>, events: &[Seen]) -> Option<Self> {
        let poisoned = events.iter().filter_map(|seen| match seen.event {
            Event::Poisoned { epoch, flaw } => Some((seen.t, epoch, flaw)),
            _ => None,
        });
        let (_, epoch, flaw) = poisoned.min_by_key(|(sent, ..)| *sent)?;
        let reseats = events.iter().filter_map(|seen| match seen.event {
            Event::Reseated { epoch: reseat } if reseat > epoch => Some(reseat),
            _ => None,
        });
        Some(Self { chain, epoch, flaw, reseat: reseats.min() })
    }

    /// The epochs that a gap may skip, if the device has keys again from `until`.
    /// `missed` is the first epoch that the device did not enter, unless it was no member before.
    pub(super) fn excuse(
        &self,
        device: DeviceId,
        missed: Option<u64>,
        until: u64,
    ) -> Option<Range<u64>> {
        let commit = |epoch| self.chain.links.get(&epoch).and_then(|link| link.commit);
        let is_newcomer =
            |device| commit(self.epoch).is_some_and(|(_, commit)| commit.added.contains(&device));
        let first = missed.unwrap_or(self.epoch);
        let begins_well = match (self.flaw, missed) {
            (_, None) => is_newcomer(device),
            (Flaw::Tag | Flaw::Path, Some(_)) => first == self.epoch,
            (Flaw::Welcome, Some(_)) => false,
            (Flaw::GroupInfo, Some(_)) => {
                first == self.epoch + 1 && commit(first).is_some_and(|(by, _)| is_newcomer(by))
            }
        };
        let rejoined = commit(until).is_some_and(|(by, _)| by == device);
        let ends_well =
            self.reseat.map_or(rejoined, |reseat| until == reseat || (until < reseat && rejoined));
        (begins_well && ends_well && first < until).then_some(first..until)
    }
}
