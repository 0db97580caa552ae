"""Every order of events in one step whose slots are dealt again. See journal/roles-and-dealings.md.

Run: python journal/experiments/dealing_model.py [FAULTS]

Three machines share six slots of one sum. The leader may cover a machine at any moment, rightly or
not, and a new leader may take over knowing nothing. A covered machine is not stopped, so it plays
the dead one and the one that wakes up late. Every machine's frames of every dealing so far may
arrive at any time, any number of times, or never. A value is the list of the leaves in it, so a
slot that is counted twice shows.

The sum is *dense* or a *piece's*. A dense frame names only its sender's place, and the sum begins
anew at each dealing. A piece's frame names its span, and the owner keeps what it has taken.
Machine 2 may be *unproven*: its leaves are then wrong, and no step is committed on its vote.

It checks the design, and none of the product's code. It exits 1 unless the design holds and the
design less any one rule does not. In its stories, 1.2-0-2 is dealing 2 of term 1, which has covered
machine 0 and then machine 2.
"""

import sys
from collections import defaultdict
from functools import cache
from typing import NamedTuple

MACHINES, SLOTS, UNPROVEN = (0, 1, 2), 6, 2
MOST_FAULTS = (
    int(sys.argv[1]) if sys.argv[1:] else 2
)  # Covers and elections together, with one election at most.
RIGHT = tuple(range(SLOTS))

RULES = {
    "frames": "a frame counts only under the dealing that it names",
    "votes": "a vote counts only under the dealing that it names",
    "term": "a dealing's number includes the leader's term",
    "newer": "a machine heeds only a newer dealing",
    "commit": "a machine applies its result only if the commit names the dealing of its vote",
    "disjoint": "an owner ignores a span that lies inside one that it has",
    "larger": "a larger span replaces those inside it",
    "all slots": "a sum is whole when it covers all slots, not when all senders are heard",
    "again": "a sender offers all its blocks again at each dealing",
    "taint": "a sum with an unproven leaf is dropped at the next dealing",
    "waves": "a further loss moves only the lost machine's slots",
}


class Dealing(NamedTuple):
    term: int
    count: int
    covered: tuple[int, ...]  # In order.

    @property
    def voters(self):
        return [each for each in MACHINES if each not in self.covered]

    @property
    def owner(self):
        return self.voters[0]

    def __repr__(self):
        return f"{self.term}.{self.count}" + "".join(f"-{each}" for each in self.covered)


FIRST = Dealing(1, 0, ())


class Machine(NamedTuple):
    heard: Dealing  # The last.
    taken: frozenset = frozenset()  # As an owner: spans and their values.
    senders: frozenset = frozenset()
    result: tuple | None = None  # It has voted with this, under the last dealing that it heard.


class State(NamedTuple):
    dealings: tuple[Dealing, ...]  # The last is in force.
    machines: tuple[Machine, ...]
    results: frozenset = frozenset()  # On the network: (dealing, value).
    votes: frozenset = frozenset()  # Likewise: (dealing, place, value).


@cache
def dealt(covered, in_waves):
    """Each voter's slots."""
    if not in_waves:
        voters = [each for each in MACHINES if each not in covered]
        share = SLOTS // len(voters)
        return {x: frozenset(range(at * share, (at + 1) * share)) for at, x in enumerate(voters)}
    held = dict(dealt((), False))
    for gone in covered:
        freed = sorted(held.pop(gone))
        for at, each in enumerate(held):
            held[each] |= set(freed[at :: len(held)])
    return held


def blocks(slots, start=0, stop=8):
    """The largest subtrees that these slots fill."""
    span = range(start, min(stop, SLOTS))
    if not slots.intersection(span):
        return []
    if slots.issuperset(span):
        return [(span.start, span.stop)]
    middle = (start + stop) // 2
    return blocks(slots, start, middle) + blocks(slots, middle, stop)


def inside(span, other):
    return other[0] <= span[0] and span[1] <= other[1]


def is_wrong(value):
    return min(value) < 0


class Model:
    def __init__(self, is_dense, has_unproven, without=None):
        self.is_dense, self.has_unproven = is_dense, has_unproven
        self.obeys = {rule: rule != without for rule in RULES}
        self.frames = cache(self.frames)

    def name(self, dealing):
        return dealing[:2] if self.obeys["term"] else dealing[1:2]

    def matches(self, rule, one, other):
        return not self.obeys[rule] or self.name(one) == self.name(other)

    def slots(self, dealing, who):
        return dealt(dealing.covered, self.obeys["waves"]).get(who, frozenset())

    def frames(self, who, dealings):
        """All that a machine may have sent: (dealing, place, span, value)."""
        found, sent = [], set()
        for dealing in dealings:
            for span in blocks(self.slots(dealing, who)):
                if self.obeys["again"] or self.is_dense or span not in sent:
                    is_odd = self.has_unproven and who == UNPROVEN
                    value = tuple(~slot if is_odd else slot for slot in range(*span))
                    found.append((dealing, dealing.voters.index(who), span, value))
                    sent.add(span)
        return found

    def faults(self, state):
        now = state.dealings[-1]
        if len(state.dealings) > MOST_FAULTS:
            return
        dealings = [Dealing(now.term, now.count + 1, (*now.covered, x)) for x in now.voters]
        if now.term == 1:  # The next leader hears whom it hears.
            dealings += [Dealing(2, 0, ()), *(Dealing(2, 0, (x,)) for x in MACHINES)]
        for each in dealings:
            if each.voters:
                may_count = not (self.obeys["votes"] and self.obeys["term"])
                votes = state.votes if may_count else frozenset()  # Fewer states, and the same.
                then = state._replace(dealings=(*state.dealings, each), votes=votes)
                yield ("the leader deals", each), None, then

    def moves(self, state, who):
        """Each with its words, and the dealing whose message it needs."""
        me, now = state.machines[who], state.dealings[-1]
        mine = me.heard

        def after(machine, **changes):
            machines = (*state.machines[:who], machine, *state.machines[who + 1 :])
            return state._replace(machines=machines, **changes)

        for dealing in state.dealings:
            if dealing[:2] > mine[:2] or not (self.obeys["newer"] or dealing == mine):
                heard = Machine(dealing, self.kept(me, dealing, who))
                yield (who, "hears", dealing), dealing, after(heard)
        if who in mine.covered:
            return
        for sender in MACHINES if who == mine.owner else ():
            for dealing, place, span, value in self.frames(sender, state.dealings):
                counts = dealing.owner == who and self.matches("frames", dealing, mine)
                if counts and (took := self.take(me, place, span, value)) != me:
                    yield (who, "takes", value, "of", dealing), dealing, after(took)
        if who == mine.owner and (total := self.total(me)) is not None:
            yield (who, "sends", total), mine, after(me, results=state.results | {(mine, total)})
        for dealing, value in state.results if me.result is None else ():
            if who in dealing.voters and self.matches("frames", dealing, mine):
                may_count = self.matches("votes", mine, now) or not self.obeys["term"]
                votes = state.votes | (
                    {(mine, mine.voters.index(who), value)} if may_count else set()
                )
                yield (
                    (who, "votes with", value),
                    dealing,
                    after(me._replace(result=value), votes=votes),
                )

    def kept(self, me, dealing, who):
        if self.is_dense or who != dealing.owner:
            return frozenset()
        return frozenset(x for x in me.taken if not (self.obeys["taint"] and is_wrong(x[1])))

    def take(self, me, place, span, value):
        mine, taken = me.heard, set(me.taken)
        senders = me.senders if self.obeys["all slots"] else me.senders | {place}
        if self.is_dense:  # The receiver's own layout says what the payload stands for.
            owed = blocks(self.slots(mine, mine.voters[place])) if mine.voters[place:] else []
            span = span if span in owed or not owed else owed[0]
        if any(span == x or (self.obeys["disjoint"] and inside(span, x)) for x, _ in taken):
            return me._replace(senders=senders)
        if smaller := {each for each in taken if inside(each[0], span)}:
            if not self.obeys["larger"]:
                return me._replace(senders=senders)
            taken -= smaller
        taken.add((span, value))
        for parent in (0, 2), (2, 4), (4, 6), (0, 4), (0, 6):  # What is added cannot be parted.
            parts = {each for each in taken if inside(each[0], parent)}
            if len(parts) > 1 and {x for at, _ in parts for x in range(*at)} == {*range(*parent)}:
                taken = taken - parts | {(parent, added(parts))}
        return me._replace(taken=frozenset(taken), senders=senders)

    def total(self, me):
        is_whole = any(span == (0, SLOTS) for span, _ in me.taken)
        has_heard_all = len(me.senders) == len(me.heard.voters)
        return added(me.taken) if (is_whole if self.obeys["all slots"] else has_heard_all) else None

    def commits(self, state):
        """The values that the leader could commit now. Nothing that follows depends on when."""
        now, places = state.dealings[-1], defaultdict(set)
        for dealing, place, value in state.votes:
            if self.matches("votes", dealing, now):
                places[value].add(place)
        whole = [x for x, at in places.items() if at.issuperset(range(len(now.voters)))]
        return whole if self.may_commit(now) else []

    def may_commit(self, dealing):
        return not self.has_unproven or UNPROVEN in dealing.covered

    def violation(self, state):
        now = state.dealings[-1]
        for before in state.dealings[:-1]:
            kept = all(self.slots(before, x) <= self.slots(now, x) for x in now.voters)
            if before.term == now.term and not kept:
                return "a survivor loses a slot that it has computed"
        if any(len({*value}) < len(value) for me in state.machines for _, value in me.taken):
            return "an owner has added a slot twice"
        for value in self.commits(state):
            if value != RIGHT:
                return f"it commits {value}"
            for who, me in enumerate(state.machines):
                applies = me.result is not None and self.matches("commit", me.heard, now)
                if applies and me.result != value:
                    return f"machine {who} applies {me.result}"
                if who in now.voters and not applies:
                    return f"it commits while machine {who} lacks the result"
        return None

    def check(self):
        """Returns the number of states, and the shortest story that goes wrong, if one does."""
        first = State((FIRST,), (Machine(FIRST),) * len(MACHINES))
        states, came, numbers, sound = [first], [None], {first: 0}, defaultdict(list)

        def story(at, end):
            words = end if isinstance(end, str) else " ".join(map(str, end))
            return [words] if came[at] is None else [*story(*came[at]), words]

        for at, state in enumerate(states):
            if wrong := self.violation(state):
                return len(states), story(at, wrong)
            moves = [(None, each) for each in self.faults(state)]
            moves += [(who, each) for who in MACHINES for each in self.moves(state, who)]
            now = state.dealings[-1]
            for who, (words, needs, then) in moves:
                if (to := numbers.setdefault(then, len(states))) == len(states):
                    states.append(then)
                    came.append((at, words))
                if to != at and who in now.voters and needs == now:
                    sound[to].append(at)
        # From every state the voters alone, with no further fault, must be able to commit.
        ends = [at for at, state in enumerate(states) if self.commits(state)]
        can_end = set(ends)
        for at in ends:
            ends += (new := set(sound[at]) - can_end)
            can_end |= new
        for at, state in enumerate(states):
            if at not in can_end and self.may_commit(state.dealings[-1]):
                return len(states), story(at, "the step can never end")
        return len(states), None


def added(parts):
    return tuple(sorted(leaf for _, value in parts for leaf in value))


KINDS = {
    "a piece, one unproven": (False, True),
    "a piece": (False, False),
    "dense": (True, False),
    "dense, one unproven": (True, True),
}


def main():
    is_as_expected = True
    for without in [None, *RULES]:
        print(f"Without '{RULES[without]}'" if without else "With every rule", flush=True)
        story = None
        for kind, given in KINDS.items():
            states, story = Model(*given, without).check()
            print(f"    {kind}, {states} states: {'; '.join(story or ['holds'])}", flush=True)
            if story:
                break
        is_as_expected &= bool(story) == bool(without)
    return not is_as_expected


if __name__ == "__main__":
    sys.exit(main())
