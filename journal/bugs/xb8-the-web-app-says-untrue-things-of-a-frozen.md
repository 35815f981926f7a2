# The web app says untrue things of a frozen group

Bug: XB8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app says untrue things of a frozen group.

- The banner says "Your other groups are not affected", while every group and direct conversation is frozen.
- It says "what you write waits here", though all of that fails at the restart. A member is not told to ask an admin, and "Try again" changes nothing.
- A member who was away when the last message was sent never gets it, and is not told that anything is missing. Her notice speaks only of "messages that this device has already read". Its sender still has a tick.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
