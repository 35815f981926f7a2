# An edge never links while its first name server is silent

Bug: XA1

Found by: the independent test from outside at `598afa08`. What follows is of that commit.

Open: An edge never links while its first name server is silent.

- **Harm:** hang. Every edge that shares that server loses service at its next change of relay. **It takes:** an ordinary fault, with relays listed by name, as in the guide.
- **Steps.** Give the machine two name servers, and silence the first. Start an edge, or kill the relay of a running one.
- **Expected:** it links after the resolver's delay. **Got:** no link in 60 s. `/readyz` says "no relay that it has tried is serving", or names the dead relay, and not the resolver. It links within a second of that server's return.
- **Also.** With one silent IPv6 address before the good one it took 14 s, against 0.2 s. With two it never linked. By arithmetic, one silent address costs 140 s for each move among 40 relays.
- **Runs.** Each of the four cases, 2 of 2. The relays reached each other by the same names in all of them.
- **Promises:** R30, R31.
- **Source.** By resolv.conf(5), glibc waits 5 s for a server before it asks the next. RFC 8305 has addresses raced.
- **Cause (read, and the times agree).** `crates/relay/src/edge/uplink.rs:29` gives a dial 4 s at most. `runtime/edge/dial.rs:34-35` resolves afresh within that, and gives each address 3 s in turn.
- **Rule.** There is one dialler. The cluster's already races addresses, and keeps the last answer.

**Fix.** None has been tried.

**Test.** `audit/bugs/outside/xa1_an_edge_never_links_while_a_name_server_is_down.py`, expected to fail.
