//! A poisoned commit excuses skipping the epochs of a gap that it caused, and no message.

use std::collections::BTreeSet;

use hawser_checker::Promise::{self, *};
use hawser_checker::{Event, Flaw};
use hawser_workload::{DeviceId, Time};

use crate::model::Line;
use crate::{HALL, Run, broken};

/// A run in which one commit to the hall cuts one member off until a reseat, after which that
/// member reads what it had missed.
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
        let reseated = run.lines[last].clone();
        let mut waiting = BTreeSet::new();
        let is_missed = |line: &mut Line| match line.event {
            _ if !is_own(line, victim) => false,
            Event::Decrypted { sender, epoch: of, .. } => {
                waiting.extend((of >= epoch).then_some(sender));
                waiting.contains(&sender)
            }
            _ => true,
        };
        let missed: Vec<_> = run.lines.extract_if(first..last, is_missed).collect();
        let at = last - missed.len();
        let late = missed.into_iter().filter(|line| matches!(line.event, Event::Decrypted { .. }));
        let events = [Event::Unreadable { until: reseat }, reseated.event.clone()].into_iter();
        let events = events.chain(late.map(|line| line.event));
        run.lines.splice(at..=at, events.map(|event| Line { event, ..reseated.clone() }));
        run.add(from, author, Event::Poisoned { epoch, flaw: Flaw::Path });
        run.add(until, author, Event::Reseated { epoch: reseat });
        Self { run, victim }
    }

    fn gap(&self) -> usize {
        self.run.find(|line| matches!(line.event, Event::Unreadable { .. }))
    }

    /// The victim's first delivery of a message that it had missed.
    fn late(&self) -> usize {
        let Event::Unreadable { until } = self.run.lines[self.gap()].event else { panic!() };
        let late = self.gap() + 2;
        assert!(
            matches!(self.run.lines[late].event, Event::Decrypted { epoch, .. } if epoch < until)
        );
        late
    }

    /// Drops the victim's last delivery before its gap, or its last of all.
    fn lose_beside_the_gap(&mut self, before: bool) {
        let (gap, lines) = (self.gap(), &mut self.run.lines);
        let is_delivery = |line: &Line| {
            (line.device, line.group) == (self.victim, HALL)
                && matches!(line.event, Event::Decrypted { .. })
        };
        let lost = match before {
            true => lines[..gap].iter().rposition(is_delivery),
            false => lines.iter().rposition(is_delivery),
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
fn a_gap_excuses_no_message_inside_it() {
    let mut poisoned = Poisoned::new();
    poisoned.run.lines.remove(poisoned.late());
    poisoned.breaks(EveryMessage);
}

#[test]
fn a_late_message_must_still_come_once() {
    let mut poisoned = Poisoned::new();
    let late = poisoned.late();
    poisoned.run.lines.insert(late, poisoned.run.lines[late].clone());
    poisoned.breaks(SenderOrder);
}

#[test]
fn a_message_from_before_the_gap_may_not_follow_the_reseat() {
    let mut poisoned = Poisoned::new();
    let (late, lines) = (poisoned.late(), &mut poisoned.run.lines);
    let is_delivery = |line: &Line| {
        (line.device, line.group) == (poisoned.victim, HALL)
            && matches!(line.event, Event::Decrypted { .. })
    };
    let early = lines[..late].iter().rposition(is_delivery).unwrap();
    let stale = Line { event: lines[early].event.clone(), ..lines[late].clone() };
    lines.insert(late, stale);
    lines.remove(early);
    poisoned.breaks(Immediately);
}

#[test]
fn a_gap_that_is_not_shown_is_a_skipped_epoch() {
    let mut hidden = Poisoned::new();
    hidden.run.lines.remove(hidden.gap());
    hidden.breaks(SameSequence);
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
