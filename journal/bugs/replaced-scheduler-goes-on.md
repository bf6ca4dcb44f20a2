# A replaced scheduler went on answering and starting runs

- **Found by.** A tester of the queue, a model that wrote none of the code, before the queue was released.
- **How it showed.** A gateway was paused for 13 s under load. When it woke, it told `cancel` that a campaign did not exist, which the other gateway had accepted meanwhile.
  In the same way `kill --tenant` could miss queued runs, and runs could start in a campaign that was paused or cancelled.
- **Cause.** Only writes were fenced by the tenant's token. Answers and starts came from memory, which was checked every 5 s.
- **Fix.** A scheduler reads the token before it answers a call, and starts runs only within 1 s of such a read. A scheduler's tokens share a prefix, so the read need not wait for its writes.
  A read before every start would close the last second too, but would put a call to the leader and one to a store ahead of each run. That was not measured.
  Watching the gateway's lease would not do, since a gateway learns of its loss only from a later heartbeat.
- **Test.** `TestAReplacedSchedulerDoesNotAnswerFromMemory` and `TestAReplacedSchedulerStartsNothingThatItsSuccessorPaused`.
