# The checks of agents that waited in `submit` overfilled a worker

- **Found by.** A tester of mending, a model that wrote none of it, at b03dd919.
- **How it showed.** On a worker of 1 GiB, 14 agents of 150 MiB had a check of 250 MiB. Eight were killed (`memory_limit`), and kept nothing. Under 0.5 none was.
- **Cause.** A waiter's check ran in the agent's slot, and asked admission nothing. Several were made ahead at once, while every agent still held its memory.
- **Fix.** Such a check waits for memory, unless it is its tenant's only one on that worker. If it still runs out, the agent is ended and its sealed work is checked as under 0.5. All 14 then landed, in 44 s on a crowded machine, where 0.5 took 31 s to land the 12 that needed no mending.
- **A second cause.** The script still failed in two of three trials on idle cores. Once one agent had been ended, its check was the tenant's largest sandbox, and was evicted for memory that the other waiting agents held. Those lose no work when they end, so they are now evicted first. A failed check then ends the run as under 0.5, and a conflict starts the agent again. An open branch is not among them, since it would lose its scratch.
- **Test.** [faults/checks/waiters-checks-overfill-a-worker.sh](../../faults/checks/waiters-checks-overfill-a-worker.sh), which fails at b03dd919.
