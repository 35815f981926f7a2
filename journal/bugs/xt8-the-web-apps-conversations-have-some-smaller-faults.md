# The web app's conversations have some smaller faults

Bug: XT8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app's conversations have some smaller faults.

- "Write to someone" answers "No name begins so" for "@dan", although mentions and the command line name people that way.
- A reply to a message that has disappeared quotes "A message that is not on this device", which reads like a fault.
- The size error changes the file's name: "Big.bin" for big.bin.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
