# A page needs no relay to be alive, and no single relay can send a false one

**Problem.** With every relay killed, Prometheus raised only tickets: each paging rule read a series that a relay exports, and those
had gone. The other way round, one restarted node that reached none of its peers paged for a cold start, as it exported
`hawser_awaited_nodes` and the rule took the maximum. No rule had ever been evaluated before it was shipped.

**Choice.** `HawserOutage` is `absent(hawser_ready == 1)`. We did not use `sum(up) == 0`, which is silent when the targets are
missing from Prometheus's configuration, and when every relay answers but none is ready. Rules about the whole cluster take the best
view, or the views of ready nodes.

**A disk pages by its trend.** A threshold cannot serve: after a loss a disk may fill in 30 hours from a level that is normally
healthy. The rule extrapolates the last hour of `hawser_disk_room_bytes` by a day. A node that rebuilds an empty disk fills much
faster than that and then stops, so the rule leaves out a node that was unready for over a tenth of the hour. Requiring it to have been
ready throughout would let one restart silence the page for an hour.

**The tests list everything that fires.** `promtool` can check one named alert at a time, which shows a missing page but not a
false one from another rule. So each check queries `ALERTS`, and a Rust test holds every rule to firing in some case. The first
version's rules fail 14 of these checks.

`scripts/setup` unpacks Debian's package rather than install it, as that would start a Prometheus server on a developer's machine.
