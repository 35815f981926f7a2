//! The phones' side, and the reading of many sockets that both sides do.
//!
//! A delivery is zeros. One that asks for an echo begins with a stamp, which is a time in decimal.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, UdpSocket};
use std::thread;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

const POST_BYTES: usize = 300;

pub(crate) fn stamps(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split(|byte| *byte == 0).filter(|stamp| !stamp.is_empty())
}

pub(crate) fn stamped(stamp: &[u8], len: usize) -> Vec<u8> {
    let mut bytes = stamp.to_vec();
    bytes.resize(len.max(stamp.len() + 1), 0);
    bytes
}

pub(crate) fn bind_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(8 << 20)?;
    Ok(socket)
}

pub(crate) fn serve(listen: SocketAddr) -> io::Result<()> {
    let socket = bind_udp(listen)?;
    thread::spawn(move || -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let (len, from) = socket.recv_from(&mut buffer)?;
            for stamp in stamps(&buffer[..len]) {
                socket.send_to(&stamped(stamp, POST_BYTES), from)?;
            }
        }
    });
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut listener = TcpListener::bind(listen)?;
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    poll.registry().register(&mut listener, Token(usize::MAX), Interest::READABLE)?;
    let (mut streams, mut buffer) = (Vec::<TcpStream>::new(), vec![0; 1 << 20]);
    loop {
        poll.poll(&mut events, None)?;
        for event in &events {
            let Some(stream) = streams.get_mut(event.token().0) else {
                while let Ok((mut stream, _)) = listener.accept() {
                    let token = Token(streams.len());
                    poll.registry().register(&mut stream, token, Interest::READABLE)?;
                    stream.set_nodelay(true)?;
                    streams.push(stream);
                }
                continue;
            };
            // A relay that has finished resets its connections.
            let len = stream.read(&mut buffer).unwrap_or(0);
            for stamp in stamps(&buffer[..len]) {
                stream.write_all(&stamped(stamp, POST_BYTES)).ok();
            }
        }
    }
}
