//! Where a request stands in a log: the records from its position on count as later than it.
//!
//! No clock dates it. The position starts as far as the log is known to reach, so a request that is
//! made offline is earlier than all that the device had not read. One that is made with a relay in
//! reach is *live*: it moves up to the end of the log when that relay says where that is.

use serde::{Deserialize, Serialize};

use crate::context::{Context, Reach};

/// How long a removal stays live on new links. A device that takes longer has probably slept.
const REDIAL_MS: u64 = 30_000;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Asked {
    position: u64,
    /// The state of the network at asking, until the position is final.
    #[serde(skip)]
    reach: Option<Reach>,
    /// Until then, it is also live on links that are dialled after it.
    #[serde(skip)]
    redial_until_ms: u64,
}

impl Asked {
    /// A request whose position is final.
    pub(crate) fn at(position: u64) -> Self {
        Self { position, reach: None, redial_until_ms: 0 }
    }

    /// A request that is live on the links that are open or being dialled. None outlasts a long sleep.
    pub(crate) fn on_present_links(position: u64, cx: &Context) -> Self {
        Self { reach: Some(cx.reach), ..Self::at(position) }
    }

    /// A request that also outlasts a prompt change of relay. It can overtake a change that is made
    /// meanwhile, so it must be one that takes access away.
    pub(super) fn until_outage(position: u64, cx: &Context) -> Self {
        Self { redial_until_ms: cx.now_ms + REDIAL_MS, ..Self::on_present_links(position, cx) }
    }

    pub(super) fn is_live(self, cx: &Context) -> bool {
        self.reach.is_some_and(|then| {
            then.outages == cx.reach.outages
                && (cx.now_ms < self.redial_until_ms
                    || cx.reach.link.is_some_and(|it| it < then.links_made))
        })
    }

    /// The relay says that the log reaches this far.
    pub(crate) fn advance(&mut self, next: u64, cx: &Context) {
        if self.is_live(cx) {
            self.position = self.position.max(next);
        }
    }

    /// Makes the position final.
    pub(crate) fn fix(&mut self) {
        self.reach = None;
    }

    /// Whether this record counts as later than the request.
    pub(crate) fn precedes(self, record: u64) -> bool {
        self.position <= record
    }
}
