.PHONY: wasm-check test lint

## test: formatting, lints and every test
test: lint
	cargo test --workspace --locked

## lint: rustfmt and clippy, with warnings as errors
lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

## wasm-check: the MLS engine builds for browsers
wasm-check:
	scripts/wasm-check
