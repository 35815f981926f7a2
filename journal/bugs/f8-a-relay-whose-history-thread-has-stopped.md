# A relay whose history thread has stopped stays ready

Bug: F8

Found by: the independent test of the leads from a review of the design at `414cbc76`.

**How it showed.** One relay's `history` thread stops. The script pauses that thread of its own child with ptrace.

**Cause.** Nothing watched that thread.

**Fix.** It begins a round every second. Once the node's thread has run for eight seconds without seeing one, the relay is neither healthy nor ready, sends its devices away, and is no spare. That ends when the thread runs.

**Test.** `the_thread_is_stuck_once_it_alone_has_stood_still_for_seconds` in [`history.rs`](../../crates/relay/src/runtime/history.rs), and on real relays [`f8_history_thread.py`](../../audit/bugs/leads/f8_history_thread.py).
