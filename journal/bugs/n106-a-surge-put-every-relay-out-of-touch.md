# A surge on thin links put every relay out of touch

Bug: N106

Found by: a run of `workloads/flood-tide.toml` on forty relays; by whom is not recorded.

## How it showed

In [`flood-tide.toml`](../../workloads/flood-tide.toml), forty relays on links of 20 Mbit/s were offered four times what they can log. Within 12 s, and before any fault, shards began to lose their leaders. Hardly a relay was ready again for
over three minutes, so returning devices were turned away, and half of the removals took over 23 s. Nothing was lost. [The runs](../runs/faults-under-load-up-to-0-1-0.md#forty-relays-on-thin-links) are with the others.

## The cause

A leader sends every message to 39 nodes, and its heartbeats wait behind those bytes. What it let in was bounded only by constants that suit a fast link: 4 MiB for each shard, and at least 256 messages from each gateway.
On a thin link that is minutes of sending. Followers gave up their leaders, and each new leader had to send the same entries again.

A device that was refused also sent 16 messages for each group at every try, which used the same links.

## The fix

Once the median round trip of a leader's heartbeats reaches 400 ms, each of its shards may have only as much uncommitted as it has committed in the last 500 ms, or 16 KiB (`congestion.rs`).
Only messages are refused for this, so removals and commits go ahead. The wait that it names grows up to fivefold as more is refused than committed. A device halves its flight at each try that is refused, down to one message.

## What it costs

Heartbeats are also late on starved processors, and just after a partition heals. Messages may then be told to wait for up to 5 s, where they would have queued.
While the limit holds, a light sender is refused as often as a heavy one.

**It does not pace catching up.** A region that comes back from a power cut is fed as fast as TCP allows, which fills the leaders' links again. In that workload most relays are then out of touch
for about two minutes. They keep their devices, go on logging, and recover by themselves. That is [N131](n131-catching-up-stopped-the-others-writes.md).

## The test

`a_surge_on_thin_links_waits_on_the_phones_and_leaves_the_nodes_in_touch`, in which some node was out of touch for 54 s without the fix, and
`a_backlog_that_is_refused_again_and_again_comes_down_to_one_message_a_try`.

**Independent check.** The limit [could stick](n126-one-burst-throttled-slow-disks-for-good.md). By reading, a message's size does not count against it, one slow peer of several does not move the median, and a removal never waits for its asker's messages.
