"""Host names. Only the first look-up of each blocks, so redialling never stalls an event loop.

After that the last answer is given at once, and a thread renews it for the next caller.
"""

import socket
import threading
import time

_FRESH_S = 0.5
_answers: dict[str, str | OSError] = {}
_renew_at: dict[str, float] = {}


def ip_address_of(host: str) -> str:
    """Raises OSError if the name has never been found."""
    if host not in _answers:
        _look_up(host)
    elif _answers[host] != host and time.monotonic() >= _renew_at[host]:
        _renew_at[host] = float("inf")  # One thread at a time, however long it takes.
        threading.Thread(target=_look_up, args=(host,), name="names", daemon=True).start()
    answer = _answers[host]
    if isinstance(answer, OSError):
        raise OSError(*answer.args)
    return answer


def _look_up(host: str) -> None:
    try:
        _answers[host] = socket.gethostbyname(host)
    except OSError as error:
        _answers.setdefault(host, error)  # If the name server is down, keep the last answer.
    finally:
        _renew_at[host] = time.monotonic() + _FRESH_S
