# Every target sets up what it needs in .venv. That takes Python 3.11 or later and a C compiler.
PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed
WITH_TORCH := .venv/with-torch
# Only the tests that need torchao look here. transformers would import it in each of its workers.
APART := .venv/apart
OLD ?= .venv-old-torch
NEW ?= .venv-new-python
# A file that holds each library to one version. Without it, pip takes the newest.
VERSIONS ?=
# Each target leaves its tests' times, and the files of those that failed, in a folder of this one.
RESULTS ?= build
# The versions that docs/trainer.md says are tested.
TRAINERS := 'transformers==5.27.*' 'accelerate==1.16.*' 'peft==0.22.*' 'trl==1.21.*' 'lightning==2.6.*'

# The plugin starts the longest tests first, and holds workers back while the cores are busy.
PARALLEL = -p tests.scheduling.plugin --results=$(RESULTS)/$@ --dist load --maxschedchunk 1
FEW = $(PARALLEL) -n $$(( $$(nproc) / 4 + 3 ))
MANY = $(PARALLEL) -n $$(( $$(nproc) * 5 / 4 + 2 ))

# $(call install,VENV,PACKAGES). pip would compile on one core. Some packages ship files that do
# not compile, and pip ignores those too.
define install
$(1)/bin/pip install -qq --no-compile $(addprefix --constraint ,$(VERSIONS)) $(2)
$(1)/bin/python -W ignore -m compileall -qq -j $$(nproc) $(1)/lib || true
endef

.PHONY: bytecode collected demo lint
.PHONY: test test-slow test-searches test-all test-release test-old-torch test-new-python

demo: $(INSTALLED)
	rm -rf runs/demo
	$(BIN)/python examples/prepare_corpus.py runs/demo/corpus
	$(BIN)/samestep index runs/demo/corpus -o runs/demo/corpus.json
	$(BIN)/samestep run --machines 3 --workers 2 --dir runs/demo/run \
		examples/language_model.py --manifest runs/demo/corpus.json

# The tests that need PyTorch are skipped until `make lint` or `make test-slow` has installed it.
test: bytecode
	$(BIN)/pytest $(FEW)

test-slow: collected $(WITH_TORCH)
	$(BIN)/pytest -m 'slow and not search' $(MANY)

test-searches: collected $(WITH_TORCH)
	$(BIN)/pytest -m search $(MANY)

test-all: collected $(WITH_TORCH)
	$(BIN)/pytest -m '' --ratchet whole $(MANY)

# What CI leaves out, and each release must pass too.
test-release:
	.ci/run searches newcomer new-python newest-python

# Every test file that names torch, on the lowest version that the package allows. That takes 6 GB.
# The released runs are left out, since only the torch that made them gives their bits.
test-old-torch: bytecode
	$(PYTHON) -m venv $(OLD)
	$(OLD)/bin/pip install --quiet --editable '.[dev]' 'torch==2.4.0' 'transformers==4.45.0'
	$(OLD)/bin/pytest -m '' $(MANY) \
		tests/pytorch $$(grep -rl torch tests --include 'test_*.py' --exclude-dir pytorch \
			--exclude test_released_runs.py)

# The quick tests on a later Python, which PYTHON names. The C modules that it builds do not run on
# an earlier one, so the other targets must build theirs again. TESTS may name some folders.
test-new-python:
	rm -f $(INSTALLED)
	$(PYTHON) -m venv $(NEW)
	$(call install,$(NEW),--editable '.[dev]')
	$(NEW)/bin/python -m compileall -q src
	$(NEW)/bin/pytest $(FEW) $(TESTS)

# Under PYTHONDONTWRITEBYTECODE, each process that a test starts would compile the source again.
bytecode: $(INSTALLED)
	$(BIN)/python -m compileall -q src

# And each of many pytest workers would rewrite every test's assertions. The run reports any error.
collected: .venv/collected bytecode

.venv/collected: $(INSTALLED) $(shell find tests -name '*.py')
	PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --collect-only >/dev/null || true
	touch $@

lint: $(WITH_TORCH)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

$(BIN)/python:
	$(PYTHON) -m venv .venv

$(INSTALLED): pyproject.toml setup.py $(shell find src -name '*.[ch]') | $(BIN)/python
	$(call install,.venv,--editable '.[dev]')
	touch $@

$(WITH_TORCH): $(INSTALLED)
	$(call install,.venv,'torch==2.13.0' $(TRAINERS) jax flax optax numba)
	$(call install,.venv,--upgrade --no-deps --target $(APART) torchao)
	touch $@
