//! Opening a direct conversation by a person's handle.

use std::time::Duration;

use hawser_protocol::GroupId;

use super::client::Client;
use super::error::Error;
use crate::CommandError;

/// How long to wait for the directory, if the device knows the person without it.
const LOOKUP: Duration = Duration::from_secs(3);

impl Client {
    /// See [`Device::open_direct`](crate::Device::open_direct). It waits for a relay only if this person
    /// is in none of the device's groups.
    pub async fn open_direct(&self, handle: &str) -> Result<GroupId, Error> {
        let mut lookup = std::pin::pin!(self.lookup(handle, false));
        let listing = match tokio::time::timeout(LOOKUP, &mut lookup).await {
            Ok(listing) => listing?,
            Err(_) => {
                let handle = handle.to_owned();
                match self.inspect(move |device| device.known_person(&handle)).await? {
                    Some(peer) => return self.run(|it, now| it.open_direct(peer, None, now)).await,
                    None => lookup.await?,
                }
            }
        };
        let peer = listing.person(handle).map_err(CommandError::from)?;
        self.run(move |it, now| it.open_direct(peer, Some(listing.direct_generation), now)).await
    }
}
