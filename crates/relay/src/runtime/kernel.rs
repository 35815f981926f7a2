//! What Linux says of this thread's waits for a processor, and of the machine's TCP.
//!
//! On other systems every figure is zero.

use std::time::{Duration, Instant};

use crate::flow::TcpCounters;

const SPAN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Starvation {
    next: Option<Instant>,
    /// All the nanoseconds waited, and in how many waits.
    totals: Option<[u64; 2]>,
    usual: Duration,
}

impl Starvation {
    /// The mean wait lately. It must always be asked on the same thread.
    pub(super) fn usual_wait(&mut self, now: Instant) -> Duration {
        if self.next.is_none_or(|next| next <= now) {
            self.next = Some(now + SPAN);
            self.take(&std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default());
        }
        self.usual
    }

    fn take(&mut self, schedstat: &str) {
        let mut numbers = schedstat.split_whitespace().skip(1).map_while(|it| it.parse().ok());
        let totals = numbers.next().zip(numbers.next()).map(<[u64; 2]>::from);
        let both = std::mem::replace(&mut self.totals, totals).zip(totals);
        let mean_ns = both.and_then(|([ns_before, waits_before], [ns, waits])| {
            ns.checked_sub(ns_before)?.checked_div(waits.checked_sub(waits_before)?)
        });
        self.usual = Duration::from_nanos(mean_ns.unwrap_or(0));
    }
}

pub(super) fn tcp_counters() -> TcpCounters {
    parse_tcp(&std::fs::read_to_string("/proc/net/snmp").unwrap_or_default())
}

/// One line names the counters, and the next has their values.
fn parse_tcp(snmp: &str) -> TcpCounters {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let [names, values] = [(); 2].map(|()| lines.next().unwrap_or_default());
    let get = |wanted| {
        let mut counters = names.split(' ').zip(values.split(' '));
        counters.find(|(name, _)| *name == wanted).and_then(|(_, it)| it.parse().ok()).unwrap_or(0)
    };
    TcpCounters { received: get("InSegs"), sent: get("OutSegs"), retransmitted: get("RetransSegs") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tcp_counters_are_found_by_name() {
        let snmp = "Ip: InSegs\nIp: 1\nTcp: MaxConn InSegs OutSegs RetransSegs\nTcp: -1 7 8 9\n";
        assert_eq!(parse_tcp(snmp), TcpCounters { received: 7, sent: 8, retransmitted: 9 });
        assert_eq!(parse_tcp(""), TcpCounters::default());
    }

    #[test]
    fn the_usual_wait_is_the_mean_since_the_last_reading_or_none_if_that_is_unknown() {
        let mut starvation = Starvation::default();
        let readings = ["7 900000 10\n", "8 6900000 12\n", "8 6900000 12\n", ""];
        let waits_ms = readings.map(|reading| {
            starvation.take(reading);
            starvation.usual.as_millis()
        });
        assert_eq!(waits_ms, [0, 3, 0, 0]);
    }
}
