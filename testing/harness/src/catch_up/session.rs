//! Running [`Device`]s over real connections.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use hawser_protocol::wire::{Federation, Relay};
use mio::{Events, Poll, Token};

use super::device::Device;
use crate::phone::{Directory, Link, Thirst};

const DEVICES_PER_THREAD: usize = 48;
/// How often every device is served, whether or not its socket has news.
const SWEEP: Duration = Duration::from_millis(5);

/// What devices are to do.
pub(super) trait Script: Sync {
    /// How many records the device with this index should have posted by now.
    fn due(&self, _device: usize) -> u64 {
        0
    }

    /// Some device has been given so many more records.
    fn note_records(&self, _count: u64) {}

    fn is_over(&self) -> bool;
}

/// Connects the devices to these relays in turn, and plays the script to its end.
pub(super) fn play(
    federation: &Federation,
    relays: &[Relay],
    devices: &mut [Device],
    script: &impl Script,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let shares = devices.chunks_mut(DEVICES_PER_THREAD).zip((0..).step_by(DEVICES_PER_THREAD));
        let threads = Vec::from_iter(shares.map(|(devices, first)| {
            scope.spawn(move || play_share(federation, relays, devices, first, script))
        }));
        threads.into_iter().try_for_each(|it| it.join().expect("a panic ends the process"))
    })
}

fn play_share(
    federation: &Federation,
    relays: &[Relay],
    devices: &mut [Device],
    first: usize,
    script: &impl Script,
) -> anyhow::Result<()> {
    let (directory, mut poll) = (Directory::new(federation)?, Poll::new()?);
    let dial = |n| Link::dial(&directory, &relays[n % relays.len()], poll.registry(), Token(n));
    let mut links = (0..devices.len()).map(dial).collect::<Result<Vec<_>, _>>()?;
    let (mut events, mut swept) = (Events::with_capacity(DEVICES_PER_THREAD), Instant::now());
    while !script.is_over() {
        _ = poll.poll(&mut events, Some(SWEEP));
        let mut ready = Vec::from_iter(events.iter().map(|event| event.token().0));
        if swept.elapsed() >= SWEEP {
            (ready, swept) = ((0..devices.len()).collect(), Instant::now());
        }
        for n in ready {
            let (device, mut frames) = (&mut devices[n], Vec::new());
            let is_open = links[n].pump(Thirst::Gulp, |frame| frames.push(frame)).is_ok();
            ensure!(is_open, "a relay closed a connection");
            let (now, before) = (Instant::now(), device.cursor);
            frames.into_iter().try_for_each(|frame| device.handle_frame(frame, now))?;
            script.note_records(device.cursor - before);
            if let Some(frame) = device.poll_frame(script.due(first + n), now) {
                links[n].send(frame);
            }
        }
    }
    devices.iter_mut().for_each(Device::handle_disconnection);
    Ok(())
}
