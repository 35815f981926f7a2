# On full links, a send has waited for 51 s

Bug: KA19

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: On full links, a send or a removal can wait for over 20 s behind its own device's backlogs.

- **What.** Full links break P2 and P14 on the final code. With 420 devices returning, a send waited 51 s and a removal 41 s. With the peers' traffic exempt, a send still took 54 s. It needs no surge and no lost region, so it is not PD3. N436 has left the README
- **Harm.** Broken promise, delay
- **Recorded in.** `runs/checking-the-promises-on-the-final-code.md:50-51`, `bugs/n436-…:84`
- **Evidence.** Measured at `26ec7055`. Inferred since

**Played again,** once, since reads were paced. The first run's workload was not kept, so this one is made from its description. The backlogs took 49 s, on links that were about two thirds full.

| Who waited | At most |
|---|---|
| Devices that were not behind | 2.2 s |
| A returning device's reply | 35 s. The median was 9.6 s |
| A removal | 25 s. The median was 0.7 s |

P2 is still broken, and P14 held. No read was pending after 30 s, so the wait was for the link to the devices. Most returning devices wrote in several of their groups, and [each must be read first](n436-full-relays-shut-out-senders.md), so precedence gained them little.

KL4, in which messages were seen by nobody for 40 to 130 s at the peak, is probably not this. By the counters of a later run at the peak, its slow senders were waiting for [one shard's window](xp40-one-shards-window-collapsed.md), or were [being refused](xp30-a-saturated-leader-keeps-its-shards.md).

Played once more with history to devices [paced](xp33-home-copies-are-not-paced.md), on a busy machine, a reply took 6.9 s at the median and 24 s at most, and a removal 19 s at most. P2 broke, by 20.3 s against 20.

**Fix.** None has been tried for that.

**Test.** `audit/bugs/peak/ka19_a_send_waits_on_full_links.py`, expected to fail.
