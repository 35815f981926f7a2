//! All that faces devices, which a relay and an edge run alike: the ports, and the gateways' threads.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hawser_net::quic::ResetTable;

use super::server::Server;
use super::{Places, Site, accept, reset_table};
use crate::config::Web;
use crate::gateway::{FollowedGroups, Gateway, Limits};
use crate::runtime::error::RelayError;
use crate::runtime::listener::Listener;
use crate::runtime::mailbox::{Mailbox, with_poll};
use crate::runtime::shared::GatewayMail;
use crate::runtime::threads::Threads;
use crate::runtime::tls::Certificate;

/// It is the process's, so that it can be handed over before anything starts.
pub(in crate::runtime) static RESETS: LazyLock<Option<Arc<ResetTable>>> =
    LazyLock::new(reset_table);

pub(in crate::runtime) struct Front {
    pub(in crate::runtime) places: Arc<Places>,
    address: SocketAddr,
    listener: Listener,
    idle: Duration,
    site: Arc<Site>,
    certificate: Arc<Certificate>,
    servers: Vec<Server>,
}

impl Front {
    /// Reads the web app, and opens the TCP port.
    pub(in crate::runtime) fn open(
        address: SocketAddr,
        limits: &Limits,
        web: &Web,
        certificate: Arc<Certificate>,
    ) -> Result<Self, RelayError> {
        let (site, places) = (Site::load(web)?.into(), Places::new(limits).into());
        let listener = Listener::bind("devices", address)?;
        let idle = Duration::from_secs(limits.idle_s.into());
        listener.set_silence_limit(idle)?;
        Ok(Self { places, address, listener, idle, site, certificate, servers: Vec::new() })
    }

    /// Takes all the gateways. Returns how other threads reach each.
    pub(in crate::runtime) fn add_all(
        &mut self,
        mut gateways: Vec<Gateway>,
    ) -> Result<Vec<(Mailbox<GatewayMail>, FollowedGroups)>, RelayError> {
        Gateway::share_pages(&mut gateways);
        gateways.into_iter().map(|gateway| self.add(gateway)).collect()
    }

    /// Gives the next gateway its share of the UDP port.
    fn add(
        &mut self,
        gateway: Gateway,
    ) -> Result<(Mailbox<GatewayMail>, FollowedGroups), RelayError> {
        let ((poll, mailbox), followed) = (with_poll()?, gateway.followed_groups());
        let udp = self.certificate.listen_for_quic(self.address);
        let mut udp = udp.map_err(|error| RelayError::ListenForQuic(self.address, error))?;
        udp.set_silence_limit(self.idle);
        udp.set_reset_table(RESETS.clone());
        let (index, tls) = (self.servers.len() as u8, self.certificate.for_devices());
        let (site, places) = (self.site.clone(), self.places.clone());
        self.servers.push(Server::new(index, gateway, poll, tls, site, udp, places)?);
        Ok((mailbox, followed))
    }

    pub(in crate::runtime) fn start(self, threads: &mut Threads) -> io::Result<()> {
        for server in self.servers {
            threads.spawn("gateway", |shared| Ok(server.run(shared)?))?;
        }
        threads.spawn("acceptor", move |shared| {
            accept(self.listener, &self.places, shared);
            Ok(())
        })
    }
}
