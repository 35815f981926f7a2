//! Invitations as people pass them around: one line of text, or a link and a passcode.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use hawser_mls::hash;

use crate::text;
use crate::wire::{Invitation, Message};

const PREFIX: &str = "hawser1.";
const LOCKED_PREFIX: &str = "hawser1.locked-";
/// Whoever has a link can try passcodes offline, so there must be too many to try.
const PASSCODE_BYTES: usize = 10;

/// A code begins with a checksum of the rest, as a `fixed32` field numbered 15. So a release that does
/// not know of it passes over it.
const CHECKSUM_KEY: u8 = 15 << 3 | 5;
/// The most lines that a code may have been broken into.
const PIECES: usize = 1024;

/// Text or bytes that are not an invitation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "this is not a whole invitation, or a character in it is wrong; one begins with `{PREFIX}`"
)]
pub struct BadInvitation;

/// A passcode that is not this invitation's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("that is not the passcode that came with this link")]
pub struct BadPasscode;

/// An invitation whose secrets are encrypted under a passcode. A browser keeps every address that
/// it opens, and may sync them, so a link to the web app carries only this.
#[derive(Debug)]
pub struct LockedInvitation(Invitation);

impl Invitation {
    /// The public key by which the account's device list knows this invitation.
    pub fn key(&self) -> &Bytes {
        self.link.as_ref().map_or(&self.grant.key, |link| &link.invitation_key)
    }

    /// The invitation as text that is safe in a URL. It holds the secret.
    pub fn to_code(&self) -> String {
        let body = self.encode_to_vec();
        let bytes = [&[CHECKSUM_KEY], &hash(&[&body])[..4], &body].concat();
        format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }

    /// The invitation as a link may carry it, and the passcode that must go with that. It names
    /// only a few relays, so that it fits a QR code however many there are.
    pub fn lock(&self) -> (LockedInvitation, String) {
        let digits = self.passcode();
        let groups = Vec::from_iter((0..digits.len()).step_by(4).map(|at| &digits[at..at + 4]));
        let mut locked = self.masked(&digits);
        locked.federation.keep_few_relays(self.key());
        (LockedInvitation(locked), groups.join("-"))
    }

    /// It follows from the secrets, so it also shows whether they have been decrypted rightly.
    fn passcode(&self) -> String {
        let digest = hash(&[b"hawser passcode", &self.secret, &self.link_secret]);
        digest[..PASSCODE_BYTES].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// Encrypts the secrets, or decrypts them. Each is a seed, and so as long as a hash.
    fn masked(&self, passcode: &str) -> Self {
        let mask = |label: &[u8], seed: &Bytes| -> Bytes {
            let pad = hash(&[label, self.key(), passcode.as_bytes()]);
            seed.iter().zip(pad).map(|(byte, pad)| byte ^ pad).collect()
        };
        let secret = mask(b"hawser grant pad", &self.secret);
        Self { secret, link_secret: mask(b"hawser link pad", &self.link_secret), ..self.clone() }
    }
}

impl LockedInvitation {
    /// Whose invitation it is, and to what. The secrets in this are of no use.
    pub fn outline(&self) -> &Invitation {
        &self.0
    }

    /// Text that is safe in a URL.
    pub fn to_code(&self) -> String {
        self.0.to_code().replacen(PREFIX, LOCKED_PREFIX, 1)
    }

    /// The passcode may be in either case, in any width or digits, and with any punctuation.
    pub fn unlock(&self, passcode: &str) -> Result<Invitation, BadPasscode> {
        let digits = text::code(passcode);
        let invitation = self.0.masked(&digits);
        if invitation.passcode() == digits { Ok(invitation) } else { Err(BadPasscode) }
    }
}

impl FromStr for LockedInvitation {
    type Err = BadInvitation;

    fn from_str(code: &str) -> Result<Self, BadInvitation> {
        find(code, LOCKED_PREFIX).map(Self)
    }
}

impl FromStr for Invitation {
    type Err = BadInvitation;

    fn from_str(code: &str) -> Result<Self, BadInvitation> {
        if code.contains(LOCKED_PREFIX) { Err(BadInvitation) } else { find(code, PREFIX) }
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Invitation").field("handle", &self.grant.handle).finish_non_exhaustive()
    }
}

/// The code in a text, which may have words around it and may have been broken into lines.
fn find(text: &str, prefix: &str) -> Result<Invitation, BadInvitation> {
    let ((_, rest), mut encoded) = (text.split_once(prefix).ok_or(BadInvitation)?, String::new());
    let pieces = rest.split(|it| !is_digit(it)).filter(|it| !it.is_empty());
    let found = pieces.take(PIECES).find_map(|piece| {
        encoded += piece;
        decode(&encoded).ok()
    });
    found.ok_or(BadInvitation)
}

fn is_digit(it: char) -> bool {
    it.is_ascii_alphanumeric() || it == '-' || it == '_'
}

fn decode(encoded: &str) -> Result<Invitation, BadInvitation> {
    let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| BadInvitation)?;
    if let Some(([CHECKSUM_KEY, checksum @ ..], body)) = bytes.split_first_chunk::<5>()
        && !hash(&[body]).starts_with(checksum)
    {
        return Err(BadInvitation);
    }
    let invitation = Invitation::decode(bytes.as_slice()).map_err(|_| BadInvitation)?;
    // The secret is the last field, so this also catches a code that was cut short.
    if invitation.secret.is_empty() { Err(BadInvitation) } else { Ok(invitation) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Relay;

    fn invitation() -> Invitation {
        let mut invitation = Invitation { secret: vec![7; 32].into(), ..<_>::default() };
        invitation.federation.tls_root = Vec::from_iter(0..200).into();
        invitation
    }

    #[test]
    fn a_code_is_read_however_it_was_kept() {
        let code = invitation().to_code();
        let lines =
            Vec::from_iter(code.as_bytes().chunks(60).map(|it| str::from_utf8(it).unwrap()));
        let unchecked = format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(invitation().encode_to_vec()));
        for text in [
            lines.join("\r\n"),
            format!("\u{feff}\nRecovery code: \"{code}\"."),
            format!("> {}\nKeep it safe", lines.join("\n> ")),
            unchecked,
        ] {
            assert_eq!(text.parse(), Ok(invitation()), "{text}");
        }
    }

    #[test]
    fn a_code_with_a_wrong_character_is_never_read_as_another() {
        let code = invitation().to_code();
        for at in 0..code.len() {
            let mut damaged = code.clone();
            damaged.replace_range(at..=at, if &code[at..=at] == "A" { "B" } else { "A" });
            assert_eq!(damaged.parse().unwrap_or(invitation()), invitation(), "{at}");
        }
    }

    #[test]
    fn a_link_names_six_relays_in_service_from_every_region_and_the_fallback() {
        let relay = |it: u32| Relay {
            name: format!("n{it}"),
            region: it / 8,
            retired: it % 8 > 5,
            ..<_>::default()
        };
        let fallback = Relay { name: "fallback.invalid".into(), ..relay(7) };
        let mut invitation = Invitation { secret: vec![1; 32].into(), ..Invitation::default() };
        invitation.federation.relays = (0..40).map(relay).chain([fallback.clone()]).collect();
        let (locked, passcode) = invitation.lock();
        let mut relays = locked.unlock(&passcode).unwrap().federation.relays;
        assert_eq!(relays.pop(), Some(fallback));
        assert!(relays.len() == 6 && relays.iter().all(|it| !it.retired));
        assert!((0..5).all(|region| relays.iter().any(|it| it.region == region)));
    }

    #[test]
    fn a_locked_invitation_holds_neither_secret_and_opens_only_with_its_passcode() {
        let [secret, link_secret] = [1, 2].map(|byte| Bytes::from(vec![byte; 32]));
        let invitation = Invitation { secret, link_secret, ..Invitation::default() };
        let (locked, passcode) = invitation.lock();
        let code = locked.to_code();
        assert_eq!(code.parse::<Invitation>(), Err(BadInvitation));
        let locked: LockedInvitation = code.parse().unwrap();
        assert_ne!(locked.outline().secret, invitation.secret);
        assert_ne!(locked.outline().link_secret, invitation.link_secret);
        assert_eq!(locked.unlock(""), Err(BadPasscode));
        assert_eq!(locked.unlock(&passcode[1..]), Err(BadPasscode));
        let wide = passcode.chars().filter_map(|it| char::from_u32(u32::from(it) + 0xfee0));
        assert_eq!(locked.unlock(&String::from_iter(wide)).as_ref(), Ok(&invitation));
        assert_eq!(locked.unlock(&passcode.to_uppercase().replace('-', " ")), Ok(invitation));
    }
}
