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

Three checks keep that from giving other weights than plain PyTorch:

1. **A trial before the loop,** of four steps with gradients of 1, 1e4, 1e-4 and 1. A trial on fresh tensors would miss a `step`
   that knows a parameter by `id` or through a variable. So the reference runs on the program's own `Parameter` objects, whose data are
   swapped for tensors of at most 12 along each axis. If `step` raises on those, it gets the true shapes. A rate of 0, as at the start of a warm-up, is raised for the trial.
2. **Each update** must leave the replica's groups and attributes as a step with no tensor leaves them. That catches a shared estimate, even one that begins late.
3. **If the trial's fifth step,** which has no gradients, moves anything, then a real step in which a parameter has no gradient is refused.

The trial, and the update that shows a state's form, use the optimizer as it was in the job's first state. A first version used the restored one,
and would have refused every replacement worker of an optimizer that makes its state only at a count of 1.

What is left: a `step` that couples tensors only through local variables, and only after its fourth step. The manual says so.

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

The three with other bits keep what `eigh` or `qr` returns, which lies by columns. The piece gave it back by rows, and a product then rounds otherwise.
The trial had not seen that, since it kept the state as tensors. It now packs the state between its steps, as a holder does.
Most of the 19 use a sum over all tensors, as Prodigy and D-Adaptation do, or keep objects in their state.

## What it costs

Two machines shared four cores of a busy host, with `copies=1`, float32 linear layers and almost no computing. Each figure is the median step of one run, so only large gaps count.

| Optimizers | 0.13 million weights in 16 tensors | 50 million in 24 |
| --- | --- | --- |
| AdamW, cut | 69 ms | 1.24 s |
| AdamW and SGD, both cut | 63 ms | 1.33 s |
| Muon and AdamW | 67 ms, and 38 ms unsharded | not run |
| A subclass of AdamW with a `step` of its own | 117 ms | 1.56 s |
| torchao's AdamW8bit | 177 ms | 2.85 s, and 2.18 s unsharded |

torchao compiles a kernel for each shape, so its first step took 14 and 23 s. The update of one piece by torch's fused AdamW did not get slower.
In three alternate runs it took 0.24 to 0.26 ms of CPU time before and 0.22 to 0.23 after for 16,384 weights, and 10.0 to 14.1 ms and 8.0 to 11.1 for two million.
