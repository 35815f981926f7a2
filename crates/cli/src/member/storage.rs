//! `hawser storage`.

use anyhow::Result;
use bytesize::ByteSize;
use hawser_client::Storage;
use indicatif::DecimalBytes;
use serde_json::json;

use super::session::Session;

/// Show how much this device's messages and files take, or limit that
///
/// Beyond the limit the oldest are deleted for good, in any group, read or not. A gap marks their place.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The most to keep, such as 500MB, or "none"
    // This bounds the device's database. It is off because it deletes messages for good. Set it on a
    // device that is short of room. See journal/decisions/a-limit-trims-the-oldest.md.
    #[arg(long, value_name = "SIZE", value_parser = limit)]
    limit: Option<Limit>,
}

#[derive(Clone)]
struct Limit(Option<u64>);

fn limit(text: &str) -> Result<Limit, String> {
    if text.eq_ignore_ascii_case("none") {
        return Ok(Limit(None));
    }
    match text.parse() {
        Ok(ByteSize(bytes)) if bytes >= Storage::LEAST_LIMIT_BYTES => Ok(Limit(Some(bytes))),
        _ => Err("give a size of at least 1MB, such as 500MB or 2GB, or \"none\"".into()),
    }
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    if let Some(Limit(bytes)) = args.limit {
        session.client.set_storage_limit(bytes).await?;
    }
    let Storage { used_bytes, limit_bytes } = session.client.storage().await?;
    let limit = limit_bytes.map_or("There is no limit".into(), |it| {
        format!("The oldest are deleted beyond {}", DecimalBytes(it))
    });
    let text = format!("Messages and files take {}. {limit}.", DecimalBytes(used_bytes));
    session.say(json!({ "used_bytes": used_bytes, "limit_bytes": limit_bytes }), text)
}
