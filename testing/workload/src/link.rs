//! Classes of poor connection, and which devices are on them.

use crate::error::Error;
use crate::ids::DeviceId;
use crate::random::{Random, Stream, mix};
use crate::section::Section;
use crate::workload::{Link, Workload};

pub(crate) const KEYS: &str = "name share down_kbit_s up_kbit_s rtt_ms outage_every_s outage_s";

/// Reads one `[[link]]`, given those before it.
pub(crate) fn parse(mut s: Section, earlier: &[Link]) -> Result<Link, Error> {
    let unused = |name: &&str| earlier.iter().all(|it| it.name != *name);
    let link = Link {
        name: s
            .value("name", None, "a new name", |v| v.as_str().filter(unused).map(String::from))?,
        share: s.number("share", None, 0.0..=1.0)?,
        down_kbit_s: s.number("down_kbit_s", None, 1.0..=1e9)?,
        up_kbit_s: s.number("up_kbit_s", None, 1.0..=1e9)?,
        rtt_ms: s.number("rtt_ms", None, 0.0..=60_000.0)?,
        outage_every_s: s.number("outage_every_s", Some(f64::INFINITY), 0.1..=f64::INFINITY)?,
        outage_s: s.number("outage_s", Some(0.0), 0.0..=1e9)?,
    };
    let shares = link.share + earlier.iter().map(|it| it.share).sum::<f64>();
    s.ensure(shares <= 1.0 + 1e-9, "share", "at most 1 for all links together")?;
    Ok(link)
}

impl Workload {
    /// The index in [`Workload::links`] of the one that `device` is on. No other draw depends on it.
    pub fn link_of(&self, device: DeviceId) -> Option<usize> {
        self.links.first()?;
        if let Some(link) = self.waking(device).and_then(|_| self.night.as_ref()?.link) {
            return Some(link);
        }
        let mut left = Random::new(mix(self.seed) ^ u64::from(device.0), Stream::Links).unit();
        self.links.iter().position(|link| {
            left -= link.share;
            left < 0.0
        })
    }
}
