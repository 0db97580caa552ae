# Every target sets up what it needs in .venv. That takes Python 3.11 or later and a C compiler.
PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed
WITH_TORCH := .venv/with-torch
OLD ?= .venv-old-torch
NEW ?= .venv-new-python

.PHONY: bytecode demo test test-slow test-old-torch test-new-python lint

demo: $(INSTALLED)
	rm -rf runs/demo
	$(BIN)/python examples/prepare_corpus.py runs/demo/corpus
	$(BIN)/samestep index runs/demo/corpus -o runs/demo/corpus.json
	$(BIN)/samestep run --machines 3 --workers 2 --dir runs/demo/run \
		examples/language_model.py --manifest runs/demo/corpus.json

# The tests that need PyTorch are skipped until `make lint` or `make test-slow` has installed it.
test: bytecode
	$(BIN)/pytest --dist worksteal -n $$(( $$(nproc) / 4 + 3 ))

# A test may run a whole cluster, so each gets a few cores.
test-slow: $(WITH_TORCH) bytecode
	$(BIN)/pytest -m slow --dist worksteal -n $$(( $$(nproc) / 3 + 1 ))

# Every test file that names torch, on the lowest version that the package allows. That takes 6 GB.
# The released runs are left out, since only the torch that made them gives their bits.
test-old-torch: bytecode
	$(PYTHON) -m venv $(OLD)
	$(OLD)/bin/pip install --quiet --editable '.[dev]' 'torch==2.4.0' 'transformers==4.45.0'
	$(OLD)/bin/pytest -m '' --dist worksteal -n $$(( $$(nproc) / 3 + 1 )) \
		tests/pytorch $$(grep -rl torch tests --include 'test_*.py' --exclude-dir pytorch \
			--exclude test_released_runs.py)

# The quick tests on a later Python, which PYTHON names. The C modules that it builds do not run on
# an earlier one, so the other targets must build theirs again.
test-new-python:
	rm -f $(INSTALLED)
	$(PYTHON) -m venv $(NEW)
	$(NEW)/bin/pip install --quiet --editable '.[dev]'
	$(NEW)/bin/python -m compileall -q src
	$(NEW)/bin/pytest --dist worksteal -n $$(( $$(nproc) / 4 + 3 ))

# Under PYTHONDONTWRITEBYTECODE, each process that a test starts would compile the source again.
bytecode: $(INSTALLED)
	$(BIN)/python -m compileall -q src

lint: $(WITH_TORCH)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

$(BIN)/python:
	$(PYTHON) -m venv .venv

$(INSTALLED): pyproject.toml setup.py $(shell find src -name '*.[ch]') | $(BIN)/python
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@

$(WITH_TORCH): $(INSTALLED)
	$(BIN)/pip install --quiet 'torch==2.13.0' 'transformers>=4.45'
	touch $@
