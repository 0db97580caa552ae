"""The command lines of the coordinators and agents that `run` or `launch` starts."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from samestep.core.launches import Launch
from samestep.core.seats import Seats
from samestep.launcher.options import AgentOptions
from samestep.protocol.consensus.messages import Heritage
from samestep.protocol.succession import moved_to
from samestep.system.paths import Location


@dataclass(frozen=True, kw_only=True)
class Commands:
    options: AgentOptions
    folder: Path
    secret_file: Path | None
    addresses: list[str]  # Of all the job's coordinators.
    coordinators: Sequence[int]  # The indexes in `addresses` of those on this machine.
    machines: int
    crew: int  # How many agents the launchers start on all machines together.
    seats: Seats | None = None  # Those of `addresses`, unless it is plain.
    host: str = ""  # This machine's name, if it may take a seat.
    launch: Launch | None = None  # None under `run`, whose addresses no other job can have.
    run: int = 0  # The run's number, once the launcher knows it.
    agent_listen: str | None = None
    host_number: int = 0  # This machine's index in `--hosts`.
    remembered: bool = False  # The --checkpoint-dir in `options` is from an earlier run.
    former: Location | None = None  # The shared folder of the last run, if that was another.
    locks: Sequence[int] = ()  # Descriptors of folder locks, which every child holds open.
    heritages: Mapping[int, Heritage] = field(default_factory=dict)  # By index in `addresses`.

    @property
    def own_addresses(self) -> list[str]:
        return [self.addresses[place] for place in self.coordinators]

    def coordinator(self, place: int) -> list[str]:
        """If another host has that seat, it is a spare for it."""
        seated = self.addresses[place]
        address = moved_to(self.host, seated) if self.host else seated
        own = [f"--listen={address}", *self._common(f"coordinator-{place}")]
        own += [] if address == seated else ["--spare"]
        own += [f"--seats={msgspec.json.encode(self.seats).decode()}"] if self.seats else []
        own += ["--launched"]
        own += [f"--launch={msgspec.json.encode(self.launch).decode()}"] if self.launch else []
        own += ["--remembered"] if self.remembered else []
        own += [f"--former-checkpoint-dir={self.former}"] if self.former else []
        if heritage := self.heritages.get(place):
            own += [f"--heritage={msgspec.json.encode(heritage).decode()}"]
        return ["coordinator", *own, *self.options.flags("checkpoint_dir", "trust", "verbose")]

    def agent(self, number: int) -> list[str]:
        own = self._common(f"agent-{number}")
        own += [] if self.options.pool else [f"--machines={self.machines}"]
        own += [f"--crew={self.crew}", f"--run={self.run}"]
        own += [f"--logs={self.folder / 'logs'}"]
        own += [f"--listen={self.agent_listen}"] if self.agent_listen else []
        own += [f"--host-number={self.host_number}"] if self.host_number else []
        # The launcher on the first machine prints why the job ended, so its agents need not.
        own += ["--quiet-end"] if self.coordinators and not self.host_number else []
        return ["agent", *own, *self.options.flags(), "--", *self.options.command]

    def _common(self, name: str) -> list[str]:
        flags = [f"--dir={self.folder / name}", f"--coordinators={','.join(self.addresses)}"]
        return flags + ([f"--secret-file={self.secret_file}"] if self.secret_file else [])
