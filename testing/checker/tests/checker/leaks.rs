//! P8: whatever way a plaintext or a secret is spelt, wherever it lies, the search finds it.

use base64::prelude::*;
use hawser_checker::{Promise, Search};
use hawser_workload::{DeviceId, Stamp, Time};

use crate::model::digest;
use crate::{HALL, Run, broken, smoke};

fn noise(seed: u32, length: usize) -> Vec<u8> {
    (0..).flat_map(|block: u32| digest((seed, block)).0).take(length).collect()
}

fn spellings(bytes: &[u8]) -> Vec<Vec<u8>> {
    let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    let mut texts = vec![format!("key={hex}"), format!("F{}", hex.to_uppercase())];
    texts.extend([format!("{bytes:?}"), format!("{bytes:02x?}"), bytes.escape_ascii().to_string()]);
    for offset in 0..3 {
        let framed = [&[7; 2][..offset], bytes].concat();
        texts.push(format!("a{}", BASE64_STANDARD.encode(&framed)));
        texts.push(BASE64_URL_SAFE_NO_PAD.encode(&framed));
    }
    let mut wrapped = BASE64_STANDARD.encode(bytes);
    wrapped.insert(11, '\n');
    texts.into_iter().chain([wrapped]).map(String::into_bytes).chain([bytes.to_vec()]).collect()
}

#[test]
fn every_spelling_is_found_and_nothing_else() {
    let (plan, dir) =
        (smoke(&["traffic.bytes_sigma=0", "traffic.bytes_median=1"]), tempfile::tempdir().unwrap());
    let secrets: Vec<Vec<u8>> = (0..5000).map(|seed| noise(seed, 32)).collect();
    let search = Search::new(plan.mark(), &secrets);
    let shortest = plan.plaintext(DeviceId(3), HALL, Stamp { n: 1, at: Time::ZERO });
    let long = smoke(&["traffic.bytes_median=9999"]).plaintext(
        DeviceId(3),
        HALL,
        Stamp { n: 1, at: Time::ZERO },
    );
    std::fs::create_dir(dir.path().join("node")).unwrap();
    let cases =
        [(&shortest[..], 1), (&long[101..124], 1), (&secrets[77], 1), (&noise(9999, 4000), 0)];
    for (bytes, leaks) in cases {
        for spelling in spellings(bytes) {
            let file = [&noise(6000, 1001)[..], &[0], &spelling, &[0], &noise(6001, 500)].concat();
            std::fs::write(dir.path().join("node/log"), file).unwrap();
            let searched = search.run(&[dir.path()]).unwrap();
            assert_eq!(searched.leaks.len(), leaks, "{}", spelling.escape_ascii());
        }
    }
}

#[test]
fn a_leak_across_two_chunks_breaks_the_promise() {
    let (mut run, dir) = (Run::sound(&[]), tempfile::tempdir().unwrap());
    let secret = noise(1, 32);
    let file = [&vec![0; (4 << 20) - 5][..], format!("{secret:?}").as_bytes()].concat();
    std::fs::write(dir.path().join("disk"), &file).unwrap();
    let searched = Search::new(run.plan.mark(), [secret]).run(&[dir.path()]).unwrap();
    assert_eq!((searched.files, searched.bytes), (1, file.len() as u64));
    run.observations.searched = Some(searched);
    assert_eq!(broken(&run.whole()), [Promise::OnlyCiphertext]);
}

#[test]
fn a_missing_disk_is_an_error_and_not_a_clean_one() {
    let dir = tempfile::tempdir().unwrap();
    let search = Search::new(smoke(&[]).mark(), [[1; 16]]);
    assert!(search.run(&[dir.path().join("absent")]).is_err());
}
