//! Checking the signatures on what devices put in the directory.

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::rules::unix_time;
use hawser_protocol::wire::{Certificate, Claim, Reason, Revocation, Stock};
use hawser_protocol::{Denial, DeviceId, Trust};

/// A request that changes the directory.
#[derive(Clone)]
pub(crate) enum DeviceRequest {
    /// An encoded certificate.
    Enrol(Bytes),
    /// With the certificate that the device enrolled with.
    Stock(Stock, Bytes),
    Claim(Claim),
    /// With the certificate of the device that it names, if that has enrolled.
    Revoke(Revocation, Option<Bytes>),
    /// A revocation of a device that the leader does not know, to be checked after a barrier.
    Trace(Revocation),
}

impl DeviceRequest {
    pub(super) fn check(
        &self,
        trust: &Trust,
        device: DeviceId,
        time_ms: u64,
    ) -> Result<(), Denial> {
        match self {
            Self::Enrol(encoded) => {
                let certificate = trust.verify(encoded.clone())?;
                certificate.check_enrollable_at(time_ms)?;
                if certificate.device() != device {
                    return Err(Reason::BadCredential.because("it is another device's certificate"));
                }
            }
            Self::Stock(stock, certificate) => {
                let last_resort = Some(&stock.last_resort).filter(|package| !package.is_empty());
                for package in stock.one_time.iter().chain(last_resort) {
                    let package = KeyPackage::from_bytes(package)?;
                    package.validate(unix_time(time_ms), trust)?;
                    if package.leaf_node.credential() != certificate {
                        return Err(Reason::BadCredential.because("it is another's key package"));
                    }
                }
            }
            Self::Revoke(revocation, target) => {
                let target = target.clone().map(Certificate::parse).transpose()?;
                trust.verify_revocation(revocation, target.as_ref().map(Certificate::person))?;
            }
            Self::Claim(_) | Self::Trace(_) => {}
        }
        Ok(())
    }

    /// The device whose signature this rests on, which must not have been revoked itself.
    pub(crate) fn backer(&self) -> Option<DeviceId> {
        let backer = match self {
            Self::Enrol(encoded) => Certificate::parse(encoded.clone()).ok()?.sponsor(),
            Self::Revoke(revocation, _) => Certificate::parse(revocation.revoker.clone()).ok(),
            Self::Stock(..) | Self::Claim(_) | Self::Trace(_) => None,
        };
        backer.map(|certificate| certificate.device())
    }
}
