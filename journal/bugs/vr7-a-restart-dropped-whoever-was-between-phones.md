# A restart dropped whoever was between phones

Bug: VR7

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Eve's only phone is revoked before the backup. The restart leaves her out, and her next phone gets nothing.

**Cause.** A roll left out the places that a revocation had emptied, as a restore may have undone that.

**Fix.** They are kept, and tried by name under [YR3](yr3-a-restart-left-out-whoever-had-changed-phones.md)'s conditions. A witness of 0.2.0 still reports them as gone.

**Test.** `audit/bugs/restores/vr7_a_restart_drops_whoever_is_between_phones.py`.
