//! Reading the directory. Any node can, as far as it has applied the logs.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
use hawser_protocol::handle::{partition, selected_skeleton};
use hawser_protocol::limits::{
    FOUND_ACCOUNTS, HANDLE_BYTES, LIST_BYTES, LOOKUP_BLOCKS, LOOKUP_DEVICES, LOOKUP_NAMES,
    TYPED_HANDLE_BYTES,
};
use hawser_protocol::text::{fold_handle, search_key};
use hawser_protocol::wire::{DeviceList, Found, Lookup, PlaceCursor, Reason};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId, UnsignedAttestation};

use super::Sequencer;
use crate::layout::ShardId;
use crate::origin::Origin;
use crate::output::Output;
use crate::state::handle_key::HandleKey;
use crate::state::{Span, State};

/// A search by prefix leaves out a list that is longer than this, so that one account cannot fill
/// every answer. It can still be found by its whole handle.
const SEARCHED_LIST_BYTES: usize = LIST_BYTES / FOUND_ACCOUNTS;

/// How many of an account's places one answer covers.
const PAGE_PLACES: usize = 128;

/// A node that applies a Claim later than this is replaying its log, and nobody waits for its answer.
const CLAIM_LOOKUP_MS: u64 = 10_000;

impl Sequencer {
    /// The one shard that decides a Lookup, if one does. A name that is nobody's own may still mean a
    /// handle of any shard.
    pub fn shard_to_read(&self, lookup: &Lookup) -> Option<ShardId> {
        let handle = (lookup.is_exact() && !lookup.is_about_devices()).then_some(&lookup.handle)?;
        let shard = partition(&selected_skeleton(handle)) % self.state.layout.shards();
        let key = HandleKey::of(handle);
        let (first, _) = self.state.shard(shard).directory.search_from(key.whole()).next()?;
        (first == key.whole()).then_some(shard)
    }

    /// Fills in the devices of a Lookup that names a range of members. There are none if the asker is
    /// not a member, or if they are too many. It then finds that the attestations do not cover its ids.
    pub fn expand(&self, asker: DeviceId, mut lookup: Lookup) -> Lookup {
        let own = |group| self.state.group(group).filter(|it| it.find_seat(asker).is_some());
        if let Some(range) = lookup.range.as_ref().filter(|_| lookup.devices.is_empty())
            && let Some(group) = own(range.group)
        {
            let is_meant = |it: &DeviceId| (range.first..=range.last).contains(it) && *it != asker;
            let devices = Vec::from_iter(group.members().filter(is_meant).take(LOOKUP_DEVICES + 1));
            if devices.len() <= LOOKUP_DEVICES {
                lookup.devices = devices;
                lookup.devices.sort_unstable();
            }
        }
        lookup
    }

    /// What this node will sign of its answer to a Lookup, if that wants a signature. The node must have
    /// applied all that was committed before the Lookup was made: in this `shard`, or else in all.
    pub fn draft_attestation(
        &self,
        lookup: &Lookup,
        shard: Option<ShardId>,
    ) -> Option<UnsignedAttestation> {
        let find = || look_up(&self.state, DeviceId::default(), lookup);
        let found = lookup.wants_attestations().then(find)?.ok()?;
        let is_read = |it: &DeviceList| Some(self.state.layout.account_shard(it.account)) == shard;
        if shard.is_some() && (found.lists.is_empty() || !found.lists.iter().all(is_read)) {
            return None;
        }
        let is_doubted = |list: &DeviceList| {
            let shard = self.state.shard(self.state.layout.account_shard(list.account));
            self.rewinds.cast_doubt_on(list, &shard.revoked_clerks)
        };
        let is_sound =
            !found.lists.iter().any(is_doubted) && !self.rewinds.revive_any(&lookup.devices);
        (is_sound && lookup.passed_ms <= self.logged_ms())
            .then(|| UnsignedAttestation::new(lookup, &found))
    }

    /// A Claim's Lookup has been applied.
    pub(super) fn look_up_owner(
        &mut self,
        shard: ShardId,
        origin: Origin,
        device: DeviceId,
        mut lookup: Box<Lookup>,
    ) {
        let is_recent =
            self.now.wall_ms.abs_diff(self.state.shard(shard).time_ms) < CLAIM_LOOKUP_MS;
        let owner = self.state.person(device).filter(|_| is_recent);
        if let Some(handle) = owner.and_then(|it| self.state.directory(it).handle(it)) {
            lookup.handle = handle;
            self.out.push_back(Output::Lookup { origin, lookup, shard });
        }
    }

    pub(super) fn answer_lookup(&mut self, origin: Origin, lookup: &Lookup) -> Result<(), Denial> {
        let lookup = &self.expand(origin.device, lookup.clone());
        let mut found = look_up(&self.state, origin.device, lookup)?;
        self.describe_direct(origin.device, lookup, &mut found);
        self.note_devices_count(lookup.node_count.as_deref());
        let node_counts = self.decrees().node_counts.after(lookup.node_count.as_deref());
        self.notify(origin, Found { node_counts, ..found });
        Ok(())
    }
}

fn look_up(state: &State, asker: DeviceId, lookup: &Lookup) -> Result<Found, Denial> {
    let mut found = Found { id: lookup.id, ..Found::default() };
    if lookup.devices.len() > LOOKUP_DEVICES {
        return Err(Reason::TooLarge.because("a Lookup asks about too many devices"));
    }
    if !lookup.names.is_empty() {
        return Ok(Found { lists: named_lists(state, &lookup.names)?, ..found });
    }
    let is_revoked =
        |id: &DeviceId| state.shard(state.layout.device_shard(*id)).directory.is_revoked(*id);
    found.revoked = match lookup.handle.is_empty() || lookup.devices.is_empty() {
        true => lookup.devices.iter().copied().filter(is_revoked).collect(),
        false => doubtful_blocks(state, &lookup.handle, &lookup.devices)?,
    };
    if let Some(from) = &lookup.administered {
        return Ok(Found {
            id: lookup.id,
            revoked: found.revoked,
            ..administered(state, asker, from)?
        });
    }
    if lookup.handle.len() > TYPED_HANDLE_BYTES {
        return Ok(found);
    }
    let (key, folded) = (search_key(&lookup.handle), fold_handle(&lookup.handle));
    let is_named = |id| state.directory(id).handle(id).is_some_and(|it| fold_handle(&it) == folded);
    let accounts: Vec<_> = if lookup.prefix {
        let by_name = merge(state.directories().map(|it| it.search_names_from(&key)).collect());
        let (begins, mut seen) = (|it: &(&str, AccountId)| it.0.starts_with(&key), BTreeSet::new());
        let all = onward(state, &key).take_while(begins).chain(by_name.take_while(begins));
        all.filter(|(_, id)| seen.insert(*id)).take(FOUND_ACCOUNTS + 1).collect()
    } else {
        // Failing the very name, it is the only handle that differs from that in its dots.
        let key = HandleKey::of(&lookup.handle);
        let mut accounts = Vec::from_iter(named(state, &key).take(FOUND_ACCOUNTS + 1));
        if accounts.is_empty() {
            let alike =
                onward(state, key.first_alike()).take_while(|(other, _)| key.is_alike(other));
            if let [only] = Vec::from_iter(alike.take(2))[..] {
                accounts.push(only);
            }
        }
        accounts
    };
    found.more = accounts.len() > FOUND_ACCOUNTS;
    for (_, id) in accounts.into_iter().take(FOUND_ACCOUNTS) {
        let entries = state.directory(id).entries(id);
        let bytes: usize = entries.iter().map(Bytes::len).sum();
        if !lookup.prefix || is_named(id) {
            if bytes > LIST_BYTES {
                return Err(Reason::TooLarge.because("this account's device list is too long"));
            }
        } else if bytes > SEARCHED_LIST_BYTES {
            found.more = true;
            continue;
        }
        found.lists.push(list_from(id, entries, 0));
    }
    Ok(found)
}

/// Those of these fingerprints that name no standing block of this person's.
fn doubtful_blocks(
    state: &State,
    handle: &str,
    blocks: &[DeviceId],
) -> Result<Vec<DeviceId>, Denial> {
    if blocks.len() > LOOKUP_BLOCKS || handle.len() > TYPED_HANDLE_BYTES {
        return Err(
            Reason::TooLarge.because("a Lookup asks about too many blocks, or too long a name")
        );
    }
    let key = HandleKey::of(handle);
    let owners = named(state, &key).take(FOUND_ACCOUNTS);
    let lists = Vec::from_iter(owners.filter_map(|(_, id)| Some((id, state.block_list(id)?))));
    let stands = |block| lists.iter().any(|(owner, list)| list.upholds(*owner, block));
    Ok(blocks.iter().copied().filter(|it| !stands(*it)).collect())
}

/// These people's lists, for as long as they are together no larger than one list may be.
fn named_lists(state: &State, handles: &[String]) -> Result<Vec<DeviceList>, Denial> {
    if handles.len() > LOOKUP_NAMES || handles.iter().any(|it| it.len() > HANDLE_BYTES) {
        return Err(Reason::TooLarge.because("a Lookup asks for too many names, or too long a one"));
    }
    let (mut lists, mut room) = (Vec::new(), LIST_BYTES);
    for handle in handles {
        let key = HandleKey::of(handle);
        let Some((_, id)) = named(state, &key).next() else { continue };
        let entries = state.directory(id).entries(id);
        let Some(left) = room.checked_sub(entries.iter().map(Bytes::len).sum()) else { break };
        lists.push(list_from(id, entries, 0));
        room = left;
    }
    Ok(lists)
}

/// The accounts of all shards in the order of their [keys](HandleKey), from this one on.
fn onward<'a>(state: &'a State, key: &str) -> impl Iterator<Item = (&'a str, AccountId)> {
    merge(state.directories().map(|it| it.search_from(key)).collect())
}

/// Those that have just this key.
fn named<'a>(state: &'a State, key: &HandleKey) -> impl Iterator<Item = (&'a str, AccountId)> {
    onward(state, key.whole()).take_while(|(other, _)| *other == key.whole())
}

/// The groups in one page of the asker's account's places that it is an admin of, and that are not over.
fn administered(state: &State, asker: DeviceId, from: &PlaceCursor) -> Result<Found, Denial> {
    let &PlaceCursor { device, group, record } = from;
    let (is_vacant, is_start) = (device == DeviceId::default(), group == GroupId::default());
    let account = state.person(asker).filter(|it| is_vacant || state.person(device) == Some(*it));
    let account = account.ok_or_else(|| Reason::Forbidden.because("that is another's device"))?;
    let mut places: Vec<_> = if is_vacant {
        let first = if is_start { 0 } else { state.layout.group_shard(group) };
        let groups = (first..state.layout.shards()).flat_map(|shard| {
            let from = if shard == first { group } else { GroupId::default() };
            state.shard(shard).roll_index.vacancies(account, from)
        });
        let place = |group| Span { group, record: 0, epoch: 0, last_record: None };
        groups.map(place).take(PAGE_PLACES + 1).collect()
    } else {
        let first = (!is_start).then_some(Span { group, record, epoch: 0, last_record: None });
        state.spans_from(device, first).take(PAGE_PLACES + 1).collect()
    };
    let next = places.split_off(places.len().min(PAGE_PLACES)).pop();
    let is_admin = |place: &&Span| {
        let group = state.group(place.group).filter(|_| place.last_record.is_none());
        !place.group.is_direct()
            && group.is_some_and(|it| !it.is_over() && it.policy.is_admin(account))
    };
    Ok(Found {
        administered: places.iter().filter(is_admin).map(|it| it.group).collect(),
        next_place: next
            .map(|Span { group, record, .. }| PlaceCursor { device, group, record }.into()),
        ..Found::default()
    })
}

/// The first accounts of all shards whose handles' skeletons are at least this, in that order.
pub(super) fn accounts_from<'a>(
    state: &'a State,
    skeleton: &str,
    limit: usize,
) -> Vec<(&'a str, AccountId)> {
    let shards = state.directories().map(|it| it.accounts_from(skeleton));
    merge(shards.collect()).take(limit).collect()
}

/// A k-way merge, which visits one item in each shard and one more for each result.
fn merge<T: Ord>(mut shards: Vec<impl Iterator<Item = T>>) -> impl Iterator<Item = T> {
    let firsts =
        shards.iter_mut().enumerate().filter_map(|(at, it)| Some(Reverse((it.next()?, at))));
    let mut heap = BinaryHeap::from_iter(firsts);
    std::iter::from_fn(move || {
        let Reverse((least, at)) = heap.pop()?;
        heap.extend(shards[at].next().map(|next| Reverse((next, at))));
        Some(least)
    })
}

/// As many of an account's entries from this position on as fit in a notice.
pub(super) fn list_from(account: AccountId, entries: &[Bytes], from: u64) -> DeviceList {
    let mut bytes = 0;
    let fits = |entry: &&Bytes| {
        bytes += entry.len();
        bytes <= LIST_BYTES
    };
    let rest = entries.iter().skip(from.try_into().unwrap_or(usize::MAX));
    DeviceList { account, from, entries: rest.take_while(fits).cloned().collect() }
}
