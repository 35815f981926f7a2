//! The transport parameters of each end.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hkdf;
use quinn_proto::coding::Codec;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{
    ClientConfig, ConnectError, ServerConfig, Side, TransportConfig, VarInt, crypto,
};

use super::acks::DECLARED_DELAY;
use super::congestion;

/// The most in one UDP datagram. Every path that carries QUIC at all must carry this much.
pub const PACKET_BYTES: usize = 1200;
/// The flow control windows, and so the most that each kind of sender can make the other end hold.
pub(super) const FROM_RELAY_BYTES: u32 = 2 << 20;
pub(super) const FROM_DEVICE_BYTES: u32 = 512 << 10;
const FROM_STRANGER_BYTES: u32 = 32 << 10;
/// No connection is asked for packets more often than this in a row, whatever its peer has done.
pub(super) const MOST_TRANSMITS: usize = 1024;
/// A first packet is sent again after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(150);
/// Packets kept for a handshake that waits to be admitted, beyond its first.
const WAITING_BYTES: u64 = 4 << 10;
/// The identifier of a transport parameter (RFC 9000, section 18.2).
const MAX_ACK_DELAY: VarInt = VarInt::from_u32(0x0b);

fn transport() -> TransportConfig {
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(None)
        .initial_rtt(INITIAL_ROUND_TRIP)
        // Its probes would cost each connection more packets than most could ever save.
        .mtu_discovery_config(None);
    transport
}

/// Any listener with the same `secret` takes this one's Retry tokens. A device ignores a second Retry.
pub(super) fn server(
    tls: rustls::ServerConfig,
    secret: &[u8],
    congestion: Arc<congestion::Factory>,
) -> io::Result<ServerConfig> {
    let mut transport = transport();
    transport
        .stream_receive_window(FROM_DEVICE_BYTES.into())
        .receive_window(FROM_STRANGER_BYTES.into())
        .congestion_controller_factory(congestion);
    let tls = QuicServerConfig::try_from(tls).map_err(io::Error::other)?;
    let token_key = hkdf::Salt::new(hkdf::HKDF_SHA256, b"hawser retry token").extract(secret);
    let mut config = ServerConfig::new(Arc::new(tls), Arc::new(token_key));
    config.transport_config(transport.into()).migration(false).incoming_buffer_size(WAITING_BYTES);
    Ok(config)
}

pub(super) fn client(tls: rustls::ClientConfig) -> io::Result<ClientConfig> {
    let mut transport = transport();
    transport
        .max_concurrent_bidi_streams(1u8.into())
        .stream_receive_window(FROM_RELAY_BYTES.into())
        .congestion_controller_factory(Arc::<congestion::Factory>::default());
    let tls = QuicClientConfig::try_from(tls).map_err(io::Error::other)?;
    let mut config = ClientConfig::new(Arc::new(DeclaringDelay(tls.into())));
    config.transport_config(transport.into());
    Ok(config)
}

/// Adds our `max_ack_delay` to a client's transport parameters, as `quinn-proto` has no setting
/// for it. The library leaves its own value out, since that is the default.
struct DeclaringDelay(Arc<QuicClientConfig>);

impl crypto::ClientConfig for DeclaringDelay {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        let (mut encoded, mut value) = (Vec::new(), Vec::new());
        parameters.write(&mut encoded);
        VarInt::from_u32(DECLARED_DELAY.as_millis() as u32).encode(&mut value);
        MAX_ACK_DELAY.encode(&mut encoded);
        VarInt::from_u32(value.len() as u32).encode(&mut encoded);
        encoded.extend(value);
        let parameters = TransportParameters::read(Side::Server, &mut &encoded[..])
            .expect("the library has declared no delay of its own");
        self.0.clone().start_session(version, name, &parameters)
    }
}
