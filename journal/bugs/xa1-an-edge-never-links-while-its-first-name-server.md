# An edge never links while its first name server is silent

Bug: XA1

Found by: the independent test from outside at `598afa08`.

**How it showed.** With the first of two name servers silent, or two silent IPv6 addresses, an edge never linked. The relays reached each other by the same names.

**Cause.** Each dial resolved afresh and tried addresses in turn, within the uplink's limit of 4 s.

**Fix.** The cluster's [resolver](../../crates/net/src/resolver.rs) has moved to `hawser-net`, and edges use that and its race. A lookup outlasts the dial that began it, and the last answer stands meanwhile. An edge looks every relay up as it learns of it, so that no move waits for a name server. `/readyz` names a lookup that fails.

**Test.** [The first case](../../audit/bugs/outside/xa1_an_edge_never_links_while_a_name_server_is_down.py).
