//! What Linux says of the machine's TCP. On other systems every figure is zero.

use crate::flow::TcpCounters;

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
}
