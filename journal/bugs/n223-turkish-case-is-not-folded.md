# A Turkish handle is not matched in its other case

Bug: N223

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

Fixed by [two rules for handles](../../crates/protocol/src/handle.rs), neither of which changes a stored handle, a skeleton or a hash.

**How it showed.** `add` called `ipek`, `ışık` and `YILDIZ` nobody's handles, with `İpek`, `Işık` and `Yıldız` enrolled. The directory found all three. Greek final sigma and German `ß` matched.
`ΝΙΚΟΣ` did not select `Νίκος`, which follows the rule that accents count.

**Cause.** Unicode's default case folding pairs `I` with `i`, and treats the dot of `İ` as an accent.

**The rules.**

- `ı` counts as `i`. The two already had one skeleton, so no two handles differ only in that. Group names have no skeletons, and keep the old folding.
- `İpek` and `ipek` can both exist. So the directory takes one for the other only if no other handle fits, and an addition goes by its answer. In a mention, the member whose dots are as typed wins.

**Rejected.** Letting `remove` take the only member who fits. If `ipek` exists and has left, or joined within the backlog, that removes `İpek` in her place.
So `remove`, `--promote` and `--demote` ask the directory about such a name, and need a relay for it. The library's `RemovePeople` and `PolicyEdit`, and `decline --from`, still need the dot as it is in the handle.

**Tests.** `a_turkish_handle_is_selected_in_any_case`, and `a_name_or_a_mention_means_the_handle_that_fits_it_best` with real devices.
