//! Issuing, listing and revoking operators' certificates.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use hawser_mls::SigningKey;
use hawser_protocol::Authority;
use hawser_relay::admin::{Operator, OperatorsReport, Order, OrderError, Status};
use hawser_relay::federation::{Directory, Member, RevokedOperators, load_authority};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::Value;

use crate::fleet::{Fleet, eventually};

fn directory(fleet: &Fleet, folder: &str) -> Directory {
    Directory::open(&fleet.dir.path().join(folder)).unwrap()
}

/// Goes by a node's first answer, however soon after it starts that is.
fn is_obeyed(fleet: &Fleet, operator: &Operator, node: usize) -> bool {
    eventually("an answer", || {
        match operator.order::<Status>(&fleet.federation.nodes[node], &Order::Status) {
            Ok(_) => Some(true),
            Err(OrderError::Revoked) => Some(false),
            Err(_) => None,
        }
    })
}

#[test]
fn a_revoked_operator_is_refused_by_every_relay_whatever_becomes_of_their_disks() {
    let mut fleet = Fleet::start(3, "");
    let [ana, ben] = ["ana", "ben"].map(|name| {
        fleet.admin(&["certify-operator", name]);
        Operator::load(&directory(&fleet, &format!("operators/{name}"))).unwrap()
    });
    fleet.admin_refuses(&["certify-operator", "ana"], "choose another name");
    fleet.admin_refuses(&["revoke-operator", "anna"], "no operator is");
    fleet.admin_refuses(&["--federation=operators/ana", "revoke-operator", "--all"], "authority");
    fleet.admin(&["--federation=operators/ana", "people"]);

    // Nobody copies the new `federation.toml` to the nodes.
    let file = fs::read(fleet.path(0, "federation.toml")).unwrap();
    fleet.end(2, "KILL");
    assert!(fleet.admin(&["revoke-operator", "ana"]).contains("n2 did not confirm"));
    (0..3).for_each(|node| fs::write(fleet.path(node, "federation.toml"), &file).unwrap());
    assert!(!is_obeyed(&fleet, &ana, 0) && !is_obeyed(&fleet, &ana, 1));
    fleet.launch(2);
    assert!(!is_obeyed(&fleet, &ana, 2), "the node that was down");
    fleet.await_ready(2);

    fleet.end(1, "KILL");
    ["data", "learned"].iter().for_each(|it| fs::remove_dir_all(fleet.path(1, it)).unwrap());
    fleet.launch(1);
    assert!(!is_obeyed(&fleet, &ana, 1), "the node that lost everything");
    assert!((0..3).all(|node| is_obeyed(&fleet, &ben, node)));
    let refused = fleet.hawser(&["admin", "--federation=operators/ana", "status"]);
    assert_eq!(refused.status.code(), Some(3), "{refused:?}");
    let listed = fleet.admin(&["operators", "--json"]);
    let listed = listed.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    assert_eq!(listed.inspect(|it| assert_eq!(it["revoked"], it["name"] == "ana")).count(), 3);

    (0..3).for_each(|node| _ = fleet.end(node, "KILL"));
    fs::remove_dir_all(fleet.path(2, "data")).unwrap();
    fleet.launch(2);
    assert!(!is_obeyed(&fleet, &ana, 2), "an emptied node with no peer");
    // With no majority, it holds wherever it can be given.
    assert_eq!(fleet.hawser(&["admin", "revoke-operator", "ben"]).status.code(), Some(10));
    assert!(!is_obeyed(&fleet, &ben, 2));
}

#[test]
fn revoking_every_operator_ends_forgotten_certificates_and_locks_out_nobody_with_the_authority() {
    let fleet = Fleet::start(1, "");
    let own = || Operator::load(&directory(&fleet, "")).unwrap();
    let forgotten = own();
    directory(&fleet, "").renew_operator(std::time::Duration::from_secs(3600)).unwrap();
    let copied = own();
    fleet.admin(&["revoke-operator", "--all"]);
    assert!(!is_obeyed(&fleet, &forgotten, 0) && !is_obeyed(&fleet, &copied, 0));
    fleet.admin(&["certify-operator", "next"]);
    fleet.admin(&["--federation=operators/next", "people"]);

    let (copied, id) = (own(), Operator::certificate_in(&directory(&fleet, "")).unwrap().id);
    let stranger = Authority::new(SigningKey::from_seed(&[1; 32]));
    let forged = Order::RevokeOperators(RevokedOperators::new(&stranger, &[id], u64::MAX));
    assert!(copied.order::<OperatorsReport>(&fleet.federation.nodes[0], &forged).is_err());
    assert!(is_obeyed(&fleet, &copied, 0));
    fleet.admin(&["revoke-operator", &id.to_string()]);
    assert!(!is_obeyed(&fleet, &copied, 0) && is_obeyed(&fleet, &own(), 0));
}

#[test]
fn a_connection_that_was_open_before_its_operators_revocation_is_not_obeyed() {
    let fleet = Fleet::start(1, "");
    let (own, node) = (directory(&fleet, ""), &fleet.federation.nodes[0]);
    let authority = load_authority(&own.path, &own.federation).unwrap();
    let mut names = (0..).map(|number| format!("o{number}"));
    // On a busy machine the relay may hang up first, which shows nothing.
    let answer = eventually("an answer", || {
        let theirs = own.certify_operator(&names.next()?, crate::fleet::TIMEOUT).unwrap();
        let ([chain, key], mut roots) = (theirs.operator_files(), rustls::RootCertStore::empty());
        roots.add(own.federation.root()).unwrap();
        let chain = vec![CertificateDer::from_pem_file(chain).unwrap()];
        let tls = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
        let tls = tls.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(key).unwrap());
        let tls = rustls::ClientConnection::new(Arc::new(tls.unwrap()), "n0".try_into().unwrap());
        let socket = TcpStream::connect(&node.admin_address).unwrap();
        let mut stream = rustls::StreamOwned::new(tls.unwrap(), socket);
        stream.write_all(b"POST /v1/order HTTP/1.1\r\nContent-Length: 8\r\n\r\n").ok()?;

        let id = Operator::certificate_in(&theirs).unwrap().id;
        let order = Order::RevokeOperators(RevokedOperators::new(&authority, &[id], 0));
        Operator::load(&own).unwrap().order::<OperatorsReport>(node, &order).ok()?;
        let mut answer = String::new();
        stream.write_all(b"\"status\"").and_then(|()| stream.read_to_string(&mut answer)).ok()?;
        Some(answer)
    });
    assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");
}

/// As a node, its key would outlast a revocation. And no folder could take up such a list.
#[test]
fn an_operator_can_list_neither_itself_as_a_node_nor_one_that_spoils_other_folders() {
    let fleet = Fleet::start(1, "");
    fleet.admin(&["certify", &format!("n1,r0,{}", fleet.address(1))]);
    let own = directory(&fleet, "");
    let (operator, nodes) = (Operator::load(&own).unwrap(), &own.federation.nodes);
    for name in ["operator.invalid", "no such name", "N0"] {
        let add = Order::Add(Member { name: name.into(), ..nodes[1].clone() });
        let answer = operator.order::<bool>(&nodes[0], &add);
        assert!(matches!(answer, Err(OrderError::Refused(_))), "{name}: {answer:?}");
    }
}
