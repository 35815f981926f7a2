//! Runs a real cluster in one process, on loopback with no added delay, and measures the time from
//! proposing an entry to applying it on every node, and the CPU that this takes.
//!
//! `cargo run --release -p hawser-cluster --example throughput -- NODES ENTRIES_PER_S TICK_MS`

use std::error::Error;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use bytes::Buf;
use hawser_cluster::*;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

const ENTRY_BYTES: usize = 300;
const WARM_UP: Duration = Duration::from_secs(5);
const END: Duration = Duration::from_secs(13);

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Result<Vec<u32>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let [count, rate, tick_ms] = arguments?[..] else {
        return Err("usage: throughput NODES ENTRIES_PER_S TICK_MS".into());
    };
    let ports =
        (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    let mut nodes = Vec::new();
    for (id, port) in (0..).zip(&ports) {
        let (name, address) = (format!("relay-{id}"), port.local_addr()?.to_string());
        nodes.push(Node {
            id: NodeId(id),
            name,
            region: "here".into(),
            address,
            client_address: String::new(),
            admin_address: String::new(),
            uid: id.into(),
        });
    }
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate()?)?;
    let timing = Timing { tick: Duration::from_millis(tick_ms.into()), ..Timing::default() };
    let dir = tempfile::tempdir()?;

    let mut opened = Vec::new();
    for (node, port) in nodes.iter().zip(ports) {
        let key = KeyPair::generate()?;
        let certificate =
            CertificateParams::new([node.name.clone()])?.signed_by(&key, &authority)?;
        let (authorities, chain) = (vec![authority.der().clone()], vec![certificate.der().clone()]);
        let tls = Tls { authorities, chain, key: key.serialize_der().try_into()? };
        let site = Site {
            lasting_secret: Vec::new(),
            newest_version: hawser_cluster::FIRST_VERSION,
            data_dir: dir.path().join(&node.name),
            run_dir: None,
            vmclock: None,
            listen: port.local_addr()?,
            dial: [].into(),
            tls,
        };
        let homes = vec!["here".into(); nodes.len()];
        drop(port);
        let config = Config {
            id: node.id,
            nodes: nodes.clone(),
            homes,
            nodes_per_leader: std::num::NonZeroU8::MIN,
            may_found: true,
            timing,
        };
        opened.push(Driver::open(config, site)?);
    }

    let (start, rate_each) = (Instant::now(), f64::from(rate) / f64::from(count));
    let spawn =
        |(driver, cluster)| std::thread::spawn(move || run(driver, cluster, start, rate_each));
    let threads: Vec<_> = opened.into_iter().map(spawn).collect();
    std::thread::sleep(WARM_UP);
    let cpu_before = cpu_seconds()?;
    std::thread::sleep(END - WARM_UP);
    let seconds = (END - WARM_UP).as_secs_f64();
    let cores = (cpu_seconds()? - cpu_before) / seconds / f64::from(count);

    let mut waits = Vec::new();
    for thread in threads {
        waits.extend(thread.join().expect("no node panics")?);
    }
    waits.sort_unstable();
    let ms = |share: f64| {
        waits.get((waits.len() as f64 * share) as usize).map_or(0.0, |us| f64::from(*us) / 1e3)
    };
    let applied = waits.len() as f64 / seconds / f64::from(count);
    println!("{count} nodes, tick {tick_ms} ms: each applied {applied:.0} of {rate} entries/s");
    println!("p50 {:.1} ms, p99 {:.1} ms, {cores:.3} cores a node", ms(0.5), ms(0.99));
    Ok(())
}

/// Proposes to the shard of this node's own number, open-loop. Returns waits in microseconds.
fn run(
    mut driver: Driver,
    mut cluster: Cluster,
    start: Instant,
    rate: f64,
) -> Result<Vec<u32>, DriverError> {
    let gap = || Duration::try_from_secs_f64(-fastrand::f64().ln() / rate).unwrap_or(END).min(END);
    let (mut waits, mut next) = (Vec::new(), gap());
    while start.elapsed() < END + Duration::from_secs(1) {
        driver.turn(&mut cluster, Some(start + next))?;
        let now = start.elapsed();
        while let Some(event) = cluster.poll_event() {
            if let Event::Applied { mut data, .. } = event
                && let scheduled = Duration::from_micros(data.get_u64())
                && (WARM_UP..END).contains(&scheduled)
            {
                waits.push(now.saturating_sub(scheduled).as_micros() as u32);
            }
        }
        while next <= now {
            let mut data = vec![0; ENTRY_BYTES];
            data[..8].copy_from_slice(&(next.as_micros() as u64).to_be_bytes());
            // An entry that is refused shows as one not applied.
            let _ = cluster.propose(ShardId(cluster.id().0), data.into());
            next += gap();
        }
    }
    Ok(waits)
}

/// This process's user and system time, on Linux.
fn cpu_seconds() -> Result<f64, Box<dyn Error>> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks: Result<f64, _> = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum();
    Ok(ticks? / 100.0)
}
