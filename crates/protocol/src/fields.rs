//! Looking through an encoded message before decoding it.
//!
//! An empty item of a list is two bytes on the wire, and up to a few hundred in memory. So
//! whatever a stranger can make large is weighed first, which allocates nothing.

use bytes::Bytes;
use hawser_mls::ValidatedCommit;

use crate::limits::FRAME_BYTES;
use crate::refusal::Denial;
use crate::wire::{AdditionNote, GroupId, Message, Notice, Reason, Record, RollNote, Warrants};

/// A message may have this many large items in its lists, and one more for so many bytes. Every
/// real one has a name, a key or a signature, and is longer.
const FREE_ITEMS: usize = 2048;
const ITEM_BYTES: usize = 16;

/// The way to a message's lists of large items: the number of each field that is one, or holds one.
struct Lists(&'static [(u64, Lists)]);

const ITEM: Lists = Lists(&[]);
const REMOVAL: Lists = Lists(&[(3, ITEM), (6, ITEM), (7, ITEM)]);
const WARRANTS: Lists = Lists(&[(1, REMOVAL), (2, ITEM)]);
const ROLL_NOTE: Lists = Lists(&[(12, ITEM)]);
const ADDITION_NOTE: Lists = Lists(&[(16, ITEM)]);
const RECORD: Lists = Lists(&[(5, Lists(&[(4, ITEM)])), (6, WARRANTS)]);
const TURN: Lists = Lists(&[(4, ITEM), (6, WARRANTS), (10, ITEM), (11, ITEM), (13, ITEM)]);
const DEVICE_LIST: Lists = Lists(&[(3, ITEM)]);
const FOUND: Lists = Lists(&[(2, DEVICE_LIST)]);
const BLOCK_LIST: Lists = Lists(&[(2, ITEM)]);
const READY: Lists = Lists(&[(40, DEVICE_LIST), (41, BLOCK_LIST)]);
const RELAYS: Lists = Lists(&[(1, ITEM)]);
const RANGE: Lists = Lists(&[(4, RECORD)]);
const SEAT_LIST: Lists = Lists(&[(6, ITEM)]);
const NOTICE: Lists = Lists(&[
    (1, RECORD),
    (10, TURN),
    (3, READY),
    (13, FOUND),
    (17, RELAYS),
    (29, RANGE),
    (40, DEVICE_LIST),
    (41, BLOCK_LIST),
    (45, SEAT_LIST),
    (46, Lists(&[(3, Lists(&[(1, ITEM), (2, ITEM)]))])),
    (63, Lists(&[(7, RANGE)])),
]);

impl Lists {
    fn check(&self, message: &[u8]) -> Result<(), Denial> {
        let is_small = message.len() <= 2 * FREE_ITEMS;
        if is_small || self.count(message)? <= FREE_ITEMS + message.len() / ITEM_BYTES {
            Ok(())
        } else {
            Err(Reason::TooLarge.because("it has too many items"))
        }
    }

    fn count(&self, message: &[u8]) -> Result<usize, Denial> {
        if self.0.is_empty() {
            return Ok(1);
        }
        // A message that holds lists may itself be an item of one, so it counts too.
        fields(message).try_fold(1, |sum, field| {
            let (key, value) = field?;
            let lists = self.0.iter().find(|(number, _)| *number == key >> 3);
            Ok(sum + lists.map_or(Ok(0), |(_, lists)| lists.count(value))?)
        })
    }
}

/// A part of a RelayFrame that cannot be decoded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BadNotice {
    /// The group that it is about, if it is a whole Record, Entry, Turn or Range and that much can be read.
    pub group: Option<GroupId>,
    /// What is wrong with it.
    pub denial: Denial,
}

/// The notices of a RelayFrame, decoded one at a time. Stop at the first error that names no group.
pub fn notices(frame: &Bytes) -> impl Iterator<Item = Result<Notice, BadNotice>> {
    let notices = fields(frame).filter(|field| !matches!(field, Ok((key, _)) if key >> 3 != 1));
    notices.map(|field| {
        let (_, notice) = field.map_err(|denial| BadNotice { group: None, denial })?;
        decode(frame.slice_ref(notice))
            .map_err(|denial| BadNotice { group: group_of(notice), denial })
    })
}

fn decode(notice: Bytes) -> Result<Notice, Denial> {
    if notice.len() > FRAME_BYTES {
        return Err(Reason::TooLarge.because("it is larger than a frame may be"));
    }
    NOTICE.check(&notice)?;
    Notice::decode(notice).map_err(|error| Reason::Malformed.because(error))
}

/// Decodes a Record that has come in chunks.
pub(crate) fn decode_record(record: Bytes) -> Result<Record, Denial> {
    RECORD.check(&record)?;
    Record::decode(record).map_err(|error| Reason::Malformed.because(error))
}

/// The group of an encoded notice of a kind that holds what members sent: a Record, an Entry, a
/// Turn or a Range. It is the first field of each.
fn group_of(notice: &[u8]) -> Option<GroupId> {
    let (_, body) =
        fields(notice).next()?.ok().filter(|(key, _)| [1, 8, 10, 29].contains(&(key >> 3)))?;
    let (_, group) = fields(body).next()?.ok().filter(|(key, _)| key >> 3 == 1)?;
    GroupId::decode(group).ok()
}

impl Warrants {
    /// Those in a commit's authenticated data, or none if that is anything else.
    pub fn carried_by(commit: &ValidatedCommit) -> Self {
        Self::in_data(commit.authenticated_data())
    }

    pub(crate) fn in_data(data: &[u8]) -> Self {
        WARRANTS.check(data).ok().and_then(|()| Self::decode(data).ok()).unwrap_or_default()
    }
}

impl AdditionNote {
    /// The one in a commit's authenticated data, or an empty one.
    pub fn in_data(data: &[u8]) -> Self {
        ADDITION_NOTE.check(data).ok().and_then(|()| Self::decode(data).ok()).unwrap_or_default()
    }
}

impl RollNote {
    /// At least as many as the Reservations that [`Self::in_data`] finds. It decodes none.
    pub(crate) fn count_reservations(data: &[u8]) -> usize {
        ROLL_NOTE.check(data).and_then(|()| ROLL_NOTE.count(data)).map_or(0, |items| items - 1)
    }

    /// The one in a commit's authenticated data, or an empty one.
    pub fn in_data(data: &[u8]) -> Self {
        ROLL_NOTE.check(data).ok().and_then(|()| Self::decode(data).ok()).unwrap_or_default()
    }
}

/// Each field's key, with its bytes if it is not a number.
pub fn fields(mut message: &[u8]) -> impl Iterator<Item = Result<(u64, &[u8]), Denial>> {
    std::iter::from_fn(move || {
        message.first()?;
        let key = take_number(&mut message).unwrap_or(u64::MAX);
        let value = match key & 7 {
            0 => take_number(&mut message).map(|_| &[][..]),
            1 => message.split_off(..8).map(|_| &[][..]),
            2 => take_delimited(&mut message),
            5 => message.split_off(..4).map(|_| &[][..]),
            _ => None,
        };
        Some(value.map(|it| (key, it)).ok_or_else(|| Reason::Malformed.because("a broken field")))
    })
}

/// Takes a length, and then that many bytes.
pub fn take_delimited<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_number(bytes)?.try_into().ok()?;
    bytes.split_off(..len)
}

/// Takes a varint.
pub fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let number = bytes.split_off(..=bytes.iter().take(10).position(|byte| *byte < 0x80)?)?;
    Some(number.iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7f)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::record::Body;
    use crate::wire::{
        CommitBody, DeviceList, Found, Pong, Range, Ready, Record, RelayFrame, Relays, Turn,
    };

    /// Every list of large items that a notice can have, with this many empty ones.
    fn swollen(items: usize) -> Vec<Notice> {
        let bytes = || vec![Bytes::new(); items];
        let list = || DeviceList { entries: bytes(), ..DeviceList::default() };
        let record = |body| Record { body: Some(body), ..Record::default() }.into();
        let mut notices = vec![
            record(Body::Commit(CommitBody { proposals: bytes(), ..CommitBody::default() })),
            Turn { proposals: bytes(), ..Turn::default() }.into(),
            Turn { reseat: bytes(), ..Turn::default() }.into(),
            Range { records: vec![<_>::default(); items], ..Range::default() }.into(),
            list().into(),
            Ready { list: list(), ..Ready::default() }.into(),
            Found { lists: vec![list()], ..Found::default() }.into(),
            Found { lists: vec![<_>::default(); items], ..Found::default() }.into(),
            Relays { relays: vec![<_>::default(); items] }.into(),
        ];
        for warrants in [
            Warrants { removals: vec![<_>::default(); items], revocations: Vec::new() },
            Warrants { removals: Vec::new(), revocations: vec![<_>::default(); items] },
        ] {
            notices.push(record(Body::Departure(warrants.clone())));
            notices.push(Turn { warrants, ..Turn::default() }.into());
        }
        notices
    }

    fn decoded(sent: &[Notice]) -> Vec<Result<Notice, Reason>> {
        let frame = RelayFrame { notices: sent.into() }.encode_to_vec().into();
        notices(&frame).map(|notice| notice.map_err(|bad| bad.denial.reason)).collect()
    }

    #[test]
    fn a_notice_that_would_swell_is_refused_before_it_is_decoded() {
        for notice in swollen(FREE_ITEMS) {
            assert_eq!(decoded(std::slice::from_ref(&notice)), [Ok(notice)]);
        }
        for notice in swollen(20 * FREE_ITEMS) {
            let sent = [Pong {}.into(), notice];
            assert_eq!(decoded(&sent), [Ok(Pong {}.into()), Err(Reason::TooLarge)]);
        }
    }

    #[test]
    fn a_frame_that_is_cut_short_is_an_error() {
        for frame in [&b"\x0a\x05\x22"[..], b"\x0a", b"\x80"] {
            assert!(notices(&Bytes::from_static(frame)).next().unwrap().is_err());
        }
    }

    /// Bug Z14.
    #[test]
    fn the_lists_of_a_removal_in_a_commit_are_weighed() {
        use crate::wire::Removal;
        let warrants = |removal| Warrants { removals: vec![removal], revocations: Vec::new() };
        for (items, is_decoded) in [(FREE_ITEMS / 2, true), (20 * FREE_ITEMS, false)] {
            for sent in [
                Removal { siblings: vec![<_>::default(); items], ..Removal::default() },
                Removal { targets: vec![<_>::default(); items], ..Removal::default() },
                Removal { accounts: vec![<_>::default(); items], ..Removal::default() },
            ]
            .map(warrants)
            {
                assert_eq!(Warrants::in_data(&sent.encode_to_vec()) == sent, is_decoded);
            }
        }
    }
}
