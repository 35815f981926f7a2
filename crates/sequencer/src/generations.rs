//! Which generations a direct conversation may begin under, on one [branch](crate::continuity) of a log.
//!
//! A rollback loses conversations that devices still hold, and a device cannot enter a second group under
//! one id. No relay knows which were lost, nor even that any was. So the numbers are cut into *blocks*, and
//! each branch has one *slot* of every block, by its random id. Two branches with different slots never
//! begin the same generation, whatever the clocks say, and a cold start uses up no number.

use hawser_protocol::GroupId;

use crate::stamp_key::BranchId;

/// How many slots a block has. Two branches share one once in so many times, but never a branch and its parent.
const SLOTS: u32 = 4096;
/// How many generations a slot has in each block.
const SLOT: u32 = 4;
const BLOCK: u32 = SLOTS * SLOT;
/// A device passes over the generations that it gave up making, but nobody may use the numbers up.
const SKIPPED_GENERATIONS: u32 = 256;
const SKIPPED_BLOCKS: u32 = 4;

/// Whether two branches would begin the same generations.
pub(crate) fn share_slot(one: BranchId, other: BranchId) -> bool {
    slot(one) == slot(other)
}

fn slot(branch: BranchId) -> u32 {
    branch.number() % SLOTS
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Generations {
    /// `None` for a log that has neither started cold nor been restored, and so has lost nothing. That
    /// counts from 0, and the first block is left to it.
    pub(crate) branch: Option<BranchId>,
    /// None is lower, since a restore.
    pub(crate) least: u32,
}

impl Generations {
    /// The first that may begin, from this one on.
    pub(crate) fn next_from(self, generation: u32) -> u32 {
        let from = generation.max(self.least);
        let Some(branch) = self.branch else { return from };
        let (from, offset) = (from.max(BLOCK), slot(branch) * SLOT);
        let start = from - from % BLOCK + offset;
        let own = if from < start + SLOT { from.max(start) } else { start + BLOCK };
        // Two people who have used up the blocks go on one by one.
        if own <= GroupId::LAST_GENERATION { own } else { from }
    }

    /// How far beyond the next generation a Create may go.
    pub(crate) fn most_skipped(self) -> u32 {
        if self.branch.is_some() { SKIPPED_BLOCKS * BLOCK } else { SKIPPED_GENERATIONS }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn on_branch(number: u64, least: u32) -> Generations {
        Generations { branch: Some(BranchId::in_tag(number << 44)), least }
    }

    fn first_hundred(of: Generations) -> Vec<u32> {
        std::iter::successors(Some(of.next_from(0)), |it| Some(of.next_from(it + 1)))
            .take(100)
            .collect()
    }

    #[test]
    fn no_two_slots_have_a_generation_in_common_nor_any_with_the_trunk() {
        let trunk = Generations { branch: None, least: 0 };
        let all = (1..=u64::from(SLOTS)).map(|it| on_branch(it, 0)).chain([trunk]);
        let distinct = BTreeSet::from_iter(all.flat_map(first_hundred));
        assert_eq!(distinct.len(), 100 * (SLOTS as usize + 1));
    }

    #[test]
    fn generations_rise_from_a_restores_least_and_outlast_the_blocks() {
        let restored = on_branch(7, 7_500_000);
        assert!(first_hundred(restored).is_sorted_by(|one, two| one < two));
        assert!((7_500_000..7_500_000 + BLOCK).contains(&restored.next_from(0)));
        let late = GroupId::LAST_GENERATION - 5;
        assert_eq!(restored.next_from(late), late);
    }
}
