//! Web Push for a native program, such as one that has an endpoint from UnifiedPush.

use hawser_device::{Device, PushStatus};
use hawser_protocol::wire::PushSubscription;

use super::store::preferences;
use super::{CatchUp, Client, Error};

impl Client {
    /// Waits for a relay, and gives its [`Device::push_key`].
    pub async fn push_key(&self) -> Result<Option<Vec<u8>>, Error> {
        self.catch_up_on(CatchUp::Account).await?;
        self.inspect(|device| device.push_key().map(Vec::from)).await
    }

    /// Has the relays wake this device through a push service, and waits until they have saved that.
    /// [`Device::push_status`] shows if they later drop it.
    pub async fn subscribe_push(&self, subscription: PushSubscription) -> Result<(), Error> {
        let subscribing = self.handle.command(|session, store| {
            let (now_ms, device) = (session.now_ms(), &mut session.device);
            for group in Vec::from_iter(device.groups().map(|group| group.id())) {
                device.set_push_muted(group, preferences::load(store, group)?.muted, now_ms);
            }
            Ok(device.subscribe_push(subscription, now_ms)?)
        });
        subscribing.await?;
        self.catch_up_on(CatchUp::Account).await?;
        match self.inspect(Device::push_status).await? {
            PushStatus::Dropped(denial) => Err(Error::Refused(denial.detail)),
            _ => Ok(()),
        }
    }

    /// Has the relays forget the subscription, and waits until they have.
    pub async fn unsubscribe_push(&self) -> Result<(), Error> {
        self.tell_relays(Device::unsubscribe_push).await
    }

    /// See [`Device::set_awake`]. It waits until the relays know. Say `false` before closing, or
    /// messages that came in the last few seconds may be pushed although the device has them.
    pub async fn set_awake(&self, awake: bool) -> Result<(), Error> {
        self.tell_relays(move |device, now_ms| device.set_awake(awake, now_ms)).await
    }

    async fn tell_relays(
        &self,
        command: impl FnOnce(&mut Device, u64) + Send + 'static,
    ) -> Result<(), Error> {
        let running = self.run(|device, now_ms| {
            command(device, now_ms);
            Ok(())
        });
        running.await?;
        self.catch_up_on(CatchUp::Account).await
    }
}
