"""Finds a running job by its shared folder, whose lock or lease names the coordinators.

They are called only while they renew their hold, since a copy of the folder names them too. And
they must have signed it with the secret, since whoever takes a call gets a proof of that.
"""

from pathlib import Path

from samestep.core.errors import UsageError
from samestep.storage.tenancy import is_in_use, signed_tenants, tenants
from samestep.system.paths import Location
from samestep.transport.access import read_secret


class NeedsSecret(UsageError):
    """A job is running there, and the user has not given its secret."""


class Holders:
    """Every method may block, and raises `DataError` if the folder fails."""

    def __init__(self, folder: Location, secret_file: Path | None) -> None:
        self._folder, self._secret_file = folder, secret_file
        self.addresses: list[str] = []
        self.secret = b""

    def find(self) -> list[str]:
        """Empty if no job is running there. Raises `NeedsSecret`."""
        if not self.are_unchanged():
            self.forget()
            if is_in_use(self._folder) and (found := tenants(self._folder)):
                self._take_up(found)
        return self.addresses

    def are_unchanged(self) -> bool:
        return bool(self.addresses) and tenants(self._folder) == self.addresses

    def forget(self) -> None:
        """They have not answered, so they must show again that they live."""
        self.addresses = []

    def _take_up(self, found: list[str]) -> None:
        try:
            self.secret = read_secret(self._secret_file)
        except UsageError as error:
            raise NeedsSecret(
                f"{self._folder} is a shared folder, whose job is running with coordinators at "
                f"{','.join(found)!r}. Give the --dir on one of its machines. From here, {error}"
            ) from None
        self.addresses = signed_tenants(self._folder, self.secret)
        if not self.addresses and tenants(self._folder):
            raise NeedsSecret(
                f"the job in {self._folder} has another secret, or another release of samestep, "
                f"so its coordinators at {','.join(found)!r} were not called. Give its "
                "--secret-file, or the --dir on one of its machines"
            )
