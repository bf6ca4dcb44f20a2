# A refusal never came when every worker was full

- **How it showed.** With 250 mock workers whose disks were full, one request was placed 3,192 times in 15 s.
- **Cause.** A full worker rested for 0.5 s, and the request went on while any other was not resting. The rests ran out before it had tried them all.
- **Fix.** A request remembers which workers refused it.
- **Test.** `TestARunIsOfferedOnceToEachWorkerWhoseDiskIsFull`.
