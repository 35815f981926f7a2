//! What Linux says of the machine's packets, its connections and its sleep. On other systems every figure is zero.

use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use super::qdiscs;
use crate::flow::{PacketCounters, TcpProgress};

/// An interface that has sent no more than one in this many of the packets carries few of the relay's.
const LEAST_SHARE: u64 = 10;

/// For how long the machine has been suspended since it booted, as a laptop is when it sleeps.
#[cfg(target_os = "linux")]
pub(super) fn suspended() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default();
    read(ClockId::Boottime).saturating_sub(read(ClockId::Monotonic))
}

#[cfg(not(target_os = "linux"))]
pub(super) fn suspended() -> Duration {
    Duration::ZERO
}

/// See `TCP_INFO` in tcp(7). `None` before Linux 4.19, which does not count the bytes sent.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither rustix nor socket2 offers TCP_INFO")]
pub(super) fn tcp_progress(socket: BorrowedFd<'_>) -> Option<TcpProgress> {
    let socket = std::os::fd::AsRawFd::as_raw_fd(&socket);
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure has only integers, and the kernel writes at most `length` bytes of it.
    let (info, code) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        let code = libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        (info, code)
    };
    (code == 0 && info.tcpi_bytes_sent > 0).then(|| TcpProgress {
        written_bytes: info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans)
            + u64::from(info.tcpi_notsent_bytes),
        acknowledged_bytes: info.tcpi_bytes_acked,
        least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        silence: Duration::from_millis(info.tcpi_last_ack_recv.into()),
    })
}

#[cfg(not(target_os = "linux"))]
pub(super) fn tcp_progress(_: BorrowedFd<'_>) -> Option<TcpProgress> {
    None
}

/// The counters of TCP. [`Drops`] has the other one.
pub(super) fn packet_counters() -> PacketCounters {
    parse_tcp(&std::fs::read_to_string("/proc/net/snmp").unwrap_or_default())
}

/// Counts the packets that the busy interfaces could not send.
#[derive(Default)]
pub(super) struct Drops {
    /// The packets that each interface had sent and dropped, at the last reading.
    last: BTreeMap<String, [u64; 2]>,
    /// The same for their queueing disciplines, by the interface's index.
    last_queued: BTreeMap<u32, [u32; 2]>,
    /// What all interfaces sent between the last two readings.
    sent: u64,
    total: u64,
}

impl Drops {
    pub(super) fn read(&mut self) -> u64 {
        self.count(&std::fs::read_to_string("/proc/net/dev").unwrap_or_default());
        self.count_queued(qdiscs::read().unwrap_or_default())
    }

    fn count_queued(&mut self, queues: BTreeMap<u32, [u32; 2]>) -> u64 {
        for (index, [was_sent, was_dropped]) in std::mem::replace(&mut self.last_queued, queues) {
            if let Some([sent, dropped]) = self.last_queued.get(&index)
                && u64::from(sent.saturating_sub(was_sent)) * LEAST_SHARE > self.sent
            {
                self.total += u64::from(dropped.saturating_sub(was_dropped));
            }
        }
        self.total
    }

    /// Each interface has a line, whose tenth and twelfth figures are those.
    fn count(&mut self, interfaces: &str) -> u64 {
        let parse = |line: &str| {
            let (name, figures) = line.rsplit_once(':')?;
            let figure = |nth| figures.split_whitespace().nth(nth)?.parse::<u64>().ok();
            Some((name.trim().to_owned(), [figure(9)?, figure(11)?]))
        };
        let last =
            std::mem::replace(&mut self.last, interfaces.lines().filter_map(parse).collect());
        let news = self.last.iter().filter_map(|(name, [sent, dropped])| {
            let [was_sent, was_dropped] = last.get(name)?;
            Some((sent.saturating_sub(*was_sent), dropped.saturating_sub(*was_dropped)))
        });
        let all: u64 = news.clone().map(|(sent, _)| sent).sum();
        let busy = news.filter(|(sent, _)| sent * LEAST_SHARE > all);
        self.sent = all;
        self.total += busy.map(|(_, dropped)| dropped).sum::<u64>();
        self.total
    }
}

/// One line names the counters, and the next has their values.
fn parse_tcp(snmp: &str) -> PacketCounters {
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let [names, values] = [(); 2].map(|()| lines.next().unwrap_or_default());
    let get = |wanted| {
        let mut counters = names.split(' ').zip(values.split(' '));
        counters.find(|(name, _)| *name == wanted).and_then(|(_, it)| it.parse().ok()).unwrap_or(0)
    };
    PacketCounters {
        received: get("InSegs"),
        sent: get("OutSegs"),
        retransmitted: get("RetransSegs"),
        dropped: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug O9.
    #[test]
    fn drops_on_the_way_out_count_only_on_interfaces_that_carry_much() {
        let table = |figures: [(&str, u64, u64); 3]| {
            let line =
                |(name, sent, lost)| format!("\n  {name}:1 1 0 9 0 0 0 0 1 {sent} 0 {lost} 0");
            format!("Inter-| Receive{}", figures.map(line).concat())
        };
        let mut drops = Drops::default();
        assert_eq!(drops.count(&table([("lo", 0, 0), ("eth0", 0, 0), ("vpn0", 90_000, 4)])), 0);
        assert_eq!(
            drops.count(&table([("lo", 900, 2), ("eth0", 2000, 5), ("vpn0", 90_000, 34)])),
            7
        );
        let lull = table([("lo", 901, 2), ("eth0", 2000, 5), ("vpn0", 90_000, 64)]);
        assert_eq!(drops.count(&lull), 7);
    }

    /// Bug O9.
    #[test]
    fn so_do_the_drops_of_their_queueing_disciplines() {
        let mut drops = Drops { sent: 1000, ..Drops::default() };
        assert_eq!(drops.count_queued([(2, [50, 9]), (3, [70_000, 4])].into()), 0);
        assert_eq!(drops.count_queued([(2, [950, 20]), (3, [70_100, 304])].into()), 11);
    }

    #[test]
    fn packet_counters_are_found_by_name() {
        let snmp = "Ip: InSegs\nIp: 1\nTcp: MaxConn InSegs OutSegs RetransSegs\nTcp: -1 7 8 9\n";
        assert_eq!(
            parse_tcp(snmp),
            PacketCounters { received: 7, sent: 8, retransmitted: 9, dropped: 0 }
        );
        assert_eq!(parse_tcp(""), PacketCounters::default());
    }
}
