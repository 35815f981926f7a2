//! Group prefetching of connections.
//!
//! A connection is served a few times a second, so its state has always left the cache. Each step
//! here follows one pointer for a whole group, so that the misses overlap.
//! See journal/decisions/where-a-deliverys-cpu-goes.md.

use hawser_net::quic::Listener;

use super::Slot;
use crate::gateway::Gateway;

/// How many connections are prefetched together. Their state must fit in a core's own cache.
pub(super) const GROUP: usize = 16;

/// Prefetches the connections and sessions of the first [`GROUP`] of `upcoming` slots.
pub(super) fn connections(
    upcoming: impl Iterator<Item = usize> + Clone,
    slots: &[Option<Box<Slot>>],
    gateway: &Gateway,
    udp: &mut Listener,
) {
    let upcoming = upcoming.take(GROUP);
    let slots = upcoming.clone().filter_map(|slot| slots.get(slot)?.as_deref());
    slots.clone().for_each(hawser_net::prefetch);
    gateway.prefetch(upcoming);
    slots.clone().for_each(|it| it.connection.prefetch());
    udp.prefetch(slots.filter_map(|it| it.connection.quic_key()));
}
