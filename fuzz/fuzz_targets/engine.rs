//! The MLS engine's decoders alone, which is far quicker than `decoders`, as nothing is verified.

#![no_main]

use hawser_fuzz::Inlets::Decoders;
use hawser_mls::wire::PublicMessage;
use hawser_mls::{GroupInfo, KeyPackage, PrivateMessage, Welcome};

libfuzzer_sys::fuzz_target!(init: Decoders.seed("engine"), |data: &[u8]| {
    // The seeds begin with the number of an inlet.
    let data = data.get(1..).unwrap_or_default();
    drop((PublicMessage::from_bytes(data), PrivateMessage::parse(data), Welcome::from_bytes(data)));
    drop((GroupInfo::from_bytes(data), KeyPackage::from_bytes(data)));
});
