# Every target installs what it needs, and only what is missing: see scripts/.

export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

FIRSTLIGHT := target/release/firstlight
# Exists while the binary is from `make quick`.
IS_QUICK := target/release/.quick
PYTHON := .venv/bin/python
# Each worker of the test suite runs a cluster of its own, so it is given two cores.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 2 : cores > 32 ? 16 : cores / 2)))
# A test that measures waits or memory is given up to four, which nothing else uses.
MEASURED_WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 8 ? 1 : cores > 32 ? 8 : cores / 4)))
CLUSTERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 1 : cores > 8 ? 4 : cores / 2)))
QUICK_TESTS := tests/sql/test_sql_files.py tests/sql/test_sql.py tests/api/test_api.py tests/streams/test_streams.py \
	tests/support/test_harness.py tests/faults/test_fault_checks.py
# These take half a minute each, so only `make test` runs them.
EXHAUSTIVE_TESTS := tests::gate tests::rows tests::splitting no_corruption
DATA_OPTIONS = $(if $(ROWS),--rows $(ROWS)) $(if $(DATA_DIR),--data $(DATA_DIR))

.DEFAULT_GOAL := help
.NOTPARALLEL:
.PHONY: help build quick binary build-with-tests dist demo check test durations lint lint-sources clippy format web
.PHONY: test-rust break-rules test-binary test-measured test-lane chaos audit fuzz fuzz-abuse bench
.PHONY: packages tools rust-tools python-tools web-tools test-tools

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  make %-14s %s\n", $$1, $$2 }' Makefile

build: rust-tools ## Build target/release/firstlight
	cargo build --release --locked
	@rm -f $(IS_QUICK)

quick: rust-tools ## Build it incrementally, after a small change. The targets that test it then do so too, until `make build`
	CARGO_INCREMENTAL=1 cargo build --release --locked
	@touch $(IS_QUICK)

binary: $(if $(wildcard $(IS_QUICK)),quick,build)

# The crates compile one after another, and their tests fill the cores that this leaves idle.
build-with-tests: rust-tools
	cargo build --release --locked --workspace --bins --tests --examples --keep-going

dist: build ## Put a stripped binary in dist/, with two wheels: the Python client alone, and with the engine
	scripts/dist

demo: build ## Generate data, start four nodes, watch the main job, and clean up (STAY=1 keeps the web page up)
	$(FIRSTLIGHT) demo $(if $(STAY),--stay)

check: lint build ## Run formatting, lints and the quicker tests that need no server such as etcd or Kafka
	cargo test --release --locked --workspace -- $(addprefix --skip ,etcd $(EXHAUSTIVE_TESTS)) & rust=$$!; \
	$(PYTHON) -m pytest --quiet --numprocesses $(WORKERS) -k "not etcd" -m "not measured" $(QUICK_TESTS); python=$$?; \
	wait $$rust && exit $$python

test: ## Run formatting, lints and every test, side by side where there is room
	@scripts/install-packages python3=python3
	@python3 tests/runner/pipeline.py

durations: python-tools ## Keep the tests' durations from the last `make test`, by which later runs are scheduled
	PYTHONPATH=tests $(PYTHON) -m runner.durations target/test-logs/*.tsv

lint: lint-sources clippy ## Check formatting and lints

lint-sources: rust-tools python-tools web-tools
	@status=0; for check in "cargo fmt --all --check" ".venv/bin/ruff format --check" ".venv/bin/ruff check" \
		"npm --prefix web run --silent check" .venv/bin/mypy; do \
		echo "$$check"; $$check || { echo "Failed: $$check"; status=1; }; \
	done; exit $$status

clippy: rust-tools
	cargo clippy --quiet --release --locked --workspace --all-targets -- -D warnings

format: rust-tools python-tools web-tools ## Format the sources
	cargo fmt --all
	.venv/bin/ruff check --select I --fix
	.venv/bin/ruff format
	npm --prefix web run --silent format

web: web-tools ## Bundle web/src into web/dist, which the binary holds
	npm --prefix web run --silent build

test-rust: rust-tools test-tools ## Run the crates' own tests
	cargo test --release --locked --workspace --no-fail-fast -- --quiet

break-rules: rust-tools ## Break each of the six rules in turn, and show which check catches it
	scripts/break-rules

test-binary: binary python-tools test-tools ## Test the binary from outside, against DuckDB (ARGS="-k text" picks tests)
	$(PYTHON) -m pytest --numprocesses $(WORKERS) -m "not measured" $(ARGS)

test-measured: binary python-tools test-tools ## The same, for the tests that measure waits or memory
	$(PYTHON) -m pytest --numprocesses $(MEASURED_WORKERS) -m measured $(ARGS)

test-lane: binary python-tools test-tools
	$(PYTHON) -m pytest --numprocesses $(WORKERS) $(LANE_OPTIONS) $(ARGS)

chaos: binary python-tools test-tools ## Strike real clusters with 1,000 faults under load, samples and streams too, and check every promise (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --faults 500 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --samples --faults 100 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --faults 200 --clusters $$((($(CLUSTERS) + 1) / 2)) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --store embedded --faults 100 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --samples --store embedded --faults 50 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --cached --samples --faults 50 --clusters $(CLUSTERS) $(ARGS)

audit: binary python-tools test-tools ## As root, record clusters under load and faults, and check the list of promises (SEED=N)
	@seed=$(or $(SEED),$$(date +%s)); out=$$(mktemp -d); status=0; echo "Seed $$seed; the records go to $$out"; \
	export PYTHONPATH=tests; \
	$(PYTHON) -m audit.batch --seed $$seed --seconds 480 --out $$out/batch || status=1; \
	$(PYTHON) -m audit.streams --setup kafka --seed $$seed --seconds 550 --out $$out/kafka || status=1; \
	$(PYTHON) -m audit.streams --setup embedded --seed $$seed --seconds 350 --out $$out/embedded || status=1; \
	$(PYTHON) -m audit.batch --cached --seed $$seed --seconds 480 --out $$out/batch-cached || status=1; \
	$(PYTHON) -m audit.streams --cached --setup embedded --seed $$seed --seconds 350 --out $$out/embedded-cached || status=1; \
	exit $$status

fuzz: binary python-tools ## Hold more random queries against DuckDB (ARGS="--first 500 --seeds 100", or --help)
	PYTHONPATH=tests $(PYTHON) -m sql.fuzz $(ARGS)

fuzz-abuse: binary python-tools ## Check that more random greedy queries harm only themselves (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.abuse $(ARGS)

bench: build python-tools ## Run one benchmark, such as NAME=rush (ROWS=N, DATA_DIR=DIR, ARGS=--help); alone, list them
	@PYTHONPATH=tests:python $(PYTHON) -m bench $(NAME) $(DATA_OPTIONS) $(ARGS)

packages:
	@$(MAKE) --no-print-directory rust-tools
	@cargo fetch --locked --quiet & crates=$$!; scripts/install-test-packages; debian=$$?; wait $$crates && exit $$debian

tools:
	@scripts/install-test-tools scripts/install-web

# librdkafka, OpenSSL and AWS-LC are built from the sources in their crates. OpenSSL's needs more than perl-base.
rust-tools:
	@scripts/install-packages cc=build-essential c++=build-essential cpan=perl
	@scripts/install-rust

python-tools:
	@scripts/install-python

web-tools:
	@scripts/install-web

test-tools:
	@scripts/install-test-tools
