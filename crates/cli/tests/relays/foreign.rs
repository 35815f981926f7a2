//! A member built on unmodified `mls-rs`, from `docs/protocol.md` and the schema alone.
//!
//! It uses the schema's generated types, and none of Hawser's MLS, signatures, rules or client.

mod roll;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hawser_protocol::wire::{
    Ask, Certificate, Commit, DeviceId, Enter, Follow, GroupId, Hello, Invitation, LabelTexts,
    Message, Need, Payload, Post, Reason, Refusal, RollNote, Stock, Subject, Text, Turn,
    notice::Kind, payload, record::Body,
};
use mls_rs::client_builder::MlsConfig;
use mls_rs::crypto::SignatureSecretKey;
use mls_rs::group::{ExportedTree, ReceivedMessage};
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::{BasicCredential, BasicIdentityProvider};
use mls_rs::mls_rs_codec::{MlsDecode, MlsEncode};
use mls_rs::mls_rules::{CommitOptions, DefaultMlsRules};
use mls_rs::time::MlsTime;
use mls_rs::{
    CipherSuite, CipherSuiteProvider, Client, CryptoProvider, Extension, Group, MlsMessage,
};
use mls_rs_crypto_awslc::AwsLcCryptoProvider;

use self::roll::Entries;
use crate::fleet::Fleet;
use crate::line::Line;
use crate::member::{Member, text};

const SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;
const POLICY: u16 = 0xF0A1;
const NAME: u16 = 0xF0A6;
const SENIORITY: u16 = 0xF0A5;

#[test]
fn an_mls_rs_member_joins_talks_commits_and_agrees() {
    let fleet = Fleet::start(3, "");
    let [ada, bram] = [("ada", 0), ("bram", 1)].map(|(name, at)| Member::enrol(&fleet, name, at));
    let mut line = Line::dial(&fleet, 2).unwrap();
    let (client, key) = enrol(&fleet.invite(&["rusty"]), &mut line);
    ada.ok(&["create", "Quay", "bram", "rusty"]);
    ada.ok(&["send", "Quay", "can you read this?"]);

    let (mut rusty, name) = Foreigner::join(&client, key, line);
    assert_eq!(name, "Quay");
    assert_eq!(rusty.next_message(), "ada: can you read this?");
    rusty.say("loud and clear");

    bram.ok(&["rotate", &bram.id("Quay")]);
    bram.ok(&["send", &bram.id("Quay"), "and with my new key?"]);
    assert_eq!(rusty.next_message(), "bram: and with my new key?");
    rusty.rotate();
    rusty.say("and with mine");
    let mut heard =
        vec!["ada: can you read this?", "rusty: loud and clear", "bram: and with my new key?"];
    heard.push("rusty: and with mine");
    bram.expect("Quay", &heard);

    // It is the only member online, and no admin, so it commits the leave on Bram's warrant.
    let leaving = bram.spawn(&["leave", "Quay"]);
    rusty.step_until(2);
    leaving.succeeds();
    rusty.say("just us now");
    heard.push("rusty: just us now");
    ada.expect("Quay", &heard);
    let epoch = format!("--epoch={}", rusty.keys.current_epoch());
    ada.ok(&["verify", "Quay", &epoch, "--against", &rusty.code()]);
}

#[test]
fn an_mls_rs_member_keeps_the_roll_and_seats_new_phones() {
    let fleet = Fleet::start(3, "");
    let [ada, nia, next] = ["ada", "nia", "ada-next"].map(|name| Member::at(&fleet, name));
    let lost = ada.ok(&["enrol", &fleet.invite(&["ada"]).to_code()]).remove(0);
    let mut line = Line::dial(&fleet, 2).unwrap();
    let (client, key) = enrol(&fleet.invite(&["rusty"]), &mut line);
    let nias = fleet.invite(&["nia"]);
    ada.ok(&["create", "Quay", "nia", "rusty"]);
    let (mut rusty, _) = Foreigner::join(&client, key, line);

    fleet.admin(&["revoke", text(&lost["device"])]);
    let adas = fleet.invite(&["ada"]);
    rusty.step_until(1);
    for (members, phone, invitation) in [(2, &next, adas), (3, &nia, nias)] {
        phone.ok(&["enrol", &invitation.to_code()]);
        rusty.step_until(members);
    }
    let (group, epoch) =
        (rusty.group.to_string(), format!("--epoch={}", rusty.keys.current_epoch()));
    let code = rusty.code();
    rusty.say("all aboard");
    next.expect(&group, &["rusty: all aboard"]);
    next.ok(&["verify", &group, &epoch, "--against", &code]);
}

/// `SignWithLabel`, over fields that each follow their length.
fn sign(key: &SignatureSecretKey, label: &str, fields: [&[u8]; 2]) -> Vec<u8> {
    let sized = fields.map(|field| [&(field.len() as u64).to_be_bytes(), field].concat());
    sign_content(key, label, sized.concat())
}

fn sign_content(key: &SignatureSecretKey, label: &str, content: Vec<u8>) -> Vec<u8> {
    let signed = (format!("MLS 1.0 {label}").into_bytes(), content).mls_encode_to_vec().unwrap();
    suite().sign(key, &signed).unwrap()
}

fn suite() -> impl CipherSuiteProvider<Error: std::fmt::Debug> {
    AwsLcCryptoProvider::default().cipher_suite_provider(SUITE).unwrap()
}

fn enrol(
    invitation: &Invitation,
    line: &mut Line,
) -> (Client<impl MlsConfig + use<>>, SignatureSecretKey) {
    let ((secret, public), grant) = (suite().signature_key_generate().unwrap(), &invitation.grant);
    let one_time = [&invitation.secret[..], &grant.key].concat().into();
    let signature = sign(&one_time, "hawser certificate", [&grant.signature, &public]).into();
    let certificate =
        Certificate { grant: grant.clone(), device_key: public.to_vec().into(), signature };
    // The leaf has the key already, so the credential leaves it out.
    let credential =
        Certificate { device_key: <_>::default(), ..certificate.clone() }.encode_to_vec();
    let greeted = line.greet_with(|challenge| Hello {
        version: 6,
        certificate: certificate.encode_to_vec().into(),
        proof: sign(&secret, "hawser hello", [challenge.node.as_bytes(), &challenge.nonce]).into(),
        credit: 1 << 30,
        ..Hello::default()
    });
    greeted.unwrap();

    let credential = BasicCredential::new(credential).into_credential();
    let commits = CommitOptions::new()
        .with_path_required(true)
        .with_ratchet_tree_extension(false)
        .with_always_out_of_band_ratchet_tree(true);
    let client = Client::builder()
        .crypto_provider(AwsLcCryptoProvider::default())
        .identity_provider(BasicIdentityProvider)
        .mls_rules(DefaultMlsRules::new().with_commit_options(commits))
        .extension_type(POLICY.into())
        .signing_identity(SigningIdentity::new(credential, public), secret.clone(), SUITE)
        .build();
    // The protocol has a lifetime start a little in the past, as the log's clock may lag.
    let start = Some(MlsTime::now() - Duration::from_secs(60));
    let package =
        client.generate_key_package_message(<_>::default(), <_>::default(), start).unwrap();
    let one_time = vec![package.to_bytes().unwrap().into()];
    line.send(vec![Stock { batch: 1, one_time, ..Stock::default() }.into()]);
    let answer = hear(line);
    assert!(matches!(&answer, Kind::Shelf(shelf) if shelf.one_time == 1), "{answer:?}");
    (client, secret)
}

/// No relay fails in this test, so nothing should be refused or need repeating.
fn hear(line: &mut Line) -> Kind {
    hear_past(line, |_| false)
}

fn hear_past(line: &mut Line, is_expected: impl Fn(&Refusal) -> bool) -> Kind {
    loop {
        match line.wait().expect("the line stays open") {
            Kind::Refusal(refusal) if is_expected(&refusal) => {}
            Kind::Refusal(refusal) => panic!("{refusal:?}"),
            Kind::Retry(_) | Kind::Busy(_) => {}
            notice => return notice,
        }
    }
}

/// The MLSMessage and the sequence number of a packed message under alias 1.
fn unpack(group: GroupId, mut packed: Bytes) -> (Vec<u8>, u64) {
    let varint = |bytes: &mut Bytes| {
        let len = 1 + bytes.iter().position(|byte| *byte < 0x80).unwrap();
        bytes.split_to(len).iter().rfold(0, |high, byte| high << 7 | u64::from(byte & 0x7f))
    };
    let rest = &mut packed;
    let (alias, _time, _time_tag, _number) =
        (varint(rest), varint(rest), rest.get_u64(), varint(rest));
    assert_eq!(alias, 1);
    let mark = (0..4).fold(0, |mark, _| mark ^ rest.get_u32());
    let (epoch, sequence, tag) = (varint(rest), varint(rest), rest.split_to(8));
    let data = [&sequence.to_be_bytes()[..], &tag, &mark.to_be_bytes()].concat();
    let vector = |bytes: &[u8]| bytes.to_vec().mls_encode_to_vec().unwrap();
    let message = [
        vec![0, 1, 0, 2],
        vector(&[group.high, group.low].map(u64::to_be_bytes).concat()),
        epoch.to_be_bytes().into(),
        vec![1],
        vector(&data),
        vector(&rest[..28]),
        vector(&rest[28..]),
    ];
    (message.concat(), sequence)
}

struct Foreigner<C: MlsConfig> {
    line: Line,
    group: GroupId,
    keys: Group<C>,
    key: SignatureSecretKey,
    device: DeviceId,
    /// Its last message's number, and the last of them that the log holds.
    sent: u64,
    saved: u64,
    turn: Option<Turn>,
    /// Its latest commit, which it offers again if its turn ran out and it is given another.
    offered: Commit,
    /// The epoch of the last commit that it has offered again.
    repeated: Option<u64>,
    /// The epoch in which each member joined. Others add and remove nobody after this one has joined.
    since: BTreeMap<DeviceId, u64>,
    entries: Entries,
}

impl<C: MlsConfig> Foreigner<C> {
    fn join(client: &Client<C>, key: SignatureSecretKey, mut line: Line) -> (Self, String) {
        let Kind::Seat(seat) = hear(&mut line) else { panic!("a Seat was due") };
        let group = seat.group;
        line.send(vec![Enter { group, epoch: seat.epoch, rejoin: false }.into()]);
        let Kind::Entry(entry) = hear(&mut line) else { panic!("an Entry was due") };
        let mut rest = &entry.tree[..];
        let (tree, epochs) = <(ExportedTree, Vec<u64>)>::mls_decode(&mut rest).unwrap();
        let entries = Entries::decode(rest);
        let welcome = MlsMessage::from_bytes(&entry.welcome).unwrap();
        let (keys, info) = client.join_group(Some(tree), &welcome, None).unwrap();
        line.send(vec![
            Follow { group, next: entry.record + 1, alias: 1, ..Follow::default() }.into(),
        ]);

        let name = info.group_info_extensions.get(NAME.into()).unwrap().extension_data;
        let device = device_id(keys.current_member_signing_identity().unwrap());
        let members = keys.roster().members_iter().map(|it| device_id(&it.signing_identity));
        let since = members.zip(epochs).collect();
        let member = Self {
            line,
            group,
            keys,
            key,
            device,
            sent: 0,
            saved: 0,
            turn: None,
            offered: Commit::default(),
            repeated: None,
            since,
            entries,
        };
        (member, LabelTexts::decode(&name[..]).unwrap().name.unwrap().text)
    }

    fn say(&mut self, body: &str) {
        self.sent += 1;
        let kind = Some(payload::Kind::Text(Text { body: body.into(), ..Text::default() }));
        let plaintext =
            [vec![1], Payload { version: 1, kind, ..Payload::default() }.encode_to_vec()].concat();
        let message =
            self.keys.encrypt_application_message(&plaintext, self.sent.to_be_bytes().into());
        let ciphertext = message.unwrap().to_bytes().unwrap().into();
        self.line.send(vec![Post { group: self.group, ciphertext, ..Default::default() }.into()]);
        while self.saved < self.sent {
            assert_eq!(self.step(), None);
        }
    }

    fn next_message(&mut self) -> String {
        std::iter::repeat_with(|| self.step()).flatten().next().unwrap()
    }

    fn step_until(&mut self, members: usize) {
        while self.keys.roster().members().len() != members {
            self.step();
        }
    }

    fn rotate(&mut self) {
        let (group, epoch) = (self.group, self.keys.current_epoch());
        self.line.send(vec![Ask { group, need: Need::Turn.into(), ..Ask::default() }.into()]);
        while self.keys.current_epoch() == epoch {
            assert_eq!(self.step(), None);
        }
    }

    fn code(&self) -> String {
        let hash = self
            .keys
            .export_secret(b"hawser agreement", &self.seniority(self.keys.roster()), 32)
            .unwrap();
        let digits = |bytes: &[u8; 4]| format!("{:05} ", u32::from_be_bytes(*bytes) % 100_000);
        hash.as_chunks().0.iter().map(digits).collect()
    }

    /// Handles one notice, and returns it if it was another's message.
    fn step(&mut self) -> Option<String> {
        // A turn can run out while the test runs a command. The commit must then wait for the next
        // turn, or else its repeat comes after it. Its callers still wait for it to be logged.
        let is_late = |it: &Refusal| {
            let is_repeat = it.reason() == Reason::WrongEpoch && self.repeated == Some(it.number);
            it.subject() == Subject::Commit && (it.reason() == Reason::Queued || is_repeat)
        };
        match hear_past(&mut self.line, is_late) {
            Kind::Turn(turn) => self.turn = Some(turn),
            Kind::PackedMessage(packed) => {
                let (ciphertext, sequence) = unpack(self.group, packed);
                return Some(self.read(&ciphertext, sequence));
            }
            Kind::Record(record) => match record.body? {
                Body::Message(own) if own.sender == self.device => self.saved = own.sequence,
                Body::Message(_) => panic!("Hawser's own messages come packed"),
                Body::Commit(commit) => {
                    commit
                        .proposals
                        .iter()
                        .chain([&commit.commit])
                        .for_each(|it| drop(self.take(it)));
                }
                Body::Departure(_) | Body::Creation(_) | Body::GapNote(_) => {}
            },
            _ => {}
        }
        if let Some(turn) = self.turn.take_if(|turn| turn.epoch == self.keys.current_epoch()) {
            self.commit(&turn);
        }
        None
    }

    fn take(&mut self, message: &[u8]) -> ReceivedMessage {
        self.keys.process_incoming_message(MlsMessage::from_bytes(message).unwrap()).unwrap()
    }

    fn read(&mut self, ciphertext: &[u8], sequence: u64) -> String {
        let ReceivedMessage::ApplicationMessage(message) = self.take(ciphertext) else { panic!() };
        assert_eq!(message.authenticated_data[..8], sequence.to_be_bytes());
        let [7, words @ ..] = message.data() else { panic!("only plain words are sent") };
        let words = str::from_utf8(words).unwrap();
        let sender = self.keys.member_at_index(message.sender_index).unwrap();
        format!("{}: {}", certificate(&sender.signing_identity).grant.handle, words)
    }

    fn commit(&mut self, turn: &Turn) {
        if self.keys.has_pending_commit() {
            self.repeated = Some(self.offered.epoch);
            return self.line.send(vec![self.offered.clone().into()]);
        }
        turn.proposals.iter().for_each(|proposal| drop(self.take(proposal)));
        let members = self.keys.roster().members();
        let note = RollNote { roll_hash: self.entries.hash().into(), reservations: Vec::new() };
        let data = [turn.warrants.encode_to_vec(), note.encode_to_vec()].concat();
        let packages =
            Vec::from_iter(turn.seat.iter().map(|it| MlsMessage::from_bytes(it).unwrap()));
        let newcomers =
            packages.iter().map(|it| device_id(it.as_key_package().unwrap().signing_identity()));
        self.since.extend(newcomers.map(|device| (device, turn.epoch + 1)));
        let mut leaves = Vec::new();
        for member in members {
            let device = device_id(&member.signing_identity);
            if turn.remove.contains(&device) {
                let has_ended = turn.warrants.revocations.iter().any(|it| it.device == device);
                let grant = certificate(&member.signing_identity).grant;
                self.entries.note_loss(&grant, self.since[&device], has_ended);
                leaves.push(member.index);
            }
        }
        let build = |keys: &mut Group<C>, extensions| {
            let builder = keys
                .commit_builder()
                .authenticated_data(data.clone())
                .set_group_info_ext(extensions);
            let builder =
                packages.iter().fold(builder, |it, new| it.add_member(new.clone()).unwrap());
            leaves
                .iter()
                .fold(builder, |it, leaf| it.remove_member(*leaf).unwrap())
                .build()
                .unwrap()
        };
        // A trial shows where the newcomers sit, on which the Welcome's hash of seniorities depends.
        let mut trial = self.keys.clone();
        build(&mut trial, <_>::default());
        trial.apply_pending_commit().unwrap();
        let hashes = Extension::new(SENIORITY.into(), self.seniority(trial.roster()));
        let built = build(&mut self.keys, vec![hashes].into());
        let commit = built.commit_message.to_bytes().unwrap();
        let hash = |bytes: &[u8]| suite().hash(bytes).unwrap();
        let mut cited: Vec<_> = turn.proposals.iter().map(|proposal| hash(proposal)).collect();
        cited.sort();
        let content = [hash(&commit), hash(&[]), cited.concat()].concat();
        let commit = Commit {
            signature: sign_content(&self.key, "hawser commit", content).into(),
            group: self.group,
            epoch: turn.epoch,
            commit: commit.into(),
            proposals: turn.proposals.clone(),
            group_info: self.next_group_info().to_bytes().unwrap().into(),
            welcome: built.welcome_messages.iter().flat_map(|it| it.to_bytes().unwrap()).collect(),
        };
        self.offered = commit.clone();
        self.line.send(vec![commit.into()]);
    }

    /// The group info that follows its pending commit, with the hash of when each member joined.
    fn next_group_info(&self) -> MlsMessage {
        let mut next = self.keys.clone();
        next.apply_pending_commit().unwrap();
        let extensions =
            vec![Extension::new(SENIORITY.into(), self.seniority(next.roster()))].into();
        next.group_info_message_allowing_ext_commit_with_extensions(false, extensions).unwrap()
    }

    fn seniority(&self, roster: mls_rs::group::Roster) -> Vec<u8> {
        let members = roster.members();
        let leaves = (members.last().unwrap().index as usize + 1).next_power_of_two();
        let mut level = vec![vec![0; 32]; leaves];
        for member in members {
            let since = self.since[&device_id(&member.signing_identity)];
            level[member.index as usize][..8].copy_from_slice(&since.to_be_bytes());
        }
        while level.len() > 1 {
            let parent = |pair: Vec<u8>| match pair == [0; 64] {
                true => vec![0; 32],
                false => suite().hash(&pair).unwrap(),
            };
            level = level.chunks(2).map(|pair| parent(pair.concat())).collect();
        }
        level.extend((!self.entries.is_empty()).then(|| self.entries.hash()));
        level.concat()
    }
}

fn device_id(identity: &SigningIdentity) -> DeviceId {
    let account = certificate(identity).grant.account.to_bytes();
    let hashed = [b"hawser device", &account[..], &identity.signature_key].concat();
    [&suite().hash(&hashed).unwrap()[..14], &account[14..]].concat()[..].try_into().unwrap()
}

fn certificate(identity: &SigningIdentity) -> Certificate {
    Certificate::decode(identity.credential.as_basic().unwrap().identifier()).unwrap()
}
