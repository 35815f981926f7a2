//! Subscribes a command-line device to pushes, which no command does, for `fixtures/write-people`.
//!
//! Usage: `subscribe HOME KEY_FILE ENDPOINT`. Nobody can decrypt the pushes.

use std::error::Error;

use aws_lc_rs::agreement::{ECDH_P256, PrivateKey};
use hawser_client::native::{Client, Secret};
use hawser_protocol::wire::PushSubscription;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, home, key_file, endpoint] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: subscribe HOME KEY_FILE ENDPOINT".into());
    };
    let key = PrivateKey::generate(&ECDH_P256)?.compute_public_key()?;
    let subscription = PushSubscription {
        endpoint: endpoint.clone(),
        p256dh: key.as_ref().to_vec().into(),
        auth: vec![9; 16].into(),
        app_url: "https://app.example/".into(),
    };
    let client = Client::open(home, Secret::KeyFile(key_file.into())).await?;
    client.catch_up().await?;
    client.subscribe_push(subscription).await?;
    client.close().await;
    Ok(())
}
