//! A bot that answers each `!echo WORDS` exactly once, however often it is killed.
//!
//! ```text
//! cargo run -p hawser-client --example echo_bot -- bot bot.key "$(hawser invite echo)"
//! hawser add "Night shift" echo
//! ```
//!
//! After the first time, leave out the invitation.

use hawser_client::native::{Client, Error, Secret};
use hawser_protocol::wire::Payload;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [dir, key] => Client::open(dir, Secret::KeyFile(key.into())).await?,
        [dir, key, code] => {
            Client::enrol(dir, Secret::KeyFile(key.into()), &code.parse()?, 0).await?
        }
        _ => return Err("usage: echo_bot DIR KEY_FILE [INVITATION]".into()),
    };
    let mut reader = client.follow(None, client.bookmark("echo").await?);
    loop {
        let (position, entry) = reader.next().await?;
        let text = entry.incoming().and_then(|message| message.text()).unwrap_or_default();
        if let Some(words) = text.strip_prefix("!echo ") {
            // Killed before the bookmark moves, the bot comes here again with the same key.
            match client.send_once(entry.group, &position.to_string(), &Payload::text(words)).await
            {
                Err(Error::Command(why)) => eprintln!("cannot answer in {}: {why}", entry.group),
                sent => drop(sent?),
            }
        }
        if !reader.has_more() {
            client.set_bookmark("echo", position).await?;
        }
    }
}
