//! What devices' clocks tell a cluster that has started cold, until its operator has answered.
//!
//! Old images whose clocks went back with them look, from inside, just like relays that lost power.
//! Relays that were off for hours look like relays whose clocks have leapt. Devices' clocks are word
//! from outside on both. A device that lies about its own can harm only itself, or confirm a time
//! that most nodes' clocks show already.

use hawser_protocol::Denial;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::Reason;

use super::Node;
use super::datagram::Datagram;

/// More than sound clocks differ by.
const SKEW_MAX_MS: u64 = 5 * 60_000;

impl Node {
    /// Takes the time in a Hello. It refuses a device by whose clock the list of nodes has expired,
    /// since other nodes may have taken over, and these would fork its groups.
    pub(super) fn judge_clock(&mut self, clock_ms: u64) -> Result<(), Denial> {
        if self.cluster.restart_nonce() == 0 {
            return Ok(());
        }
        if let Some(term) = self.cluster.list_term() {
            // The list's renewal may be on its way, as when a majority has just come back.
            let least_ms = self.now.wall_ms + (term.end - term.start).as_millis() as u64 / 2;
            if clock_ms >= least_ms.max(term.end.as_millis() as u64) {
                return Err(Reason::Held.because(
                    "the relays have all restarted, and by this device's clock their disks may be \
                     old copies. If its date is right, it waits until their operator has run \
                     `hawser admin resume`",
                ));
            }
        }
        if self.catch_up_with(clock_ms) {
            self.send_to_all(|| Datagram::WitnessedTime(clock_ms));
        }
        Ok(())
    }

    /// Follows a leap of under a day that a device's clock shows too. Says whether there was one.
    pub(super) fn catch_up_with(&mut self, clock_ms: u64) -> bool {
        let agreed_ms = self.cluster.wall_time().as_millis() as u64;
        let is_borne_out = (1..DAY_MS).contains(&self.trusted_time.leap_ms())
            && clock_ms.abs_diff(agreed_ms) <= SKEW_MAX_MS;
        if is_borne_out {
            self.skip_to(agreed_ms);
            self.review_time();
        }
        is_borne_out
    }
}
