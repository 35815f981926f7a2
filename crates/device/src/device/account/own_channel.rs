//! The *own channel*: a group of one person's devices alone, in which they tell each other things.
//!
//! To the relays it is a group like any other. It is left out of [`Device::groups`], so no app shows it.

use bytes::Bytes;
use hawser_mls::{SecretBytes, SignaturePublicKey};
use hawser_protocol::wire::{Attachment, LabelDigests, Policy, Reason};
use hawser_protocol::{DeviceId, GroupId};

use crate::base::error::CommandError;
use crate::base::event::MessageId;
use crate::base::label::Label;
use crate::device::Device;
use crate::group::{GroupView, founding_texts};

/// What an earlier release, which lists every group, calls it.
const NAME: &str = "Your devices";
const LABEL: &str = "hawser sibling file";

impl Device {
    /// The groups whose ids say that they are own channels. Only their members show whether they are.
    pub fn own_channels(&self) -> impl Iterator<Item = GroupView<'_>> {
        let groups = self.groups.iter().filter(|(id, it)| id.is_own_channel() && !it.is_hidden());
        groups.map(|(id, group)| group.view(*id, &self.cx))
    }

    /// Makes one, with this device alone in it.
    pub fn create_own_channel(&mut self, now_ms: u64) -> Result<GroupId, CommandError> {
        let cx = &mut self.cx;
        let home = u8::try_from(cx.config.region).unwrap_or_default();
        let id = GroupId::own_channel(home, cx.rng.rng());
        let texts = founding_texts(Label::parse(NAME), id, &cx.identity);
        let extensions = LabelDigests::default().with(&texts).to_extensions(&Policy::open());
        self.create_with(id, extensions, &texts, now_ms)
    }

    /// The person's other devices, but for any that has ended, is being revoked or seems an impostor.
    pub fn siblings(&self) -> Vec<DeviceId> {
        let impostors = self.impostors();
        let others = self.heirs().map(|it| it.id).filter(|it| *it != self.id());
        others.filter(|id| impostors.iter().all(|it| it.device != *id)).collect()
    }

    /// Queues a file that only one [sibling](Self::siblings) can [open](Self::open_from_sibling), since
    /// the relays may have any new device of the account seated in the channel before the file has gone.
    /// `payload` makes its message.
    pub fn send_to_sibling(
        &mut self,
        (channel, to): (GroupId, DeviceId),
        file: &[u8],
        payload: impl FnOnce(Attachment) -> Bytes,
        now_ms: u64,
    ) -> Result<MessageId, CommandError> {
        let listed = self.device_list().device(to).filter(|_| self.siblings().contains(&to));
        let key = listed.and_then(|it| SignaturePublicKey::from_slice(&it.certificate.device_key));
        let sealed = key.and_then(|it| it.seal(LABEL, file, self.cx.rng.rng()));
        let sealed = sealed.ok_or(Reason::Invalid.because("that is not one of your devices"))?;
        self.queue_file(channel, Attachment::default(), &sealed, payload, now_ms).map(|(id, _)| id)
    }

    /// The content of a file that was sent to this device so.
    pub fn open_from_sibling(&self, file: &[u8]) -> Option<SecretBytes> {
        self.cx.identity.key().open(LABEL, file)
    }
}
