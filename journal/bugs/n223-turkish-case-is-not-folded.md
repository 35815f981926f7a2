# A Turkish handle is not matched in its other case

Bug: N223

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

Open: Handles do not match across the Turkish pairs `İ` and `i`, or `I` and `ı`, so `add ipek` is refused for `İpek`, and `@ipek` does not alert her; `people` finds the spelling that works.

**How it showed.** `add` called `ipek`, `ışık` and `YILDIZ` nobody's handles, with `İpek`, `Işık` and `Yıldız` enrolled. The directory found all three. Greek final sigma and German `ß` matched.
`ΝΙΚΟΣ` did not select `Νίκος`, which follows the rule that accents count.

**Cause.** Unicode's default case folding pairs `I` with `i`, and treats the dot of `İ` as an accent.

**Why it is not fixed.** `İpek` and `ipek` have different skeletons, so both may exist, and folding them together would make a name select two people. It needs a second rule, that an exact match wins, wherever handles are compared.

**Test.** `a_turkish_handle_is_selected_in_any_case` is expected to fail.
