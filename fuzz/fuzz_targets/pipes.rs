//! The frames that carry an edge's link, however they are cut, with what its two processes say in them.

#![no_main]

use hawser_fuzz::sow;

const SAID: [&str; 5] = [
    r#"{"Hello":{"protocol":6,"version":"1","region":"r","address":"a:1"}}"#,
    r#"{"Report":{"connections":1,"room":1,"delay_ms":1,"is_serving":true,"is_draining":false,"certificate_expires_s":1}}"#,
    r#"{"Welcome":{"protocol":6,"push_key":"04ff","push_hosts":["a"]}}"#,
    r#"{"Members":[{"name":"a","region":"r","address":"a:1"}]}"#,
    r#"{"Refused":"no"}"#,
];

fn seed() {
    let frame =
        |kind, body: &[u8]| [&(body.len() as u32).to_be_bytes()[..], &[kind], body].concat();
    for (at, said) in SAID.iter().enumerate() {
        let stream = [frame(0, b"core"), frame(1, said.as_bytes())].concat();
        assert_eq!(hawser_relay::fuzzing::pipe(&stream), 2, "{said}");
        sow("pipes", &at.to_string(), &stream);
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |data: &[u8]| {
    hawser_relay::fuzzing::pipe(data);
});
