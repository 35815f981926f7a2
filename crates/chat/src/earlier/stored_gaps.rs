//! Finding the gaps that an earlier release stored, and did not note for the [intake](super::intake).

use std::collections::BTreeMap;

use hawser_device::Device;
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::store::Store;
use crate::preferences::Line;
use crate::timeline::{Kind, Position};

/// How many of a store's pages are read in one step.
const PAGES: usize = 64;

/// A pass over the device's own entries.
#[derive(Default, Serialize, Deserialize)]
pub(super) enum Search {
    #[default]
    Done,
    Due,
    /// The groups that are left, each with the position that it has reached.
    Under(BTreeMap<GroupId, Position>),
}

impl Search {
    /// Takes a step, and gives `note` each notice. Returns whether there was one to take.
    pub(super) fn advance<S: Store>(
        &mut self,
        device: &Device,
        store: &mut S,
        mut note: impl FnMut(GroupId, &Kind),
    ) -> Result<bool, S::Error> {
        let groups = match self {
            Self::Done => return Ok(false),
            Self::Due => {
                *self = Self::Under(device.groups().map(|it| (it.id(), 0)).collect());
                return Ok(true);
            }
            Self::Under(groups) => groups,
        };
        for _ in 0..PAGES {
            let Some(mut next) = groups.first_entry() else {
                *self = Self::Done;
                break;
            };
            let lines = store.lines(*next.key(), *next.get(), Position::MAX)?;
            for (_, line) in &lines {
                if let Line::Notice(kind) = line {
                    note(*next.key(), kind);
                }
            }
            match lines.last() {
                Some((position, _)) => next.insert(*position),
                None => next.remove(),
            };
        }
        Ok(true)
    }
}
