//! The operator's certificate, shown in the clear before the handshake.
//!
//! It grants nothing but a place that no flood can take, even one from the operator's own address. No
//! relay has a copy, so only the operator and somebody who reads the operator's traffic can show it.

use std::io::{self, Read};

use rustls::pki_types::CertificateDer;

use crate::credentials;
use crate::federation::Federation;

/// A pass begins with this byte, as neither HTTP nor TLS does. Then come a length and the certificate.
pub(crate) const FIRST_BYTE: u8 = 1;
pub(crate) const HEAD_BYTES: usize = 3;
pub(crate) const MOST_BYTES: usize = 2048;

pub(super) fn encode(certificate: &[u8]) -> Vec<u8> {
    [&[FIRST_BYTE], &(certificate.len() as u16).to_be_bytes()[..], certificate].concat()
}

/// How much follows the head of a pass.
pub(crate) fn certificate_len([first, length @ ..]: [u8; HEAD_BYTES]) -> io::Result<usize> {
    let length = usize::from(u16::from_be_bytes(length));
    let is_sound = first == FIRST_BYTE && HEAD_BYTES + length <= MOST_BYTES;
    is_sound.then_some(length).ok_or(io::ErrorKind::InvalidData.into())
}

/// Takes a pass from a stream, and gives its generation if it is an operator's.
pub(crate) fn read(stream: &mut impl Read, federation: &Federation) -> io::Result<Option<u64>> {
    let mut head = [0; HEAD_BYTES];
    stream.read_exact(&mut head)?;
    let mut certificate = vec![0; certificate_len(head)?];
    stream.read_exact(&mut certificate)?;
    let chain = [CertificateDer::from(certificate)];
    Ok(credentials::operator_generation(federation, &chain))
}
