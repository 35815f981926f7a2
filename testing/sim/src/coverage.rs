//! How often each fault and each path of recovery was really hit.

use std::collections::BTreeMap;
use std::fmt;

/// Counts by name, over one run or many.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, Count>);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Count {
    hits: u64,
    runs: u64,
}

impl Coverage {
    pub(crate) fn hit(&mut self, name: &str) {
        self.add(name, 1);
    }

    pub(crate) fn add(&mut self, name: &str, hits: u64) {
        match self.0.get_mut(name) {
            Some(count) => count.hits += hits,
            None if hits > 0 => drop(self.0.insert(name.into(), Count { hits, runs: 1 })),
            None => {}
        }
    }

    /// Adds the counts of other runs.
    pub fn merge(&mut self, other: Self) {
        for (name, Count { hits, runs }) in other.0 {
            let total = self.0.entry(name).or_default();
            (total.hits, total.runs) = (total.hits + hits, total.runs + runs);
        }
    }

    /// How many times this happened.
    pub fn hits(&self, name: &str) -> u64 {
        self.0.get(name).map_or(0, |count| count.hits)
    }
}

/// A Markdown table.
impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| {:<58} | {:>12} | {:>8} |", "What happened", "Times", "In seeds")?;
        writeln!(f, "|{:-<60}|{:->14}|{:->10}|", "", ":", ":")?;
        let mut rows = self.0.iter();
        rows.try_for_each(|(name, it)| {
            writeln!(f, "| {name:<58} | {:>12} | {:>8} |", it.hits, it.runs)
        })
    }
}
