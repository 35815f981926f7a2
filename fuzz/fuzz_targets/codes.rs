//! The codes that people paste: invitations, links and their passcodes, recovery codes and clerks' keys.
//!
//! An input is read as text, and as the bytes inside each kind of code, since a fuzzer is slow to
//! find its way through Base64.

#![no_main]

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use hawser_fuzz::cast::{self, NOW_MS};
use hawser_fuzz::sow;
use hawser_mls::SigningKey;
use hawser_protocol::wire::{Invitation, Message};
use hawser_protocol::{Clerk, Identity, LockedInvitation, Terms, Trust};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

thread_local!(static TRUST: Trust = cast::authority().trust());

fn seed() {
    let (authority, rng) = (cast::authority(), &mut ChaCha20Rng::seed_from_u64(3));
    let clerk = Clerk::new(&authority, "b", NOW_MS + 1000, rng);
    let recovery = Terms { is_recovery: true, serial: 1, ..cast::terms("bo") };
    let invitations = [
        authority.invite(cast::device().1, cast::terms("bo"), rng),
        authority.invite(cast::device().1, recovery, rng),
        clerk.invite(cast::device().1, cast::terms("bo"), Some(cast::device().0.account()), rng),
    ];
    for (at, invitation) in invitations.into_iter().map(Result::unwrap).enumerate() {
        sow("codes", &format!("bytes-{at}"), &invitation.encode_to_vec());
        sow("codes", &format!("text-{at}"), invitation.to_code().as_bytes());
    }
    let code = clerk.to_code();
    sow("codes", "clerk", &URL_SAFE_NO_PAD.decode(code.split_once('.').unwrap().1).unwrap());
}

/// Uses whatever the text turns out to be.
fn paste(code: &str, passcode: &str) {
    if let Ok(locked) = code.parse::<LockedInvitation>() {
        assert!(locked.unlock(passcode).is_err());
    }
    if let Ok(invitation) = code.parse::<Invitation>() {
        assert_eq!(invitation.to_code().parse().as_ref(), Ok(&invitation));
        drop((invitation.lock(), Identity::enrol(&invitation, SigningKey::from_seed(&[1; 32]))));
    }
    if let Ok(clerk) = code.parse::<Clerk>() {
        _ = TRUST.with(|trust| trust.verify_delegation(clerk.delegation()));
        let rng = &mut ChaCha20Rng::seed_from_u64(4);
        drop(clerk.invite(cast::device().1, cast::terms("bo"), None, rng));
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    let (text, encoded) = (String::from_utf8_lossy(data), URL_SAFE_NO_PAD.encode(data));
    paste(&text, "");
    for prefix in ["hawser1.", "hawser1.locked-", "hawser-clerk1."] {
        paste(&format!("{prefix}{encoded}"), &text);
    }
});
