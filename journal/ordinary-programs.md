# Ordinary programs, tried against the guards and proofs

## The problem

A guard that stops a wrong program can also stop a right one, and its own tests share its author's
idea of how programs look. So 128 small programs were written from the manual, and run with real
processes under 0.2.0 and under the new code.

## Method

Most programs train for 20 steps on 250 records, in 4 slots. Each writes the numbers that it would
export, and those are compared. The job's digest would not do: most wrong exports below come from a
job whose digest is right. A program ran unbroken, with rank 0 killed in the pass of step 9, and
stopped at step 11 and resumed. The 14 programs aimed at the rule on model copies ran unbroken and
then again as a finished job. Under 0.2.0, those and the 11 on iterators were not killed or resumed.

A stand-in, now `tests/programs/plain.py`, runs a PyTorch program with plain autograd in one process. Of 18 programs,
15 came within 1.2e-7 of their result under 0.2.0. A GAN differed by 2e-3, and passed a limit of 1e-5
once it had no biases whose true gradient is zero, and a smooth activation. A BERT with Adafactor
differed by 1e-4, and experts under bfloat16 autocast by 5e-4. Both are [rounding](bugs/two-programs-differ-from-autograd.md).

## 74 programs that were meant to be correct

They include trainer classes, moving averages, LoRA, a GAN, distillation, routed experts, process
pools, groups, jobs with no state, and Llama, BERT, T5 and distilgpt2 from transformers.

| With two workers, at c33c05e (the 14 on model copies and distilgpt2 at ef61e26) | Programs |
| --- | --- |
| The bits of 0.2.0 in every run | 60 |
| Trained by 0.2.0, and now stopped | 7 |
| Right when unbroken, but a fault crashes them or loses a variable, in both versions | 4 |
| Not trained by 0.2.0. Two now train, and one is stopped | 3 |

The seven are an evaluation copy of the model, a logger with a `state_dict`, a model without dropout
that rank 0 leaves in evaluation mode, a timing among the results, a loop that is entered again
after a `break`, and two that print their last gradient after the loop. The last two were taken for
copies of the model, and train again since effd29c. That leaves five.

These faults of the new code were found and mended on the way.

| Program | What happened | Mend |
| --- | --- | --- |
| Each rank collects predictions in a list, with `state=None` | The self-test replaced a worker. A run with no fault kept 234 of 250 rows, and exited 0 | Such a job has no self-test |
| `bar = tqdm(loop)`, a `break`, then a change of the weights | The final checkpoint held the change, and a restart made it again | A restarted worker replays to the `break` |
| `for ... else` | A restarted worker's loop was empty, so it took the `else` | The same |
| Plain SGD whose rate follows the step's number | It was stopped as hidden state | It is left to the proofs |
| A network that is filled from a flat vector, and a teacher in training mode | The same | A model that the step's function changes is left alone |

The first mend for the held iterator watched the iterator itself. It passed its example, and failed
behind `backward`, `enumerate` and a generator of the program's own. Replaying to the `break` covers
every wrapper, since it does not need to know when the loop was left. It brought one new fault: a
replay that broke earlier than the first run, as on a stop file, never ended. That now exits 4.

## 54 programs with mistakes or odd endings

| At c36efe4 | 37 with NumPy, one worker | The same, two workers | 15 with PyTorch, two workers, no kill |
| --- | --- | --- | --- |
| Stopped in the unbroken run | 9 | 19 | 9 |
| Stopped at the fault | 3 | 3 | 2 |
| The same result | 12 | 9 | 0 |
| Exit 0 with another result | 13 | 6 | 4 |

Two of the 13 read the clock, so no two of their runs agree. The other two of the 54 are the stop files.

Nearly all of the last row is the limit that the manual states: a variable outside `state` that does
not act on the step that is proved. Such programs are ordinary.

- With one worker: the index of `enumerate`, `islice`, a count of bad evaluations, an epoch's
  running loss, and gradients added up over four steps. With two workers all five are stopped,
  because the worker that the self-test replaced stays, and drifts once the variable matters.
- With two workers as well: a best loss that decides which model is saved, an early-stopping object
  that holds the best weights, a generator that is drawn from every seventh step, and a
  configuration file that is edited before a resume.

## A way to narrow the limit, which was not built

At a checkpoint, hash the numbers, arrays and generators in the frame that runs the loop. Hash them
again after a resume has replayed that pass. Variables that each pass computes afresh agree, so what
differs is what the restore lost. That includes harmless timers and running losses, so the job could
not stop on it. It could name them, or replay from step 0 when that is cheap.
