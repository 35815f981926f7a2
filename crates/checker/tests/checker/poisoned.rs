//! A poisoned commit excuses what lies in a gap that it caused, and nothing else.

use hawser_checker::Promise::{self, *};
use hawser_checker::{Blackout, Event, Flaw};
use hawser_workload::{DeviceId, Time};

use crate::model::Line;
use crate::{HALL, Run, broken};

/// A run in which one commit to the hall cuts one member off until a reseat. A record's number is
/// the instant at which it was made.
struct Poisoned {
    run: Run,
    victim: DeviceId,
}

impl Poisoned {
    fn new() -> Self {
        let mut run = Run::sound(&["group.hall.rate=200"]);
        let hall = || run.lines.iter().filter(|line| line.group == HALL && line.t > Time::ZERO);
        let asked = |epoch| {
            hall().find_map(|line| match line.event {
                Event::Done { request, epoch: done } if done == epoch => {
                    Some(run.plan.request(request).at)
                }
                _ => None,
            })
        };
        // A reseat shuts out older epochs as a removal does, so a removal stands for it.
        let (reseat, author) = (hall())
            .find_map(|line| match &line.event {
                Event::Committed(it) if !it.removed.is_empty() => {
                    asked(it.epoch - 2).map(|_| (it.epoch, line.device))
                }
                _ => None,
            })
            .unwrap();
        let epoch = reseat - 2;
        let (from, until) = (asked(epoch).unwrap(), asked(reseat).unwrap());
        let entry = |device, epoch| {
            run.find(|line| {
                line.device == device
                    && matches!(&line.event, Event::Entered(it) if it.epoch == epoch)
            })
        };
        let is_own = |line: &Line, device| line.group == HALL && line.device == device;
        let only_reads = |&device: &DeviceId| {
            run.plan.seated(device, HALL, Time::PAST, run.plan.limit())
                && (run.lines[entry(device, epoch) - 1..entry(device, reseat)].iter())
                    .filter(|line| is_own(line, device))
                    .all(|line| matches!(line.event, Event::Entered(_) | Event::Decrypted { .. }))
        };
        let founders = &run.plan.groups()[HALL.index()].founders;
        let victim = founders.iter().copied().find(only_reads).unwrap();

        let (first, last) = (entry(victim, epoch), entry(victim, reseat));
        let gap = Blackout { records: from.0 as u64..until.0 as u64, until: reseat };
        let gap = Line { event: Event::Unreadable(gap.into()), ..run.lines[last].clone() };
        run.lines.insert(last, gap);
        let is_missed = |line: &mut Line| {
            is_own(line, victim)
                && !matches!(line.event, Event::Decrypted { epoch: of, .. } if of < epoch)
        };
        let missed: Vec<_> = run.lines.extract_if(first..last, is_missed).collect();
        assert!(missed.iter().any(|line| matches!(line.event, Event::Decrypted { .. })));
        let place = |line: &Line| match line.event {
            Event::Sent { stamp, .. } if line.group == HALL && stamp.at > Time::ZERO => {
                let event = Event::Placed { n: stamp.n, record: stamp.at.0 as u64 };
                Some(Line { event, ..line.clone() })
            }
            _ => None,
        };
        run.lines =
            (run.lines.iter().flat_map(|it| [Some(it.clone()), place(it)])).flatten().collect();
        run.add(from, author, Event::Poisoned { epoch, flaw: Flaw::Path });
        run.add(until, author, Event::Reseated { epoch: reseat });
        Self { run, victim }
    }

    fn gap(&self) -> usize {
        self.run.find(|line| matches!(line.event, Event::Unreadable(_)))
    }

    /// Drops the victim's last delivery before its gap, or its first after.
    fn lose_beside_the_gap(&mut self, before: bool) {
        let (gap, lines) = (self.gap(), &mut self.run.lines);
        let is_delivery = |line: &Line| {
            (line.device, line.group) == (self.victim, HALL)
                && matches!(line.event, Event::Decrypted { .. })
        };
        let lost = match before {
            true => lines[..gap].iter().rposition(is_delivery),
            false => lines[gap..].iter().position(is_delivery).map(|at| gap + at),
        };
        lines.remove(lost.unwrap());
    }

    fn edit(mut self, change: impl Fn(&mut Event)) -> Self {
        self.run.lines.iter_mut().for_each(|line| change(&mut line.event));
        self
    }

    #[track_caller]
    fn breaks(&self, promise: Promise) {
        let report = self.run.whole();
        assert!(broken(&report).contains(&promise), "{:#?}", report.violations());
    }
}

#[test]
fn a_gap_from_the_poison_to_the_reseat_breaks_no_promise() {
    assert_eq!(Poisoned::new().run.whole().violations(), []);
}

#[test]
fn a_silent_loss_on_either_side_of_the_gap_is_caught() {
    for before in [true, false] {
        let mut poisoned = Poisoned::new();
        poisoned.lose_beside_the_gap(before);
        poisoned.breaks(EveryMessage);
    }
}

#[test]
fn a_gap_excuses_no_message_of_an_epoch_before_it() {
    let mut poisoned = Poisoned::new();
    poisoned.lose_beside_the_gap(true);
    let widen = |event: &mut Event| {
        if let Event::Unreadable(gap) = event {
            gap.records.start = 0;
        }
    };
    let mut poisoned = poisoned.edit(widen);
    let poison = poisoned.run.find(|line| matches!(line.event, Event::Poisoned { .. }));
    poisoned.run.lines[poison].t = Time::ZERO;
    poisoned.breaks(Promise::EveryMessage);
}

#[test]
fn one_devices_gap_excuses_no_other_device() {
    let mut poisoned = Poisoned::new();
    let Event::Unreadable(gap) = poisoned.run.lines[poisoned.gap()].event.clone() else { panic!() };
    let lost = poisoned.run.find(|line| {
        matches!(line.event, Event::Decrypted { stamp, .. }
            if gap.records.contains(&(stamp.at.0 as u64)))
    });
    poisoned.run.lines.remove(lost);
    poisoned.breaks(EveryMessage);
}

#[test]
fn a_gap_that_is_not_shown_or_is_shown_too_short_is_a_loss() {
    let mut hidden = Poisoned::new();
    hidden.run.lines.remove(hidden.gap());
    hidden.breaks(EveryMessage);
    let shorten = |event: &mut Event| {
        if let Event::Unreadable(gap) = event {
            gap.records.end = gap.records.start + 1;
        }
    };
    Poisoned::new().edit(shorten).breaks(EveryMessage);
}

#[test]
fn a_gap_that_is_shown_too_long_hides_no_loss_after_the_reseat() {
    let mut poisoned = Poisoned::new().edit(|event| {
        if let Event::Unreadable(gap) = event {
            gap.records.end = u64::MAX;
        }
    });
    poisoned.lose_beside_the_gap(false);
    poisoned.breaks(EveryMessage);
}

#[test]
fn a_gap_that_no_poison_explains_excuses_nothing() {
    let mut honest = Poisoned::new();
    honest.run.lines.retain(|line| !matches!(line.event, Event::Poisoned { .. }));
    let elsewhere = Poisoned::new().edit(|event| {
        if let Event::Poisoned { epoch, .. } = event {
            *epoch -= 1;
        }
    });
    let only_a_welcome = Poisoned::new().edit(|event| {
        if let Event::Poisoned { flaw, .. } = event {
            *flaw = Flaw::Welcome;
        }
    });
    let past_the_reseat = Poisoned::new().edit(|event| {
        if let Event::Reseated { epoch } = event {
            *epoch -= 1;
        }
    });
    for poisoned in [honest, elsewhere, only_a_welcome, past_the_reseat] {
        poisoned.breaks(SameSequence);
        poisoned.breaks(EveryMessage);
    }
}
