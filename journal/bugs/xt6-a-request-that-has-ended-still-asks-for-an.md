# A request that has ended still asks for an answer

Bug: XT6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: A request that has ended still asks for an answer.

- Steps: a stranger writes and ends the conversation while she is offline. She opens it.
- Expected: "This request has ended", as after a block.
- Got: Accept, Decline and Block, above "Nothing more can be sent here".

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
