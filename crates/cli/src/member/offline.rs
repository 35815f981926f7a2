//! Telling the user why no relay can be reached.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::anyhow;
use hawser_client::native::{Client, PROXY_SILENCE, State};

use super::text::line;
use crate::exit::Stop;

/// A shorter outage than this is not worth a warning.
const GRACE: Duration = Duration::from_secs(5);

/// `stop`, with the reasons for which dials have failed as its cause.
pub(super) fn explained(stop: Stop, state: &State) -> anyhow::Error {
    match state.why_offline() {
        Some(why) => anyhow!(why).context(stop),
        None => stop.into(),
    }
}

/// Ends once every dial has failed, or no relay has answered for a while.
pub(super) async fn is_evident(client: &Client) -> anyhow::Result<()> {
    let relays = client.inspect(|it| it.federation().relays.clone()).await?;
    let have_failed = |state: &State| {
        let mut reasons =
            relays.iter().filter(|it| !it.retired).map(|it| state.dial_failures.get(&it.address));
        reasons.all(|it| it.is_some_and(|it| !it.starts_with(PROXY_SILENCE)))
    };
    let mut state = client.state();
    if tokio::time::timeout(GRACE, state.wait_for(have_failed)).await.is_err() {
        state.wait_for(|it| it.relay.is_none()).await?;
    }
    Ok(())
}

/// For a command that never gives up: warns once of each outage that lasts.
pub(super) async fn watch(client: &Client, mut warn: impl FnMut(String)) -> Infallible {
    let mut checks_failed = 0_u64;
    loop {
        tokio::time::sleep(GRACE).await;
        let why = client.state().borrow().why_offline();
        checks_failed = if why.is_some() { checks_failed + 1 } else { 0 };
        if let Some(why) = why.filter(|_| checks_failed == 2) {
            warn(format!("still looking for a relay: {}", line(&why)));
        }
    }
}
