//! Telling devices how many nodes there are, as they believe only what a majority of those attests.
//!
//! Only the authority can say so. If the nodes could, one of them could say that it is the last.

use anyhow::Result;
use hawser_relay::admin::{Decree, NodeState, Status};
use hawser_relay::federation::load_authority;
use jiff::Timestamp;

use super::console::Console;

/// Has the cluster log the present count. Without the authority's key, it warns if that is needed.
pub(super) fn publish(console: &Console) -> Result<()> {
    let authority = load_authority(&console.directory.path, &console.directory.federation);
    loop {
        let survey = console.survey(&[]);
        let Some((_, view)) = survey.best().ok().filter(|(_, view)| view.ready) else {
            console.pause()?;
            continue;
        };
        let Ok(authority) = &authority else {
            warning(view).inspect(|it| eprintln!("Warning: {it}"));
            return Ok(());
        };
        let issued_ms = view.time_ms.max(Timestamp::now().as_millisecond() as u64);
        let issued_ms = issued_ms.max(view.node_count.as_ref().map_or(0, |it| it.issued_ms + 1));
        return console.decree(Decree::CountNodes(authority.count_nodes(voters(view), issued_ms)));
    }
}

/// Says so if devices may go by another number of nodes than there are.
pub(super) fn warning(view: &Status) -> Option<String> {
    let has_lost_nodes = view.nodes.iter().any(|it| !it.standing.is_member());
    let is_wrong = view.node_count.as_ref().map_or(has_lost_nodes, |it| it.nodes != voters(view));
    (view.ready && is_wrong).then(|| {
        "devices have not been told how many nodes there are now, and add nobody to a group without \
         a majority of the number that they know. Run `hawser admin count-nodes` with the authority's key."
            .into()
    })
}

fn voters(view: &Status) -> u32 {
    view.nodes
        .iter()
        .filter(|it| it.standing.is_member() && it.standing != NodeState::Joining)
        .count() as u32
}

/// [Publishes](publish) the count if it is out of date, as after an interrupted change or a restore.
pub(super) fn correct(console: &Console) -> Result<()> {
    let is_wrong = console.survey(&[]).best().is_ok_and(|(_, view)| warning(view).is_some());
    if is_wrong { publish(console) } else { Ok(()) }
}
