from typing import NewType

Cipher = NewType("Cipher", object)

KEY_BYTES: int
TAG_BYTES: int

def new(encrypt: int, decrypt: int, key: bytes, most_records: int, /) -> Cipher:
    """One direction of a connection, given the address of libsodium's function for it, and a 0."""

def seal(cipher: Cipher, plain: bytes | memoryview, /) -> bytes:
    """The next record. Raises `ConnectionError` if the key is used up, or has gone to a thread."""

def open_into(cipher: Cipher, plain: bytearray | memoryview, record: bytes | memoryview, /) -> bool:
    """Whether that is the next record. If not, `plain` is worthless, and no later one opens."""
