//! The driver of a siege's attacker. Its connections are real, and have no added distance.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_adversary::{Attacker, Output};
use hawser_protocol::wire::Relay;
use mio::{Events, Poll, Token};

use super::link::Link;
use super::socket::Thirst;
use super::surroundings::Surroundings;
use crate::assault::RATE;

/// Returns when traffic ends.
pub(crate) fn drive_attacker(
    mut attacker: Attacker,
    relays: &[Relay],
    around: &Surroundings,
) -> std::io::Result<()> {
    let siege = around.siege.as_ref().expect("an attacker comes with a siege");
    let mut links = Vec::from_iter(attacker.device_ids().iter().map(|_| None::<Link>));
    let (mut poll, mut events, mut attacking) = (Poll::new()?, Events::with_capacity(64), false);
    while around.measured.get().is_none_or(|span| Instant::now() < span.end) {
        let now_ms = around.clock.now_ms();
        if !attacking && around.measured.get().is_some_and(|span| span.start <= Instant::now()) {
            attacking = true;
            attacker.attack(siege.assault.tactics(), RATE, now_ms);
        }
        attacker.handle_timeout(now_ms);
        for (device, slot) in links.iter_mut().enumerate() {
            let arrived = |frame| attacker.handle_frame(device, frame, now_ms);
            if slot.as_mut().is_some_and(|link| link.pump(Thirst::Gulp, arrived).is_err()) {
                *slot = None;
                attacker.handle_closed(device);
            }
        }
        while let Some(output) = attacker.poll_output() {
            match output {
                Output::Dial(device) => {
                    let relay = &relays[device % relays.len()];
                    let link = Link::dial(&around.directory, relay, poll.registry(), Token(device));
                    links[device] = Some(link?);
                }
                Output::Send(device, frame) => {
                    if attacking {
                        siege.count_request(frame.len());
                    }
                    links[device].iter_mut().for_each(|link| link.send(frame.clone()));
                }
            }
        }
        siege.ready.fetch_or(attacker.is_ready(), Relaxed);
        let wait_ms = attacker.poll_timeout().saturating_sub(around.clock.now_ms());
        poll.poll(&mut events, Some(Duration::from_millis(wait_ms.min(20))))?;
    }
    Ok(())
}
