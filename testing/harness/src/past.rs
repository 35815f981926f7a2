//! The groups' pasts, merged by age and cut into rounds.
//!
//! A round's steps are played together, and each round waits for the one before.

use std::time::Duration;

use hawser_workload::{GroupId, PastKind, PastStep, Plan};

/// Messages share a round if their ages differ by at most this part of their group's span.
const DATE_PRECISION: u32 = 500;
const MESSAGES_PER_ROUND: usize = 64;

pub(crate) struct Round {
    /// How far back the relays' clocks stand. No step is made older than the plan says.
    pub(crate) age: Duration,
    pub(crate) steps: Vec<(GroupId, PastKind)>,
}

pub(crate) fn rounds(plan: &Plan) -> Vec<Round> {
    let groups = (0..plan.groups().len() as u32).map(GroupId);
    let mut pasts: Vec<_> = groups.map(|group| (group, plan.past(group))).collect();
    pasts.retain(|(_, steps)| !steps.is_empty());
    let mut rounds = Vec::<Round>::new();
    while let Some(age) = pasts.iter().filter_map(|(_, left)| Some(left.first()?.age)).max() {
        let (mut steps, mut youngest) = (Vec::new(), age);
        for (group, left) in &mut pasts {
            let cutoff = age.saturating_sub(plan.past(*group)[0].age / DATE_PRECISION);
            let due = left.iter().take_while(|step| step.age >= cutoff);
            let is_message = |step: &&PastStep| matches!(step.kind, PastKind::Send { .. });
            let messages = due.clone().take_while(is_message).take(MESSAGES_PER_ROUND).count();
            let (now, later) = left.split_at(messages.max(due.take(1).count()));
            steps.extend(now.iter().map(|step| (*group, step.kind.clone())));
            youngest = now.last().map_or(youngest, |step| step.age.min(youngest));
            *left = later;
        }
        rounds.push(Round { age: youngest, steps });
    }
    // The clocks never go back.
    (1..rounds.len()).for_each(|at| rounds[at].age = rounds[at].age.min(rounds[at - 1].age));
    rounds
}

/// Whether only devices that start online act in the past, so that the others can enrol in shifts.
pub(crate) fn allows_shifts(plan: &Plan) -> bool {
    plan.workload().groups.iter().all(|named| named.past_epochs + named.past_messages == 0)
}

/// How far back the oldest step lies.
pub(crate) fn span(plan: &Plan) -> Duration {
    let oldest = |group| plan.past(GroupId(group)).first().map(|step| step.age);
    (0..plan.groups().len() as u32).filter_map(oldest).max().unwrap_or_default()
}
