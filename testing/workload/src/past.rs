//! The history of named groups and of the night's, which set-up puts through the relay.

use std::collections::HashMap;
use std::time::Duration;

use crate::action::ChangeKind;
use crate::ids::{DeviceId, GroupId, RequestId};
use crate::night::WRITERS;
use crate::population::{KeptBack, Subjects, Wish, World};
use crate::random::Weights;
use crate::time::Time;
use crate::workload::{EventKind, Workload};

/// One step of a group's past. Finish each before starting the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastStep {
    /// How long before warm-up it happens, by the relay's clocks.
    pub age: Duration,
    /// What happens.
    pub kind: PastKind,
}

/// What happens in a step of the past. Any member that is not kept back may be called on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PastKind {
    /// A member sends a message, stamped [`Time::PAST`].
    Send {
        /// Who.
        sender: DeviceId,
        /// Counts its sends to this group from 1.
        n: u32,
    },
    /// A member asks for a change, which makes one epoch.
    Ask(RequestId),
    /// These devices have read everything so far, and read no more until the plan connects them.
    KeepBack(Vec<DeviceId>),
}

pub(crate) struct Past {
    pub(crate) steps: HashMap<GroupId, Vec<PastStep>>,
    /// By event entry, the devices that its repetitions bring back, one after another.
    pub(crate) kept_back: Vec<Vec<DeviceId>>,
}

/// Picks the devices to keep back, and draws every named group's past.
pub(crate) fn play(workload: &Workload, world: &mut World) -> Past {
    let kept_back = keep_back(workload, world);
    let present: Vec<bool> = world.devices.iter().map(|d| d.kept_back.is_none()).collect();
    let ids = (workload.population.groups..).map(GroupId);
    let mut steps = HashMap::new();
    for (named, group) in workload.groups.iter().zip(ids) {
        let outline = Outline {
            epochs: named.past_epochs,
            messages: named.past_messages,
            days: named.past_days,
            rates: workload.churn.rates,
        };
        let kept = |device: &DeviceId| world.devices[device.index()].kept_back;
        let mut behind = HashMap::<u64, Vec<DeviceId>>::new();
        for device in &world.groups[group.index()].founders {
            if let Some(kept) = kept(device).filter(|it| it.group == group) {
                behind.entry((outline.epochs - kept.epochs).into()).or_default().push(*device);
            }
        }
        steps.insert(group, history(world, outline, group, behind, &present));
    }
    for (night, group) in
        workload.night.iter().flat_map(|it| (0..it.groups()).map(move |g| (it, g)))
    {
        let (crew, messages) = night.of_group(group);
        let (epochs, days) = (messages / night.epoch_messages, night.hours / 24.0);
        let sleepers = night.crew(workload, crew).skip(WRITERS as usize).map(DeviceId);
        // Only rotations, as whoever joined might be offline in set-up.
        let outline = Outline { epochs, messages, days, rates: [0.0; 4] };
        let (group, behind) = (GroupId(group), [(0, sleepers.collect())].into());
        steps.insert(group, history(world, outline, group, behind, &present));
    }
    Past { steps, kept_back }
}

/// What one group's past is to hold.
#[derive(Clone, Copy)]
struct Outline {
    epochs: u32,
    messages: u32,
    days: f64,
    /// The proportions of its changes, as in `[churn]`.
    rates: [f64; 4],
}

fn keep_back(workload: &Workload, world: &mut World) -> Vec<Vec<DeviceId>> {
    let named = workload.population.groups as usize..world.groups.len();
    let with_past =
        named.zip(&workload.groups).filter(|(_, g)| g.past_epochs + g.past_messages > 0);
    // Two members of every group with a past stay, so that there is someone to play it.
    let mut spare: Vec<(Vec<DeviceId>, usize)> = with_past
        .map(|(group, named)| {
            let mut members = world.members[group].clone();
            members.sort();
            (members, named.size as usize - 2)
        })
        .collect();
    let mut picks = vec![Vec::new(); workload.events.len()];
    for (event, picks) in workload.events.iter().zip(&mut picks) {
        let (EventKind::Return, Some(named), 1..) = (event.kind, event.group, event.epochs) else {
            continue;
        };
        let group = workload.group_id(named);
        let mut members = world.members[group.index()].clone();
        world.random.shuffle(&mut members);
        for member in members {
            let device = &mut world.devices[member.index()];
            let sits = |members: &[DeviceId]| members.binary_search(&member).is_ok();
            if (picks.len() as u64) < u64::from(event.count) * u64::from(event.times)
                && device.kept_back.is_none()
                && workload.place_in_crew(member).is_none()
                && event.region.is_none_or(|region| region == device.region)
                && spare.iter().all(|(members, spare)| *spare > 0 || !sits(members))
            {
                spare.iter_mut().for_each(|(members, spare)| *spare -= usize::from(sits(members)));
                device.online = false;
                device.kept_back = Some(KeptBack { group, epochs: event.epochs });
                picks.push(member);
            }
        }
    }
    picks
}

/// `behind` has the devices that are kept back at each epoch.
fn history(
    world: &mut World,
    Outline { epochs, messages, days, rates }: Outline,
    group: GroupId,
    mut behind: HashMap<u64, Vec<DeviceId>>,
    present: &[bool],
) -> Vec<PastStep> {
    let kinds = Weights::new(if rates == [0.0; 4] { [0.0, 0.0, 0.0, 1.0] } else { rates });
    let is_present = |device: DeviceId| present[device.index()];
    let (epochs, messages) = (u64::from(epochs), u64::from(messages));

    let mut sent = HashMap::<DeviceId, u32>::new();
    let mut steps = Vec::new();
    for epoch in 0..=epochs {
        steps.extend(behind.remove(&epoch).map(PastKind::KeepBack));
        let players: Vec<DeviceId> =
            world.members[group.index()].iter().copied().filter(|&d| is_present(d)).collect();
        let senders = Weights::new(players.iter().map(|device| world.loudness[device.index()]));
        for _ in messages * epoch / (epochs + 1)..messages * (epoch + 1) / (epochs + 1) {
            let sender = players[senders.draw(&mut world.random)];
            let n = *sent.entry(sender).and_modify(|n| *n += 1).or_insert(1);
            steps.push(PastKind::Send { sender, n });
        }
        if epoch < epochs {
            let drawn = ChangeKind::ALL[kinds.draw(&mut world.random)];
            let shrinks = matches!(drawn, ChangeKind::Leave | ChangeKind::Remove);
            let mut ask = |kind| {
                let wish = Wish { at: Time::PAST, group, kind, batch: 1 };
                world.change(wish, &mut Subjects::new(), is_present, is_present)
            };
            // The epoch must happen, so a change that has no candidate becomes a rotation.
            let (request, _) = (!shrinks || players.len() > 2)
                .then(|| ask(drawn))
                .flatten()
                .or_else(|| ask(ChangeKind::Rotate))
                .expect("two members are always present");
            steps.push(PastKind::Ask(request));
        }
    }

    let total = (epochs + messages) as f64;
    let mut left = total;
    let dated = steps.into_iter().map(|kind| {
        let age = Duration::from_secs_f64(days * 86_400.0 * left / total);
        left -= f64::from(!matches!(kind, PastKind::KeepBack(_)));
        PastStep { age, kind }
    });
    dated.collect()
}
