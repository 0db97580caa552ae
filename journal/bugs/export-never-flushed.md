# A file that was left for Python to close lost its end

**Found by** an independent test of the clients.

**How it showed.** Under `samestep run`, a script wrote its predictions to a file in a global variable and did not
close it. The job exited 0, and the file lacked its last buffer. It took a class of the script's own in `state`, or
`prepare=`.

**Cause.** The template freezes the garbage collector's objects before it forks. A frozen class of samestep's
referred to the state, and through it to the script's globals, so those were never finalized.

**Fix.** The objects are thawed at exit, after the program's own exit handlers, so Python ends as it does in a new
process.

**Test.** `test_a_file_that_is_left_for_python_to_close_is_written`, in `tests/interface/test_odd_programs.py`.

**Cost.** A worker's last collection now visits its libraries, as under plain Python. Not measured.

**What failed.** Nothing else was tried. Not freezing at all would cost each worker a copy of the libraries' pages.
