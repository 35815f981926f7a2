# Browser tests that could fail by chance

These were found by reading the tests, and none had been seen to fail. Each still asserts what it did.

| Test | What was left to chance | What it does now |
|---|---|---|
| "words that could not be saved go back in the box" | It slept, and then took away all room. Any other save could stop the app before the words were typed. | Just the saves that hold the words fail. Other tests meet Chromium's own quota. |
| "a profile holds no words in the clear, nor the seed of a key that was used" | It could close the page between a save and the destruction of the seeds which that replaced. The next start destroys those, but the test looked first. | It holds the app between two saves. |
| Those that wait for a toast or a progress bar | Either goes by itself, perhaps while the test is not running. | The page records each one that it shows. |
| "a search leads far back into a long timeline, which scrolls" | The last line had to be seen within 50 ms of one of the scrolls. | It scrolls to the end, and then looks. |
| "the app still opens after an update" | Each opening had three seconds in which to update. | Each waits for its update. |
| "full relays refuse a file, then hold a message back" | The relays' reserve was set by the free space of a disk that others were using. | Their data is on a tmpfs of its own. Only where user namespaces are forbidden is it still on the real disk. |

Checked independently: the first five are as strict as before, but for one thing. The page recorded toasts and progress bars that were hidden too, so the tests would have passed
if no toast were ever shown. It now records only those that are visible.

The last two were checked independently, by reading. The test of full relays asserts all that it did. The test of a swap asks the same of the page and never repeats that assertion, but it would now miss a fault that split the commit only some of the time. The test without popovers is stricter, as its toast must be visible.

"someone whose phone is swapped in one commit" left two things to chance, and either made two commits of the one. The relay offers a turn for the removal as soon as its search finds the device, which
may be before the device has the key package for the addition. (The test said that it had the package, but the claim shares a frame with the Ask that the test holds back.) And a turn lasts 400 ms, after
which the next is for the removals alone. A device that hears nothing for about a second also moves to another relay, which is how a connection came to close during the turn.

The test now hides turns from the device until it has asked for one on that connection, and clears `removals_only` in the others. The relay takes such a commit, as it would one for the lapsed turn. There is no retry, and the assertions
are the same. With one of the reconnecting device's first frames delayed by 3 s, the old test failed in both of two runs. The new one passed in all of nine, which delayed frames from the first to the ninth.
The other specs were read for a commit that must combine two changes, and none has one.

That change was checked independently. The assertions are as before, and with the defence taken out of the scribe the test fails, with "dana joined. dana left or was removed". It passed seven times in seven on a loaded machine.
By reading, the device asks for a turn only once it has the key package, and the relay refuses an addition in a turn for removals only from a person who may not commit. The test no longer shows that a relay offers a turn for both, which is not its subject.
`access.spec.ts` passed six times in six. It would miss "Today" if midnight came within about a second of its last message.

Two tests in `traces.spec.ts` looked for "7291" in the whole vault, where a group's hexadecimal id has it about once in 2,000 runs. They now look for "is 7291", which every form of those words has.

The tests of a change of key after each start, and of what a notification names, were checked independently too. The first fails if the browser trusts its store, and the second if a notification has another title.
A notification's tag is the group's random id. It is never shown, and [SECURITY.md](../../SECURITY.md#the-web-app) says that a profile does not hide such ids.

"is 7291" was checked independently, by reading. The message and its edit both have it, the vault's values are searched as whole strings, and the second test first shows that the same search finds the edit. It is as strict.

`access.spec.ts` now runs in the time zone in which it is about noon, so midnight is eleven hours away. Its assertions are the same. In Chromium, the zone that it picks gave 12 o'clock for each of the 24 hours.
