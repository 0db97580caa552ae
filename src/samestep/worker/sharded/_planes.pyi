def subtract(planes: object, base: object, result: object, width: int, /) -> None:
    """Fills `planes` with what `add` must add to `base`. A word has `width` bytes."""

def add(words: object, planes: object, width: int, /) -> None: ...
