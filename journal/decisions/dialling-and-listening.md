# One crate dials and listens

**Problem.** Trying `a4df72f` on networks like those that people have showed four faults, which all assumed a direct path to one address.

- Where IPv6 was silently dropped, a device never tried IPv4. Devices, peers and the operator each had their own way of trying addresses in turn.
- A node with a host name listened on `0.0.0.0`, so nodes whose names had only IPv6 addresses never met.
- `HTTPS_PROXY` was ignored, and a device sent no TLS server name for a balancer to route by.
- Each of those, a bad certificate and a wrong clock all read "no relay answered".

## Racing

| Option | Verdict |
|---|---|
| A timeout for each address in turn | The operator and the peers had it. Every connection pays the whole timeout |
| The `happy-eyeballs` crate | It has a blocking form, but brings older `socket2` and `polling`, a licence that is not on our list, and nothing for proxies. Not built |
| `hyper-util`'s connector | Chosen. It has RFC 8305's staggered attempts, `CONNECT`, SOCKS5 and `NO_PROXY` |

Its default is the older RFC 6555, which races only the two families, so a silent IPv4 address would still hide another. `set_connection_attempt_delay` races all.
It needs tokio, so a blocking caller gets a short-lived thread and runtime. A peer with one address is still dialled on the node's own thread. Peers keep their cache of
the resolver's last answer, and rotate the list between attempts, as an address that accepts TCP may not be the peer.

Three nodes whose name has a silent IPv6 address and a working IPv4 one, in three alternating runs. The new build was a debug build and the machine was busy, so
these show only which timers are paid.

| Seconds | `a4df72f` | Now |
|---|---|---|
| From starting to a first live peer | 2.95, 2.94, 2.80 | 0.69, 0.69, 0.61 |
| `invite` | 8.09, 8.08, 8.12 | 1.16, 1.12, 1.13 |
| `admin status` | 4.23, 4.24, 4.20 | 1.80, 2.13, 2.13 |
| `enrol`, given 4 s | failed each time | 0.48, 0.45, 0.41 |

With no silent address `invite` took 0.08 to 0.16 s, and `admin status` about 2 s. No winner is remembered, so each connection pays the 250 ms.

## Listening

All three ports and `relay --check` bind through one function. `[::]` clears `IPV6_V6ONLY`, as some systems set it by default, and becomes `0.0.0.0` if the kernel
has no IPv6. Real relays were tried once each with IPv6 alone, `bindv6only=1`, `disable_ipv6=1`, and a shim that refuses IPv6 sockets. Existing configurations are not rewritten, as
an operator's firewall may cover only IPv4.

## The server name

Devices sent none on purpose ([M9](../bugs/m9-a-device-could-be-stranded-for-good.md)). A relay takes a caller that asks for another name than the node's to be a browser, and shows it
a certificate that devices do not trust. A node that had taken over an address would have done that to every device that knew its predecessor.

| Option | Verdict |
|---|---|
| Send the node's name | It brings M9 back, and the fallback address has no node's name |
| Send that, and retry with none | Two handshakes, and the second does not pass the balancer |
| Send the host, and mark the device in ALPN | Chosen. One balancer rule serves browsers and devices, and any node at the address shows the right certificate |

The certificate is still checked against the root and the name in the Challenge. The cost is that the ClientHello now shows the host and the word `hawser` to the network.
The admin port cannot be routed by name, as the operator's certificate comes first to get it past a flood.

## Proxies

Falling back to a direct connection would have spared an upgrade step to those who have `HTTPS_PROXY` set for other programs. It would also reveal the address of
somebody who relies on the proxy to hide it. So there is no fallback, and the error names the proxy and `NO_PROXY`. Peers ignore the variables: one that is set for a
whole server should not carry the log. Loopback is never proxied, which also keeps the tests independent of their environment. Python's `urllib` has no such rule, so
four audit scripts set `no_proxy`.

## Reasons

A device keeps the last failure for each address until any relay answers, and the command line adds them wherever it gives up. Three things needed more:

- `Client::enrol` returns no client until it has succeeded, so `enrol_watched` hands out the state first.
- A silent proxy causes no error, so a proxied dial starts with "no answer yet through the proxy" as its reason.
- rustls puts the present time into its text for an expired certificate, which would make each attempt a new reason. That text is replaced.

A browser tells a page nothing of why a WebSocket failed, so the web app is unchanged.

**Tests.** Seven of the eight in [`networks.rs`](../../crates/cli/tests/relays/networks.rs) fail on `a4df72f`'s binary. The other checks what must not be proxied. A silent address there
is a listener with a full backlog, and names come from a preloaded resolver, so they need no privileges.
