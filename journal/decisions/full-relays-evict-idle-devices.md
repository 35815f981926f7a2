# When every relay is full, idle devices give way

## The problem

A connection was kept for as long as its device pinged. When 21 relays had 389,000 places and more devices wanted one, [a sender waited five minutes](../bugs/n436-full-relays-shut-out-senders.md) beside an idle log.
Those outside made 12,000 to 16,000 dials a second, and five in six were refused.

## The choice

A relay that knows of no other with room takes the newcomer, and evicts its least recently used session.

| Rule | Why |
|---|---|
| Only a Hello that the node has accepted evicts | A stranger or a revoked device cannot |
| Requests and records count as use, and pings do not | The device that goes is the least likely to miss anything |
| Nobody goes within 10 s of a greeting, or while catching up | Each turn gets its work done |
| The evicted are given return times, spaced to replace all sessions in 200 s | That is 93 handshakes a second at a relay of 18,500. A larger crowd waits longer, and dials no more often |
| The wait is 10 to 60 s, and the device adds up to as much | It bounds how late a message is, and what a false relay can do |
| A device whose user acts returns at once | A send costs one handshake |
| At most one session in 32 goes each second | It bounds the handshakes when that is everybody |
| One place in 64 is then kept free | The 64 descriptors beyond the limit would allow only about 160 handshakes a second |

By arithmetic, refusals begin again only when nearly four times as many devices want a place as there are. Devices then back off as before, and their waits have no bound.

## Measured

These figures are of [the unreleased code](the-unreleased-work.md) from which this was ported. The bug's entry has a later run.

In the simulator, 100 phones were left with 75 places. They made 82 dials in two minutes. Twenty of those outside then sent a message, each of which was acknowledged within 2 s, and everybody had read all 130 s later.

On nine real relays, 3,000 devices of both transports were left with 2,500 places, and sent 200 messages a second. Each row is one run on a shared machine.

| Code | Machine | Sends acknowledged | Longest stall | Deliveries owed after the drain |
|---|---|---|---|---|
| `414cbc7` | Starved | 7,861 of 9,036 | Never ended | 81,518 |
| With evictions | Starved, beside it | 9,036 of 9,036 | Meaningless, as phones were 34 s late | 27 |
| With evictions, shorter | With priority | 5,954 of 5,954 | 3.9 s | 2,926, but the drain was only 25 s |
| With evictions | With priority | 9,036 of 9,036 | 4.8 s | None, and every promise held |

**It costs listeners.** Delivery p99 in the last run was 30 s, and the longest 111 s. The load generator also takes an evicted device for one that is behind, so such a run uses its whole drain.

## Not built

- **A flag in the Hello for a device with work.** A returning device cannot know whether it has anything to catch up on. The Hello also comes after the Challenge, at which a device gives up the link that it has.
- **A fixed wait.** The handshakes a second would be the excess divided by that wait, and no relay knows the excess.
- **More QUIC connections than descriptors.** It would only move the limit, and not for browsers.
