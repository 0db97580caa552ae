"""Which of a machine's connections outlive a view.

A view may have ended for a connection that moves nothing and reports no error. So none is kept
unless a step has passed over them, and the view's end has another explanation.
"""

from samestep.core.entries import Machine, View


def lasting_peers(last: View | None, view: View, me: Machine) -> set[int]:
    """The ids of the machines to which `me` keeps its connections."""
    if last is None or view.number != last.number + 1 or view.start <= last.start:
        return set()
    before, now = ({machine.id for machine in each.machines} for each in (last, view))
    peers = (before & now).difference(view.behind)  # A late one may have waited for a link.
    is_explained = view.planned or not before <= now
    return peers if is_explained and me.id in peers else set()
