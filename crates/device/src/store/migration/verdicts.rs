//! A device used to decide by itself whether to leave a group that it had been added to. What it kept
//! for that goes, and a seat that it had yet to leave shows as a request.

use std::collections::BTreeMap;

use hawser_protocol::AccountId;
use hawser_protocol::wire::BlockList;
use zeroize::Zeroizing;

use crate::store::{Key, LoadError, decode, encode};

/// The relays' list, what that lacks, three aids to judging seats, and who is still blocked.
type Released = (
    BlockList,
    BlockList,
    Vec<u64>,
    BlockList,
    BTreeMap<Option<AccountId>, usize>,
    Vec<(AccountId, String)>,
);

pub(super) fn forget(pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>) -> Result<(), LoadError> {
    pairs.retain(|key, _| !matches!(key, Key::Left(_)));
    let Some(value) = pairs.get_mut(&Key::Blocks) else { return Ok(()) };
    let (logged, mut pending, _, _, _, still_blocked): Released = decode(value)?;
    pending.entries.retain(|it| it.blocked().is_some());
    *value = encode(&(logged, pending, still_blocked)).into();
    Ok(())
}
