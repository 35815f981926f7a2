//! `--scale K`: a smaller run in which each device and group carries about the load it had.

use crate::error::Error;
use crate::workload::Workload;

impl Workload {
    /// Scales down by the factor `k`, as `workloads/FORMAT.md` says. A factor of 1 changes nothing.
    pub fn scaled(mut self, k: f64) -> Result<Self, Error> {
        if !(1.0..=1e9).contains(&k) {
            return Err(Error::invalid("--scale", "a number of at least 1"));
        }
        if k == 1.0 {
            return Ok(self);
        }
        let divide = |n: u32| (f64::from(n) / k).ceil() as u32;
        let population = &mut self.population;
        population.devices = divide(population.devices);
        population.groups = divide(population.groups);
        if population.devices < 3 {
            return Err(Error::invalid("--scale", "small enough to leave three devices"));
        }
        let cap = population.devices / 4;
        population.size_max = population.size_max.min(cap).max(3);
        self.traffic.rate = (self.traffic.rate / k).ceil();
        self.cluster.nodes = self.cluster.nodes.map(|n| n.min(3).max(divide(n)));
        self.cluster.edges = self.cluster.edges.map(|n| n.min(2).max(divide(n)));
        let capped = |size: u32| size.min(cap).max(2);
        for event in &mut self.events {
            event.count = match event.group.map(|named| self.groups[named].size) {
                None => divide(event.count),
                Some(size) => {
                    (u64::from(event.count) * u64::from(capped(size))).div_ceil(size.into()) as u32
                }
            };
        }
        for group in &mut self.groups {
            group.size = capped(group.size);
        }
        if let Some(night) = &mut self.night {
            night.devices = divide(night.devices);
            night.crews = night.crews.min(night.devices);
        }
        self.night.iter().try_for_each(|night| night.check(&self))?;
        self.scale *= k;
        Ok(self)
    }
}
