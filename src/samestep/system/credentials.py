"""Takes the credentials out of a URL where it enters, and puts them back only for a request.

They stay in this process's memory and its forks'. So whatever is stored or printed lacks them.
"""

import re
from posixpath import commonpath

_PARTS = re.compile(r"([^/]+)://(?:([^/]*)@)?([^/?]*)([^?]*)(.*)", re.DOTALL)
_WEB = "http", "https"
_logins: dict[str, dict[str, str]] = {}  # By server, and by the path that came with each.
_queries: dict[str, str] = {}  # By URL. A signed URL has its token there.


def split_off(url: str) -> str:
    """Returns the URL without its credentials, and remembers them."""
    scheme, login, host, path, query = _parts(url)
    is_web = scheme.lower() in _WEB
    if login and not is_web and ":" not in login:
        return url  # It names a place, as in `abfs://container@account`.
    plain = f"{scheme}://{host}{path}{'' if is_web else query}"
    if login:
        _logins.setdefault(f"{scheme}://{host}", {})[path] = login
    if is_web:  # A query may also choose the content, so none is kept for a URL without it.
        _queries[plain] = query
    return plain


def put_back(url: str) -> str:
    """Of several logins to one server, it takes the one that was given for the nearest path."""
    scheme, login, host, path, query = _parts(url)
    if logins := _logins.get(f"{scheme}://{host}"):
        login = logins[max(logins, key=lambda it: len(commonpath([f"/{it}", f"/{path}"])))]
    return f"{scheme}://{login}{'@' * bool(login)}{host}{path}{_queries.get(url, query)}"


def scrubbed(text: str) -> str:
    """A library's message, with no login or query in the URLs that it quotes."""
    for login in [each for logins in list(_logins.values()) for each in list(logins.values())]:
        text = text.replace(f"{login}@", "")
    return re.sub(r"(https?://[^?\s]*)\?[^\s'\"]*", r"\1", re.sub(r"://[^/\s]*@", "://", text))


def _parts(url: str) -> tuple[str, ...]:
    found = _PARTS.fullmatch(url)
    return found.groups("") if found else ("", "", "", url, "")
