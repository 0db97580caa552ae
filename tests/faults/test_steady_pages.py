"""A sharded job uses the same shared memory in every step."""

from .test_sharded import PROGRAM, Sharded


def test_all_steps_together_take_no_more_than_one_needs(make):
    job = make(Sharded, machines=2)
    job.script = PROGRAM.with_name("pages_program.py")
    job.start().result()
    gradients = max(float((job.folder / f"pages-{rank}.json").read_text()) for rank in (0, 1))
    # A stack of two, the sums so far, the total and the difference, and what is on its way.
    assert gradients < 6
