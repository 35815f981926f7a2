# A browser that enrolled after the backup is stranded by a restore

Bug: XB6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: A browser that enrolled after the backup is stranded by a restore.

- Steps: back up. Yara enrols and is added to the group. Restore and restart.
- Her app says "This device can no longer connect", and gives no next step. Opening a new invitation leaves her on the old list, with no offer to erase and join.
- "Erase this device" then shows "Not erased yet… That needs a connection, and will keep trying". It was still there after 3 minutes, and the relays will never take the device. The only button is "Erase without waiting".
- The steward's "Left out" list omits yara. The new group says only `Done only in part: "fda7f783…": device fda7f783… is not enrolled`, with the full 32 digits twice. She cannot tell whom to add again.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
