# A removal raced with a request's pause

Bug: N510

Found by: `backlogs.py removals`, whose case of a device that has not seen its Welcome once exited with 3: "accept or decline this group first".

That device is an admin, whom a stranger has added to a group with 100,000 messages. So the group is a request, which pauses after 8 MiB. `hawser remove` connects to find the group, and the download starts at once.
If 8 MiB arrived before the command had queued its removal, the removal was refused. Otherwise it was made, and the request paused behind it. Nothing was lost, but the answer depended on the link's speed.

**Options.** The check could have made the two people contacts, or have accepted either answer. That would have left the race to users. The removal could have been sent with the request still paused, but the device would never read how it ended.

**Fix.** A removal accepts the request, as a message or a new name already did. A leave and the other changes are still refused while it is paused.

**Tests.** `a_removal_accepts_a_request_whether_it_comes_before_or_after_the_pause`, and the case "in a request that has paused" of `backlogs.py removals`. Both failed without the fix.
