//! What goes wrong, and when it is put right.
//!
//! Each run has its own few kinds of fault and its own pace, so that rare mixtures come up. A
//! fault may lie in wait for a delicate [`Moment`], and then strikes the node that is having it.

mod kinds;
mod targets;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_archive::SimDisk;
use hawser_cluster::NodeId;
use hawser_cluster::sim::Weather;

use self::kinds::{FAULTS, Fault};
use self::targets::{crowd, cuts, victim};
use crate::agenda::Agenda;
use crate::dice::{DAY_MS, ms};
use crate::harsh::on;
use crate::operator::Operator;
use crate::world::{End, Image, MOMENTS, Moment, Thread, World};

/// The longest that a fault lasts.
const SPELL: Duration = ms(10_000);
/// How long a fault waits for its moment.
const TIMEOUT: Duration = ms(4000);

/// What a fault leaves for later.
enum Sequel {
    Strike,
    Kill(usize),
    Restart(usize),
    Rollback(usize, Box<Image>),
    Cut(u64, Vec<(usize, usize)>),
    Uncut(u64),
    ClearWeather,
    MendDisks(usize),
    ClearVolume(usize),
    /// One clock is put right at the very moment when another takes on its error.
    PassClock(usize, usize),
    MendClock(usize),
    MendPhoneLink(usize),
    MendEdge(usize),
}

pub(crate) struct Faults {
    kinds: Vec<Fault>,
    pace: Duration,
    /// The most days that may pass in all.
    days: u64,
    agenda: Agenda<Sequel>,
    ambush: Option<(Fault, Moment, Instant)>,
    backups: BTreeMap<usize, Image>,
    /// When each server that was emptied or rolled back was last ready again.
    recovered: BTreeMap<usize, Instant>,
    cuts: BTreeMap<u64, Vec<(usize, usize)>>,
    /// The servers whose clocks are wrong, with their sound settings.
    wrong_clocks: BTreeMap<usize, i64>,
}

impl Faults {
    pub(crate) fn new(world: &mut World) -> Self {
        let (now, dice, mut agenda) = (world.now(), &mut world.dice, Agenda::default());
        agenda.add(now + dice.up_to(ms(4000)), Sequel::Strike);
        let odds = dice.of([2, 3, 5]);
        let mut kinds: Vec<_> = FAULTS.into_iter().filter(|_| dice.one_in(odds)).collect();
        if world.shape.volume_bytes.is_some() && !on("nosqueeze") {
            kinds.extend(vec![Fault::Squeeze; 1 + kinds.len() / 2]);
        }
        if world.shape.edges > 0 {
            use Fault::*;
            kinds.extend(
                [EdgeKill, EdgePause, EdgeCut, EdgeLinkSlow, EdgeDrain, Kill]
                    .repeat(1 + kinds.len() / 10),
            );
        }
        let share = 1 + kinds.len() / 4;
        let mut more = |name, faults: &[Fault]| {
            if on(name) {
                (0..share).for_each(|_| kinds.extend(faults));
            }
        };
        more("days", &[Fault::DaysPass, Fault::DaysPass]);
        more("phones", &[Fault::PhoneCrash, Fault::PhoneLinkSlow, Fault::PhoneLinkSilent]);
        more("members", &[Fault::AddNode, Fault::RetireNode]);
        more("wipes", &[Fault::Wipe, Fault::Wipe, Fault::Partition]);
        more("pounce", &[Fault::Massacre, Fault::Partition]);
        more("replace", &[Fault::Replace]);
        more("backups", &[Fault::PhoneRestore]);
        more("io", &[Fault::ReadsFail]);
        if on("wipes") {
            kinds.retain(|it| {
                !matches!(
                    it,
                    Fault::Rollback
                        | Fault::Defection
                        | Fault::LoseMinority
                        | Fault::AddNode
                        | Fault::RetireNode
                )
            });
        }
        Self {
            kinds,
            pace: ms(dice.of([600, 2000, 2000, 5000])) * if on("long") { 4 } else { 1 },
            days: dice.of([29, 100]) * if on("days") { 8 } else { 1 },
            agenda,
            ambush: None,
            backups: BTreeMap::new(),
            recovered: BTreeMap::new(),
            cuts: BTreeMap::new(),
            wrong_clocks: BTreeMap::new(),
        }
    }

    /// Lets no more days pass than these.
    pub(crate) fn within_days(self, days: u64) -> Self {
        Self { days: self.days.min(days), ..self }
    }

    pub(crate) fn next_at(&self) -> Instant {
        self.agenda.next_at().expect("there is always a next strike")
    }

    /// Does whatever is due.
    pub(crate) fn act(&mut self, world: &mut World, operator: &mut Operator) {
        while let Some((_, sequel)) = self.agenda.pop_due(world.now()) {
            match sequel {
                Sequel::Strike => self.strike(world, operator),
                sequel => self.follow(world, operator, sequel),
            }
        }
    }

    /// A server is having the moment that a fault was waiting for.
    pub(crate) fn spring(&mut self, world: &mut World, operator: &mut Operator, server: usize) {
        if let Some((fault, moment, _)) = self.ambush.take()
            && operator.survivors().contains(&server)
            && self.inflict(world, operator, fault, server).is_some()
        {
            world.coverage.hit(&format!("fault at: {moment:?}"));
            if fault == Fault::LoseMinority {
                world.coverage.hit(&format!("minority lost at: {moment:?}"));
            }
        }
    }

    /// The moment that the last damaged node is ready, often empties or destroys a whole minority of
    /// the others, those that have kept their disks longest first.
    pub(crate) fn pounce(&mut self, world: &mut World, operator: &mut Operator) {
        let ready = operator.take_ready(world);
        for &server in &ready {
            world.narrate(format_args!("node {server} is ready again"));
            self.recovered.insert(server, world.now());
        }
        if ready.is_empty() || operator.awaits_recovery() || world.dice.one_in(3) {
            return;
        }
        let (mut victims, for_good) = (operator.survivors(), world.dice.one_in(4));
        world.dice.shuffle(&mut victims);
        victims.sort_by_key(|server| self.recovered.get(server));
        for server in victims {
            if operator.can_spare(server) {
                world.narrate(format_args!("FAULT node {server} is emptied, for good: {for_good}"));
                world.coverage.hit("fault: a disk is lost the moment that another node is ready");
                world.restore(server, Image::default());
                if for_good {
                    operator.note_lost(server);
                } else {
                    operator.note_recovering(server);
                    let back = world.now() + world.dice.up_to(ms(1000));
                    self.agenda.add(back, Sequel::Restart(server));
                }
            }
        }
    }

    /// Mends clocks until a shrinking cluster cannot be left with a majority of wrong ones.
    pub(crate) fn limit_wrong_clocks(&mut self, world: &mut World, operator: &Operator) {
        while 2 * self.wrong_clocks.len() > operator.voters() - usize::from(operator.is_changing())
            && let Some(&server) = self.wrong_clocks.keys().next()
        {
            self.mend_clock(world, server);
        }
    }

    /// Ends every fault but the losses.
    pub(crate) fn heal(mut self, world: &mut World, operator: &mut Operator) {
        world.narrate(format_args!("the faults end"));
        world.set_tripwire(None);
        while let Some((_, sequel)) = self.agenda.pop_due(world.now() + 100 * SPELL) {
            self.follow(world, operator, sequel);
        }
        world.phones.iter_mut().for_each(|phone| phone.dies_in = None);
    }

    fn strike(&mut self, world: &mut World, operator: &mut Operator) {
        self.agenda.add(world.now() + world.dice.up_to(self.pace), Sequel::Strike);
        let server = victim(world, operator);
        if world.dice.one_in(2) {
            self.backups.insert(server, world.image(server));
        }
        let Some(&fault) = world.dice.pick(&self.kinds) else { return };
        use Fault::*;
        if matches!(
            fault,
            Kill | PowerCut
                | Blackout
                | Pause
                | Hang
                | Wipe
                | Rollback
                | LoseMinority
                | Partition
                | Massacre
        ) && self.ambush.is_none_or(|(.., since)| since + TIMEOUT < world.now())
            && !world.dice.one_in(3)
        {
            let moment = world.dice.of(MOMENTS);
            self.ambush = Some((fault, moment, world.now()));
            return world.set_tripwire(Some(moment));
        }
        let server = victim(world, operator);
        self.inflict(world, operator, fault, server);
    }

    /// Returns `None` if the fault cannot happen now.
    fn inflict(
        &mut self,
        world: &mut World,
        operator: &mut Operator,
        fault: Fault,
        server: usize,
    ) -> Option<()> {
        let (now, spell) =
            (world.now(), world.dice.mostly_short(SPELL * if on("long") { 12 } else { 1 }));
        let (end, phone) = (now + spell, world.dice.between(0, world.phones.len() - 1));
        let mut crowd = crowd(world, operator, server);
        match fault {
            Fault::Kill => {
                world.stop(server, End::Killed);
                self.agenda.add(end, Sequel::Restart(server));
            }
            Fault::PowerCut | Fault::Blackout => {
                if fault == Fault::Blackout {
                    crowd = operator.survivors();
                }
                for &server in &crowd {
                    world.stop(server, End::PowerCut);
                    self.agenda.add(now + world.dice.up_to(spell), Sequel::Restart(server));
                }
            }
            Fault::Handover => {
                world.with_consensus(server, |node| node.cluster_mut().hand_over());
                self.agenda.add(now + spell / 4, Sequel::Kill(server));
                self.agenda.add(end, Sequel::Restart(server));
            }
            Fault::Hang => {
                let thread = world.dice.of([Thread::Node, Thread::Node, Thread::Consensus]);
                world.hang(server, thread, spell);
            }
            Fault::Pause => world.freeze(server, spell),
            Fault::Wipe | Fault::Rollback => {
                let image = self.image(world, fault, server).filter(|_| {
                    on("wipes") && operator.leaves_one(server) || operator.can_spare(server)
                })?;
                operator.note_recovering(server);
                world.restore(server, image);
                self.agenda.add(now + spell / 2, Sequel::Restart(server));
            }
            Fault::Defection => {
                operator.can_spare(server).then_some(())?;
                let mut others = operator.survivors();
                others.retain(|other| *other != server);
                world.dice.shuffle(&mut others);
                let (first, second) = others.split_at(others.len() / 2);
                let turn = now + ms(1000) + spell / 2;
                for (side, from, until) in [(first, now, turn), (second, turn, turn + ms(4000))] {
                    let key = world.dice.number();
                    self.agenda.add(from, Sequel::Cut(key, cuts(world, Fault::Partition, side)));
                    self.agenda.add(until, Sequel::Uncut(key));
                }
                self.agenda.add(turn, Sequel::Rollback(server, Box::new(world.image(server))));
            }
            Fault::LoseMinority => {
                operator.can_spare(server).then_some(())?;
                for &server in &crowd {
                    if operator.can_spare(server) {
                        operator.note_lost(server);
                        world.restore(server, Image::default());
                        world.coverage.hit("fault: a node is lost for good");
                    }
                }
            }
            Fault::Massacre => {
                let mut victims = operator.survivors();
                world.dice.shuffle(&mut victims);
                victims
                    .sort_by_key(|it| !world.servers[*it].node().is_some_and(|it| it.is_serving()));
                for server in victims {
                    if operator.can_spare(server) {
                        world.narrate(format_args!("FAULT node {server} is emptied"));
                        world.restore(server, Image::default());
                        operator.note_recovering(server);
                        self.agenda.add(now + world.dice.up_to(spell), Sequel::Restart(server));
                    }
                }
            }
            Fault::ReadsFail => {
                let starved = world.dice.one_in(2);
                for &server in &crowd {
                    world.servers[server].files.set_starved(starved);
                    world.servers[server].files.set_failing(!starved);
                    self.agenda.add(end, Sequel::MendDisks(server));
                }
            }
            Fault::BitRot => {
                let (files, draw) = (&world.servers[server].files, world.dice.number());
                let tear = world.shape.crowd && world.dice.one_in(2);
                let damage = if tear { SimDisk::tear } else { SimDisk::corrupt };
                (operator.can_spare(server) && damage(files, draw))
                    .then(|| operator.note_rotten(server))?;
                world.coverage.add("fault: BitRot that cuts a file short", tear.into());
            }
            Fault::Partition | Fault::OneWayCut | Fault::Flapping => {
                let (key, cuts) = (world.dice.number(), cuts(world, fault, &crowd));
                let flaps =
                    if fault == Fault::Flapping { world.dice.between(3, 10) as u32 } else { 1 };
                for flap in 0..flaps {
                    let from = now + spell * flap / flaps;
                    let length = if flaps == 1 { spell } else { world.dice.up_to(spell / flaps) };
                    self.agenda.add(from, Sequel::Cut(key, cuts.clone()));
                    self.agenda.add(from + length, Sequel::Uncut(key));
                }
            }
            Fault::BadWeather => {
                let [loss, duplication, reordering, hiccups] =
                    [(); 4].map(|()| 0.4 * world.dice.fraction().powi(3));
                let jitter = world.dice.mostly_short(ms(400));
                world.hardware.weather = Weather { loss, duplication, reordering, jitter, hiccups };
                self.agenda.add(end, Sequel::ClearWeather);
            }
            Fault::SlowDisk | Fault::BrokenDisk | Fault::FullDisk | Fault::SlowJobs => {
                let slow = world.dice.up_to(ms(1500));
                match fault {
                    Fault::SlowDisk => world.log_disk(server).latency = slow,
                    Fault::BrokenDisk => world.log_disk(server).broken = true,
                    Fault::FullDisk => world.servers[server].files.set_full(true),
                    _ => crowd.iter().for_each(|server| world.servers[*server].job_time = slow),
                }
                crowd.iter().for_each(|server| self.agenda.add(end, Sequel::MendDisks(*server)));
            }
            Fault::Squeeze => {
                if world.dice.one_in(2) {
                    crowd = operator.survivors();
                }
                // Nothing, next to nothing, or just under one of the thresholds.
                let free_bytes =
                    world.dice.of([0, 0, 2000, 15 << 20, 30 << 20, 60 << 20, 90 << 20]);
                for &server in &crowd {
                    world.leave_free(server, Some(free_bytes));
                    self.agenda.add(end + world.dice.up_to(spell), Sequel::ClearVolume(server));
                }
            }
            Fault::WrongClock => {
                self.may_have_wrong_clock(operator, server).then_some(())?;
                let error_ms =
                    world.dice.of([60_000, 3_600_000, 40 * DAY_MS, 4000 * DAY_MS]) as i64;
                let wrong_ms = error_ms * world.dice.of([1, -1]);
                let right_ms = std::mem::replace(&mut world.servers[server].clock_ms, wrong_ms);
                self.wrong_clocks.insert(server, right_ms);
                self.agenda.add(end + spell, Sequel::MendClock(server));
                if world.dice.one_in(2) {
                    let heir = victim(world, operator);
                    self.agenda.add(end, Sequel::PassClock(server, heir));
                    self.agenda.add(end + spell, Sequel::MendClock(heir));
                }
            }
            Fault::MonotonicLeap => {
                // A leap of under half a second cannot be told from the passing of time.
                let size_ms = world.dice.of([700, 2000, 60_000, 40 * DAY_MS, 4000 * DAY_MS]) as i64;
                let leap_ms = size_ms * world.dice.of([1, 1, -1]);
                world.hardware.leap_clock(NodeId(server as u16), leap_ms);
                let way = if leap_ms < 0 { "back" } else { "forward" };
                world.coverage.hit(&format!("fault: a monotonic clock leaps {way}"));
                // To the node, both clocks leaping together look just like a long pause.
                if self.may_have_wrong_clock(operator, server) && world.dice.one_in(2) {
                    let clock_ms = &mut world.servers[server].clock_ms;
                    self.wrong_clocks.insert(server, *clock_ms);
                    *clock_ms += leap_ms;
                    self.agenda.add(end, Sequel::MendClock(server));
                    world.coverage.hit("fault: both of a node's clocks leap together");
                }
                // A node whose clock went back exits.
                self.agenda.add(end, Sequel::Restart(server));
            }
            Fault::DaysPass => {
                let jump_ms =
                    world.dice.of([DAY_MS / 20, DAY_MS, 9 * DAY_MS, 14 * DAY_MS, 31 * DAY_MS]);
                let total_ms = world.skipped_ms + jump_ms;
                (total_ms <= self.days * DAY_MS).then(|| world.skipped_ms = total_ms)?;
                world.narrate(format_args!("it is day {}", total_ms / DAY_MS));
            }
            Fault::Replace => operator.replace(world)?,
            Fault::AddNode => operator.add(world)?,
            Fault::RetireNode => operator.retire(world, server)?,
            Fault::DeclareDead => operator.bury()?,
            Fault::PhoneCrash if world.dice.one_in(3) => world.crash_phone(phone),
            Fault::PhoneCrash => world.phones[phone].dies_in = Some(world.dice.between(0, 7)),
            Fault::PhoneRestore => world.restore_phone(phone)?,
            Fault::PhoneLinkReset => world.break_links(phone, false),
            Fault::PhoneLinkSilent => world.break_links(phone, true),
            Fault::PhoneLinkSlow => {
                world.phones[phone].jitter =
                    world.dice.up_to(ms(if on("phones") { 4000 } else { 1500 }));
                self.agenda.add(end, Sequel::MendPhoneLink(phone));
            }
            Fault::EdgeKill
            | Fault::EdgePause
            | Fault::EdgeCut
            | Fault::EdgeLinkSlow
            | Fault::EdgeDrain => {
                let edge = world.dice.between(0, world.edges.len() - 1);
                let edges =
                    if world.dice.one_in(4) { 0..world.edges.len() } else { edge..edge + 1 };
                for edge in edges {
                    let ending = world.dice.of([End::Killed, End::PowerCut]);
                    match fault {
                        Fault::EdgeKill => world.stop_edge(edge, ending),
                        Fault::EdgePause => world.freeze_edge(edge, spell),
                        Fault::EdgeDrain => world.drain_edge(edge),
                        Fault::EdgeCut => world.cut_off_edge(edge, spell),
                        _ => world.edges[edge].byte_time = world.dice.up_to(ms(1) / 5),
                    }
                    self.agenda.add(end, Sequel::MendEdge(edge));
                }
            }
        }
        world.narrate(format_args!(
            "FAULT {fault:?} for {spell:.3?}: node {server}, {crowd:?} or phone {phone}"
        ));
        world.coverage.hit(&format!("fault: {fault:?}"));
        Some(())
    }

    /// What a wipe or a rollback leaves. It may touch the log, the archive or both.
    fn image(&self, world: &mut World, fault: Fault, server: usize) -> Option<Image> {
        let old = if fault == Fault::Wipe {
            Image::default()
        } else {
            self.backups.get(&server)?.clone()
        };
        Some(match world.dice.between(0, 5) {
            0 => Image { log: old.log, ..world.image(server) },
            1 => Image { files: old.files, ..world.image(server) },
            _ => old,
        })
    }

    fn follow(&mut self, world: &mut World, operator: &mut Operator, sequel: Sequel) {
        let survivors = operator.survivors();
        let restart = |world: &mut World, server| {
            if survivors.contains(&server) {
                world.start(server);
            }
        };
        match sequel {
            Sequel::Strike => {}
            Sequel::Kill(server) => world.stop(server, End::Killed),
            Sequel::Restart(server) => restart(world, server),
            Sequel::Rollback(server, image) => {
                if survivors.contains(&server) && operator.can_spare(server) {
                    operator.note_recovering(server);
                    world.restore(server, *image);
                    world.start(server);
                }
            }
            Sequel::Cut(key, cuts) => {
                self.cuts.insert(key, cuts);
                self.apply_cuts(world);
            }
            Sequel::Uncut(key) => {
                self.cuts.remove(&key);
                self.apply_cuts(world);
            }
            Sequel::ClearWeather => world.hardware.weather = Weather::default(),
            Sequel::ClearVolume(server) => world.leave_free(server, None),
            Sequel::MendDisks(server) => {
                let disk = world.log_disk(server);
                disk.latency = ms(1);
                let was_broken = std::mem::take(&mut disk.broken);
                world.servers[server].files.set_full(false);
                world.servers[server].files.set_starved(false);
                world.servers[server].files.set_failing(false);
                world.servers[server].job_time = world.shape.job_time;
                if was_broken {
                    restart(world, server);
                }
            }
            Sequel::PassClock(server, heir) => {
                if !self.wrong_clocks.contains_key(&heir)
                    && let Some(wrong_ms) = self.mend_clock(world, server)
                {
                    let right_ms = std::mem::replace(&mut world.servers[heir].clock_ms, wrong_ms);
                    self.wrong_clocks.insert(heir, right_ms);
                    world.coverage.hit("fault: WrongClock passes to another node");
                }
            }
            Sequel::MendClock(server) => _ = self.mend_clock(world, server),
            Sequel::MendPhoneLink(phone) => world.phones[phone].jitter = Duration::ZERO,
            Sequel::MendEdge(edge) => {
                world.edges[edge].byte_time = Duration::ZERO;
                world.start_edge(edge);
            }
        }
    }

    /// Whether its wall clock is sound, and the wrong ones would still be a minority with it.
    fn may_have_wrong_clock(&self, operator: &Operator, server: usize) -> bool {
        let minority = 2 * (self.wrong_clocks.len() + 1) < operator.voters();
        minority && !self.wrong_clocks.contains_key(&server)
    }

    /// Returns how wrong it was, if it was.
    fn mend_clock(&mut self, world: &mut World, server: usize) -> Option<i64> {
        let right_ms = self.wrong_clocks.remove(&server)?;
        Some(std::mem::replace(&mut world.servers[server].clock_ms, right_ms))
    }

    fn apply_cuts(&self, world: &mut World) {
        world.hardware.heal();
        for &(from, to) in self.cuts.values().flatten() {
            world.hardware.cut(NodeId(from as u16), NodeId(to as u16));
        }
    }
}
