//! The committer's signature over the exact bytes of a commit's record.
//!
//! MLS signs neither a commit's tags (RFC 9420 §6.1) nor a Welcome. Without this signature, a
//! member that cannot use a commit could not tell whether its author or the relay had spoilt it.

use hawser_mls::SigningKey;

use crate::statement::Statement;
use crate::wire::{Commit, CommitBody};

impl Commit {
    /// Signs a commit that reseats nobody. It must hold exactly the proposals that it cites.
    #[must_use]
    pub fn signed(self, key: &SigningKey) -> Self {
        Self { signature: Statement::commit(&self.commit, &self.proposals, &[]).sign(key), ..self }
    }

    /// Whether the record of this commit would bear this key's signature. Only the record of a
    /// reseat holds the Welcome.
    pub fn is_signed_by(&self, key: &[u8], reseats: bool) -> bool {
        let welcome = if reseats { &self.welcome[..] } else { &[] };
        Statement::commit(&self.commit, &self.proposals, welcome).is_signed_by(key, &self.signature)
    }
}

impl CommitBody {
    /// Signs the bytes that this holds.
    #[must_use]
    pub fn signed(self, key: &SigningKey) -> Self {
        Self { signature: self.statement().sign(key), ..self }
    }

    /// Whether it holds exactly the bytes that this key signed.
    pub fn is_signed_by(&self, key: &[u8]) -> bool {
        self.statement().is_signed_by(key, &self.signature)
    }

    fn statement(&self) -> Statement {
        Statement::commit(&self.commit, &self.proposals, &self.welcome)
    }
}
