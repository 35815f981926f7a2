# A queued text is corrected where it stands

**The problem.** Correct cancelled a queued message and put its words in the composer. So it lost its place (WT2), its lifetime (WT10), and its separation from the draft and the open reply (WT9).

The options were weighed by reading the code.

| Option | Outcome |
|---|---|
| Cancel it and all after it, and queue them again | Files and changes of members cannot be queued again, and each cancellation costs a blank in the log |
| Edit in the composer, and swap the words on Send | The composer is needed for the draft, and the wrong words go if the signal returns meanwhile |
| **Pause the message, and type into it** | Chosen |

`Device::revise_message` swaps the payload of a message that has never been encrypted, and can pause it. The web app saves each change into the queue, with a note of the pause in the same transaction.
So half a correction outlasts a reload, is never sent, and is shown with the failure if the message fails.

New words [wait for the removals](../bugs/yc1-a-correction-reached-the-person-just-removed.md) that were asked for before they were typed.

A revised message gets a new tag. A restored copy of the device may have sent the old words, and its record must not be taken for the new ones.

**Cost.** Later messages and additions in that group wait for a correction that is left open, and the messages say so. Leaving the group or erasing the device fails it, as they would otherwise wait for ever.
