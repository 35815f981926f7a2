# A request that had ended still asked for an answer

Bug: XT6

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: a stranger writes and ends the conversation while she is offline. She opens it.
- Expected: "This request has ended", as after a block.
- Got: Accept, Decline and Block, above "Nothing more can be sent here".

**Cause.** A direct request keeps its seat when its sender leaves, so that it counts against his quota, and the page looked only at the seat.

**Fix.** It says that the request has ended, and offers to keep it, clear it or block him.

**Test.** "direct conversations keep their drafts, and are told of truly", in `web/tests/conversations.spec.ts`, on a fast link and a slow one.
