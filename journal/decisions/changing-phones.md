# A change of phones loses neither a group nor queued work

Linking, seating and revoking were each done once, at the moment of asking, and by each app in its own way. So their outcome depended on who happened to be online ([J2](../bugs/j2-a-linked-device-took-the-phones-seat.md), [G9](../bugs/g9-changing-phones-lost-quiet-groups.md), [J3](../bugs/j3-revoke-this-dropped-queued-work.md)). Two rules in the client's core replace that.

**Sharing is a standing order.** It is saved, waits until the other device has key packages, and is carried out once in each group, including those that this device enters later. Each addition stands at the group's cursor, so it yields to any removal that is still unread. The order lapses 30 days after the last seat that this device could be owed. It replaces both apps' loops of five tries.

**A device's own revocation goes last.** It waits for other revocations, the display name, the block list, and each group's queued work, unless that group is getting nowhere. It adds the devices that are due, and is held while it would end an accepted place of a person who has another device. A caller that is still waiting gets a refusal that names the groups. Otherwise it stays queued, as nobody would hear that it had been dropped.

These were considered, and not built:

- Seating every device of a grant. That changes the commit rules, and would seat a device that a thief had linked.
- Keeping a place when its last leaf revokes itself. That changes the verdicts of old logs.
- Having the old phone add every device in its list. The list may be forked, and a device's absence from a group may be a removal. A due device is one that any member may add anyway.
