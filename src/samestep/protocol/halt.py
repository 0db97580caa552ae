"""How a check, on the leader or on an agent, says that the job cannot go on."""

from samestep.core.errors import Exit
from samestep.core.messages.agents import ExitOrder


class MustHalt(Exception):
    """The job must stop. The leader records the reason, and every agent exits with the code."""

    def __init__(self, code: Exit, reason: str) -> None:
        super().__init__(reason)
        self.exit_order = ExitOrder(code, reason)
