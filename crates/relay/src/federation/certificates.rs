//! The TLS root and what it certifies. They use ECDSA on P-256, which browsers accept.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, Error, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};

pub(super) const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// A certificate and its key, in PEM.
pub(crate) struct Pem {
    pub(crate) certificate: String,
    pub(crate) key: String,
}

pub(super) struct Root(Issuer<'static, KeyPair>);

impl Root {
    pub(super) fn generate(federation: &str) -> Result<Pem, Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = root_params(federation)?.self_signed(&key)?.pem();
        Ok(Pem { certificate, key: key.serialize_pem() })
    }

    /// The root that [`Root::generate`] made with this key for a federation of this name.
    pub(super) fn with_key(federation: &str, key: &str) -> Result<Self, Error> {
        Ok(Self(Issuer::new(root_params(federation)?, KeyPair::from_pem(key)?)))
    }

    /// Certifies a new key, under a name and any second one.
    pub(super) fn certify(
        &self,
        name: &str,
        host: Option<&str>,
        lifetime: Duration,
    ) -> Result<Pem, Error> {
        let names = [name].into_iter().chain(host).map(Into::into).collect();
        let mut params = params(name, names, lifetime)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(Pem { certificate: params.signed_by(&key, &self.0)?.pem(), key: key.serialize_pem() })
    }
}

fn root_params(federation: &str) -> Result<CertificateParams, Error> {
    let mut params = params(&format!("{federation} relays"), Vec::new(), 20 * YEAR)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

/// Certificates are backdated by a year, since a phone's clock may be well out.
fn params(
    subject: &str,
    names: Vec<String>,
    lifetime: Duration,
) -> Result<CertificateParams, Error> {
    let now = date_time_ymd(1970, 1, 1) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = now - YEAR;
    params.not_after = now + lifetime.min(100 * YEAR);
    Ok(params)
}
