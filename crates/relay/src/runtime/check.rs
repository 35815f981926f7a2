//! Finding out whether a relay could start, without disturbing one that is running.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::time::Duration;

use hawser_archive::FileDisk;
use hawser_cluster::Driver;
use rustix::fs::{Access, access};
use rustls::pki_types::UnixTime;

use super::devices::Site;
use super::error::RelayError;
use super::tls::Certificate;
use crate::admin::Status;
use crate::config::Config;
use crate::federation::split_address;

const DAY_S: u64 = 86_400;
/// How long a running relay is given to say how it stands.
const PATIENCE: Duration = Duration::from_secs(5);
/// The file in `data_dir` that names the addresses on which the last relay to start listened.
const LISTENING: &str = "listening";

pub(super) const NO_SPARE_NODE: &str = "the cluster has no node to spare, so it stops while \
    this one is down. After a reboot, or if `cluster.run_dir` is lost, it stays stopped until the \
    others are back, or are declared dead";

/// Returns the error with which [`Relay::start`](super::Relay::start) would fail on this
/// configuration, or else warnings of what is allowed but is probably a mistake.
///
/// It writes nothing. If the relay is running and will not give its status, its ports are taken to
/// be those that it noted as it started.
pub fn check(config: &Config) -> Result<Vec<String>, RelayError> {
    let (file, member, mut warnings) = (&config.file, config.member(), Vec::new());
    let certificate = Certificate::load(config)?;
    config.directory_key()?;
    Site::load(&file.web)?;
    let archive = file.data_dir.join("archive");
    check_writable(&file.data_dir)
        .and_then(|()| check_writable(&archive))
        .and_then(|()| FileDisk::check(&archive))
        .map_err(|error| RelayError::Data(file.data_dir.clone(), error))?;
    Driver::check(&config.cluster(), &config.log_dir())?;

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
        TcpListener::bind((listen.ip(), 0)).map_err(failure)?;
        // Other errors are not counted, as the relay may have the right to a low port, and we not.
        if let Err(error) = TcpListener::bind(listen)
            && error.kind() == io::ErrorKind::AddrInUse
            && !ours.iter().any(|held| overlap(*held, listen))
        {
            return Err(failure(error));
        }
        if split_address(listed).is_some_and(|(_, port)| port != listen.port()) {
            warnings.push(format!("`listen.{key}` is {listen}, but others will dial {listed}"));
        }
    }

    let days = certificate.expires_s().saturating_sub(UnixTime::now().as_secs()) / DAY_S;
    if days < 30 {
        warnings.push(format!("the certificate expires in {days} days"));
    }
    if file.cluster.may_found && config.log_dir().exists() {
        warnings.push("`cluster.may_found` is on, though this node has run before".into());
    }
    if running.is_some_and(|it| it.restart_would_stop_cluster) {
        warnings.push(NO_SPARE_NODE.into());
    }
    Ok(warnings)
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
fn running_status(admin: SocketAddr) -> Option<Status> {
    let (mut socket, mut answer) =
        (TcpStream::connect_timeout(&admin, PATIENCE).ok()?, String::new());
    socket.set_read_timeout(Some(PATIENCE)).ok()?;
    socket.write_all(b"GET /status HTTP/1.1\r\n\r\n").ok()?;
    socket.read_to_string(&mut answer).ok()?;
    serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
}

/// Checks that this user could write in a directory, or could make it.
fn check_writable(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let nearest = dir.ancestors().find(|path| path.exists()).unwrap_or(&dir);
    if !nearest.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    Ok(access(nearest, Access::WRITE_OK | Access::EXEC_OK)?)
}

fn overlap(one: SocketAddr, other: SocketAddr) -> bool {
    let shared = one.ip() == other.ip() || one.ip().is_unspecified() || other.ip().is_unspecified();
    shared && one.port() == other.port()
}
