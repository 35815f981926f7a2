# An edge's unit gives up for good after five seconds

Bug: XA4

Found by: the independent test from outside at `598afa08`.

**How it showed.** An edge whose clock was wrong for 15 s after a boot exited five times, and by systemd's rule was not started again.

**Cause.** `RestartSec=1` reaches the default limit of five starts in ten seconds. The relay's 2 s escaped it by a hair.

**Fix.** Both units have `StartLimitIntervalSec=0`.

**Test.** [The first case](../../audit/bugs/outside/xa4_an_edges_unit_gives_up_after_five_seconds.py), which plays systemd's documented rule.
