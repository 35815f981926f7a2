//! A child process that plays a share of the devices.
//!
//! A process may hold only so many descriptors, and each phone needs its own connection, so a run
//! has as many crowds as that takes. A crowd takes its cues from standard input and nowhere else.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufReader};
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser_adversary::{Attacker, Setup};
use hawser_checker::{Cursor, Positions, Record};
use hawser_protocol::Trust;
use hawser_protocol::wire::PushSubscription;
use hawser_workload::{DeviceId, GroupId, Part, PastKind, Plan, Stamp, Time};

use crate::attack::{self, Espionage};
use crate::cast::{self, Intruder, Keys};
use crate::census::Census;
use crate::cue::{self, Answer, Casting, Cue, Findings, Word};
use crate::lag::Lag;
use crate::past::{self, Round};
use crate::phone::{
    Clock, Counters, Directory, Handle, Input, News, Operation, Order, Phone, Poison, Pool, Siege,
    Surroundings, Switchboard, drive_attacker,
};
use crate::script::Zero;

/// How many phones may be enrolling at once, in one crowd and in all together.
const ENROLLING: [u64; 2] = [400, 40_000];
/// Set-up fails when none of its steps has finished for this long.
const STUCK: Duration = Duration::from_secs(100);
/// The pace at which all crowds together register groups. Every tree goes to every relay, and this
/// is about 40 MB of them a second.
const FOUNDING_A_SEAT: Duration = Duration::from_micros(14);
/// With fewer devices than this, phones do not compete for processors. Threads that yielded would
/// only be starved by whatever else the machine runs.
const YIELDING_FROM: usize = 500;
/// Switchboards are given the plan in slices this long, each a slice or more ahead of its time.
const LOOKAHEAD: Duration = Duration::from_millis(100);

/// Serves the conductor until it says that the run is over.
pub(crate) fn serve() -> anyhow::Result<()> {
    rustix::thread::set_name(c"hawser-crowd")?;
    let mut cues = BufReader::new(io::stdin());
    let mut crowd = Crowd::gather(&cue::read(&mut cues)?)?;
    let mut answer = Answer::Done;
    loop {
        say(&Word::Answer(answer));
        answer = match cue::read(&mut cues)? {
            Cue::Found => crowd.found(),
            Cue::Enrol => crowd.enrol(),
            Cue::Subscribe(template) => crowd.subscribe(&template),
            Cue::Past { round, epochs } => crowd.play_round(round, &epochs),
            Cue::Present => crowd.reach_present(),
            Cue::Play(zero) => crowd.play(Zero(zero.into())),
            Cue::Count => Answer::Counted(crowd.count()),
            Cue::GiveUp => crowd.give_up(),
            Cue::Stop { ended } => crowd.stop(ended.into())?,
            Cue::Finish => {
                let around = &crowd.around;
                if let (Some(poison), Some(span)) = (&around.poison, around.measured.get()) {
                    poison.report(span.end);
                }
                say(&Word::Answer(Answer::Finished(crowd.investigate())));
                // Freeing millions of keys one by one would only keep everyone waiting.
                std::process::exit(0);
            }
        };
    }
}

fn say(word: &Word) {
    cue::write(&mut io::stdout().lock(), word).expect("the conductor is listening");
}

/// Finds a device's switchboard. Neighbours go to different ones.
#[derive(Clone)]
struct Seating {
    devices: Range<u32>,
    boards: Vec<Handle>,
}

impl Seating {
    fn find(&self, device: DeviceId) -> (usize, usize) {
        let offset = (device.0 - self.devices.start) as usize;
        (offset % self.boards.len(), offset / self.boards.len())
    }

    /// Returns whether the device is one of ours.
    fn give(&self, device: DeviceId, input: Input) -> bool {
        let ours = self.devices.contains(&device.0);
        if ours {
            let (board, place) = self.find(device);
            self.boards[board].send(Order::Give(place, input));
        }
        ours
    }
}

struct Crowd {
    part: Part,
    around: Arc<Surroundings>,
    record: Record,
    trust: Trust,
    rounds: Vec<Round>,
    seating: Seating,
    threads: Vec<JoinHandle<Vec<Phone>>>,
    stopped: Vec<Phone>,
    positions: Positions,
    add_distance: bool,
    independent_devices: u64,
    /// Set-up's steps so far, to compare with those finished.
    begun: u64,
    /// When set-up stops waiting for its last steps, which may hang on another part.
    deadline: Option<Instant>,
    zero: Zero,
}

impl Crowd {
    fn gather(casting: &Casting) -> anyhow::Result<Self> {
        let plan = Arc::new(casting.script.plan()?);
        let part = Part { index: casting.part.0, count: casting.part.1 };
        let clock = Clock::new(casting.clock_behind);
        let keys = Keys::load(casting)?;
        let sizes = plan.groups().iter().map(|group| group.founders.len());
        let largest = GroupId(sizes.zip(0..).max().map_or(0, |(_, index)| index));
        let keyring = casting.assault.map(|_| keys.attacker()).transpose()?;
        let intruder =
            keyring.map(|keyring| Intruder { group: largest, keyring, dealt: OnceLock::new() });
        let (names, roles) = cast::deal(&plan, part, &keys, !casting.stand_in, intruder.as_ref())?;
        let siege = casting.assault.zip(intruder.as_ref()).map(|(assault, it)| {
            Siege::new(assault, &plan, (largest, names.group_id(largest)), it.keyring.device_ids())
        });
        let mut espionage = attack::recruit(&plan, part, &names);
        let watched: Vec<GroupId> =
            plan.faults().iter().filter_map(|fault| Some(fault.mid_commit?.group)).collect();
        let capture = casting.out.join(format!("wire/{}", part.index));
        // Four event loops were 90% busy on a machine of eight cores that had three to spare.
        let switchboards = casting.cores.div_ceil(2).max((casting.cores * 3 / 4).min(6));
        let niceness = |by| if plan.devices().len() < YIELDING_FROM { 0 } else { by };
        let around = Arc::new(Surroundings {
            poison: casting.poison.map(|(after, spoil)| {
                Poison::new(names.group_id(largest), spoil, after, part.index == 0)
            }),
            siege: siege.transpose()?,
            directory: Directory::new(&keys.federation)?,
            transport: casting.script.transport,
            counters: Counters::new(&plan),
            shift: casting.shift.map(|size| size.div_ceil(switchboards)),
            measured: OnceLock::new(),
            lag: Lag::new(),
            decrypted_by_tier: Default::default(),
            down_bytes: plan.workload().links.iter().map(|_| 0.into()).collect(),
            news: News::new(),
            stand_in: casting.stand_in,
            distant: false.into(),
            brisk: Pool::start("brisk", casting.cores + 1, niceness(2))?,
            slow: Pool::start("slow", casting.cores * 2, niceness(12))?,
            deep: Pool::start("deep", casting.cores, niceness(19))?,
            capture: Mutex::new(File::create(capture)?),
            on_commit: Box::new(move |group| {
                if watched.contains(&group) {
                    say(&Word::Commit(group));
                }
            }),
            plan: plan.clone(),
            names,
            clock,
        });

        if let Some(intruder) = intruder.filter(|_| has_remover(&around, part)) {
            start_attacker(intruder, &keys, around.clone())?;
        }

        let independent_devices = roles.iter().filter(|role| role.independent).count() as u64;
        let mut shares: Vec<_> = (0..switchboards).map(|_| Vec::new()).collect();
        for (role, board) in roles.into_iter().zip((0..shares.len()).cycle()) {
            let espionage = espionage.remove(&role.number);
            shares[board].push(Phone::new(role, espionage, around.clone()));
        }
        let record = Record::create(&casting.out, &plan, part)?;
        let (mut boards, mut threads) = (Vec::new(), Vec::new());
        for phones in shares {
            let (board, handle) = Switchboard::new(phones, around.clone(), record.recorder()?)?;
            let run = || board.run().expect("a switchboard has the sockets and files it needs");
            threads.push(thread::Builder::new().name("switchboard".into()).spawn(run)?);
            boards.push(handle);
        }
        Ok(Self {
            seating: Seating { devices: plan.devices_of(part), boards },
            rounds: past::rounds(&plan),
            zero: Zero(Instant::now()),
            trust: Trust::from(&keys.federation),
            begun: 0,
            deadline: casting.deadline.map(Instant::from),
            stopped: Vec::new(),
            positions: Positions {
                relays: keys.federation.relays.iter().map(|it| it.name.clone()).collect(),
                devices: Vec::new(),
            },
            add_distance: casting.add_distance,
            part,
            around,
            record,
            threads,
            independent_devices,
        })
    }

    /// Waits until at most this many of set-up's steps are unfinished.
    fn wait_for_all_but(&self, unfinished: u64) {
        let (counters, mut progress) = (&self.around.counters, (0, Instant::now()));
        while let finished = counters.finished.load(Acquire)
            && finished + unfinished < self.begun
        {
            if finished > progress.0 {
                progress = (finished, Instant::now());
            } else if progress.1.elapsed() > STUCK {
                let (left, why) = (self.begun - finished, counters.diagnosis());
                eprintln!("Set-up is stuck, with {left} steps unfinished for {STUCK:?}: {why}.");
                std::process::exit(2);
            }
            thread::sleep(Duration::from_micros(300));
        }
    }

    /// The same, but only until the deadline. What is unfinished then goes on by itself.
    fn wait_a_while_for_all_but(&self, unfinished: u64) {
        while self.around.counters.finished.load(Acquire) + unfinished < self.begun
            && !self.is_late()
        {
            thread::sleep(Duration::from_micros(300));
        }
    }

    fn enrolling(&self) -> u64 {
        ENROLLING[0].min(ENROLLING[1].div_ceil(self.part.count.into()))
    }

    fn is_late(&self) -> bool {
        self.deadline.is_some_and(|deadline| deadline < Instant::now())
    }

    fn found(&mut self) -> Answer {
        let groups = self.around.plan.groups();
        let seats: usize = groups.iter().map(|group| group.founders.len()).sum();
        // A part that is behind the others hurries, and adds little to what they send.
        let left = self.deadline.map(|it| it.saturating_duration_since(Instant::now()) * 9 / 10);
        let pace =
            left.map_or(FOUNDING_A_SEAT, |left| FOUNDING_A_SEAT.min(left / seats.max(1) as u32));
        let mut due = Instant::now();
        for group in groups {
            // Time lost in waiting for other parts is not made up.
            due = due.max(Instant::now() - LOOKAHEAD) + pace * group.founders.len() as u32;
            if self.seating.devices.contains(&group.founders[0].0) {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                self.begun += u64::from(self.seating.give(group.founders[0], Input::Found));
                self.wait_a_while_for_all_but(self.enrolling() / 4);
            }
        }
        self.wait_a_while_for_all_but(0);
        Answer::Done
    }

    fn enrol(&mut self) -> Answer {
        for device in self.seating.devices.clone().map(DeviceId) {
            self.begun += u64::from(self.seating.give(device, Input::Enrol));
            self.wait_for_all_but(self.enrolling());
        }
        let siege = self.around.siege.as_ref().filter(|_| has_remover(&self.around, self.part));
        while siege.is_some_and(|siege| !siege.ready.load(Relaxed)) {
            thread::sleep(LOOKAHEAD);
        }
        self.wait_a_while_for_all_but(0);
        Answer::Done
    }

    fn subscribe(&self, template: &PushSubscription) -> Answer {
        let devices = self.seating.devices.clone().map(DeviceId);
        for device in devices.filter(|device| self.around.plan.has_push(*device)) {
            let endpoint = format!("{}{}", template.endpoint, device.0);
            let subscription = PushSubscription { endpoint, ..template.clone() };
            self.seating.give(device, Input::Subscribe(Box::new(subscription)));
        }
        Answer::Done
    }

    fn play_round(&mut self, round: usize, epochs: &[(GroupId, u64)]) -> Answer {
        let steps = &self.rounds[round].steps;
        for &(group, ref step) in steps {
            let epoch = epochs.iter().find(|(of, _)| *of == group).map_or(0, |&(_, epoch)| epoch);
            let mut give = |device, operation| {
                self.begun +=
                    u64::from(self.seating.give(device, Input::Operation(group, operation, epoch)));
            };
            match *step {
                PastKind::Send { sender, n } => {
                    give(sender, Operation::Send(Stamp { n, at: Time::PAST }))
                }
                PastKind::Ask(id) => give(self.around.plan.request(id).asker, Operation::Ask(id)),
                PastKind::KeepBack(ref devices) => {
                    devices.iter().for_each(|&device| give(device, Operation::KeepBack));
                }
            }
        }
        self.wait_for_all_but(0);
        let latest = |group: GroupId| self.around.counters.epochs[group.index()].load(Relaxed);
        Answer::Epochs(steps.iter().map(|&(group, _)| (group, latest(group))).collect())
    }

    fn reach_present(&mut self) -> Answer {
        if self.around.plan.workload().days == 0 {
            self.around.clock.catch_up();
        }
        for device in self.seating.devices.clone().map(DeviceId) {
            let online = self.around.plan.devices()[device.index()].online;
            let input = match (online, self.deadline) {
                (true, _) => Input::Timeout,
                (false, Some(_)) => Input::WindDown,
                (false, None) => Input::Offline,
            };
            self.seating.give(device, input);
        }
        Answer::Done
    }

    fn play(&mut self, zero: Zero) -> Answer {
        self.zero = zero;
        self.around.measured.get_or_init(|| zero.0..zero.instant(self.around.plan.end()));
        self.around.distant.store(self.add_distance, Relaxed);
        if let Some(siege) =
            self.around.siege.as_ref().filter(|_| has_remover(&self.around, self.part))
        {
            let due = siege.schedule_removal(zero.0, zero.instant(self.around.plan.end()));
            let (seating, remover) = (self.seating.clone(), siege.remover);
            thread::spawn(move || {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                seating.give(remover, Input::RemoveAttacker);
            });
        }
        let (plan, part, seating) = (self.around.plan.clone(), self.part, self.seating.clone());
        thread::spawn(move || prompt(&plan, part, zero, &seating));
        Answer::Done
    }

    fn count(&self) -> Census {
        let (answer, answers) = mpsc::channel();
        self.seating.boards.iter().for_each(|board| board.send(Order::Count(answer.clone())));
        drop(answer);
        answers.into_iter().collect()
    }

    fn give_up(&self) -> Answer {
        self.seating.boards.iter().for_each(|board| board.send(Order::GiveUp));
        Answer::Done
    }

    fn stop(&mut self, ended: Instant) -> anyhow::Result<Answer> {
        self.seating.boards.iter().for_each(|board| board.send(Order::Stop));
        let joined = self.threads.drain(..).map(|thread| thread.join().expect("none panics"));
        self.stopped = joined.flatten().collect();
        self.record.finish(self.zero.0, ended)?;
        self.note_positions();
        Ok(Answer::Done)
    }

    fn note_positions(&mut self) {
        let (plan, devices) = (&self.around.plan, &mut self.positions.devices);
        let span = [self.zero.0, Instant::now()];
        devices.extend(self.stopped.iter().map(|phone| phone.position(span)));
        devices.sort_unstable_by_key(|it| it.device);
        for group in (0..plan.groups().len() as u32).map(GroupId) {
            let seats = plan.seats(group).iter().filter(|seat| seat.until == Time::NEVER);
            for seat in seats.filter(|seat| self.seating.devices.contains(&seat.device.0)) {
                let place = (seat.device.0 - self.seating.devices.start) as usize;
                if devices[place].cursors.iter().all(|it| it.group != group) {
                    devices[place].cursors.push(Cursor { group, next: 0, members: 0 });
                }
            }
        }
    }

    fn investigate(&mut self) -> Findings {
        let phones = &mut self.stopped;
        let spies: Vec<Box<Espionage>> =
            phones.iter_mut().filter_map(|phone| phone.take_espionage()).collect();
        let secrets: HashSet<_> = phones.iter_mut().flat_map(Phone::take_secrets).collect();
        Findings {
            independent_devices: self.independent_devices,
            lag_p99: self.around.lag.p99(),
            decrypted_by_tier: self.around.decrypted_by_tier.each_ref().map(|it| it.load(Relaxed)),
            down_bytes: self.around.down_bytes_by_link(),
            besieged: self.around.siege.as_ref().and_then(Siege::report),
            secrets: secrets.into_iter().collect(),
            positions: std::mem::take(&mut self.positions),
            attacks: attack::mount(&spies, &self.around.names, &self.trust),
        }
    }
}

/// Whether this crowd plays the attacker, which is so if it has the phone that removes it.
fn has_remover(around: &Surroundings, part: Part) -> bool {
    around.siege.as_ref().is_some_and(|it| around.plan.devices_of(part).contains(&it.remover.0))
}

fn start_attacker(intruder: Intruder, keys: &Keys, around: Arc<Surroundings>) -> io::Result<()> {
    let Intruder { keyring, dealt, .. } = intruder;
    let dealt = dealt.into_inner().expect("the remover's crowd deals its group");
    let (trust, relays) = (Trust::from(&keys.federation), keys.federation.relays.clone());
    let (victims, seed) = (Vec::new(), keys.stream("attack", 0).get_seed());
    let mut attacker = Attacker::new(Setup { keyring, trust, victims, regions: 1, seed });
    dealt.into_iter().for_each(|keys| attacker.adopt(keys));
    let run = move || drive_attacker(attacker, &relays, &around).expect("it has sockets");
    thread::Builder::new().name("attacker".into()).spawn(run).map(drop)
}

/// Hands each action to its switchboard shortly before it is due.
fn prompt(plan: &Plan, part: Part, zero: Zero, seating: &Seating) {
    let mut actions = plan.actions(part).peekable();
    while let Some(first) = actions.peek().map(|action| action.at) {
        thread::sleep(zero.until(first - LOOKAHEAD * 3));
        let mut slices = vec![Vec::new(); seating.boards.len()];
        while let Some(action) = actions.next_if(|action| action.at < first + LOOKAHEAD) {
            let (board, place) = seating.find(action.device);
            slices[board].push((zero.instant(action.at), place, action));
        }
        for (board, slice) in seating.boards.iter().zip(slices) {
            board.send(Order::Schedule(slice));
        }
    }
}
