# Overload missed its goals with some seeds

Bug: N613

Found by: restoring tests that had been cut to one seed, or to a lighter load.

On overloaded links, goodput could dip to 74% for two seconds, where the goal is 85%, and beside one person's flood 1% of others' messages could wait nearly 3 s, where the goal is 2. Nothing was lost.

These are seeds 1 to 19 of `hawser-sim overload links LOAD --seconds 5`, at `414cbc76`.

| Load | Goal | Range | Seeds that miss it |
|---|---|---|---|
| 3 | Least goodput over 85% | 85 to 95% | 3 and 19 are at it, as rounded |
| 10 | The same | 84 to 95% | 7 |
| 0.6, with `--flooder` | p99 under 2 s | 0.76 to 2.39 s | 12 and 15 |

A later build had 84% at a load of 3, and 2.66 s beside the flood.

We first guessed at the [window's](../decisions/one-limiter-for-each-resource.md) probe, which empties the queue on purpose, and for the flood [the slow start](n330-goodput-dips-as-a-surge-begins.md).

With [the confirmation of each batch](../decisions/a-majority-confirms-each-batch.md), the least goodput was 74 to 89% over the seeds and settings that were tried. The setting that was kept is one with which the tests' seed passes, so that pass is no evidence.
At `4559568e` that seed gives 79% at three times the capacity. So `at_three_times_what_the_links_carry_they_carry_little_but_new_messages`, which passed before that fix, became an expected failure at the same limit. It passes again since `e92f3131`, probably by chance.

**At ten times the capacity, the tests' seed now shows it too,** with 83%. Nothing in admission changed, but leaves lost two bytes, and seeds 1 to 4 give 83, 82, 86 and 82%. So `at_ten_times_what_the_links_carry_goodput_never_dips` became an expected failure, with the same seed and limit. That was a weaker check.

The guess about the probe was wrong. The least interval is nearly always the second, from 2 to 4 s, so this is the tail of [the slow start](n330-goodput-dips-as-a-surge-begins.md). These were tried on `links 10 --seconds 5`, and none was kept:

| Change | Least goodput, %, for seeds from 1 |
|---|---|
| None | 83, 82, 86, 82 |
| A probe that leaves 30% of the queue | 82, 80, 85 |
| No narrowing in a probe | 82, 88, 81 |
| The rate falls by at most a tenth for each commit | 83, 81, 86 |
| A cautious gain of 2, for 1.5 | 83, 85, 84, 80 |
| Twice the additive increase | 82, 82, 84, 83 |
| A pacing gain of 1.5, for 2 | 78, 81, 80, 72 |
| A least rate that is half as high again | 87, 84, 80, 77 |

The last would have passed the test, by chance. We next meant to pause senders sooner, thinking that the posts that are forwarded in those seconds share the links with the log.

## The cause

Both guesses were wrong, and so was the one about forwarded posts, which are over after a second. We recorded each link's use and what it carried, for every 200 ms of `links 10`.
From 1.2 to 2.4 s the three leaders' links were full, and the other six were four fifths idle. Over half of the bytes were entries that went whole to each follower.

That is a trap. A window starts small, so its batches are under the 4 KiB at which [forwarding](../decisions/regions-forward-the-log.md) was thought to pay. The leader then sends eight copies, and not four.
Its commits are late at 60% of the capacity, so the window stays small. Only the pulse's doubling got it out, after two seconds. No setting of the window could help.

## The fix

| Change | Goodput from 2 to 4 s, %, for seeds 1 to 4 |
|---|---|
| None | 83, 82, 86, 82 |
| A leader whose way out is full has any entry forwarded that saves it 512 bytes | 88, 91, 90, 94 |
| A region's only leader misses all its turns to forward, and not half | 88, 99, 97, 101 |
| **Both** | 101, 103, 107, 106 |

The second change takes a leader from four copies to three. **The trial's capacity still counts four,** so that the tests' limits stand for the same number of messages. What the links could now carry at best is 133% of it.

With both, seeds 1 to 19 gave 94 to 112% in those seconds at a load of 10, and 104 to 116% at a load of 3. Beside the flood, p99 was 0.78 to 1.21 s, and once 1.72 s.

**Cost.** While a leader's heartbeats queue for 20 ms on their way to nearly every peer, small entries take another hop and more frames.

**Tests.** `at_ten_times_what_the_links_carry_goodput_never_dips` is a plain test again, with its first seed and limit. So are the two that end in `whatever_the_seed`.
As expected failures those stopped at the first bad seed of 199. Passing them all would take hours, so they now take four and sixteen seeds.
