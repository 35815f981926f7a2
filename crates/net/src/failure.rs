//! Why a connection failed, in words that a user can act on.

use std::error::Error;
use std::io::{self, ErrorKind};

use rustls::CertificateError::{self, *};

/// An error with all its causes, and what most likely lies behind a refused certificate.
pub fn explain(error: &(dyn Error + 'static)) -> String {
    let mut parts = Vec::<String>::new();
    for cause in std::iter::successors(Some(error), |&error| error.source()) {
        let io = cause.downcast_ref::<io::Error>();
        let tls = cause.downcast_ref().or_else(|| io?.get_ref()?.downcast_ref());
        let text = match (tls, io.map(io::Error::kind)) {
            (Some(rustls::Error::InvalidCertificate(fault)), _) => {
                format!("invalid peer certificate: {}", describe(fault))
            }
            // A blocking socket reports its timeout so.
            (_, Some(ErrorKind::WouldBlock)) => "timed out".into(),
            (_, Some(ErrorKind::UnexpectedEof)) => "the other end closed the connection".into(),
            _ => cause.to_string(),
        };
        // Some errors repeat their cause in their own text.
        if !parts.last().is_some_and(|last| last.ends_with(&text)) {
            parts.push(text);
        }
    }
    parts.join(": ")
}

/// It leaves out the present time, so that the same fault always reads the same.
fn describe(fault: &CertificateError) -> String {
    match fault {
        NotValidYet | NotValidYetContext { .. } => {
            "not valid yet (this machine's clock may be slow)".into()
        }
        Expired | ExpiredContext { .. } => {
            "expired (it was not renewed, or this machine's clock is fast)".into()
        }
        _ => format!("{fault} (another server has this address, or a proxy terminates TLS)"),
    }
}

/// Keeps an error's causes, which the libraries leave out of its own text.
pub(crate) fn flatten(error: impl Error + 'static) -> io::Error {
    io::Error::other(explain(&error))
}
