# A member cannot delete her own message where only admins post, and very many groups list slowly or in part

Bug: KA38, XF10

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A member cannot delete her own message where only admins post, and very many groups list slowly or in part.

**As KA38.**

- **What.** A phone's list of awaited groups is empty beyond 256 entries. `groups` took 70 s for 4,200. A member cannot delete her own message where only admins post
- **Recorded in.** `runs/ending-the-known-losses.md:50-53`
- **Evidence.** Inferred

**As XF10.**

Steps: post as a plain member, have an admin turn on "Only admins can post", and tap the message.
Expected: "Delete for everyone", as docs/workers.md promises. Got: only Copy.

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
