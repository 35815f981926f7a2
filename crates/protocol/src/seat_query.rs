//! The encoding of a SeatQuery's partitions.

use std::collections::BTreeSet;

use crate::wire::SeatQuery;

impl SeatQuery {
    /// A query by a device at this epoch, about the members in these partitions.
    pub fn new(id: u64, epoch: u64, partitions: &BTreeSet<u16>) -> Self {
        let partitions = partitions.iter().flat_map(|it| it.to_be_bytes()).collect();
        Self { id, epoch, partitions }
    }

    /// The [partitions](crate::DeviceId::partition) that it asks about.
    pub fn partitions(&self) -> BTreeSet<u16> {
        self.partitions.as_chunks().0.iter().copied().map(u16::from_be_bytes).collect()
    }
}
