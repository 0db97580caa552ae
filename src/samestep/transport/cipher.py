"""Gives `_cipher.h` libsodium's AEGIS-128L, which PyNaCl brings. See journal/encryption.md.

C calls it by its address, so a build needs no headers, and a data thread no interpreter's lock.
"""

from nacl._sodium import ffi, lib
from nacl.bindings import sodium_init

from samestep.transport import _cipher

MOST_RECORDS = 1 << 48
"""After so many a connection fails, and its successor has new keys. Their lengths have no limit."""

sodium_init()  # It chooses the code for this processor.


def sending(key: bytes) -> "_cipher.Cipher":
    return _cipher.new(_address_of("crypto_aead_aegis128l_encrypt"), 0, key, MOST_RECORDS)


def receiving(key: bytes) -> "_cipher.Cipher":
    return _cipher.new(0, _address_of("crypto_aead_aegis128l_decrypt"), key, MOST_RECORDS)


def _address_of(function: str) -> int:
    return int(ffi.cast("uintptr_t", ffi.addressof(lib, function)))
