# An edge's unit gives up for good after five seconds

Bug: XA4

Found by: the independent test from outside at `598afa08`. What follows is of that commit.

Open: An edge's unit gives up for good after five seconds.

- **Harm:** minor, as its devices use the relays. **It takes:** a rare fault, such as a clock that is years behind for 15 s after a boot.
- **Expected:** it starts once the fault has passed, as a relay does. **Got:** five exits, and then `start-limit-hit`.
- **Runs.** 3 of 3, and the relay's unit held in all. The programs were real, but **no systemd ran**: the script plays its documented rule.
- **Source.** By systemd.unit(5), a unit that starts over five times in 10 s is not restarted any more.
- **Cause.** `deploy/hawser-edge.service:13` has `RestartSec=1`. The relay's 2 s escapes the limit by a hair.
- **Rule.** Put `StartLimitIntervalSec=0` in both units.

**Fix.** None has been tried.

**Test.** `audit/bugs/outside/xa4_an_edges_unit_gives_up_after_five_seconds.py`, expected to fail.
