# The web app called a direct conversation a group in places

Bug: XT4

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Eve writes to Gus before he has a device, and goes offline. When he joins, his list says "Waiting to join 1 group", "Group 9901e749" and "Added by eve. Waiting for a member". Expected: a conversation from Eve.
- Ending one offline says "You are leaving this group".
- A first message, written offline, says "Waiting until the people you asked for earlier are added". Expected: "Waiting for a connection".
- Starting one offline with someone who has blocked her shows the right failure, and then two more red lines. The last, "Not done: this device was out of the group by then", becomes the list's preview and hides the real reason.

**Fix.** The page words an awaited one, and an ending, as a conversation. With no connection the device gives that as the wait, and not the addition by which a conversation starts. `Entry::repeats_refusal` picks out the failures of a refused start that only repeat its message's, and the app keeps none of those.

**Test.** "direct conversations keep their drafts, and are told of truly", in `web/tests/conversations.spec.ts`, on a fast link and a slow one.
