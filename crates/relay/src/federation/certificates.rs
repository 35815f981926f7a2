//! The TLS root and the nodes' certificates. They use ECDSA on P-256, which browsers accept.

use std::time::SystemTime;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, Error, ExtendedKeyUsagePurpose,
    IsCa, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};

/// A certificate and its key, in PEM.
pub(super) struct Pem {
    pub(super) certificate: String,
    pub(super) key: String,
}

pub(super) struct Root(CertifiedIssuer<'static, KeyPair>);

impl Root {
    pub(super) fn generate(federation: &str) -> Result<Self, Error> {
        let mut params = params(&format!("{federation} relays"), Vec::new(), 20)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        CertifiedIssuer::self_signed(params, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
            .map(Self)
    }

    pub(super) fn pem(&self) -> Pem {
        Pem { certificate: self.0.pem(), key: self.0.key().serialize_pem() }
    }

    /// Certifies a new key for a node, under its name and any other that browsers will dial.
    pub(super) fn certify(&self, name: &str, host: Option<&str>) -> Result<Pem, Error> {
        let mut params = params(name, [name].into_iter().chain(host).map(Into::into).collect(), 5)?;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(Pem { certificate: params.signed_by(&key, &self.0)?.pem(), key: key.serialize_pem() })
    }
}

/// Certificates are backdated by a year or more, since a phone's clock may be well out.
fn params(subject: &str, names: Vec<String>, years: i32) -> Result<CertificateParams, Error> {
    const YEAR_S: u64 = 31_556_952;
    let year =
        1970 + (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / YEAR_S) as i32;
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.not_before = date_time_ymd(year - 1, 1, 1);
    params.not_after = date_time_ymd(year + years, 12, 31);
    Ok(params)
}
