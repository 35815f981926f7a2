# Soaking with the harsher faults

These are 19,200 fresh seeds of the whole system's simulator, on development builds. The first two rows are of `e314436`, and the rest have the [witness](../bugs/r21-a-restart-stops-a-bare-majority.md)
and the [lease](../bugs/a24-a-deposed-leader-writes-old-epoch-messages.md), at three later commits. None forked a log.

| `HAWSER_HARSH` | `--small-disks` | Seeds | From | Failed |
|---|---|---|---|---|
| `wide,replace,calloff,tiny,lasting,pounce,finale` | No | 4,000 | 38085031012488 | 3 |
| `members,replace,calloff,long` | Yes | 4,000 | 150436038606939 | 2 |
| `witness,wide,replace,calloff,tiny,lasting,pounce,finale` | No | 3,000 | 257383947035379 | 0 |
| `witness,members,replace,calloff,churn,people,strict` | Yes | 4,000 | 97836321334839 | 0 |
| `witness,wide,replace,calloff,pounce,finale,days` | Yes | 3,000 | 258818484917039 | 0 |
| `witness,members,replace,calloff,long,pounce` | No | 1,200 | 208988268469121 | 2 |

Two failures were [a leader that never opened](../bugs/n50-a-leader-that-never-opened-kept-its-shard.md), and one was [the simulated operator's haste](../bugs/n54-the-simulated-operator-did-not-wait-after-a-death.md). The other four were traced later:

- In 150436038607964 and 150436038609497, an idle phone had not found the one relay left within the drain's 90 s. It knew six or seven addresses, and after a long outage it was dialling one every 20 s or so. It had nothing to send.
  That is [N84](../bugs/n84-an-idle-device-is-slow-to-find-the-last-relay.md), and both seeds pass with a longer drain. A round of dials takes up to 29 s for each address, which `an_idle_device_finds_the_one_relay_that_is_back_within_a_round_of_dials_after_any_outage` checks. The longest wait that it saw, with nine addresses, was 207 s.
- In 208988268470158, a node was emptied, and both of its configured peers were replaced before it had a log. It then needs today's `federation.toml`, which the simulated operator never gives it. That is [still open](../bugs/n68-an-emptied-node-with-no-peer-left.md).
- In 208988268469788, a joining node installed a snapshot from when the cluster had one node, and so took that node's wrong clock for a majority. That is [fixed](../bugs/n67-an-old-list-of-clocks.md).

The log's own simulator also passed 1,000 fresh seeds from 914000000, both with and without witnesses.

**On real relays,** with development builds at load averages of 60 to 95, every promise held in one run each of `LOSSES=1 scripts/operate` and `blackout`, and both missed their goals.
The longest wait in the first was 1.5 s, against 1 s. In the second, the power cuts stalled sends for up to 13.3 s and 10.9 s, against 10 s. These runs do not show how much of that is the machine's load.
