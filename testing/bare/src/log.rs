//! The log: each relay sends an equal part of it to each neighbour, which acknowledges every append.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use crate::plan::Plan;

pub(crate) fn receive(listen: SocketAddr) -> io::Result<()> {
    let listener = TcpListener::bind(listen)?;
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            thread::spawn(|| acknowledge(stream));
        }
    });
    Ok(())
}

fn acknowledge(mut stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut body = Vec::new();
    loop {
        let (due_us, len) = (read_u64(&mut stream)?, read_u64(&mut stream)?);
        body.resize(len as usize, 0);
        stream.read_exact(&mut body)?;
        stream.write_all(&due_us.to_le_bytes())?;
    }
}

pub(crate) fn send(plan: &'static Plan, neighbours: &[SocketAddr]) -> io::Result<()> {
    let parts = neighbours.len() as f64;
    for neighbour in neighbours {
        let mut stream = TcpStream::connect(neighbour)?;
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_congestion(b"cubic")?;
        let mut answers = stream.try_clone()?;
        thread::spawn(move || {
            while let Ok(due) = read_u64(&mut answers).map(Duration::from_micros) {
                plan.tally(due).appends.push(plan.since(due));
            }
        });
        let mut append = Vec::new();
        thread::spawn(move || {
            plan.each_pulse(|step, due| {
                let len = (step.log_bytes * step.pulse.as_secs_f64() / parts) as u64;
                append.resize(16 + len as usize, 0);
                append[..8].copy_from_slice(&(due.as_micros() as u64).to_le_bytes());
                append[8..16].copy_from_slice(&len.to_le_bytes());
                stream.write_all(&append)
            })
        });
    }
    Ok(())
}

fn read_u64(stream: &mut TcpStream) -> io::Result<u64> {
    let mut bytes = [0; 8];
    stream.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}
