//! What devices and relays agree on about Web Push: its limits, its timing, and a subscription's form.

use crate::Denial;
use crate::wire::{PushSubscription, Reason};

/// The longest endpoint, and the longest URL of an app.
pub const URL_BYTES: usize = 1024;
/// The most groups in a report.
pub const GROUPS: usize = 4096;
/// The most devices that one message can mention.
pub const MENTIONS: usize = crate::limits::GROUP_MEMBERS;
/// A device that is awake reports a message at once, unless its last report was less than this long
/// ago. It then does so when this has passed.
pub const REPORT_MS: u64 = 10_000;
/// It reports within this long of a Retry, as a new leader knows nothing of what it has read.
pub const RETRY_MS: u64 = 2000;
/// It reports this often even if no message has come.
pub const REFRESH_MS: u64 = 30_000;

impl PushSubscription {
    /// Checks its form. Whether a relay may connect to the endpoint is judged at each delivery.
    pub fn check(&self) -> Result<(), Denial> {
        let urls = [&self.endpoint, &self.app_url];
        let fault = if urls.iter().any(|url| url.len() > URL_BYTES) {
            return Err(Reason::TooLarge.because(format!("a URL may have {URL_BYTES} bytes")));
        } else if !urls.iter().all(|url| url.bytes().all(|byte| byte.is_ascii_graphic())) {
            "a URL must be ASCII, without spaces"
        } else if !["https://", "http://"].iter().any(|it| self.endpoint.starts_with(it)) {
            "a push endpoint must be an https URL"
        } else if self.app_url.contains('#') {
            "the app's URL must have no fragment"
        } else if self.p256dh.len() != 65 || self.p256dh[0] != 4 {
            "p256dh must be an uncompressed P-256 point, of 65 bytes"
        } else if self.auth.len() != 16 {
            "the auth secret must have 16 bytes"
        } else {
            return Ok(());
        };
        Err(Reason::Malformed.because(fault))
    }
}
