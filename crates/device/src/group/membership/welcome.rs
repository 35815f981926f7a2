//! Opening a Welcome with one of the device's key packages.

use hawser_mls::{GroupInfo, TreeSource, Welcome};

use super::member::Member;
use crate::base::event::GapCause;
use crate::context::Scope;
use crate::directory::shelf::Shelf;
use crate::trust::roster::Roster;

/// The membership and the GroupInfo that a Welcome holds for one of the device's packages.
pub(in crate::group) fn open_welcome(
    welcome: &[u8],
    roster: &Roster,
    time_ms: u64,
    reseats: bool,
    shelf: &mut Shelf,
    cx: &mut Scope,
) -> Option<(Member, GroupInfo)> {
    let (number, keys, info) = join(welcome, roster, shelf, cx)?;
    let key_origin =
        if reseats { shelf.lend(number) } else { shelf.spend(number, time_ms, cx.device) };
    let member = Member::new(keys, roster.clone(), time_ms, key_origin, cx);
    Some((member, info))
}

/// The package that opens a Welcome, with the keys and the GroupInfo. It changes nothing.
pub(in crate::group) fn join(
    welcome: &[u8],
    roster: &Roster,
    shelf: &Shelf,
    cx: &Scope,
) -> Option<(u64, hawser_mls::Group, GroupInfo)> {
    let welcome = Welcome::from_bytes(welcome).ok()?;
    let (key, tree) = (cx.device.identity.key(), TreeSource::Shared(roster.public()));
    shelf.secrets().find_map(|(number, package)| {
        let joined =
            hawser_mls::Group::join(&welcome, package, key.clone(), tree, &[], &cx.device.trust);
        joined.ok().map(|(keys, info)| (number, keys, info))
    })
}

/// Whether nothing that is sealed to the device's leaf can be opened here. Its key package bears the
/// device's signature, so either another copy made that, or its secret has been erased.
pub(in crate::group) fn lacks_leaf(roster: &Roster, shelf: &Shelf, cx: &Scope) -> bool {
    roster.member(cx.device.id).is_some_and(|it| shelf.leaf_secret(it.encryption_key()).is_none())
}

/// Why a Welcome of this time would not open. One that is past retention can outlast its key
/// package's secret, and then the committer is not to blame. This node's time may lag behind the one
/// by which the secret was erased.
pub(in crate::group) fn unopened(
    time_ms: u64,
    roster: &Roster,
    shelf: &Shelf,
    cx: &Scope,
) -> GapCause {
    let is_old = cx.device.may_have_expired(time_ms) || time_ms < shelf.ledger.expired_ms;
    if is_old && lacks_leaf(roster, shelf, cx) { GapCause::Expired } else { GapCause::Unreadable }
}
