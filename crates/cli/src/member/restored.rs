//! Rejoining after a restore.

use anyhow::Result;
use hawser_client::native::CatchUp;

use super::session::Session;

/// A restored device learns that it must rejoin a group only by reading it, and cannot decrypt what is
/// sent before it has. So it stays for every group, whichever one the command named. A preview
/// is enough, as it shows that the device has the group's latest keys.
pub(super) async fn catch_up(session: &Session) -> Result<()> {
    let is_connected = session.client.state().borrow().relay.is_some();
    if is_connected && session.client.may_be_restored().await? {
        session.named.take();
        session.try_catch_up(CatchUp::Newest(None)).await?;
    }
    Ok(())
}
