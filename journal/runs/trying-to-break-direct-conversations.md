# Trying to break direct conversations

A tester who wrote none of the code read it, and used `a286b264` on three real relays through the command line.

## Found

- [DM2](../bugs/dm2-a-block-left-the-conversation-open.md), fixed: in three ways, a block did not stop him.
- [DM3](../bugs/dm3-a-leave-before-the-seat-ends-nothing.md), open: a leave before the seat ends nothing.

## Held

Each case ran once on that commit. With DM2's fix each ran once more, and again while one relay after another was killed at random times.

- Four devices of two people started at once. All had one conversation, with the four messages in one order.
- A message waited for someone who had yet to enrol, and who then started too. Both messages arrived.
- After a recovery, a message from the new phone and one to it both arrived.
- A backup from before two generations was put back, and wrote in the open one.
- A decline while another device was due left that one out, and the next start was a request on both.
- After an off-boarding, or `devices revoke-this` on her only device, his message failed with exit code 3.
- A third could not be added or read it, and a stranger's group called `@bram` got nothing that was meant for Bram.
- Six people enrolled within 4 s into a busy group. Each got the message that was sent as soon as its `enrol` returned, in five runs, two of them with kills.
  Earlier runs seemed to show misses, as the script read only the last 30 lines.

`hawser-sim soak --people --direct` passed 300 seeds from 88400259674057, and 300 from 127681390773794 with the fix.

## A failure that was the oracle's

On another trace, seed 5 reported that a message had passed a recovered phone by. Her earlier phone had left the group at 16.7 s, and was revoked only at 17.3 s. The writer, who lagged, still saw her place, and its message was saved in the epoch that struck her.
So she was owed nothing. The oracle has since learnt to look for such a commit in the writer's own events. That was checked by reading the trace, and the trace was not replayed with the newer oracle.

## Small, and left

- `remove` of the other person works in a direct conversation, and ends it, though the guide says that it has no admins.
- After a restore, an ended conversation that the backup never had is listed with no name, and a null `direct.with`.
- A `leave` on a device that waits for its seat prints three failures for one queued message, one of which says "declined".
- A start that loses a race warns that messages wait for another device, and then succeeds.
- Someone who has written to her is a stranger again once their conversation has ended, so his next one is a request.

## Not tried

The web app, the bindings, several regions, and a kill at each chosen step. Commits that go ahead of their Ask were only read, and made in passing.
