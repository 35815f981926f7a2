# The web app said untrue things of a frozen group

Bug: XB8

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- The banner says "Your other groups are not affected", while every group and direct conversation is frozen.
- It says "what you write waits here", though all of that fails at the restart. A member is not told to ask an admin, and "Try again" changes nothing.
- A member who was away when the last message was sent never gets it, and is not told that anything is missing. Her notice speaks only of "messages that this device has already read". Its sender still has a tick.

**Cause.** A frozen group got the banner of one that is set aside.

**Fix.** It has its own, which says whom to ask, and that what is written must be sent again. The notice of the loss says, in every app, that members who were away may never get the last messages. No device can know which those are, so the sender's ticks stay.

**Test.** "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
