//! Noticing why what was typed has not gone.

use std::time::Duration;

use hawser_client::Wait;
use hawser_client::native::{Client, State};
use hawser_protocol::GroupId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A shorter wait than this is not worth a line.
const GRACE: Duration = Duration::from_millis(500);

pub(super) struct Waiting {
    state: watch::Receiver<State>,
    group: GroupId,
    current: Option<Wait>,
    /// When to tell of that, unless that has been done.
    due: Option<Instant>,
}

impl Waiting {
    pub(super) fn new(client: &Client, group: GroupId) -> Self {
        Self { state: client.state(), group, current: None, due: None }
    }

    /// The next reason that lasts. It may be dropped.
    pub(super) async fn next(&mut self) -> Wait {
        loop {
            let wait = self.state.borrow_and_update().waits.get(&self.group).copied();
            if std::mem::replace(&mut self.current, wait) != wait {
                self.due = Some(Instant::now() + GRACE);
            }
            if let Some((wait, due)) = wait.zip(self.due) {
                tokio::select! {
                    Ok(()) = self.state.changed() => {}
                    () = sleep_until(due) => {
                        self.due = None;
                        return wait;
                    }
                }
            } else if self.state.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }
}
