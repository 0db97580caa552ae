"""Shuffled ids out of 3.2 billion on one core, as one of 512 ranks asks for them."""

import corpora
import peers

from samestep.core.order.order import Order
from samestep.core.order.shuffle import Blocks
from samestep.data.feed import Feed
from samestep.data.manifest import Manifest, Source

STEPS = 20_000


def measure(name, manifest):
    def order():
        return Order(manifest, seed=7, global_batch=corpora.TARGET_BATCH)

    def feed_steps():
        feed, held = Feed(manifest, made), range(300, 301)
        for step in range(STEPS):
            feed.expect(step, held, 512)
            feed.ids(step, 300, 512)

    made = order()
    first = corpora.seconds(lambda: order().ids(119_999, 300, 512))
    whole = corpora.seconds(lambda: made.ids(119_999, 0, 1), 21)
    each = corpora.seconds(feed_steps) / STEPS
    print(
        f"{name}: first answer {first * 1e3:.1f} ms; "
        f"whole steps {corpora.TARGET_BATCH / whole:,.0f} ids/s; "
        f"one rank's 52 ids {each * 1e6:.1f} us a step, {52 / each:,.0f} ids/s"
    )


def main():
    args = peers.options(__doc__).parse_args()
    corpora.use_one_core()
    counts = corpora.uneven(corpora.TARGET_RECORDS, corpora.TARGET_FILES)
    measure("full shuffle", Manifest.from_counts(counts))
    blocks = Blocks(rows=1000, window=2, lanes=1024)
    measure("block order", Manifest([Source(name="rows", counts=counts, blocks=blocks)]))
    parts = {f"part {n}": (Manifest.from_counts(counts[n::8]), n + 1) for n in range(8)}
    measure("mixture of 8", Manifest.mix(parts))
    if args.grain:
        print(f"Grain: {peers.grain(args.grain, 'ids')} ids/s")


if __name__ == "__main__":
    main()
