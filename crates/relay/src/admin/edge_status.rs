//! An edge, as the relay that feeds it sees it.

use serde::{Deserialize, Serialize};

/// One of a relay's edges. All but its name and the last two are its own word.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EdgeStatus {
    /// The name that it was certified under.
    pub name: String,
    /// Its region.
    pub region: String,
    /// Where devices reach it.
    pub address: String,
    /// The release that it runs.
    pub version: String,
    /// The highest version of the formats that it supports, or 0 if its relay does not say.
    #[serde(default)]
    pub newest_version: u32,
    /// When its certificate expires, in seconds since 1970.
    pub certificate_expires_s: u64,
    /// What is wrong with its certificate for browsers, or soon will be.
    #[serde(default)]
    pub web_warning: Option<String>,
    /// Whether it passes on what its devices ask.
    pub serving: bool,
    /// Whether it is sending its devices elsewhere.
    pub draining: bool,
    /// Devices' connections to it.
    pub connections: u64,
    /// How many more it could take.
    pub room: u64,
    /// How long records have lately waited there.
    pub delay_ms: u64,
    /// The groups whose records it is sent.
    pub groups: u64,
    /// What waits at the relay to be sent to it.
    pub unsent_bytes: u64,
}
