//! Errors, sorted by who is at fault. An operation that fails has changed nothing.

/// Why an operation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The bytes are not the structure that was expected.
    #[error("malformed: {0}")]
    Malformed(#[from] Malformed),
    /// The sender broke a rule that anyone can check, so everyone refuses this alike.
    #[error("invalid: {0}")]
    Invalid(#[from] Violation),
    /// A check that needs secrets failed. The relay cannot see this, and others may not share it.
    #[error("unreadable: {0}")]
    Unreadable(#[from] Unreadable),
    /// The caller did not hand in something that the operation needs.
    #[error("missing: {0}")]
    Missing(#[from] Missing),
    /// The input belongs to another group, or to another history of this one.
    #[error("meant for another group")]
    WrongGroup,
    /// The input belongs to an epoch that is not current or, for a message, not retained.
    #[error("meant for epoch {found}, but the group is at {current}")]
    WrongEpoch {
        /// The group's epoch.
        current: u64,
        /// The input's epoch.
        found: u64,
    },
    /// Saved state is incomplete, damaged, or was saved with another signing key.
    #[error("saved state is damaged")]
    DamagedState,
}

/// Declares an enum whose variants' documentation is also their message.
macro_rules! reasons {
    ($(#[$doc:meta])* $name:ident { $($variant:ident => $text:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
        pub enum $name {
            $(#[doc = $text] #[error($text)] $variant,)*
        }
    };
}

reasons! {
    /// How bytes fail to decode.
    Malformed {
        Truncated => "the input ends early",
        TrailingBytes => "bytes follow the end of the structure",
        Length => "a length is not in its shortest form (§2.1.2), or is wrong for its field",
        Discriminant => "an enumeration has an unknown value",
        Version => "the protocol version is not MLS 1.0",
        WireFormat => "the message is of another kind than expected",
        DuplicateExtension => "an extension type appears twice (§13.4)",
        TreeLayout => "a node is out of place, or the tree ends in blanks (§12.4.3.3)",
        Padding => "padding is not all zero (§6.3.1)",
        TooLarge => "it exceeds a size limit",
    }
}

reasons! {
    /// A rule of RFC 9420 that can be checked without secrets.
    Violation {
        CipherSuite => "the cipher suite is not the group's (§10.1)",
        ContentType => "the content is of a type that is not allowed here (§6)",
        SenderType => "this kind of sender may not send this (§6.1, §12.1.8)",
        UnknownSender => "the sender is not in the group (§6.1)",
        MessageSignature => "the message's signature does not verify (§6.1)",
        LeafSignature => "a leaf's signature does not verify (§7.3)",
        KeyPackageSignature => "a key package's signature does not verify (§10.1)",
        GroupInfoSignature => "the group info's signature does not verify (§12.4.3)",
        GroupInfoMismatch => "the group info describes another state of the group (§12.4.3)",
        PublicKey => "a public key is not valid for the cipher suite (§5.1.1)",
        CredentialType => "a credential is not basic, or its leaf does not support that (§7.3)",
        CredentialRefused => "the application refuses a credential (§5.3.1)",
        CredentialSuccessor => "a credential may not replace the one before it (§5.3.1)",
        LeafSource => "a leaf's source does not match where it appears (§7.3)",
        Lifetime => "the time is outside a key package's lifetime (§7.3)",
        LifetimeTooLong => "a key package's lifetime is longer than allowed (§7.2)",
        LeafTooLarge => "a leaf is larger than the application allows",
        UnlistedExtension => "a leaf has an extension that its capabilities omit (§7.3)",
        MissingCapability => "a leaf does not support what the group requires (§7.3, §13.4)",
        InitKeyReused => "a key package's init key is also its leaf's key (§10.1)",
        UnchangedEncryptionKey => "a leaf keeps the encryption key that it replaces (§7.3)",
        DuplicateEncryptionKey => "an encryption key appears twice in the tree (§7.3, §12.4.2)",
        DuplicateSignatureKey => "a signature key appears twice in the tree (§7.3)",
        DuplicateMember => "a client appears twice in the tree (§12.2)",
        GroupFull => "the group has no room for another leaf or epoch",
        UnknownReference => "a cited proposal did not come with the commit (§12.4)",
        RemovesBlankLeaf => "a Remove names no member (§12.1.3)",
        RemovesCommitter => "a commit removes its author (§12.2)",
        UpdatesCommitter => "a commit contains its author's Update (§12.2)",
        LeafChangedTwice => "two Updates or Removes apply to one leaf (§12.2)",
        DuplicatePsk => "a pre-shared key is named twice (§12.2)",
        PskNonce => "a pre-shared key's nonce has the wrong length (§12.1.4)",
        PskUsage => "a resumption key is meant for reinitialising or branching (§12.1.4)",
        ExtensionsChangedTwice => "a commit has two GroupContextExtensions proposals (§12.2)",
        ReInit => "reinitialisation is not supported (§11.2)",
        ExternalInit => "an ExternalInit is missing, repeated or out of place (§12.2)",
        ExternalCommitProposal => "an external commit has a proposal that it may not (§12.2)",
        PathRequired => "the commit needs a path and has none (§12.4)",
        PathLength => "a path does not match the filtered direct path (§7.6)",
        CiphertextCount => "a path node's ciphertexts do not match its resolution (§7.6)",
        ParentHash => "a parent hash does not verify (§7.9.2)",
        TreeHash => "the tree does not match the group context's hash (§12.4.3.1)",
        UnmergedLeaves => "a node's unmerged leaves are inconsistent (§7.1, §12.4.3.1)",
        JoinerNotInTree => "the tree does not hold the joiner's leaf (§12.4.3.1)",
    }
}

reasons! {
    /// A check that only a holder of secrets can make.
    Unreadable {
        MembershipTag => "the membership tag does not verify (§6.2)",
        ConfirmationTag => "the confirmation tag does not verify (§6.1)",
        PathSecret => "the path secret does not decrypt, or is absent (§7.5)",
        PathKey => "the path secret does not yield the keys in the tree (§7.5)",
        ExternalInit => "the ExternalInit does not decapsulate (§8.3)",
        Welcome => "the Welcome does not decrypt (§12.4.3.1)",
        NotWelcomed => "the Welcome has no entry for this key package (§12.4.3.1)",
        SenderData => "the sender data does not decrypt (§6.3.2)",
        Content => "the content does not decrypt (§6.3.1)",
        OwnMessage => "this member sent the message, and its key is gone (§9.2)",
        KeyConsumed => "the key for this generation was used or has been dropped (§9.2)",
        GenerationGap => "the generation is too far ahead (§15.3)",
    }
}

reasons! {
    /// What the caller has to supply.
    Missing {
        PendingCommit => "the secrets of this member's own commit",
        UpdateSecret => "the secret of this member's own Update",
        Psk => "a pre-shared key",
        Tree => "the ratchet tree",
        ExternalPub => "a group info with an external public key",
        SigningKey => "the signing key of this member's leaf",
    }
}
