//! A relay's traffic with no relay: the limit that a set of machines puts on any design.
//!
//! Each `relay` sends a log to its neighbours, and deliveries to the `phones`, with no encryption,
//! consensus or congestion control. Phones echo some deliveries, as often as real ones post.
//! The relay prints the round trips of both, as one line for each step.

mod deliveries;
mod log;
mod phones;
mod plan;

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, SystemTime};

use clap::Parser;

use crate::plan::{Plan, Step};

#[derive(Parser)]
enum Role {
    /// Reads deliveries, and echoes those that ask for it.
    Phones { listen: SocketAddr },
    /// Sends a log and deliveries.
    Relay {
        /// Where neighbours' logs arrive.
        listen: SocketAddr,
        /// The other relays of the region.
        #[arg(long, required = true, value_delimiter = ',', value_parser = resolve)]
        neighbours: Vec<SocketAddr>,
        /// Machines that run `phones`.
        #[arg(long, required = true, value_delimiter = ',', value_parser = resolve)]
        phones: Vec<SocketAddr>,
        #[arg(long, default_value_t = 15_000)]
        connections: usize,
        /// When the first step begins, in Unix seconds.
        #[arg(long)]
        start: u64,
        /// TRANSPORT:WRITES_A_SECOND:BYTES:LOG_MB_A_SECOND:PULSE_MS, such as tcp:75000:300:50:10.
        #[arg(long, required = true, value_delimiter = ',')]
        steps: Vec<Step>,
    },
}

fn resolve(address: &str) -> io::Result<SocketAddr> {
    address.to_socket_addrs()?.next().ok_or_else(|| io::ErrorKind::NotFound.into())
}

fn main() -> anyhow::Result<()> {
    match Role::parse() {
        Role::Phones { listen } => Ok(phones::serve(listen)?),
        Role::Relay { listen, neighbours, phones, connections, start, steps } => {
            let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
            let plan = &*Box::leak(Box::new(Plan::new(start, steps)?));
            log::receive(listen)?;
            deliveries::send(plan, &phones, connections)?;
            log::send(plan, &neighbours)?;
            plan.report();
            Ok(())
        }
    }
}
