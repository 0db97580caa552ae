"""`samestep metrics`: a job's status in Prometheus's text format, asked afresh at each scrape."""

import signal
import sys
from collections.abc import Iterator, Mapping
from typing import Annotated, get_args

from prometheus_client import CollectorRegistry, generate_latest, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector
from typer import Option

from samestep.cli.options import ByCoordinators, ByFolder, SecretFile
from samestep.client import NoLeader, Target
from samestep.core.errors import UsageError
from samestep.core.messages.status import State, Status
from samestep.transport.tcp import split_address

_TIMEOUT_S = 5.0  # Half of what Prometheus allows a scrape by default.


def metrics(
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    listen: Annotated[
        str | None, Option(metavar="HOST:PORT", help="Serve them over HTTP, with no password.")
    ] = None,
) -> None:
    """Print a job's metrics for Prometheus, or serve them."""
    registry = CollectorRegistry()
    registry.register(_JobCollector(Target.of_options(folder, coordinators, secret_file)))
    if listen is None:
        sys.stdout.buffer.write(generate_latest(registry))
        return
    host, port = split_address(listen)
    try:
        server, _ = start_http_server(port, host, registry)
    except OSError as error:
        raise UsageError(f"cannot listen on {listen}: {error.strerror}") from None
    print(f"serving http://{host}:{server.server_port}/metrics", flush=True)
    signal.pause()


class _JobCollector(Collector):
    def __init__(self, target: Target) -> None:
        self._target = target

    def collect(self) -> Iterator[Metric]:
        try:
            status = self._target.status(_TIMEOUT_S)
        except NoLeader as error:
            state, coordinators = "unavailable", error.coordinators
        else:
            state, coordinators = status.state, status.coordinators
            yield from _of_job(status)
        states = {name: name == state for name in (*get_args(State), "unavailable")}
        yield _labelled("state", "1 for the state that the job is in.", "state", states)
        answering = {one.address: one.pid is not None for one in coordinators if one.address}
        yield _labelled("coordinator_up", "Whether it answered.", "address", answering)


def _of_job(status: Status) -> Iterator[Metric]:
    least, most = status.pool or (None, None)
    for name, text, count in [
        ("committed_steps", "Steps in the ledger.", status.committed_steps),
        ("views", "Views so far: one for each start, recovery and resize.", status.view),
        ("run_seconds", "How long this run has lasted.", status.run_s),
        ("first_time_seconds", "Its time in steps that were new.", status.first_time_s),
    ]:
        yield CounterMetricFamily(f"samestep_{name}", text, count)
    for name, text, value in [
        ("step", "The step being run, which is an earlier one during a replay.", status.step),
        ("step_limit", "The job ends at this many steps.", status.total_steps),
        ("checkpoint_step", "The newest checkpoint's step.", max(status.checkpoints, default=None)),
        ("world_size", "Workers in the view.", status.world_size),
        ("machines", "Machines in the view.", status.machines),
        ("spares", "Agents in reserve.", sum(agent.spare for agent in status.agents)),
        ("pool_machines", "The pool's size, with spares.", status.pool_machines if most else None),
        ("pool_least", "The pool waits below this size.", least),
        ("pool_most", "Machines past this size are spares.", most),
        ("first_time_share", "Of this run's time, in new steps.", status.first_time_share),
        ("weakest_copies", "Of the piece of sharded state with fewest.", status.weakest_copies),
        ("suspects", "Machines that others have outvoted.", len(status.suspects)),
        ("checkpoints_failing", "1 while they cannot be saved.", int(bool(status.unsaved))),
    ]:
        if value is not None:
            yield GaugeMetricFamily(f"samestep_{name}", text, value)
    yield _labelled("step_phase_seconds", "Mean of recent steps.", "phase", status.step_time_s)
    slowest = {str(rank): steps for rank, steps in status.slowest_ranks}
    yield _labelled("slowest_rank_steps", "Recent steps that it ended last.", "rank", slowest)
    findings = {each.home: each.findings for each in status.suspects}
    yield _labelled("suspect_findings", "How often a machine was outvoted.", "machine", findings)
    yield _labelled("result", "The latest metrics and scalar results.", "key", status.scalars)


def _labelled(name: str, text: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"samestep_{name}", text, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
