//! A device's proof that it has edited or deleted a message. It has no words.
//!
//! Any member can keep one, and show it to another device of that account which missed the change.

use crate::statement::Statement;
use crate::traits::{Aspect, Sender};
use crate::wire::Payload;
use crate::{Account, GroupId, Identity};

const SIGNATURE_BYTES: usize = 64;

impl Payload {
    /// No true [proof](Self::prove) is longer.
    pub const PROOF_BYTES: usize = 128;

    /// Its `proof`, if it is an edit or a deletion. The device has read the group's log up to `cursor`.
    pub fn prove(&self, identity: &Identity, group: GroupId, cursor: u64) -> Option<Vec<u8>> {
        let signature = self.statement(group, cursor)?.sign(identity.key());
        Some([&cursor.to_be_bytes()[..], &signature, &identity.device().to_bytes()].concat())
    }

    /// If its `proof` is by a device that this account has had, a record that it was not logged before.
    pub fn proved_from(&self, account: &Account, group: GroupId) -> Option<u64> {
        let (cursor, rest) = self.proof.split_first_chunk()?;
        let (signature, signer) = rest.split_at_checked(SIGNATURE_BYTES)?;
        let device = account.devices().iter().find(|it| it.id.to_bytes() == signer)?;
        let cursor = u64::from_be_bytes(*cursor);
        let statement = self.statement(group, cursor)?;
        statement.is_signed_by(&device.certificate.device_key, signature).then_some(cursor)
    }

    fn statement(&self, group: GroupId, cursor: u64) -> Option<Statement> {
        let traits = self.traits();
        let target = traits.target?;
        let label = match target.aspect {
            Aspect::Words => "hawser edit",
            Aspect::Whole if traits.sender == Sender::Admin => "hawser admin deletion",
            Aspect::Whole => "hawser deletion",
            Aspect::Response(_) => return None,
        };
        Some(Statement::change(label, group, target.record, cursor))
    }
}
