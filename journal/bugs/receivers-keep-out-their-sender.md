# Receivers that filled the memory kept out their sender

- **Found by.** A trial of [extra turns](../a-queue-for-each-resource.md#extra-turns): six receivers of 350 MB under a cap of 3 GB.
- **How it showed.** The run that would send their messages never started, and the receivers met their time limits.
- **Cause.** A new run was taken to be as large as its tenant's others, and one more of those did not fit.
- **Fix.** Admission is told which runs wait for a message, and has a hash of each command line. If all of a tenant's runs wait so, its newest arrival starts, unless it has the command of one of them.
- **Test.** `TestReceiversThatNearlyFillTheMemoryLetOnlyAnotherCommandIn` and `TestReceiversThatFillAWorkerDoNotKeepOutTheirSender`.

Neither sign would do alone. Agents differ in their prompts, so by the command alone each arrival at a full worker would evict one. So would each member of a pool of receivers, by the waiting alone.
Receivers that each have a command of their own can still cost one eviction. Its size then keeps the next out, until that fades.

Starting the run under a cap on its memory, at which it would stall, needs no guess. It was not built: the stalled run's time limit would go on, and it would take the room that the sender needs.
