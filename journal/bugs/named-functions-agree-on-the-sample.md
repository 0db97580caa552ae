# Two functions under one name could be mixed if they agreed on one part (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks what `name` states, and only computing every part on every rank could show that. [The manual](../../docs/evaluation.md#limits) states it, and its test stays.

**Found by** reasoning about the fix in `../named-evaluations.md`.

**How it showed.** Two ranks run the same code under one name, with a factor that differs by rank and applies only to later parts. They agreed on
the one part that both computed, so they shared the rest, and both got a mixture. The program breaks the rule for a name.

**Fix.** Ranks whose functions read other values share no part. Each such group makes a whole total, and those are compared. The sample is gone.

**What is left.** A difference that no digest of the function sees: in a file, a library, a GPU's tensor, or beyond the first 256 items of a list or an array. Only computing every part on every rank could prove that two
functions are equal, and that is a call without a name.

**Why no mechanism mends that.** Let one rank's function differ from the others' in one part alone, by a byte of a file or of a library's memory. If another rank computes that part, the job runs
exactly as it would with equal functions, so nothing can tell the two apart. Which part it is cannot be known, so each rank would have to compute all. A larger digest only moves the border.
The manual therefore has it as the contract of `name`.

**Tests.** `test_two_functions_that_differ_only_in_later_parts_are_stopped` was the expected failure. `test_two_functions_that_differ_only_in_a_file_are_not_mixed` is one for the rest.

## An independent attempt to refute that

**Verdict: refuted for the program's own data, which is mended. It stands for a library's memory and for what lies outside the process.**

The argument is sound for a byte that no digest can read. Noting the files that a call opens does not close that gap: C code opens files unseen, a server may answer each rank differently,
and ranks that share parts rightly read different bytes. The test with a file still fails on real processes.

But the 257th item of a list can be read, and the digest missed more than this file said: every set and deque, a text after 4,096 characters, and *everything* after its first 20,000 values.
So a table of 200 by 200 numbers hid a plain `args.scale` that came after it.

**Fix.** `reads_digest` now takes in all of each array, tensor, text and container, and does not stop. A GPU's tensor goes through the state's digest, which was not tried on a GPU.
The Trainer's check in each step keeps the cheap sample, as `sampled_digest`. A first version hung on a broadcast of a million by a million, so such a view is read by its memory.

| The function reaches | CPU time for each named call, before | Now |
| --- | --- | --- |
| An array of 1 GiB | 2 ms | 128 ms |
| 500,000 dicts | 2 ms | 82 ms |
| 20,000 small arrays | 3 ms | 223 ms |

These are single runs on a busy host.

**What was only costly.** A mapped file was not read. Nor were the attributes of an object, or the cells of a function, beyond the first 256 items of a container, or the first 8 once 20,000 values had been met. The walk ended at a depth of 12.

**Test.** `test_all_of_a_large_value_counts_and_so_does_what_follows_it`.

## The costly rest

The walk now has no depth, and follows every item. It reads a mapped file of up to 256 MiB, through `/proc/self/mem`, so a file that was cut short cannot crash it. A larger shared mapping counts by its machine, inode and offset.
Where something is left unread, the digest takes in the rank, so that rank shares no part: past 250,000 values, in a large private mapping, or in a tensor with no plain memory.

Writing the tests showed more that was missed, and is now read: an object that is met before the code that names its attribute, an array's shape, buffers, enums, ranges, complex numbers,
static methods, `__getitem__`, the owner of `table.get`, and which of a library's functions a variable holds.

| The function reaches | CPU time for each named call |
| --- | --- |
| An array of 1 GiB | 150 ms |
| A mapped file of 200 MiB | 78 ms |
| 500,000 dicts | 149 ms |
| 20,000 small arrays | 562 ms |
| 100,000 objects | 2.3 s |

These are single runs on a busy host. What lies outside the program's values is now [a limit of the manual](../../docs/evaluation.md#limits), and the test with a file stays as an expected failure.
Code that can compute an attribute's name, by `getattr`, `vars` or the like, has every public attribute of the program's plain objects followed.

**Tests.** `test_nothing_that_can_be_read_is_left_out`, `test_a_mapped_file_counts`, `test_ranks_share_nothing_if_a_value_is_left_unread`, `test_two_functions_that_differ_only_in_a_mapped_file_are_stopped`.

## A library's objects

A second independent attempt got mixed sums from a loss's `label_smoothing`, a DataFrame, a sparse matrix and a compiled pattern. The first and last are now read, and the tables end the sharing.
Other attributes of a library's object counted only if the program named them, so a layer's setting inside a `Sequential` was missed.

**Fix.** The walk enters a layer's layers, parameters and buffers, every public attribute of a library's callable object, and the public arrays of any other.
`test_a_setting_of_a_librarys_layer_counts` has five forms. A named call now reads the model's weights once more.

**The rest.** The numbers, texts and arrays of any library's object now count, private ones too, and so do its public lists and a layer's `config`.
Progress bars, loggers and other sinks are spared, since theirs differ by rank. Any other object with such a value, as `TrainingArguments` may be, ends the sharing, which costs time.
`test_a_plain_or_private_attribute_of_a_librarys_object_counts` takes the place of the expected failure.

**Dicts and further objects.** The walk now follows every attribute of a library's object, and a layer's public dicts. That test has three more forms, among them the expected failure's `ConfigParser`.
A table of Hugging Face's `datasets` counts by its fingerprint, since its memory cannot be read. A library's object that holds anything of a rank's own now ends the sharing, which costs time.

**What is left.** A file, a server's answer, or the memory of native code, for which the argument above holds. `test_two_functions_that_differ_only_in_a_file_are_not_mixed` is the expected failure.
