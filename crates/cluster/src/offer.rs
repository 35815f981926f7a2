//! The wire format of *offers*: entries that travel to the voters while a quorum confirms them.

use crate::codec::{Malformed, Reader, Writer};
use crate::payload::{Leader, Payload, PayloadId};
use crate::promise::Prefix;

/// Stands for the voters of an offer that nobody witnesses to.
const NO_VOTERS: u32 = 0;

/// An entry that its receiver may neither log nor serve until a quorum has confirmed it.
pub(crate) struct Offer {
    pub(crate) payload: Payload,
    /// Of the prefix that ends with it.
    pub(crate) checksum: u32,
    /// [Names](crate::membership::Membership::voters_checksum) the leader's voters. The receiver's own
    /// may be many changes old.
    pub(crate) voters: u32,
}

/// Names an offer by its content, as a leader that is put back with its memory repeats its indexes.
#[derive(Clone, Copy)]
pub(crate) struct OfferId {
    pub(crate) leader: Leader,
    pub(crate) prefix: Prefix,
}

impl Offer {
    /// One for a collector. Voters whose checksum is zero go unnamed, so it waits for the leader's word.
    pub(crate) fn to_collect(payload: Payload, checksum: u32, voters: u32) -> Self {
        Self { payload, checksum, voters: voters.max(NO_VOTERS + 1) }
    }

    /// One that is passed on at once, and that only its leader's word clears.
    pub(crate) fn ahead(payload: Payload, checksum: u32) -> Self {
        Self { payload, checksum, voters: NO_VOTERS }
    }

    pub(crate) fn is_ahead(&self) -> bool {
        self.voters == NO_VOTERS
    }

    pub(crate) fn id(&self) -> OfferId {
        let PayloadId { leader, index } = self.payload.id;
        OfferId { leader, prefix: Prefix { index, checksum: self.checksum } }
    }

    pub(crate) fn encode(&self, out: &mut Writer) {
        out.checksum(self.checksum);
        out.checksum(self.voters);
        self.payload.encode(out);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (checksum, voters) = (input.checksum()?, input.checksum()?);
        Ok(Self { payload: Payload::decode(input)?, checksum, voters })
    }
}

impl OfferId {
    pub(crate) fn encode(&self, out: &mut Writer) {
        PayloadId { leader: self.leader, index: self.prefix.index }.encode(out);
        out.checksum(self.prefix.checksum);
    }

    pub(crate) fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let PayloadId { leader, index } = PayloadId::decode(input)?;
        Ok(Self { leader, prefix: Prefix { index, checksum: input.checksum()? } })
    }
}
