//! The conversations of which this device has only earlier messages. They can only be read.

use anyhow::Result;
use hawser_client::earlier::Title;
use hawser_client::{DirectState, Status};
use hawser_protocol::GroupId;
use hawser_protocol::handle::selects;
use hawser_protocol::text::fold;
use serde_json::{Value, json};

use super::json::{self, person};
use super::session::Session;
use super::text::{line, marked};

/// Those that have this name, in any case, or an id that `is_named` accepts.
pub(super) async fn matching(
    typed: &str,
    is_named: impl Fn(GroupId) -> bool,
    session: &Session,
) -> Result<Vec<GroupId>> {
    let (wanted, mut all) = (fold(typed), session.client.seatless().await?);
    all.retain(|id, it| {
        is_named(*id) || (!id.is_direct() && !wanted.is_empty() && fold(&it.name) == wanted)
    });
    Ok(all.into_keys().collect())
}

/// The last direct conversation with this person.
pub(super) async fn direct_with(handle: &str, session: &Session) -> Result<Option<GroupId>> {
    let is_theirs = |it: &Title| it.peer.as_ref().is_some_and(|it| selects(handle, &it.person));
    Ok(session.client.seatless().await?.into_iter().find(|it| is_theirs(&it.1)).map(|it| it.0))
}

/// Its line of `hawser groups`, and the object that a group has there.
pub(super) fn describe(id: GroupId, title: &Title) -> ([String; 5], Value) {
    let Title { name, peer, request, .. } = title;
    let status = if request.is_some() { "request, history only" } else { "history only" };
    let direct = json!({ "with": peer.as_ref().map(person), "state": DirectState::Ended.name() });
    let object = json!({
        "group": id.to_string(),
        "name": name,
        "unverified_name": null,
        "direct": id.is_direct().then_some(direct),
        "topic": "",
        "status": Status::Removed.name(),
        "request": request.as_ref().map(|it| json!({ "adder": json::peer(&it.adder), "paused": false })),
        "trouble": null,
        "restart": null,
        "delayed": 0,
        "epoch": null,
        "devices": 0,
        "unsent": 0,
        "waiting_for": null,
        "wait": null,
    });
    let title = marked(line(name), peer.is_some());
    ([title, id.to_string(), status.into(), "0".into(), "-".into()], object)
}
