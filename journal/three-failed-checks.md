# Three failed runs of the fault checker

Three of the twelve runs on the source of 0.6.0 failed beside CI. Their records show no fault of the product.

| Seed | The checker said | What the record shows |
| --- | --- | --- |
| 105 | A hang at "the checkpoint of step 73" | The job had stopped at step 73 with that checkpoint, 2 s after a `stop`. The checker's fault `termstop` never gives `resume` to coordinators that run apart, so each new host exited 75 and said so. The "hang" quoted the last status before the stop. With that `resume` added, the same seed passed: 280 steps and 19 faults |
| 108 | `drain` exited 2 with "no agent at" | It was given after the last step, and no status of the next 7 s shows the notice. The job then finished, and a finished job lists no agents. So the command's first status came after the end, and its answer was true. That it was slow to start is inferred: five other drains of that batch took 2.4 to 5.2 s to show |
| 109 | The shared folder "holds no run" | The job finished all 280 steps 230 s into the checker's limit of 240 s. The checker was killed before it had copied the store to the folder that it checks. Its commits and checkpoints were therefore not checked |

Seed 109 was run again with the fix of [the forgotten drain](bugs/drain-forgotten-by-restarted-agent.md), and finished in time with 18 faults. So did two runs of mostly drains, with 14 and 24 faults. The checker found no wrong commit or bit. In two of the three it objected to one `drain` that said "no agent at", and to that host's staying. Each host had just been started, and the status listed its agent only after the command had ended. The checker should wait for the agent first.
