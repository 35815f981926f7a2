//! What the relay is told about a message, so that it wakes the right devices.

use hawser_protocol::DeviceId;
use hawser_protocol::text::Mentions;
use hawser_protocol::wire::Payload;

use super::content::Content;
use crate::trust::roster::Roster;

/// The devices that a message mentions, or `None` if it should wake nobody. A program's own bytes
/// count as a message.
pub(in crate::group) fn alert(content: &Content, roster: &Roster) -> Option<Vec<DeviceId>> {
    let Content::Payload(bytes) = content else { return None };
    let payload = Payload::parse(bytes).unwrap_or_default();
    let traits =
        Some(payload.traits()).filter(|it| it.alerts && !Payload::is_passed_over(bytes))?;
    let mentions = Mentions::of(traits.words.unwrap_or_default());
    if mentions.is_empty() {
        return Some(Vec::new());
    }
    let mentioned = roster.peers().filter(|peer| {
        mentions.contains(&peer.person) && !payload.not_mentioned.contains(&peer.person)
    });
    Some(mentioned.map(|peer| peer.device).collect())
}
