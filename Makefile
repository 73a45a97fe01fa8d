# Every target installs what it needs, and only what is missing: see scripts/.

export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

FIRSTLIGHT := target/release/firstlight
PYTHON := .venv/bin/python
# Each worker of the test suite runs a cluster of its own, so it is given two cores.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 2 : cores > 32 ? 16 : cores / 2)))
# A test that measures waits or memory is given four, which nothing else uses. As many again are left idle, since a
# virtual machine whose cores are all busy may be denied a fifth of its time.
MEASURED_WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 16 ? 1 : cores > 32 ? 4 : cores / 8)))
CLUSTERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 1 : cores > 8 ? 4 : cores / 2)))
QUICK_TESTS := tests/sql/test_sql_files.py tests/sql/test_sql.py tests/api/test_api.py tests/streams/test_streams.py \
	tests/support/test_harness.py tests/faults/test_fault_checks.py
# These take half a minute each, so only `make test` runs them.
EXHAUSTIVE_TESTS := tests::gate tests::rows tests::splitting no_corruption
DATA_OPTIONS = $(if $(ROWS),--rows $(ROWS)) $(if $(DATA_DIR),--data $(DATA_DIR))

.DEFAULT_GOAL := help
.NOTPARALLEL:
.PHONY: help build demo check test prepare lint format web test-rust break-rules test-binary test-measured chaos
.PHONY: audit fuzz fuzz-abuse bench rust-tools python-tools web-tools test-tools

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  make %-14s %s\n", $$1, $$2 }' Makefile

build: rust-tools ## Build target/release/firstlight
	cargo build --release --locked

demo: build ## Generate data, start four nodes, watch the main job, and clean up (STAY=1 keeps the web page up)
	$(FIRSTLIGHT) demo $(if $(STAY),--stay)

check: lint build ## Run formatting, lints and the quicker tests that need no server such as etcd or Kafka
	cargo test --release --locked --workspace -- $(addprefix --skip ,etcd $(EXHAUSTIVE_TESTS)) & rust=$$!; \
	$(PYTHON) -m pytest --quiet --numprocesses $(WORKERS) -k "not etcd" -m "not measured" $(QUICK_TESTS); python=$$?; \
	wait $$rust && exit $$python

test: prepare lint test-rust break-rules test-binary test-measured ## Run formatting, lints and every test

prepare: rust-tools ## Build, and meanwhile install all that the tests need
	@scripts/install-test-tools "cargo build --release --locked" scripts/install-web

lint: rust-tools python-tools web-tools ## Check formatting and lints
	cargo fmt --all --check
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	npm --prefix web run --silent check
	.venv/bin/mypy
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

format: rust-tools python-tools web-tools ## Format the sources
	cargo fmt --all
	.venv/bin/ruff check --select I --fix
	.venv/bin/ruff format
	npm --prefix web run --silent format

web: web-tools ## Bundle web/src into web/dist, which the binary holds
	npm --prefix web run --silent build

test-rust: rust-tools test-tools ## Run the crates' own tests
	cargo test --release --locked --workspace

break-rules: rust-tools ## Break each of the six rules in turn, and show which check catches it
	scripts/break-rules

test-binary: build python-tools test-tools ## Test the binary from outside, against DuckDB (ARGS="-k text" picks tests)
	$(PYTHON) -m pytest --numprocesses $(WORKERS) -m "not measured" $(ARGS)

test-measured: build python-tools test-tools ## The same, for the tests that measure waits or memory
	$(PYTHON) -m pytest --numprocesses $(MEASURED_WORKERS) -m measured $(ARGS)

chaos: build python-tools test-tools ## Strike real clusters with 950 faults under load, samples and streams too, and check every promise (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --faults 500 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --samples --faults 100 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --faults 200 --clusters $$((($(CLUSTERS) + 1) / 2)) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --store embedded --faults 100 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --samples --store embedded --faults 50 --clusters $(CLUSTERS) $(ARGS)

audit: build python-tools test-tools ## As root, record clusters under load and faults, and check the list of promises (SEED=N)
	@seed=$(or $(SEED),$$(date +%s)); out=$$(mktemp -d); status=0; echo "Seed $$seed; the records go to $$out"; \
	export PYTHONPATH=tests; \
	$(PYTHON) -m audit.batch --seed $$seed --seconds 480 --out $$out/batch || status=1; \
	$(PYTHON) -m audit.streams --setup kafka --seed $$seed --seconds 550 --out $$out/kafka || status=1; \
	$(PYTHON) -m audit.streams --setup embedded --seed $$seed --seconds 350 --out $$out/embedded || status=1; \
	exit $$status

fuzz: build python-tools ## Hold more random queries against DuckDB (ARGS="--first 500 --seeds 100", or --help)
	PYTHONPATH=tests $(PYTHON) -m sql.fuzz $(ARGS)

fuzz-abuse: build python-tools ## Check that more random greedy queries harm only themselves (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.abuse $(ARGS)

bench: build python-tools ## Run one benchmark, such as NAME=rush (ROWS=N, DATA_DIR=DIR, ARGS=--help); alone, list them
	@PYTHONPATH=tests $(PYTHON) -m bench $(NAME) $(DATA_OPTIONS) $(ARGS)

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
