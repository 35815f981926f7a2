# The group that the user has opened is served first

## The problem

A returning phone's groups took turns at its link, and all phones took turns at the relay's. So the one group that its user was looking at was current only when nearly all were. A message, which must follow its group's backlog, could wait for minutes ([N436](../bugs/n436-full-relays-shut-out-senders.md)).
A flag in the Credit gave a waiting sender precedence, but for all its backlogs, only at the gateway's writes, and not for a removal.

## The design

A Credit lists up to four open groups, in place of that flag. A group is open if the user is looking at it or has queued something in it, and it is over 32 records behind. Nothing is read out of order.

- **In the session,** other backlogs wait until the device lists none, or the open groups have had nothing to be sent for three sweeps of a second.
- **At the gateway,** such sessions have seven of eight turns at writing history, and their reads seven of eight turns at the archive.
- **The device** fetches no commits ahead meanwhile, unless a lookahead needs them.
- **The relay does not refer the device elsewhere** meanwhile, unless it cannot read the history.

The relay learns which group was opened. The device therefore lists none that has no backlog.

| Step, in the simulator's full link | A send behind 1,000 records | Behind 1,100 |
|---|---|---|
| The flag | 18 s | Over 20 s |
| Open groups | 22 s | 25 s |
| And no referral | 16 s | 17 s |

That scene has one group, so the second row could not gain, and its trace changed. It showed the sender leave a relay in mid-backlog and wait 5 s for the next one's greeting. An earlier guess had blamed late pings.

**A wrong first version** let the other backlogs go as soon as the open group's last record was written. They then filled the window, just ahead of the answer to the reply.
With 5,000 missed in the open group and 3,000 in another, on 10 Mbit/s, the reply was saved at a median of 2.26 s and the whole backlog read at 2.28 s. So the device now keeps the group listed until its reply is saved. The medians became 1.66 and 2.55 s.
Each is one run of 23 returns and a power cut, on an overloaded machine. The slowest reply went from 3.1 to 3.7 s, and the slowest backlog from 3.1 to 9.3 s, which was not traced.

| Not built | Why |
|---|---|
| The device unfollows its other groups | It costs a Follow for each, and live messages in them stop |
| Newest messages first | The backlog may hold the only evidence of a revocation |
| A second QUIC stream for answers | WebSocket has none, and both streams share the link's queue |

## The window

A device with no backlog gave 1 MiB of credit. Live records could fill a slow link with that, and the answer that a removal needs came behind them ([N241](../bugs/n241-a-removal-can-still-wait-for-a-backlog.md)).
The window now follows what has lately arrived, from a floor of 64 KiB. Its horizon includes the delay that a busy relay announces.

Chunks and slices of files have their own pacing, and would have used up so small a window. Their bytes are no longer charged.

**Cost,** by arithmetic. A listener sends a Credit for each 16 KiB, or about 60 messages, where it sent one for each 256 KiB. A burst of over 48 KiB within one round trip, after a quiet time, waits for credit and comes from history. Neither was measured at the peak.
