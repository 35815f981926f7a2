//! Restarting a frozen group.

use hawser_protocol::GroupId;

use super::{CatchUp, Client, Error};
use crate::RestartState;

impl Client {
    /// See [`Device::restart_group`](crate::Device::restart_group). It waits for the relays' answer, and
    /// then for any new group to be made. If that answer is to wait, the device goes on by itself.
    pub async fn restart_group(&self, group: GroupId) -> Result<RestartState, Error> {
        self.run(move |device, now| device.restart_group(group, now)).await?;
        self.restart_answer(group).await
    }

    /// Has that restart go on without its witnesses, by the [plan](crate::GroupView::restart_plan) with
    /// this number. It waits likewise.
    pub async fn confirm_restart(
        &self,
        group: GroupId,
        number: u32,
    ) -> Result<RestartState, Error> {
        self.confirm(group, number).await?;
        self.restart_answer(group).await
    }

    /// See [`Device::dismiss_unadded`](crate::Device::dismiss_unadded).
    pub async fn dismiss_unadded(&self, group: GroupId) -> Result<(), Error> {
        self.run(move |device, now| device.dismiss_unadded(group, now)).await
    }

    async fn restart_answer(&self, group: GroupId) -> Result<RestartState, Error> {
        self.catch_up_on(CatchUp::Group(group)).await?;
        let state = self.inspect_group(group, |it| it.restart()).await?;
        let state = state.unwrap_or(RestartState::Asked);
        if let Some(successor) = state.successor() {
            self.catch_up_on(CatchUp::Group(successor)).await?;
        }
        Ok(state)
    }
}
