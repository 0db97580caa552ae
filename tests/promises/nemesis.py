"""The faults. Each is a generator that does its harm, yields what it did, then undoes it.

They stay within the docs' one assumption: at most a minority of coordinators is damaged at
once. The seed fixes the choices, but not the timing that they meet.
"""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil

from .cluster import PATIENCE_S, Broken, send
from .disks import Census
from .observer import SAMESTEP
from .records import Fault, Recorder

WEIGHTS = {
    "kill_workers": 5,
    "pause_workers": 3,
    "trap": 5,
    "kill_agents": 4,
    "pause_nodes": 4,
    "kill_coordinators": 3,
    "damage_coordinator": 4,
    "kill_everything": 2,
    "pause_everything": 1,
    "partition": 7,
    "resize": 3,
    "stop": 1,
    "roll_back_every_disk": 0,
    "strike_idlers": 5,
    "slow_link": 4,
    "hiccups": 8,
    "strike_followers": 8,
    "narrow_link": 5,
    "replace_coordinator": 12,
}
ON_REQUEST = "hiccups", "strike_followers", "narrow_link"  # Of `--followers` and `--wide`.
NOT_IN_VARIED = "strike_idlers", "slow_link"  # Its seeds keep the faults that they always drew.


class Nemesis:
    def __init__(self, cluster, rng, kinds=tuple(WEIGHTS)):
        self.cluster, self.rng, self.kinds = cluster, rng, kinds
        self._record = Recorder(cluster.records, "nemesis")
        self._damaged = set()
        self._old_disks = {node: [] for node in cluster.coordinators}
        self._old_checkpoints = {agent: [] for agent in cluster.agents}
        self._ages = random.Random(str(rng.getstate()))  # Apart, so that seeds keep their faults.
        self._serial = itertools.count()
        self._orphans = []
        folders = [agent.folder for agent in cluster.agents]
        self.census = Census(cluster.records, [*folders, cluster.records.with_name("shared")])
        self._needs_all = True  # After a first start or a reboot of all, until the next commit.
        self._replacing = None  # The command, until it has been seen to succeed.

    def note(self, kind, detail):
        self._record(Fault(kind, detail))
        step = self.cluster.latest.get("committed_steps", 0)
        print(f"{time.strftime('%X')} step {step}: {kind}: {detail}")

    def storm(self):
        """Up to three overlapping faults, held for less or more than the time-outs."""
        weights = [WEIGHTS[kind] for kind in self.kinds] if len(self.kinds) > 1 else None
        with contextlib.ExitStack() as undo:
            for kind in self.rng.choices(self.kinds, weights, k=self.rng.choice([1, 1, 2, 3])):
                fault = contextlib.contextmanager(getattr(self, kind))()
                self.note(kind, undo.enter_context(fault))
                time.sleep(self.rng.choice([0, 0.02, 0.2, 0.6]) * self.rng.random())
            time.sleep(self.rng.choice([0, 0.3, 1, 2.5, 4]))

    def settle(self):
        """With every fault undone, the job must commit again and damage must heal."""
        started = time.monotonic()
        status = self.cluster.wait_for_progress()
        if (seconds := time.monotonic() - started) > 8:
            print(f"slow: {seconds:.0f} s from the last repair to the next commit")
        self._needs_all = False
        if self._replacing:
            if self._replacing.wait(PATIENCE_S):
                raise Broken(f"replace-coordinator exited {self._replacing.returncode}")
            self._replacing = None
            self.cluster.list_coordinators()
        if self._damaged:
            self._prove_caught_up()
        if any(_running(process) for process in self._orphans):
            time.sleep(5)
            if alive := [process.pid for process in self._orphans if _running(process)]:
                raise Broken(f"workers {alive} outlived their agent")
        self._orphans.clear()
        return status

    def _prove_caught_up(self):
        """Has `status` answered by a majority that needs every coordinator that was damaged."""
        cluster = self.cluster
        sound = [node for node in cluster.coordinators if node not in self._damaged]
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            cluster.wait(
                "every coordinator to catch up",
                lambda s: all(c["pid"] and not c["waiting_for"] for c in s["coordinators"]),
            )
            with _paused([node.family()[0] for node in sound[: len(cluster.coordinators) // 2]]):
                if cluster.status():
                    self._damaged.clear()
                    return
        raise Broken(f"{self._damaged} never voted again")

    def _some(self, items):
        """One, several or all of them, by the same draws however many there are."""
        share, start = self.rng.choice([0, 0, 0.5, 1]), self.rng.random()
        first = int(start * len(items))
        return (items[first:] + items[:first])[: max(1, round(share * len(items)))]

    def _workers(self):
        return [worker for agent in self.cluster.agents for worker in agent.family()[1:]]

    def _kill(self, nodes):
        families = [node.family() for node in nodes]
        self._orphans += [worker for family in families for worker in family[1:]]
        send([family[0] for family in families if family], signal.SIGKILL)
        for node in nodes:
            node.kill()
            if node in self._old_disks and node.folder.exists():
                copy = node.folder.with_name(f"old-{node}-{next(self._serial)}")
                self._old_disks[node].append(shutil.copytree(node.folder, copy))

    def _reboot(self, node):
        for mark in Path("/dev/shm").glob(f"samestep-marks-*/{node.host.address}*"):
            mark.unlink()

    def _lose_checkpoints(self, agent):
        with self.census.fault(agent.folder):
            return self._harm_disk(agent)

    def _harm_disk(self, agent):
        harm = self.rng.choice(["kept", "kept", "emptied", "torn"])
        older = list(self._old_checkpoints[agent])
        if agent.folder.exists():
            copy = self.cluster.old / f"{agent}-{next(self._serial)}"
            shutil.copytree(agent.folder, copy, copy_function=_link_or_copy)
            self._old_checkpoints[agent].append(copy)
        if harm == "kept" and older and self._ages.random() < 0.5:
            harm = "old"
            shutil.rmtree(agent.folder, ignore_errors=True)
            shutil.copytree(self._ages.choice(older), agent.folder, copy_function=_link_or_copy)
        elif harm == "emptied":
            shutil.rmtree(agent.folder, ignore_errors=True)
        elif harm == "torn":
            for path in sorted(agent.folder.rglob("*.safetensors"))[-1:]:
                content = path.read_bytes()
                path.unlink()  # Its older copies are links to it.
                path.write_bytes(content[:-100] + bytes(100))
                self.census.torn.add((path, path.stat().st_mtime_ns))
        return f"{agent} (disk {harm})"

    def _damage(self, node):
        harm, age = self.rng.choice(["emptied", "old", "old", "corrupt"]), self.rng.random()
        if len(self._damaged | {node}) > len(self.cluster.coordinators) // 2:
            return f"{node} (disk kept)"
        self._damaged.add(node)
        older = self._old_disks[node][:-1]
        if harm == "corrupt":
            for path in node.folder.glob("ledger.sqlite*"):
                content = path.read_bytes()
                at = int(age * len(content))
                path.write_bytes(content[:at] + b"\xa5" * 600 + content[at + 600 :])
        else:
            shutil.rmtree(node.folder, ignore_errors=True)
            if harm == "old" and older:
                shutil.copytree(older[int(age * len(older))], node.folder)
            else:
                harm = "emptied"
        return f"{node} (disk {harm})"

    def kill_workers(self):
        victims = self._some(self._workers())
        send(victims, signal.SIGKILL)
        yield f"pids {[victim.pid for victim in victims]}"

    def pause_workers(self):
        victims = self._some(self._workers())
        with _paused(victims):
            yield f"pids {[victim.pid for victim in victims]}"

    def strike_idlers(self):
        """Kills or pauses templates, then kills ranks whose replacements they would fork."""
        ranks = {worker["pid"] for worker in self.cluster.latest.get("workers", [])}
        idlers = self._some([process for process in self._workers() if process.pid not in ranks])
        victims = self._some([process for process in self._workers() if process.pid in ranks])
        harm = self.rng.choice([signal.SIGKILL, signal.SIGSTOP])
        send(idlers, harm)
        send(victims, signal.SIGKILL)
        yield f"{harm.name} to {[p.pid for p in idlers]}, and killed {[p.pid for p in victims]}"
        send(idlers, signal.SIGCONT)

    def slow_link(self):
        """It lasts until the next one, so that slices follow it while other faults come and go."""
        slow, mbit_s = self.rng.choice(self.cluster.agents), self.rng.choice([400, 1000])
        for agent in self.cluster.agents:
            agent.host.cap(mbit_s if agent is slow else 100_000)
        yield f"{slow} sends {mbit_s} Mbit/s"

    def narrow_link(self):
        """Slow enough that the job should compress, and look for another schedule."""
        slow, mbit_s = self._some(self.cluster.agents), self.rng.choice([60, 200])
        for agent in slow:
            agent.host.cap(mbit_s)
        yield f"{slow} send {mbit_s} Mbit/s"
        for agent in slow:
            agent.host.cap(100_000)

    def hiccups(self):
        """Brief pauses of one machine after another, so that stand-ins are covered in turn."""
        victims = self.rng.choices(self.cluster.agents, k=6)
        for agent in victims:
            family = agent.family()
            with _paused(self.rng.choice([family, family[:1], family[-1:]])):
                time.sleep(self.rng.choice([0.1, 0.2, 0.4, 0.8]))
            time.sleep(self.rng.choice([0, 0.02, 0.2]))
        yield str(victims)

    def strike_followers(self):
        """Makes a machine follow, and strikes it, another or the leader while it catches up."""
        late, other = self.rng.sample(self.cluster.agents, 2)
        with _paused(late.family()):
            time.sleep(self.rng.choice([0.5, 1.5]))
        time.sleep(self.rng.choice([0, 0.05, 0.3]) * self.rng.random())
        rest = [agent for agent in self.cluster.agents if agent is not late]
        victims = self.rng.choice([[late], [other], rest, [self.cluster.leader()]])
        whole = self.rng.random() < 0.5 or victims[0] not in self.cluster.agents
        if whole:
            self._kill(victims)
        else:
            send([p for node in victims for p in node.family()[1:]], signal.SIGKILL)
        yield f"{late} was paused, and then {'' if whole else 'the workers of '}{victims} killed"
        self.cluster.revive(victims)

    def trap(self):
        """Has a worker kill or pause itself or its agent, at an exact point of its program."""
        points = ["Joining", "Began", "Sent", "Got", "Returning", "Yielded", "Ended"]
        point, victim = self.rng.choice(points), self.rng.choice(["worker", "worker", "agent"])
        # The end may be far off, so that trap stays set, and nothing would undo a pause.
        lasting = point == "Ended"
        harm = self.rng.choice([signal.SIGKILL, signal.SIGKILL if lasting else signal.SIGSTOP])
        trap = self.set_trap(point, victim, harm)
        yield f"{harm.name} to the {victim} at {point}"
        if not lasting:
            trap.unlink(missing_ok=True)
            time.sleep(0.3)  # For a worker that has just taken it.
            send([p for agent in self.cluster.agents for p in agent.family()], signal.SIGCONT)

    def set_trap(self, point, victim, harm):
        draft = self.cluster.traps / "draft"
        draft.write_text(f"{victim} {harm.value}")
        return draft.replace(draft.with_name(point))

    def kill_agents(self):
        victims = self._some(self.cluster.agents)
        self._kill(victims)
        yield ", ".join(map(self._lose_checkpoints, victims))
        self.cluster.revive(victims)

    def pause_nodes(self):
        cluster = self.cluster
        nodes = self._some(
            self.rng.choice([cluster.agents, cluster.coordinators, [cluster.leader()]])
        )
        whole = self.rng.random() < 0.5
        with _paused([p for node in nodes for p in node.family()[: None if whole else 1]]):
            yield f"{nodes}{' and any workers' * whole}"

    def pause_everything(self):
        with _paused([process for node in self.cluster.nodes for process in node.family()]):
            yield "every process"

    def kill_coordinators(self):
        victims = self._some(self.rng.choice([self.cluster.coordinators, [self.cluster.leader()]]))
        self._kill(victims)
        yield str(victims)
        self.cluster.revive(victims)

    def damage_coordinator(self):
        """Hardest when the one that lags is all that the damaged leader can reach on its return."""
        cluster, leader = self.cluster, self.cluster.leader()
        others = [node for node in cluster.coordinators if node is not leader]
        self.rng.shuffle(others)
        lagging, informed = others[: len(others) // 2], others[len(others) // 2 :]
        if self.rng.random() < 0.5:
            victim = self.rng.choice(cluster.coordinators)
            self._kill([victim])
            detail = self._damage(victim)
            cluster.revive([victim])
            yield detail
            return
        self._kill(lagging)
        time.sleep(0.7)
        self._kill([leader, *informed])
        detail = self._damage(leader)
        cluster.revive([leader, *lagging])
        time.sleep(1.5)
        yield f"{detail} returns with lagging {lagging}, while {informed} stay down"
        cluster.revive(informed)

    def replace_coordinator(self):
        """One is lost for good. The command runs on through whatever faults come next."""
        cluster = self.cluster
        victim = self.rng.choice([cluster.leader(), *cluster.coordinators])
        is_many = len(self._damaged | {victim}) > len(cluster.coordinators) // 2
        if is_many or self._replacing or self._needs_all:
            yield "none can be spared"
            return
        self._kill([victim])
        self._damaged.add(victim)
        shutil.rmtree(victim.folder, ignore_errors=True)
        old, victim.port = cluster.address(victim), victim.port + 1
        cluster.revive([victim])
        new = cluster.address(victim)
        self._replacing = cluster.command("replace-coordinator", old, new, "--timeout", 3600)
        yield f"{old} by {new}"

    def kill_everything(self):
        cluster = self.cluster
        self._kill(cluster.nodes)
        details = list(map(self._lose_checkpoints, cluster.agents))
        if self.rng.random() < 0.5:
            details.append(self._damage(cluster.leader()))
        if self.rng.random() < 0.5 and not self._replacing:  # That would need the lost address.
            details.append("all reboot")
            self._needs_all = True
            for node in cluster.coordinators:
                self._reboot(node)
        yield ", ".join(details)
        cluster.revive(self.rng.sample(cluster.nodes, len(cluster.nodes)))

    def roll_back_every_disk(self):
        """Outside the assumption, so never drawn: it shows that the check sees a real loss."""
        cluster = self.cluster
        cluster.wait_for_progress()
        self._kill(cluster.coordinators)
        cluster.wait_for_progress()
        time.sleep(1)
        self._kill(cluster.nodes)
        for node in cluster.coordinators:
            shutil.rmtree(node.folder)
            shutil.copytree(self._old_disks[node][-2], node.folder)
            subprocess.run([*SAMESTEP, "adopt", "--dir", node.folder], check=True)
        shutil.rmtree(cluster.records.with_name("shared"), ignore_errors=True)
        yield "every coordinator"
        cluster.revive(cluster.nodes)

    def partition(self):
        cluster, rng = self.cluster, self.rng
        nodes = rng.sample(cluster.nodes, len(cluster.nodes))
        agents = [node for node in nodes if node in cluster.agents]
        leader, cut = cluster.leader(), rng.randrange(1, len(nodes))
        others = [node for node in cluster.coordinators if node is not leader]
        senders, receivers = rng.choice(
            [
                (nodes[:cut], nodes[cut:]),
                (agents[:1], [node for node in nodes if node is not agents[0]]),
                (agents[:1], agents[1:3]),
                (agents[:2], [leader]),
                ([leader], others),
                ([leader], others[:1]),
                ([leader, *agents[:2]], others + agents[2:]),
            ]
        )
        verdict = rng.choice(
            ["drop"] * 3 + ["reject with tcp reset", "numgen random mod 10 < 2 drop"]
        )
        sides = rng.sample([(senders, receivers), (receivers, senders)], rng.choice([1, 2]))
        table = f"cut{next(self._serial)}"
        for sources, targets in sides:
            for node in targets:
                node.host.block(table, [source.host for source in sources], verdict)
        yield f"{sides[0][0]} {'<->' if len(sides) == 2 else '->'} {sides[0][1]}: {verdict}"
        for _, targets in sides:
            for node in targets:
                node.host.unblock(table)

    def resize(self):
        machines = self.rng.randrange(1, len(self.cluster.agents))
        with _ended(self.cluster.command("resize", "--machines", machines)):
            time.sleep(0.4)
            yield f"to {machines} machines"

    def stop(self):
        with _ended(self.cluster.command("stop")):
            time.sleep(0.4)
            yield "amid other faults"

    def calm_resize(self, machines):
        """With nothing else wrong, a resize must take effect."""
        cluster = self.cluster
        self.note("resize", f"to {machines} machines, undisturbed")
        code = _exit_code(cluster.command("resize", "--machines", machines))
        if code and not cluster.finished(cluster.wait("a leader", lambda status: True)):
            raise Broken(f"resize exited {code}")
        cluster.wait("the resize", lambda s: s["machines"] == machines or cluster.finished(s))

    def calm_stop(self):
        """With nothing else wrong, a stop must end in a checkpoint. Resumes in another shape."""
        cluster = self.cluster
        cluster.wait(
            "every agent to join",
            lambda s: len(s["agents"]) == len(cluster.agents) or cluster.finished(s),
        )
        self.note("stop", "undisturbed, then a resume in another shape")
        code = _exit_code(cluster.command("stop"))
        status = cluster.wait("every agent's exit", self._all_exited, revive=False)
        if code or status["committed_steps"] not in status["checkpoints"]:
            raise Broken(f"stop exited {code} and left {status}")
        cluster.machines = self.rng.randrange(1, len(cluster.agents))
        cluster.workers = [self.rng.randint(1, 3) for _ in cluster.agents]

    def _all_exited(self, status):
        halted = status["state"] in ("stopped", "finished")
        return halted and not any(agent.alive for agent in self.cluster.agents)


def _link_or_copy(source, target):
    never_changes = source.endswith(".safetensors") or "/blocks/" in source
    (os.link if never_changes else shutil.copy2)(source, target)


def _running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def _exit_code(command):
    try:
        return command.wait(PATIENCE_S)
    except subprocess.TimeoutExpired as error:
        raise Broken(str(error)) from None


@contextlib.contextmanager
def _paused(processes):
    send(processes, signal.SIGSTOP)
    yield
    send(processes, signal.SIGCONT)


@contextlib.contextmanager
def _ended(command):
    yield
    command.kill()
    command.wait()
