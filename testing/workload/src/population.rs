//! The devices and groups, and the seating that changes as the plan is drawn.

use std::collections::HashSet;
use std::ops::Range;

use crate::action::{Change, ChangeKind, Request};
use crate::ids::{DeviceId, GroupId, Region, RequestId};
use crate::night::Waking;
use crate::random::{Random, Stream, Weights, quantile};
use crate::time::Time;
use crate::workload::{Night, Tree, Workload};

/// A device as it is at the start of warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Device {
    /// Where it is.
    pub region: Region,
    /// Whether it is connected.
    pub online: bool,
    /// Set if it is not up to date, because a `return` event or the night keeps it back.
    pub kept_back: Option<KeptBack>,
}

/// How far behind a device starts. It takes no part in any group's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptBack {
    /// In which group.
    pub group: GroupId,
    /// How many epochs before the end of that group's past it went offline.
    pub epochs: u32,
}

/// A group as it is dealt, before any past.
#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    /// Its name, if it has one.
    pub name: Option<String>,
    /// Its home.
    pub home: Region,
    /// The shape of its key tree.
    pub tree: Tree,
    /// Its members, in a random order. Their number is its starting size.
    pub founders: Vec<DeviceId>,
    locality: f64,
}

/// The seats that have already been the subject of an event.
pub(crate) type Subjects = HashSet<(GroupId, DeviceId)>;

/// A key change to be drawn.
#[derive(Clone, Copy)]
pub(crate) struct Wish {
    pub(crate) at: Time,
    pub(crate) group: GroupId,
    pub(crate) kind: ChangeKind,
    /// How many devices a join or a removal is for.
    pub(crate) batch: u32,
}

/// Who sits where, at the instant up to which the plan has been drawn.
pub(crate) struct World {
    pub(crate) devices: Vec<Device>,
    pub(crate) groups: Vec<Group>,
    pub(crate) members: Vec<Vec<DeviceId>>,
    /// Each device's weight as a sender.
    pub(crate) loudness: Vec<f64>,
    pub(crate) requests: Vec<Request>,
    pub(crate) skipped: u64,
    pub(crate) random: Random,
    groups_of: Vec<Vec<GroupId>>,
    regions: [Range<usize>; 3],
    region_share: Weights,
    /// Each region's devices that have never had a seat.
    unseated: [Range<usize>; 3],
    /// Each device's weight as the taker of a further seat.
    sociability: Weights,
}

impl World {
    /// Draws the devices and groups, and fills every seat.
    pub(crate) fn new(workload: &Workload) -> Self {
        let population = &workload.population;
        let mut random = Random::new(workload.seed, Stream::Seats);
        let region_share = Weights::new(population.region_share);
        let mut devices: Vec<Device> = (0..population.devices)
            .map(|_| Device {
                region: Region(region_share.draw(&mut random) as u8),
                online: random.unit() < population.online,
                kept_back: None,
            })
            .collect();
        devices.sort_by_key(|device| device.region);
        let edge = |region| devices.partition_point(|device| device.region.0 < region);
        let regions = [0, 1, 2].map(|region| edge(region)..edge(region + 1));
        let mut weights = |sigma| devices.iter().map(|_| random.lognormal(sigma)).collect();
        let sociability: Vec<f64> = weights(population.device_sigma);
        let loudness = weights(workload.traffic.sender_sigma);
        let (groups, mut sizes) = empty_groups(workload, &region_share, &mut random);
        sizes[..workload.night_groups() as usize].fill(0);

        let mut seats = Vec::with_capacity(sizes.iter().sum());
        for (group, &size) in sizes.iter().enumerate() {
            seats.extend(std::iter::repeat_n(GroupId(group as u32), size));
        }
        random.shuffle(&mut seats);
        let mut world = Self {
            members: sizes.into_iter().map(Vec::with_capacity).collect(),
            groups_of: vec![Vec::new(); devices.len()],
            unseated: regions.clone(),
            sociability: Weights::new(sociability),
            requests: Vec::new(),
            skipped: 0,
            devices,
            groups,
            loudness,
            random,
            regions,
            region_share,
        };
        workload.night.iter().for_each(|night| world.seat_crews(workload, night));
        for group in seats {
            let device = world.newcomer(group, |_| true).expect("no group outnumbers the devices");
            world.seat(group, device);
        }
        for (group, members) in world.groups.iter_mut().zip(&mut world.members) {
            world.random.shuffle(members);
            group.founders = members.clone();
        }
        world
    }

    fn seat_crews(&mut self, workload: &Workload, night: &Night) {
        for group in (0..night.groups()).map(GroupId) {
            let crew = night.crew(workload, night.of_group(group.0).0);
            let own = self.devices[crew.start as usize].region;
            let next = (own.index() + 1) % self.regions.len();
            self.groups[group.index()].home = if night.abroad { Region(next as _) } else { own };
            for member in crew.map(DeviceId) {
                self.seat(group, member);
                let (device, waking) = (&mut self.devices[member.index()], workload.waking(member));
                device.online = waking.is_none();
                device.kept_back = waking.map(|Waking { group, .. }| KeptBack {
                    group,
                    epochs: night.missed[0] / night.epoch_messages,
                });
            }
        }
    }

    /// The devices of one region, or all of them.
    pub(crate) fn devices_in(&self, region: Option<Region>) -> Range<usize> {
        region.map_or(0..self.devices.len(), |region| self.regions[region.index()].clone())
    }

    /// Draws a member of `group` that `fits`.
    pub(crate) fn member(
        &mut self,
        group: GroupId,
        fits: impl Fn(DeviceId) -> bool,
    ) -> Option<DeviceId> {
        let members = &self.members[group.index()];
        self.random.pick(0..members.len(), |i| fits(members[i])).map(|i| members[i])
    }

    /// Draws a request and changes the seats at once. The asker is one that `may_ask`; a target is
    /// one that `may_suffer`; no seat in `subjects` is the subject again. Gives the request and how
    /// many subjects it has, or `None` if there is no candidate.
    pub(crate) fn change(
        &mut self,
        wish: Wish,
        subjects: &mut Subjects,
        may_ask: impl Fn(DeviceId) -> bool,
        may_suffer: impl Fn(DeviceId) -> bool,
    ) -> Option<(RequestId, u32)> {
        let Wish { at, group, kind, batch } = wish;
        let own = matches!(kind, ChangeKind::Leave | ChangeKind::Rotate);
        let asker =
            self.member(group, |d| may_ask(d) && !(own && subjects.contains(&(group, d))))?;
        let mut chosen = Vec::new();
        while chosen.len() < batch as usize {
            let fits = |d| d != asker && may_suffer(d) && !subjects.contains(&(group, d));
            let spare = self.members[group.index()].len() > 2;
            let subject = match kind {
                ChangeKind::Join => self.newcomer(group, fits),
                ChangeKind::Remove if spare => self.member(group, fits),
                ChangeKind::Leave if spare => Some(asker),
                ChangeKind::Rotate => Some(asker),
                ChangeKind::Remove | ChangeKind::Leave => None,
            };
            let Some(subject) = subject else { break };
            match kind {
                ChangeKind::Join => self.seat(group, subject),
                ChangeKind::Leave | ChangeKind::Remove => self.unseat(group, subject),
                ChangeKind::Rotate => {}
            }
            subjects.insert((group, subject));
            chosen.push(subject);
        }
        let count = u32::try_from(chosen.len()).ok().filter(|&count| count > 0)?;
        let change = match kind {
            ChangeKind::Join => Change::Join(chosen),
            ChangeKind::Leave => Change::Leave,
            ChangeKind::Remove => Change::Remove(chosen),
            ChangeKind::Rotate => Change::Rotate,
        };
        self.requests.push(Request { at, asker, group, change });
        Some((RequestId(self.requests.len() as u32 - 1), count))
    }

    /// Draws the taker of a new seat, which the caller must then give it.
    fn newcomer(&mut self, group: GroupId, fits: impl Fn(DeviceId) -> bool) -> Option<DeviceId> {
        let Group { home, locality, .. } = self.groups[group.index()];
        let local = self.random.unit() < locality;
        let region = if local { home.index() } else { self.region_share.draw(&mut self.random) };
        let free = |i: usize| !self.groups_of[i].contains(&group) && fits(DeviceId(i as u32));
        let seatless = |i: &usize| self.groups_of[*i].is_empty();
        // Devices of a region are alike but for independent draws, so the next is a random one.
        let device = (self.unseated[region].find(seatless))
            .or_else(|| self.sociability.pick(&mut self.random, self.regions[region].clone(), free))
            .or_else(|| {
                let left = Weights::new(self.unseated.iter().map(|range| range.len() as f64));
                self.unseated[left.draw(&mut self.random)].find(seatless)
            })
            .or_else(|| self.sociability.pick(&mut self.random, 0..self.devices.len(), free))?;
        Some(DeviceId(device as u32))
    }

    fn seat(&mut self, group: GroupId, device: DeviceId) {
        self.members[group.index()].push(device);
        self.groups_of[device.index()].push(group);
    }

    fn unseat(&mut self, group: GroupId, device: DeviceId) {
        self.members[group.index()].retain(|&member| member != device);
        self.groups_of[device.index()].retain(|&other| other != group);
    }
}

/// Every group with no founders yet, and how many it is to have.
fn empty_groups(
    workload: &Workload,
    region_share: &Weights,
    random: &mut Random,
) -> (Vec<Group>, Vec<usize>) {
    let population = &workload.population;
    let unnamed = (0..population.groups).map(|i| {
        let z = quantile((f64::from(i) + 0.5) / f64::from(population.groups));
        let size = (population.size_median * libm::exp(population.size_sigma * z)).round() as u32;
        let home = Region(region_share.draw(random) as u8);
        let locality = population.locality;
        let group = Group { name: None, home, tree: Tree::Full, founders: Vec::new(), locality };
        (group, size.clamp(3, population.size_max).min(population.devices) as usize)
    });
    let named = workload.groups.iter().map(|named| {
        let group = Group {
            name: Some(named.name.clone()),
            home: named.home,
            tree: named.tree,
            founders: Vec::new(),
            locality: named.locality,
        };
        (group, named.size as usize)
    });
    unnamed.chain(named).unzip()
}
