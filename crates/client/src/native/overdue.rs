//! What a program may ask about the backlogs that it should read before it ends.

use hawser_protocol::GroupId;

use super::catch_up::overdue_groups;
use super::{Client, Error};

impl Client {
    /// The groups that the device has yet to join, or in which it may lack a record over an hour old
    /// that the relays have not agreed to hold for it.
    pub async fn overdue(&self) -> Result<Vec<GroupId>, Error> {
        self.inspect(|device| overdue_groups(device).map(|it| it.id()).collect()).await
    }

    /// Waits until no group is [overdue](Self::overdue), or nothing has come for five seconds.
    /// A client that is connected does so as it [closes](Self::close).
    pub async fn catch_up_on_overdue(&self) -> Result<(), Error> {
        self.handle.catch_up_on_overdue().await
    }

    /// [Closes](Self::close) without that wait.
    pub async fn close_at_once(self) {
        self.handle.stop_at_once().await;
    }
}
