//! Finding out whether a node that was removed can still link with the cluster, before it is added.
//!
//! It links with the members on its own list, which may be old. It never believes a caller that it
//! knows as removed, and believes a stranger only if it has seen no leader since it started.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_relay::admin::{NodeState, NodeStatus, Order, Status};
use hawser_relay::federation::Member;

use super::console::{Console, Survey};

/// How long a node that has just started may take to believe a stranger's list, and between looks.
const TIMEOUT: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(200);

/// Fails if none of the members that are up is a member on this node's own list. It would then stay
/// joining for ever, and a cold start would wait for it.
pub(super) fn check_can_link(console: &Console, survey: &Survey, node: &Member) -> Result<()> {
    let ((_, view), name) = (survey.best()?, &node.name);
    let has_no_vote = view
        .node(name)
        .is_some_and(|it| matches!(it.standing, NodeState::Removed | NodeState::Joining));
    let Some(mut own) = survey.of(name).filter(|_| has_no_vote).cloned() else { return Ok(()) };
    let members = view.nodes.iter().filter(|it| it.standing.is_member() && it.name != *name);
    let up = Vec::from_iter(members.filter(|it| it.live || survey.of(&it.name).is_some()));
    let began = Instant::now();
    loop {
        let known = Vec::from_iter(up.iter().map(|it| standing_seen_by(&own, node, it)));
        let can_link = known.iter().flatten().any(|it| it.is_member());
        // A node that has no list yet goes by its configuration.
        if can_link || up.is_empty() || own.list_version == 0 {
            return Ok(());
        }
        ensure!(
            known.contains(&None) && began.elapsed() < TIMEOUT,
            "{name} could not link with the cluster, as its own list of nodes is too old to show any \
             member that is up. Stop it, empty its `data_dir`, start it with the present \
             federation.toml, and repeat this command"
        );
        sleep(PAUSE);
        own = console.order::<Status>(node, &Order::Status).unwrap_or(own);
    }
}

/// What a node's own list makes of a member. One that it would dial at an old address is a stranger.
fn standing_seen_by(own: &Status, node: &Member, member: &NodeStatus) -> Option<NodeState> {
    let seen = own.node(&member.name)?;
    // The node with the lower id dials.
    let has_moved = node.id < member.id && seen.entry.peer_address != member.entry.peer_address;
    (!has_moved || !seen.standing.is_member()).then_some(seen.standing)
}
