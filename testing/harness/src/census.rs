//! How far the phones have come, by their own account.
//!
//! This only decides when set-up and the drain may stop. What was owed is for the checker to say.

use std::cmp::Ordering;
use std::collections::HashMap;

use hawser_workload::GroupId;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Census {
    /// Phones that are connecting, catching up or waiting for an answer.
    pub(crate) busy: u64,
    /// Those of them that had caught up, and are only changing relays.
    pub(crate) moving: u64,
    fronts: HashMap<GroupId, Front>,
}

/// The furthest that any member has read in one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Front {
    cursor: u64,
    /// The size of the group there.
    members: u64,
    arrived: u64,
    behind: u64,
}

impl Census {
    pub(crate) fn count_seat(&mut self, group: GroupId, cursor: u64, members: usize) {
        self.add(group, Front { cursor, members: members as u64, arrived: 1, behind: 0 });
    }

    fn add(&mut self, group: GroupId, other: Front) {
        let front = self.fronts.entry(group).or_default();
        let (mut ahead, rear) = match other.cursor.cmp(&front.cursor) {
            Ordering::Less => (*front, other),
            _ => (other, *front),
        };
        ahead.behind += rear.behind;
        *if ahead.cursor == rear.cursor { &mut ahead.arrived } else { &mut ahead.behind } +=
            rear.arrived;
        *front = ahead;
    }

    /// Phones that may lack something only because they have yet to catch up.
    pub(crate) fn unsettled(&self) -> u64 {
        self.busy - self.moving
    }

    /// Seats that another seat of their group has overtaken.
    pub(crate) fn behind(&self) -> u64 {
        self.fronts.values().map(|front| front.behind).sum()
    }

    /// Members that have not reached their group's front, including those yet to join or offline.
    pub(crate) fn missing(&self) -> u64 {
        self.fronts.values().map(|front| front.members.saturating_sub(front.arrived)).sum()
    }
}

impl FromIterator<Self> for Census {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let mut whole = Self::default();
        for part in parts {
            whole.busy += part.busy;
            whole.moving += part.moving;
            part.fronts.into_iter().for_each(|(group, front)| whole.add(group, front));
        }
        whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_laggard_and_an_absent_joiner_are_noticed_across_processes() {
        let part = |seats: &[(u64, usize)]| {
            let mut census = Census::default();
            seats.iter().for_each(|&(cursor, size)| census.count_seat(GroupId(0), cursor, size));
            census
        };
        let whole: Census = [part(&[(7, 3)]), part(&[(9, 4), (9, 4)])].into_iter().collect();
        assert_eq!((whole.behind(), whole.missing()), (1, 2));
    }
}
