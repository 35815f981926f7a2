# A Python program can abort as it exits

Bug: O3

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: A Python program can abort as it exits.

**How it showed.** Python programs that use the bindings in ordinary ways.

**Not reached.** No fix has been tried.

**Test.** [`o3_o8_python_bots.py`](../../audit/bugs/outside/o3_o8_python_bots.py), expected to fail.
