"""Bugs for the simulator to find. Each wraps a function, or changes a phrase of it."""

import inspect
import sys
import textwrap
from contextlib import ExitStack, contextmanager
from functools import wraps
from unittest.mock import patch

from samestep.protocol.consensus import lineage
from samestep.protocol.consensus.election import Candidate
from samestep.protocol.consensus.lineage import Lineage
from samestep.protocol.consensus.log import Log, LogCopy
from samestep.protocol.consensus.node import Node
from samestep.protocol.consensus.replication import LogFollower, LogLeader
from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
from samestep.protocol.leader.membership import departures
from samestep.protocol.leader.membership.arrivals import Arrivals
from samestep.protocol.leader.membership.bad_links import BadLinks
from samestep.protocol.leader.membership.changes import Changes
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.cover_review import CoverReview
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.leader.membership.takeover import Takeover
from samestep.protocol.leader.recovery import plan
from samestep.protocol.leader.recovery.roll_call import RollCall
from samestep.protocol.leader.steps import closing
from samestep.protocol.leader.steps.delivery import Delivery
from samestep.protocol.leader.steps.pace import Pace
from samestep.protocol.leader.steps.running import Running
from samestep.protocol.leader.term import Term
from samestep.protocol.matching import Matching
from samestep.protocol.member.assignments import Assignments
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.blocks.assembly import Assembly
from samestep.protocol.member.blocks.download import Download
from samestep.protocol.member.directives import Directives
from samestep.protocol.member.following import alone
from samestep.protocol.member.following.supplier import Supplier
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.meeting import Meetings
from samestep.protocol.member.packs import Packs
from samestep.protocol.member.peer_router import PeerRouter
from samestep.protocol.member.shards.pieces import Pieces
from samestep.protocol.member.shards.step import ShardedStep
from samestep.protocol.member.steps import Steps
from samestep.protocol.member.worker import Worker
from samestep.protocol.retention import Retention
from samestep.protocol.state_checks import StateChecks
from samestep.protocol.tally import Tally
from samestep.storage.checkpoints import Checkpoints

from . import wrappers

LEDGER_BUGS = {
    "early rejoin": (Log.__init__, wrappers.starts_as_a_voter),
    "a promise makes a voter": (Log.promise, wrappers.votes_after_a_promise),
    "no roster": (Node._admit, wrappers.heeds_no_roster),
    "a term promised twice": (Node._on_prepare, "term > self", "term >= self"),
    "no confirm round": (Candidate._count, "self._promises.keys() - {self._peers.me}", "set()"),
    "the longest log wins": (
        Candidate._copy_if_confirmed,
        "p.outline.position,",
        "p.outline.position._replace(term=0),",
    ),
    "no fence": (Node._admit, wrappers.heeds_no_promise),
    "a vote before the copy ends": (LogFollower.take, "copy.held < self._opening", "False"),
    "an adopted entry is reported": (LogLeader.__init__, "| None = None", "= adopted.length"),
    "an acknowledgement counted twice": (
        LogLeader._count,
        "self._stored[address] =",
        "self._stored[address] = self._stored[address * 2] =",
    ),
    "an old term's acknowledgement": (LogLeader.acknowledge, wrappers.takes_any_ballot),
    "acknowledged before the sync": (LogFollower._acknowledge, ".durable.outline", ".outline"),
    "a stale confirmation": (LogLeader.is_confirmed, wrappers.takes_any_echo),
}

MOVE_BUGS = {
    "logs are not compared": (lineage._agree, wrappers.always_agrees),
    "a short log joins two others": (Lineage.hear, "> self._claimed", "< 0"),
    "the highest term wins": (Candidate._copy_if_confirmed, "p.ending", "Ending(0, 0, None)"),
    "a last entry is taken on trust": (LogCopy.__init__, "not log.voter and", "False and"),
}

JOB_BUGS = {
    "no fence on frames": (
        PeerRouter._to_attempt,
        "(message.dealing, message.step)",
        "(context.dealing, context.step)",
    ),
    "no fence on votes": (Tally.add, wrappers.counts_any_vote),
    "no fence on the leader's word": (
        Directives._hear,
        "<= (old.term, old.serial)",
        "== (old.term, old.serial)",
    ),
    "a vote counted twice": (
        Tally.add,
        "update(vote.machines)",
        "update(range(len(self.machines) + len(vote.machines)))",
    ),
    "a vote without every result": (Attempt.try_vote, "or self._pending", ""),
    "a replay with today's slots": (
        Running._directive_for,
        "recorded.slots",
        "history.slots",
    ),
    "an unchecked retry": (Attempt._completed, ".checksum != outcome.checksum", " is None"),
    "a worker of another step is kept": (LocalWorkers.arrange, "at == step", "at >= 0"),
    "a worker that must go back is kept": (LocalWorkers.arrange, wrappers.keeps_who_must_go_back),
    "no checkpoint is kept": (Retention.needs, wrappers.gives(False)),
    "a lost pass is not told": (RollCall._never_run_again, wrappers.gives(())),
    "a pack's keys stay pending": (Attempt._completed, "difference_update(specs)", "discard(spec)"),
    "machines never compare their packs": (Packs.add, "ring.ahead[:1]", "()"),
    "an idle machine gets no listing": (Packs.add, "ring.idle", "()"),
    "an old view's blocks serve any list": (Download._open, "earlier.blocks == blocks and", ""),
    "unchecked drift": (Tally._merge, "_differing(ours.state, theirs.state)", "None"),
    "a torn update is kept": (LocalWorkers.replace, "if torn else", "if False else"),
    "an unchecked proof": (Tally._merge, "_differing(ours.work, theirs.work)", "None"),
    "a resume at the cursor": (StateChecks.note, "provable = last_run", "provable = step"),
    "an unchecked update": (Term.recorded_state, wrappers.gives(None)),
    "the last pass counts as done": (Running._directive_for, "step < ended", "True"),
    "a named checkpoint is not awaited": (
        closing.must_save_first,
        "names or lasting",
        "lasting",
    ),
    "pruning passes the shared history": (Term.reply, "self.port.entries_everywhere()", "1 << 60"),
    "a pending checkpoint is pruned": (
        CheckpointSchedule.unwanted,
        "self._written and self._written.step",
        "None",
    ),
    "a heartbeat of any run counts": (Arrivals.admits, "heartbeat.run.number", "runs.number"),
    "a view before the token is read": (Arrivals.before, "self._has_token(each)", "True"),
    "any spare resumes the job": (Roster._asks_for_other_size, "or changed", "or True"),
    "a swap cuts a pass short": (Heartbeats._loop_progress, "each.in_pass and", "False and"),
    "the newest agent's options": (Roster.choose_policy, " if not heartbeat.enlisted", ""),
}

FOLLOWER_BUGS = {
    "a follower's slots go to nobody": (Running._directive_for, "following=cover.following,", ""),
    "machines differ on who covers": (Steps._run, "directive.loads", "directive.loads[place:]"),
    "a resize loses a slot": (Pace.fit_counts, "self._even(slots,", "self._even(slots - 1,"),
    "results are kept under another step": (Steps._move_on, "keep(step,", "keep(step - 1,"),
    "a state is taken for another step's": (Supplier.donated, "donation.step", "donation.step - 1"),
    "a follower comes back unchecked": (Cover.must_check, wrappers.gives(False)),
    "a checkpoint passes a follower by": (
        CoverReview.follower_needed,
        "(self._saves and cover.owes_passes)",
        "False",
    ),
    "a new worker needs no proof": (Assignments.assign, "worker.untested or", ""),
    "the loop ends while a machine follows": (Running._needs_all, "step != history.limit and", ""),
}

ALONE_BUGS = {
    "a follower's proof is not compared": (Worker.weigh_proof, wrappers.compares_with_nothing),
    "a doubted worker's vote counts": (Attempt.try_vote, "is Trust.DOUBTED", "is None"),
    "a lone follower enters unchecked": (Assignments.assign, "or enters", ""),
    "a checkpoint passes a lone follower by": (alone._stays, "directive.save or", ""),
    "a lone follower meets the others": (Meetings.arrive, "if worker.alone:", "if False:"),
    "a named checkpoint passes it by": (Attempt.try_vote, "if self._is_short and", "if False and"),
}

METRICS_BUGS = {
    "rows count once sent": (
        Delivery._send,
        "self._sent_from = self.taken",
        "self.taken = steps.stop",
    ),
    "a row is sent before its pass": (Delivery._settle, wrappers.settles_a_step_early),
    "a follower is not awaited": (Delivery._settle, "for agent in owing", "for agent in ()"),
    "the end does not wait": (
        Delivery.close,
        "_settle(history.cursor, (), history.cursor)",
        "_owing = None",
    ),
}

SURVIVOR_BUGS = {
    "a copy vouches for its donor": (Matching.is_matched, wrappers.takes_copies_for_witnesses),
    "one worker is enough": (Matching.is_matched, wrappers.counts_each_twice),
    "a survivor matches its own record": (
        Matching.is_matched,
        " and step <= self._recorded_before_restore",
        "",
    ),
    "a shrink forgives the replay": (Matching.note_plan, "_single_from = step", "_single_from = 0"),
    "a fault makes a job of one": (Matching.note_plan, " and wanted_machines == 1", ""),
    "an unmatched state finishes": (closing.close_step, "history.matching.upto < step", "False"),
}

STORE_BUGS = {
    "a block goes with the checkpoint that wrote it": (
        Checkpoints._unnamed,
        "not blocks:\n        return []",
        "True:\n        return blocks",
    ),
    "a step passes a checkpoint that failed": (
        CheckpointSchedule._fail_split,
        "not self.essential",
        "True",
    ),
}

SHARD_BUGS = {
    "a trial is written in place": (ShardedStep._deal, "Writing.NOWHERE", "Writing.IN_PLACE"),
    "a piece changes while it is saved": (ShardedStep.commit, "if held.readers", "if False"),
    "a replay updates pieces again": (Pieces.move_to, "step, {}, {}", "step, self.held, {}"),
    "a torn piece is kept": (Pieces.write, "self.held.pop(", "self.held.get("),
}

FORK_BUGS = {
    "an attempt under the parent's limit": (Steps.advance, "and is_settled", ""),
    "a replay of the parent's steps": (
        plan.latest_restore,
        "max(provable, history.origin)",
        "provable",
    ),
}

DEPARTURE_BUGS = {
    "a notice ends the step": (Changes.review_notices, " or not is_late", ""),
    "a leaver keeps its pieces": (departures._is_source, "bool(given) and", "False and"),
    "a leaver takes the last checkpoint": (departures.release, " or agent in awaited", ""),
    "the last state leaves unsaved": (departures.review, " and _keeps_state(term, leaving)", ""),
}

LINK_BUGS = {
    "only the last bad links count": (BadLinks.note, "earlier | self._failed_in | ", ""),
    "a spare that is cut off is a donor": (Roster.within_reach, ", files=()", ""),
    "a block is not checked": (Assembly._write, "block_of(*parts) != block", "False"),
    "damage names no link": (Heartbeats.damaged, "self._link_failed(machine, ", "self.abort("),
    "a spare's calls bring no takeover": (Takeover.knock, "lead.lacks_machines or", ""),
    "a fixed wait for a takeover": (Takeover.knock, " - self._ring.index(lead.address) - 1", ""),
    "only the leader's peers take over": (Node.lead, "else reachable.values()", "else ()"),
}


@contextmanager
def plant(method, *change):
    """A context in which the method has a wrapper, or reads differently, also where it is imported.

    `change` is one of `wrappers`, or a phrase and its replacement.
    """
    function = method.fget if isinstance(method, property) else method
    module, name = sys.modules[function.__module__], function.__name__
    if callable(change[0]):
        bug = wraps(function)(lambda *given, **named: change[0](function, *given, **named))
        bug = property(bug) if isinstance(method, property) else bug
    else:
        bug = _rephrased(function, *change)
    owner = getattr(module, function.__qualname__.rpartition(".")[0], module)
    modules = (each for path, each in sys.modules.items() if path.startswith("samestep."))
    with ExitStack() as stack:
        for holder in {owner, *(each for each in modules if vars(each).get(name) is function)}:
            stack.enter_context(patch.object(holder, name, bug))
        yield


def _rephrased(function, phrase, replacement):
    source, defined = textwrap.dedent(inspect.getsource(function)), {}
    if source.count(phrase) != 1:
        raise LookupError(f"{function.__qualname__} no longer says {phrase!r} once")
    exec(source.replace(phrase, replacement), vars(sys.modules[function.__module__]), defined)
    return defined[function.__name__]
