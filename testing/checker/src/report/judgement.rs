//! The checks that need all parts, or more than the record; and what each promise was tried on.

use hawser_workload::FaultKind;

use super::units::{bytes, grouped, wait};
use crate::measures::LONGEST_STALL_MS;
use crate::observations::{Attack, Struck};
use crate::summary::Summary;
use crate::violation::{Promise, Violations};

/// Every violation of a run, and how much is owed at its end.
pub(super) fn judge(summary: &Summary) -> (Violations, u64) {
    let Summary { run, parts, findings, overtime, observations, .. } = summary;
    let mut violations = findings.violations.clone();
    let mut owed = findings.measures.counts.owed;
    let is_behind = observations.unsettled_devices > 0;
    let mut books = Violations::default();
    if parts.len() < run.parts as usize {
        owed += findings.pairs.audit(parts, &mut violations);
    } else if is_behind {
        // The books cannot balance, and a sender that is behind has not even credited its messages.
        owed += findings.balance.owed();
        findings.fingerprints.audit(&mut violations);
    } else {
        owed += findings.balance.audit(&mut books);
    }
    let was_unsettled = owed > 0 || !findings.balance.is_settled();
    let mut is_whole_later = false;
    if let Some((later_books, later_owed)) = owed_after_overtime(summary) {
        violations.update(overtime.violations.clone());
        is_whole_later =
            later_books.is_empty() && ending(&overtime.violations, later_owed).is_none();
        // Whatever the books lacked at the limit and have since been given was no loss or fork.
        books = later_books;
    }
    violations.merge(books);
    if was_unsettled && is_whole_later {
        let lasted = overtime.lasted;
        let what = format_args!(
            "devices were behind at the limit, and the books balanced {lasted:.0?} later, with \
             nothing missing or forked"
        );
        violations.flag(Promise::Partitions, what);
    } else if was_unsettled && is_behind {
        let devices = observations.unsettled_devices;
        let what = format_args!(
            "{devices} devices were still behind, which may hide a loss or pass for one; a longer \
             drain would tell"
        );
        violations.flag(Promise::Partitions, what);
    }
    for violation in &observations.violations {
        violations.flag(violation.promise, &violation.detail);
    }
    for leak in observations.searched.iter().flat_map(|searched| &searched.leaks) {
        violations.flag(Promise::OnlyCiphertext, leak);
    }
    for &Attack { device, group, epoch, control, opened, .. } in &observations.attacks {
        let attacker = format_args!("{group}: an attacker with {device}'s keys");
        if opened > 0 {
            let what =
                format_args!("{attacker} opened {opened} records from its removal at {epoch} on");
            violations.flag(Promise::RemovedCannotRead, what);
        } else if !control {
            let what = format_args!("{attacker} could not read before {epoch}, so proves nothing");
            violations.flag(Promise::RemovedCannotRead, what);
        }
    }
    let exits = observations.unplanned_exits();
    if exits > 0 {
        let what = format_args!("relays or edges exited {exits} times when no fault told them to");
        violations.flag(Promise::AnyMinority, what);
    }
    let stall_ms = findings.measures.majority_stall.ms();
    if stall_ms > LONGEST_STALL_MS {
        let what = format_args!("sends stalled for {} while a majority was up", wait(stall_ms));
        violations.flag(Promise::AnyMinority, what);
    }
    if owed > 0 {
        let what = format_args!("{owed} deliveries and requests were still owed after the drain");
        violations.flag(Promise::Partitions, what);
        let gone = lost_for_good(&observations.faults);
        if (1..=(run.nodes as usize - 1) / 2).contains(&gone) {
            violations.flag(Promise::AnyMinority, format_args!("with {gone} nodes gone, {what}"));
        }
    }
    (violations, owed)
}

/// The worst that is known of how a run ended, in one word, if it ended badly.
pub(super) fn ending(violations: &Violations, owed: u64) -> Option<&'static str> {
    use Promise::{
        EveryMessage, OneCommit, Partitions, Retention, SameSecrets, SameSequence, Saved,
        SenderOrder,
    };
    let any = |promises: &[Promise]| promises.iter().any(|promise| violations.count(*promise) > 0);
    if any(&[OneCommit, SameSecrets]) {
        Some("forked")
    } else if any(&[Saved, SameSequence, EveryMessage, SenderOrder, Retention]) {
        Some("lost")
    } else {
        (owed > 0 || any(&[Partitions])).then_some("behind")
    }
}

/// What is wrong with the books, and how much is owed, counting all that came after the limit.
pub(super) fn owed_after_overtime(summary: &Summary) -> Option<(Violations, u64)> {
    let Summary { run, parts, overtime, .. } = summary;
    (run.parts > 1 && parts.len() == run.parts as usize && !overtime.lasted.is_zero()).then(|| {
        let mut violations = Violations::default();
        let owed = overtime.owed + overtime.balance.audit(&mut violations);
        (violations, owed)
    })
}

fn lost_for_good(faults: &[Struck]) -> usize {
    let lasting = faults.iter().filter(|fault| fault.until.is_none());
    let mut nodes: Vec<&String> = lasting.flat_map(|fault| &fault.nodes).collect();
    nodes.sort();
    nodes.dedup();
    nodes.len()
}

/// What a promise was checked against in this run; `None` if nothing in the run put it to the test.
pub(super) fn evidence(summary: &Summary, promise: Promise) -> Option<String> {
    let (counts, observations) = (&summary.findings.measures.counts, &summary.observations);
    let faults = &observations.faults;
    let some = |count: u64, what: &str| (count > 0).then(|| format!("{} {what}", grouped(count)));
    match promise {
        Promise::Saved => some(counts.messages + counts.commits, "records acknowledged"),
        Promise::AnyMinority => some(
            lost_for_good(faults) as u64,
            &format!("of {} nodes lost for good", summary.run.nodes),
        ),
        Promise::OneCommit => some(counts.commits, "commits"),
        Promise::SameSequence | Promise::SameSecrets if observations.keyless => None,
        Promise::SameSequence => some(counts.entries, "entries into epochs"),
        Promise::SameSecrets => some(counts.entries, "exported hashes"),
        Promise::RemovedCannotRead => {
            let attacks = observations.attacks.iter().filter(|attack| attack.tried > 0).count();
            some(counts.removals, &format!("removals, {attacks} of them attacked"))
        }
        Promise::Immediately => some(counts.removals, "removals"),
        Promise::OnlyCiphertext => {
            observations.searched.as_ref().filter(|s| s.bytes > 0).map(|s| {
                format!(
                    "{} searched for plaintexts and {} secrets",
                    bytes(s.bytes),
                    grouped(s.secrets)
                )
            })
        }
        Promise::EveryMessage => some(counts.decryptions, "decryptions"),
        Promise::SenderOrder => some(counts.messages, "messages"),
        Promise::Retention => some(counts.aged_decryptions, "decryptions of days-old history")
            .or_else(|| some(counts.gaps, "gaps")),
        Promise::Partitions => {
            let cuts =
                |fault: &&Struck| matches!(fault.kind, FaultKind::Partition | FaultKind::Pause);
            some(faults.iter().filter(cuts).count() as u64, "partitions and pauses")
        }
        Promise::Logarithmic => some(counts.healthy_commits, "commits in full trees"),
        Promise::StormsEnd => some(counts.requests, "requests"),
    }
}
