//! A run with attackers: how they get in, and the time for which honest work is held to a bound.
//!
//! Phone 0 founds the *target* group, with every honest phone and a hostile member in it, and a
//! *bystander* group of honest phones alone. A stranger, who is in neither, may found groups of its
//! own. Users do all that they do in other runs, and also keep talking in both groups. Last, an
//! admin removes the hostile member, which goes on attacking until that is done.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hawser_adversary::{Rate, Tactic, is_hostile_group};
use hawser_client::{Event, GroupEvent, Intent, Status};
use hawser_protocol::wire::{Policy, Who};
use hawser_protocol::{DeviceId, GroupId};

use crate::check::{Progress, is_going};
use crate::dice::ms;
use crate::operator::Operator;
use crate::requests;
use crate::users::{
    Users, accept_requests, confirm_groups, is_stocked, open_policy, request_change,
};
use crate::violation::{Verdict, ensure};
use crate::world::{Phone, World};

/// The longest that a message, delivery, intent or rejoin may take in a group that is under attack,
const BOUND: Duration = ms(10_000);
/// and in a group of honest members alone.
const BYSTANDER_BOUND: Duration = ms(5000);
/// How long users work before the attacker is removed. It is longer than [`BOUND`], or removing the
/// attacker could hide that it had stopped the group.
const SIEGE: Duration = ms(15_000);
/// How long getting ready may take, and so may recovering from faults.
const SETTLING: Duration = ms(90_000);
/// How often the waits are looked at, and on average how often the siege adds work of its own.
const ROUND: Duration = ms(100);
const PROBE_ROUNDS: u64 = 4;

/// The admin of both groups.
const ADMIN: usize = 0;

pub(crate) struct Siege {
    target: GroupId,
    bystander: GroupId,
    progress: Progress,
    operator_at: Instant,
}

impl Siege {
    /// Enrols the attackers, founds the two groups, and starts the attacks.
    pub(crate) fn begin(world: &mut World, users: &mut Users) -> Verdict<Self> {
        let (member, stranger) =
            world.dice.of([(true, false), (true, false), (true, true), (false, true)]);
        let member = member || crate::harsh::on("poison");
        let [member, stranger] = [member, stranger].map(|exists| {
            let sizes = [(1, 1), (1, 2), (1, 3), (1, 3), (1, 8), (2, 1), (3, 2), (1, 36)];
            let gangs = [(2, 1), (2, 1), (2, 2), (3, 1), (4, 1), (4, 1), (4, 2), (2, 4)];
            let (people, devices) =
                world.dice.of(if crate::harsh::on("gang") { gangs } else { sizes });
            exists.then(|| world.add_attacker(people, devices))
        });
        settle(world, "enrolment", |world| {
            (0..world.phones.len()).all(|phone| is_stocked(world, phone))
                && world.attackers.iter().all(|attacker| attacker.core.is_ready())
        })?;

        let [add, remove] =
            [2, 8].map(|odds| if world.dice.one_in(odds) { Who::Anyone } else { Who::Admins });
        let policy = Policy { add: add.into(), remove: remove.into(), ..open_policy(world, ADMIN) };
        let target = users.found(world, ADMIN, policy);
        world.ledger.restricted = ([add, remove] != [Who::Anyone; 2]).then_some(target);
        let bystander = users.found(world, ADMIN, open_policy(world, ADMIN));
        let honest = Vec::from_iter(world.phones[1..].iter().map(|phone| phone.device.id()));
        let mut hostile = member.map_or(Vec::new(), |it| world.attackers[it].core.device_ids());
        // Some of its devices are left for it to add.
        hostile.truncate((hostile.len().saturating_sub(world.dice.of([0, 1, 2]))).max(1));
        let mut members = [&honest[..], &hostile].concat();
        world.dice.shuffle(&mut members);
        request_change(world, ADMIN, target, Intent::Add(members));
        request_change(world, ADMIN, bystander, Intent::Add(honest));
        settle(world, "founding the groups", |world| {
            world.phones.iter().all(|it| it.device.is_settled() && it.device.groups().count() == 2)
        })?;

        let groups_max = world.shape.subscriptions.unwrap_or_default() * 9 / 8;
        for attacker in member.into_iter().chain(stranger) {
            let seed = world.dice.number();
            let mut tactics = Tactic::draw_swarm(seed, Some(attacker) == stranger, groups_max);
            if crate::harsh::on("poison") && Some(attacker) == member {
                // A third of the time its other tactics stay.
                tactics.retain(|_| seed.is_multiple_of(3));
                tactics.splice(..0, Tactic::draw_poison(seed));
            }
            let mut rate = Rate {
                requests_per_s: world.dice.of([40, 40, 100, 400]),
                bytes_per_s: world.dice.of([256 << 10, 256 << 10, 2 << 20]),
            };
            // Only many devices at once can fill a frame, which hardly any swarm happens to try.
            let has_many = world.attackers[attacker].core.device_ids().len() > 32;
            if has_many && Some(attacker) == member && seed.is_multiple_of(4) {
                tactics = Tactic::padded_removals(5000);
                rate = Rate { requests_per_s: 400, bytes_per_s: 256 << 20 };
            }
            world.start_attack(attacker, tactics, rate);
        }
        Ok(Self { target, bystander, progress: Progress::default(), operator_at: world.now() })
    }

    /// Waits, still under attack, until all that the faults held up is done.
    pub(crate) fn await_recovery(
        &mut self,
        world: &mut World,
        operator: &mut Operator,
        users: &Users,
    ) -> Verdict {
        let end = world.now() + SETTLING;
        loop {
            operator.survivors().into_iter().for_each(|server| world.start(server));
            self.pass_round(world, operator, users)?;
            self.progress.check(|_| SETTLING, world.true_ms())?;
            let complaint = operator.complaint(world);
            // A dead link outlasts the other faults too, as an idle phone finds out only at its next ping.
            let serving = |phone: &usize| {
                world.phones[*phone].device.serving_relay().is_some()
                    && !world.has_dead_link(*phone)
            };
            let connected = present(world, users).iter().all(serving);
            // A pause can outlast the other faults, and its node still seems to serve.
            let is_whole = complaint.is_none() && connected && !world.is_any_frozen();
            if is_whole && self.progress.is_idle() {
                self.progress = Progress::default();
                self.watch(world, users);
                return Ok(());
            }
            // Those rejoins are then held to the siege's bounds, from when they began.
            if is_whole && world.now() >= end && self.is_only_poisoned(world) {
                world.coverage.hit("siege: it begins while poison keeps somebody rejoining");
                self.progress.forget_longest();
                return Ok(());
            }
            ensure!(world.now() < end + ROUND, Drains, "under attack: {complaint:?}, {connected}");
        }
    }

    /// Times honest work under attack, has the attacker removed, and then ends the attacks.
    pub(crate) fn hold(
        &mut self,
        world: &mut World,
        operator: &mut Operator,
        users: &mut Users,
    ) -> Verdict {
        world.narrate(format_args!("the siege begins"));
        let end = world.now() + SIEGE;
        while world.now() < end {
            while users.next_at <= world.now() {
                users.act(world);
            }
            if world.dice.one_in(PROBE_ROUNDS) {
                self.probe(world, users);
            }
            self.timed_round(world, operator, users)?;
        }
        self.evict(world, operator, users)?;
        let end = world.now() + SETTLING;
        while !self.progress.is_idle() && world.now() < end {
            self.timed_round(world, operator, users)?;
        }
        ensure!(
            self.is_only_poisoned(world),
            Unstoppable,
            "work goes on after the attacker is gone"
        );
        world.stop_attacks();
        self.progress.count(self.target, "the target's", &mut world.coverage);
        self.progress.count(self.bystander, "the bystanders'", &mut world.coverage);
        let is_gap = |it: &&(u64, Event)| matches!(it.1, Event::Group(group, GroupEvent::Gap { .. }) if group == self.target);
        let gaps =
            world.phones.iter().map(|it| it.diary.events.iter().filter(is_gap).count()).max();
        if let Some(least) = [5, 2, 1].into_iter().find(|least| gaps >= Some(*least)) {
            world.coverage.hit(&format!("siege: a phone has {least} or more gaps in the target"));
        }
        world.ledger.count_hostile(&mut world.coverage);
        Ok(())
    }

    /// Whether nothing is awaited but rejoins, in groups that an attacker is still in. Two members that
    /// poison commits in turn can see to it that there is always one.
    fn is_only_poisoned(&self, world: &World) -> bool {
        self.progress.is_only_rejoining(|group| {
            is_hostile_group(group) || !world.ledger.hostile_members(group).is_empty()
        })
    }

    /// Has an honest user do one of the things that the attackers must not be able to stop.
    fn probe(&self, world: &mut World, users: &mut Users) {
        let Some(phone) = world.dice.pick(present(world, users)) else { return };
        let device = world.phones[phone].device.id();
        match world.dice.between(1, 20) {
            1..=11 => users.talk(world, phone, self.target),
            12..=14 => users.talk(world, phone, self.bystander),
            15 => requests::accept_one(world, phone),
            16 => world.set_online(phone, false),
            17 => request_change(world, phone, self.target, Intent::Rotate),
            _ if phone == ADMIN => {}
            _ => {
                let view = world.phones[ADMIN].device.group(self.target);
                let change = match view.and_then(|it| it.member(device)) {
                    Some(_) => Intent::Remove(vec![device]),
                    None => Intent::Add(vec![device]),
                };
                request_change(world, ADMIN, self.target, change);
            }
        }
    }

    /// Has every hostile device removed from the target, if an honest member is left that may.
    fn evict(&mut self, world: &mut World, operator: &mut Operator, users: &Users) -> Verdict {
        let (began, mut asked) = (world.now(), None);
        loop {
            let hostile = Vec::from_iter(world.ledger.hostile_members(self.target));
            let remover = present(world, users).into_iter().find(|it| self.may_remove(world, *it));
            let Some(remover) = remover.filter(|_| !hostile.is_empty()) else {
                let ending = match (asked, hostile.is_empty()) {
                    (Some(_), true) => "siege: the attacker is removed at the end",
                    (None, true) => "siege: no attacker is in the target at the end",
                    (_, false) => "siege: no honest member is left that may remove",
                };
                world.coverage.hit(ending);
                return Ok(());
            };
            let overdue = world.now() > began + BOUND;
            ensure!(!overdue, Unstoppable, "phone {remover} cannot remove {hostile:?}");
            let is_waiting = |it: &World| {
                it.phones[remover]
                    .device
                    .group(self.target)
                    .is_some_and(|it| it.intents().count() > 0)
            };
            if (asked != Some(remover) || !is_waiting(world))
                && let Some(eviction) = self.eviction(world, remover, &hostile)
            {
                request_change(world, remover, self.target, eviction);
                asked = Some(remover);
            }
            self.timed_round(world, operator, users)?;
        }
    }

    fn may_remove(&self, world: &World, phone: usize) -> bool {
        let Phone { device, diary, .. } = &world.phones[phone];
        let view = device.group(self.target).filter(|it| it.status() != Status::Removed);
        let policy = view.and_then(|it| it.policy());
        policy.is_some_and(|it| it.remove() == Who::Anyone || it.is_admin(device.account()))
            && !is_going(diary, device, self.target)
    }

    /// An intent to remove these devices or their owners, as far as a phone knows them as members.
    fn eviction(&self, world: &mut World, phone: usize, devices: &[DeviceId]) -> Option<Intent> {
        let view = world.phones[phone].device.group(self.target)?;
        let known = Vec::from_iter(devices.iter().filter_map(|id| view.member(*id)));
        known.first()?;
        let people = BTreeSet::from_iter(known.iter().map(|peer| peer.person.clone()));
        Some(match world.dice.one_in(2) {
            true => Intent::Remove(known.iter().map(|peer| peer.device).collect()),
            false => Intent::RemovePeople(people.into_iter().collect()),
        })
    }

    fn timed_round(
        &mut self,
        world: &mut World,
        operator: &mut Operator,
        users: &Users,
    ) -> Verdict {
        self.pass_round(world, operator, users)?;
        let is_attacked = |group| group == self.target || is_hostile_group(group);
        let bound = |group| if is_attacked(group) { BOUND } else { BYSTANDER_BOUND };
        self.progress.check(bound, world.true_ms())
    }

    /// A phone that has been put to sleep is woken at once, so it only makes a new connection.
    fn pass_round(&mut self, world: &mut World, operator: &mut Operator, users: &Users) -> Verdict {
        for phone in present(world, users) {
            if !world.phones[phone].online {
                world.set_online(phone, true);
            }
            accept_requests(world, phone);
        }
        confirm_groups(world);
        self.watch(world, users);
        world.run_until(world.now() + ROUND)?;
        if self.operator_at <= world.now() {
            self.operator_at = world.now() + 3 * ROUND;
            operator.attend(world);
        }
        self.watch(world, users);
        requests::check_share(world)
    }

    fn watch(&mut self, world: &World, users: &Users) {
        let present = present(world, users);
        let phones = world.phones.iter().enumerate();
        let phones =
            phones.map(|(at, it)| present.contains(&at).then_some((&it.diary, &it.device)));
        self.progress.update(&Vec::from_iter(phones), world.true_ms());
    }
}

/// The phones whose work is timed. One that is sent no records can meet no deadline.
fn present(world: &World, users: &Users) -> Vec<usize> {
    let is_present = |it: &usize| {
        let phone = &world.phones[*it];
        Some(*it) != users.absentee && !phone.diary.revoked && !phone.stays_behind
    };
    (0..world.phones.len()).filter(is_present).collect()
}

fn settle(world: &mut World, what: &str, is_done: impl Fn(&World) -> bool) -> Verdict {
    let end = world.now() + SETTLING;
    while !is_done(world) {
        ensure!(world.now() < end, Drains, "{what} never ended, though nobody had attacked yet");
        world.run_until(world.now() + ROUND)?;
    }
    Ok(())
}
