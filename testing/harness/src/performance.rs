//! The course of a run, on one machine or as a part: set-up, traffic and the drain.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hawser_workload::{GroupId, Plan, Time};

use crate::conductor::Conductor;
use crate::cue::{Answer, Cue};
use crate::past::Round;
use crate::progress::Phase;
use crate::script::Zero;

const GLANCE: Duration = Duration::from_millis(250);
/// Set-up gives up when its phones have come no closer to rest for this long.
const STUCK: Duration = Duration::from_secs(60);

/// Enrols every device, and then registers the dealt groups, whose members the relay must know.
pub(crate) fn enrol(conductor: &mut Conductor) -> anyhow::Result<()> {
    for (name, cue) in [("Enrolling devices", Cue::Enrol), ("Creating groups", Cue::Found)] {
        let _phase = Phase::begin(name);
        conductor.cue(&cue).context(name)?;
    }
    Ok(())
}

/// Puts the groups' pasts through the relay, calling `before` each round with its index.
pub(crate) fn play_past(
    conductor: &mut Conductor,
    rounds: &[Round],
    mut before: impl FnMut(usize) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let phase = (!rounds.is_empty()).then(|| Phase::begin("Playing the past"));
    let mut reached = HashMap::<GroupId, u64>::new();
    for round in 0..rounds.len() {
        phase.iter().for_each(|phase| phase.show(round as f64 / rounds.len() as f64, ""));
        before(round)?;
        let epochs = reached.iter().map(|(&group, &epoch)| (group, epoch)).collect();
        let answers = conductor.cue(&Cue::Past { round, epochs });
        for answer in answers.with_context(|| format!("round {round} of the past"))? {
            let Answer::Epochs(epochs) = answer else { continue };
            for (group, epoch) in epochs {
                let latest = reached.entry(group).or_default();
                *latest = epoch.max(*latest);
            }
        }
    }
    Ok(())
}

/// Waits until every device that is online is up to date.
pub(crate) fn settle(conductor: &mut Conductor) -> anyhow::Result<()> {
    let _phase = Phase::begin("Coming to rest");
    let (mut last, mut changed) = (None, Instant::now());
    loop {
        let census = conductor.count()?;
        let (busy, behind) = (census.busy, census.behind());
        if last.as_ref() != Some(&census) {
            (last, changed) = (Some(census), Instant::now());
        } else if busy + behind == 0 {
            return Ok(());
        } else if changed.elapsed() > STUCK {
            bail!("set-up is stuck, with {busy} devices busy and {behind} seats behind");
        }
        thread::sleep(GLANCE);
    }
}

/// Waits for `end`, while the crowds play by themselves. Calls `glance` now and then.
pub(crate) fn watch(name: &str, zero: Zero, end: Time, mut glance: impl FnMut()) {
    let (phase, length) = (Phase::begin(name), zero.until(end));
    while !zero.until(end).is_zero() {
        glance();
        let done = 1.0 - zero.until(end).div_duration_f64(length);
        phase.show(done, &format!("{:.0} s", zero.now().as_secs()));
        thread::sleep(zero.until(end).min(GLANCE));
    }
}

/// Waits until all members of every group have read the same records and want nothing more, or
/// until the drain's limit, and says when that was. The crowds must hold all the devices.
pub(crate) fn drain(
    conductor: &mut Conductor,
    plan: &Plan,
    zero: Zero,
    mut glance: impl FnMut(),
) -> anyhow::Result<Instant> {
    let phase = Phase::begin("Draining");
    let (mut last, mut most) = (None, 1);
    while !zero.until(plan.limit()).is_zero() {
        glance();
        let all_online = zero.until(plan.last_action() + GLANCE).is_zero();
        let (asked, census) = (Instant::now(), conductor.count()?);
        let left = census.busy + census.behind().max(census.missing());
        // Crowds are not counted at quite the same instant, so two counts must agree.
        if left == 0 && last.as_ref() == Some(&census) {
            return Ok(asked);
        }
        most = most.max(left);
        let remark = format!("{} seats behind, {} devices busy", census.missing(), census.busy);
        phase.show(1.0 - left as f64 / most as f64, &remark);
        last = all_online.then_some(census);
        thread::sleep(zero.until(plan.limit()).min(GLANCE));
    }
    Ok(zero.instant(plan.limit()))
}
