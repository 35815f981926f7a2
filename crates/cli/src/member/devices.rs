//! This device, its owner's others, and everyone else's.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use hawser_client::native::{Client, Error, Ticket};
use hawser_client::siblings::Debt;
use hawser_client::{Announcement, Device, GroupView, Peer, Person, Status};
use hawser_protocol::DeviceId;
use serde_json::json;

use super::awaited;
use super::json as shape;
use super::session::{Session, queued};
use super::text::{count, line, short, table, time};
use crate::exit::{Stop, in_part, is_queued, usage};

/// After this, a revoked device's removal is left to whoever sends next.
const SEEING_OUT: Duration = Duration::from_secs(10);
/// How often `link` looks for the new device.
const GLANCE: Duration = Duration::from_millis(250);

/// List, link and revoke your own devices
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List them, as `hawser devices` alone does
    List,
    /// Print an invitation for another device of yours, wait for it, and give it your groups and their messages
    Link {
        /// How soon the invitation must be used
        #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// Only print the invitation; run `hawser devices share` once it has been used
        // This returns at once. It is off because the new device is then in none of your groups
        // until you run that command. Give it in a script, or if the device will enrol later.
        #[arg(long)]
        no_wait: bool,
        /// Print a link to the web app at this address, and on a terminal its QR code too
        // This lets the new device enrol by a link. It is off because the command cannot know where
        // the app is served. Give it if the new device is a browser. What browsers keep of links is
        // in journal/bugs/a21-deleted-words-stayed-in-the-browser.md.
        #[arg(long, value_name = "URL", env = "HAWSER_APP")]
        app: Option<String>,
    },
    /// Add one of your devices to every group that this one is in, and send it their earlier messages
    Share {
        /// The start of its id
        device: String,
    },
    /// End a lost device for good, and have it removed from all its groups
    Revoke {
        /// The start of its id
        device: String,
    },
    /// Revoke this device for good, so that it leaves its groups. Do this before you delete it
    RevokeThis,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let me = session.client.inspect(identify).await?;
    match args.command.unwrap_or(Command::List) {
        Command::List => {
            let mut rows = Vec::new();
            for peer in listed(&me, session).await? {
                let lacking = lacking(peer.device, session).await?;
                let mut object = shape::peer(&peer);
                object["lacks_groups"] = json!(lacking);
                object["this"] = json!(peer == me);
                session.say(object, "")?;
                let note = match lacking {
                    _ if peer == me => "this one".into(),
                    0 => String::new(),
                    _ => format!(
                        "lacks {}: hawser devices share {}",
                        count(lacking, "group"),
                        short(peer.device)
                    ),
                };
                rows.push([peer.device.to_string(), note]);
            }
            session.options.say_aside(table(["DEVICE", ""], &rows))
        }
        Command::Link { expires_in, no_wait, app } => {
            link(&me, expires_in, !no_wait, app, session).await
        }
        Command::Share { device } => {
            share(other(&me, &device, own(&me, session).await?)?, session).await
        }
        Command::Revoke { device } => {
            // This needs a relay, but no attestation unless the device's own list is out of date.
            session.ask(session.client.lookup("", false)).await?;
            let device = match other(&me, &device, session.client.inspect(in_own_list).await?) {
                Ok(device) => device,
                Err(_) => other(&me, &device, listed(&me, session).await?)?,
            };
            if session.client.debtors().await?.contains(&device) {
                eprintln!(
                    "hawser: {} has yet to send all its earlier messages to this one. Once it is revoked, only a backup that you make there can bring them",
                    short(device)
                );
            }
            session.queue_and_finish(session.client.revoke(device)).await?;
            see_out(device, session).await?;
            let text = format!(
                "Revoked {}. It cannot connect, and is being removed from its groups.",
                short(device)
            );
            session.say(json!({ "revoked": device.to_string() }), text)
        }
        Command::RevokeThis => {
            session.queue_and_finish(session.client.revoke(me.device)).await?;
            let text = "This device is revoked, and is being removed from its groups.";
            session.say(json!({ "revoked": me.device.to_string() }), text)
        }
    }
}

/// How many of this device's groups another is not in, as far as this one has read them.
async fn lacking(other: DeviceId, session: &Session) -> Result<usize> {
    let count = move |it: &Device| it.groups_without(other).filter(|it| it.is_caught_up()).count();
    Ok(session.client.inspect(count).await?)
}

/// Stays for a moment, as this may be the only member online to commit a revoked device's removal.
async fn see_out(device: DeviceId, session: &Session) -> Result<()> {
    let seated = move |it: &Device| {
        it.groups().any(|group| group.status() == Status::Member && group.member(device).is_some())
    };
    let began = Instant::now();
    while session.client.inspect(seated).await? && began.elapsed() < SEEING_OUT {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

fn identify(device: &Device) -> Peer {
    device.identity().certificate().clone().into()
}

fn in_own_list(device: &Device) -> Vec<Peer> {
    device.device_list().valid_devices().map(|it| it.certificate.clone().into()).collect()
}

async fn own(me: &Peer, session: &Session) -> Result<Vec<Peer>> {
    Ok(session.ask(session.client.lookup(&me.person, false)).await?.devices)
}

/// The same with those that a lookup leaves out as impostors, which only a revocation ends.
async fn listed(me: &Peer, session: &Session) -> Result<Vec<Peer>> {
    let mut devices = own(me, session).await?;
    // A lookup leaves out the whole of a list that lacks a known revocation, as it does after a restore.
    let is_left_out = devices.is_empty();
    let rest = move |it: &Device| match is_left_out {
        true => in_own_list(it),
        false => it.impostors(),
    };
    devices.extend(session.client.inspect(rest).await?);
    Ok(devices)
}

fn other(me: &Peer, start: &str, mut devices: Vec<Peer>) -> Result<DeviceId> {
    devices.retain(|peer| start.len() >= 6 && peer.device.to_string().starts_with(start));
    match &devices[..] {
        [peer] if peer == me => Err(usage("that is this device; do this from another of yours")),
        [peer] => Ok(peer.device),
        _ => Err(usage(format!(
            "\"{start}\" is not one of your devices; `hawser devices` lists them"
        ))),
    }
}

async fn link(
    me: &Peer,
    within: Duration,
    wait: bool,
    app: Option<String>,
    session: &Session,
) -> Result<()> {
    // Connecting also tells the device the relays' time, by which the invitation expires.
    own(me, session).await?;
    let (invitation, began) = (session.client.sponsor(within).await?, Instant::now());
    let key = invitation.key().clone();
    let how = if app.is_some() { "open" } else { "run `hawser enrol` and paste" };
    eprintln!("On the new device, {how} this. Whoever has it can be you.");
    let (object, text) = crate::invite::present(&invitation, app.as_deref());
    session.say(object, text)?;
    let finish = "`hawser devices share DEVICE`, with the id that the new device prints";
    if !wait {
        eprintln!("Then, on this one, run {finish}.");
        return Ok(());
    }
    eprintln!("Waiting for it. If you stop this, finish with {finish}.");
    let linked = move |it: &Device| it.device_list().invited_by(&key).map(|device| device.id);
    let mut is_over = false;
    let device = loop {
        match session.client.inspect(linked.clone()).await? {
            Some(device) => break device,
            None if is_over => bail!("the invitation has expired unused"),
            None => tokio::time::sleep(GLANCE).await,
        }
        if began.elapsed() > within {
            // This device may have been cut off, and is never told later of one that it has linked.
            let unverified_rejoin =
                "the invitation has expired, but may have been used; see `hawser devices`";
            let peers = own(me, session).await.context(unverified_rejoin)?;
            let has_all = move |it: &Device| {
                peers.iter().all(|peer| it.device_list().device(peer.device).is_some())
            };
            is_over = session.client.inspect(has_all).await?;
        }
    };
    share(device, session).await
}

async fn share(device: DeviceId, session: &Session) -> Result<()> {
    session.catch_up().await?;
    session.ask(session.client.give_history(device)).await?;
    let mut tickets = Vec::new();
    let sharing = async { session.client.share_with(device).await.map(|it| tickets = it) };
    session.queue_and_finish(sharing).await?;
    await_additions(&tickets, session).await?;
    // What is still coming to this device is owed too.
    session.finish(session.client.hear_siblings()).await?;
    session.finish(session.client.tell_siblings()).await?;
    if let Some(debt) = session.client.debt(Some(device)).await? {
        let why = match debt {
            Debt::Refused(why) => format!("the relays have refused them: {}", line(&why)),
            Debt::Unsent => "some have yet to be sent, or to come from another device".into(),
        };
        let what = format!("{} does not have all the earlier messages, as {why}", short(device));
        return Err(anyhow::Error::from(Stop::Queued).context(what));
    }
    let ids = Vec::from_iter(tickets.iter().map(|ticket| ticket.group.to_string()));
    let text = format!(
        "Added {} to {}. If it is new, its next command fetches their earlier messages: do not revoke this one before that.",
        short(device),
        count(ids.len(), "group")
    );
    session.say(json!({ "device": device.to_string(), "groups": ids }), text)
}

/// Waits for a device's additions. This fails as queued only if none was refused.
async fn await_additions(tickets: &[Ticket], session: &Session) -> Result<()> {
    let (mut refusals, mut queued) = (Vec::new(), None);
    for ticket in tickets {
        let is_stopped = |it: GroupView| {
            it.status() == Status::Unconfirmed || it.is_set_aside() || it.is_rolled_back()
        };
        if session.view(ticket.group, is_stopped).await? {
            let name = session.view(ticket.group, super::text::title).await?;
            let why =
                format!("the device will be added to \"{name}\" once this one can send there");
            queued = Some(anyhow::Error::from(Stop::Queued).context(why));
            continue;
        }
        match session.finish(session.outcome(*ticket)).await {
            Ok(_) => {}
            Err(error) if is_queued(&error) => {
                queued = Some(error);
                break;
            }
            Err(error) if error.is::<Stop>() => return Err(error),
            Err(error) => refusals.push(error),
        }
    }
    let refused = refusals.len();
    let Some(first) = refusals.into_iter().next() else { return queued.map_or(Ok(()), Err) };
    let error = first.context(format!("the device was not added to {}", count(refused, "group")));
    Err(if refused < tickets.len() { in_part(error) } else { error })
}

/// Search the federation's directory
#[derive(clap::Args)]
pub(crate) struct People {
    /// How their handles begin, in any case and with or without accents
    #[arg(default_value = "", hide_default_value = true)]
    start: String,
}

pub(super) async fn people(args: People, session: &Session) -> Result<()> {
    let listing = session.ask(session.client.lookup(&args.start, true)).await?;
    let mut rows = Vec::new();
    for (Person { person, account }, devices) in &listing.people() {
        let ids: Vec<_> = devices.iter().map(|peer| peer.device.to_string()).collect();
        let name = listing.display_names.get(account).map_or("", String::as_str);
        let account = account.to_string();
        let object =
            json!({ "person": person, "account": account, "display_name": name, "devices": ids });
        session.say(object, "")?;
        let ids = Vec::from_iter(ids.iter().map(short)).join(" ");
        rows.push([line(person), line(name), if ids.is_empty() { "none yet".into() } else { ids }]);
    }
    session.options.say_aside(if rows.is_empty() {
        "Nobody.".into()
    } else {
        table(["PERSON", "NAME", "DEVICES"], &rows)
    })?;
    if listing.more {
        eprintln!("There are more. Give more of the name.");
    }
    Ok(())
}

/// Set the name that the directory shows beside your handle
#[derive(clap::Args)]
pub(crate) struct Name {
    /// Any one line, or "" for none. It need not be unique, so others cannot rely on it
    name: String,
}

pub(super) async fn name(Name { name }: Name, session: &Session) -> Result<()> {
    session.connect().await;
    session.client.inspect(Device::check_valid).await?.map_err(Error::Command)?;
    session.queue_and_finish(session.client.set_display_name(name.trim())).await?;
    session.say(json!({ "display_name": name.trim() }), "Your display name is set.")
}

/// Tells the user, once, of each device that has joined their account, and each time of whatever
/// holds up this device's own revocation.
pub(super) async fn announce(
    client: &Client,
    mut tell: impl FnMut(String) -> Result<()>,
) -> Result<()> {
    if let Some(why) = client.inspect(Device::own_revocation_obstacle).await? {
        tell(format!(
            "this device is NOT revoked yet, and goes on reading: {}",
            line(&why.detail)
        ))?;
    }
    let announcements = client.inspect(Device::announcements).await?;
    if announcements.is_empty() {
        return Ok(());
    }
    for announcement in &announcements {
        tell(match *announcement {
            Announcement::NewDevice { device, sponsor, time_ms } => format!(
                "A new device, {id}, joined your account at {}, {}. If it is not yours: hawser devices revoke {id}",
                time(time_ms),
                sponsor.map_or("invited by the operator".into(), |it| format!(
                    "linked by {}",
                    short(it)
                )),
                id = short(device),
            ),
            Announcement::ListRewritten => "The relays have changed the past of your device list. \
                Check `hawser devices`, and tell whoever runs them."
                .into(),
        })?;
    }
    Ok(client.dismiss_announcements(announcements).await?)
}

pub(super) fn warn(text: String) -> Result<()> {
    eprintln!("hawser: {text}");
    Ok(())
}

fn warn_of_clock(skew_ms: i64) {
    const TOLERATED_MINUTES: u64 = 5;
    let minutes = (skew_ms.unsigned_abs() + 30_000) / 60_000;
    if minutes > TOLERATED_MINUTES {
        let error = humantime::format_duration(Duration::from_secs(60 * minutes));
        let way = if skew_ms < 0 { "ahead of" } else { "behind" };
        eprintln!("hawser: this device's clock is {error} {way} the relays'");
    }
}

pub(super) async fn status(session: &Session) -> Result<()> {
    let client = &session.client;
    let reached = session.catch_up().await;
    if reached.is_ok() {
        session.flush().await?;
        session.hear_siblings().await?;
        session.tell_siblings().await?;
    }
    client.erase_expired().await?;
    warn_of_clock(client.state().borrow().clock_skew_ms.unwrap_or(0));
    let look = move |it: &Device| {
        let relay = it.serving_relay().map(|relay| relay.name.clone());
        let unmade = it.groups().filter(|group| group.status() == Status::Creating).count();
        let declines = it.queued_declines().count() + it.queued_sweeps();
        let queued = queued(it).len() + unmade + declines + it.account_operations();
        let waits =
            it.groups().filter_map(|it| Some((it.id(), super::text::title(it), it.next_wait()?)));
        (identify(it), it.federation().name.clone(), relay, queued, Vec::from_iter(waits))
    };
    let (me, federation, relay, queued, waits) = client.inspect(look).await?;
    let mut object = shape::peer(&me);
    (object["federation"], object["relay"]) = (json!(federation), json!(relay));
    object["queued"] = json!(queued);
    object["clock_skew_ms"] = json!(client.state().borrow().clock_skew_ms);
    object["waits"] = (waits.iter())
        .map(|(group, _, wait)| json!({ "group": group.to_string(), "wait": wait.name() }))
        .collect();
    let awaited = client.inspect(awaited::of).await?;
    object["awaited_groups"] = awaited::json(&awaited);
    let mut text = format!(
        "You are {} in {}, on device {}.\n{}. {}.",
        line(&me.person),
        line(&federation),
        short(me.device),
        relay.map_or("Not connected".into(), |relay| format!("Connected to {}", line(&relay))),
        if queued == 0 { "Nothing is queued".into() } else { format!("Queued: {queued}") },
    );
    text.extend(
        waits.iter().map(|(_, title, wait)| format!("\nA message to \"{title}\" waits {wait}.")),
    );
    session.say(object, text)?;
    awaited::describe(&awaited).map(|text| session.options.say_aside(text)).transpose()?;
    reached
}
