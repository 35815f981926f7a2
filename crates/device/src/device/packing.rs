//! Reading [packed](hawser_protocol::packed) notices, which only their own connection can.

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::fields::{BadNotice, notices};
use hawser_protocol::packed::Recipient;
use hawser_protocol::wire::{Notice, Reason, notice::Kind};

use super::Device;
use crate::connection::LinkId;

impl Device {
    /// A frame's notices as [`Self::handle_frame`] would now read them, for a driver that inspects
    /// them first. Packed messages are Records, unless the link is no longer in use.
    pub fn decode_frame(
        &self,
        link: LinkId,
        frame: &Bytes,
    ) -> impl Iterator<Item = Result<Notice, BadNotice>> {
        let mut ready_ms = self.cx.link.ready_ms;
        notices(frame).map(move |notice| {
            if let Ok(Notice { kind: Some(Kind::Ready(ready)) }) = &notice {
                ready_ms = ready.time_ms;
            }
            self.unpack(link, ready_ms, notice?)
        })
    }

    /// The number that stands for a group in the current link's packed messages.
    pub fn alias(&self, group: GroupId) -> Option<u16> {
        self.connection.aliases.get(group)
    }

    pub(super) fn unpack(
        &self,
        link: LinkId,
        ready_ms: u64,
        mut notice: Notice,
    ) -> Result<Notice, BadNotice> {
        if let Some(kind) = notice.kind.take_if(|_| self.connection.is_current(link)) {
            let to = Recipient { device: self.cx.id, ready_ms };
            let denial = || Reason::Malformed.because("a packed message cannot be read");
            let kind = self.connection.aliases.unpack(kind, to);
            notice.kind = Some(kind.ok_or_else(|| BadNotice { group: None, denial: denial() })?);
        }
        Ok(notice)
    }
}
