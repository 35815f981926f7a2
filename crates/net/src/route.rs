//! The way to a host: direct, or through the proxy that the environment names.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::GaiResolver;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::net::TcpStream;
use tower_service::Service;

use crate::failure::flatten;
use crate::racing::{block_on, connector};

/// The first of each list that is not empty counts.
const PROXY: [&str; 4] = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"];
const NO_PROXY: [&str; 2] = ["no_proxy", "NO_PROXY"];
/// A tunnel takes a connection to the proxy, the proxy's lookup, and a connection from there.
const TUNNEL_STEPS: u32 = 3;

/// How this process reaches one `host:port`.
///
/// A proxy that fails is never bypassed, as its user may rely on it to hide their address.
#[derive(Debug)]
pub struct Route {
    target: Uri,
    proxy: Option<Intercept>,
}

impl Route {
    /// Follows `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`. Loopback is never proxied.
    pub fn to(address: &str) -> io::Result<Self> {
        let target: Uri = format!("https://{address}").parse().map_err(flatten)?;
        let is_remote = !target.host().is_some_and(is_loopback);
        let Some((name, url)) = variable(&PROXY).filter(|_| is_remote) else {
            return Ok(Self { target, proxy: None });
        };
        let (_, exempt) = variable(&NO_PROXY).unwrap_or_default();
        // The value is not shown, as it may hold a password.
        let invalid = |_| io::Error::other(format!("{name} is not like http://HOST:PORT"));
        let matcher = Matcher::builder().https(url).no(exempt).build_strict().map_err(invalid)?;
        Ok(Self { proxy: matcher.intercept(&target), target })
    }

    /// The host that it leads to. An IPv6 address has no brackets.
    pub fn host(&self) -> &str {
        self.target.host().unwrap_or_default().trim_matches(['[', ']'])
    }

    /// The host and port of its proxy, if it has one, without the credentials.
    pub fn proxy(&self) -> Option<String> {
        let uri = self.proxy.as_ref()?.uri();
        let port = uri.port().map(|port| format!(":{port}")).unwrap_or_default();
        Some(format!("{}{port}", uri.host().unwrap_or_default()))
    }

    /// Connects, with Nagle's algorithm off. It sets no time limit, and is safe to drop.
    pub async fn connect(&self) -> io::Result<TcpStream> {
        self.connect_within(None).await
    }

    /// The same for blocking code. The timeout is for each TCP connection on the way.
    pub fn connect_blocking(&self, timeout: Duration) -> io::Result<std::net::TcpStream> {
        block_on(self.connect_within(Some(timeout)))
    }

    async fn connect_within(&self, timeout: Option<Duration>) -> io::Result<TcpStream> {
        let (mut tcp, target) = (connector(GaiResolver::new(), timeout), self.target.clone());
        let (Some(proxy), Some(name)) = (&self.proxy, self.proxy()) else {
            return Ok(tcp.call(target).await.map_err(flatten)?.into_inner());
        };
        let limit = timeout.map_or(Duration::MAX, |timeout| TUNNEL_STEPS * timeout);
        let stream = tokio::time::timeout(limit, tunnel(proxy, tcp, target)).await;
        stream.unwrap_or_else(|late| Err(late.into())).map_err(|why| {
            io::Error::other(format!("the proxy {name}: {why} (NO_PROXY exempts a host from it)"))
        })
    }
}

/// Whether a host, as written in an address, can only be this machine.
pub fn is_loopback(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || ip.is_ok_and(|ip| ip.to_canonical().is_loopback())
}

fn variable(names: &[&'static str]) -> Option<(&'static str, String)> {
    let read = |&name| Some((name, std::env::var(name).ok()?.trim().to_owned()));
    names.iter().filter_map(read).find(|(_, value)| !value.is_empty())
}

async fn tunnel(proxy: &Intercept, tcp: HttpConnector, target: Uri) -> io::Result<TcpStream> {
    let stream = match proxy.uri().scheme_str().unwrap_or_default() {
        "http" => {
            let mut http = Tunnel::new(proxy.uri().clone(), tcp);
            if let Some(credentials) = proxy.basic_auth() {
                http = http.with_auth(credentials.clone());
            }
            http.call(target).await.map_err(flatten)
        }
        "socks5" | "socks5h" => {
            let mut socks = SocksV5::new(proxy.uri().clone(), tcp);
            if let Some((user, password)) = proxy.raw_auth() {
                socks = socks.with_auth(user.into(), password.into());
            }
            socks.call(target).await.map_err(flatten)
        }
        other => {
            Err(io::Error::other(format!("{other}:// is not supported; use http:// or socks5://")))
        }
    };
    Ok(stream?.into_inner())
}
