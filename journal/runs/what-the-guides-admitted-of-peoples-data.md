# What the guides of `598afa08` admitted about a person's data

A review listed the losses and wrong results that the guides admitted, and that had no entry as bugs. Each was held against today's code, by reading unless a test is named.

| Admitted | Today |
|---|---|
| A message passes a new phone by if its sender is suspended or the group is full | Fixed, or warned of: [KA4](../bugs/ka4-a-sender-is-not-told-when-a-confirmed-message.md) |
| A phone whose invitation is 30 days stale is not seated | Holds: [YP4](../bugs/yp4-a-new-phone-is-not-seated-after-its-invitation-is-stale.md) |
| A group whose every device has ended is over, and its backup cannot be read | The backup [can be read](../decisions/history-carries-all-that-is-shown.md). The group is still over, and must be: no valid device has its keys, so whoever let a phone in could read it too |
| Ended conversations, requests and groups that were left are in no backup or link | Fixed by the same rule |
| A backup has no copies of files | Holds: [YP6](../bugs/yp6-a-backup-has-no-files.md) |
| A home that is put back misses the start of a group, and what it had queued is "of unknown fate" | The first is [B7](../bugs/b7-restoring-a-backup-from-before-a-restock.md). The second is the true answer once the records that would tell have expired |
| A direct conversation that is begun offline is refused for ever after a restore | Fixed: its queue moves. A phone of 0.2.0 cannot do that: [WO1](../bugs/wo1-an-old-phones-offline-direct-message-fails.md) |
| A blocked person's messages are taken until a seated device connects | Fixed: [XD18](../bugs/xd18-a-block-leaves-some-conversations-open.md) |
| A queued `remove` undoes a later, honest addition | Narrowed: [YP1](../bugs/yp1-a-queued-removal-undid-an-honest-addition.md) |
| A contact who uses a name first gets what is sent to it | Holds: [KA15](../bugs/ka15-a-contact-who-uses-a-groups-name-first-gets.md) |
| Earlier messages arrive behind a script's `--after` | Holds: [YP3](../bugs/yp3-earlier-messages-arrive-behind-a-reader.md) |
| A message that waits behind delayed ones stays as plaintext after its deletion | Fixed: [YP2](../bugs/yp2-deleted-words-waited-behind-a-delayed-message.md) |
| An unshown disappearing message is erased after 30 days more, and only when a command runs | Holds, by design. It leaves a gap, and a program that is not running can erase nothing |
