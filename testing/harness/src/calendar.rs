//! Accelerated time: steps the relays' wall clocks through a workload's `days`, and samples what
//! the relays hold on each.
//!
//! The clocks step, because nodes believe only clocks that run steadily. The steps are an hour,
//! because a leap of over two hours counts as a stop, through which nothing expires. Phones keep
//! their real clocks, and learn the relays' time from records as any device does.

use std::io;
use std::time::Duration;

use hawser_checker::Footprint;
use hawser_workload::{Plan, Time};

use crate::progress::Phase;
use crate::script::Zero;
use crate::stage::Stage;

const HOUR: Duration = Duration::from_secs(3600);
/// Each sample lists every relay's files, so there are only four a day.
const HOURS_PER_SAMPLE: u32 = 6;

/// How far the relays' clocks step in all.
pub(crate) fn span(plan: &Plan) -> Duration {
    HOUR * 24 * plan.workload().days
}

/// Runs from time 0 to the end of traffic, when the clocks are right. Returns each day's peak.
pub(crate) fn play(stage: &Stage, plan: &Plan, zero: Zero) -> io::Result<Vec<Footprint>> {
    let (phase, hours) = (Phase::begin("Measuring"), 24 * plan.workload().days);
    let mut samples = Vec::new();
    for hour in 1..=hours {
        let done = f64::from(hour) / f64::from(hours);
        std::thread::sleep(zero.until(Time::from_secs(done * plan.workload().duration_s)));
        stage.step_clock(HOUR * (hours - hour))?;
        if hour % HOURS_PER_SAMPLE == 0 {
            samples.push(stage.footprint());
        }
        stage.notice_exits();
        phase.show(done, &format!("day {}", hour.div_ceil(24)));
    }
    let days = samples.chunks((24 / HOURS_PER_SAMPLE) as usize);
    Ok(days.map(|day| day.iter().copied().fold(Footprint::default(), Footprint::max)).collect())
}
