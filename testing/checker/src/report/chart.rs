//! Charts against time, as inline SVG. Their colours are in `report.css`.

use super::units::grouped;

const HEIGHT: f64 = 250.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = 14.0;
const TOP: f64 = 24.0;
const BOTTOM: f64 = 26.0;

/// A vertical axis that reaches the data.
pub(super) enum Axis {
    /// From zero to this.
    Linear(f64),
    /// Between these, in equal ratios.
    Log(f64, f64),
}

impl Axis {
    /// The values to rule lines at. The first and last are the axis's ends.
    fn ticks(&self) -> Vec<f64> {
        match *self {
            Self::Linear(most) => {
                let step = round_step(most.max(4.0) / 4.0);
                (0..=(most.max(4.0) / step).ceil() as u32).map(|i| f64::from(i) * step).collect()
            }
            Self::Log(least, most) => {
                let (least, most) = (least.max(1.0), most.max(least * 2.0).max(2.0));
                let digits: &[f64] = if most / least > 300.0 { &[1.0] } else { &[1.0, 2.0, 5.0] };
                let decade = |power| digits.iter().map(move |digit| digit * 10f64.powi(power));
                let all: Vec<f64> = (0..12).flat_map(decade).collect();
                let last = all.partition_point(|&tick| tick < most).min(all.len() - 1);
                all[all.partition_point(|&tick| tick <= least).min(last) - 1..=last].to_vec()
            }
        }
    }
}

/// The smallest of 1, 2 or 5 times a power of ten that is at least `least`.
fn round_step(least: f64) -> f64 {
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|d| d * power)
        .find(|&step| step >= least)
        .unwrap_or(power * 10.0)
}

pub(super) struct Chart {
    width: f64,
    duration_s: f64,
    log: bool,
    ends: (f64, f64),
    svg: String,
}

impl Chart {
    pub(super) fn new(width: f64, duration_s: f64, axis: &Axis) -> Self {
        let (ticks, duration_s) = (axis.ticks(), duration_s.max(0.001));
        let (log, ends) = (matches!(axis, Axis::Log(..)), (ticks[0], ticks[ticks.len() - 1]));
        let mut chart = Self { width, duration_s, log, ends, svg: String::new() };
        for tick in ticks {
            chart.rule(tick, "grid");
            chart.text(LEFT - 8.0, chart.y(tick) + 4.0, "end", "tick", &grouped(tick as u64));
        }
        let step = round_step(duration_s / (width / 90.0));
        for at_s in (0..=(duration_s / step + 1e-9) as u32).map(|i| f64::from(i) * step) {
            let label = format!("{} s", (at_s * 1e4).round() / 1e4);
            let anchor = if chart.x(at_s) > width - 24.0 { "end" } else { "middle" };
            chart.text(chart.x(at_s), HEIGHT - 6.0, anchor, "tick", &label);
        }
        chart
    }

    /// A horizontal line.
    pub(super) fn rule(&mut self, value: f64, class: &str) {
        let (y, right) = (self.y(value), self.width - RIGHT);
        self.svg += &format!(r#"<path class="{class}" d="M{LEFT} {y:.1}H{right}"/>"#);
    }

    /// Shades a period, and labels its start.
    pub(super) fn band(&mut self, from_s: f64, to_s: f64, label: &str) {
        let (x, height) = (self.x(from_s), HEIGHT - TOP - BOTTOM);
        let width = self.x(to_s) - x;
        self.svg += &format!(
            r#"<rect class="band" x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/>"#
        );
        self.svg += &format!(r#"<path class="strike" d="M{x:.1} {TOP}v{height}"/>"#);
        self.text(
            x,
            TOP - 8.0,
            if x > self.width - 70.0 { "end" } else { "start" },
            "fault",
            label,
        );
    }

    /// Joins the points, leaving a break at each that has no value.
    pub(super) fn line(&mut self, points: impl Iterator<Item = (f64, Option<f64>)>, class: &str) {
        let (mut path, mut joined) = (String::new(), false);
        for (at_s, value) in points {
            if let Some(value) = value {
                let verb = if joined { 'L' } else { 'M' };
                path += &format!("{verb}{:.1} {:.1}h0", self.x(at_s), self.y(value));
            }
            joined = value.is_some();
        }
        self.svg += &format!(r#"<path class="line {class}" d="{path}"/>"#);
    }

    /// A point, with a note that shows on hovering.
    pub(super) fn dot(&mut self, at_s: f64, value: f64, class: &str, note: &str) {
        let (x, y) = (self.x(at_s), self.y(value));
        self.svg += &format!(
            r#"<circle class="dot {class}" cx="{x:.1}" cy="{y:.1}" r="3"><title>{note}</title></circle>"#
        );
    }

    pub(super) fn finish(self) -> String {
        format!(r#"<svg viewBox="0 0 {} {HEIGHT}" role="img">{}</svg>"#, self.width, self.svg)
    }

    fn text(&mut self, x: f64, y: f64, anchor: &str, class: &str, text: &str) {
        self.svg += &format!(
            r#"<text class="{class}" x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#
        );
    }

    fn x(&self, at_s: f64) -> f64 {
        LEFT + (at_s / self.duration_s).clamp(0.0, 1.0) * (self.width - LEFT - RIGHT)
    }

    /// Values beyond the axis, endless waits among them, are drawn at its ends.
    fn y(&self, value: f64) -> f64 {
        let (low, high) = self.ends;
        let value = value.clamp(low, high);
        let share = if self.log { (value / low).ln() / (high / low).ln() } else { value / high };
        HEIGHT - BOTTOM - share * (HEIGHT - TOP - BOTTOM)
    }
}
