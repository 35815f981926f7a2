//! Saying what a change of the nodes will take before it starts, and refusing what cannot fit.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow};
use hawser_relay::admin::{Forecast, NodeState, Obstacle};
use hawser_relay::federation::Member;
use indicatif::{DecimalBytes, HumanDuration};
use serde_json::{Value, json};

use super::console::Survey;

/// A [`Forecast`], and how long its work takes at the rate that the nodes are set to.
pub(super) struct Estimate {
    forecast: Forecast,
    history_bytes: u64,
    /// None unless nodes join.
    rebuilding: Option<Duration>,
    recoding: Duration,
}

impl Estimate {
    /// For the cluster's list with these nodes added and removed. An error says why that is unwise.
    pub(super) fn new(survey: &Survey, added: &[&Member], removed: &[&Member]) -> Result<Self> {
        let (_, view) = survey.best()?;
        let disks =
            added.iter().map(|it| (it.id, survey.of(&it.name).and_then(|it| it.archive.disk)));
        let removed = Vec::from_iter(removed.iter().map(|it| it.id));
        let forecast = (view.forecast(&Vec::from_iter(disks), &removed))
            .map_err(|obstacle| anyhow!(explain(obstacle, added)))?;

        let votes = |it: &&Member| {
            view.node(&it.name)
                .is_some_and(|it| it.standing.is_member() && it.standing != NodeState::Joining)
        };
        let helpers = view.nodes.iter().filter(|it| it.live && it.votes > 0).count();
        let leaders = BTreeSet::from_iter(view.shards.iter().map(|it| &it.leader)).len();
        let time = |bytes: u64, nodes: usize| {
            let rate = view.archive.repair_bytes_per_s.saturating_mul(nodes as u64);
            Duration::from_secs(bytes.div_ceil(rate.max(1)))
        };
        let history_bytes = view.archive.inventory.bytes();
        Ok(Self {
            forecast,
            history_bytes,
            rebuilding: (!added.iter().all(votes)).then(|| time(history_bytes, helpers)),
            recoding: time(forecast.recode_bytes, leaders),
        })
    }

    pub(super) fn json(&self) -> Value {
        json!({
            "history_bytes": self.history_bytes,
            "forecast": self.forecast,
            "rebuilding_s": self.rebuilding.map(|it| it.as_secs()),
            "recoding_s": self.recoding.as_secs(),
        })
    }

    pub(super) fn text(&self) -> String {
        let Forecast { recode_bytes, spare_nodes, minority_nodes, .. } = self.forecast;
        let [history, share, final_share, recoded] = [
            self.history_bytes,
            self.forecast.share_bytes,
            self.forecast.final_share_bytes,
            recode_bytes,
        ]
        .map(DecimalBytes);
        let mut lines = vec![format!("History is {history}, which takes {share} on each node.")];
        lines.extend(self.rebuilding.map(|time| {
            format!("Rebuilding that on the new nodes takes at least {}.", HumanDuration(time))
        }));
        lines.push(match recode_bytes {
            0 => "Nothing needs to be recoded.".into(),
            _ => format!(
                "Recoding {recoded} of it takes at least {}, and leaves {final_share} on each node.",
                HumanDuration(self.recoding)
            ),
        });
        if self.forecast.unreadable_bytes > 0 {
            let unreadable = DecimalBytes(self.forecast.unreadable_bytes);
            lines.push(format!("{unreadable} of it CANNOT be read, and this will not mend that."));
            return lines.join("\n");
        }
        lines.push(format!(
            "Then writes go on if {minority_nodes} more are lost, and history stays readable if {spare_nodes} are."
        ));
        if spare_nodes < minority_nodes {
            lines.push(
                "The disks are too small for history to outlast a minority: add nodes.".into(),
            );
        }
        lines.join("\n")
    }
}

fn explain(obstacle: Obstacle, added: &[&Member]) -> String {
    match obstacle {
        Obstacle::NoMajority => "a majority of the nodes that stay must be up, have room and be \
                                 linked with each other; see `hawser admin status`"
            .into(),
        Obstacle::Unreadable => "some history cannot be read without the nodes that are down; \
                                 bring some back, or use declare-dead with --accept-loss"
            .into(),
        Obstacle::SmallDisk { node, room_bytes, share_bytes } => format!(
            "{} has room for {}, but its share of history is {}",
            added.iter().find(|it| u32::from(it.id) == node.0).map_or("a node", |it| &it.name),
            DecimalBytes(room_bytes),
            DecimalBytes(share_bytes)
        ),
        Obstacle::SmallCluster { share_bytes, budget_bytes } => format!(
            "history would not fit the nodes that stay: to outlast a minority each must hold {}, \
             and the smallest disk should hold well under {}; remove fewer, or enlarge the disks. \
             If any nodes are down, first start them or declare them dead",
            DecimalBytes(share_bytes),
            DecimalBytes(budget_bytes)
        ),
    }
}
