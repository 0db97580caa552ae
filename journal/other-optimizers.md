# Sharding an optimizer that samestep does not know

`shard=True` took one optimizer, of thirteen classes of torch's. A trial as a new user found that the usual jobs have
others: Muon beside AdamW, a subclass, or an 8-bit Adam, which 171 of axolotl's 314 example configurations use.

## Several optimizers

They share the job's one `Sharded`. Each tensor is cut or left whole as its own optimizer needs, and a piece's stretches
go to their optimizers by name. The protocol did not change, and one optimizer has the cut, the pieces and the bits that it had.

## An unknown `step`

A holder has one tensor's gradient and state. So the question is whether `step` gives the same for a tensor alone as among the others.

| Option | Verdict |
| --- | --- |
| A list of classes that are known to be right | It turns away every optimizer that lives in a lab's own repository |
| Cut it if a small trial in pieces agrees | A trial cannot show that a rule is elementwise. torchao quantizes only tensors of 4,096 elements or more, by blocks. So an unknown `step` always gets whole tensors |
| Run the program's own optimizer, with a gradient for one parameter | Its counts would advance once for each piece. And some Muons take a missing gradient for zeros, and would move all the real weights |
| **Run `step` on a replica, with a twin of one parameter** | Chosen |

The replica has copies of the groups and attributes, in which the twin stands for the parameter. So a dict by parameter
works, and so does an attribute such as `p.lr_mul`. The model and inner optimizers are replaced by objects that refuse any use.
The program's own optimizer steps in the pass with those tensors hidden, and so advances counts such as `group["step"]`.

That gives plain PyTorch's weights only if no tensor's update depends on another's.

### Knowing that it does not

The first version tried four steps on small tensors before the loop. [Five ordinary subclasses passed that, and trained wrongly](bugs/sharded-step-couples-late.md).

| Option | Verdict |
| --- | --- |
| A longer trial, at later counts and with an infinite gradient | It cannot see a coupling that the loop turns on, or one that only large tensors have |
| A poisoned or traced companion in each update | Not built. A trace ends at `.item()`, and a companion shows nothing of a coupling between two other kinds of tensor |
| Trace all tensors on the meta device in each step | Not built. Branches depend on counts in the state, which only the holders have |
| Refuse all that are not vetted, or let the program vouch for one | The first turns every lab's own optimizer away. The second leaves the wrong weights possible |
| **Check in each update that the code cannot tell how many parameters there are** | Chosen. It replaced the trial |

The argument is an induction. The replica's lists of parameters and its `state` are stand-ins, which can be gone through only by one of torch's own
steps or by a plain `for` statement. Each round of such a loop must end with everything as it began: the groups, the attributes, the outer variables that
the code names, and the frame's *live* variables, which are those that may be read before they are set again. Every holder checks that for its own tensors, at their true
shapes and values. A tensor with no gradient gets a round too, in which it may not be touched. So among all tensors, each round would begin just as it does alone.

- Liveness comes from the bytecode. `enumerate`, comprehensions and generators keep values on the interpreter's stack, so they are refused, as is a `break`.
- A `TorchFunctionMode` refuses any use of another parameter, which an attribute may hold.
- A twin is not its parameter for `is` or `id`. So a `step` is refused if an outer variable that it names has the model, a parameter or a parameter's `id`.
- The update must leave the groups and attributes as a step with no tensor leaves them, which is what the pass does. That step may draw no random number, since each piece has its own seed.
- An optimizer with one parameter has nothing to couple, so its lists are left as they are. That is the remedy for a correct `step` that gathers lists, and it needs no promise from the program.
- torchao's own Adams are not watched. Their `step` is such a loop.

What it does not see: state in files, in native code, in the libraries' objects or more than eight containers deep; variables that are reached by `getattr`, `globals()` or `locals()`;
and another parameter's memory through a view that was made beforehand. `Sharded` forbids the same of any update.

The update that shows a state's form uses the optimizer as it was in the job's first state. A first version used the restored one,
and would have refused every replacement worker of an optimizer that makes its state only at a count of 1.

## Its state

A piece has arrays of fixed shapes. An unknown state also has plain numbers, lists, and tensor subclasses.
It is flattened as a checkpoint's values are, and the tree goes into one more array, as text with room to grow.
Keeping the tree in each worker instead would need a trial update of each tensor in every new worker, and `export` could not rebuild the state.

## A sweep

The 131 optimizers of `pytorch_optimizer` 4.1.2 and transformers' Adafactor each ran 14 steps on a small model, in pieces and plainly.
22 do not run plainly with a list of parameters and a rate, and are left out.

| Version | The same bits | Other random numbers | Refused | Other bits |
| --- | --- | --- | --- | --- |
| First | 82 | 1 | 24 | 3 |
| With strides, and with entries of `state` that belong to no parameter | 87 | 1 | 22 | 0 |
| With both runs of the trial seeded alike | 87 | 4 | 19 | 0 |
| Watched in each update, with no trial | 14 | 2 | 94 | 0 |
| The same, with an optimizer for each parameter in both runs | 89 | 3 | 18 | 0 |

The three with other bits keep what `eigh` or `qr` returns, which lies by columns. The piece gave it back by rows, and a product then rounds otherwise.
Most of the 19 use a sum over all tensors, as Prodigy and D-Adaptation do, or keep objects in their state.
Most of the 94 share one helper, whose loop sets a flag that chooses between batched and single updates for the whole group. One complex tensor would change that for all,
so the induction fails, although these runs would have been right. Kron, which draws one number for all tensors, had been among the four with other random numbers. It is now refused.

## What it costs

These steps were timed before updates were watched. Two machines shared four cores of a busy host, with `copies=1`, float32 linear layers and almost no computing. Each figure is the median step of one run, so only large gaps count.

| Optimizers | 0.13 million weights in 16 tensors | 50 million in 24 |
| --- | --- | --- |
| AdamW, cut | 69 ms | 1.24 s |
| AdamW and SGD, both cut | 63 ms | 1.33 s |
| Muon and AdamW | 67 ms, and 38 ms unsharded | not run |
| A subclass of AdamW with a `step` of its own | 117 ms | 1.56 s |
| torchao's AdamW8bit | 177 ms | 2.85 s, and 2.18 s unsharded |

torchao compiles a kernel for each shape, so its first step took 14 and 23 s. The update of one piece by torch's fused AdamW did not get slower.
In three alternate runs it took 0.24 to 0.26 ms of CPU time before and 0.22 to 0.23 after for 16,384 weights, and 10.0 to 14.1 ms and 8.0 to 11.1 for two million.

Watching was timed on 100 small tensors, in CPU time, three times before and after. An update by a subclass of AdamW went from 2.2 to 2.9 ms a tensor to 3.5 to 4.3.
One by torchao's AdamW8bit, not compiled, took 5.5 to 5.9 ms before and 4.8 to 6.0 after. Without the trial, the start and first step took 0.8 to 1.0 s in place of 1.0 to 1.7 for the subclass.
