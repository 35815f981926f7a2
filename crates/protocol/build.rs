//! Compiles the schema, with no system `protoc`.

use prost_types::field_descriptor_proto::Label;

const FILES: [&str; 10] = [
    "identity", "block", "group", "policy", "push", "restart", "request", "notice", "payload",
    "backup",
];
const IDS: [&str; 3] = [".hawser.v1.AccountId", ".hawser.v1.DeviceId", ".hawser.v1.GroupId"];
/// Absent, these read as their default, which spares every reader an `Option`.
const NEVER_OPTIONAL: &[&str] = &[
    ".hawser.v1.AccountId",
    ".hawser.v1.ListHead",
    ".hawser.v1.DeviceList",
    ".hawser.v1.Stamp",
    ".hawser.v1.DeviceId",
    ".hawser.v1.GroupId",
    ".hawser.v1.Grant",
    ".hawser.v1.Federation",
    ".hawser.v1.Shelf",
    ".hawser.v1.Warrants",
    ".hawser.v1.Post",
    ".hawser.v1.Addition",
    ".hawser.v1.Awaited",
];
/// These are also kept in relays' snapshots and devices' databases.
const STORED: &[&str] = &[
    "AccountId",
    "Amendment",
    "Attachment",
    "ClerkRevocation",
    "Close",
    "Countersignature",
    "Stamp",
    "Delegation",
    "DeviceId",
    "Federation",
    "Grant",
    "GroupId",
    "GroupName",
    "LabelText",
    "LabelTexts",
    "ListHead",
    "NodeCount",
    "OperatorRevocation",
    "Policy",
    "PushCursor",
    "PushSubscription",
    "Relay",
    "Removal",
    "Renew",
    "Retention",
    "Revocation",
    "Sibling",
    "SignedCount",
    "Warrants",
];

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut schema = protox::compile(FILES.map(|f| format!("hawser/v1/{f}.proto")), ["proto"])?;
    let messages = schema.file.iter_mut().flat_map(|file| &mut file.message_type);
    for field in messages.flat_map(|message| &mut message.field) {
        let plain = field.label() == Label::Optional && field.oneof_index.is_none();
        if plain && NEVER_OPTIONAL.contains(&field.type_name()) {
            field.set_label(Label::Required);
        }
    }

    let mut config = prost_build::Config::new();
    config
        .bytes(["."])
        .skip_debug(IDS.iter().chain(&[".hawser.v1.Invitation", ".hawser.v1.Attachment"]));
    config.boxed(".hawser.v1.Frozen.Awaiting.plan").boxed(".hawser.v1.Ready.retention");
    // Every Request is as large as the largest kind.
    config.boxed(".hawser.v1.Hello.link").boxed(".hawser.v1.Enrolment.link");
    config.boxed(".hawser.v1.Ask.query").boxed(".hawser.v1.PushReport.subscription");
    config.boxed(".hawser.v1.Chunk.rest.entry").boxed(".hawser.v1.Chunk.rest.range");
    config.boxed(".hawser.v1.Grant.clerk").boxed(".hawser.v1.Hello.recovery");
    config.boxed(".hawser.v1.Lookup.administered").boxed(".hawser.v1.Found.next_place");
    config.boxed(".hawser.v1.Hello.node_count").boxed(".hawser.v1.Lookup.node_count");
    config.boxed(".hawser.v1.Claim.node_count").boxed(".hawser.v1.Lookup.range");
    config.boxed(".hawser.v1.LastKnown.roll").boxed(".hawser.v1.Entry.lineage");
    config.boxed(".hawser.v1.Request.kind.give_back");
    for id in IDS {
        config.type_attribute(id, "#[derive(PartialOrd, Ord)]");
    }
    config.type_attribute(".hawser.v1.Policy", "#[derive(Eq)]");
    for name in STORED {
        let derive = "#[derive(serde::Serialize, serde::Deserialize)]";
        config.type_attribute(format!(".hawser.v1.{name}"), derive);
    }
    config.field_attribute(".hawser.v1.Grant.restart_nonce", "#[serde(default)]");
    Ok(config.compile_fds(schema)?)
}
