//! Deals every device its identity and its starting groups.
//!
//! Building 8,000-member groups by real commits would take hours, so they are dealt, and one member
//! then registers each with the relay by an ordinary Create. Every key follows from one secret, so
//! crowds agree on a group without talking, and each deals only the groups that it has members in.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use hawser_adversary::Keyring;
use hawser_checker::Roster;
use hawser_client::{Config, Device, Shared};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::{Rng, SeedableRng};
use hawser_mls::{
    CredentialCheck, Epoch, Group, LeafIndex, MemberId, SignaturePublicKey, SigningKey, UnixTime,
};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Certificate, Close, Federation, Invitation, Policy};
use hawser_protocol::{self as protocol, AccountId, Authority, Identity, Terms};
use hawser_relay::federation;
use hawser_workload::{Change, DeviceId, GroupId, Part, Plan, Tree};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::assault;
use crate::cue::Casting;

/// One device in this many shares nothing with any other,
const INDEPENDENT_ONE_IN: u32 = 100;
/// and so do this many founders of each named group.
const INDEPENDENT_FOUNDERS: usize = 3;
/// Fewer than a phone keeps, as a run is short. Stocks are refilled as they are used.
const KEY_PACKAGES: u32 = 2;
/// See [`Config::suppliers`]. Were it every member, one reseat of 8,000 would take 64 million seals.
/// Far fewer would be held up by the rate at which each person may post their answers.
const SUPPLIERS: usize = 192;

/// The source of all that a run deals.
pub(crate) struct Keys {
    pub(crate) federation: Federation,
    authority: Authority,
    secret: hawser_mls::Digest,
    run_id: u64,
}

impl Keys {
    pub(crate) fn load(casting: &Casting) -> anyhow::Result<Self> {
        let described = federation::Federation::load(&casting.federation.join(federation::FILE))?;
        let authority = federation::load_authority(&casting.federation, &described)?;
        let mut federation = described.for_devices();
        for moved in &casting.addresses {
            let (name, address) = moved.split_once('=').context("--relay takes NAME=HOST:PORT")?;
            let relay = federation.relays.iter_mut().find(|relay| relay.name == name);
            relay.with_context(|| format!("no relay is named {name}"))?.address = address.into();
        }
        // Ed25519 is deterministic, so all who hold the key get the same bytes, and nobody else can.
        let signature = authority.amend(AccountId::default(), Action::Close(Close {})).signature;
        let secret = hawser_mls::hash(&[&signature, &casting.run_id.to_le_bytes()]);
        Ok(Self { federation, authority, secret, run_id: casting.run_id })
    }

    pub(crate) fn stream(&self, purpose: &str, number: u32) -> ChaCha20Rng {
        let parts: [&[u8]; 3] = [&self.secret, &number.to_le_bytes(), purpose.as_bytes()];
        ChaCha20Rng::from_seed(hawser_mls::hash(&parts))
    }

    /// The low half, which picks the shard, depends on the plan alone, so that every run of a
    /// workload loads the shards alike.
    pub(crate) fn group_id(&self, plan: &Plan, group: GroupId) -> protocol::GroupId {
        let home = plan.groups()[group.index()].home.0;
        let id = protocol::GroupId::random(home, &mut self.stream("group id", group.0));
        let low = ChaCha20Rng::seed_from_u64(plan.workload().seed ^ u64::from(group.0) << 32);
        protocol::GroupId { low: { low }.next_u64(), ..id }
    }

    fn identity(&self, device: u32) -> anyhow::Result<Identity> {
        let rng = &mut self.stream("identity", device);
        let invitation = self.invite(&format!("d{device}"), rng)?;
        Ok(Identity::enrol_unchecked(&invitation, SigningKey::generate(rng))?)
    }

    /// The devices of the person who plays an [`Assault`](crate::assault::Assault).
    pub(crate) fn attacker(&self) -> anyhow::Result<Keyring> {
        let (rng, mut keyring) = (&mut self.stream("attacker", 0), Keyring::default());
        keyring.enrol(&self.invite("attacker", rng)?, assault::DEVICES, rng);
        Ok(keyring)
    }

    fn invite(&self, name: &str, rng: &mut ChaCha20Rng) -> anyhow::Result<Invitation> {
        // A handle is taken for good, and a cluster may serve several runs.
        let handle = format!("{name}.{}", self.run_id / 1000 % 1_000_000);
        let terms = Terms::new(AccountId::from_seed(&handle, &self.secret), &handle, self.run_id);
        let terms = Terms { enrol_within_ms: terms.term_ms, ..terms };
        Ok(self.authority.invite(Federation::default(), terms, rng)?)
    }
}

/// Translates between the plan's numbers and the protocol's ids, for all that a crowd can meet.
#[cfg_attr(test, derive(Default))]
pub(crate) struct Names {
    device_ids: HashMap<DeviceId, protocol::DeviceId>,
    devices: HashMap<protocol::DeviceId, DeviceId>,
    group_ids: Vec<protocol::GroupId>,
    groups: HashMap<protocol::GroupId, GroupId>,
    founders: Vec<Roster>,
    /// The groups that begin with [`THRONG`] members or more.
    pub(crate) throngs: Vec<protocol::GroupId>,
}

/// A record of a group this large takes all of a machine's processors a while. Real phones would
/// not queue for it at all, so it must not hold up what the same phones get from smaller groups.
const THRONG: usize = 2000;

impl Names {
    fn new(plan: &Plan, keys: &Keys, identities: &HashMap<DeviceId, Identity>) -> Self {
        let ids = identities.iter().map(|(&number, identity)| (number, identity.device()));
        let numbers = (0..plan.groups().len() as u32).map(GroupId);
        let group_ids: Vec<_> = numbers.clone().map(|group| keys.group_id(plan, group)).collect();
        let throngs =
            plan.groups().iter().zip(&group_ids).filter(|(it, _)| it.founders.len() >= THRONG);
        Self {
            throngs: throngs.map(|(_, id)| *id).collect(),
            devices: ids.clone().map(|(number, id)| (id, number)).collect(),
            groups: group_ids.iter().copied().zip(numbers).collect(),
            founders: plan.groups().iter().map(|g| g.founders.iter().copied().collect()).collect(),
            device_ids: ids.collect(),
            group_ids,
        }
    }

    pub(crate) fn device_id(&self, device: DeviceId) -> protocol::DeviceId {
        self.device_ids[&device]
    }

    pub(crate) fn device(&self, id: protocol::DeviceId) -> DeviceId {
        self.devices[&id]
    }

    pub(crate) fn group_id(&self, group: GroupId) -> protocol::GroupId {
        self.group_ids[group.index()]
    }

    pub(crate) fn group(&self, id: protocol::GroupId) -> GroupId {
        self.groups[&id]
    }

    pub(crate) fn founders(&self, group: GroupId) -> Roster {
        self.founders[group.index()]
    }
}

/// One seat, as dealt.
pub(crate) struct Dealt {
    pub(crate) keys: Group,
    /// Whether this member is the one to register the group.
    pub(crate) founder: bool,
}

/// One device, as dealt.
pub(crate) struct Role {
    pub(crate) number: DeviceId,
    pub(crate) device: Device,
    pub(crate) independent: bool,
    pub(crate) signing_key: SigningKey,
    pub(crate) dealt: Vec<Dealt>,
}

/// An attacker, whose devices get the leaves after a group's founders.
pub(crate) struct Intruder {
    pub(crate) group: GroupId,
    pub(crate) keyring: Keyring,
    /// Its devices' keys, once that group has been dealt.
    pub(crate) dealt: OnceLock<Vec<Group>>,
}

/// Deals the devices of `part`, in order, with their groups if they are to be `seated`.
pub(crate) fn deal(
    plan: &Plan,
    part: Part,
    keys: &Keys,
    seated: bool,
    intruder: Option<&Intruder>,
) -> anyhow::Result<(Names, Vec<Role>)> {
    let identity = |device: DeviceId| Ok((device, keys.identity(device.0)?));
    let own = || plan.devices_of(part).map(DeviceId).collect();
    let known = if seated { acquaintances(plan, part) } else { own() };
    let identities = known.into_par_iter().map(identity);
    let identities = identities.collect::<anyhow::Result<HashMap<_, _>>>()?;
    let names = Names::new(plan, keys, &identities);

    let named = plan.groups().iter().filter(|group| group.name.is_some());
    let chosen: Vec<_> = named.flat_map(|g| g.founders.iter().take(INDEPENDENT_FOUNDERS)).collect();
    let (federation, shared) = (Arc::new(keys.federation.clone()), Shared::new());
    let ours = plan.devices_of(part);
    let role = |number: DeviceId| {
        let independent = number.0.is_multiple_of(INDEPENDENT_ONE_IN) || chosen.contains(&&number);
        let config = Config {
            suppliers: Some(SUPPLIERS),
            region: plan.devices()[number.index()].region.0.into(),
            persistent: plan.workload().churn.stores,
            saves_only_pages: true,
            key_packages: Some(KEY_PACKAGES),
            rotate_every_ms: None,
            // The people of a workload want every group that it puts them in.
            unaccepted: None,
            shared: (!independent).then(|| shared.clone()),
            ..Config::default()
        };
        let (identity, seed) = (identities[&number].clone(), keys.stream("device", number.0));
        let signing_key = identity.key().clone();
        let device = Device::new(identity, federation.clone(), config, seed.get_seed());
        Role { number, device, independent, signing_key, dealt: Vec::new() }
    };
    let mut roles: Vec<_> = ours.clone().into_par_iter().map(DeviceId).map(role).collect();

    let place =
        |device: DeviceId| ours.contains(&device.0).then(|| (device.0 - ours.start) as usize);
    let deal_group = |number: GroupId| {
        let group = &plan.groups()[number.index()];
        let seats = group.founders.iter().zip((0..).map(LeafIndex));
        let seats: Vec<_> =
            seats.filter_map(|(&device, leaf)| Some((place(device)?, leaf))).collect();
        if seats.is_empty() || !seated {
            return Ok(Vec::new());
        }
        let intruder = intruder.filter(|intruder| intruder.group == number);
        let hostile = intruder.map_or(&[][..], |intruder| intruder.keyring.devices());
        let members = group.founders.iter().map(|device| &identities[device]).chain(hostile);
        let order = Order {
            group_id: &names.group_id(number).to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &members.map(Identity::mls).collect::<Vec<_>>(),
            shape: if group.tree == Tree::Full { Shape::Full } else { Shape::Fresh },
        };
        let deal = Deal::new(&order, &OwnCertificates, &mut keys.stream("deal", number.0))?;
        if let Some(intruder) = intruder {
            let leaves = (group.founders.len() as u32..).map(LeafIndex).take(hostile.len());
            intruder.dealt.get_or_init(|| leaves.map(|leaf| deal.member(leaf)).collect());
        }
        let seat = |(place, leaf): (usize, LeafIndex)| {
            let take =
                if roles[place].independent { Deal::member_with_own_tree } else { Deal::member };
            (place, Dealt { keys: take(&deal, leaf), founder: leaf == LeafIndex(0) })
        };
        Ok(seats.into_par_iter().map(seat).collect())
    };
    let largest_first = (0..plan.groups().len() as u32).rev().map(GroupId).par_bridge();
    let groups = largest_first.map(deal_group).collect::<anyhow::Result<Vec<Vec<_>>>>()?;
    groups.into_iter().flatten().for_each(|(place, dealt)| roles[place].dealt.push(dealt));
    Ok((names, roles))
}

/// The devices of `part`, and all that ever sit in a group with one of them.
fn acquaintances(plan: &Plan, part: Part) -> HashSet<DeviceId> {
    let mut members: Vec<_> = plan.groups().iter().map(|group| group.founders.clone()).collect();
    for request in plan.requests() {
        if let Change::Join(joiners) = &request.change {
            members[request.group.index()].extend(joiners);
        }
    }
    let ours = plan.devices_of(part);
    members.retain(|members| members.iter().any(|member| ours.contains(&member.0)));
    members.into_iter().flatten().chain(ours.map(DeviceId)).collect()
}

/// Believes the certificates that we have just made. The relay checks them all when it is asked to
/// create the group, and so does every device that joins.
struct OwnCertificates;

impl CredentialCheck for OwnCertificates {
    fn identify(
        &self,
        encoded: &[u8],
        key: &SignaturePublicKey,
        _: Option<UnixTime>,
    ) -> Option<MemberId> {
        Some(Certificate::from_credential(encoded, key.as_bytes()).ok()?.device().into())
    }

    fn records_seniority(&self) -> bool {
        true
    }
}
