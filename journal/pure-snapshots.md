# A snapshot that depends on the state alone

## The problem

When training replaces a value of `state`, a variable that named the first one can mean two things:

```python
first = state["w"]  # It must keep the first weights.
state["w"] = w = w - update  # It must get the saved ones.
```

0.4.0 told them apart by counting references, and wrote the answer into the snapshot. So ranks with
equal states had different bytes. That took one donor in place of four (`bugs/donors-files-differ.md`),
a digest for each writer of a checkpoint, and a list of held arrays in commits and four messages. It
still left `bugs/later-ranks-first-array.md` and `bugs/first-object-overwritten.md`. And a state cannot be
cut into blocks that any rank may supply, while ranks differ in its bytes.

## The rule

For each array, container, generator, object and layer, a snapshot has one fact: whether it is still
one of `join`, and which. That is an `is` test, or an address. If so, a restore fills it in place.
If not, it makes a new one and leaves the first alone. A `load_state_dict` that writes in place is
lent a copy (`state/departed.py`). A new object or layer is made from a copy of the first one's settings.
A pass that brings one in is checked at its end, so what cannot be made is refused then.

A variable that has moved on is no part of the state. It is carried data that only points into the
state: a *link* (`state/outside/links.py`). Checkpoints hold each rank's. A donor sends its own, and the
new worker takes one only if its own variable named a value of the state too.

## What may differ between ranks

Two keys of the header's metadata, and nothing else. The arrays, their order and their offsets from
the header's end are the same everywhere.

| Key | Holds | In a checkpoint's file |
| --- | --- | --- |
| `samestep.modes` | Train and eval modes, layers' settings, and the attributes of new layers and objects that no `state_dict` lists. A step function may set those to suit its records. Also which arrays share memory | Every writer puts in those of the highest rank |
| `samestep.links` | The donor's links | It is left out |

So all writers save the same file, and the leader stops the job if their digests differ. Before that can
happen, the ranks compare digests of the rest of the header, by key, so that the message can name the key.
They do so at each checkpoint, in a view's first steps, and at steps 1, 2, 4, 8 and so on.

## Options

| Option | What came of it |
| --- | --- |
| Refuse every replacement of an object, and delete `state/objects.py` | Built first. Tests of documented programs, such as a second optimizer for a second stage, had to become refusals. A stored job whose replay crosses a replacement could no longer resume. Dropped once links existed, since a copy can then play the replacement |
| No links, with moved variables left to the carried data | Built. A resume was right. But with `state["v"] = v = v + 1`, the kill of one worker of three ended the job with exit 4, since a live copy has no carried data |
| Find links by the search for carried data | Not built. The search knows a tensor by its address, which a later tensor can reuse, and it changes what later searches save |
| Make a replaced layer only from plain or equal attributes | Built. It refused a `deepcopy` of a model that holds a hook's handle. Now such attributes are copied from the first layer, with the new parts in place of the old |
| Require all ranks to agree on which arrays share memory | Built, and a wrong guess. A state that collects rows of a constant has one row twice on a survivor, and a copy beside it on a restored worker. A sound job exited 4 after a kill. So only arrays that lie where one did at `join` are stored once for all their names |
| Put modes under the digests, and require all ranks to agree | Not built. A rank with no records never runs the `train()` in the step function |
| Compare the header at every check of the state | It costs 42 ms where the state's digests cost 18 |
| Convert old checkpoints by a command | Not built. What they omit can only be found in the running program. `state/older.py` translates them in a restore, and has the last count of references, since 0.4.0 omitted the arrays that had none |

The hope was to delete 800 lines of `state/`. It grew instead: `old_sharing.py` has gone, but `identities.py`
and `objects.py` remain, and older files need `older.py` and `twins.py`. `Checkpoint.other_digests` is no longer
written. It is still read, since either file of 0.4.0 may be the only one left.

## Cost

A transformer of 12 narrow layers with AdamW. Milliseconds of CPU time, as the medians of seven calls in three alternating runs, on a busy machine.

| | 0.4.0 | Now |
| --- | --- | --- |
| A snapshot | 91, 94, 85 | 92, 85, 86 |
| The end of a pass | 1.9, 1.8, 1.6 | 1.9, 1.7, 2.0 |
| The header's digests, on every rank | | 44, 42, 42 |
| A rank's modes for a checkpoint, before they included shared memory | | 21, 17, 18 |
| The header, in bytes | 102,904 | 108,152 |

The ledger's `Start` has 4,730 more bytes for that model, by which a resume names what it overrides. Heartbeats
carry those only until the workers are admitted. A worker also keeps every first NumPy array and container alive, so a program that
rebinds its arrays holds one more copy of them. First tensors are still freed.

## Evidence

- `tests/state/test_pure_snapshots.py` runs seeded programs that rebind, share, swap and copy, with all, some or none of their variables
  kept. The bytes must be equal, also after a restore, and no variable that has left the state may change.
- `test_every_rank_writes_the_same_checkpoint_before_and_after_a_restore` does so for models that are rebuilt at random, under four optimizers.
  Each rank keeps other references, looks up other entries of an optimizer's state, and sets its own modes.
- `tests/postmortem/test_released_runs.py` resumes runs of all four releases. One has two writers' files of 0.4.0 that differ.
