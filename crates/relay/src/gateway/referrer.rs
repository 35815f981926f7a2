//! Choosing the devices that follow the node's [`Advice`], and a relay or an edge for each.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hawser_protocol::GroupId;
use hawser_protocol::wire::{Referral, Relay};
use rand::rngs::ChaCha12Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::readers::{LongBacklog, OpenEdges};
use crate::link::{Advice, Destination, SessionId};

/// A device that has stayed is asked again after this long, doubled each time up to so many times.
const ASK_AGAIN: (Duration, u8) = (Duration::from_secs(2), 7);
/// The most that a slow relay turns away of its newcomers. One of them may reach no other relay.
const TURNED_AWAY: f64 = 0.75;
/// A gateway looks at every session in the time of this many pieces of advice.
const SWEEP_REVIEWS: f64 = 4.0;
/// Room elsewhere is out of reach if a relay has stayed full for this long while it turned devices
/// away. Those that it has are being referred too, and would have left it some.
const OUT_OF_REACH: Duration = Duration::from_secs(15);
/// A delay below this is within the timeouts that devices have anyway.
const NEGLIGIBLE_MS: u32 = 250;
/// A device is referred to the edge of its group so many times, and then to any. That one may be out
/// of its reach.
const SHARING_ASKS: u8 = 2;
/// A device that is catching up is told that an edge gains this much, so that it goes although its user
/// is waiting. Its backlog would otherwise be the relay's to send.
const BACKLOG_GAIN_MS: u32 = 1000;
/// A relay with edges serves a user who is waiting for so long, as a move would delay the reply. Any
/// longer wait means a slow relay or a slow phone, and then a move loses little.
const AWAITED: Duration = Duration::from_secs(3);
/// Once referred, it is sent no more history for so many sweeps, in which it should have moved. That happens once.
const PAUSE_SWEEPS: u8 = 2;

/// What is known of a session's device, for referring it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Candidate {
    /// The region that it prefers, if it has said.
    pub(super) home: Option<u32>,
    /// What it has in common with others of its group, or zero.
    pub(super) affinity: u32,
    /// Set until it has caught up.
    backlog: Option<LongBacklog>,
    /// Whether its backlog has waited for an edge in vain.
    is_passed_over: bool,
    askable_at: Instant,
    times_asked: u8,
    paused_sweeps: u8,
}

impl Candidate {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            home: None,
            affinity: 0,
            backlog: None,
            is_passed_over: false,
            askable_at: now,
            times_asked: 0,
            paused_sweeps: 0,
        }
    }

    /// It lacks so many of a group's records.
    pub(super) fn note_backlog(&mut self, group: GroupId, records: u64) {
        self.backlog = self.backlog.max(LongBacklog::new(group, records));
    }

    pub(super) fn note_caught_up(&mut self) {
        self.backlog = None;
    }

    /// Whether its history is left to the edge that it has been referred to.
    pub(super) fn is_paused(&self) -> bool {
        self.paused_sweeps > 0
    }

    /// Returns whether a pause has ended.
    pub(super) fn sweep(&mut self) -> bool {
        let was_paused = self.is_paused();
        self.paused_sweeps -= u8::from(was_paused);
        was_paused && !self.is_paused()
    }

    /// Counts it as asked to move, unless it has been too lately. Returns whether it did.
    pub(super) fn try_asking(&mut self, now: Instant) -> bool {
        let may_ask = self.askable_at <= now;
        if may_ask {
            self.note_asked(now);
        }
        may_ask
    }

    fn note_asked(&mut self, now: Instant) {
        self.askable_at = now + ASK_AGAIN.0 * (1 << self.times_asked);
        self.times_asked = ASK_AGAIN.1.min(self.times_asked + 1);
    }
}

/// The latest advice, and what is left of its quotas. Those are indices of its destinations.
#[derive(Debug)]
pub(super) struct Referrer {
    rng: ChaCha12Rng,
    advice: Arc<Advice>,
    referrals: Vec<usize>,
    returns: Vec<Returns>,
    open_edges: OpenEdges,
    /// Newcomers that have been sent history since the last tick, and should not wait for a sweep.
    newcomers: BTreeSet<SessionId>,
    /// The sessions with a [long backlog](super::readers), and some that have since caught up or gone.
    pub(super) readers: BTreeSet<SessionId>,
    /// Whether that advice's shares of the backlogs have yet to be drawn.
    has_backlog_shares: bool,
    /// For newcomers, which cost least to move.
    redirects: Vec<usize>,
    /// Whether a late relay has let a newcomer in since that advice.
    has_admitted: bool,
    /// When a newcomer first found no room, since this relay last had any, and when one last did.
    full_between: Option<(Instant, Instant)>,
}

/// The quota for the devices of one region.
#[derive(Debug)]
struct Returns {
    region: u32,
    quota: Vec<usize>,
    /// Whether such a device has been passed over for want of it.
    has_run_out: bool,
}

impl Referrer {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        let (advice, referrals, returns, redirects) = Default::default();
        Self {
            rng: ChaCha12Rng::from_seed(seed),
            advice,
            referrals,
            returns,
            redirects,
            open_edges: OpenEdges::default(),
            newcomers: BTreeSet::new(),
            readers: BTreeSet::new(),
            has_backlog_shares: false,
            has_admitted: false,
            full_between: None,
        }
    }

    /// What is left of the last advice lapses, except that a region's quota is kept for about as long
    /// as a sweep takes to find its devices. While those wait to return, no others are sent there.
    pub(super) fn follow(&mut self, advice: Arc<Advice>) {
        self.full_between.take_if(|_| advice.has_room);
        (self.advice, self.has_admitted, self.has_backlog_shares) = (advice, false, true);
        let earlier = std::mem::take(&mut self.returns);
        let reserved = |to: &Destination| {
            let is_awaited = earlier.iter().any(|it| it.region == to.region && it.has_run_out);
            if is_awaited && to.returns > 0.0 { to.referrals } else { 0.0 }
        };
        self.referrals = self.draw(|to| to.referrals - reserved(to));
        self.open_edges = OpenEdges::among(&self.advice.destinations);
        self.redirects = if self.advice.is_slow { self.referrals.clone() } else { Vec::new() };
        for region in BTreeSet::from_iter(self.advice.destinations.iter().map(|to| to.region)) {
            let each = |to: &Destination| {
                if to.region == region { to.returns + reserved(to) } else { 0.0 }
            };
            let total: f64 = self.advice.destinations.iter().map(each).sum();
            let left = earlier.iter().find(|it| it.region == region).map_or(0, |it| it.quota.len());
            let kept = (left as f64).min((SWEEP_REVIEWS * total).ceil());
            let quota = self.draw(|to| each(to) * (1.0 + kept / total.max(f64::MIN_POSITIVE)));
            self.returns.push(Returns { region, quota, has_run_out: false });
        }
    }

    /// Rounds each destination's quota at random, and shuffles them together.
    fn draw(&mut self, quota: impl Fn(&Destination) -> f64) -> Vec<usize> {
        let mut drawn = Vec::new();
        for (index, quota) in self.advice.destinations.iter().map(quota).enumerate() {
            let count = if quota > 0.0 { quota + self.rng.random::<f64>() } else { 0.0 };
            drawn.extend(std::iter::repeat_n(index, count as usize));
        }
        drawn.shuffle(&mut self.rng);
        drawn
    }

    /// Where a connected device should move, if anywhere. One that is catching up is left to finish,
    /// unless this relay is slow or has edges.
    pub(super) fn refer(
        &mut self,
        now: Instant,
        device: &mut Candidate,
        is_settled: bool,
    ) -> Option<Referral> {
        if now < device.askable_at {
            return None;
        }
        if !(is_settled || self.advice.is_slow) {
            let index = self.advice.unloads.then(|| self.take_quota(device)).flatten();
            device.is_passed_over |= index.is_none();
            let index = index?;
            if device.times_asked == 0 {
                device.paused_sweeps = PAUSE_SWEEPS;
            }
            device.note_asked(now);
            let referral = referral(&self.advice.destinations[index]);
            return Some(Referral { gain_ms: referral.gain_ms.max(BACKLOG_GAIN_MS), ..referral });
        }
        let home = self.returns.iter_mut().find(|it| Some(it.region) == device.home);
        let homeward = home.and_then(|home| {
            home.has_run_out |= home.quota.is_empty();
            home.quota.pop()
        });
        let index = homeward.or_else(|| self.take_quota(device))?;
        device.note_asked(now);
        Some(referral(&self.advice.destinations[index]))
    }

    /// Whether a session may be referred although its user is waiting for a backlog.
    pub(super) fn is_overdue(&self, now: Instant, device: &Candidate) -> bool {
        self.advice.unloads && device.askable_at + AWAITED <= now
    }

    /// Where some of so many backlogs that wait for a turn should go. Each advice gives these once.
    pub(super) fn share_backlogs(&mut self, waiting: usize) -> Vec<Referral> {
        let waiting = if std::mem::take(&mut self.has_backlog_shares) { waiting } else { 0 };
        let quota = self.draw(|to| to.backlog_share * waiting as f64).into_iter();
        let to = |index: usize| referral(&self.advice.destinations[index]);
        quota.map(|index| Referral { gain_ms: BACKLOG_GAIN_MS, ..to(index) }).collect()
    }

    /// A session has a turn at history. Returns whether to send it any. A long backlog that is about to
    /// be referred is sent none, as that would only hold up the Referral, and then be sent again.
    pub(super) fn note_turn(
        &mut self,
        id: SessionId,
        device: &Candidate,
        is_awaited: bool,
    ) -> bool {
        if device.backlog.is_some() {
            self.readers.insert(id);
        }
        let is_new = self.advice.unloads && device.times_asked == 0;
        if is_new {
            self.newcomers.insert(id);
        }
        !is_new || is_awaited || device.backlog.is_none() || device.is_passed_over
    }

    pub(super) fn take_newcomers(&mut self) -> BTreeSet<SessionId> {
        std::mem::take(&mut self.newcomers)
    }

    /// A device that is up to date waits for the quota of its group's edge, which others use meanwhile.
    fn take_quota(&mut self, device: &Candidate) -> Option<usize> {
        if self.referrals.is_empty() || device.times_asked >= SHARING_ASKS {
            return self.referrals.pop();
        }
        if let Some(backlog) = device.backlog {
            let any = self.referrals.pop();
            return self.open_edges.take_reader(backlog).or(any);
        }
        let best = (device.affinity != 0).then(|| self.open_edges.of_group(device.affinity));
        let Some(best) = best.flatten() else { return self.referrals.pop() };
        let is_relay = |index: usize| self.advice.destinations[index].edge.is_none();
        let place = self.referrals.iter().rposition(|it| *it == best || is_relay(*it))?;
        Some(self.referrals.swap_remove(place))
    }

    /// Where a device should move whose history this relay cannot read. Any other is worth a try.
    pub(super) fn rescue(&mut self, now: Instant, device: &mut Candidate) -> Option<Referral> {
        let referral = (device.askable_at <= now).then(|| self.alternative())??;
        device.note_asked(now);
        Some(Referral { gain_ms: u32::MAX, ..referral })
    }

    /// Where a newcomer should go instead, if this relay is too slow to take it. A late one goes
    /// by no quota, as a newcomer that it took would cost another relay a handshake all the same.
    pub(super) fn redirect(&mut self) -> Option<Referral> {
        let Advice { is_late, delay_ms, ref destinations, .. } = *self.advice;
        let quota = self.redirects.pop();
        let is_lucky = (is_late || quota.is_some()) && !self.rng.random_bool(TURNED_AWAY);
        if is_lucky && !(is_late && std::mem::replace(&mut self.has_admitted, true)) {
            return None;
        }
        let weight = |to: &Destination| if to.gain_ms > delay_ms / 2 { to.weight } else { 0.0 };
        let better = || destinations.choose_weighted(&mut self.rng, weight).ok();
        quota.map(|index| &destinations[index]).or(is_late.then(better).flatten()).map(referral)
    }

    pub(super) fn knows_open_edge(&self) -> bool {
        self.advice.destinations.iter().any(|to| to.edge.is_some() && to.weight > 0.0)
    }

    pub(super) fn has_room_elsewhere(&self) -> bool {
        self.advice.has_room_elsewhere
    }

    /// Whether a newcomer for which this relay has no room should be left to find some elsewhere.
    pub(super) fn sends_elsewhere(&mut self, now: Instant) -> bool {
        // Devices that were shut out would have come back by now.
        self.full_between.take_if(|(_, last)| *last + 2 * OUT_OF_REACH < now);
        self.has_room_elsewhere() && {
            let (first, last) = self.full_between.get_or_insert((now, now));
            *last = now;
            now < *first + OUT_OF_REACH
        }
    }

    /// Somewhere with room, for a device that cannot be served here.
    pub(super) fn alternative(&mut self) -> Option<Referral> {
        self.advice.destinations.choose_weighted(&mut self.rng, |to| to.weight).ok().map(referral)
    }

    /// How much longer devices should wait because of the node's delay. Otherwise each would take a
    /// late acknowledgement for a fault, and leave at a pace and for a relay of its own choosing.
    pub(super) fn busy_ms(&self) -> u32 {
        match self.advice.delay_ms {
            ..NEGLIGIBLE_MS => 0,
            delay_ms => delay_ms.min(1 << 20).next_power_of_two(),
        }
    }
}

fn referral(to: &Destination) -> Referral {
    let (name, region, gain_ms) = (to.relay.clone(), to.region, to.gain_ms);
    match to.edge.clone() {
        None => Referral { relay: name, gain_ms, edge: None },
        Some(address) => {
            let edge = Relay { name, region, address, retired: false };
            Referral { relay: String::new(), gain_ms, edge: Some(edge) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where a gateway sends a device of each of 400 groups, among eight edges of which some are crowded.
    fn choices(seed: u8, crowded: usize, times_asked: u8) -> Vec<String> {
        let edge = |number| Destination {
            relay: format!("e{number}"),
            edge: Some(String::new()),
            is_crowded: number < crowded,
            referrals: 400.0,
            ..Destination::default()
        };
        let (mut referrer, now) = (Referrer::new([seed; 32]), Instant::now());
        let destinations = (0..8).map(edge).collect();
        referrer.follow(Advice { destinations, unloads: true, ..Advice::default() }.into());
        let choose = |affinity| {
            let mut device = Candidate { affinity, times_asked, ..Candidate::new(now) };
            referrer.refer(now, &mut device, affinity % 2 == 0).unwrap().edge.unwrap().name
        };
        (1..=400).map(choose).collect()
    }

    #[test]
    fn every_gateway_sends_a_group_to_the_same_edge_unless_that_is_crowded_or_has_been_tried() {
        let usual = choices(1, 0, 0);
        assert_eq!((&usual, BTreeSet::from_iter(&usual).len()), (&choices(2, 0, 0), 8));
        let mut pairs = usual.iter().zip(choices(2, 1, 0));
        assert!(pairs.all(|(usual, now)| (*usual == now) == (usual != "e0")));
        let later = choices(1, 0, SHARING_ASKS);
        assert!(usual.iter().zip(&later).filter(|(usual, later)| usual == later).count() < 100);
    }
}
