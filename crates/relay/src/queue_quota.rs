//! Each person's share of the memory in which commands wait for the node's thread.
//!
//! A command is charged before it is queued, and its [`Charge`] goes with it. Dropping that, on any
//! thread, gives the memory back.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::HashMap;
use hawser_protocol::wire::{Message, Removal, Request, request::Kind};
use hawser_protocol::{AccountId, DeviceId};

/// With this much waiting for a node in all, every share shrinks to [`MODEST`]. One person can bring
/// that about, so it must leave the others room for a flight of messages or of a file's slices.
pub(crate) const NODE_BYTES: usize = 48 << 20;
/// A person may queue one more command while those that wait weigh less than this.
const SHARE: usize = 8 << 20;
/// So may a device with less than this waiting, if the command weighs at most [`MODEST`]. Otherwise
/// a thief could use up the share, and keep the phone's owner from revoking it.
const LITTLE: usize = 64 << 10;
const MODEST: usize = 1 << 20;
/// What a command weighs besides its contents, so that a queue of small ones is short too.
pub(crate) const COMMAND_BYTES: usize = 2048;

/// A person has a share for each of these.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Pool {
    /// Hellos that have not been accepted, which a revoked phone can still send.
    Hellos,
    /// The cursors of a Hello or an Offers, which can be refused only by ending the session.
    Cursors,
    Requests,
}

/// Who pays for a command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Payer {
    pub(crate) person: AccountId,
    pub(crate) device: DeviceId,
    pub(crate) pool: Pool,
}

/// What a command counts against its sender, until this is dropped.
#[derive(Debug)]
pub struct Charge {
    pub(crate) payer: Payer,
    weight: usize,
    totals: [Arc<AtomicUsize>; 2],
    /// That of the edge by which it came.
    edge_total: Option<Arc<AtomicUsize>>,
}

impl Charge {
    /// The bytes that it stands for.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Has it count against an edge too.
    pub(crate) fn and_to(mut self, edge_total: &Arc<AtomicUsize>) -> Self {
        edge_total.fetch_add(self.weight, Relaxed);
        self.edge_total = Some(edge_total.clone());
        self
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let totals = self.totals.iter().chain(&self.edge_total);
        totals.for_each(|total| _ = total.fetch_sub(self.weight, Relaxed));
    }
}

/// The weight of the commands that wait, of those that came by one way.
#[derive(Debug, Default)]
pub(crate) struct QueueQuota {
    people: HashMap<(AccountId, Pool), Arc<AtomicUsize>>,
    devices: HashMap<Payer, Arc<AtomicUsize>>,
    /// Whether the node has more than [`NODE_BYTES`] waiting.
    pub(crate) is_short: bool,
}

impl QueueQuota {
    /// Whether a command with contents of this size may be queued.
    pub(crate) fn admits(&self, payer: Payer, bytes: usize) -> bool {
        self.admits_with(payer, bytes <= MODEST)
    }

    /// The same, with the caller's own idea of what is modest.
    pub(crate) fn admits_with(&self, payer: Payer, is_modest: bool) -> bool {
        let waiting = |total: Option<&Arc<AtomicUsize>>| total.map_or(0, |it| it.load(Relaxed));
        let share = if self.is_short { MODEST } else { SHARE };
        waiting(self.people.get(&(payer.person, payer.pool))) < share
            || (is_modest && waiting(self.devices.get(&payer)) < LITTLE)
    }

    pub(crate) fn charge(&mut self, payer: Payer, bytes: usize) -> Charge {
        let person = self.people.entry((payer.person, payer.pool)).or_default();
        let totals = [person.clone(), self.devices.entry(payer).or_default().clone()];
        let weight = COMMAND_BYTES + bytes;
        totals.iter().for_each(|total| _ = total.fetch_add(weight, Relaxed));
        Charge { payer, weight, totals, edge_total: None }
    }

    /// Forgets those who have nothing waiting.
    pub(crate) fn forget_idle(&mut self) {
        self.people.retain(|_, total| Arc::strong_count(total) > 1);
        self.devices.retain(|_, total| Arc::strong_count(total) > 1);
    }
}

/// The memory of a decoded request: its bytes, and the items of its lists.
pub(crate) fn footprint(request: &Request) -> usize {
    let nested = |it: &Removal| {
        size_of_val(&it.targets[..]) + size_of_val(&it.siblings[..]) + size_of_val(&it.accounts[..])
    };
    let lists = request.kind.as_ref().map_or(0, |kind| match kind {
        Kind::Hello(it) => size_of_val(&it.cursors[..]) + size_of_val(&it.unfollowed[..]),
        Kind::PostGapNote(_) | Kind::ReadGapAnswer(_) | Kind::OfferSeats(_) => 0,
        Kind::LastKnown(it) => {
            size_of_val(&it.going[..]) + it.roll.as_ref().map_or(0, |it| size_of_val(&it.facts[..]))
        }
        Kind::Offers(it) => size_of_val(&it.cursors[..]),
        Kind::Credit(it) => size_of_val(&it.open[..]),
        Kind::Ask(it) => {
            size_of_val(&it.removals[..])
                + size_of_val(&it.additions[..])
                + it.removals.iter().map(nested).sum::<usize>()
        }
        Kind::Propose(it) => it.proposals.len() * size_of::<Bytes>(),
        Kind::Commit(it) => it.proposals.len() * size_of::<Bytes>(),
        Kind::Stock(it) => it.one_time.len() * size_of::<Bytes>(),
        Kind::Post(it) => size_of_val(&it.mentions[..]),
        Kind::DatedPost(it) => size_of_val(&it.post.mentions[..]),
        Kind::BlockList(it) => {
            size_of_val(&it.entries[..])
                + size_of_val(&it.lifted[..])
                + size_of_val(&it.answers[..])
        }
        Kind::PushReport(it) => size_of_val(&it.cursors[..]),
        Kind::PackedPost(_)
        | Kind::ChunkCredit(_)
        | Kind::Resume(_)
        | Kind::Sleep(_)
        | Kind::Hold(_)
        | Kind::Create(_)
        | Kind::Enter(_) => 0,
        Kind::Ping(_) | Kind::Follow(_) | Kind::Unfollow(_) => 0,
        Kind::Lookup(it) => size_of_val(&it.devices[..]) + size_of_val(&it.names[..]),
        Kind::Claim(_) | Kind::Amend(_) | Kind::GiveBack(_) | Kind::Register(_) => 0,
        Kind::Upload(_) | Kind::Fetch(_) | Kind::ReadRange(_) => 0,
    });
    request.encoded_len() + lists
}
