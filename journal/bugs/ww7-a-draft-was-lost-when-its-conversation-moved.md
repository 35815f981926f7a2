# The web app lost a draft and its file when its conversation got another id

Bug: WW7

Found by: the independent test of the clients that followed `598afa08`.

**How it showed.** The relays have started cold at some time. With no signal, Ana starts a direct conversation, sends one line, attaches a file, types a draft, and goes to the list. When the signal returns, the draft and the file are gone.
A draft in a conversation with no message yet was in no list, and a power cut lost it likewise.

**Cause.** The page handed a draft on only from a group that was listed or on the screen. An id that has given way is neither.

**Fix.** The page goes by its drafts, and asks `Device::next_group` where each belongs. That covers a queue that has moved, and an unstarted conversation that has been found again under another id. An unstarted conversation is listed while it has a draft.

**Test.** "direct conversations keep their drafts, and are told of truly", in `web/tests/conversations.spec.ts`, on a fast link and a slow one.
