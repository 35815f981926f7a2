//! Muting, notifications, and how long one's messages last.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::Result;
use hawser_client::native::{CatchUp, Mark, Preference};
use hawser_client::preferences::Alert;
use hawser_protocol::GroupId;
use serde_json::json;

use super::naming::Which;
use super::session::Session;
use super::text::{self, BOLD};
use super::{devices, follow};

pub(super) async fn mute(group: GroupId, muted: bool, session: &Session) -> Result<()> {
    // It is dated by the relays' clock, and after the last that the user gave elsewhere.
    session.hear_siblings_if_online().await?;
    session.client.set_preference(group, Preference::Muted(muted)).await?;
    session.say(json!({ "group": group.to_string(), "muted": muted }), muting(muted))
}

pub(super) fn muting(muted: bool) -> &'static str {
    if muted { "Muted. You are still told when you are mentioned." } else { "Not muted." }
}

/// Have every member erase what you send to a group from this device, after a time
#[derive(clap::Args)]
pub(crate) struct Disappear {
    #[command(flatten)]
    which: Which,
    /// How long messages last, such as 1h, or 0 for good
    #[arg(value_parser = lifetime_s)]
    time: u32,
}

pub(super) fn lifetime_s(text: &str) -> Result<u32, humantime::DurationError> {
    let seconds = humantime::parse_duration(text)?.as_nanos().div_ceil(1_000_000_000);
    Ok(seconds.try_into().unwrap_or(u32::MAX))
}

pub(super) async fn disappear(args: Disappear, session: &Session) -> Result<()> {
    let group = args.which.find(session).await?;
    session.client.set_preference(group, Preference::LifetimeS(args.time)).await?;
    let time = humantime::format_duration(Duration::from_secs(args.time.into()));
    let text = match args.time {
        0 => "Your messages there will stay.".into(),
        _ => format!("Your messages there will disappear after {time}."),
    };
    session.say(json!({ "group": group.to_string(), "lifetime_s": args.time }), text)
}

pub(super) async fn notify(session: &Session) -> Result<()> {
    let client = &session.client;
    follow::connect(session, CatchUp::All).await;
    let mut alerts = client.alerts(client.mark(Mark::Notified).await?).await?;
    let mut state = client.state();
    loop {
        let (group, alert, is_early) = tokio::select! {
            next = alerts.next_or_early() => next?,
            true = async { state.wait_for(|it| it.announcements > 0).await.is_ok() } => {
                devices::announce(client, devices::warn).await?;
                ring();
                continue;
            }
        };
        let name = session.view(group, text::title).await?;
        let object = json!({
            "group": group.to_string(),
            "name": name,
            "position": alert.position,
            "from": alert.from,
            "text": alert.text,
            "mention": alert.mention,
        });
        let told_early = Mark::NotifiedEarly(group);
        if alert.position > client.mark(told_early).await? {
            session.say(object, line(&name, &alert))?;
            ring();
            if is_early {
                client.set_mark(told_early, alert.position).await?;
            }
        }
        if !is_early {
            client.set_mark(Mark::Notified, alert.position).await?;
        }
    }
}

pub(super) fn line(name: &str, alert: &Alert) -> String {
    let [name, from, words] = [name, &alert.from, &alert.text.replace('\n', " ")].map(text::line);
    format!("{BOLD}[{name}]{BOLD:#} {from}: {words}")
}

/// A terminal turns its bell into a sound or a desktop notification, as its user has chosen.
pub(super) fn ring() {
    if stderr().is_terminal() {
        eprint!("\x07");
    }
}
