//! Blocking people, for a native program.

use hawser_protocol::AccountId;

use super::{Client, Error};

impl Client {
    /// See [`Device::block`](hawser_device::Device::block). The relays have it once the account has [caught up](Self::catch_up_on).
    pub async fn block(&self, account: AccountId, handle: String) -> Result<(), Error> {
        self.run(move |device, now| device.block(account, &handle, now)).await
    }

    /// See [`Device::unblock`](hawser_device::Device::unblock).
    pub async fn unblock(&self, account: AccountId) -> Result<(), Error> {
        self.run(move |device, now| device.unblock(account, now)).await
    }

    /// See [`Device::decline_from`](hawser_device::Device::decline_from).
    pub async fn decline_from(&self, person: AccountId) -> Result<(), Error> {
        self.run(move |device, now| device.decline_from(person, now)).await
    }

    /// See [`Device::take_still_blocked`](hawser_device::Device::take_still_blocked).
    pub async fn take_still_blocked(&self) -> Result<Vec<hawser_device::Person>, Error> {
        self.run(|device, _| Ok(device.take_still_blocked())).await
    }
}
