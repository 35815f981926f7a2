//! A command that is queued in a seat which has ended, while a later one is waiting.
//!
//! A device that was removed and added again learns of both only once it connects, and by then the
//! command is queued. It fails with the old seat, having done nothing, so it is queued again.

use anyhow::Result;
use hawser_client::native::{Error, Ticket};
use hawser_client::{CommandError, Failure, Status};
use hawser_protocol::GroupId;

use super::Session;

impl Session {
    /// Does `work`, and again if it has failed for want of a seat that the device now has.
    pub(in crate::member) async fn in_seat<T>(
        &self,
        group: GroupId,
        work: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        match work().await {
            Err(error) if lacks_seat(&error) && self.is_reseated(group).await? => work().await,
            done => done,
        }
    }

    /// Whether all of these were lost with a seat, and the device has another.
    pub(in crate::member) async fn can_repeat(&self, tickets: &[Ticket]) -> Result<bool> {
        for ticket in tickets {
            if !self.finish(self.outcome(*ticket)).await.as_ref().is_err_and(lacks_seat) {
                return Ok(false);
            }
        }
        let Some(first) = tickets.first() else { return Ok(false) };
        self.is_reseated(first.group).await
    }

    /// Catches up, and says whether the device has a seat. If so, the command must repeat what has
    /// failed, and those failures are not reported.
    pub(in crate::member) async fn is_reseated(&self, group: GroupId) -> Result<bool> {
        let is_reseated = self.try_catch_up(self.scope()).await?
            && self.view(group, |it| it.status() == Status::Member).await?;
        if is_reseated {
            self.repeated.borrow_mut().extend(self.failed.take());
        }
        Ok(is_reseated)
    }
}

/// Whether something failed as the device was not in its group.
pub(in crate::member) fn lacks_seat(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(Error::Command(CommandError::NotAMember)) => true,
        Some(Error::Refused(why)) => Failure::is_moot(why),
        _ => false,
    }
}
