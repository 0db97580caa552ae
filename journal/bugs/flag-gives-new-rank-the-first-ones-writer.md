# A flag gave a new rank the writer of rank 0

**Found by** an independent test of recent fixes, on real processes. 0.5.0 has it too.

**How it showed.** A method that ran once had `if self.enabled: self.path = f"pred-{rank}.txt"; self.out = Writer(self.path)`. The job stopped with one worker and resumed with two. It exited 0, and rank 1 wrote to `pred-0.txt`.

**Cause.** [An attempt to let such jobs grow](growth-refused-for-a-path-made-each-pass.md) took any read of the path in that block for its use, even one that stored it in an object, a list or a `partial`.

**Fix.** That attempt was undone. The resume exits 2, and names the path.

**Test.** `test_a_new_rank_does_not_get_the_writer_that_the_first_made_behind_a_flag`.

**Cost.** That refusal of a correct program is open again. [A related case](new-rank-takes-a-listed-path.md) is refused too.
