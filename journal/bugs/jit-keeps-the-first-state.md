# A jitted function that read `state` gave another model after a resume

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** The function read `state["w"]` as a global, at steps 5 and 15. With a resume at step 10 the job ended with 126 for 168.

**Cause.** JAX keeps what a function read when it was traced, and a new process traces it later. No checkpoint has the earlier value, so the right result cannot be given.

**Fix.** `worker/jax_traces.py` notes what each of the program's traced functions can reach. Before each step it looks again. If any of that has changed, JAX's fast path is emptied, and the function's next call is traced afresh. If that trace differs from the kept one, the job exits 2 and names the function. A function that is not called again, or whose trace is the same, goes on.

**Test.** `tests/jax_programs/test_traces.py`.

**Cost.** Each step walks the globals and closures of those functions. A change that has made no difference to a trace counts again only after 64 steps. So a function that reads a constant from `state` is traced that often, though never compiled again. Neither was timed.

**What is left.** A stale call is missed if it comes in the very pass of the first change, and none follows. The walk samples long arrays and containers. It uses private parts of JAX 0.10, and does nothing in a release that lacks them.
