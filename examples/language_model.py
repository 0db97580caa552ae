"""A small language model in plain NumPy: it predicts each byte of a line from those before it.

    python examples/prepare_corpus.py corpus
    samestep index corpus -o corpus.json
    samestep run --machines 3 --workers 2 --dir run examples/language_model.py

Kill any process while it runs, or change the number of workers: the final weights are the same.
"""

import argparse
import hashlib

import numpy as np

import samestep

VOCABULARY, CONTEXT, EMBEDDING, HIDDEN = 256, 8, 16, 256
MAX_LINE_BYTES = 100


def initial_weights():
    rng = np.random.default_rng(0)
    shapes = {
        "embedding": ((VOCABULARY, EMBEDDING), 1.0),
        "hidden": ((CONTEXT * EMBEDDING, HIDDEN), (CONTEXT * EMBEDDING) ** -0.5),
        "output": ((HIDDEN, VOCABULARY), 0.01),
    }
    return {
        name: scale * rng.standard_normal(shape, np.float32)
        for name, (shape, scale) in shapes.items()
    }


def contexts_and_targets(lines):
    """Every byte of the lines, with the CONTEXT bytes before it. Zeros pad a line's start."""
    text = b"".join(bytes(CONTEXT) + line.strip()[:MAX_LINE_BYTES] + b"\n" for line in lines)
    windows = np.lib.stride_tricks.sliding_window_view(np.frombuffer(text, np.uint8), CONTEXT + 1)
    windows = windows[windows[:, -1] != 0].astype(np.intp)
    return windows[:, :-1], windows[:, -1]


def loss_and_gradients(weights, lines):
    """Sums over the lines' bytes, not means, so that slots of any size add up rightly."""
    contexts, targets = contexts_and_targets(lines)
    rows = np.arange(len(targets))
    inputs = weights["embedding"][contexts].reshape(len(targets), -1)
    hidden = np.maximum(inputs @ weights["hidden"], 0)
    logits = hidden @ weights["output"]
    logits -= logits.max(axis=1, keepdims=True)
    odds = np.exp(logits)
    totals = odds.sum(axis=1)

    d_logits = odds / totals[:, None]
    d_logits[rows, targets] -= 1
    d_hidden = (d_logits @ weights["output"].T) * (hidden > 0)
    d_inputs = d_hidden @ weights["hidden"].T
    cells = contexts[..., None] * EMBEDDING + np.arange(EMBEDDING)
    d_embedding = np.bincount(cells.ravel(), d_inputs.ravel(), VOCABULARY * EMBEDDING)
    return {
        "loss": (np.log(totals) - logits[rows, targets]).sum(),
        "bytes": len(targets),
        "embedding": d_embedding.reshape(VOCABULARY, EMBEDDING).astype(np.float32),
        "hidden": inputs.T @ d_hidden,
        "output": hidden.T @ d_logits,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--manifest", default="corpus.json")
    parser.add_argument("--steps", type=int, default=800)
    parser.add_argument("--slots", type=int, default=6, help="fixes the result at any world size")
    parser.add_argument("--no-balance", action="store_true", help="wait for slow and lost workers")
    args = parser.parse_args()

    weights = initial_weights()
    velocity = {name: np.zeros_like(array) for name, array in weights.items()}

    def gradients(part):
        return loss_and_gradients(weights, part.records)

    with samestep.join(
        args.manifest,
        seed=7,
        global_batch=192,
        steps=args.steps,
        slots=args.slots,
        balance=not args.no_balance,
        state={"weights": weights, "velocity": velocity},
    ) as job:
        for step, total in job.map_reduce(gradients):
            count = int(total["bytes"])
            for name in weights:
                velocity[name] = 0.9 * velocity[name] + total[name] / count
                weights[name] -= 0.2 * velocity[name]
            if job.rank == 0 and (step.number % 100 == 0 or step.number == args.steps - 1):
                print(f"step {step.number:5}  loss {float(total['loss']) / count:.4f}")
        if job.rank == 0:
            data = b"".join(array.tobytes() for array in weights.values())
            print(f"weights {hashlib.sha256(data).hexdigest()[:16]}")


if __name__ == "__main__":
    main()
