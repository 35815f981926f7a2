.PHONY: wasm-check test lint bench

## test: formatting, lints and every test
test: lint
	cargo test --workspace --locked

## bench: a minute of the main job, on 32 cores; the report goes to target/bench
bench:
	cargo build --release --locked -p hawser-cli -p hawser-harness
	target/release/hawser-load run workloads/harbor-day.toml --out target/bench

## lint: rustfmt and clippy, with warnings as errors
lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

## wasm-check: the MLS engine builds for browsers
wasm-check:
	scripts/wasm-check
