"""An open transaction of SQLite's, whose rows are saved as the connection sees them.

No call shows the rows as they were last committed. So a restored transaction may go on and be
committed, but must never be rolled back.
"""

import re
import sys
from typing import Any

from samestep.state.outside.relative import own_sources
from samestep.system import audit

# A virtual table keeps a part of its changes outside the pages until the commit.
_IN_SCHEMA = re.compile(r"rollback|virtual\s+table", re.IGNORECASE)
_IN_SOURCE = re.compile(
    r"rollback|savepoint|set_authorizer|set_progress_handler|\.interrupt\b", re.IGNORECASE
)


def rows_of(connection: Any, query: str) -> list[Any]:
    """A cursor that is made so lacks the connection's `row_factory`."""
    return list(sys.modules["sqlite3"].Cursor(connection).execute(query))


def can_go_on(connection: Any) -> bool:
    """Whether nothing shows that the transaction needs more than its pages."""
    schema = rows_of(connection, "select sql from sqlite_master")
    return not (
        getattr(connection, "autocommit", None) is False  # A commit would begin another.
        or rows_of(connection, "pragma foreign_keys")[0][0]  # Violations may wait for the commit.
        or any(_IN_SCHEMA.search(str(sql)) for (sql,) in schema)
        or any(map(_IN_SOURCE.search, own_sources().values()))
    )


def reopen(connection: Any) -> None:
    """A failed `with` or a library can still ask for a rollback, which ends the job."""
    sqlite, is_open = sys.modules["sqlite3"], True

    def authorize(action: int, word: str | None, *_: object) -> Any:
        nonlocal is_open
        if is_open and action == sqlite.SQLITE_TRANSACTION:
            if word == "ROLLBACK":
                sys.audit(
                    audit.REFUSAL,
                    "the program rolls back a transaction of an SQLite database in memory that "
                    "was open at the checkpoint, which lacks the rows from before it. Commit in "
                    "each pass, or give `--recover origin`",
                )
                return sqlite.SQLITE_DENY
            is_open = word != "COMMIT"
        return sqlite.SQLITE_OK

    if not connection.in_transaction:
        rows_of(connection, "begin")
    connection.set_authorizer(authorize)
