//! `/metrics`, in Prometheus's text format. A name that ends in `_total` is a counter's.

use hawser_archive::{DiskSpace, SpaceLevel};
use prometheus::TextEncoder;
use prometheus::proto::{self, LabelPair, MetricFamily, MetricType};

use super::report::{EdgeReport, Report};
use crate::admin::{NodeState, NodeStatus, ShardStatus, WebCertificate};
use crate::flow::Class;
use crate::latency::{BOUNDS_US, Latencies, Stage};
use crate::node;
use crate::runtime::shared::Figures;

type Metric<T> = (&'static str, &'static str, fn(&T) -> u64);

#[rustfmt::skip]
const NODE: &[Metric<Report>] = &[
    ("serving", "Whether the node takes devices.", |it| (it.status.serving && is_open(it)).into()),
    ("ready", "Whether the node takes devices, and holds its share of history.", |it| (it.status.ready && is_open(it)).into()),
    ("member_nodes", "Nodes that are neither removed nor dead.", |it| members(it, |_| true)),
    ("live_nodes", "Members in touch with this one, itself included.", |it| members(it, |node| node.live)),
    ("changing_nodes", "Nodes that are joining or leaving.",
        |it| members(it, |node| matches!(node.standing, NodeState::Joining | NodeState::Leaving))),
    ("change_waiting", "Whether a change waits for old images to expire, with every joining node up.",
        |it| ((1..u64::MAX).contains(&it.status.completion_delay_s)
            && members(it, |node| node.standing == NodeState::Joining && !node.live) == 0).into()),
    ("edges", "Edges that this node feeds.", |it| it.status.edges.len() as u64),
    ("edge_connections", "Devices' connections to them.", |it| it.status.edges.iter().map(|edge| edge.connections).sum()),
    ("edge_unsent_bytes", "What waits here to be sent to them.", |it| it.status.edges.iter().map(|edge| edge.unsent_bytes).sum()),
    ("cluster_version", "The version whose formats the cluster writes.", |it| it.status.cluster_version.into()),
    ("newest_version", "The highest version that this node's release supports.",
        |_| hawser_protocol::Versions::default().newest.into()),
    ("awaited_nodes", "Nodes that hold up a cold start.", |it| it.status.awaited.len() as u64),
    ("awaiting_resume", "Whether a cold start lacks only `hawser admin resume`.", |it| it.status.list_expired.into()),
    ("invitations_held", "Whether invitations from before a cold start wait for `hawser admin resume`.",
        |it| it.status.invitations_held.into()),
    ("unconfirmed_leap_seconds", "How far most clocks have leapt ahead, until `hawser admin confirm-time`.",
        |it| it.status.unconfirmed_leap_ms / 1000),
    ("led_shards", "Shards that this node leads.",
        |it| shards(it, |shard| shard.leader.as_ref() == Some(&it.status.name))),
    ("nodes_per_leader", "The setting of that name, which should be the same on every node.",
        |it| it.status.nodes_per_leader.into()),
    ("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
        |it| it.status.certificate_expires_s),
    ("resident_bytes", "The process's memory.", |it| it.machine.resident_bytes),
    ("disk_bytes", "The size of the data directory's file system.", |it| disk(it, |disk| disk.capacity_bytes)),
    ("disk_free_bytes", "What is free of it.", |it| disk(it, |disk| disk.free_bytes)),
    ("disk_room_bytes", "What is free of it beyond the reserve. At zero the node counts as full.",
        |it| disk(it, DiskSpace::room_bytes)),
    ("retention_seconds", "How long records are kept at present.",
        |it| 86_400 * u64::from(it.status.retention.days_at(it.status.time_ms))),
    ("full_nodes", "Members whose disks have no room for messages.",
        |it| members(it, |node| node.disk.is_some_and(|disk| disk.level() >= SpaceLevel::NoMessages))),
    ("refusing_files", "Whether the cluster refuses files for want of room.",
        |it| (it.status.space >= SpaceLevel::NoFiles).into()),
    ("refusing_messages", "Whether the cluster refuses messages for want of room.",
        |it| (it.status.space >= SpaceLevel::NoMessages).into()),
    ("log_write_blocked", "Whether this node's log is waiting for room on its disk.",
        |it| it.log_blocked.into()),
    ("disk_slow", "Whether a write to this node's disk was overdue in the last ten seconds.",
        |it| members(it, |node| node.slow_disk && node.name == it.status.name)),
    ("full_refusals_total", "Requests told to wait for room on the disks.", |it| it.node.full_refusals),
    ("egress_delay_milliseconds", "How long what the node sends waits on its way out.",
        |it| it.egress_delay.as_millis() as u64),
    ("regional_delay_milliseconds", "How long a round trip to the median node of this region waits in queues.",
        |it| it.regional_delay.as_millis() as u64),
    ("dropped_datagrams_total", "Peers' datagrams that were dropped as the node's thread was far behind.",
        |it| it.node.consensus.dropped_datagrams),
    ("device_delay_milliseconds", "How long a round trip to the median device waits in queues, beyond 200 ms. Over QUIC it counts as 0.",
        |it| it.device_delay.as_millis() as u64),
    ("write_limit", "Writes to devices a second, while the way out is crowded; otherwise 0.",
        |it| it.write_limit.unwrap_or(0.0) as u64),
    ("tcp_received_segments_total", "TCP segments that the machine has received.", |it| it.machine.tcp.received),
    ("tcp_sent_segments_total", "TCP segments that it has sent.", |it| it.machine.tcp.sent),
    ("tcp_retransmitted_segments_total", "TCP segments that it has sent again.", |it| it.machine.tcp.retransmitted),
    ("spare_nodes", "How many more nodes may be lost with writes going on.",
        |it| it.status.spare_for_writes().into()),
    ("shut_out_total", "Connections closed at once, as the node or their address had too many.",
        |it| it.shut_out),
    ("pulse_ms", "How often it appends, which is less often under load.", |it| it.node.pulse_ms),
    ("delivery_lag_milliseconds", "How long after its commit a record has lately left for the last devices here.",
        |it| it.node.delivery_lag_ms),
    ("sequencing_jobs", "The sequencer's unfinished jobs.", |it| it.node.sequencing_jobs),
    ("entries_total", "Log entries applied.", |it| it.node.entries),
    ("log_bytes_total", "Bytes of log entries applied.", |it| it.node.log_bytes),
    ("peer_sent_bytes_total", "Bytes sent to other nodes, before TLS.", |it| it.peer_traffic.all.bytes),
    ("peer_sent_frames_total", "Frames sent to other nodes.", |it| it.peer_traffic.all.frames),
    ("wide_area_sent_bytes_total", "Bytes sent to nodes in other regions, before TLS.",
        |it| it.peer_traffic.wide_area.bytes),
    ("wide_area_sent_frames_total", "Frames sent to nodes in other regions.",
        |it| it.peer_traffic.wide_area.frames),
    ("skipped_entries_total", "Committed entries that broke a rule.", |it| it.node.skipped_entries),
    ("halted_groups", "Groups led here that wait for a member to commit a departure.", |it| it.status.halts.halted),
    ("blocked_groups", "Those of them in which somebody is waiting to send.", |it| it.status.halts.blocked),
    ("rolled_back_shards", "Shards that have provably lost records, until an operator acknowledges it.",
        |it| shards(it, |shard| shard.rollback.is_some())),
    ("lost_cursors_total", "Devices' claims to have read a record that the log lacks, proved or not.",
        |it| it.node.lost_cursors),
    ("records_total", "Groups' records applied.", |it| it.node.records),
    ("forwarded_total", "Requests sent on to a leader.", |it| it.node.forwarded),
    ("overloads_total", "Requests turned away by the node.", |it| it.node.overloads),
    ("backlog_refusals_total", "Requests turned away because archiving had stalled.",
        |it| it.node.backlog_refusals),
    ("unsent_datagrams_total", "Datagrams that a link did not take.", |it| it.node.unsent_datagrams),
    ("stalls_total", "Times that the node fell out of touch, and kept its devices.", |it| it.node.stalls),
    ("unreadable_trees_total", "Times that a group's members were asked for a tree that history had lost.",
        |it| it.node.unreadable_trees),
    ("messages_in_flight", "Messages that wait at this node for room in the logs that it leads.", |it| it.node.queued_posts),
    ("pushes_in_flight", "Pushes that are waiting to be sent, or for an answer.", |it| it.node.pushes.in_flight),
    ("pushes_accepted_total", "Pushes that a push service took.", |it| it.node.pushes.accepted),
    ("pushes_failed_total", "Tries at pushes that failed in a way that may pass.", |it| it.node.pushes.failed),
    ("pushes_rejected_total", "Pushes that a push service refused for good.", |it| it.node.pushes.rejected),
    ("pushes_gone_total", "Pushes to subscriptions that their service no longer had.", |it| it.node.pushes.gone),
    ("pushes_unusable_total", "Pushes to subscriptions with a forbidden endpoint or an unsound key.",
        |it| it.node.pushes.unusable),
    ("snapshots_total", "Snapshots saved.", |it| it.node.snapshots),
    ("damaged_logs", "Logs that were found damaged and set aside, and are yet to be deleted.",
        |it| it.has_damaged_log.into()),
    ("archive_disk_faults_total", "Failures of the archive's disk.", |it| it.node.disk_faults),
    ("archive_unwritable", "Whether the last trial write to the archive has hung, or failed although there is room.",
        |it| disk(it, |disk| disk.unwritable.into())),
    ("archive_unsettled_shards", "Shards whose history is not known to outlast any minority.",
        |it| shards(it, |shard| !shard.history.is_some_and(|health| health.settled))),
    ("archive_spare_nodes", "How many more nodes may be lost with all history readable; 0 until that is known.",
        |it| it.status.history().map_or(0, |health| health.spare_nodes.into())),
    ("archive_short_of_space", "Whether the disks are too small for history to outlast a further minority.",
        |it| it.archive.short_of_space.into()),
    ("archive_share_bytes", "What each node holds of history and files, after coding.",
        |it| it.status.archive.inventory.share_bytes()),
    ("archive_unstored_bytes", "History that only the log keeps safe.", |it| it.archive.unstored_bytes),
    ("archive_stored_bytes", "Stored history, before coding.", |it| it.archive.stored_bytes),
    ("archive_segments", "Segments retained.", |it| it.archive.segments),
    ("archive_file_bytes", "Stored files, before coding.", |it| it.archive.blob_bytes),
    ("archive_file_parts", "Parts of files retained.", |it| it.archive.blobs),
    ("archive_cache_bytes", "Memory for cached history.", |it| it.archive.cache_bytes),
    ("archive_index_bytes", "Memory for catalogues and indexes.", |it| it.archive.index_bytes),
    ("archive_keeper_bytes", "Disk for segments kept for the region.", |it| it.archive.keeper_bytes),
    ("archive_lacking_fragments", "Fragments that should be here and are not.",
        |it| it.archive.lacking_fragments),
    ("archive_lost_fragments", "Those of them that cannot be rebuilt.",
        |it| it.archive.lost_fragments),
    ("archive_unreadable_shards", "Shards with history of which the nodes that are up hold too few fragments.",
        |it| it.archive.unreadable_shards),
    ("archive_pending_reads", "Reads waiting for a fetch.", |it| it.archive.pending_reads),
    ("archive_ready_reads_total", "Reads answered from memory.", |it| it.archive.reads_ready),
    ("archive_waited_reads_total", "Reads that had to wait.", |it| it.archive.reads_waited),
    ("archive_failed_reads_total", "Reads that ended as unavailable.", |it| it.archive.reads_failed),
    ("archive_keeper_fetches_total", "Runs and index pages fetched from keepers.",
        |it| it.archive.fetches_kept),
    ("archive_far_keeper_fetches_total", "Those of them that another region's keeper answered.",
        |it| it.archive.fetches_kept_far),
    ("archive_fragment_fetches_total", "Fetches from fragments, which may be in any region.",
        |it| it.archive.fetches_direct + it.archive.fetches_decoded),
    ("archive_peer_sent_bytes_total", "Bytes of history, and of requests for it, sent to other nodes.",
        |it| it.archive.reader_sent_bytes),
    ("archive_refused_requests_total", "Other nodes' requests for history that this one was too busy for.",
        |it| it.archive.requests_refused),
    ("archive_refilled_bytes_total", "Segments fetched in order to keep them for the region.",
        |it| it.archive.refilled_bytes),
    ("archive_damaged_fragments_total", "Fragments found damaged.", |it| it.archive.fragments_damaged),
    ("archive_scrubbed_bytes_total", "Bytes read back and checked.", |it| it.archive.scrubbed_bytes),
    ("archive_repairs_total", "Segments repaired by this node.", |it| it.archive.repairs),
    ("archive_recodes_total", "Segments that this node coded afresh.", |it| it.archive.recodes),
];

/// An edge has no `ready`, as the rules that alert on a cluster take that for a relay's word.
#[rustfmt::skip]
const EDGE: &[Metric<EdgeReport>] = &[
    ("edge_ready", "Whether the edge takes devices.", |it| it.waiting_for.is_none().into()),
    ("uplinks_total", "Times that it has begun to serve from a relay.", |it| it.link.links),
    ("uplink_received_bytes_total", "Bytes from its relays, before TLS.", |it| it.link.received_bytes),
    ("uplink_delay_milliseconds", "How long a round trip to its relay waits in queues.", |it| it.link.delay.as_millis() as u64),
    ("device_delay_milliseconds", "How long a round trip to the median device waits in queues, beyond 200 ms. Over QUIC it counts as 0.",
        |it| it.device_delay.as_millis() as u64),
    ("write_limit", "Writes to devices a second, while the way out is crowded; otherwise 0.",
        |it| it.write_limit.unwrap_or(0.0) as u64),
    ("certificate_expiry_timestamp_seconds", "When the edge's certificate expires.", |it| it.certificate_expires_s),
    ("resident_bytes", "The process's memory.", |it| it.machine.resident_bytes),
];

#[rustfmt::skip]
const WEB: &[Metric<Option<WebCertificate>>] = &[
    ("web_certificate_expiry_timestamp_seconds", "When its certificate for browsers expires; 0 if it has none.",
        |it| it.as_ref().map_or(0, |web| web.expires_s)),
    ("web_certificate_unusable", "Whether browsers refuse that certificate, for its dates or its host.",
        |it| it.as_ref().is_some_and(|web| !web.usable).into()),
];

#[rustfmt::skip]
const GATEWAYS: &[Metric<Figures>] = &[
    ("connections", "Devices' connections.", |it| it.gateway.sessions),
    ("backlogged_connections", "Connections waiting their turn at history.", |it| it.gateway.backlogged),
    ("page_cache_bytes", "History kept for returning devices to share.", |it| it.gateway.cached_bytes),
    ("greetings_total", "Hellos accepted.", |it| it.gateway.greetings),
    ("dismissals_total", "Connections that the relay ended.", |it| it.gateway.dismissals),
    ("evictions_total", "Idle connections closed as every node was full.", |it| it.gateway.evictions),
    ("referrals_total", "Devices advised to move to another relay.", |it| it.gateway.referrals),
    ("requests_total", "Requests received.", |it| it.gateway.requests),
    ("throttled_total", "Requests that gateways refused, for their rate or for overload.", |it| it.gateway.throttled),
    ("live_deliveries_total", "Records sent as they were committed.", |it| it.gateway.live_deliveries),
    ("history_deliveries_total", "Records sent from history.", |it| it.gateway.history_deliveries),
    ("fell_behind_total", "Times that a device could not take a live record.", |it| it.gateway.fell_behind),
    ("page_reads_total", "Reads of history for devices.", |it| it.gateway.reads),
    ("pings_total", "Pings received.", |it| it.gateway.pings),
    ("handshakes_total", "Connections that were admitted to begin their handshakes.", |it| it.admitted),
    ("abandoned_dials_total", "Connections that devices closed before they were admitted.", |it| it.abandoned),
    ("queued_handshakes", "Connections that are waiting to be admitted.", |it| it.queued),
    ("quic_connections", "Connections that are over QUIC. The rest are WebSockets.", |it| it.quic.connections),
    ("quic_sent_packets_total", "UDP datagrams sent to devices.", |it| it.quic.sent),
    ("quic_received_packets_total", "UDP datagrams received from them.", |it| it.quic.received),
    ("quic_probes_total", "Times that a device's prompt acknowledgement was overdue.", |it| it.quic.probes),
    ("quic_losses_total", "Times that a connection found one or more of its packets lost.", |it| it.quic.losses),
];

const SHARDS: &[Metric<ShardStatus>] = &[
    ("shard_has_leader", "Whether a leader is known.", |it| it.leader.is_some().into()),
    ("shard_term", "The latest Raft term.", |it| it.term),
    ("shard_lag", "Entries committed but not applied here.", |it| it.lag),
    ("shard_log_entries", "Entries in the log.", |it| {
        (it.applied + 1).saturating_sub(it.first_index)
    }),
];

fn is_open(report: &Report) -> bool {
    report.status.closed_by_restore().is_none()
}

fn members(report: &Report, test: impl Fn(&NodeStatus) -> bool) -> u64 {
    report.status.nodes.iter().filter(|node| node.standing.is_member() && test(node)).count() as u64
}

fn disk(report: &Report, figure: impl Fn(&DiskSpace) -> u64) -> u64 {
    let own = report.status.node(&report.status.name).and_then(|node| node.disk.as_ref());
    own.map_or(0, figure)
}

fn shards(report: &Report, test: impl Fn(&ShardStatus) -> bool) -> u64 {
    report.status.shards.iter().filter(|shard| test(shard)).count() as u64
}

pub(super) fn render(report: &Report) -> String {
    let mut families = common(&report.gateways, &report.status.web_certificate, Some(&report.node));
    let mut put =
        |name, help, samples: Vec<(Label, u64)>| families.push(scalars(name, help, samples));
    for (name, help, value) in NODE {
        put(name, help, vec![(None, value(report))]);
    }
    let node = &report.node;
    let lags =
        [("consensus", node.consensus.lag), ("node", node.lag), ("gateway", node.gateway_lag)]
            .map(|(thread, lag)| (label("thread", &thread), lag.as_millis() as u64));
    let help = "The longest that work has waited for each thread in the last five to ten seconds.";
    put("thread_lag_milliseconds", help, lags.into());
    for (name, help, value) in SHARDS {
        let sample = |it: &ShardStatus| (label("shard", &it.shard), value(it));
        put(name, help, report.status.shards.iter().map(sample).collect());
    }
    encode(families)
}

pub(super) fn render_edge(report: &EdgeReport) -> String {
    let own =
        EDGE.iter().map(|(name, help, value)| scalars(name, help, vec![(None, value(report))]));
    encode(common(&report.gateways, &report.web_certificate, None).into_iter().chain(own).collect())
}

/// What relays and edges both have.
fn common(
    gateways: &[Figures],
    web: &Option<WebCertificate>,
    node: Option<&node::Stats>,
) -> Vec<MetricFamily> {
    let mut families = Vec::new();
    let mut put =
        |name, help, samples: Vec<(Label, u64)>| families.push(scalars(name, help, samples));
    put("build_info", "Always 1.", vec![(label("version", &env!("CARGO_PKG_VERSION")), 1)]);
    for (name, help, value) in WEB {
        put(name, help, vec![(None, value(web))]);
    }
    for (name, help, value) in GATEWAYS {
        put(name, help, vec![(None, gateways.iter().map(value).sum())]);
    }
    let by_class = |value: fn(&Figures, usize) -> u64| {
        Vec::from(Class::ALL.map(|class| {
            let total = gateways.iter().map(|it| value(it, class as usize)).sum();
            (label("class", &class.name()), total)
        }))
    };
    put("socket_writes_total", "Writes to devices.", by_class(|it, class| it.writes[class]));
    let bytes = by_class(|it, class| it.written_bytes[class]);
    put("sent_bytes_total", "Bytes written to devices, before TLS.", bytes);
    let mut refusals = Vec::from_iter(node.map(|it| it.refusals).unwrap_or_default().iter());
    for gateway in gateways {
        refusals
            .iter_mut()
            .zip(gateway.gateway.refusals.iter())
            .for_each(|(all, one)| all.1 += one.1);
    }
    let labelled = refusals.iter().map(|(reason, count)| (label("reason", reason), *count));
    put("refusals_total", "Requests told to come back later.", labelled.collect());
    let threads = gateways.iter().map(|it| &it.latencies).chain(node.map(|it| &it.latencies));
    let (help, threads) = ("How long messages spend in each stage.", Vec::from_iter(threads));
    let stages = Stage::ALL.into_iter().map(|stage| histogram(&threads, stage)).collect();
    families.push(family("stage_seconds", help, MetricType::HISTOGRAM, stages));
    families
}

fn encode(mut families: Vec<MetricFamily>) -> String {
    // The encoder refuses a family that has no sample.
    families.retain(|family| !family.get_metric().is_empty());
    TextEncoder::new().encode_to_string(&families).expect("each family has a name and a sample")
}

fn label(name: &'static str, value: &dyn ToString) -> Label {
    Some((name, value.to_string()))
}

/// A sample's one label, if it has any, as a name and a value.
type Label = Option<(&'static str, String)>;

fn scalars(name: &str, help: &str, samples: Vec<(Label, u64)>) -> MetricFamily {
    let kind = if name.ends_with("_total") { MetricType::COUNTER } else { MetricType::GAUGE };
    let samples = samples.into_iter().map(|(label, value)| {
        let (mut counter, mut gauge) = (proto::Counter::default(), proto::Gauge::default());
        counter.set_value(value as f64);
        gauge.set_value(value as f64);
        // The encoder reads the one that suits the family's kind.
        let mut sample = labelled(label);
        sample.set_counter(counter);
        sample.set_gauge(gauge);
        sample
    });
    family(name, help, kind, samples.collect())
}

fn histogram(threads: &[&Latencies], stage: Stage) -> proto::Metric {
    let threads = Vec::from_iter(threads.iter().map(|it| it.of(stage)));
    let count_of = |buckets: usize| threads.iter().flat_map(|it| &it.counts[..buckets]).sum();
    let buckets = BOUNDS_US.iter().enumerate().map(|(place, bound_us)| {
        let mut bucket = proto::Bucket::default();
        bucket.set_upper_bound(*bound_us as f64 / 1e6);
        bucket.set_cumulative_count(count_of(place + 1));
        bucket
    });
    let mut histogram = proto::Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(count_of(BOUNDS_US.len() + 1));
    histogram.set_sample_sum(threads.iter().map(|it| it.sum.as_secs_f64()).sum());
    let mut sample = labelled(Some(("stage", stage.name().into())));
    sample.set_histogram(histogram);
    sample
}

fn labelled(label: Label) -> proto::Metric {
    let pairs = label.into_iter().map(|(name, value)| {
        let mut pair = LabelPair::default();
        pair.set_name(name.into());
        pair.set_value(value);
        pair
    });
    proto::Metric::from_label(pairs.collect())
}

fn family(name: &str, help: &str, kind: MetricType, samples: Vec<proto::Metric>) -> MetricFamily {
    let mut family = MetricFamily::default();
    family.set_name(format!("hawser_{name}"));
    family.set_help(help.into());
    family.set_field_type(kind);
    family.set_metric(samples);
    family
}
