"""A machine that may take the state gets it at its first request, unless a fault strikes meanwhile.

A request is repeated after a time-out, so the job's result does not show one that was dropped.
"""

from samestep.core.messages.agents import Action

from .world import require

_TIMEOUTS, _STEPS = 0.8, 3  # A donor answers between two steps at the latest.


class StateWait:
    def __init__(self, agent):
        self._agent, self._view, self._since = agent, None, None

    def check(self):
        """Call at each tick, and as the agent asks."""
        agent, context = self._agent, self._agent.member.context
        job, world, directive = agent.job, agent.world, context.directive
        asks = agent.member._follower.fetcher.asked_for_state and context.follows
        if not asks or directive.action is Action.WAIT or context.local_workers.have_state:
            self._view = None
            return
        now = world.now, directive.step, job.idle_s()
        if self._view != directive.view:
            self._view, self._since = directive.view, now
        waited_s, steps, idle_s = (a - b for a, b in zip(now, self._since, strict=True))
        limit_s = _TIMEOUTS * job.policy.machine_timeout_s
        is_late = idle_s > limit_s or (waited_s > limit_s and steps > _STEPS)
        is_calm = world.disturbed_until < self._since[0]
        require(not (is_late and is_calm), f"{agent.address} asked for the state in vain")
