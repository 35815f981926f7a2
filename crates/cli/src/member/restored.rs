//! Rejoining after a restore.

use anyhow::Result;
use hawser_client::native::CatchUp;

use super::session::Session;

/// A restored device cannot decrypt what is sent to a group before it has rejoined that, and nothing
/// on its disk need show that it is one. So every command holds each group's keys against the log's
/// commits, and stays for the groups in which they fall short, whichever one it named.
pub(super) async fn catch_up(session: &Session) -> Result<()> {
    let is_connected = session.client.state().borrow().relay.is_some();
    if !is_connected {
        return Ok(());
    }
    session.named.take();
    let on = if session.client.may_be_restored().await? { CatchUp::All } else { CatchUp::Keys };
    session.try_catch_up(on).await.map(drop)
}
