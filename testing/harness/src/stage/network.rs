//! The wide area between relays: each node dials each other node through a proxy of ours.
//!
//! A cut link forwards nothing and reports nothing. What was sent into it arrives once it heals,
//! if the connection is still open, just as TCP would have sent it again.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::net::TcpListener;

use super::proxy::{Proxy, Route, Weather};

/// Enough for one thread to keep up with small frames every few milliseconds on each.
const ROUTES_PER_THREAD: usize = 160;

/// All the proxies. They stop with the process.
pub(crate) struct Network {
    weather: Arc<Weather>,
    addresses: Vec<Vec<SocketAddr>>,
}

impl Network {
    /// Listens on `host` for every link between `nodes` for which `delay` gives a one-way time.
    /// Other links are direct. Delays start switched off.
    pub(crate) fn start(
        host: IpAddr,
        nodes: &[SocketAddr],
        delay: impl Fn(usize, usize) -> Option<Duration>,
    ) -> io::Result<Self> {
        let weather = Arc::new(Weather::new(nodes.len()));
        let mut addresses = vec![nodes.to_vec(); nodes.len()];
        let mut routes = Vec::new();
        for (from, row) in addresses.iter_mut().enumerate() {
            for (to, address) in row.iter_mut().enumerate().filter(|&(to, _)| to != from) {
                let Some(delay) = delay(from, to) else { continue };
                let listener = TcpListener::bind(SocketAddr::new(host, 0))?;
                let destination = std::mem::replace(address, listener.local_addr()?);
                routes.push(Route { listener, nodes: [from, to], destination, delay });
            }
        }
        let cores = thread::available_parallelism()?.get();
        let threads = routes.len().div_ceil(ROUTES_PER_THREAD).max(cores / 10).min(cores).max(1);
        // A node writes to all its peers at once, so its routes go to different threads.
        let mut shares: Vec<_> = (0..threads).map(|_| Vec::new()).collect();
        routes
            .into_iter()
            .enumerate()
            .for_each(|(index, route)| shares[index % threads].push(route));
        for share in shares {
            let proxy = Proxy::new(share, weather.clone())?;
            let run = || proxy.run().expect("the proxy's own polling works");
            thread::Builder::new().name("proxy".into()).spawn(run)?;
        }
        Ok(Self { weather, addresses })
    }

    /// What `from` dials to reach `to`.
    pub(crate) fn address(&self, from: usize, to: usize) -> SocketAddr {
        self.addresses[from][to]
    }

    pub(crate) fn start_delays(&self) {
        self.weather.start_delays();
    }

    pub(super) fn weather(&self) -> &Weather {
        &self.weather
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Ipv4Addr, TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    const DELAY: Duration = Duration::from_millis(20);

    fn linked() -> (Network, TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let nodes = [listener.local_addr().unwrap(); 2];
        let network = Network::start(nodes[0].ip(), &nodes, |_, _| Some(DELAY)).unwrap();
        network.weather().start_delays();
        let dialler = TcpStream::connect(network.address(0, 1)).unwrap();
        (network, dialler, listener.accept().unwrap().0)
    }

    fn is_silent(stream: &mut TcpStream) -> bool {
        stream.set_read_timeout(Some(DELAY * 8)).unwrap();
        let heard = stream.read(&mut [0]);
        stream.set_read_timeout(None).unwrap();
        heard.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    #[test]
    fn bytes_arrive_whole_and_no_sooner_than_the_delay() {
        let (_network, mut dialler, mut acceptor) = linked();
        let sent: Vec<u8> = (0..40_000_000u32).map(|n| (n % 251) as u8).collect();
        let (start, copy) = (Instant::now(), sent.clone());
        thread::spawn(move || dialler.write_all(&copy).unwrap());
        acceptor.peek(&mut [0]).unwrap();
        assert!(start.elapsed() >= DELAY);
        let mut received = Vec::new();
        acceptor.read_to_end(&mut received).unwrap();
        assert!(received == sent);
    }

    #[test]
    fn a_stretched_link_takes_longer_and_keeps_its_order_as_it_shrinks() {
        let (network, mut dialler, mut acceptor) = linked();
        network.weather().stretch(1, 10.0);
        let (start, mut received) = (Instant::now(), [0; 2]);
        dialler.write_all(b"a").unwrap();
        acceptor.read_exact(&mut [0]).unwrap();
        assert!(start.elapsed() >= 10 * DELAY);
        dialler.write_all(b"b").unwrap();
        thread::sleep(DELAY);
        network.weather().stretch(1, 1.0);
        dialler.write_all(b"c").unwrap();
        acceptor.read_exact(&mut received).unwrap();
        assert_eq!(&received, b"bc");
    }

    #[test]
    fn a_one_way_cut_is_silent_in_that_direction_until_it_heals() {
        let (network, mut dialler, mut acceptor) = linked();
        network.weather().cut(0, 1);
        dialler.write_all(b"a").unwrap();
        acceptor.write_all(b"b").unwrap();
        dialler.read_exact(&mut [0]).unwrap();
        assert!(is_silent(&mut acceptor));
        network.weather().heal(0, 1);
        acceptor.read_exact(&mut [0]).unwrap();
    }

    #[test]
    fn a_node_that_lost_power_is_not_missed_until_it_is_written_to() {
        let (network, mut dialler, acceptor) = linked();
        network.weather().forget_connections(1);
        drop(acceptor);
        assert!(is_silent(&mut dialler));
        dialler.write_all(b"a").unwrap();
        assert!(!matches!(dialler.read(&mut [0]), Ok(1)));
    }
}
