//! Looking a name up without waiting for a slow name server. While one is slow or failing, the last
//! answer stands.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// The addresses of one `host:port`, which it looks up on a thread of its own, one lookup at a time.
#[derive(Debug, Default)]
pub struct Resolver {
    lookup: Option<(Instant, JoinHandle<io::Result<Vec<SocketAddr>>>)>,
    /// The name, and the last addresses that it had.
    known: (String, Vec<SocketAddr>),
}

impl Resolver {
    /// Begins a lookup, or looks at the one that has begun. It gives `None` until that has ended or
    /// has taken `patience`, and fails only if there has never been an answer.
    pub fn resolve(
        &mut self,
        name: &str,
        patience: Duration,
        now: Instant,
    ) -> Option<io::Result<Vec<SocketAddr>>> {
        if self.known.0 != name {
            (self.known, self.lookup) = ((name.to_owned(), Vec::new()), None);
        }
        let answer = if let Some((_, lookup)) = self.lookup.take_if(|(_, it)| it.is_finished()) {
            lookup.join().unwrap_or_else(|_| Err(io::Error::other("its thread panicked")))
        } else if let Some((began, _)) = self.lookup {
            (now >= began + patience).then(|| Err(io::ErrorKind::TimedOut.into()))?
        } else {
            let name = name.to_owned();
            let lookup = move || name.to_socket_addrs().map(Vec::from_iter);
            self.lookup = thread::Builder::new().spawn(lookup).ok().map(|thread| (now, thread));
            return None;
        };
        match answer {
            Ok(addresses) => self.known.1 = addresses,
            Err(error) if self.known.1.is_empty() => {
                return Some(Err(io::Error::other(format!("cannot resolve {name}: {error}"))));
            }
            Err(error) => tracing::debug!(name, %error, "a name's last addresses are used"),
        }
        Some(Ok(self.known.1.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOKUP: Duration = Duration::from_millis(500);

    #[test]
    fn the_last_addresses_are_dialled_while_the_resolver_hangs_and_when_it_fails() {
        let (name, addresses) = ("quay:7401", vec![SocketAddr::from(([10, 0, 0, 1], 7401))]);
        let ((release, hang), now) = (std::sync::mpsc::channel(), Instant::now());
        let lookup = Some((now, thread::spawn(move || hang.recv().unwrap())));
        let known = (name.into(), addresses.clone());
        let mut resolver = Resolver { lookup, known };
        assert!(resolver.resolve(name, LOOKUP, now).is_none());
        assert_eq!(resolver.resolve(name, LOOKUP, now + LOOKUP).unwrap().unwrap(), addresses);

        release.send(Err(io::ErrorKind::NotFound.into())).unwrap();
        while resolver.lookup.is_some() {
            assert_eq!(resolver.resolve(name, LOOKUP, now + LOOKUP).unwrap().unwrap(), addresses);
        }
    }
}
