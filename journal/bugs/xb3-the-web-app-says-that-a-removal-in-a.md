# The web app says that a removal in a frozen group was not done, though it took effect

Bug: XB3

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The web app says that a removal in a frozen group was not done, though it took effect.

- Steps: with the relays down, the steward removes zed. Restore, and she taps Restart.
- Expected: word that zed is out.
- Got: a red "Not done: this device was out of the group by then. You had asked to remove zed". The footer of the same screen says "Left out…: zed", and zed is not in the new group.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
