# Every target installs what it needs, and only what is missing: see scripts/.

export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

FIRSTLIGHT := target/release/firstlight
PYTHON := .venv/bin/python
# Each worker of the test suite runs a cluster of its own, so it is given two cores.
WORKERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 2 : cores > 32 ? 16 : cores / 2)))
CLUSTERS ?= $(shell cores=$$(nproc); echo $$((cores < 4 ? 1 : cores > 8 ? 4 : cores / 2)))
DATA_OPTIONS = $(if $(ROWS),--rows $(ROWS)) $(if $(DATA_DIR),--data $(DATA_DIR))

.DEFAULT_GOAL := help
.NOTPARALLEL:
.PHONY: help build demo test lint format test-rust break-rules test-binary chaos fuzz fuzz-abuse bench rush bench-limits bench-faults
.PHONY: analysts bench-flink bench-leaving bench-outage bench-stores bench-windows tpch rust-tools python-tools test-tools web web-tools
.PHONY: prepare bench-crowd

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "  make %-12s %s\n", $$1, $$2 }' Makefile

build: rust-tools ## Build target/release/firstlight
	cargo build --release --locked

demo: build ## Generate data, start four nodes, watch the main job, and clean up (STAY=1 keeps the web page up)
	$(FIRSTLIGHT) demo $(if $(STAY),--stay)

test: prepare lint test-rust break-rules test-binary ## Run formatting, lints and every test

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
	$(PYTHON) -m pytest --numprocesses $(WORKERS) $(ARGS)

chaos: build python-tools test-tools ## Strike real clusters with 800 faults under load, streams too, and check every promise (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --faults 500 --clusters $(CLUSTERS) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --faults 200 --clusters $$((($(CLUSTERS) + 1) / 2)) $(ARGS)
	PYTHONPATH=tests $(PYTHON) -m faults.chaos --stream --store embedded --faults 100 --clusters $(CLUSTERS) $(ARGS)

fuzz: build python-tools ## Hold more random queries against DuckDB (ARGS="--first 500 --seeds 100", or --help)
	PYTHONPATH=tests $(PYTHON) -m sql.fuzz $(ARGS)

fuzz-abuse: build python-tools ## Check that more random greedy queries harm only themselves (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m faults.abuse $(ARGS)

bench: build python-tools ## Time the reference queries beside DuckDB (ROWS=N, or DATA_DIR=DIR to reuse data; ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.reference $(DATA_OPTIONS) $(ARGS)

rush: build python-tools ## Time 80 different queries sent at once (the same options)
	PYTHONPATH=tests $(PYTHON) -m bench.rush $(DATA_OPTIONS) $(ARGS)

analysts: build python-tools ## Time 80 analysts who think, ask, stop and rush, beside heavy jobs (the same options)
	PYTHONPATH=tests $(PYTHON) -m bench.analysts $(DATA_OPTIONS) $(ARGS)

bench-limits: build python-tools ## Measure memory, backpressure, recovery and combining (the same options; ARGS=memory)
	PYTHONPATH=tests $(PYTHON) -m bench.limits $(DATA_OPTIONS) $(ARGS)

bench-crowd: build python-tools test-tools ## Run 6,000 maps and 200 reducers on 200 nodes here, through a kill (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.scale.crowd $(DATA_OPTIONS) $(ARGS)

bench-faults: build python-tools test-tools ## Time the longest wait for a refresh around each kind of fault (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.faults $(ARGS)

bench-outage: build python-tools ## Time the wait for a good estimate while a node dies or freezes (options as for bench)
	PYTHONPATH=tests $(PYTHON) -m bench.outage $(DATA_OPTIONS) $(ARGS)

bench-windows: build python-tools test-tools ## Send 200,000 scans a second through Kafka for 30 minutes, and time the windows (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.streams.live $(ARGS)

bench-leaving: build python-tools ## Time the refreshes of a long job while a node drains (options as for bench)
	PYTHONPATH=tests $(PYTHON) -m bench.leaving $(DATA_OPTIONS) $(ARGS)

bench-stores: build python-tools test-tools ## Time a slow store, cold and warm, and a table of 200,000 files (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.stores $(DATA_OPTIONS) $(ARGS)

bench-flink: build python-tools test-tools ## Drain a backlog in Kafka into windows, by turns with Flink (ARGS=--help)
	@scripts/install-flink
	PYTHONPATH=tests $(PYTHON) -m bench.streams.drain $(ARGS)

tpch: build python-tools ## Check TPC-H at scale 10 against DuckDB, then again with a node killed in each query (ARGS=--help)
	PYTHONPATH=tests $(PYTHON) -m bench.tpch $(ARGS)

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
