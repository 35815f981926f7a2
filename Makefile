.PHONY: demo dist web bindings test-bindings bench-bot test-web test-alerts bench-web pictures setup wasm-check test lint soak mutants bench month fuzz deny audit promises bugs

# Where scripts/setup puts Node.js, promtool and Rust, if it has to.
export PATH := $(CURDIR)/target/tools/node_modules/.bin:$(CURDIR)/target/tools/bin:$(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

TARGET := $(abspath $(or $(CARGO_TARGET_DIR),target))
HAWSER := $(TARGET)/debug/hawser
BROWSER_TESTS := scripts/setup browser && cd web && npm run -s lint && HAWSER=$(HAWSER) npm -s test

## demo: three relays and a few dockworkers, left running for you to join (ONCE=1 exits instead)
demo: setup
	@[ -n "$(ONCE)" ] || scripts/build-web web-demo || echo "The demo goes on without the web app." & \
		cargo build --locked -p hawser-cli; built=$$?; wait; exit $$built
	@ONCE=$(ONCE) exec scripts/demo $(HAWSER) web/dist

## web: the web app, into web/dist
web: setup
	scripts/build-web

## dist: a Debian package, a plain archive and the Python wheel, into target/dist (BIN=DIR packs what is built there)
dist: web
	$(if $(BIN),,cargo build --release --locked -p hawser-cli -p hawser-ffi)
	scripts/build-dist $(or $(BIN),$(TARGET)/release)/hawser $(TARGET)/dist
	scripts/build-bindings $(or $(BIN),$(TARGET)/release)
	scripts/build-wheel $(or $(BIN),$(TARGET)/release) $(TARGET)/dist

## bindings: the client library for Kotlin and Python, into target/release/bindings
bindings: setup
	cargo build --release --locked -p hawser-ffi
	scripts/build-bindings $(TARGET)/release

## setup: installs a C compiler and Rust, if they are missing
setup:
	@scripts/setup

# Tests of real processes mostly wait, so a large machine runs the rest beside them, at a priority
# that cannot starve them. A small one takes the lanes in turn.
LANES ?= $(shell [ "$$(nproc 2>/dev/null || echo 1)" -ge 16 ] && echo 8 || echo 1)
TEST_LANES := lane-runs lane-relays lane-cluster lane-units lane-rest lane-bindings lane-browser lane-lint lane-alerts lane-audit
.PHONY: test-build setup-bindings $(TEST_LANES)
# Every lane selects all crates, as fewer would be built again with other features. Cargo must not
# take the number of lanes for its own limit.
CARGO_TEST := MAKEFLAGS= cargo test --no-fail-fast --workspace --locked --features planted-bugs
SUITES := $(notdir $(basename $(wildcard crates/*/tests/*.rs testing/*/tests/*.rs)) \
	$(patsubst %/main.rs,%,$(wildcard crates/*/tests/*/main.rs testing/*/tests/*/main.rs)))

## test: formatting, lints and every test
test: setup
	@$(MAKE) -k -j$(LANES) $(if $(filter-out 1,$(LANES)),$(if $(filter output-sync,$(.FEATURES)),-O)) $(TEST_LANES)

test-build:
	$(CARGO_TEST) --no-run --lib --bins --tests --examples
	MAKEFLAGS= cargo build --workspace --locked --features planted-bugs --lib --example crowd

lane-runs lane-relays: lane-%: test-build
	$(CARGO_TEST) --test $*

lane-cluster: test-build
	nice -n 19 env $(CARGO_TEST) --test cluster

lane-units: test-build
	nice -n 19 env $(CARGO_TEST) --lib --bins
	nice -n 19 env $(CARGO_TEST) --doc

lane-rest: test-build
	nice -n 19 env $(CARGO_TEST) $(addprefix --test=,$(filter-out runs relays cluster,$(SUITES)))

lane-bindings: test-build setup-bindings
	scripts/test-bindings $(TARGET)/debug

# Building the web app may run the package manager too.
setup-bindings: web
	@nice -n 19 scripts/setup kotlin

lane-browser: web lane-relays setup-bindings
	@$(BROWSER_TESTS)

# Clippy locks the build directory, so it lets the other lanes start first.
lane-lint: lane-relays
	@MAKEFLAGS= nice -n 19 $(MAKE) lint

lane-audit: lane-bindings
	python3 -B audit/forgeries.py

# Two lanes must not run the package manager at once.
lane-alerts: lane-browser
	@$(MAKE) test-alerts

## test-alerts: only the alert rules' tests
test-alerts:
	@scripts/setup alerts
	promtool check config deploy/prometheus/prometheus.yml
	promtool test rules deploy/prometheus/alerts.test.yml

## test-web: only the web app's tests, in Chromium and Firefox against real relays
test-web: web
	cargo build --locked -p hawser-cli --bin hawser --example crowd
	@$(BROWSER_TESTS)

## test-bindings: only the Kotlin and Python bindings' tests, against real relays
test-bindings: setup
	cargo build --locked -p hawser-cli -p hawser-ffi
	scripts/test-bindings $(TARGET)/debug

## bench-bot: how many messages a second the Python bot answers (RATE=N offers so many)
bench-bot: bindings
	cargo build --release --locked -p hawser-cli
	HAWSER=$(TARGET)/release/hawser PYTHONPATH=$(TARGET)/release/bindings \
		python3 -B crates/ffi/tests/bot_speed.py 20000 $(RATE)

## bench: a minute of the main job, on 32 cores; the report goes to target/bench
bench: setup
	cargo build --release --locked -p hawser-cli -p hawser-harness
	target/release/hawser-load run workloads/harbor-day.toml --out target/bench

# Caches and logs in proportion to the workload, so that they fill in its first days as they would at full size.
MONTH_SETTINGS := [limits] page_cache_mib=2 [cluster] snapshot_kib=1024 \
	[archive] recent_mib=4 cache_mib=4 keeper_mib=8

## month: 35 accelerated days on real relays, in 13 minutes on 8 cores; the report goes to target/month
month: setup
	cargo build --release --locked -p hawser-cli -p hawser-harness
	target/release/hawser-load run workloads/month.toml --out target/month \
		$(foreach line,$(MONTH_SETTINGS),'--relay-toml=$(line)')

## bench-web: the web app's size, and its speed in a group of 8,000
bench-web: web
	cargo build --locked -p hawser-cli --bin hawser --example crowd --example backlog
	@export KIND=measure; $(BROWSER_TESTS)

## pictures: takes the web app's pictures in docs/ again
pictures: web
	cargo build --locked -p hawser-cli
	@export KIND=pictures; $(BROWSER_TESTS)

## audit: faults under load, checked from outside (BIN=DIR uses binaries already built; SEED=N repeats a seed)
audit: $(if $(BIN),,setup)
	$(if $(BIN),,cargo build --release --locked -p hawser-cli -p hawser-harness)
	python3 audit/run.py $(or $(BIN),$(or $(CARGO_TARGET_DIR),target)/release) $(if $(SEED),--seed $(SEED))

## promises: the scripts behind audit/promise-list.md, as root, in about an hour (BIN=DIR as above); without BIN, then `bugs`
promises: $(if $(BIN),,setup)
	$(if $(BIN),,cargo build --release --locked -p hawser-cli -p hawser-harness)
	@scripts/setup alerts
	audit/promises/all.sh $(or $(BIN),$(or $(CARGO_TARGET_DIR),target)/release)
	$(if $(BIN),,@$(MAKE) bugs)

HAWSER_OLD ?= $(TARGET)/a4df72f/target/release
HAWSER_PREVIOUS ?= $(TARGET)/414cbc76/target/release
HAWSER_LAST ?= $(TARGET)/598afa08/target/release

# An earlier release's programs.
$(TARGET)/%/target/release/hawser:
	mkdir -p $(TARGET)/$* && git archive $* | tar -x -C $(TARGET)/$*
	cd $(TARGET)/$* && cargo build --release --locked --target-dir target -p hawser-cli -p hawser-harness

## bugs: the scripts that show particular bugs, as root (IDS=... picks some; see audit/README.md)
bugs: web bindings $(HAWSER_OLD)/hawser $(HAWSER_PREVIOUS)/hawser $(HAWSER_LAST)/hawser
	cargo build --release --locked -p hawser-cli -p hawser-harness
	HAWSER_OLD=$(HAWSER_OLD) HAWSER_PREVIOUS=$(HAWSER_PREVIOUS) HAWSER_LAST=$(HAWSER_LAST) audit/bugs/run.py $(TARGET)/release $(IDS)

SEEDS ?= 10000
# Optimised, but with every assertion and overflow check on.
SOAK := --profile soak --locked

## soak: SEEDS fresh seeds of the whole system's simulator, and more of the log's and the archive's
soak:
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $(SEEDS)
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 20)) --crowd
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 10)) --small-disks
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 10)) --people
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 10)) --people --direct
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 5)) --hostile
	cargo run $(SOAK) -p hawser-sim -- soak --seeds $$(($(SEEDS) / 5)) --edges
	cargo run $(SOAK) -p hawser-sim --features planted-bugs -- soak --seeds $$(($(SEEDS) / 10)) --upgrade
	OVERLOAD_SEEDS=200 cargo test $(SOAK) -p hawser-sim --test overload whatever_the_seed
	from=$$(date +%s)000000; \
	HAWSER_SEEDS=$$from..$$((from + $(SEEDS))) \
		cargo test $(SOAK) -p hawser-cluster --test cluster soak -- --ignored --nocapture && \
	ARCHIVE_SEEDS=$$from..$$((from + $(SEEDS) / 10)) \
		cargo test $(SOAK) -p hawser-archive --test archive chaos -- --nocapture

## mutants: takes out each defence against hostile members in turn, and sees the simulator notice
mutants:
	scripts/mutants

## lint: rustfmt and clippy, with warnings as errors
lint: setup
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

## wasm-check: the MLS engine builds for browsers
wasm-check:
	scripts/wasm-check

FUZZ_SECONDS ?= 300
FUZZERS := $(patsubst fuzz/fuzz_targets/%.rs,fuzz-%,$(wildcard fuzz/fuzz_targets/*.rs))
CARGO_FUZZ := target/tools/bin/cargo-fuzz
.PHONY: $(FUZZERS)

## fuzz: each fuzzer for FUZZ_SECONDS (`make -j12 fuzz` runs them side by side)
fuzz: $(FUZZERS)

# These two read their input as choices, so tracing comparisons would only slow them, the gate threefold.
fuzz-gate fuzz-histories: FUZZ_BUILD := --no-trace-compares
fuzz-gate: FUZZ_RUN := -max_len=1024

# The fuzzers reach no unsafe code of ours, so there is no sanitizer and stable Rust will do.
$(FUZZERS): fuzz-%: $(CARGO_FUZZ)
	RUSTC_WRAPPER=$(CURDIR)/scripts/fuzz-rustc $(CARGO_FUZZ) run --release --debug-assertions --sanitizer none $(FUZZ_BUILD) $* -- \
		$(FUZZ_RUN) -max_total_time=$(FUZZ_SECONDS) -timeout=10 -rss_limit_mb=512 -print_final_stats=1

$(CARGO_FUZZ):
	cargo install cargo-fuzz --version 0.13.2 --locked --root target/tools

CARGO_DENY := target/tools/bin/cargo-deny

## deny: the dependencies' licences, sources and advisories (it fetches the RustSec database)
deny: $(CARGO_DENY)
	$(CARGO_DENY) check licenses sources advisories

$(CARGO_DENY):
	cargo install cargo-deny --version 0.22.3 --locked --root target/tools
