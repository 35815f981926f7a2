//! What a client is doing now. None of it is saved.

use std::collections::BTreeMap;

use hawser_chat::timeline::Position;
use hawser_device::{Transfer, Trouble, Wait};
use hawser_protocol::GroupId;

use super::Error;
use super::clock::BootClock;

/// How a [`Client`](super::Client) stands, for a status line or a progress bar.
#[derive(Debug, Clone, Default)]
pub struct State {
    /// The last entry of the timeline.
    pub newest: Position,
    /// Whether this process runs the device at present. If not, another does, and the relay, the
    /// failed dials, the backlogs and the transfers are that one's.
    pub running: bool,
    /// The name of the relay that serves the device. One that is stalled does not.
    pub relay: Option<String>,
    /// Whether any relay has served this process.
    pub has_connected: bool,
    /// Whether any has answered a dial, and so may have heard the device's greeting.
    pub has_reached: bool,
    /// Why each address could not be reached, since a relay last answered a dial.
    pub dial_failures: BTreeMap<String, String>,
    /// Whether something is waiting for room on the relays' disks.
    pub relays_full: bool,
    /// For each group that is catching up: the records done, and how many there were.
    pub backlogs: BTreeMap<GroupId, (u64, u64)>,
    /// For each group that this process is behind in, a number that changes as it takes a seat, reads a
    /// record, saves commits, or receives part of a long frame. It changes too as an addition goes on. A change alone wakes nobody.
    pub headway: BTreeMap<GroupId, u64>,
    /// How many groups' backlogs the timeline has only in part, whichever process is fetching them.
    pub partial_backlogs: usize,
    /// The groups whose next message [waits](hawser_device::GroupView::next_wait), and what for.
    pub waits: BTreeMap<GroupId, Wait>,
    /// The groups that are in [trouble](hawser_device::GroupView::trouble).
    pub troubled: BTreeMap<GroupId, Trouble>,
    /// The files that the device is sending or fetching.
    pub transfers: Vec<Transfer>,
    /// A number that changes as history is sent to the person's other devices, or taken from them.
    pub sibling_steps: u64,
    /// How many [announcements](hawser_device::Device::announcements) the user has yet to see.
    pub announcements: usize,
    /// See [`Device::clock_skew_ms`](hawser_device::Device::clock_skew_ms).
    pub clock_skew_ms: Option<i64>,
    /// The relays' time, which goes on from their greeting however the wall clock is set.
    pub(super) relay_clock: Option<BootClock>,
    /// Why nothing more will come from the relays, if nothing will. A database that is locked or full
    /// is here only until it is tried again.
    pub failure: Option<Error>,
    /// How often it has been found so.
    pub(super) transient_faults: u64,
}

impl State {
    /// Why no relay serves the device, in one line, if more is known than that none has answered.
    /// Each reason is given once, with one of its addresses.
    pub fn why_offline(&self) -> Option<String> {
        let mut addresses = BTreeMap::<_, Vec<_>>::new();
        for (address, reason) in &self.dial_failures {
            addresses.entry(reason).or_default().push(address);
        }
        let lines = addresses.iter().map(|(reason, addresses)| match addresses.len() - 1 {
            0 => format!("{}: {reason}", addresses[0]),
            more => format!("{} and {more} more: {reason}", addresses[0]),
        });
        Some(Vec::from_iter(lines).join("; ")).filter(|it| self.relay.is_none() && !it.is_empty())
    }

    /// Forgets what ends with a spell of running the device, or of watching another run it.
    pub(super) fn hand_over(&mut self, running: bool) {
        let Self { newest, has_connected, has_reached, clock_skew_ms, relay_clock, .. } = *self;
        let failure = self.failure.take();
        *self = Self {
            newest,
            running,
            has_connected,
            has_reached,
            clock_skew_ms,
            relay_clock,
            failure,
            transient_faults: self.transient_faults,
            ..<_>::default()
        };
    }

    pub(super) fn differs_from(&self, other: &Self) -> bool {
        (self.newest, self.running, &self.relay, &self.backlogs, self.failure.is_some())
            != (other.newest, other.running, &other.relay, &other.backlogs, other.failure.is_some())
            || self.transient_faults != other.transient_faults
            || (&self.dial_failures, &self.waits) != (&other.dial_failures, &other.waits)
            || (&self.transfers, self.relays_full) != (&other.transfers, other.relays_full)
            || (&self.troubled, self.partial_backlogs) != (&other.troubled, other.partial_backlogs)
    }
}
