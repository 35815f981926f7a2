# A late answer sent words to another chat

Bug: YC2

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** Ada tapped "Write to foreman" as her signal went, and nothing happened. Later she was typing to the committee when it returned. The app jumped to the foreman's chat, and he got the rest of her sentence.

**Cause.** `openDirect` waited for a lookup without limit, and then changed the screen whatever was on it.

**Fix.** An answer changes the screen only if the user has not since moved, typed or touched a field (`beginWait` in [`route.ts`](../../web/src/app/route.ts)). Creating a group, adding people, blocking and deleting a chat go by the same rule. The wait is shown, and after three seconds a person who is known is opened without the lookup, as on the native client.

**Test.** "on a link that has fallen silent it opens soon, but never under her fingers" in [`direct.spec.ts`](../../web/tests/direct.spec.ts).
