# Clerks' commands and `enrol` exited with 5 after they were done

Bug: J7, F17, F12

Found by: the independent test of the record against every promise at `414cbc76`.

When only the answer was lost, they said that nothing was done. Yet a recovery code had been cancelled or used, or a device revoked. A repeated `clerk invite` said "is taken".

**Cause.** They waited as a question does, whose timeout means that no relay answered.

**Fix.** A command now waits in one of three ways, and each gives a timeout its meaning: a question (5), queued work (4), or an order that nothing keeps (8). The clerk's and the operator's changes are orders, and so is `enrol` once any relay has answered a dial.
The device notes an account that `clerk invite` is opening until the code has been printed, so a repeat gives a new code for that account. Any other use of the handle is still "taken".

**Tests.** Those in [`cuts.rs`](../../crates/cli/tests/relays/cuts.rs), which lose the answers after each of a command's writes in turn.
