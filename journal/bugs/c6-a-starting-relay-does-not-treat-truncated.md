# A starting relay does not treat truncated fragments or a damaged log as damage

Bug: C6

Found by: the independent test of the core at `414cbc76`.

Open: A starting relay does not treat truncated fragments or a damaged log as damage.

**How it showed.** Truncated fragments and a damaged log do not count as damage when a relay starts.

**Not reached.** No fix has been tried.

**Test.** [`c6_damage_is_not_followed_up.py`](../../audit/bugs/core/c6_damage_is_not_followed_up.py), expected to fail.
