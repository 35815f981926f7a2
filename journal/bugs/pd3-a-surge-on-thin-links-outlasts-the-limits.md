# A surge on thin links outlasts the limits on waiting

Bug: PD3

Found by: `SEED=405874706 audit/promises/surge.sh BINARIES`, at `5af2dfa2`.

Open: If a region loses power during a surge of several times what the links between relays carry, messages can wait for over two minutes, and additions and removals for nearly as long; nothing is lost.

**How it showed.** Sends stalled for 131 s, and a removal took 80 s. At `ea738072` the same seed had 125 s and 44 s, and an addition of 53 s. The backlog cleared by itself both times.

**Cause.** The script is older than `hawser-load`'s limits on waiting. When it [first held](../runs/earlier-checks-of-the-promises.md), half of its deliveries took over 80 s, and a removal up to 49 s.
It offers far more than the links carry, so messages must wait. Why changes wait so long was not traced.

**With history paced,** and [no shard's window collapsing](xp40-one-shards-window-collapsed.md), the same seed stalled sends for 115 s, in one run on a busy machine. A removal took 44 s, and a rotation 59 s. Relays kept stalling until the end, so devices kept moving.

**Not reached.** The limits stay as they are.

**Test.** `surge.sh`. `verdict.py` puts down to this bug only that script's stalls of under 160 s, and its changes that took under 100 s.

At `8c198bde`, two runs on a busy machine had changes of 104 and 110 s. `verdict.py` reports those as new.
