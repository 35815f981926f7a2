# A command dismissed an app's failed removal

Bug: Y3

Found by: the independent test of connectors at `414cbc76`.

A bot's removal of Cy was refused. `hawser status` ran on its folder, and the bot's next message reached Cy.

**Cause.** The device has one flag in each group for a failed removal. A command cleared it once it had printed the failure, which the bot's user never saw.

**Fix.** The native client notes whether an app or the command line asked for each removal. If that fails, the transaction that saves the failure also bars the asker from writing there, until it dismisses the failure itself.
That holds both ways. These are new notes in the store, so no format changed. Two apps that share one folder count as one.

**Test.** `only_the_program_that_asked_for_a_removal_dismisses_its_failure`.
