# A reply that is written in a backlog can fail out of its writer's sight

Bug: WK7

Found by: the independent test of the web app at `414cbc76`.

Open: A reply that is written in a backlog can fail out of its writer's sight.

**Not reached.** No fix has been tried.

**Test.** None yet.
