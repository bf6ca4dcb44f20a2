# Runs that waited for their checks used up a worker's memory

- **Found by.** A tester of limits, a model that wrote none of the code.
- **How it showed.** Each of 30 agents left 30,000 ignored files. At about 15 waiters, a worker of 512 MiB killed the run whose turn had come, and kept nothing.
- **Cause.** A waiter gives up its slot and keeps its branch. Admission counted only sandboxes, and went on starting agents.
- **Fix.** A waiter tells admission what it holds. Once waiters hold a quarter of the branches' memory, a tenant with more than its part of that starts no new run there. A check that is killed for memory keeps its run's changes.
- **Test.** `TestRunsThatWaitForTheirChecksHoldOnlySoMuchMemory`.
