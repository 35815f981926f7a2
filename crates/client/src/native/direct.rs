//! Opening a direct conversation by a person's handle.

use std::time::Duration;

use hawser_protocol::GroupId;

use super::client::Client;
use super::error::Error;
use crate::CommandError;

/// How long to wait for the directory, if the device knows the person without it.
const LOOKUP: Duration = Duration::from_secs(3);
const GLANCE: Duration = Duration::from_millis(20);

impl Client {
    /// [Finds](Self::find_direct) it, and starts it or accepts it at once.
    pub async fn open_direct(&self, handle: &str) -> Result<GroupId, Error> {
        let group = self.find_direct(handle).await?;
        self.accept(group).await.map(|()| group)
    }

    /// The same with no lookup, if the device [knows](crate::Device::known_person) the person.
    pub async fn open_known_direct(&self, handle: &str) -> Result<Option<GroupId>, Error> {
        let Some(group) = self.find_known_direct(handle).await? else { return Ok(None) };
        self.accept(group).await.map(|()| Some(group))
    }

    /// See [`Device::find_direct`](crate::Device::find_direct). With no connection, it goes on waiting for
    /// one only if this person is in none of the device's groups.
    pub async fn find_direct(&self, handle: &str) -> Result<GroupId, Error> {
        let mut lookup = std::pin::pin!(self.lookup(handle, false));
        // The bindings' callers have no runtime, so tokio's timers cannot be used here.
        let listing = tokio::select! {
            biased;
            listing = &mut lookup => listing?,
            () = super::handle::sleep(LOOKUP) => match self.find_known_direct(handle).await? {
                Some(group) => return Ok(group),
                None => lookup.await?,
            },
        };
        let peer = listing.addressee(handle).map_err(CommandError::from)?;
        let generation = listing.direct_generation;
        let find = || {
            let peer = peer.clone();
            self.run(move |it, now| {
                let group = it.find_direct(peer, Some(generation), now)?;
                Ok((group, it.may_move(group) && group.generation() != generation))
            })
        };
        // An earlier start is about to move, or to turn out to have ended.
        for _ in 0..LOOKUP.div_duration_f32(GLANCE) as u32 {
            match find().await? {
                (group, false) => return Ok(group),
                (_, true) => super::handle::sleep(GLANCE).await,
            }
        }
        Ok(find().await?.0)
    }

    /// The same with no lookup, if the device [knows](crate::Device::known_person) the person.
    pub async fn find_known_direct(&self, handle: &str) -> Result<Option<GroupId>, Error> {
        let handle = handle.to_owned();
        let finding = self.handle.command(move |session, _| {
            let Some(peer) = session.device.known_person(&handle) else { return Ok(None) };
            let generation = session.siblings.next_generation(&session.device, peer.account);
            Ok(Some(session.device.find_direct(peer, generation, session.now_ms())?))
        });
        finding.await
    }
}
