# A callback's `on_train_begin` finds no W&B run (open)

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it shows.** With `report_to="wandb"`, `wandb.config.update` in a callback's `on_train_begin` raises "You must call wandb.init()", and the job exits 1.

**Cause.** That event comes before `join`, since it may change the state. The loggers begin after it, since the run is named by the job's id.

**Not tried.** To begin them earlier would give each restart a run of its own.

**Test.** An expected failure, `test_a_callback_finds_the_loggers_run_when_training_begins`.
