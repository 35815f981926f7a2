//! What a browser would hold against the certificate in `web.certificate`.
//!
//! None of it keeps a relay from starting, as other devices do not use that certificate. Whether
//! browsers trust its issuer cannot be known here.

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;

use crate::admin::WebCertificate;
use crate::credentials::{Identity, validity_s};
use crate::federation::split_address;

const DAY_S: u64 = 86_400;
/// Automatic renewal should have happened well before only this many days are left.
const NOTICE_DAYS: u64 = 10;

pub(super) fn judge(leaf: &CertificateDer, address: &str, identity: &Identity) -> WebCertificate {
    let (valid, now_s) = (validity_s(&identity.federation, leaf), UnixTime::now().as_secs());
    let host = split_address(address).map_or("", |(host, _)| host);
    let name = ServerName::try_from(host).ok().filter(|it| matches!(it, ServerName::DnsName(_)));
    let name = name.filter(|_| !host.eq_ignore_ascii_case(&identity.name));
    let refusal = match (ParsedCertificate::try_from(leaf), name) {
        _ if now_s > *valid.end() => Some("has expired: renew it, and send SIGHUP".into()),
        _ if now_s < *valid.start() => Some("is not valid yet, by this machine's clock".into()),
        (Err(error), _) => Some(format!("cannot be read: {error}")),
        (_, None) => Some(format!(
            "is never shown, as {host} is not a DNS name that differs from the node's own name"
        )),
        (Ok(parsed), Some(name)) => {
            verify_server_name(&parsed, &name).err().map(|_| format!("is not for {host}"))
        }
    };
    let days = valid.end().saturating_sub(now_s) / DAY_S;
    let notice = (days < NOTICE_DAYS).then(|| format!("expires in {days} days"));
    WebCertificate {
        expires_s: *valid.end(),
        usable: refusal.is_none(),
        warning: refusal
            .or(notice)
            .map(|it| format!("the certificate for browsers (`web.certificate`) {it}")),
    }
}
