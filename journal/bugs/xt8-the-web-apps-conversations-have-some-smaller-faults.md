# The web app's conversations had some smaller faults

Bug: XT8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- "Write to someone" answers "No name begins so" for "@dan", although mentions and the command line name people that way.
- A reply to a message that has disappeared quotes "A message that is not on this device", which reads like a fault.
- The size error changes the file's name: "Big.bin" for big.bin.

**Fix.** A search for people passes over a leading `@`. A reply to a missing message says that it has disappeared or was never here, as the device keeps nothing that would tell which. The size error quotes the file's name.

**Test.** "direct conversations keep their drafts, and are told of truly", in `web/tests/conversations.spec.ts`, on a fast link and a slow one.
