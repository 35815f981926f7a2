# Every store is a copy until proved otherwise

## The problem

A restored phone reads the log before it encrypts, and a record in its own name that it does not remember
tells it to rejoin. That misses a message that the original encrypted and that never reached the log. The
copy would use the same key again.

Our first answer was to notice a copy by its file's time of creation, and then wait for any new epoch. It had three
holes. A file overwritten in place, a disk rolled back and a browser's profile all went unnoticed. The original may
have entered that same new epoch, if the relay hides how far the log reaches. And it may have opened the same Welcome.

## Options

*Only the first design and the last row were built.*

| | Against it |
|---|---|
| Rely on MLS's reuse guard | The nonces differ, but the key is reused. |
| Skip generations on loading, by a fixed or a random number | Two starts from one store skip alike, or collide one time in a thousand, and every receiver pays. |
| Count starts, or reserve generations, at the relay | A write to the log for each start. Worse, a message that missed the log was seen only by a relay, so this trusts the one party that it guards against. |
| Send a blank first, and wait to see it logged | The blank needs a key too, and a backup can be taken after it. |
| Encrypt the words again under a random key | It makes a collision harmless, but the key is still reused, and every other client must do it too. |
| Rotate on every load | It is sound, but the command line loads for every message, and each commit costs every member. |
| **Rotate on every load, unless something outside the store proves that it is the latest** | A driver with no proof pays for a commit. |

## The choice

The last. Only fresh randomness makes a key new, so `Device::load` marks every leaf key, key package and pending commit as
shared with an unknown original. The device encrypts again in a group once a key that it made since is in the tree.
That happens only when it has something to send there. Nothing rests on noticing a copy, or on the relay.

`Device::resume` skips this. The native driver uses it if a digest in the store matches marks that are renewed before each save:
a file's contents and kernel time of change, the boot's id, and a file in memory, under `XDG_RUNTIME_DIR` or [else `/dev/shm`](../bugs/yf2-a-rollback-of-the-disk-could-reuse-a-key.md). Any mistake but a
rollback of all three costs only a rotation. A browser has no such marks, and always rotates.

## What it costs

One commit for each group that a device writes to after a reboot, or after a page is loaded. On three local relays and a
saturated machine, `hawser send` took a median of 74 and 60 ms with proof, and 88 and 100 ms without (30 sends each). Over distance
it adds a turn's round trips. The load runs' phones never restart, so **those commits are not in their figures**.

A wrong guess: we first marked every pending commit that came from the store. A crash test then showed a device with
proof rotating after its rejoin for nothing, so the mark is saved with the commit.
