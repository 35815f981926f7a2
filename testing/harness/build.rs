//! Compiles the shim that `hawser-load` carries inside itself and preloads into relays.

use std::path::PathBuf;

fn main() {
    const SOURCE: &str = "shim/shim.c";
    println!("cargo::rerun-if-changed={SOURCE}");
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let status = (cc::Build::new().opt_level(2).debug(false).get_compiler().to_command())
        .args(["-shared", "-fPIC", "-Werror", "-U_FORTIFY_SOURCE", SOURCE, "-ldl", "-o"])
        .arg(out.join("shim.so"))
        .status()
        .expect("a C compiler is installed");
    assert!(status.success(), "{SOURCE} did not compile");
}
