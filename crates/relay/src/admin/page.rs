//! Reading what the administrative port shows without a certificate.

use std::net::SocketAddr;
use std::time::Duration;

/// A page such as `/status` or `/metrics`, if the node gives it in time. No proxy is used.
pub fn read_page(admin: SocketAddr, path: &str, timeout: Duration) -> Option<String> {
    let config = ureq::config::Config::builder().proxy(None).max_redirects(0);
    let agent = config.timeout_global(Some(timeout)).build().new_agent();
    agent.get(format!("http://{admin}{path}")).call().ok()?.body_mut().read_to_string().ok()
}
