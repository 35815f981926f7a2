# A linked device gets no history

**The problem.** Someone who links a tablet, and then revokes her phone, may expect her messages to have come along. Neither app said that they had not.

**Options.** These were weighed on paper, and none was built.

| Option | What stands in the way |
|---|---|
| The old device sends each group's history there, as a file that only the new one can open | She may not post in an announcement group, and 8,000 members would be sent the message. |
| It sends one in a group of her own devices, or she carries a file across | A deletion that is logged between the export and the import finds no message on the new device, and is dropped. The import would then bring the words back. Both stores also only append, so old messages would follow new ones. |
| The Welcome names the file, and the new device reads no record until it has imported that | This gets the order and the deletions right. But the export must match the log at the commit, files can only be uploaded for a message, and an expired file must not hold the group for ever. |

The last is the one to build. It would also let a stolen link read the past, which today it cannot.

**Until then,** linking and revoking say in both apps that history stays on the device that received it.
