//! What Linux says of the machine's packets. On other systems every figure is zero.

use crate::flow::PacketCounters;

pub(super) fn packet_counters() -> PacketCounters {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    PacketCounters {
        dropped: parse_drops(&read("/proc/net/dev")),
        ..parse_tcp(&read("/proc/net/snmp"))
    }
}

/// Each interface has a line, whose twelfth figure is the packets that it could not send.
fn parse_drops(interfaces: &str) -> u64 {
    let figures = interfaces.lines().filter_map(|line| Some(line.rsplit_once(':')?.1));
    figures.filter_map(|it| it.split_whitespace().nth(11)?.parse::<u64>().ok()).sum()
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

    #[test]
    fn drops_on_the_way_out_are_summed_over_interfaces() {
        let interfaces =
            "Inter-| Receive\n  lo: 1 1 0 9 0 0 0 0 1 1 0 2 0\neth0:1 1 0 9 0 0 0 0 1 1 0 5 0";
        assert_eq!(parse_drops(interfaces), 7);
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
