//! `hawser requests`, `accept` and `decline`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use hawser_client::native::CatchUp;
use hawser_client::{Device, GroupView, Status};
use hawser_protocol::GroupId;
use hawser_protocol::handle::selects;
use serde_json::json;

use super::naming::{self, Which};
use super::session::{POLL, SHORT_TIMEOUT, Session};
use super::text::{self, count, line, short, table};

/// Accept a request, and read all of it from when you were added. Sending there does the same
///
/// Anybody can give a group any name. So a terminal asks first, and a script should give the id or --from.
#[derive(clap::Args)]
pub(crate) struct Accept {
    #[command(flatten)]
    which: Which,
    /// Accept it only if it is from this person
    #[arg(long, value_name = "PERSON")]
    from: Option<String>,
}

/// Leave a group at once, and forget it if it is a request
///
/// Unlike `leave`, it reads nothing more and waits for no other member. What is queued there fails.
/// Declining a request takes all your devices out of it. It can come again, unless you `block` its sender.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct Decline {
    /// The group's name, or the start of its id
    group: Option<String>,
    /// Decline every request from this person, including any that the relays have held back
    #[arg(long, value_name = "PERSON")]
    from: Option<String>,
}

pub(super) async fn list(session: &Session) -> Result<()> {
    session.freshen().await?;
    let describe = |group: GroupView| {
        let request = group.request()?;
        let state = match group.status() {
            Status::Removed => "ended",
            _ if request.paused => "paused",
            _ => "reading",
        };
        let row =
            [line(&request.adder.person), text::title(group), short(group.id()), state.into()];
        Some((row, super::json::group(group)))
    };
    let look = move |device: &Device| Vec::from_iter(device.groups().filter_map(describe));
    let (mut rows, objects): (Vec<_>, Vec<_>) =
        session.client.inspect(look).await?.into_iter().unzip();
    objects.into_iter().try_for_each(|object| session.say(object, ""))?;
    rows.sort();
    session.options.say_aside(match rows.is_empty() {
        true => "No request is waiting.".into(),
        false => table(["FROM", "NAME", "ID", "STATE"], &rows),
    })
}

/// Warns that paused requests are read late, and will then take room unless they are declined.
pub(super) async fn warn_of_paused(session: &Session) -> Result<()> {
    let look = |device: &Device| {
        let paused = device.groups().filter(|it| it.request().is_some_and(|it| it.paused));
        (paused.count(), device.retention().target_days())
    };
    if let (paused @ 1.., days) = session.client.inspect(look).await? {
        eprintln!(
            "hawser: each message of {} is fetched only when it is {} days old. Accept to read it \
             now, or decline to save the room: see `hawser requests`",
            count(paused, "paused request"),
            f64::from(days) / 2.0
        );
    }
    Ok(())
}

/// Stays until the relays have an acceptance that a message has just brought about. Without it, a
/// decline that is queued on another of the user's devices would end the group.
pub(super) async fn see_off_acceptance(session: &Session) -> Result<()> {
    let told = async {
        while session.client.inspect(Device::is_telling_acceptance).await? {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    };
    tokio::time::timeout(SHORT_TIMEOUT, told).await?
}

pub(super) async fn accept(Accept { which, from }: Accept, session: &Session) -> Result<()> {
    let group = which.find_to_accept(from.as_deref(), session).await?;
    // A paused request is fetched only once it is accepted, and catching up may bring a later seat.
    if session.view(group, |it| it.status() != Status::Removed).await? {
        session.client.accept(group).await?;
    }
    if session.try_catch_up(CatchUp::Welcomes).await? {
        session.freshen().await?;
    }
    session.client.accept(group).await?;
    let look =
        |it: GroupView| (super::json::group(it), text::title(it), it.latest_name().to_owned());
    let (object, title, name) = session.view(group, look).await?;
    naming::approve(group, &name, session).await?;
    wait_until(|it| !it.has_untold_acceptance(), session).await?;
    session.say(object, format!("Accepted \"{title}\" ({}).", short(group)))
}

pub(super) async fn decline(Decline { group, from }: Decline, session: &Session) -> Result<()> {
    let named = match group {
        Some(group) => Some(Which { group }.find_to_decline(session).await?),
        None => None,
    };
    session.freshen().await?;
    let groups = match named {
        Some(group) => decline_one(group, session).await.map(|()| vec![group])?,
        None => decline_from(from.unwrap_or_default(), session).await?,
    };
    for group in &groups {
        session.say(json!({ "group": group.to_string(), "declined": true }), "")?;
    }
    session.options.say_aside(format!("Declined {}.", count(groups.len(), "group")))
}

async fn decline_one(group: GroupId, session: &Session) -> Result<()> {
    if session.client.seatless().await?.get(&group).is_some_and(|it| it.request.is_some()) {
        eprintln!(
            "hawser: this device had only the request's earlier messages. If it is still open, decline it on the device that they came from too"
        );
        return Ok(session.client.decline(group).await?);
    }
    // If it was never saved, or has been lost, no relay will say that the device has left it.
    let is_saved = |it: GroupView| it.status() != Status::Creating && !it.is_frozen();
    let is_saved = session.view(group, is_saved).await?;
    session.client.decline(group).await?;
    super::changes::see_off_leave(group, session).await?;
    wait_until(move |device| !(is_saved && device.is_declining(group)), session).await
}

/// Returns the groups that were declined.
async fn decline_from(person: String, session: &Session) -> Result<Vec<GroupId>> {
    let look = move |device: &Device| {
        let adders = device.groups().filter_map(|it| it.request()).map(|it| it.adder);
        BTreeSet::from_iter(adders.filter(|it| selects(&person, &it.person)).map(|it| it.account))
    };
    let (mut groups, mut accounts) = (Vec::new(), session.client.inspect(look.clone()).await?);
    if accounts.is_empty() {
        // A request that has not been joined is not saved, so only a relay can say that there is none.
        session.catch_up().await?;
        accounts = session.client.inspect(look).await?;
    }
    for account in accounts {
        session.client.decline_from(account).await?;
        let progress =
            move |it: &Device| (it.is_declining_from(account), it.declined_from(account).to_vec());
        // A flood takes many rounds, and each gets the whole time limit.
        loop {
            let now = session.client.inspect(progress).await?;
            if !now.0 {
                break groups.extend(now.1);
            }
            wait_until(move |device| progress(device) != now, session).await?;
        }
    }
    Ok(groups)
}

async fn wait_until(
    is_done: impl Fn(&Device) -> bool + Clone + Send + 'static,
    session: &Session,
) -> Result<()> {
    let done = async {
        while !session.client.inspect(is_done.clone()).await? {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    };
    session.finish(done).await
}
