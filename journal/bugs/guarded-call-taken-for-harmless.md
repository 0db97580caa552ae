# A flag is restored without its call's effect, if the source makes that call look harmless

**Mended in part.** It is what [the reader of effects](unseen-data-lost-at-resume.md#what-the-source-shows) misses. 0.4.0 saw the flag, and replayed or refused.

**How it shows.** A resume restores the flag, so the call is not made again, and nothing is named as lost. If training depends on what the call did, the job exits 0 with another model.

| Behind a carried flag | Why it passes |
| --- | --- |
| A setting of a listed package, whose result is used, as in `old = os.nice(1)` | A function with no setter's name is taken to be called for its result |
| `update` or the like, on an object whose origin the source does not show, such as a lambda's argument | It is taken for the method of a dict or a set |

These are now named: a call that only a `break` skips, `os.nice` and four more settings of Python's, a function whose name begins with `patch`, and a method of a lambda's argument, where `map` or the like shows its items.

The program's source does not tell the rest from arithmetic or a dict's method, so naming them all would refuse most programs that keep a best loss. Of three further attempts, the first two were run against [the ratchet](../ratchet.md).

| Attempt | Result |
| --- | --- |
| For the second row, judge by type at run time. A method whose object the source hides counts as that of any unlisted library's object which has one of that name, in a variable, its attributes or its items | No right program was refused, so it is kept |
| For the first row, take only 72 listed modules of Python's for arithmetic, in place of nearly all | It named `mimetypes.add_type`, but refused two right programs, which use `smtplib` and `unittest.mock`. Listing those would only move the false stop to the next module, and `os.putenv` would still pass. Taken back |
| For the first row, name a function whose own code, or a function of its module that it calls, assigns to a global | In 25 modules of Python's it found `mimetypes.add_type`, and 42 functions more. Nearly all of those only fill a cache, as `platform.node`, `tempfile.mkdtemp` and `uuid.uuid1` do. It also misses every function in C. Not built in |

So the first row stays. The second stays for an object that only a library holds.

**Tests.** `tests/state/test_misread_source.py`. `tests/open/test_misread_calls.py` is expected to fail.
