//! A relay's writes to its phones, and their echoes.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::thread;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::phones::{bind_udp, stamped, stamps};
use crate::plan::Plan;

const GATEWAYS: usize = 4;
/// A relay's share of the peak's sends.
const POSTS: f64 = 3750.0;

pub(crate) fn send(
    plan: &'static Plan,
    phones: &[SocketAddr],
    connections: usize,
) -> io::Result<()> {
    thread::scope(|scope| {
        let start = |_| scope.spawn(|| gateway(plan, phones.to_vec(), connections / GATEWAYS));
        [(); GATEWAYS].map(start).into_iter().try_for_each(|it| it.join().expect("no panic"))
    })
}

fn gateway(plan: &'static Plan, phones: Vec<SocketAddr>, connections: usize) -> io::Result<()> {
    let mut poll = Poll::new()?;
    let connect = |index: usize| {
        let stream = std::net::TcpStream::connect(phones[index % phones.len()])?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let mut stream = TcpStream::from_std(stream);
        poll.registry().register(&mut stream, Token(index), Interest::READABLE)?;
        Ok(stream)
    };
    let streams = &*(0..connections.max(1)).map(connect).collect::<io::Result<Vec<_>>>()?.leak();
    let socket = &*Box::leak(Box::new(bind_udp((Ipv4Addr::UNSPECIFIED, 0).into())?));
    thread::spawn(move || {
        let (mut events, mut buffer) = (Events::with_capacity(1024), vec![0; 1 << 16]);
        while poll.poll(&mut events, None).is_ok() {
            for mut stream in events.iter().map(|event| &streams[event.token().0]) {
                let len = stream.read(&mut buffer).unwrap_or(0);
                count_echoes(plan, &buffer[..len]);
            }
        }
    });
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(len) = socket.recv(&mut buffer) {
            count_echoes(plan, &buffer[..len]);
        }
    });
    let mut turn = 0;
    thread::spawn(move || {
        plan.each_pulse(|step, due| {
            let writes = (step.writes * step.pulse.as_secs_f64() / GATEWAYS as f64).round() as u64;
            // An odd stride reaches every phone.
            let stride = (step.writes / POSTS) as usize | 1;
            let asking = stamped(due.as_micros().to_string().as_bytes(), step.bytes);
            let (plain, mut asked) = (vec![0; step.bytes], 0);
            for _ in 0..writes {
                turn += 1;
                let bytes = if turn % stride == 0 { &asking } else { &plain };
                asked += u64::from(turn % stride == 0);
                // What the kernel has no room for shows as lost.
                let _ = match step.is_udp {
                    true => socket.send_to(bytes, phones[turn % phones.len()]),
                    false => (&streams[turn % streams.len()]).write(bytes),
                };
            }
            let mut tally = plan.tally(due);
            tally.writes += writes;
            tally.stamps += asked;
            Ok(())
        })
    });
    Ok(())
}

fn count_echoes(plan: &Plan, bytes: &[u8]) {
    let times = stamps(bytes).filter_map(|stamp| str::from_utf8(stamp).ok()?.parse().ok());
    for due in times.map(Duration::from_micros) {
        plan.tally(due).echoes.push(plan.since(due));
    }
}
