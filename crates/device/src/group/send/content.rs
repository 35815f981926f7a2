//! What is inside a message's encryption: one byte that says what it is, then the rest.

use bytes::Bytes;
use hawser_protocol::Purpose;
use hawser_protocol::limits::PAYLOAD_BYTES;
use hawser_protocol::traits::{Aspect, Target};
use hawser_protocol::wire::{GroupName, LabelTexts, Message, Payload, Revocation};
use hawser_protocol::{GroupId, Identity};
use serde::{Deserialize, Serialize};

use super::want::{Answer, Want};
use crate::store::{decode, encode};

const BLANK: u8 = 0;
const PAYLOAD: u8 = 1;
const NAME: u8 = 2;
const REVOCATION: u8 = 3;
const WANT: u8 = 4;
const ANSWER: u8 = 5;
const LABEL: u8 = 6;
/// A [`PAYLOAD`] that is only words, without the six or eight bytes that would wrap them.
const TEXT: u8 = 7;
const ASIDE: u8 = 8;
/// Added to the kind by a sender that may yet ask for epochs that it has missed.
const WAITING: u8 = 0x80;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Content {
    /// Fills the number of a message that was refused. Unknown kinds read as this too.
    Blank,
    /// The application's own bytes.
    Payload(Bytes),
    /// A name or a topic, as release 0.1.0 sent them.
    Name(GroupName),
    /// Evidence that a member has been revoked.
    Revocation(Box<Revocation>),
    Want(Want),
    Answer(Answer),
    /// The name and the topic again, for a member that lacks them.
    Label(Box<LabelTexts>),
    /// Bytes for the other members' apps, which no person wrote or is shown.
    Aside(Bytes),
}

impl Content {
    pub(in crate::group) fn purpose(&self) -> Purpose {
        match self {
            Self::Want(_) => Purpose::Want,
            Self::Answer(_) | Self::Aside(_) => Purpose::Answer,
            _ => Purpose::Message,
        }
    }

    /// Whether only an admin may send it. A change of admins closes the window, so the policy when a
    /// message is logged is that of its epoch, for every reader.
    pub(in crate::group) fn needs_admin(&self) -> bool {
        matches!(self, Self::Payload(it) if Payload::needs_admin(it))
    }

    /// Gives an edit or a deletion its [proof](Payload::prove), if there is room for that.
    pub(in crate::group) fn prove(&mut self, identity: &Identity, group: GroupId, cursor: u64) {
        let Self::Payload(bytes) = self else { return };
        let proof = Payload::parse(bytes).and_then(|it| it.prove(identity, group, cursor));
        let Some(proof) = proof else { return };
        // Protobuf merges messages that are joined, so fields that this version does not know stay.
        let field = Payload { proof: proof.into(), ..Payload::default() }.to_bytes();
        if bytes.len() + field.len() <= PAYLOAD_BYTES {
            *bytes = [&bytes[..], &field].concat().into();
        }
    }

    /// Unless its sender `is_waiting`, the others drop what they kept for it of earlier epochs.
    pub(in crate::group) fn to_plaintext(&self, is_waiting: bool) -> Vec<u8> {
        let mut plaintext = match self {
            Self::Blank => vec![BLANK],
            Self::Payload(payload) => match only_words(payload) {
                Some(words) => [&[TEXT], words.as_bytes()].concat(),
                None => [&[PAYLOAD], &payload[..]].concat(),
            },
            Self::Revocation(it) => [&[REVOCATION], &it.encode_to_vec()[..]].concat(),
            Self::Name(name) => [&[NAME], &name.encode_to_vec()[..]].concat(),
            Self::Label(it) => [&[LABEL], &it.encode_to_vec()[..]].concat(),
            Self::Aside(bytes) => [&[ASIDE], &bytes[..]].concat(),
            Self::Want(want) => [vec![WANT], encode(want)].concat(),
            Self::Answer(answer) => [vec![ANSWER], encode(answer)].concat(),
        };
        plaintext[0] |= if is_waiting { WAITING } else { 0 };
        plaintext
    }

    /// The content, and whether its sender is waiting. It is blank unless it has the purpose that
    /// the gate was shown, and its sender may send it.
    pub(in crate::group) fn from_plaintext(
        mut plaintext: Bytes,
        purpose: Purpose,
        is_by_admin: impl FnOnce() -> bool,
    ) -> (Self, bool) {
        let kind = bytes::Buf::try_get_u8(&mut plaintext).unwrap_or(BLANK);
        let content = match kind & !WAITING {
            PAYLOAD => Self::Payload(plaintext),
            TEXT => str::from_utf8(&plaintext)
                .map_or(Self::Blank, |words| Self::Payload(Payload::text(words).to_bytes())),
            NAME => decode_name(&plaintext).map_or(Self::Blank, Self::Name),
            REVOCATION => {
                // A copy, so that keeping it does not keep the whole plaintext.
                Revocation::decode(&plaintext[..])
                    .map_or(Self::Blank, |it| Self::Revocation(it.into()))
            }
            LABEL => {
                LabelTexts::decode(&plaintext[..]).map_or(Self::Blank, |it| Self::Label(it.into()))
            }
            ASIDE => Self::Aside(plaintext),
            WANT => Want::decode(&plaintext).map_or(Self::Blank, Self::Want),
            ANSWER => decode(&plaintext).map_or(Self::Blank, Self::Answer),
            _ => Self::Blank,
        };
        let counts = content.purpose() == purpose && (!content.needs_admin() || is_by_admin());
        (if counts { content } else { Self::Blank }, kind & WAITING != 0)
    }
}

/// A payload's words, if they alone would give back its bytes.
fn only_words(payload: &[u8]) -> Option<String> {
    let words = Payload::parse(payload)?.as_text()?.to_owned();
    (Payload::text(&*words).to_bytes() == payload).then_some(words)
}

/// `None` unless it is well formed and within the limits.
pub(in crate::group) fn decode_name(bytes: &[u8]) -> Option<GroupName> {
    GroupName::decode(bytes).ok().filter(GroupName::fits)
}

/// An amendment that its author's next of the same target replaces.
#[derive(PartialEq, Eq)]
pub(in crate::group) struct Change(pub(super) Target);

impl Change {
    pub(in crate::group) fn of(content: &Content) -> Option<(Self, Payload)> {
        if let Content::Payload(bytes) = content { Self::parse(bytes) } else { None }
    }

    pub(in crate::group) fn parse(bytes: &[u8]) -> Option<(Self, Payload)> {
        let payload = Payload::parse(bytes)?;
        let target = payload.traits().target.filter(|it| it.aspect != Aspect::Whole)?;
        Some((Self(target), payload))
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::Text;

    use super::*;

    #[test]
    fn plain_words_cost_one_more_byte_and_every_payload_comes_back_exactly() {
        let plain = Payload::text("ahoy").to_bytes();
        assert_eq!(Content::Payload(plain.clone()).to_plaintext(false), b"\x07ahoy");
        let reply = Payload::from(Text { body: "ahoy".into(), reply_to: 3, ..Text::default() });
        let extended = [&plain[..], b"\x78\x01"].concat().into();
        for payload in [plain, reply.to_bytes(), extended, Payload::text("").to_bytes()] {
            let content = Content::Payload(payload);
            let plaintext = content.to_plaintext(true).into();
            assert_eq!(
                Content::from_plaintext(plaintext, Purpose::Message, || false),
                (content, true)
            );
        }
    }
}
