//! The deletion schedule (§7.5, §9.2). The model knows every secret, so it can search what the
//! engine saves for those that are spent. Each test first finds one that should be there.

use crate::model::commit::Draft;
use crate::model::crypto::{Cipher, derive, key_pair};
use crate::model::message::{APPLICATION, descend, ratchet};
use crate::peer::Peer;
use crate::scene::{ME, Scene};

fn is_saved(scene: &mut Scene, secret: &[u8]) -> bool {
    scene.member.save().unwrap();
    // X25519 ignores some bits of a key's first and last bytes, so they may be stored changed.
    let core = &secret[1..secret.len() - 1];
    scene.member.store.values().any(|value| value.windows(core.len()).any(|run| run == core))
}

#[test]
fn s7_5_a_commit_deletes_its_path_secrets_and_the_keys_that_it_replaces() {
    let mut scene = Scene::new();
    let first = scene.accepts(Draft::by(4));
    let keys = first.path_secrets.iter().map(|(_, secret)| key_pair(&derive(secret, "node")).0);
    let keys: Vec<_> = keys.collect();
    assert!(keys.iter().all(|key| is_saved(&mut scene, key)));
    for (_, secret) in &first.path_secrets {
        assert!(!is_saved(&mut scene, secret) && !is_saved(&mut scene, &derive(secret, "node")));
    }
    scene.accepts(Draft::by(4));
    assert!(!keys.iter().any(|key| is_saved(&mut scene, key)));
}

#[test]
fn s9_2_a_commit_deletes_what_led_to_its_epoch() {
    let mut scene = Scene::new();
    let init_secret = scene.model.secret("init");
    assert!(is_saved(&mut scene, &init_secret));
    let commit_secret = scene.accepts(Draft::by(0)).commit_secret;
    let model = scene.model.clone();
    let (member_secret, epoch_secret) = (model.member_secret(), model.epoch_secret());
    for spent in [init_secret, commit_secret, member_secret, epoch_secret, model.joiner_secret] {
        assert!(!is_saved(&mut scene, &spent));
    }
}

#[test]
fn s9_2_a_message_deletes_its_key_and_all_that_led_to_it() {
    for sender in [2, ME] {
        let mut scene = Scene::new();
        let mut spent = descend(&scene.model.secret("encryption"), 8, sender);
        assert!(is_saved(&mut scene, &spent[0]));
        let [used, next] = [0, 1].map(|generation| ratchet(&spent[3], APPLICATION, generation));
        spent.extend([Cipher::new(&used, &[0; 4]).key, used]);
        if sender == ME {
            scene.member.encrypt(b"hello", b"").unwrap();
        } else {
            scene.reads(&scene.model.say(sender, 0, b"hello"), sender, b"hello");
        }
        assert!(is_saved(&mut scene, &next));
        assert!(!spent.iter().any(|secret| is_saved(&mut scene, secret)));
    }
}

#[test]
fn s9_2_a_late_message_deletes_the_key_that_was_kept_for_it() {
    let mut scene = Scene::new();
    let leaf_secret = descend(&scene.model.secret("encryption"), 8, 2).pop().unwrap();
    let kept = Cipher::new(&ratchet(&leaf_secret, APPLICATION, 0), &[0; 4]).key;
    scene.reads(&scene.model.say(2, 1, b"second"), 2, b"second");
    assert!(is_saved(&mut scene, &kept));
    scene.reads(&scene.model.say(2, 0, b"first"), 2, b"first");
    assert!(!is_saved(&mut scene, &kept));
}

#[test]
fn s15_3_an_epoch_that_leaves_the_window_leaves_the_store() {
    let mut scene = Scene::new();
    scene.reads(&scene.model.say(0, 0, b"hello"), 0, b"hello");
    let untouched_half = descend(&scene.model.secret("encryption"), 8, 7).remove(1);
    let secrets =
        [scene.model.secret("sender data"), scene.model.secret("resumption"), untouched_half];
    for _ in 0..=scene.member.group().limits().past_epochs {
        assert!(secrets.iter().all(|secret| is_saved(&mut scene, secret)));
        scene.accepts(Draft::by(0));
    }
    assert!(!secrets.iter().any(|secret| is_saved(&mut scene, secret)));
}

#[test]
fn printing_a_member_shows_no_secret() {
    let mut scene = Scene::new();
    let root_key = key_pair(&derive(&scene.accepts(Draft::by(0)).path_secrets[2].1, "node")).0;
    let writes = scene.member.group_mut().drain_writes();
    let printed = format!("{:?} {writes:?}", scene.member.group());
    let labels =
        ["init", "sender data", "encryption", "exporter", "external", "membership", "resumption"];
    for secret in labels.map(|label| scene.model.secret(label)).into_iter().chain([root_key]) {
        let hex: String = secret[1..7].iter().map(|byte| format!("{byte:02x}")).collect();
        let decimal = format!("{:?}", &secret[1..7]);
        assert!(!printed.contains(&hex) && !printed.contains(decimal.trim_matches(['[', ']'])));
    }
}
