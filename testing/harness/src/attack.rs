//! The attacker of P6, who has every key that a removed device ever held and the group's whole log.
//!
//! A few of the devices that the plan removes have their keys copied in every epoch, while a member
//! that stays keeps every record. Afterwards each key is tried on what followed the removal, with no
//! regard for whom it was addressed to.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use hawser_checker::Attack;
use hawser_mls::dealer::Loot;
use hawser_mls::{Group, PublicGroup, ValidatedCommit};
use hawser_protocol::Trust;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::notice::Kind;
use hawser_protocol::wire::record::Body;
use hawser_protocol::wire::{DeviceFrame, Message, MessageBody, Notice, Record, Request, request};
use hawser_workload::{Change, DeviceId, GroupId, Part, Plan};
use rayon::prelude::*;

use crate::cast::Names;

/// For each crowd, besides one leaver and one removed member of each named group.
const UNNAMED_VICTIMS: usize = 8;
/// In a named group up to this size, each request has a victim. A message that races one removal
/// may miss every other.
const SMALL_GROUP: usize = 50;
/// Later commits are tried until this many decryptions have failed, which takes about a second.
const GUESSES: usize = 20_000;

/// What is gathered from one phone.
#[derive(Default)]
pub(crate) struct Espionage {
    /// By group: whose keys they are, and those of each epoch of its first seat.
    keys: HashMap<hawser_protocol::GroupId, (DeviceId, Vec<Group>)>,
    logs: HashMap<hawser_protocol::GroupId, BTreeMap<u64, Record>>,
}

impl Espionage {
    /// Alters the frame of a phone that keeps a log, so that it is sent no echoes and no chunks.
    pub(crate) fn ask_for_whole_records(&self, frame: &mut Bytes) {
        if self.logs.is_empty() {
            return;
        }
        let mut decoded = DeviceFrame::decode(frame.clone()).expect("a device made it");
        if let [Request { kind: Some(request::Kind::Hello(hello)) }] = &mut decoded.requests[..] {
            hello.chunk_credit = 0;
        }
        decoded.requests.iter_mut().flat_map(Request::follows_mut).for_each(|it| it.alias = 0);
        *frame = decoded.encode_to_vec().into();
    }

    pub(crate) fn overhear(&mut self, notices: &[Notice]) {
        for notice in notices {
            if let Some(Kind::Record(record)) = &notice.kind
                && let Some(log) = self.logs.get_mut(&record.group)
            {
                log.insert(record.number, record.clone());
            }
        }
    }

    pub(crate) fn copy_keys(&mut self, group: hawser_protocol::GroupId, keys: &Group) {
        if let Some((_, copies)) = self.keys.get_mut(&group)
            && copies.last().is_none_or(|last| last.epoch().0 + 1 == keys.epoch().0)
        {
            copies.push(keys.clone());
        }
    }
}

/// Chooses the victims among the devices of `part`, and for each a member to overhear.
pub(crate) fn recruit(plan: &Plan, part: Part, names: &Names) -> HashMap<DeviceId, Espionage> {
    let ours = plan.devices_of(part);
    let mut spies = HashMap::<DeviceId, Espionage>::new();
    let mut cases = HashSet::new();
    let mut unnamed = 0;
    for request in plan.requests() {
        let victim = match &request.change {
            Change::Leave => Some(request.asker),
            Change::Remove(targets) => targets.iter().copied().find(|one| ours.contains(&one.0)),
            Change::Join(_) | Change::Rotate => None,
        };
        let Some(victim) = victim.filter(|victim| ours.contains(&victim.0)) else { continue };
        let (number, group) = (request.group, &plan.groups()[request.group.index()]);
        let stays = |member: &&DeviceId| {
            ours.contains(&member.0) && plan.seated(**member, number, plan.start(), plan.limit())
        };
        let is_small = group.name.is_some() && group.founders.len() <= SMALL_GROUP;
        if (group.name.is_some() || unnamed < UNNAMED_VICTIMS)
            && (cases.insert((number, request.change.kind() as u8)) || is_small)
            && let Some(&witness) = group.founders.iter().find(stays)
        {
            unnamed += usize::from(group.name.is_none());
            let id = names.group_id(number);
            spies.entry(victim).or_default().keys.insert(id, (victim, Vec::new()));
            spies.entry(witness).or_default().logs.insert(id, BTreeMap::new());
        }
    }
    spies
}

/// Attacks with the keys of every victim that was in fact removed.
pub(crate) fn mount(spies: &[Box<Espionage>], names: &Names, trust: &Trust) -> Vec<Attack> {
    let logs: HashMap<_, _> = spies.iter().flat_map(|spy| &spy.logs).collect();
    let victims: Vec<_> = spies.iter().flat_map(|spy| &spy.keys).collect();
    let attack = |(&id, (device, copies)): (_, &(_, Vec<_>))| {
        attack(*device, names.group(id), copies, logs[&id], trust)
    };
    victims.into_par_iter().filter_map(attack).collect()
}

/// `None` if the device was not removed, or its last epoch left nothing to serve as a control.
fn attack(
    device: DeviceId,
    group: GroupId,
    copies: &[Group],
    log: &BTreeMap<u64, Record>,
    trust: &Trust,
) -> Option<Attack> {
    let last = copies.last()?;
    let epoch = last.epoch().0 + 1;
    let mut loot = Loot::default();
    copies.iter().for_each(|keys| loot.take_from(keys));

    let mut controls = Vec::new();
    let me = last.own_member().id();
    let mut before =
        log.values().filter_map(message_in).filter(|message| message.epoch == epoch - 1);
    if let Some(message) = before.find(|message| message.sender.to_bytes() != me.0) {
        let read = last.clone().decrypt(&message.ciphertext).is_ok();
        controls.push(read && loot.opens_message(&message.ciphertext));
    }
    if let [.., earlier, _] = copies {
        let commit = commits_after(earlier.public(), log, trust).next();
        // A path holds nothing for its own author.
        let for_me = commit.filter(|commit| commit.has_path() && commit.committer().id() != me);
        controls.extend(for_me.map(|commit| loot.opens_commit(&commit)));
    }

    let mut commits = commits_after(last.public(), log, trust).peekable();
    if controls.is_empty() || !commits.peek()?.removes(last.own_leaf()) {
        return None;
    }
    let mut guesses = 0;
    // A last resort's key package can give the device a new seat with the leaf key of its first.
    let had_key = |key: &[u8]| copies.iter().any(|it| it.own_member().encryption_key() == key);
    let seats_it = |commit: &ValidatedCommit| {
        commit.next().members().any(|it| it.id() == me && had_key(it.encryption_key()))
    };
    let affordable = commits.filter(|it| !seats_it(it)).take_while(|commit| {
        let before = guesses;
        guesses += commit.path_encryptions() * loot.private_keys();
        before < GUESSES
    });
    // By place in the log, so that a stale message let in after the removal counts as well.
    let removes =
        |record: &&Record| matches!(&record.body, Some(Body::Commit(c)) if c.epoch == epoch);
    let later = log.values().skip_while(|record| !removes(record)).filter_map(message_in);
    let outcomes: Vec<bool> = (affordable.map(|commit| loot.opens_commit(&commit)))
        .chain(later.map(|message| loot.opens_message(&message.ciphertext)))
        .collect();
    Some(Attack {
        device,
        group,
        epoch,
        control: controls.iter().all(|&passed| passed),
        tried: outcomes.len() as u32,
        opened: outcomes.iter().filter(|&&opened| opened).count() as u32,
    })
}

fn message_in(record: &Record) -> Option<&MessageBody> {
    match &record.body {
        Some(Body::Message(message)) => Some(message),
        _ => None,
    }
}

/// Follows the public state through the log, as anyone can.
fn commits_after<'a>(
    start: &PublicGroup,
    log: &'a BTreeMap<u64, Record>,
    trust: &'a Trust,
) -> impl Iterator<Item = ValidatedCommit> + use<'a> {
    let mut public = start.clone();
    log.values().filter_map(move |record| {
        let Some(Body::Commit(body)) = &record.body else { return None };
        let time = unix_time(record.time_ms);
        (body.epoch == public.epoch().0 + 1).then_some(())?;
        let commit = public.validate_commit(&body.commit, &body.proposals, time, trust).ok()?;
        public = commit.next().clone();
        Some(commit)
    })
}
