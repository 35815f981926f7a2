# Somebody who is left out of a restart gets no true account of it

Bug: XB9

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: Somebody who is left out of a restart gets no true account of it.

- If her app was open during the restart, it goes on saying "held up" and takes messages as "Waiting". It still did 4 minutes later, and after "Try again". Only a reload told her of the restart.
- A member who was removed while away keeps a working message box. What she writes fails with "send it again in the new one", which she is not in, beside a "Send again" button.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
