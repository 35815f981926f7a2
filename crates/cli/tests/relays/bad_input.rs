//! Each bad input gets a specific error, changes nothing, and harms no other connection.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::SystemTime;

use hawser_protocol::limits::{FRAME_BYTES, MESSAGE_BYTES};
use hawser_protocol::wire::{Commit, Enter, Follow, Hello, Post, Reason};
use tungstenite::Message;

use crate::fleet::{Fleet, TIMEOUT, eventually};
use crate::line::{Line, hello};
use crate::phone::{GROUP, Phone, identity};

/// The log has not grown, and the phones' lines still work.
fn assert_unharmed(speaker: &mut Phone, listener: &mut Phone) {
    let (next, heard) = (speaker.cursor.unwrap(), listener.heard.len());
    speaker.say(&["still here"]);
    assert_eq!(speaker.cursor, Some(next + 1));
    assert_eq!(listener.hear(heard + 1)[heard], "still here");
}

#[test]
fn malformed_and_oversized_frames() {
    let fleet = Fleet::start(1, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0; 2]);
    let mut eve = Phone::enrol(&fleet, 0, "eve");
    for (message, reason) in [
        (Message::binary(vec![0xff; 9]), Reason::Malformed),
        (Message::text("hello?"), Reason::Malformed),
        (Message::binary(vec![0; FRAME_BYTES + 1]), Reason::TooLarge),
    ] {
        eve.reconnect(&fleet, 0);
        drop(eve.line.socket.send(message));
        assert_eq!(eve.line.dismissal(), reason);
    }
    let mut stranger = Line::dial(&fleet, 0).unwrap();
    drop(stranger.socket.send(Message::binary(vec![0; 1 << 20])));
    assert_eq!(stranger.dismissal(), Reason::TooLarge);

    let mut plain = TcpStream::connect(&fleet.federation.nodes[0].address).unwrap();
    plain.set_read_timeout(Some(TIMEOUT)).unwrap();
    plain.write_all(b"GET /v1 HTTP/1.1\r\n\r\n").unwrap();
    let mut alert = Vec::new();
    plain.read_to_end(&mut alert).unwrap();
    assert_eq!(alert[0], 21, "a TLS alert");
    assert_unharmed(&mut ana, &mut ben);
}

#[test]
fn forged_expired_and_reused_credentials() {
    let fleet = Fleet::start(3, "");
    let [mut ana, mut ben] = Phone::crew(&fleet, [0, 1]);
    let invitation = fleet.invite(&["cho"]);
    let foreigner = identity(&Fleet::start(1, "").invite(&["ana"]));
    let [late, old] = ["--expires-in=0s", "--valid-for=0s"].map(|it| fleet.invite(&["dee", it]));
    // The time that the nodes agree on is behind by as long as their heartbeats take.
    let expiry_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let is_past = |node| fleet.status(node)["time_ms"].as_u64() > Some(expiry_ms);
    eventually("the expiry", || (0..3).all(is_past).then_some(()));
    for (node, who, outcome) in [
        (0, identity(&invitation), Ok(())),
        (0, identity(&invitation), Err(Reason::InvitationUsed)),
        (1, identity(&invitation), Err(Reason::InvitationUsed)),
        (2, identity(&late), Err(Reason::Expired)),
        (1, identity(&old), Err(Reason::Expired)),
        (0, foreigner.clone(), Err(Reason::BadCredential)),
    ] {
        assert_eq!(Line::dial(&fleet, node).unwrap().greet(&who, Vec::new()), outcome);
    }
    let stolen = |it: &_| Hello { proof: foreigner.prove(it), ..hello(&ana.identity, it) };
    assert_eq!(Line::dial(&fleet, 0).unwrap().greet_with(stolen), Err(Reason::BadCredential));
    assert_unharmed(&mut ana, &mut ben);
}

#[test]
fn strangers_stale_epochs_oversized_messages_and_invalid_commits() {
    let fleet = Fleet::start(3, "");
    let [mut ana, mut ben, cho] = Phone::crew(&fleet, [1, 2, 0]);
    let mut eve = Phone::enrol(&fleet, 1, "eve");
    assert_eq!(
        eve.refusal(Follow { group: GROUP, next: 0, ..Follow::default() }),
        Reason::NotAMember
    );
    assert_eq!(eve.refusal(Enter { group: GROUP, epoch: 1, rejoin: false }), Reason::NotAMember);
    assert_eq!(eve.refusal(ana.seal("as ana")), Reason::NotAMember);
    assert_eq!(eve.refusal(ana.build(Vec::new())), Reason::NotAMember);

    let oversized = ana.seal(&"x".repeat(MESSAGE_BYTES));
    assert_eq!(ana.refusal(oversized), Reason::TooLarge);
    assert_eq!(
        ana.refusal(Post { group: GROUP, ciphertext: "plain".into(), ..Default::default() }),
        Reason::Malformed
    );
    let sound = ana.build(Vec::new());
    let mut forged = sound.commit.to_vec();
    *forged.iter_mut().nth_back(80).unwrap() ^= 1;
    assert_eq!(ana.refusal(Commit { commit: forged.into(), ..sound }), Reason::Invalid);

    let (stale_post, stale_commit) = (ben.seal("cho could read this"), ben.build(Vec::new()));
    ana.remove(cho.id());
    assert_eq!(ben.refusal(stale_post), Reason::WrongEpoch);
    assert_eq!(ben.refusal(stale_commit), Reason::WrongEpoch);
    assert_eq!(ana.cursor, Some(3), "only the creation, the addition and the removal");
    assert_unharmed(&mut ana, &mut ben);
}
