# Experiments

These are the programs behind the journal's figures, and the designs that lost. Many reach into
samestep's internals, which have since moved, so run each in a checkout of the commit below. For a
program, that is the commit that last changed it. For a patch, it is one to which the patch applies.
An experiment that is not listed runs at the commit that added it.

| Experiment | Commit |
| --- | --- |
| `aligned_checks.patch` | 49bf90d |
| `checksum_mixers.py` | 94a50ac |
| `coordinator_memory.py` | b52cd46 |
| `copy_pipeline.py` | de47aa2 |
| `dealing_blocks.py` | b63150f |
| `digest_in_shares.patch` | a6d7e40 |
| `discovery_rules.py` | ab3d4d3 |
| `eager_results.patch` | d393710 |
| `evaluation_names.py` | e8ef7a9 |
| `evaluation_storage.py` | e8ef7a9 |
| `evaluation_ways.py` | 2231333 |
| `exchange_switches.patch` | 7ecf74c |
| `false_headers.py` | 7d42c5c |
| `first_workers_load_themselves.patch` | 6eb21e0 |
| `flat_step.patch` | f9cc2ee |
| `fold_variants.py` | 94a50ac |
| `fresh_memory.py` | c241893 |
| `gpt_tail.py` | 974292c |
| `guard_costs.py` | 6945528 |
| `history_saves.py` | 2231333 |
| `import_notes.py` | 8d87884 |
| `leading_imports.py` | 1d5bf2c |
| `ledger_sync_floor.py` | 52ac7a9 |
| `ledger_variants.py` | 52ac7a9 |
| `order_numpy.py` | 71a4ae6 |
| `own_share.py` | de47aa2 |
| `packing_ways.py` | 2d3a1c2 |
| `parquet_dictionaries.py` | 7f7363f |
| `proof_costs.py` | 04d7daf |
| `python_threads.patch` | None: it has only the threads and their sockets, and is for reading |
| `reader_ways.py` | 84daeaa |
| `rehearsal.py` | c2fd80f |
| `restart_phases.py` | e14abf7 |
| `sendfile.patch` | 51d69b3 |
| `slice_owners.py` | 23cd83a |
| `small_machines.py` | 5f30690 |
| `sorting_keys.py` | 0d212a5 |
| `spinning_and_pinning.patch` | 90993a5 |
| `standby_interpreters.py` | aac2c54 |
| `state_costs.py` | 73a8f8d |
| `step_timeline` | 0a36ce0 |
| `step_variants` | 13e157b |
| `sum_orders.py` | 94a50ac |
| `target_on_one_machine.py` | 81c5aac |
| `torch_checks.py` | b046865 |
| `uneven_links.py` | 81c5aac |
| `update_at_owners.py` | c8e5aa4 |
| `wal_laid_out.patch` | 56f31f8 |
| `width.py` | 6fc5c6c |
