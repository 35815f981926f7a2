//! What the relay is told about a message, so that it wakes the right devices.

use hawser_protocol::DeviceId;
use hawser_protocol::text::Mentions;
use hawser_protocol::wire::{Payload, payload::Kind};

use super::content::Content;
use crate::trust::roster::Roster;

/// The devices that a message mentions, or `None` if it should wake nobody. A program's own bytes
/// count as a message.
pub(in crate::group) fn alert(content: &Content, roster: &Roster) -> Option<Vec<DeviceId>> {
    let Content::Payload(bytes) = content else { return None };
    let Payload { kind, not_mentioned, .. } = Payload::parse(bytes).unwrap_or_default();
    let mentions = match kind {
        Some(Kind::Text(text)) => Mentions::of(&text.body),
        Some(Kind::Reaction(_) | Kind::Edit(_) | Kind::Deletion(_)) => return None,
        None => return Some(Vec::new()),
    };
    if mentions.is_empty() {
        return Some(Vec::new());
    }
    let mentioned = roster
        .peers()
        .filter(|peer| mentions.contains(&peer.person) && !not_mentioned.contains(&peer.person));
    Some(mentioned.map(|peer| peer.device).collect())
}
