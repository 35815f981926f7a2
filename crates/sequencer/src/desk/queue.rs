//! The devices that wait to change a group, and the proposals that they have sent in this epoch.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::DeviceId;
use hawser_protocol::wire::Need;

use crate::origin::Origin;

/// Folding blanks the tree while turns mend it, so fewer than this take turns.
pub(super) const CROWD: usize = 6;
/// A removal may have to wait for a whole fold, so one takes a third of a crowd, within these
/// bounds. That is of the crowd at its largest, or the folds would shrink as their paths grow dearer.
const FOLDED_DEVICES: RangeInclusive<usize> = 100..=400;
const FOLDED_BYTES: usize = 2 << 20;
/// Each fold costs every member a dear path, so a crowd is left to gather for this long, or until
/// nobody has joined it for a moment.
const GATHERING: Duration = Duration::from_millis(1000);
const LULL: Duration = Duration::from_millis(100);

pub(super) struct Waiter {
    pub(super) origin: Origin,
    pub(super) need: Need,
    pub(super) since: Instant,
    part: Part,
    /// A holder has left its proposals out before.
    slighted: bool,
}

/// A waiter's part in this epoch's collection.
#[derive(Default, PartialEq, Eq)]
enum Part {
    #[default]
    None,
    Invited,
    Proposed(Vec<Bytes>),
    /// Its proposals have been given to a holder.
    Handed(Vec<Bytes>),
}

#[derive(Default)]
pub(super) struct Queue {
    /// The longest-waiting first.
    waiters: Vec<Waiter>,
    /// The largest that the present crowd has been.
    peak: usize,
}

impl Queue {
    /// Notes what a device needs. It keeps its place if it has one.
    pub(super) fn ask(&mut self, origin: Origin, need: Need, now: Instant) {
        match (self.waiter(origin.device), need) {
            (_, Need::Nothing) => self.retain(|device| device != origin.device),
            // Its proposals were left out, so it is still owed a turn of its own.
            (Some(waiter), Need::Proposal) if waiter.need == Need::Turn => waiter.origin = origin,
            (Some(waiter), _) => (waiter.origin, waiter.need) = (origin, need),
            (None, _) => {
                self.waiters.push(Waiter {
                    origin,
                    need,
                    since: now,
                    part: Part::None,
                    slighted: false,
                });
            }
        }
    }

    /// Notes a device's proposals for the current epoch.
    pub(super) fn propose(&mut self, origin: Origin, proposals: Vec<Bytes>, now: Instant) {
        self.ask(origin, if proposals.is_empty() { Need::Nothing } else { Need::Proposal }, now);
        if let Some(waiter) = self.waiter(origin.device) {
            waiter.part = Part::Proposed(proposals);
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Waiter> + Clone {
        self.waiters.iter()
    }

    pub(super) fn retain(&mut self, stays: impl Fn(DeviceId) -> bool) {
        self.waiters.retain(|waiter| stays(waiter.origin.device));
    }

    pub(super) fn has_crowd(&self) -> bool {
        self.waiters.iter().filter(|waiter| waiter.is_foldable()).count() >= CROWD
    }

    /// Whether the crowd has stopped growing, or has been left to for long enough.
    pub(super) fn has_gathered(&self, now: Instant) -> bool {
        let mut since = self.waiters.iter().filter(|waiter| waiter.is_foldable()).map(|w| w.since);
        since.clone().next().is_some_and(|first| now >= first + GATHERING)
            || since.next_back().is_some_and(|last| now >= last + LULL)
    }

    /// Returns the devices to ask for their proposals: those in the largest subtree that holds the
    /// first in the crowd, and not too many more.
    ///
    /// Their updates blank only that subtree, and the path of whichever commits them gives it a new
    /// root. So later folds pay nothing for this one, where scattered ones would each pay for all.
    pub(super) fn invite_crowd(&mut self, leaf: impl Fn(DeviceId) -> u32) -> Vec<Origin> {
        let mut crowd: Vec<_> =
            self.waiters.iter_mut().filter(|waiter| waiter.is_foldable()).collect();
        let first = crowd.first().map_or(0, |waiter| leaf(waiter.origin.device));
        let level = |waiter: &Waiter| (leaf(waiter.origin.device) ^ first).checked_ilog2();
        crowd.sort_by_cached_key(|waiter| level(waiter));
        self.peak = self.peak.max(crowd.len());
        let most = (self.peak / 3).clamp(*FOLDED_DEVICES.start(), *FOLDED_DEVICES.end());
        if let Some(too_high) = crowd.get(most).map(|waiter| level(waiter)) {
            let below = crowd.partition_point(|waiter| level(waiter) < too_high);
            crowd.truncate(below.max(CROWD));
        }
        let invited = crowd.into_iter().map(|waiter| {
            waiter.part = Part::Invited;
            waiter.origin
        });
        invited.collect()
    }

    /// How many of the invited have not answered.
    pub(super) fn silent(&self) -> usize {
        self.waiters.iter().filter(|waiter| waiter.part == Part::Invited).count()
    }

    /// Those that are only slow will ask again.
    pub(super) fn drop_silent(&mut self) {
        self.waiters.retain(|waiter| waiter.part != Part::Invited);
    }

    /// The others' proposals, for this device to fold in.
    pub(super) fn hand_proposals(&mut self, holder: DeviceId) -> Vec<Bytes> {
        let (mut handed, mut bytes) = (Vec::new(), 0);
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.origin.device != holder) {
            if let Part::Proposed(proposals) | Part::Handed(proposals) = &mut waiter.part {
                bytes += proposals.iter().map(Bytes::len).sum::<usize>();
                if bytes > FOLDED_BYTES {
                    break;
                }
                handed.extend_from_slice(proposals);
                waiter.part = Part::Handed(std::mem::take(proposals));
            }
        }
        handed
    }

    /// Drops the proposals of an epoch that has ended, once those that it served have left.
    /// Returns whether its commit left out a whole crowd.
    ///
    /// Folding alone could starve a device, so one that was left out gets a turn of its own. A
    /// crowd would take too long over that, so it is first folded once more.
    pub(super) fn end_epoch(&mut self) -> bool {
        let is_left_out = |waiter: &Waiter| matches!(waiter.part, Part::Handed(_));
        let crowd = self.waiters.iter().filter(|waiter| is_left_out(waiter)).count() >= CROWD;
        for waiter in &mut self.waiters {
            if is_left_out(waiter) && (std::mem::replace(&mut waiter.slighted, true) || !crowd) {
                waiter.need = Need::Turn;
            }
            waiter.part = Part::None;
        }
        if !self.has_crowd() {
            self.peak = 0;
        }
        crowd
    }

    fn waiter(&mut self, device: DeviceId) -> Option<&mut Waiter> {
        self.waiters.iter_mut().find(|waiter| waiter.origin.device == device)
    }
}

impl Waiter {
    pub(super) fn is_rejoining(&self) -> bool {
        self.need == Need::Rejoin
    }

    /// Whether any holder can serve it in this epoch.
    pub(super) fn has_proposed(&self) -> bool {
        matches!(self.part, Part::Proposed(_) | Part::Handed(_))
    }

    fn is_foldable(&self) -> bool {
        self.need == Need::Proposal && self.part == Part::None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the folds of a crowd that fills the first leaves of a tree.
    fn folds(queue: &mut Queue, crowd: u64) -> Vec<usize> {
        for low in 0..crowd {
            let device = DeviceId { high: 0, low };
            let origin = Origin { node: 0, session: low, device, near: true };
            queue.ask(origin, Need::Proposal, Instant::now());
        }
        let fold = || {
            let invited = queue.invite_crowd(|device| device.low as u32).len();
            queue.drop_silent();
            queue.end_epoch();
            (invited > 0).then_some(invited)
        };
        std::iter::from_fn(fold).collect()
    }

    #[test]
    fn folds_keep_their_size_until_the_crowd_is_gone() {
        let mut queue = Queue::default();
        assert_eq!(folds(&mut queue, 1024), [256; 4]);
        assert_eq!(folds(&mut queue, 256), [64; 4]);
    }
}
