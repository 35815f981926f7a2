//! Mistakes that do not show in the table of `hawser admin status`.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use hawser_relay::admin::{Impairment, NodeStatus, Status};
use hawser_relay::federation::{Federation, Member};

use super::console::{Console, Survey};
use super::{node_count, reconcile};

/// No relay can monitor the operator's certificate, so the command warns this long before it expires.
const NOTICE: Duration = Duration::from_secs(30 * 86_400);

pub(super) fn all(console: &Console, survey: &Survey, view: &Status) -> Vec<String> {
    let federation = &console.directory.federation;
    let answers = || survey.0.iter().filter_map(|(node, it)| Some((node, it.as_ref().ok()?)));
    let mut warnings = Vec::from_iter(reconcile::conflict(federation, view));
    warnings.extend(answers().filter_map(|(node, _)| other_address(node, view)));
    warnings.extend(answers().filter_map(|(_, status)| other_layout(federation, status)));
    warnings.extend(mixed_nodes_per_leader(answers().map(|(_, status)| status)));
    warnings.extend(answers().filter_map(|(_, status)| web_certificate(status)));
    let edges = survey.statuses().flat_map(|it| &it.edges);
    warnings.extend(
        edges.filter_map(|it| Some(format!("on {}, {}.", it.name, it.web_warning.as_ref()?))),
    );
    warnings.extend(view.nodes.iter().filter_map(unwritable_archive));
    warnings.extend(view.impairments().into_iter().filter_map(impaired));
    warnings.extend(view.nodes.iter().filter_map(|node| waiting_death(survey, node)));
    warnings.extend(mixed_push_keys(answers().map(|(_, status)| status)));
    warnings.extend(node_count::warning(survey));
    warnings.extend(slow_disks(view));
    warnings.extend(survey.statuses().filter_map(|own| super::upgrade::unsupported(own, view)));
    warnings.extend(clocks(view));
    warnings.extend(super::time::warning(view));
    warnings.extend(super::resume::warning(view));
    warnings.extend(view.phase.advice().filter(|_| view.takes_devices()).map(|it| it + "."));
    warnings.extend(time_ahead(survey));
    warnings.extend(view.barred_devices.iter().map(|it| barred(it)));
    warnings.extend(expiring_operator(console.operator_expires_s()));
    warnings.extend(blocked_groups(answers().map(|(_, status)| status.halts.blocked).sum()));
    warnings
}

fn web_certificate(status: &Status) -> Option<String> {
    Some(format!("on {}, {}.", status.name, status.web_certificate.as_ref()?.warning.as_ref()?))
}

fn unwritable_archive(node: &NodeStatus) -> Option<String> {
    node.has_unwritable_archive().then(|| {
        format!(
            "{} cannot write to its archive, so it stores no history. Its log says why.",
            node.name
        )
    })
}

/// The table, the lines on disks and other warnings show the rest.
fn impaired((node, impairment): (&NodeStatus, Impairment)) -> Option<String> {
    use Impairment::{CertificateExpired, HistoryStuck, Unlinked};
    matches!(impairment, CertificateExpired | HistoryStuck | Unlinked(_))
        .then(|| format!("{} {impairment}, so it does not count as a spare.", node.name))
}

fn waiting_death(survey: &Survey, node: &NodeStatus) -> Option<String> {
    (node.standing.is_member() && survey.is_declared_dead(&node.name)).then(|| {
        format!(
            "{} has been declared dead, and will be struck off as soon as the cluster can record \
             that. If that was a mistake, run `hawser admin call-off` now.",
            node.name
        )
    })
}

fn mixed_push_keys<'a>(answers: impl Iterator<Item = &'a Status>) -> Option<String> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    answers.for_each(|it| names.entry(&it.push_key).or_default().push(it.name.as_str()));
    let each = names.iter().map(|(key, names)| {
        format!("{} on {}", if key.is_some() { "one" } else { "none" }, names.join(", "))
    });
    (names.len() > 1).then(|| {
        format!(
            "the nodes need the same push.key, but there is {}.",
            Vec::from_iter(each).join("; ")
        )
    })
}

fn slow_disks(view: &Status) -> Option<String> {
    let slow = Vec::from_iter(view.nodes.iter().filter(|it| it.slow_disk).map(|it| &*it.name));
    (!slow.is_empty()).then(|| {
        format!(
            "there is a slow disk on {}. Writes and elections wait for it whenever the other \
             nodes are no majority.",
            slow.join(", ")
        )
    })
}

fn clocks(view: &Status) -> Option<String> {
    (view.ready && view.clocks_disagree).then(|| {
        "no majority of the nodes' clocks agree to within a minute, so messages may be dated too \
         early. Check NTP on every node."
            .into()
    })
}

fn time_ahead(survey: &Survey) -> Option<String> {
    // An earlier release does not report its clock.
    let clocks = survey.statuses().filter(|it| it.clock_ms > 0);
    let leads = clocks.map(|it| it.time_ms.saturating_sub(it.clock_ms) / 60_000);
    let leads = Vec::from_iter(leads.filter(|minutes| *minutes > 0));
    let minutes = leads.iter().min().filter(|_| 2 * leads.len() > survey.0.len())?;
    Some(format!(
        "the cluster's time is {} ahead of most nodes' clocks. Check NTP on every node. If the clocks \
         are right now, they have been ahead, and clerks' keys expire that much sooner.",
        humantime::format_duration(Duration::from_secs(60 * minutes))
    ))
}

fn barred(device: &str) -> String {
    format!(
        "a device is barred, as its revocation or its sponsor's was lost. Its list still has it: \
         run `hawser admin revoke {device}`."
    )
}

fn blocked_groups(count: u64) -> Option<String> {
    (count > 0).then(|| {
        format!(
            "members are waiting to send in halted groups ({count}): run `hawser admin halted`."
        )
    })
}

fn other_address(node: &Member, view: &Status) -> Option<String> {
    let listed = &view.node(&node.name)?.entry.admin_address;
    (view.ready && *listed != node.admin_address).then(|| {
        format!(
            "{} answers at {}, but the cluster lists {listed}. Finish moving it, or correct the \
             list with `hawser admin move`.",
            node.name, node.admin_address
        )
    })
}

fn other_layout(federation: &Federation, status: &Status) -> Option<String> {
    let layout = federation.layout();
    let homes = (0..layout.shards()).map(|it| &federation.regions[usize::from(layout.home(it))]);
    (!homes.eq(status.shards.iter().map(|shard| &shard.home))).then(|| {
        format!(
            "{} has other `regions` or `shards_per_region` than this directory. Nodes that \
             differ in those refuse each other.",
            status.name
        )
    })
}

fn mixed_nodes_per_leader<'a>(answers: impl Iterator<Item = &'a Status>) -> Option<String> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    answers.for_each(|it| names.entry(it.nodes_per_leader).or_default().push(it.name.as_str()));
    let each = names.iter().map(|(value, names)| format!("{value} on {}", names.join(", ")));
    (names.len() > 1).then(|| {
        format!(
            "`cluster.nodes_per_leader` is {}. All go by the least.",
            Vec::from_iter(each).join("; ")
        )
    })
}

fn expiring_operator(expires_s: u64) -> Option<String> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let left = Duration::from_secs(expires_s).saturating_sub(now);
    (left < NOTICE).then(|| {
        let days = left.as_secs() / 86_400;
        format!("the operator's certificate expires in {days} days: run `hawser admin renew`.")
    })
}
