# A delayed report of what to push undoes a later one

Bug: Y11

Found by: the independent test of push and the bindings at `414cbc76`.

Open: A delayed report of what to push undoes a later one.

**How it showed.** A relay that has stalled passes on a device's old push report, which then replaces a later, confirmed one.

**Not reached.** No fix has been tried.

**Test.** [`y11_an_old_report_replaces_a_later_one.py`](../../audit/bugs/connectors/y11_an_old_report_replaces_a_later_one.py), expected to fail.
