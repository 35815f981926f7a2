# A command dismissed an app's failed removal

Bug: Y3

Status: open

Found by: the independent test of connectors at `414cbc76`.

A bot's removal of Cy was refused. `hawser status` ran on its folder, and the bot's next message reached Cy.

**Cause.** The device has one flag in each group for a failed removal. A command cleared it once it had printed the failure, which the bot's user never saw.

**Test.** `only_the_program_that_asked_for_a_removal_dismisses_its_failure`.
