PYTHON ?= python3
BIN := .venv/bin
PLAYER := shaka-player@5.2.12

.PHONY: setup player browser babeld lint test verify demo bench

setup: .venv/installed

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[lab,video,dev]'
	touch $@

# The live map says what is missing if there is no player, so a failure here stops nothing.
player: setup
	@test -e .venv/$(PLAYER) || { npm install --prefix .venv --no-save --ignore-scripts --silent $(PLAYER) && touch .venv/$(PLAYER); } \
		|| echo "Could not install $(PLAYER) with npm, so the live map will play no video."

# Likewise the tests in a browser are skipped, and say so.
browser:
	@command -v chromium >/dev/null || command -v google-chrome >/dev/null \
		|| { apt-get update -qq && apt-get install -qq chromium; } >/dev/null \
		|| echo "Could not install chromium, so the tests in a browser will be skipped."

# And so are the tests in network namespaces, which also need root.
babeld:
	@test "$$(id -u)" != 0 || { command -v babeld && command -v tc; } >/dev/null \
		|| { apt-get update -qq && apt-get install -qq babeld iproute2; } >/dev/null \
		|| echo "Could not install babeld and iproute2, so the tests in network namespaces will be skipped."

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint player browser babeld
	$(BIN)/pytest -q -n auto -m 'not realtime'
	$(BIN)/pytest -q -m realtime --dist loadfile -n $$(($$(nproc) / 4))

verify: setup
	$(BIN)/python -m verify

demo: setup player
	$(BIN)/airfare demo

bench: setup
	@$(BIN)/airfare bench
