# The list of a program's own log handler began empty

**Found by** an independent test of carried data.

**How it showed.** A subclass of `logging.Handler` appended each record to its list. After a resume the list lacked the earlier ones, and the job exited 0.

**Cause.** A handler from before the loop had no parts for the search, and no logger led to one.

**Fix.** `parts/handlers.py` reads the attributes that the program's own class has added. The search reaches such a handler from a variable, or from any logger of `getLogger`. A `LogRecord` can be saved.

**Test.** `tests/state/test_data_behind_objects.py`, also on real processes.

**Cost.** Checkpoints hold the rows. Data there that cannot be saved, such as a record with a traceback, refuses a long resume by name [if the program reads it](own-log-handler-refuses-resume.md).

**Attempts that failed.** As plain carried data, a handler's buffer of lines with times refused each shrink, since ranks differed in it. So a rank may leave with its handler's rows, as with a log of its step function.
