//! Finding out whether a relay could start, without disturbing one that is running.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use hawser_archive::FileDisk;
use hawser_cluster::Driver;
use rustix::fs::{Access, access};
use rustix::io::Errno;
use rustls::pki_types::UnixTime;

use super::VMCLOCK;
use super::devices::Site;
use super::error::RelayError;
use super::space::{check_room_to_upgrade, is_too_full_to_start};
use super::tls::Certificate;
use crate::admin::Status;
use crate::config::Config;
use crate::federation::split_address;
use crate::formats;

const DAY_S: u64 = 86_400;
/// How long a running relay is given to say how it stands.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The file in `data_dir` that names the addresses on which the last relay to start listened.
const LISTENING: &str = "listening";
/// How far below the log's directory its files lie.
const LOG_DEPTH: u32 = 3;
const HYPERVISOR_VENDORS: [&str; 7] =
    ["Amazon EC2", "Google", "KVM", "Microsoft", "QEMU", "VMware", "Xen"];

pub(super) const NO_SPARE_NODE: &str = "the cluster has no node to spare, so it stops while \
    this one is down. After a reboot, or if `cluster.run_dir` is lost, it stays stopped until the \
    others are back, or are declared dead";

const NO_VMCLOCK: &str = "this is a virtual machine without /dev/vmclock0, so the relay cannot be sure \
    to notice if it is resumed from a snapshot. Boot from a snapshot's disk, and never resume its memory";

/// Returns the error with which [`Relay::start`](super::Relay::start) would fail on this
/// configuration, or else warnings of what is allowed but is probably a mistake.
///
/// It writes nothing. If the relay is running and will not give its status, its ports are taken to
/// be those that it noted as it started.
pub fn check(config: &Config) -> Result<Vec<String>, RelayError> {
    let (file, member, mut warnings) = (&config.file, config.member(), Vec::new());
    let certificate = Certificate::load(config.identity())?;
    config.directory_key()?;
    config.push_key()?;
    if Site::load(&file.web)?.get("/", false).is_none() && file.web.root.is_some() {
        warnings.push("`web.root` has no index.html, so browsers will find no app".into());
    }
    let archive = file.data_dir.join("archive");
    check_folders(config)?;
    formats::check(&file.data_dir)
        .and_then(|()| FileDisk::check(&archive))
        .and_then(|()| check_room_to_upgrade(config))
        .map_err(|error| RelayError::Data(file.data_dir.clone(), error))?;
    // A start opens none of the archive's fragments, which are too many to look at.
    check_contents(&archive, 1)?;
    check_contents(&config.log_dir(), LOG_DEPTH)?;
    Driver::check(
        &config.cluster(),
        &config.log_dir(),
        hawser_protocol::Versions::default().newest,
    )?;
    if is_too_full_to_start(&file.data_dir) {
        warnings
            .push("the disk that holds `data_dir` is full, so a start may wait for room".into());
    }

    let running = running_status(file.listen.admin).filter(|it| it.uid == member.uid);
    let ours = match &running {
        Some(status) => status.listening.clone(),
        None if Driver::is_running(&config.log_dir()) => noted_ports(&file.data_dir),
        None => Vec::new(),
    };
    let ports = [
        ("devices", file.listen.devices, &member.address),
        ("peers", file.listen.peers, &member.peer_address),
        ("admin", file.listen.admin, &member.admin_address),
    ];
    for (nth, &(key, listen, listed)) in ports.iter().enumerate() {
        let failure = |error| RelayError::Listen(key, listen, error);
        if ports[..nth].iter().any(|(_, earlier, _)| overlap(*earlier, listen)) {
            return Err(failure(io::ErrorKind::AddrInUse.into()));
        }
        // Any free port will show whether the address is one of this machine's.
        hawser_net::listen((listen.ip(), 0).into()).map_err(failure)?;
        // Other errors are not counted, as the relay may have the right to a low port, and we not.
        if let Err(error) = hawser_net::listen(listen)
            && error.kind() == io::ErrorKind::AddrInUse
            && !is_held_only_by(&ours, listen)
        {
            return Err(failure(error));
        }
        if split_address(listed).is_some_and(|(_, port)| port != listen.port()) {
            warnings.push(format!("`listen.{key}` is {listen}, but others will dial {listed}"));
        }
    }
    // Release 0.1.0, which recorded no formats, holds no UDP port.
    let holds_udp = formats::is_recorded(&file.data_dir)
        && ours.first().is_some_and(|held| overlap(*held, file.listen.devices));
    if !holds_udp
        && let Err(error) = hawser_net::quic::try_port(file.listen.devices)
        && error.kind() == io::ErrorKind::AddrInUse
    {
        return Err(RelayError::ListenForQuic(file.listen.devices, error));
    }

    let days = certificate.expires_s().saturating_sub(UnixTime::now().as_secs()) / DAY_S;
    if days < 30 {
        warnings.push(format!("the certificate expires in {days} days"));
    }
    let listed = running.as_ref().and_then(|it| it.node(&file.name)).map(|it| &it.entry);
    warnings.extend(
        certificate.web_status(&listed.unwrap_or(member).address).and_then(|it| it.warning),
    );
    warnings.extend(config.permit.warning());
    if file.cluster.may_found && config.log_dir().exists() {
        warnings.push("`cluster.may_found` is on, though this node has run before".into());
    }
    if running.is_some_and(|it| it.restart_would_stop_cluster) {
        warnings.push(NO_SPARE_NODE.into());
    }
    let cpuinfo = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let vendor = std::fs::read_to_string("/sys/class/dmi/id/sys_vendor").unwrap_or_default();
    // A cluster that trusts its disks takes any snapshot for the latest already.
    if config.cluster().timing.suspects_disks()
        && is_virtual(&cpuinfo, &vendor)
        && !Path::new(VMCLOCK).exists()
    {
        warnings.push(NO_VMCLOCK.into());
    }
    Ok(warnings)
}

/// An x86 processor has a flag that says so. On others, only the firmware's vendor may.
fn is_virtual(cpuinfo: &str, vendor: &str) -> bool {
    match cpuinfo.lines().find(|it| it.starts_with("flags")) {
        Some(flags) => flags.split_whitespace().any(|it| it == "hypervisor"),
        None => HYPERVISOR_VENDORS.iter().any(|it| vendor.starts_with(it)),
    }
}

/// Notes this relay's ports, once it holds the log's lock. It starts even if there is no room for that.
pub(super) fn note_ports(config: &Config) {
    let (listen, path) = (&config.file.listen, config.file.data_dir.join(LISTENING));
    let ports = format!("{}\n{}\n{}\n", listen.devices, listen.peers, listen.admin);
    if let Err(error) = std::fs::write(path, ports) {
        tracing::debug!(%error, "the ports were not noted");
    }
}

fn noted_ports(data_dir: &Path) -> Vec<SocketAddr> {
    let noted = std::fs::read_to_string(data_dir.join(LISTENING)).unwrap_or_default();
    noted.lines().filter_map(|line| line.parse().ok()).collect()
}

/// The status of the relay that is listening there, if there is one and it will say.
fn running_status(mut admin: SocketAddr) -> Option<Status> {
    if admin.ip().is_unspecified() {
        // Either wildcard takes IPv4, and the machine may have no IPv6.
        admin.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let (mut socket, mut answer) =
        (TcpStream::connect_timeout(&admin, TIMEOUT).ok()?, String::new());
    socket.set_read_timeout(Some(TIMEOUT)).ok()?;
    socket.write_all(b"GET /status HTTP/1.1\r\n\r\n").ok()?;
    socket.read_to_string(&mut answer).ok()?;
    serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
}

/// Checks that this user could write in `data_dir`, its archive and its log, or could make them.
pub(super) fn check_folders(config: &Config) -> Result<(), RelayError> {
    let data_dir = &config.file.data_dir;
    [data_dir.clone(), data_dir.join("archive"), config.log_dir()]
        .into_iter()
        .try_for_each(|dir| check_writable(&dir).map_err(|error| RelayError::Data(dir, error)))
}

/// Checks that this user could write in a directory, or could make it.
fn check_writable(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let nearest = dir.ancestors().find(|path| path.symlink_metadata().is_ok()).unwrap_or(&dir);
    if let Ok(target) = nearest.read_link()
        && !nearest.try_exists()?
    {
        let (link, target) = (nearest.display(), target.display());
        return Err(io::Error::other(format!(
            "{link} is a link to {target}, which does not exist"
        )));
    }
    if !nearest.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    Ok(access(nearest, Access::WRITE_OK | Access::EXEC_OK)?)
}

/// Checks that this user could read and write whatever is at a path, and so many levels below it.
fn check_contents(path: &Path, depth: u32) -> Result<(), RelayError> {
    let is_dir = path.is_dir();
    let search = if is_dir { Access::EXEC_OK } else { Access::empty() };
    match access(path, Access::READ_OK | Access::WRITE_OK | search) {
        // A running relay deletes files, and a new one has none.
        Ok(()) | Err(Errno::NOENT) => {}
        Err(error) => return Err(RelayError::Data(path.into(), error.into())),
    }
    let Some(depth) = depth.checked_sub(1) else { return Ok(()) };
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    // These are the file system's own folder, and a log that has been set aside.
    let mut used =
        entries.filter(|it| it.file_name() != "lost+found" && it.file_name() != "damaged");
    used.try_for_each(|entry| check_contents(&entry.path(), depth))
}

/// Whether an address that is in use will be free once the running relay's ports are.
fn is_held_only_by(ours: &[SocketAddr], listen: SocketAddr) -> bool {
    let is_in_the_way = |other: &SocketAddr| {
        // An IPv6 socket that shares its port with one of ours takes no IPv4 addresses.
        !ours.contains(other) && overlap(*other, listen) && (listen.is_ipv6() || other.is_ipv4())
    };
    ours.iter().any(|held| covers(*held, listen))
        || ours.iter().any(|held| covers(listen, *held)) && !listeners().iter().any(is_in_the_way)
}

/// The addresses on which any program listens, as Linux lists them (proc_net(5)).
fn listeners() -> Vec<SocketAddr> {
    let parse = |line: &str| {
        let [_, local, _, "0A", ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        let (ip, port) = local.split_once(':')?;
        // Each four bytes of the address are printed as a number in the machine's byte order.
        let words = hex::decode(ip).ok()?;
        let words = words.as_chunks::<4>().0.iter().map(|word| u32::from_be_bytes(*word));
        let bytes = Vec::from_iter(words.flat_map(u32::to_ne_bytes));
        let ip = match <[u8; 4]>::try_from(&bytes[..]) {
            Ok(four) => IpAddr::from(four),
            Err(_) => IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?),
        };
        Some(SocketAddr::new(ip.to_canonical(), u16::from_str_radix(port, 16).ok()?))
    };
    let tables = ["/proc/net/tcp", "/proc/net/tcp6"].map(std::fs::read_to_string);
    tables.iter().flatten().flat_map(|table| table.lines().filter_map(parse)).collect()
}

fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    covers(one, other) || covers(other, one)
}

/// Whether a socket at the first address takes the second too. `[::]` takes both families.
fn covers(wide: SocketAddr, narrow: SocketAddr) -> bool {
    let (ip, other) = (wide.ip().to_canonical(), narrow.ip().to_canonical());
    let takes = ip == other || ip.is_unspecified() && (ip.is_ipv6() || other.is_ipv4());
    takes && wide.port() == narrow.port()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_virtual_machine_is_known_by_its_processor_or_else_by_its_firmware() {
        assert!(is_virtual("processor\t: 0\nflags\t\t: fpu hypervisor sse\n", ""));
        assert!(!is_virtual("flags\t\t: fpu sse\n", "Amazon EC2\n"), "a rented machine of metal");
        assert!(is_virtual("Features\t: fp asimd\n", "QEMU\n"));
        assert!(!is_virtual("Features\t: fp asimd\n", "Ampere\n"));
    }
}
