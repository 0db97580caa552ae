"""Layers of experts, written in the usual ways. It prints how each fares under `torch.compile`."""

import json

import torch
from torch import nn

from samestep.worker.compilers import forget_history

EXPERTS = 3


def by_nonzero(experts, rows, chosen):
    result = torch.zeros_like(rows)
    for number, expert in enumerate(experts):
        own = (chosen == number).nonzero()[:, 0]
        result = result.index_add(0, own, expert(rows[own]))
    return result


def by_those_hit(experts, rows, chosen):
    result, mask = torch.zeros_like(rows), nn.functional.one_hot(chosen, EXPERTS).T
    for number in (mask.sum(1) > 0).nonzero():
        (own,) = torch.where(mask[number[0]])
        if len(own):
            result = result.index_add(0, own, experts[number[0]](rows[own]))
    return result


def by_a_mask(experts, rows, chosen):
    result = torch.zeros_like(rows)
    result[chosen == 0] = experts[0](rows[chosen == 0])
    return result


def by_a_mask_of_columns(experts, rows, chosen):
    """torch's code for this has a slice among its constants, and so has no hash."""
    return rows + experts[0](rows[None][:, chosen == 0]).sum()


def by_counts(experts, rows, chosen):
    order, counts = chosen.argsort(), nn.functional.one_hot(chosen, EXPERTS).sum(0).tolist()
    done = [expert(own) for expert, own in zip(experts, rows[order].split(counts), strict=True)]
    return torch.cat(done)[order.argsort()]


def with_every_kind_of_variable():
    last = None

    def route(experts, /, rows, *more, scale=2, **unused):
        nonlocal last
        last = rows[more[0] == 0]
        return (lambda: rows + experts[0](last).sum() * scale)()

    return route


class Block(nn.Module):
    def __init__(self, route):
        super().__init__()
        self.route, self.router, self.after = route, nn.Linear(8, EXPERTS), nn.Linear(8, 8)
        self.experts = nn.ModuleList(Expert() for _ in range(EXPERTS))

    def forward(self, rows):
        mixed = self.route(self.experts, rows, self.router(rows).argmax(1))
        return self.after(mixed).erf()


class Expert(nn.Linear):
    def __init__(self):
        super().__init__(8, 8)

    def forward(self, rows):
        return super().forward(rows).tanh()


def outcome(route):
    graphs, block = [], Block(route)
    compiled = torch.compile(block, backend=lambda graph, _: graphs.append(graph.code) or graph)
    batches, counts = torch.randn(6, 200, 8), []
    for rows in batches:
        assert torch.equal(compiled(rows), block(rows))
        counts.append(len(graphs))
    torch._dynamo.reset()
    return {"later graphs": counts[-1] - counts[0], "compiles the rest": "erf" in "".join(graphs)}


if __name__ == "__main__":
    torch.manual_seed(0)
    forget_history()
    routes = by_nonzero, by_those_hit, by_a_mask, by_a_mask_of_columns, by_counts
    routes += (with_every_kind_of_variable(),)
    print(json.dumps({route.__name__: outcome(route) for route in routes}))
