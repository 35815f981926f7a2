//! Where a request stands in a log: the records from its position on count as later than it.
//!
//! No clock dates it. The position starts as far as the log is known to reach, so a request that is
//! made offline is earlier than all that the device had not read. One that is made with a relay in
//! reach is *live*: it moves up to the end of the log when that relay says where that is.
//! A link that is dialled later never moves it, as the device cannot tell how much later that is.
//! Nor does a dial that is slow to be answered, as the device may have had no signal meanwhile.

use serde::{Deserialize, Serialize};

use crate::context::Context;

/// A relay was in reach of a request if it answered a dial within this time of that.
const IN_REACH_MS: u64 = 3000;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Asked {
    position: u64,
    /// How many links had been dialled at asking.
    #[serde(skip)]
    links_made: Option<u32>,
    #[serde(skip)]
    asked_ms: u64,
    #[serde(skip)]
    is_final: bool,
}

impl Asked {
    /// A request whose position is final.
    pub(crate) fn at(position: u64) -> Self {
        Self { position, links_made: None, asked_ms: 0, is_final: true }
    }

    /// A request that is live on the links that are open or being dialled.
    pub(crate) fn on_present_links(position: u64, cx: &Context) -> Self {
        Self {
            position,
            links_made: Some(cx.link.reach.links_made),
            asked_ms: cx.now_ms,
            is_final: false,
        }
    }

    pub(in crate::group) fn is_live(self, cx: &Context) -> bool {
        !self.is_final && self.is_on_same_link(cx)
    }

    /// Whether it was made with the present link in reach.
    pub(in crate::group) fn is_on_same_link(self, cx: &Context) -> bool {
        cx.link.reach.link.zip(self.links_made).is_some_and(|(link, made)| link < made)
            && cx.link.reach.challenged_ms <= self.asked_ms + IN_REACH_MS
    }

    /// The relay says that the log reaches this far.
    pub(crate) fn advance(&mut self, next: u64, cx: &Context) {
        if self.is_live(cx) {
            self.position = self.position.max(next);
        }
    }

    /// Makes the position final.
    pub(crate) fn fix(&mut self) {
        self.is_final = true;
    }

    /// Whether this record counts as later than the request.
    pub(crate) fn precedes(self, record: u64) -> bool {
        self.position <= record
    }
}
