# A group's name travels with an admin's signature

## The problem

Only admins may rename a group, but a newcomer took its name from the Welcome, which any member that may add can write. So a member
could show a newcomer "Harborline payroll" on any group, and the newcomer would pass that on to those it added.

## Options

*Only the last was built.*

| Option | Why not |
|---|---|
| A salted hash of the name in the group context | It is exact, but each rename becomes a commit that only its author can make, and that closes the epoch window. |
| Believe it only if the adder is an admin | In a group where anyone adds, most newcomers would have no name to show. |
| Signed, with the signer's certificate attached | It would outlive a change of phone, but so would the signature of a revoked phone. |
| **Signed by a device that is an admin in the tree that the newcomer joins** | |

## What is left

When the signer has left, an honest name cannot be told from a false one. The library then gives it only as `unverified_name`, and the apps
mark it so. An admin that adds someone signs afresh, and one rename mends it for everybody. We thought of having admins repeat the name unasked,
but that could overwrite a rename made at the same moment. An adder can still pass on an older name that an admin really did sign.

The first option [has since replaced this](names-are-group-state.md).
