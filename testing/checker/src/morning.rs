//! The waits by which a workload with a `[night]` is judged.

use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, Spread};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MorningWaits {
    /// From a return until the reply in the opened group is saved. The device learns that from the
    /// group's log, so it has then read all that came before.
    pub(crate) reply: Histogram,
    /// From a return until all that was owed has been read.
    pub(crate) backlog: Histogram,
    /// Everyone else's, outside failovers.
    pub(crate) wait: Histogram,
    pub(crate) excess: Histogram,
    pub(crate) removal: Histogram,
    /// The excess of what was sent before the first return, to compare with.
    pub(crate) before: Histogram,
}

impl MorningWaits {
    pub(crate) fn merge(&mut self, mut other: Self) {
        self.histograms_mut().into_iter().zip(other.histograms_mut()).for_each(|(a, b)| a.merge(b));
    }

    pub(crate) fn histograms_mut(&mut self) -> [&mut Histogram; 6] {
        [
            &mut self.reply,
            &mut self.backlog,
            &mut self.wait,
            &mut self.excess,
            &mut self.removal,
            &mut self.before,
        ]
    }

    pub(crate) fn rows(&self) -> [(&'static str, Spread); 6] {
        [
            ("reply", self.reply.spread()),
            ("backlog", self.backlog.spread()),
            ("others", self.wait.spread()),
            ("excess", self.excess.spread()),
            ("removal", self.removal.spread()),
            ("before", self.before.spread()),
        ]
    }
}
