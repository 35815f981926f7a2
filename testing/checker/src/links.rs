//! The waits of devices on a poor link, which are kept apart from everybody else's.

use hawser_workload::Workload;
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

/// Those of one `[[link]]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LinkWaits {
    pub(crate) name: String,
    /// Of deliveries from devices on no such link: in unnamed groups, and then in each named one.
    pub(crate) excess: Vec<(String, Histogram)>,
    /// From a commit until the device that it added had entered the group, less its time offline.
    pub(crate) entry: Histogram,
}

impl LinkWaits {
    pub(crate) fn for_each_link(workload: &Workload) -> Vec<Self> {
        let groups = ["unnamed"].into_iter().chain(workload.groups.iter().map(|it| &*it.name));
        let excess = Vec::from_iter(groups.map(|name| (name.to_owned(), Histogram::default())));
        let waits = |name| Self { name, excess: excess.clone(), entry: Histogram::default() };
        workload.links.iter().map(|link| waits(link.name.clone())).collect()
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.excess.iter_mut().zip(&other.excess).for_each(|(a, b)| a.1.merge(&b.1));
        self.entry.merge(&other.entry);
    }

    pub(crate) fn histograms_mut(&mut self) -> impl Iterator<Item = &mut Histogram> {
        self.excess.iter_mut().map(|(_, waits)| waits).chain([&mut self.entry])
    }
}
