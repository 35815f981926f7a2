#!/usr/bin/env python3
"""XW5: each alert fires on the series that real relays and a real edge export, once their values are those of its fault.

No series or label is invented, so a rule that names a wrong one, or that joins two which never match, fails. It needs `promtool`.
"""

import re
from pathlib import Path

from xw_kit import expect, firing, main, scrape, within

RELAY, EDGE, RELAYS = ["east-1"], ["east-a"], ["east-1", "west-1", "south-1"]
RISING, DAY = "0+600x200", 86400
# Each alert's faults: where, and each metric's value there, or its values minute by minute.
FAULTS = {
    "Outage": [(RELAYS, dict(ready=0))],
    "NodeDown": [(RELAY, dict(up=0))],
    "NodeNotReady": [(RELAY, dict(ready=0))],
    "EdgeDown": [(EDGE, dict(up=0))],
    "EdgeNotReady": [(EDGE, dict(edge_ready=0))],
    "ShardLeaderless": [(RELAYS, dict(shard_has_leader=0))],
    "ColdStartWaiting": [(RELAYS, dict(shard_has_leader=0, awaited_nodes=1)), (RELAYS, dict(shard_has_leader=0, awaiting_resume=1))],
    "InvitationsHeld": [(RELAY, dict(invitations_held=1))],
    "ClocksLeapt": [(RELAY, dict(unconfirmed_leap_seconds=DAY))],
    "NoSpareNodes": [(RELAYS, dict(spare_nodes=0))],
    "HistoryAtRisk": [(RELAYS, dict(archive_unsettled_shards=1))],
    "RedundancyReduced": [(RELAY, dict(archive_short_of_space=1))],
    "ArchivingStalled": [(RELAY, dict(backlog_refusals_total=RISING))],
    "DisksFull": [(RELAYS, dict(refusing_messages=1))],
    "DiskFullSoon": [(RELAY, dict(disk_room_bytes="1000000-1000x200"))],
    "DiskFilling": [(RELAY, dict(disk_free_bytes=1))],
    "DiskFailing": [(RELAY, {it: RISING}) for it in ("archive_unwritable", "archive_disk_faults_total", "archive_damaged_fragments_total")],
    "DiskSlow": [(RELAY, dict(disk_slow=1))],
    "LogDamaged": [(RELAY, dict(damaged_logs=1))],
    "HistoryUnreadable": [(RELAY, dict(archive_failed_reads_total=RISING))],
    "HistoryLost": [(RELAY, dict(archive_lost_fragments=1)), (RELAY, dict(archive_unreadable_shards=1))],
    "NodeLagging": [(RELAY, dict(shard_lag=200_000))],
    "LeadersFlapping": [(RELAY, dict(shard_term=RISING))],
    "Overloaded": [(RELAY, dict(overloads_total=RISING)), *((it, dict(throttled_total=RISING)) for it in (RELAY, EDGE))],
    "NodeChangeStuck": [(RELAYS, dict(changing_nodes=1))],
    "CertificateExpiring": [(it, dict(certificate_expiry_timestamp_seconds=20 * DAY)) for it in (RELAY, EDGE)],
    "CertificateAboutToExpire": [(it, dict(certificate_expiry_timestamp_seconds=DAY)) for it in (RELAY, EDGE)],
    "WebCertificateExpiring": [(it, dict(web_certificate_expiry_timestamp_seconds=DAY)) for it in (RELAY, EDGE)],
    "WebCertificateUnusable": [(it, dict(web_certificate_unusable=1)) for it in (RELAY, EDGE)],
    "SettingsDiffer": [(RELAY, dict(nodes_per_leader=99))],
    "RolledBack": [(RELAY, dict(rolled_back_shards=1))],
    "GroupBlocked": [(RELAY, dict(blocked_groups=1))],
    "PushesFailing": [(RELAY, {f"pushes_{it}_total": RISING}) for it in ("failed", "rejected", "unusable")],
    "RuleBroken": [(RELAY, dict(skipped_entries_total=RISING))],
}


def every_alert(site):
    alerts = re.findall(r"- alert: Hawser(\w+)", Path("deploy/prometheus/alerts.yml").read_text())
    expect("XW5", "every alert has a fault here", alerts == list(FAULTS), set(alerts) ^ set(FAULTS))
    site.found(edges=EDGE)
    expect("XW5", "control: none fires while all is well", within(30, lambda: not firing(site, 70)), firing(site, 70))
    samples = scrape(site)
    for alert, faults in FAULTS.items():
        for names, values in faults:
            values = {(name, it if it == "up" else f"hawser_{it}"): value for name in names for it, value in values.items()}
            fired = firing(site, 70, samples=samples, values=values)
            expect("XW5", f"{alert} fires for {', '.join(sorted({it for _, it in values}))} on {names[0]}", alert in fired, fired)


main(every_alert)
