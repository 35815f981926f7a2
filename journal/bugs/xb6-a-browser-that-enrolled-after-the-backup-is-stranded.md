# A browser that enrolled after the backup was stranded by a restore

Bug: XB6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: back up. Yara enrols and is added to the group. Restore and restart.
- Her app says "This device can no longer connect", and gives no next step. Opening a new invitation leaves her on the old list, with no offer to erase and join.
- "Erase this device" then shows "Not erased yet… That needs a connection, and will keep trying". It was still there after 3 minutes, and the relays will never take the device. The only button is "Erase without waiting".
- The steward's "Left out" list omits yara. The new group says only `Done only in part: "fda7f783…": device fda7f783… is not enrolled`, with the full 32 digits twice. She cannot tell whom to add again.

**Cause.** The app knew only revocation and expiry as ends of a device. A revocation waited for relays that would never take it.

**Fix.** `Device::is_forgotten` names this third end, and it is an obstacle to the device's own revocation. The app says to ask for an invitation, takes one, and offers to erase or keep the device.
It erases nothing unasked, as the relays may yet get their state back. The new group names whom the restart could not add, from `GroupView::unadded`.

**Tests.** "after a restore a browser can be erased, or invited again", in `web/tests/restarts.spec.ts`, on a fast link and a slow one. "everybody gets a true account of a restore and a restart" has the admin's side.
