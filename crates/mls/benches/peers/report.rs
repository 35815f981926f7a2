//! A line of JSON for each figure as it is measured, then a table and the targets.

use std::collections::BTreeMap;
use std::time::Duration;

/// The repetitions of one operation.
#[derive(Default)]
pub(crate) struct Samples {
    pub(crate) without_save: Vec<Duration>,
    pub(crate) with_save: Vec<Duration>,
    pub(crate) bytes: Vec<usize>,
}

type Name = &'static str;

const NAMES: [Name; 3] = ["hawser", "mls-rs", "openmls"];

/// Figures by operation, unit, members and implementation.
#[derive(Default)]
pub(crate) struct Report(BTreeMap<(Name, Name, u32), BTreeMap<Name, f64>>);

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2].round()
}

impl Report {
    pub(crate) fn time(&mut self, name: Name, op: Name, members: u32, samples: &Samples) {
        let us = |times: &[Duration]| median(times.iter().map(|time| time.as_secs_f64() * 1e6));
        let bytes = samples.bytes.iter().map(|&bytes| bytes as f64);
        let figures = [
            ("us", us(&samples.without_save)),
            ("bytes_written", median(bytes.clone())),
            ("most_bytes_written", bytes.fold(0., f64::max)),
            ("us_with_save", us(&samples.with_save)),
        ];
        self.record(name, op, members, &figures);
    }

    pub(crate) fn memory(&mut self, name: Name, op: Name, members: u32, bytes: usize) {
        self.record(name, op, members, &[("heap_bytes", bytes as f64)]);
    }

    fn record(&mut self, name: Name, op: Name, members: u32, figures: &[(Name, f64)]) {
        print!(r#"{{"impl":"{name}","op":"{op}","members":{members}"#);
        for &(unit, value) in figures {
            print!(r#","{unit}":{value}"#);
            self.0.entry((op, unit, members)).or_default().insert(name, value);
        }
        println!("}}");
    }

    pub(crate) fn print_table(&self) {
        let row = |op: &str, unit: &str, members: &str, [a, b, c]: [String; 3]| {
            println!("{op:<24}{unit:<15}{members:>8}{a:>11}{b:>11}{c:>11}");
        };
        println!();
        row("", "", "members", NAMES.map(String::from));
        for ((op, unit, members), values) in
            self.0.iter().filter(|row| row.0.1 != "most_bytes_written")
        {
            let cell = |name| values.get(name).map_or("-".into(), f64::to_string);
            row(op, unit, &members.to_string(), NAMES.map(cell));
        }
    }

    /// Prints each target that this run measured enough to judge.
    pub(crate) fn print_targets(&self) {
        let get = |name, op, unit, members| self.0.get(&(op, unit, members))?.get(name).copied();
        let ours = |op, unit| get("hawser", op, unit, 8_000);
        let share = |op, members| {
            let [ours, one, other] = NAMES.map(|name| get(name, op, "us", members));
            Some(ours? / one?.min(other?))
        };
        let growth = |op| Some(ours(op, "us")? / get("hawser", op, "us", 32)?);
        let commit = "process_commit";
        let mut targets = vec![
            (format!("{commit} at 8000, over the faster library"), share(commit, 8_000), 1. / 15.),
            (format!("{commit} at 8000, over itself at 32"), growth(commit), 2.5),
            ("most bytes saved for a commit".into(), ours(commit, "most_bytes_written"), 16e3),
            ("most bytes saved for a message".into(), ours("decrypt", "most_bytes_written"), 2e3),
            ("heap of one member".into(), ours("memory", "heap_bytes"), 6e6),
            ("heap of each further member".into(), ours("memory_shared", "heap_bytes"), 16e3),
        ];
        for op in ["join", "decrypt"] {
            targets.extend([32, 1_000, 8_000].map(|members| {
                (format!("{op} at {members}, over the faster library"), share(op, members), 1.1)
            }));
        }
        println!();
        for (what, value, limit) in targets {
            let Some(value) = value else { continue };
            let verdict = if value <= limit { "met" } else { "MISSED" };
            let digits = if limit < 10. { 3 } else { 0 };
            println!("{verdict:<8}{what}: {value:.digits$}, at most {limit:.digits$}");
        }
    }
}
