# A sleeping device pings only to keep its path open

**Problem.** An idle phone pinged every 20 s, which is 4,320 wake-ups of its radio a day. But [noticing a dead relay within 20 s takes a packet every 20 s](only-the-watched-ping-often.md), and the guides promise that.

**Choice.** A device that has told the relays that it is asleep, and has a push subscription, does not need to notice: a push wakes it. So it lengthens its silences by half each time, up to 10 s short of the
relay's `idle_s`, which Ready now gives. If the link does not survive one, it keeps to the interval before for an hour. When it wakes, it treats the link as one on which its user is waiting. Any other device pings as before.

## What else a device sends

In `peak-slice.toml --scale 20`, with set-up and the drain, there were 159,000 requests for about 131,000 messages, and 255,000 live records.

| Packet | How often | Outcome |
|---|---|---|
| An acknowledgement of a message, a cursor, a receipt | Never. The record is the acknowledgement, and cursors go only in a Follow | |
| Credit | Every 256 KiB, or 900 deliveries | Kept |
| Ping and Pong | 10,300, or one for 25 live records. A device sends none while frames come less than 2 s apart | Kept |
| PushReport and PushSaved | Every 10 to 30 s, while it is awake and subscribed | Kept |
| TCP's acknowledgement | One for each delivery | A matter for the transport |

After a message, pings come at 2, 4, 8, 16 and 32 s. Going straight from 2 s to 8 and 28 would save at most 0.1 a second on a device, by arithmetic, and leave it up to 6 s without noticing
a dead relay in a slow conversation. Sending the push report with the idle ping would save a quarter of an awake device's exchanges, but its leader would get half as many reports again. We built neither.

## A day on a phone

The pings are counted over an hour of virtual time by `tests/core/idling.rs`. The bytes are arithmetic, with WebSocket, TLS, TCP and IPv4 headers and acknowledgements: 216 for a ping, 427 for a mean message received (it was 510), and 586 for one sent (981). No phone was measured.

| | Wake-ups to ping | Their bytes | With 500 messages received and 50 sent |
|---|---|---|---|
| Before | 4,320 | 0.93 MB | 1.24 MB |
| Awake, or with no push | 4,320 | 0.93 MB | 1.18 MB |
| Asleep, with the default `idle_s` of 180 | 510 | 0.11 MB | 0.35 MB |
| Asleep, behind a NAT that forgets in 60 s | 1,900, and 24 new connections | 0.41 MB, and their handshakes | 0.65 MB |

A device that is awake also pings up to four times more after each lull, and sends its push reports.
