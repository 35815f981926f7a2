//! `make mutants` is too slow for CI, but its patches must keep up with the code.

use crate::tree::{assert_none, files, read};

#[test]
fn what_a_mutant_takes_out_is_in_its_file_once() {
    let mut faults = Vec::new();
    for patch in ["testing/sim/mutants", "crates/cluster/mutants"]
        .into_iter()
        .flat_map(|it| files(it, "patch"))
    {
        for part in read(&patch).split("\n--- a/").skip(1) {
            let path = part.lines().next().unwrap();
            for hunk in part.split("\n@@").skip(1) {
                let old = Vec::from_iter(hunk.lines().filter_map(|it| it.strip_prefix('-')));
                if read(path).matches(&old.join("\n")).count() != 1 {
                    faults.push(format!("{} does not fit {path}: {old:?}", patch.display()));
                }
            }
        }
    }
    assert_none(faults);
}
