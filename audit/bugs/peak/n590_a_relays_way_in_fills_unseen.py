#!/usr/bin/env python3
"""N590: what devices send to one relay of four waits in a deep queue, which its peers' traffic passes.

A machine that queues each sender apart does that when it is short of processor. The queue carries half of the packets
that the relay's devices send, most of which acknowledge its writes. It takes root, six cores and two minutes.
"""

from xp_kit import Run, check, main, seconds

PACKETS_PER_S, QUEUE_S = 4000, 5
WORKLOAD = """seed = 42
warmup_s = 4
duration_s = 50
drain_s = 60
[cluster]
nodes = [4, 0, 0]
client_rtt_ms = 40
[population]
devices = 8000
groups = 240
size_median = 40
size_sigma = 1.0
size_max = 1000
region_share = [1, 0, 0]
online = 1.0
[traffic]
rate = 600
size_exponent = -0.25
group_sigma = 1.0
turn_mean = 2
turn_gap_ms = 500
bytes_median = 60
bytes_sigma = 1.2
"""


def narrow_way_in(relays):
    relay, packet_bytes = relays[0], 10_000
    port = int(relay.admin.rsplit(":", 1)[1]) - 2
    relay.ip("link add way-in mtu 9000 up type ifb")
    relay.tc("qdisc add dev way-in root handle 1: htb default 1")
    relay.tc(f"class add dev way-in parent 1: classid 1:1 htb rate {PACKETS_PER_S * packet_bytes}bps overhead {packet_bytes} burst 200k cburst 200k quantum 65536")
    relay.tc(f"qdisc add dev way-in parent 1:1 pfifo limit {PACKETS_PER_S * QUEUE_S}")
    relay.tc(f"filter add dev eth0 ingress pref 1 protocol ip u32 match ip dport {port} 0xffff action mirred egress redirect dev way-in")


def full_way_in(programs):
    run = Run(programs, WORKLOAD, ["[threads]", "gateways = 2", "workers = 1"], narrow_way_in)
    for it in run.relays[0].samples[::2]:
        print("        {t:3.0f} s: {connections:.0f} connections, a delay of {delivery_lag_milliseconds:.0f} ms, a write limit of {write_limit:.0f}".format(**it))
    print(f"        phones were {run.report['clients']['lateness_p99_ms']:.0f} ms late at p99")
    late = [it["wait_ms"] for it in run.report["over_time"] if 20 <= it["at_s"] <= 50]
    p99, longest = sorted(it["p99"] for it in late)[len(late) // 2], max(it["max"] for it in late)
    check(run.code == 0, "every promise holds")
    check(p99 < 1000, f"from 20 s on, the p99 of the median window is under a second [{seconds(p99)}]")
    check(longest < 10_000, f"and no delivery takes 10 s [{seconds(longest)}]")


main(full_way_in)
