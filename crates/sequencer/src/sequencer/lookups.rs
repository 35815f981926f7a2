//! Reading the directory. Any node can, as far as it has applied the logs.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
use hawser_protocol::limits::{FOUND_ACCOUNTS, LIST_BYTES, TYPED_HANDLE_BYTES};
use hawser_protocol::text::{fold_handle, search_key};
use hawser_protocol::wire::{DeviceList, Found, Lookup, Reason};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId};

use crate::state::State;
use crate::state::handle_key::HandleKey;

/// A search by prefix leaves out a list that is longer than this, so that one account cannot fill
/// every answer. It can still be found by its whole handle.
const SEARCHED_LIST_BYTES: usize = LIST_BYTES / FOUND_ACCOUNTS;

/// The most memberships that are searched for the groups that an account administers.
const SEARCHED_PLACES: usize = 8192;

pub(super) fn look_up(state: &State, asker: DeviceId, lookup: &Lookup) -> Result<Found, Denial> {
    let mut found = Found { id: lookup.id, ..Found::default() };
    if let Some(account) = state.person(asker).filter(|_| lookup.administered) {
        (found.administered, found.more) = administered(state, account);
    }
    if lookup.handle.len() > TYPED_HANDLE_BYTES {
        return Ok(found);
    }
    let (key, folded) = (search_key(&lookup.handle), fold_handle(&lookup.handle));
    let is_named = |id| state.directory(id).handle(id).is_some_and(|it| fold_handle(&it) == folded);
    let onward = |key: &str| merge(state.directories().map(|it| it.search_from(key)).collect());
    let accounts: Vec<_> = if lookup.prefix {
        let named = merge(state.directories().map(|it| it.search_names_from(&key)).collect());
        let (begins, mut seen) = (|it: &(&str, AccountId)| it.0.starts_with(&key), BTreeSet::new());
        let all = onward(&key).take_while(begins).chain(named.take_while(begins));
        all.filter(|(_, id)| seen.insert(*id)).take(FOUND_ACCOUNTS + 1).collect()
    } else {
        // Failing the very name, it is the only handle that differs from that in its dots.
        let key = HandleKey::of(&lookup.handle);
        let named = onward(key.whole()).take_while(|(other, _)| *other == key.whole());
        let mut accounts = Vec::from_iter(named.take(FOUND_ACCOUNTS + 1));
        if accounts.is_empty() {
            let alike = onward(key.first_alike()).take_while(|(other, _)| key.is_alike(other));
            if let [only] = Vec::from_iter(alike.take(2))[..] {
                accounts.push(only);
            }
        }
        accounts
    };
    found.more |= accounts.len() > FOUND_ACCOUNTS;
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

/// The groups that are not over and of which this account is an admin, and whether there may be more.
fn administered(state: &State, id: AccountId) -> (Vec<GroupId>, bool) {
    let (account, shards) =
        (state.account(id), (0..state.layout.shards()).map(|it| state.shard(it)));
    let vacant = shards.flat_map(|it| it.roll_index.vacancies(id, GroupId::default())).map(Some);
    let spans = account.devices().iter().flat_map(|it| state.spans(it.id));
    let mut places = vacant.chain(spans.map(|it| it.last_record.is_none().then_some(it.group)));
    let is_admin = |group: &GroupId| {
        state.group(*group).is_some_and(|it| !it.is_over() && it.policy.is_admin(id))
    };
    let groups = BTreeSet::from_iter(places.by_ref().take(SEARCHED_PLACES).flatten());
    (groups.into_iter().filter(is_admin).collect(), places.next().is_some())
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
