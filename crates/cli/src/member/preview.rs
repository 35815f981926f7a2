//! `hawser read -n`, for a device that has a long backlog.

use anyhow::Result;
use hawser_client::PREVIEW_RECORDS;
use hawser_client::native::CatchUp;
use hawser_protocol::GroupId;

use super::session::Session;
use super::{json, text};

/// Prints a group's last lines ahead of its backlog, and returns true. If that cannot be done, or is
/// not needed, it catches up instead.
pub(super) async fn print_or_catch_up(
    session: &Session,
    group: GroupId,
    count: usize,
) -> Result<bool> {
    if count > PREVIEW_RECORDS {
        return session.freshen().await.map(|()| false);
    }
    if !session.try_catch_up(CatchUp::Newest(Some(group))).await? {
        return Ok(false);
    }
    session.goes_ahead_in(group);
    session.flush().await?;
    // This comes first, so that it is before any message that is too new for the preview.
    let position = session.client.newest().await?;
    let entries = session.client.preview(group).await?;
    let lines = entries.iter().flatten().filter_map(|entry| Some((entry, text::entry(entry)?)));
    let lines = Vec::from_iter(lines);
    let Some(first) = lines.len().checked_sub(count).filter(|_| entries.is_some()) else {
        if !session.view(group, |it| it.is_caught_up()).await? {
            session.freshen().await?;
        }
        return Ok(false);
    };
    session.warn(group).await?;
    eprintln!("hawser: these are the newest of many unread messages, which --new shows");
    for (entry, line) in &lines[first..] {
        let mut object = json::entry(position, entry);
        object["preview"] = true.into();
        session.say(object, line)?;
    }
    Ok(true)
}
