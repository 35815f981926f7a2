//! Segments and summaries as bytes. Each ends with what release 0.1.0 did not store: the timers of
//! unshown messages, whom messages only seem to mention, reminders and sizes.

use hawser_device::LoadError;
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;

use super::{Reminders, SegmentId, Summary};
use crate::conversation::{Body, Conversation, Item, Timer};
use crate::timeline::Position;

/// What an item is taken to need, in a segment whose size release 0.1.0 did not note.
const RELEASED_ITEM_BYTES: u64 = 200;

pub(super) fn write_segment(segment: &Conversation) -> Vec<u8> {
    let timers = segment.items().iter().filter_map(|it| Some((it.position, it.said()?.timer()?)));
    let timers = Vec::from_iter(timers.filter(|(_, timer)| timer.is_unshown()));
    let messages = segment.items().iter().enumerate().filter_map(|(at, it)| Some((at, it.said()?)));
    let people = messages.map(|(at, it)| (at, &it.not_mentioned)).filter(|(_, it)| !it.is_empty());
    encode(&(segment.items(), timers, Vec::from_iter(people)))
}

/// In a segment of release 0.1.0, others' messages after `read` become unshown.
pub(super) fn read_segment(
    bytes: &[u8],
    group: GroupId,
    read: Position,
) -> Result<Conversation, LoadError> {
    let (mut items, rest): (Vec<Item>, _) =
        postcard::take_from_bytes(bytes).map_err(|_| LoadError::Damaged)?;
    let unread = items.iter().filter(|it| it.position > read);
    let (timers, not_mentioned): (Vec<_>, Vec<(usize, _)>) = match rest {
        [] => (unread.filter_map(released_timer).collect(), Vec::new()),
        rest => decode(rest)?,
    };
    for (at, people) in not_mentioned {
        if let Some(Item { body: Body::MessageView(said), .. }) = items.get_mut(at) {
            said.not_mentioned = people;
        }
    }
    let mut segment = Conversation::from_items(group, items);
    timers.into_iter().for_each(|(position, timer)| segment.set_timer(position, timer));
    Ok(segment)
}

/// A summary of release 0.1.0 with any expiry is due at once, so that its segment is rewritten.
pub(super) fn read_summary(bytes: &[u8]) -> Result<(SegmentId, Summary), LoadError> {
    decode(bytes).or_else(|_| {
        let (id, summary): (_, Summary) =
            decode(&[bytes, &encode(&(None::<u64>, Reminders::default(), 0u64))].concat())?;
        Ok((
            id,
            Summary {
                expiry_ms: summary.expiry_ms.and(Some(0)),
                bytes: summary.items as u64 * RELEASED_ITEM_BYTES,
                ..summary
            },
        ))
    })
}

fn released_timer(item: &Item) -> Option<(Position, Timer)> {
    let said = item.said().filter(|said| !said.is_from_this_device())?;
    let lifetime_s = said.expires_ms?.saturating_sub(item.time_ms) / 1000;
    Some((item.position, Timer::unshown(lifetime_s.try_into().ok()?, item.time_ms)?))
}
