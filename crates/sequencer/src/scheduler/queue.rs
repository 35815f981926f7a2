//! The devices that wait to change a group, and the proposals that they have sent in this epoch.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashSet;
use hawser_protocol::wire::{Need, Reason};
use hawser_protocol::{Denial, DeviceId};

use crate::origin::Origin;
use crate::owner::{Candidate, Owner};
use crate::room::Room;
use crate::turn_terms::ForeignAdd;

/// Folding blanks the tree while turns mend it, so fewer than this take turns.
pub(super) const CROWD: usize = 6;
/// A removal may have to wait for a whole fold, so one takes a third of a crowd, within these
/// bounds. That is of the crowd at its largest, or the folds would shrink as their paths grow dearer.
const FOLDED_DEVICES: RangeInclusive<usize> = 100..=400;
pub(super) const FOLDED_BYTES: usize = 2 << 20;
/// One person's share of that. A device that wants more commits it in a turn of its own.
pub(super) const PERSON_BYTES: usize = FOLDED_BYTES / 8;
/// Each fold costs every member a dear path, so a crowd is left to gather for this long, or until
/// nobody has joined it for a moment.
const GATHERING: Duration = Duration::from_millis(1000);
const LULL: Duration = Duration::from_millis(100);
/// How long a place is kept for a device that has yet to read its commit and ask again.
const RESERVATION: Duration = Duration::from_secs(3);

pub(super) struct Waiter {
    pub(super) member: Candidate,
    pub(super) need: Need,
    pub(super) since: Instant,
    part: Part,
    /// A holder has left its proposals out before.
    slighted: bool,
    /// Its commit would close the window, so an early turn is of no use to it.
    pub(super) closes_window: bool,
}

/// A waiter's part in this epoch's collection.
#[derive(Default)]
enum Part {
    #[default]
    None,
    Invited,
    Proposed(Validated),
    /// Its proposals have been given to a holder.
    Handed(Validated),
}

/// One device's proposals, which the leader has validated.
#[derive(Default)]
struct Validated {
    proposals: Vec<Bytes>,
    adds: Vec<ForeignAdd>,
    bytes: usize,
}

/// A place in the queue, by when its device began to wait.
struct Reserved {
    device: DeviceId,
    since: Instant,
    until: Instant,
}

#[derive(Default)]
pub(super) struct Queue {
    /// The longest-waiting first.
    waiters: Vec<Waiter>,
    /// The waiter that was last given a turn.
    holder: Option<Waiter>,
    reserved: Vec<Reserved>,
    /// The largest that the present crowd has been.
    peak: usize,
}

impl Queue {
    /// Notes what a device needs. It keeps its place if it has one.
    pub(super) fn ask(&mut self, member: Candidate, need: Need, now: Instant) {
        match (self.waiter(member.device()), need) {
            (_, Need::Nothing) => self.retain(|other| other.device() != member.device()),
            // Its proposals were left out, so it is still owed a turn of its own.
            (Some(waiter), Need::Proposal) if waiter.need == Need::Turn => waiter.member = member,
            (Some(waiter), _) => (waiter.member, waiter.need) = (member, need),
            (None, _) => {
                let own = self.reserved.extract_if(.., |it| it.device == member.device()).last();
                let since = own.filter(|it| now < it.until).map(|it| it.since);
                let place = since.and_then(|at| self.waiters.iter().position(|it| at <= it.since));
                let since = since.unwrap_or(now);
                let waiter = Waiter {
                    member,
                    need,
                    since,
                    part: Part::None,
                    slighted: false,
                    closes_window: false,
                };
                self.waiters.insert(place.unwrap_or(self.waiters.len()), waiter);
            }
        }
    }

    /// Keeps a device's valid proposals for the current epoch, if they fit its owner's share.
    pub(super) fn propose(
        &mut self,
        author: Candidate,
        proposals: Vec<Bytes>,
        adds: Vec<ForeignAdd>,
        now: Instant,
    ) -> Result<(), Denial> {
        let bytes: usize = proposals.iter().map(Bytes::len).sum();
        let siblings = (self.waiters.iter())
            .filter(|it| it.member.owner == author.owner && it.member.device() != author.device());
        let fits = bytes + siblings.map(Waiter::proposed_bytes).sum::<usize>() <= PERSON_BYTES;
        self.ask(author, if fits { Need::Proposal } else { Need::Turn }, now);
        if let Some(waiter) = self.waiter(author.device()) {
            let validated = fits.then_some(Validated { proposals, adds, bytes });
            waiter.part = validated.map_or(Part::None, Part::Proposed);
        }
        let denial = || Reason::Queued.because("these are too large to fold in; wait for a turn");
        fits.then_some(()).ok_or_else(denial)
    }

    /// Takes a device out for its turn, and remembers what it needed.
    pub(super) fn start_turn(&mut self, device: DeviceId) {
        let place = self.waiters.iter().position(|waiter| waiter.member.device() == device);
        self.holder = place.map(|place| self.waiters.remove(place));
    }

    /// Lets the latest holder have its place again, if it is this device and soon asks.
    pub(super) fn keep_place(&mut self, device: DeviceId, now: Instant) {
        self.reserved.retain(|it| now < it.until);
        if let Some(Waiter { since, .. }) = self.holder.take_if(|it| it.member.device() == device) {
            self.reserved.push(Reserved { device, since, until: now + RESERVATION });
        }
    }

    /// Whether the latest turn went to a device that had asked to rejoin.
    pub(super) fn is_holder_rejoining(&self) -> bool {
        self.holder.as_ref().is_some_and(Waiter::is_rejoining)
    }

    /// Puts the latest holder first again, as another's late commit has cut its turn short.
    pub(super) fn restore_holder(&mut self) {
        if let Some(holder) = self.holder.take() {
            self.retain(|other| other.device() != holder.member.device());
            self.waiters.insert(0, Waiter { part: Part::None, ..holder });
        }
    }

    /// Gives the holder of an early turn its place again, as its commit has to wait. If another has
    /// been invited meanwhile, it goes last.
    pub(super) fn put_off(&mut self, member: Candidate, now: Instant) {
        self.keep_place(member.device(), now);
        self.retain(|other| other.device() != member.device());
        self.ask(member, Need::Turn, now);
        self.waiter(member.device()).into_iter().for_each(|it| it.closes_window = true);
    }

    /// Moves a person's devices to the back, so that people take turns and not devices.
    pub(super) fn send_back(&mut self, owner: Owner, now: Instant) {
        let own: Vec<_> = self.waiters.extract_if(.., |it| it.member.owner == owner).collect();
        self.waiters.extend(own.into_iter().map(|waiter| Waiter { since: now, ..waiter }));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Waiter> + Clone {
        self.waiters.iter()
    }

    pub(super) fn retain(&mut self, stays: impl Fn(Candidate) -> bool) {
        self.waiters.retain(|waiter| stays(waiter.member));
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
        let first = crowd.first().map_or(0, |waiter| leaf(waiter.member.device()));
        let level = |waiter: &Waiter| (leaf(waiter.member.device()) ^ first).checked_ilog2();
        crowd.sort_by_cached_key(|waiter| level(waiter));
        self.peak = self.peak.max(crowd.len());
        let most = (self.peak / 3).clamp(*FOLDED_DEVICES.start(), *FOLDED_DEVICES.end());
        if let Some(too_high) = crowd.get(most).map(|waiter| level(waiter)) {
            let below = crowd.partition_point(|waiter| level(waiter) < too_high);
            crowd.truncate(below.max(CROWD));
        }
        let invited = crowd.into_iter().map(|waiter| {
            waiter.part = Part::Invited;
            waiter.member.origin
        });
        invited.collect()
    }

    /// How many of the invited have not answered.
    pub(super) fn silent(&self) -> usize {
        self.waiters.iter().filter(|waiter| matches!(waiter.part, Part::Invited)).count()
    }

    /// Those that are only slow will ask again.
    pub(super) fn drop_silent(&mut self) {
        self.waiters.retain(|waiter| !matches!(waiter.part, Part::Invited));
    }

    /// As many of the others' proposals as this device can fold in, and the additions among them.
    pub(super) fn hand_proposals(
        &mut self,
        holder: DeviceId,
        room: &mut Room,
    ) -> (Vec<Bytes>, Vec<ForeignAdd>) {
        let (mut proposals, mut adds, mut bytes) = (Vec::new(), Vec::new(), 0);
        for waiter in self.waiters.iter_mut().filter(|waiter| waiter.member.device() != holder) {
            let (Part::Proposed(own) | Part::Handed(own)) = &mut waiter.part else { continue };
            if bytes + own.bytes > FOLDED_BYTES {
                break;
            }
            if room.reserve(&own.adds) {
                bytes += own.bytes;
                proposals.extend_from_slice(&own.proposals);
                adds.extend_from_slice(&own.adds);
                waiter.part = Part::Handed(std::mem::take(own));
            } else {
                // If the group is full, it is the author's own commit that should be refused.
                (waiter.need, waiter.part) = (Need::Turn, Part::None);
            }
        }
        (proposals, adds)
    }

    /// The next holder is given no proposals, so it will not have left any out.
    pub(super) fn take_back_proposals(&mut self) {
        for waiter in &mut self.waiters {
            if let Part::Handed(own) = &mut waiter.part {
                waiter.part = Part::Proposed(std::mem::take(own));
            }
        }
    }

    /// Drops the proposals of an epoch that has ended, once those that it served have left.
    /// Returns whether its commit left out a whole crowd.
    ///
    /// Folding alone could starve a device, so one that was left out gets a turn of its own. A
    /// crowd would take too long over that, so it is first folded once more.
    pub(super) fn end_epoch(&mut self) -> bool {
        let is_left_out = |waiter: &Waiter| matches!(waiter.part, Part::Handed(_));
        // A holder must leave out a proposal with a bad membership tag, which the leader cannot
        // check. Counting people keeps one from having an honest holder put in backoff that way.
        let left_out = self.waiters.iter().filter(|waiter| is_left_out(waiter));
        let crowd = HashSet::from_iter(left_out.map(|waiter| waiter.member.owner)).len() >= CROWD;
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
        self.waiters.iter_mut().find(|waiter| waiter.member.device() == device)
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

    fn proposed_bytes(&self) -> usize {
        match &self.part {
            Part::Proposed(own) | Part::Handed(own) => own.bytes,
            Part::None | Part::Invited => 0,
        }
    }

    fn is_foldable(&self) -> bool {
        self.need == Need::Proposal && matches!(self.part, Part::None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the folds of a crowd that fills the first leaves of a tree.
    fn folds(queue: &mut Queue, crowd: u64) -> Vec<usize> {
        for low in 0..crowd {
            queue.ask(Candidate::numbered(low), Need::Proposal, Instant::now());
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
