"""The tokens that a program gives a tokenizer as it trains, as text that can be carried."""

import json
from typing import Any

from transformers import AddedToken

_FLAGS = "single_word", "lstrip", "rstrip", "normalized", "special"


class Vocabulary:
    def __init__(self, tokenizer: Any) -> None:
        self._tokenizer = tokenizer
        self._is_fixed = callable(type(tokenizer).added_tokens_decoder)  # Mistral's takes none.
        if not self._is_fixed:
            self._outline = self._outlined()
            self._first = self._text = self._described()

    def changed(self) -> str | None:
        """All its added and special tokens, or None if those are still the first ones."""
        if self._is_fixed:
            return None
        if (outline := self._outlined()) != self._outline:
            self._outline, self._text = outline, self._described()
        return None if self._text == self._first else self._text

    def restore(self, text: str) -> None:
        tokenizer, (added, roles, extra) = self._tokenizer, json.loads(text)
        had = dict(json.loads(self._described())[0])
        tokenizer.add_tokens([_token(each) for number, each in added if had.get(number) != each])
        tokenizer._special_tokens_map.update({role: _token(x) for role, x in roles.items()})
        tokenizer.extra_special_tokens = list(map(_token, extra))

    def _outlined(self) -> list[Any]:
        """It is cheap enough for each pass, unlike the text."""
        tokenizer = self._tokenizer
        return [
            tokenizer.added_tokens_decoder,
            *tokenizer._special_tokens_map.items(),
            *tokenizer._extra_special_tokens,
        ]

    def _described(self) -> str:
        tokenizer = self._tokenizer
        added = [
            (number, _plain(x)) for number, x in sorted(tokenizer.added_tokens_decoder.items())
        ]
        roles = {role: _plain(each) for role, each in tokenizer._special_tokens_map.items()}
        return json.dumps([added, roles, list(map(_plain, tokenizer._extra_special_tokens))])


def _plain(token: Any) -> Any:
    if isinstance(token, AddedToken):
        return {name: getattr(token, name) for name in ("content", *_FLAGS)}
    return token


def _token(plain: Any) -> Any:
    return AddedToken(**plain) if isinstance(plain, dict) else plain
