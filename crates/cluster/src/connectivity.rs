//! Whether this node has lost links that most others have kept.
//!
//! A node serves only while it hears every shard's leader. So a few leaders that each keep a majority,
//! and lose different links, can leave no node serving. Such leaders give way to better connected nodes.
//! If there are none, all shards *gather* on one leader, so that the majority which hears it can serve.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::ids::NodeId;

/// Nodes notice a death or a return at different times, and overload drops links for a while.
const LASTING: Duration = Duration::from_secs(15);
/// The same while most nodes do not serve, when a needless handover has little to spoil.
const LASTING_IN_OUTAGE: Duration = Duration::from_secs(4);

/// The same, in election timeouts, if no echo at all has come by the lost links for as long. Overload
/// only makes echoes late, and it stretches the timeout.
pub(crate) const LASTING_IF_SILENT: u32 = 3;

#[derive(Default)]
pub(crate) struct Connectivity {
    degree: u32,
    /// On the waking clock.
    poor_since: Option<Duration>,
    is_poor: bool,
    circle: u16,
    /// Since when that has been unchanged, and unlike most peers', with most of them not serving.
    split_since: Option<Duration>,
    is_split: bool,
}

impl Connectivity {
    /// Takes the degree of each voter that is live, and whether most live nodes serve. `silence` is
    /// given if every other voter has been silent for that long.
    pub(crate) fn review(
        &mut self,
        degrees: &[u32],
        others_serve: bool,
        silence: Option<Duration>,
        awake: Duration,
    ) {
        self.degree = degrees.len() as u32;
        let better = degrees.iter().filter(|degree| **degree > self.degree).count();
        // One lost link may as well be the fault of the node at its other end.
        let has_lost_several = degrees.iter().any(|degree| *degree > self.degree + 1);
        let is_worse = has_lost_several && 2 * better >= degrees.len();
        self.poor_since = is_worse.then(|| self.poor_since.unwrap_or(awake));
        let lasting = if others_serve { LASTING } else { LASTING_IN_OUTAGE };
        let lasting = silence.map_or(lasting, |it| it.min(lasting));
        self.is_poor =
            self.poor_since.is_some_and(|since| self.is_poor || awake >= since + lasting);

        // Giving way to better connected nodes comes first, as it leaves the shards spread out. If there
        // are none, only overload could be mistaken for a cut. But a node that has lost only dead nodes
        // has the same circle as any peer of its degree, and one that has lost others has had their echoes.
        let is_even = degrees.iter().all(|it| (self.degree..=self.degree + 1).contains(it));
        let lasting =
            silence.filter(|_| is_even).unwrap_or(Duration::MAX).min(2 * LASTING_IN_OUTAGE);
        self.is_split =
            self.split_since.is_some_and(|since| self.is_split || awake >= since + lasting);
    }

    /// Takes the voters that this node is in touch with, itself included, and each other one's
    /// [checksum](Self::circle) of its own. Call [`review`](Self::review) next.
    pub(crate) fn review_circles(
        &mut self,
        own: &BTreeSet<NodeId>,
        others: &[u16],
        others_serve: bool,
        awake: Duration,
    ) {
        let bytes = Vec::from_iter(own.iter().flat_map(|node| node.0.to_le_bytes()));
        let circle = crc32fast::hash(&bytes) as u16;
        let is_steady = std::mem::replace(&mut self.circle, circle) == circle;
        let unlike = others.iter().filter(|it| **it != circle).count();
        let is_split = is_steady && !others_serve && 2 * unlike > others.len();
        self.split_since = is_split.then(|| self.split_since.unwrap_or(awake));
    }

    /// Equal on nodes that are in touch with the same voters.
    pub(crate) fn circle(&self) -> u16 {
        self.circle
    }

    /// Whether lost links have long kept most nodes from serving, so that the shards should gather.
    pub(crate) fn is_split(&self) -> bool {
        self.is_split
    }

    /// How many other voters this node is in touch with.
    pub(crate) fn degree(&self) -> u32 {
        self.degree
    }

    /// Whether at least half of those have long had a higher degree, and one of them by two or more.
    pub(crate) fn is_poor(&self) -> bool {
        self.is_poor
    }

    /// Whether this node should give its shards to one of that degree, even if that does not serve.
    pub(crate) fn yields_to(&self, degree: u32) -> bool {
        self.is_poor && degree > self.degree
    }
}
