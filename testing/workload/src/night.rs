//! `[night]`: a crowd that returns, each device far behind in several groups.
//!
//! Playing a whole population's night would take as long as the night. So only the groups that
//! those devices missed have a past, and they come in *crews* that share their groups. A crew's
//! devices have consecutive numbers, so that one part can play it.

use std::ops::Range;

use crate::error::Error;
use crate::ids::{DeviceId, GroupId};
use crate::random::{Random, Stream, mix};
use crate::section::{Section, count};
use crate::time::Time;
use crate::workload::{Night, Workload};

pub(crate) const KEYS: &str = "devices crews missed epoch_messages hours at_s over_s link abroad";

/// The members of each crew who stay online, and write its night.
pub(crate) const WRITERS: u32 = 3;

pub(crate) fn parse(mut s: Section, workload: &Workload) -> Result<Option<Night>, Error> {
    if s.is_empty() {
        return Ok(None);
    }
    let night = Night {
        devices: s.count("devices", None, 1..=u32::MAX)?,
        crews: s.count("crews", None, 1..=u32::MAX)?,
        missed: s.value("missed", None, "a list of counts", |value| {
            let counts: Option<Vec<_>> = value.as_array()?.iter().map(count).collect();
            counts.filter(|it| !it.is_empty())
        })?,
        epoch_messages: s.count("epoch_messages", Some(1000), 1..=u32::MAX)?,
        hours: s.number("hours", Some(8.0), 0.0..=696.0)?,
        at_s: s.number("at_s", Some(0.0), 0.0..=workload.duration_s)?,
        over_s: s.number("over_s", None, 0.0..=workload.duration_s)?,
        link: s.optional("link", "the name of a [[link]]", |value| {
            workload.links.iter().position(|link| value.as_str() == Some(&link.name))
        })?,
        abroad: s.value("abroad", Some(false), "true or false", |value| value.as_bool())?,
    };
    s.ensure(night.at_s + night.over_s <= workload.duration_s, "over_s", "within duration_s")?;
    s.ensure(workload.days == 0, "hours", "absent if time is accelerated")?;
    night.check(workload)?;
    Ok(Some(night))
}

impl Night {
    /// Whether the population has room for it.
    pub(crate) fn check(&self, workload: &Workload) -> Result<(), Error> {
        let population = &workload.population;
        let groups = u64::from(self.crews) * self.missed.len() as u64;
        if self.crews > self.devices || groups > population.groups.into() {
            let expected = "at most night.devices, and few enough for population.groups";
            return Err(Error::invalid("night.crews", expected));
        }
        if self.devices.div_ceil(self.crews).saturating_add(WRITERS) > self.stride(workload) {
            return Err(Error::invalid("night.devices", "few enough for population.devices"));
        }
        Ok(())
    }

    /// How many groups it takes, from the first.
    pub(crate) fn groups(&self) -> u32 {
        self.crews * self.missed.len() as u32
    }

    /// The crew of one of those, and the messages that it missed there.
    pub(crate) fn of_group(&self, group: u32) -> (u32, u32) {
        let each = self.missed.len() as u32;
        (group / each, self.missed[(group % each) as usize])
    }

    /// The numbers of a crew's devices, of which the first are its [`WRITERS`].
    pub(crate) fn crew(&self, workload: &Workload, crew: u32) -> Range<u32> {
        let first = crew * self.stride(workload);
        let returning = self.devices / self.crews + u32::from(crew < self.devices % self.crews);
        first..first + WRITERS + returning
    }

    fn stride(&self, workload: &Workload) -> u32 {
        workload.population.devices / self.crews
    }
}

/// One device's return from the night. It opens a group and replies there at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waking {
    /// Who.
    pub device: DeviceId,
    /// When.
    pub at: Time,
    /// Where.
    pub group: GroupId,
}

impl Workload {
    /// When `device` returns from the [`Night`], if it does. No other draw depends on it.
    pub fn waking(&self, device: DeviceId) -> Option<Waking> {
        let (night, (crew, place)) = self.night.as_ref().zip(self.place_in_crew(device))?;
        (place >= WRITERS).then(|| {
            let draw = Random::new(mix(self.seed) ^ u64::from(device.0), Stream::Night).unit();
            let at = Time::from_secs(night.at_s + draw * night.over_s);
            Waking { device, at, group: GroupId(crew * night.missed.len() as u32) }
        })
    }

    /// A device's crew, and its place among that's members.
    pub(crate) fn place_in_crew(&self, device: DeviceId) -> Option<(u32, u32)> {
        let night = self.night.as_ref()?;
        let crew = Some(device.0 / night.stride(self)).filter(|crew| *crew < night.crews)?;
        let members = night.crew(self, crew);
        members.contains(&device.0).then(|| (crew, device.0 - members.start))
    }

    /// Every return from the night.
    pub(crate) fn wakings(&self) -> impl Iterator<Item = Waking> {
        let crews = self.night.iter().flat_map(|it| (0..it.crews).map(|crew| it.crew(self, crew)));
        crews.flatten().filter_map(|device| self.waking(DeviceId(device)))
    }

    /// How many of the unnamed groups, from the first, are the night's.
    pub(crate) fn night_groups(&self) -> u32 {
        self.night.as_ref().map_or(0, Night::groups)
    }
}
