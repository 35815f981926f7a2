# A file from before a restore downloads without end

Bug: XB5

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: A file from before a restore downloads without end.

- Screen: the old group, after the restart.
- Steps: tap Download on a file that this device had not fetched.
- Expected: word that the relays no longer have it.
- Got: the button stays as "Stop downloading", with no error. It was still so after 7 minutes on one device ("0 bytes of 20 bytes"), and after 1 and 3 minutes on two others.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
