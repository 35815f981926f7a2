//! `hawser read -n`, for a device that has a long backlog.

use anyhow::Result;
use hawser_client::PREVIEW_RECORDS;
use hawser_client::native::CatchUp;
use hawser_client::timeline::{Entry, Position};
use hawser_protocol::GroupId;

use super::naming::Which;
use super::session::Session;
use super::{json, text};

/// A group's newest messages, if they have been read ahead of its backlog.
struct Newest {
    group: GroupId,
    /// This is before any message that is too new for the preview.
    position: Position,
    entries: Option<Vec<Entry>>,
}

impl Newest {
    async fn of(group: GroupId, session: &Session) -> Result<Self> {
        let position = session.client.newest().await?;
        Ok(Self { group, position, entries: session.client.preview(group).await? })
    }
}

/// Prints a group's last lines ahead of its backlog. If that cannot be done, or is not needed, it
/// catches up instead, and returns the group.
pub(super) async fn print_or_catch_up(
    session: &Session,
    which: &Which,
    count: usize,
) -> Result<Option<GroupId>> {
    if count > PREVIEW_RECORDS {
        let group = which.find(session).await?;
        return session.freshen().await.map(|()| Some(group));
    }
    let (group, early) = find_and_preview(which, session).await?;
    if early.is_none() && !session.try_catch_up(CatchUp::Newest(Some(group))).await? {
        return Ok(Some(group));
    }
    session.goes_ahead_in(group);
    session.flush().await?;
    let now = Newest::of(group, session).await?;
    let Newest { position, entries, .. } = early.filter(|_| now.entries.is_none()).unwrap_or(now);
    let lines = entries.iter().flatten().filter_map(|entry| Some((entry, text::entry(entry)?)));
    let lines = Vec::from_iter(lines);
    let Some(first) = lines.len().checked_sub(count).filter(|_| entries.is_some()) else {
        if !session.view(group, |it| it.is_caught_up()).await? {
            session.freshen().await?;
        }
        return Ok(Some(group));
    };
    session.warn(group).await?;
    eprintln!("hawser: these are the newest of many unread messages, which --new shows");
    for (entry, line) in &lines[first..] {
        let mut object = json::entry(position, entry);
        object["preview"] = true.into();
        session.say(object, line)?;
    }
    Ok(None)
}

/// The group that had the name is previewed while the name is checked. Otherwise its backlog would
/// take the link meanwhile.
async fn find_and_preview(which: &Which, session: &Session) -> Result<(GroupId, Option<Newest>)> {
    let (likely, mut early) = (which.stored(session).await?.pop(), None);
    let previewing = async {
        if let Some(group) = likely
            && session.client.catch_up_on(CatchUp::Newest(Some(group))).await.is_ok()
        {
            early = Newest::of(group, session).await.ok();
        }
        std::future::pending().await
    };
    let group = tokio::select! {
        biased;
        never = previewing => never,
        found = which.find(session) => found?,
    };
    Ok((group, early.filter(|it| it.group == group && it.entries.is_some())))
}
