# The audit's last read raced a key rotation that it had set off itself

## The problem

`make audit SEED=7010501` failed its `quota` run once, on a quiet machine: "reading in pieces gave another timeline than reading all", on two
devices. Each had every message, and one commit that it had not seen when it settled. The same seed passed when we ran it again, since a seed fixes
the plan and not the timing.

## The cause

A device rotates its key unasked, between 5.25 and 8.75 days after its last rotation, and draws that time anew each time that it starts. The `quota` scene
ends with all clocks six days ahead. So *each* `hawser` command then has about one chance in five of rotating, in each group where the device has not yet done so.
The audit took two quiet rounds to mean that nothing more would happen. Its final `read --all` is one more start, and may commit.

To confirm it we cut the scene down to three devices and one group, with no faults: settle, move the clocks, settle, and judge.

| | Failed |
|---|---|
| Six days ahead, old check | 7 of 30, and 6 of 30 in a second batch, where each had this message and one further commit that added and removed nobody |
| Four days ahead, when no rotation can be due, old check | 0 of 30 |
| Six days ahead, new check | 0 of 30 |

So Hawser gave no wrong answer, and the audit's assumption was wrong.

## The choice

Comparing only a prefix would have been weaker: it would pass a message that arrives after the devices have settled, and leave members in different epochs.
Moving the clocks by less would have changed the test. Instead the comparison stays exact. If the *only* difference is that settled devices have further commits
that add nobody, remove nobody and change no policy, they settle again and everything is read again, up to 20 times.

The new check still fails, in 3 runs of 3 each, when an entry read in pieces is dropped, repeated or swapped, and when a message or a removal follows the settling.

When we ran the scene again later, it failed for a new reason. A device now fetches only 8 MiB of a stranger's group until its user accepts it, and the
sleeper, who never did, stopped after 84 of the large messages. People in the audit now accept a paused request when they settle. Every message is still owed to them.

## Left as it is

A device that starts often rotates after about 5.25 days rather than 7, since any early draw wins. That costs a third more rotations, and no safety.
