//! An attacker's devices, driven by its tactics.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{Group, KeyPackage};
use hawser_protocol::limits::{PART_BYTES, SLICE_BYTES};
use hawser_protocol::wire::{
    self, Certificate, Message, Need, Record, RelayFrame, Request, Subject, notice::Kind,
    record::Body,
};
use hawser_protocol::{DeviceId, GroupId, Identity, Trust};
use rand_chacha::ChaCha20Rng;

use crate::device::{Connection, Device, Shared};
use crate::forge::{Forge, Founding, sign_again};
use crate::foundry::{Foundry, is_hostile_group};
use crate::keyring::Keyring;
use crate::membership::{Membership, Offer};
use crate::mutation::{delimited, mutate, random_request};
use crate::schedule::{Play, Rate, Schedule};
use crate::tactic::{Action, Actors, Commit, Post, Query, Tactic, Trigger};

/// How often it dials and repeats its requests, and how long it waits for a relay to accept it.
const UPKEEP_MS: u64 = 500;
const DIAL_TIMEOUT_MS: u64 = 3000;
/// How often it claims its victims' key packages, and for how many of them.
const CLAIM_EVERY_MS: u64 = 4000;
const CLAIMED_VICTIMS: usize = 20;
/// Stands for a tactic in the commits by which a device gets its keys back.
const REJOIN: usize = usize::MAX;

/// What an attacker starts with.
pub struct Setup {
    /// Its identities.
    pub keyring: Keyring,
    /// The federation's authority.
    pub trust: Trust,
    /// The honest devices that it knows of.
    pub victims: Vec<DeviceId>,
    /// How many regions there are.
    pub regions: u8,
    /// All its randomness.
    pub seed: [u8; 32],
}

/// Something for the driver to do with the connection of the device that has this index.
#[derive(Debug)]
pub enum Output {
    /// Drop its connection, if it has one, and dial any relay.
    Dial(usize),
    /// Send one binary message.
    Send(usize, Bytes),
}

/// One or more people with several devices each, who act together.
///
/// After any call, carry out every [`poll_output`](Self::poll_output), and arrange to call
/// [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout). Until it is told
/// to [`attack`](Self::attack), it enrols and joins groups as anyone would, but takes no turns.
pub struct Attacker {
    keyring: Keyring,
    devices: Vec<Device>,
    shared: Shared,
    tactics: Vec<Tactic>,
    schedule: Option<Schedule>,
    /// For each tactic, how often it has been played.
    plays: Vec<usize>,
    foundry: Foundry,
    /// What [`Action::Replay`] sends.
    last_seen: Option<Request>,
    upkeep_ms: u64,
    claim_ms: u64,
    outputs: VecDeque<Output>,
}

impl Attacker {
    /// An attacker whose devices have yet to connect.
    pub fn new(Setup { keyring, trust, victims, regions, seed }: Setup) -> Self {
        let shared = Shared {
            now_ms: 0,
            trust,
            crypto_rng: ChaCha20Rng::from_seed(seed),
            rng: fastrand::Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|at| seed[at]))),
            victims: victims.into_iter().map(|device| (device, None)).collect(),
            packages: BTreeMap::new(),
            commits: VecDeque::new(),
        };
        Self {
            devices: keyring.devices.iter().cloned().map(Device::new).collect(),
            keyring,
            shared,
            tactics: Vec::new(),
            schedule: None,
            plays: Vec::new(),
            foundry: Foundry::new(regions),
            last_seen: None,
            upkeep_ms: 0,
            claim_ms: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Gives one of its devices the keys of a group that another is to create with it as a founder.
    pub fn adopt(&mut self, keys: Group) {
        let (id, group) = (keys.own_member().id().into(), keys.public().group_id().try_into());
        let index = self.devices.iter().position(|it| it.id() == id).expect("they are its keys");
        let membership = Membership::new(keys.public().clone(), Some(keys), 1);
        self.devices[index].groups.insert(group.expect("it is a group's id"), membership);
    }

    /// Begins to play these tactics.
    pub fn attack(&mut self, tactics: Vec<Tactic>, rate: Rate, now_ms: u64) {
        self.schedule = Some(Schedule::new(&tactics, rate, now_ms));
        (self.plays, self.tactics) = (vec![0; tactics.len()], tactics);
    }

    /// The ids of its devices, by index.
    pub fn device_ids(&self) -> Vec<DeviceId> {
        self.keyring.device_ids()
    }

    /// Whether all its devices are connected, and can be added to a group.
    pub fn is_ready(&self) -> bool {
        self.devices.iter().all(|it| it.connection == Connection::Open && it.batch > 0)
    }

    /// The next thing to do on the network.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> u64 {
        self.schedule.iter().filter_map(Schedule::next_ms).fold(self.upkeep_ms, u64::min)
    }

    /// Does whatever is due.
    pub fn handle_timeout(&mut self, now_ms: u64) {
        self.shared.now_ms = now_ms;
        if self.upkeep_ms <= now_ms {
            self.upkeep_ms = now_ms + UPKEEP_MS;
            (0..self.devices.len()).for_each(|device| self.keep_up(device));
            self.claim_packages();
        }
        while let Some(play) = self.schedule.as_mut().and_then(|it| it.pop_due(now_ms)) {
            self.play(play);
        }
    }

    /// A device's connection has ended.
    pub fn handle_closed(&mut self, device: usize) {
        self.devices[device].connection = Connection::Closed;
    }

    /// Takes one binary message from a relay.
    pub fn handle_frame(&mut self, device: usize, frame: Bytes, now_ms: u64) {
        self.shared.now_ms = now_ms;
        for notice in RelayFrame::decode(frame).unwrap_or_default().notices {
            let answer = notice.kind.and_then(|kind| self.handle_notice(device, kind));
            self.send(device, answer);
        }
    }

    fn handle_notice(&mut self, index: usize, notice: Kind) -> Option<Request> {
        let device = &mut self.devices[index];
        match notice {
            Kind::Challenge(challenge) => return Some(device.hello(&challenge)),
            Kind::Ready(ready) => {
                (device.connection, device.batch) = (Connection::Open, ready.shelf.batch);
                self.keep_up(index);
            }
            Kind::Shelf(shelf) => device.batch = shelf.batch,
            Kind::Seat(seat) if self.foundry.is_founder(index, seat.group) => {
                self.handle_founded(seat.group);
            }
            Kind::Seat(seat) => return device.handle_seat(&seat),
            Kind::Gap(gap) => return Some(device.handle_gap(gap.group)),
            Kind::Entry(entry) => return device.handle_entry(&entry, &self.shared),
            Kind::Record(record) if device.handle_record(&record, &mut self.shared) => {
                self.overhear(record);
            }
            Kind::Collect(collect) => {
                self.notify(collect.group, Some(index), |it| (it == Trigger::Collect).then_some(0));
            }
            Kind::Turn(turn) => return self.handle_turn(index, turn),
            Kind::Claimed(claimed) => {
                let package = KeyPackage::from_bytes(&claimed.key_package).ok()?;
                let owner = Certificate::in_leaf(&package.leaf_node).device();
                *self.shared.victims.get_mut(&owner)? = Some(package);
            }
            Kind::Refusal(refusal) => match (refusal.subject(), refusal.reason().is_final()) {
                (Subject::Commit, _) => {
                    device.groups.get_mut(&refusal.group)?.note_commit_refused()
                }
                (Subject::Post, _) => device.groups.get_mut(&refusal.group)?.note_post_refused(),
                (Subject::Enter, true) => device.give_up_entering(refusal.group),
                (Subject::Create, true) => drop(self.foundry.take(refusal.group)),
                _ => {}
            },
            _ => {}
        }
        None
    }

    fn handle_turn(&mut self, index: usize, turn: wire::Turn) -> Option<Request> {
        let (group, lease_ms) = (turn.group, u64::from(turn.lease_ms));
        let membership = self.devices[index].groups.get_mut(&group)?;
        membership.handle_turn(turn);
        if membership.keys.is_none() {
            return self.commit(index, group, REJOIN, &Commit::default());
        }
        self.notify(group, Some(index), |trigger| match trigger {
            Trigger::Turn(percent) => Some(lease_ms * percent / 100),
            _ => None,
        });
        None
    }

    fn overhear(&mut self, Record { group, body, .. }: Record) {
        let event = match body {
            Some(Body::Message(message)) if self.keyring.find(message.sender).is_none() => {
                self.last_seen = Some(
                    wire::Post { group, ciphertext: message.ciphertext, ..Default::default() }
                        .into(),
                );
                Trigger::Message
            }
            Some(Body::Commit(body)) => {
                let proposals = body.proposals.into_iter().chain([body.commit]).collect();
                self.last_seen = Some(wire::Propose { group, epoch: body.epoch, proposals }.into());
                Trigger::Epoch
            }
            Some(Body::Departure(warrants)) => {
                let removals = warrants.removals;
                self.last_seen = Some(wire::Ask { group, removals, ..<_>::default() }.into());
                Trigger::Departure
            }
            _ => return,
        };
        self.notify(group, None, |trigger| (trigger == event).then_some(0));
    }

    fn notify(
        &mut self,
        group: GroupId,
        device: Option<usize>,
        delay_ms: impl Fn(Trigger) -> Option<u64>,
    ) {
        if let Some(schedule) = &mut self.schedule {
            schedule.notify(group, device, self.shared.now_ms, delay_ms);
        }
    }

    /// Dials, or repeats what is unanswered.
    fn keep_up(&mut self, index: usize) {
        let (device, now_ms) = (&mut self.devices[index], self.shared.now_ms);
        match device.connection {
            Connection::Opening(since_ms) if now_ms < since_ms + DIAL_TIMEOUT_MS => {}
            Connection::Opening(_) | Connection::Closed => self.dial(index),
            Connection::Open => {
                let mut requests = device.unanswered(&mut self.shared);
                let keyless =
                    device.groups.iter().filter(|(_, it)| it.keys.is_none() && !it.removed);
                let need = Need::Rejoin.into();
                let rejoin = |(&group, _)| wire::Ask { group, need, ..<_>::default() }.into();
                requests.extend(keyless.map::<Request, _>(rejoin));
                requests.extend(self.foundry.overdue(index, now_ms));
                self.send(index, requests);
            }
        }
    }

    fn dial(&mut self, device: usize) {
        self.devices[device].connection = Connection::Opening(self.shared.now_ms);
        self.outputs.push_back(Output::Dial(device));
    }

    fn claim_packages(&mut self) {
        let now_ms = self.shared.now_ms;
        let device = self.devices.iter().position(|it| it.connection == Connection::Open);
        if let Some(device) = device.filter(|_| self.schedule.is_some() && self.claim_ms <= now_ms)
        {
            self.claim_ms = now_ms + CLAIM_EVERY_MS;
            let victims = self.shared.victims.keys().take(CLAIMED_VICTIMS);
            let claim = |&device: &DeviceId| {
                wire::Claim { id: now_ms ^ device.low, device, ..<_>::default() }.into()
            };
            let claims: Vec<Request> = victims.map(claim).collect();
            self.send(device, claims);
        }
    }

    fn send(&mut self, device: usize, requests: impl IntoIterator<Item = Request>) {
        for request in requests {
            self.send_encoded(device, request.encode_to_vec());
        }
    }

    fn send_encoded(&mut self, device: usize, request: Vec<u8>) {
        self.outputs.push_back(Output::Send(device, delimited(1, request).into()));
    }

    fn play(&mut self, play: Play) {
        let Tactic { actors, mut action, mutations, varies, .. } =
            self.tactics[play.tactic].clone();
        if varies {
            action = Action::draw(&mut self.shared.rng);
        }
        let round = self.plays[play.tactic];
        self.plays[play.tactic] += 1;
        let group = play.group.or_else(|| self.choose_group());
        let (mut count, mut bytes) = (0, 0);
        for device in play.device.map_or_else(|| self.actors(actors, group, round), |it| vec![it]) {
            if self.devices[device].connection != Connection::Open {
                continue;
            }
            // A tactic that varies has no commit to send again.
            let key = if varies { self.tactics.len() + round } else { play.tactic };
            for mut request in self.act(device, group, key, &action) {
                (0..mutations).for_each(|_| request = mutate(&request, &mut self.shared.rng));
                if mutations > 0 && self.shared.rng.bool() {
                    request = sign_again(request, &self.devices[device].identity);
                }
                (count, bytes) = (count + 1, bytes + request.len());
                self.send_encoded(device, request);
            }
        }
        if let Some(schedule) = &mut self.schedule {
            schedule.charge(play.tactic, count.max(1), bytes, self.shared.now_ms);
        }
    }

    /// Prefers a group that an honest member founded, and then the one with the most honest devices.
    fn choose_group(&self) -> Option<GroupId> {
        let honest = |it: &Membership| {
            let own = self.devices.iter().filter(|device| it.has_member(device.id())).count();
            it.public.member_count() - own
        };
        let groups = self.devices.iter().flat_map(|device| &device.groups);
        groups
            .max_by_key(|(group, it)| (!is_hostile_group(**group), !it.removed, honest(it)))
            .map(|it| *it.0)
    }

    /// Devices that have been removed act only when no other is left in the group.
    fn actors(&self, actors: Actors, group: Option<GroupId>, round: usize) -> Vec<usize> {
        let standing = |device: usize| {
            let device = &self.devices[device];
            let membership = group.and_then(|group| device.groups.get(&group));
            (device.connection == Connection::Open, membership.map(|it| !it.removed))
        };
        let best = (0..self.devices.len()).map(standing).max();
        let able = Vec::from_iter((0..self.devices.len()).filter(|it| Some(standing(*it)) == best));
        match actors {
            Actors::First => vec![able[0]],
            Actors::InRotation => vec![able[round % able.len()]],
            Actors::All => able,
            Actors::AllButFirst => able[1..].to_vec(),
        }
    }

    /// The encoded requests by which one device carries out an action.
    fn act(
        &mut self,
        index: usize,
        group: Option<GroupId>,
        tactic: usize,
        action: &Action,
    ) -> Vec<Vec<u8>> {
        let (device, group) = (&mut self.devices[index], group.unwrap_or_default());
        let mut forge =
            Forge { me: &device.identity, keyring: &self.keyring, shared: &mut self.shared };
        let membership = device.groups.get_mut(&group);
        let public = membership.as_ref().map(|it| &it.public);
        let requests = match *action {
            Action::Ask(ref ask) => public.map(|it| forge.ask(ask, group, it)).unwrap_or_default(),
            Action::Propose { ref changes, padding } => {
                let Some(membership) = membership else { return Vec::new() };
                let Some(keys) = &membership.keys else { return Vec::new() };
                let (proposals, secret) = forge.proposals(changes, padding, keys);
                secret.into_iter().for_each(|secret| membership.hold_update(secret));
                vec![wire::Propose { group, epoch: membership.epoch(), proposals }.into()]
            }
            Action::Commit(ref commit) => Vec::from_iter(self.commit(index, group, tactic, commit)),
            Action::Post(ref post) => {
                (0..post.count).map_while(|_| self.post(index, group, post)).collect()
            }
            Action::Found(ref found) => self.foundry.found(found, index, &mut forge),
            Action::Stock(kind, count) => {
                let package = |_| Some(forge.package(forge.me.device(), kind)?.to_bytes().into());
                let mut one_time: Vec<Bytes> = (0..=count).filter_map(package).collect();
                let last_resort = one_time.pop().unwrap_or_default();
                vec![
                    wire::Stock { batch: device.batch.wrapping_add(1), one_time, last_resort }
                        .into(),
                ]
            }
            Action::Claim(whom, most) => {
                let devices = forge.choose(whom, most, public).into_iter();
                devices
                    .map(|device| {
                        wire::Claim { id: forge.shared.rng.u64(..), device, ..<_>::default() }
                            .into()
                    })
                    .collect()
            }
            Action::Amend(amend) => Vec::from_iter(forge.amend(amend, public)),
            Action::Query(kind, count) => {
                let epoch = public.map_or(0, |it| it.epoch().0);
                return (0..count)
                    .map(|_| query(kind, &device.identity, group, epoch, &mut self.shared.rng))
                    .collect();
            }
            Action::Replay => Vec::from_iter(self.last_seen.clone()),
            Action::Reconnect => {
                self.dial(index);
                Vec::new()
            }
        };
        if !matches!(action, Action::Replay) && self.shared.rng.bool() {
            self.last_seen = requests.last().cloned().or(self.last_seen.take());
        }
        requests.iter().map(Request::encode_to_vec).collect()
    }

    fn commit(
        &mut self,
        index: usize,
        group: GroupId,
        tactic: usize,
        commit: &Commit,
    ) -> Option<Request> {
        let device = &mut self.devices[index];
        let membership = device.groups.get_mut(&group)?;
        let (epoch, keys) = membership.commit_base(tactic, commit.pipelined);
        let keys = keys.cloned();
        if let Some(request) = membership.offer(tactic, epoch).map(|it| it.request.clone()) {
            membership.note_offered(None, commit.pipelined);
            return Some(request.into());
        }
        let mut forge =
            Forge { me: &device.identity, keyring: &self.keyring, shared: &mut self.shared };
        let public = keys.as_ref().map_or(&membership.public, Group::public);
        let (request, keys) =
            forge.commit(commit, public, keys.as_ref(), membership.turn(epoch))?;
        let offer = Offer { tactic: Some(tactic), request: request.clone(), keys };
        membership.note_offered(Some(offer), commit.pipelined);
        Some(request.into())
    }

    fn post(&mut self, index: usize, group: GroupId, post: &Post) -> Option<Request> {
        let sequence = self.devices[index].groups.get_mut(&group)?.next_sequence();
        let author = (index + usize::from(post.borrowed_keys)) % self.devices.len();
        let device = &mut self.devices[author];
        let keys = device.groups.get_mut(&group)?.keys.as_mut()?;
        let mut forge =
            Forge { me: &device.identity, keyring: &self.keyring, shared: &mut self.shared };
        forge.post(post, sequence, keys)
    }

    /// One of its own groups is in the log.
    fn handle_founded(&mut self, group: GroupId) {
        let Some((index, founding)) = self.foundry.take(group) else { return };
        let Founding { keys, invitation, .. } = founding;
        let mut membership = Membership::new(keys.public().clone(), Some(keys), 1);
        if let Some((request, keys)) = invitation {
            self.send(index, [request.clone().into()]);
            membership.note_offered(Some(Offer { tactic: None, request, keys }), false);
        }
        if self.devices[index].has_room() {
            let follow = self.devices[index].follow(group, membership);
            self.send(index, [follow]);
        }
    }
}

fn query(
    kind: Query,
    me: &Identity,
    group: GroupId,
    epoch: u64,
    rng: &mut fastrand::Rng,
) -> Vec<u8> {
    let digest = Bytes::from(vec![rng.u8(..); 32]);
    let request: Request = match kind {
        Query::Follow => wire::Follow { group, next: 0, ..Default::default() }.into(),
        Query::Unfollow => wire::Unfollow { group }.into(),
        Query::Offers => wire::Offers::default().into(),
        Query::Enter(rejoin) => wire::Enter { group, epoch: rng.u64(..=epoch), rejoin }.into(),
        Query::Lookup => wire::Lookup { id: 1, prefix: rng.bool(), ..<_>::default() }.into(),
        Query::Register => me.certificate().grant.clone().into(),
        Query::Upload => {
            let (size, slice) = (PART_BYTES as u32, vec![0; SLICE_BYTES].into());
            wire::Upload { group, digest, size, offset: 0, slice }.into()
        }
        Query::Fetch => wire::Fetch { group, digest, ..<_>::default() }.into(),
        Query::Ping => wire::Ping {}.into(),
        Query::Unknown => return random_request(rng),
    };
    request.encode_to_vec()
}
