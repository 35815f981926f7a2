//! Segments and summaries as bytes. Each ends with what release 0.1.0 did not store: the timers of
//! unshown messages, whom messages only seem to mention, their extras, reminders and sizes.

use std::collections::VecDeque;

use hawser_device::LoadError;
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;

use super::{Pages, Reminders, SegmentId, Summary};
use crate::conversation::{Body, Conversation, Item, Timer};
use crate::timeline::{Entry, Position};

/// What an item is taken to need, in a segment whose size release 0.1.0 did not note.
const RELEASED_ITEM_BYTES: u64 = 200;

/// The newest position, the next segment's id, and the queue.
type Head = (Position, SegmentId, VecDeque<(Position, Entry)>);

/// Until after release `598afa08`, a head ended without a ledger.
pub(super) fn read_head(bytes: &[u8]) -> Result<(Head, Pages), LoadError> {
    let (head, rest) = postcard::take_from_bytes(bytes).map_err(|_| LoadError::Damaged)?;
    Ok((head, if rest.is_empty() { Pages::default() } else { decode(rest)? }))
}

pub(super) fn write_segment(segment: &Conversation) -> Vec<u8> {
    let timers = segment.items().iter().filter_map(|it| Some((it.position, it.said()?.timer()?)));
    let timers = Vec::from_iter(timers.filter(|(_, timer)| timer.is_unshown()));
    let messages =
        || segment.items().iter().enumerate().filter_map(|(at, it)| Some((at, it.said()?)));
    let people =
        messages().map(|(at, it)| (at, &it.not_mentioned)).filter(|(_, it)| !it.is_empty());
    let bytes = encode(&(segment.items(), timers, Vec::from_iter(people)));
    let extras = messages().map(|(at, it)| (at, &it.extras)).filter(|(_, it)| !it.is_empty());
    match Vec::from_iter(extras) {
        extras if extras.is_empty() => bytes,
        extras => [bytes, encode(&extras)].concat(),
    }
}

/// In a segment of release 0.1.0, others' messages after `read` become unshown.
pub(super) fn read_segment(
    bytes: &[u8],
    group: GroupId,
    read: Position,
) -> Result<Conversation, LoadError> {
    let (mut items, rest): (Vec<Item>, _) =
        postcard::take_from_bytes(bytes).map_err(|_| LoadError::Damaged)?;
    if !items.iter().filter_map(Item::said).all(|it| it.has_source()) {
        return Err(LoadError::Damaged);
    }
    let unread = items.iter().filter(|it| it.position > read);
    let ((timers, not_mentioned), rest): ((Vec<_>, Vec<(usize, _)>), _) = match rest {
        [] => ((unread.filter_map(released_timer).collect(), Vec::new()), rest),
        rest => postcard::take_from_bytes(rest).map_err(|_| LoadError::Damaged)?,
    };
    let extras: Vec<(usize, _)> = if rest.is_empty() { Vec::new() } else { decode(rest)? };
    for (at, extras) in extras {
        if let Some(Item { body: Body::MessageView(said), .. }) = items.get_mut(at) {
            said.extras = extras;
        }
    }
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
                bytes: (summary.items as u64).saturating_mul(RELEASED_ITEM_BYTES),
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

#[cfg(test)]
mod tests {
    use hawser_device::Peer;
    use hawser_protocol::wire::Payload;

    use super::*;
    use crate::timeline::{Kind, Message};

    #[test]
    fn a_kinds_extras_are_stored_and_go_with_their_message() {
        let group = GroupId::default();
        let entry = |record, payload: Payload| {
            let account = hawser_protocol::AccountId::from_seed("ada", &[]);
            let sender = Peer { device: <_>::default(), account, person: "ada".into() };
            let message = Message {
                sender,
                record: Some(record),
                epoch: Some(1),
                payload: payload.to_bytes(),
            };
            Entry { group, time_ms: 0, ends: None, kind: Kind::Message(message) }
        };
        let mut segment = Conversation::new(group);
        segment.push(1, entry(1, Payload::text("Strike on Monday?")));
        let mut items = segment.into_items();
        let Body::MessageView(said) = &mut items[0].body else { panic!("it is a message") };
        said.extras.insert("choices".into(), "yes, no".into());

        let stored = write_segment(&Conversation::from_items(group, items.clone()));
        let mut segment = read_segment(&stored, group, 0).unwrap();
        assert_eq!(segment.items(), items);
        segment.push(2, entry(2, Payload::deletion(1)));
        assert!(!write_segment(&segment).windows(3).any(|it| it == b"yes"));
    }
}
