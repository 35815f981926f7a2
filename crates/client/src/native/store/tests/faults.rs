//! Bug YC3: a database that is locked or full for a while does not end its client.

use hawser_protocol::wire::Policy;

use super::*;
use crate::native::Client;

/// A client that has no relay to reach, and a group of its own.
async fn scene() -> (TempDir, Client, GroupId) {
    let (dir, _) = damage::scene();
    let client = Client::open(dir.path(), Secret::KeyFile(dir.path().join("key"))).await.unwrap();
    let group = client.create_group("Quay", Policy::open()).await.unwrap().group;
    (dir, client, group)
}

async fn set(client: &Client, pragma: &'static str) {
    client.handle.read(move |store| Ok(store.db.execute_batch(pragma)?)).await.unwrap();
}

/// Sends this, and says how many messages are then queued.
async fn send(client: &Client, group: GroupId, words: &str) -> Result<usize, Error> {
    client.send(group, &Payload::text(words)).await?;
    client.inspect_group(group, |it| it.pending().count()).await
}

#[tokio::test]
async fn calls_fail_while_the_disk_is_full_and_work_once_it_has_room() {
    let (_dir, client, group) = scene().await;
    let ticket = client.send(group, &Payload::text("before")).await.unwrap();
    set(&client, "PRAGMA max_page_count = 1").await;
    let long = "x".repeat(30_000);
    // Whoever is waiting for the relays is told too.
    let (waited, sent) = tokio::join!(biased; client.outcome(ticket), send(&client, group, &long));
    assert!(matches!((waited, sent), (Err(Error::Database(_)), Err(Error::Database(_)))));
    set(&client, "PRAGMA max_page_count = 1000000").await;
    assert_eq!(send(&client, group, &long).await.unwrap(), 2);
    client.state().wait_for(|it| it.failure.is_none()).await.unwrap();
}

#[tokio::test]
async fn calls_fail_while_another_process_is_in_a_transaction_and_work_afterwards() {
    let (dir, client, group) = scene().await;
    set(&client, "PRAGMA busy_timeout = 10").await;
    let other = connect(dir.path()).unwrap();
    other.execute_batch("BEGIN EXCLUSIVE").unwrap();
    assert!(matches!(send(&client, group, "meanwhile").await, Err(Error::Database(_))));
    client.state().wait_for(|it| it.failure.is_some()).await.unwrap();
    other.execute_batch("COMMIT").unwrap();
    assert_eq!(send(&client, group, "afterwards").await.unwrap(), 1);
}
