//! Which of a message's words mention a member, for the page to mark.

use std::cell::RefCell;

use hawser_client::conversation::Item;
use hawser_client::view::MessageRow;
use hawser_protocol::GroupId;
use hawser_protocol::text::{HandleIndex, Mentions};

use super::Phone;

/// How many of one message's mentions are marked.
const SPANS: usize = 1000;

/// The handles of the group that was last asked about, as of an epoch. Listing them reads every
/// member's certificate.
pub(super) type LastHandles = RefCell<Option<((GroupId, Option<u64>), HandleIndex)>>;

impl Phone {
    /// Adds [`Self::mention_spans`] to an item's row, whose words may be those of a queued edit.
    pub(crate) fn mark_mentions(&self, group: GroupId, item: &Item, row: &mut MessageRow) {
        let (Some(said), Some(text)) = (item.said(), row.text.as_deref()) else { return };
        let not_mentioned = if said.text() == Some(text) { said.not_mentioned() } else { &[] };
        row.mentions = self.mention_spans(group, text, not_mentioned);
    }

    /// Where each mention starts and ends, in UTF-16 code units, as JavaScript counts.
    pub(crate) fn mention_spans(
        &self,
        id: GroupId,
        text: &str,
        not_mentioned: &[String],
    ) -> Vec<[usize; 2]> {
        let Some(group) = self.device.group(id).filter(|_| !Mentions::of(text).is_empty()) else {
            return Vec::new();
        };
        let (key, mut last) = ((id, group.epoch()), self.last_handles.borrow_mut());
        last.take_if(|(known, _)| *known != key);
        // A device that has been removed knows of no members.
        let all = || group.roll().chain([self.device.person().into()]).collect();
        let (_, handles) = last.get_or_insert_with(|| (key, all()));
        let (mut bytes, mut units) = (0, 0);
        let mut units_to = |end| {
            units += text[std::mem::replace(&mut bytes, end)..end].encode_utf16().count();
            units
        };
        let spans = handles.spans(text, not_mentioned, SPANS).into_iter();
        spans.map(|span| [units_to(span.start), units_to(span.end)]).collect()
    }
}
