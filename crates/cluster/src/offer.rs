//! The wire format of *offers*: entries that travel to a distant region while a quorum confirms them.

use crate::codec::{Malformed, Reader, Writer};
use crate::payload::{Leader, Payload, PayloadId};
use crate::promise::Prefix;

/// An entry that its receiver may neither log nor pass on until a quorum has confirmed it.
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
