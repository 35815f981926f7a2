//! Rejoining after a restore.

use anyhow::Result;
use hawser_client::Device;
use hawser_client::native::CatchUp;

use super::session::Session;

/// A restored device cannot decrypt what is sent to a group before it has rejoined that, and nothing
/// on its disk need show that it is one. So every command holds each group's keys against the log's
/// commits, and stays for the groups in which they fall short, whichever one it named.
pub(super) async fn catch_up(session: &Session) -> Result<()> {
    let client = &session.client;
    let is_connected = client.state().borrow().relay.is_some();
    let is_behind = |device: &Device| CatchUp::All.pending(device).next().is_some();
    if is_connected && (client.may_be_restored().await? || client.inspect(is_behind).await?) {
        session.named.take();
        session.try_catch_up(CatchUp::Keys).await?;
    }
    Ok(())
}
