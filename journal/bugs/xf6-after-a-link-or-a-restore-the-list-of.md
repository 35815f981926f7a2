# After a link or a restore, the list of groups hides that history has come

Bug: XF6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: After a link or a restore, the list of groups hides that history has come.

Screen: the list of groups, on the new phone.
Steps: link or restore, and look at the list.
Expected: each group's last message and its time.
Got: every row without a newer message reads "You were added. This device reads on from here", or "This conversation starts here on this device", with the time of the link. The order by last message is lost, and it reads as if no history had come.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
