//! Which endpoints a relay may connect to. A device chooses the URL, so this is the defence against
//! server-side request forgery.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use hyper::Uri;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

/// The blocks of IANA's special-purpose registry that are not globally reachable, and multicast.
const INTERNAL_V4: [Ipv4Net; 14] = [
    v4(0, 0, 0, 8),
    v4(10, 0, 0, 8),
    v4(100, 64, 0, 10),
    v4(127, 0, 0, 8),
    v4(169, 254, 0, 16),
    v4(172, 16, 0, 12),
    v4(192, 0, 0, 24),
    v4(192, 0, 2, 24),
    v4(192, 88, 99, 24),
    v4(192, 168, 0, 16),
    v4(198, 18, 0, 15),
    v4(198, 51, 100, 24),
    v4(203, 0, 113, 24),
    v4(224, 0, 0, 3),
];
const GLOBAL_UNICAST: Ipv6Net = v6(0x2000, 0, 3);
/// Within that: protocol assignments such as Teredo, documentation, and 6to4.
const INTERNAL_V6: [Ipv6Net; 4] =
    [v6(0x2001, 0, 23), v6(0x2001, 0xdb8, 32), v6(0x2002, 0, 16), v6(0x3fff, 0, 20)];

const fn v4(a: u8, b: u8, c: u8, prefix: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(a, b, c, 0), prefix)
}

const fn v6(a: u16, b: u16, prefix: u8) -> Ipv6Net {
    Ipv6Net::new_assert(Ipv6Addr::new(a, b, 0, 0, 0, 0, 0, 0), prefix)
}

/// The operator's settings of that.
#[derive(Debug, Clone, Default)]
pub(crate) struct EndpointPolicy {
    /// If there are any, only these hosts and their subdomains are allowed.
    pub(crate) hosts: Vec<String>,
    /// Internal addresses that are allowed all the same.
    pub(crate) networks: Vec<IpNet>,
}

/// A URL that the policy allows. If its host is a name, each address must be allowed too.
#[derive(Debug)]
pub(crate) struct Endpoint {
    uri: Uri,
    origin: String,
}

impl EndpointPolicy {
    /// Whether an entry of `hosts` could match any URL.
    pub(crate) fn is_host(listed: &str) -> bool {
        let is_label = |it: &str| {
            !it.is_empty() && it.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
        };
        match listed.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            Some(address) => address.parse::<Ipv6Addr>().is_ok(),
            None => listed.split('.').all(is_label),
        }
    }

    pub(crate) fn endpoint(&self, url: &str) -> Option<Endpoint> {
        let uri: Uri = url.parse().ok()?;
        let authority = uri.authority().filter(|it| !it.as_str().contains('@'))?;
        let host = authority.host().to_ascii_lowercase();
        // This is how the HTTP client tells an address, which it does not resolve, from a name.
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>().ok();
        let (scheme, usual_port) = match uri.scheme_str()? {
            "https" if address.is_none_or(|it| self.allows(it)) => ("https", 443),
            "http" if address.is_some_and(|it| self.lists(it)) => ("http", 80),
            _ => return None,
        };
        let covers = |listed: &String| {
            let rest = host.strip_suffix(&listed.to_ascii_lowercase());
            rest.is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
        };
        let port = uri.port_u16().filter(|port| *port != usual_port);
        let origin =
            format!("{scheme}://{host}{}", port.map_or(String::new(), |it| format!(":{it}")));
        (self.hosts.is_empty() || self.hosts.iter().any(covers)).then_some(Endpoint { uri, origin })
    }

    pub(crate) fn allows(&self, address: IpAddr) -> bool {
        self.lists(address)
            || match address {
                IpAddr::V4(it) => !INTERNAL_V4.iter().any(|block| block.contains(&it)),
                IpAddr::V6(it) => {
                    GLOBAL_UNICAST.contains(&it)
                        && !INTERNAL_V6.iter().any(|block| block.contains(&it))
                }
            }
    }

    fn lists(&self, address: IpAddr) -> bool {
        self.networks.iter().any(|network| network.contains(&address))
    }
}

impl Endpoint {
    pub(crate) fn uri(&self) -> &Uri {
        &self.uri
    }

    /// As RFC 6454 writes it.
    pub(crate) fn origin(&self) -> &str {
        &self.origin
    }
}

/// These only parse text. Nothing is resolved or dialled.
#[cfg(test)]
mod tests {
    use super::*;

    fn origin(policy: &EndpointPolicy, url: &str) -> Option<String> {
        policy.endpoint(url).map(|it| it.origin)
    }

    #[test]
    fn by_default_only_https_to_public_addresses_is_allowed() {
        let policy = EndpointPolicy::default();
        let internal = "0.0.0.0 10.1.2.3 100.100.0.1 127.0.0.1 169.254.7.7 172.31.0.1 192.168.1.1 \
            224.0.0.1 255.255.255.255 [::] [::1] [::ffff:127.0.0.1] [64:ff9b::a00:1] [2002:a00:1::] \
            [2001::1] [fd00::1] [fe80::1] [ff02::1]";
        for host in internal.split(' ') {
            assert_eq!(origin(&policy, &format!("https://{host}/x")), None, "{host}");
        }
        for url in
            ["http://push.example/x", "https://me@push.example/x", "ftp://push.example", "/x"]
        {
            assert_eq!(origin(&policy, url), None, "{url}");
        }
        assert_eq!(origin(&policy, "https://Push.example:443/x").unwrap(), "https://push.example");
        assert!(["172.32.0.1", "2a00::1"].iter().all(|it| policy.allows(it.parse().unwrap())));
    }

    #[test]
    fn an_operator_can_allow_networks_and_limit_hosts() {
        let networks = vec!["127.0.0.0/8".parse().unwrap()];
        let open = EndpointPolicy { networks, hosts: Vec::new() };
        assert_eq!(origin(&open, "http://127.0.0.1:81/x").unwrap(), "http://127.0.0.1:81");
        assert_eq!(origin(&open, "https://10.0.0.1/x"), None);

        let limited = EndpointPolicy { hosts: vec!["push.example".into()], ..open };
        assert!(origin(&limited, "https://eu.push.example/x").is_some());
        assert_eq!(origin(&limited, "https://otherpush.example/x"), None);
    }
}
