# Journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong on the way.
The figures are those of the time. [docs/](../docs) describes the system as it is.

| entry | question |
| --- | --- |
| [full-size](full-size.md) | What happened on one machine at the full rate, and on 49? |
| [two-hundred-and-fifty-workers](two-hundred-and-fifty-workers.md) | What broke at the full size, and what mended it? |
| [research](research.md) | What was settled before any code, and where was it measured again? |
| [baseline](baseline.md) | How fast was the first version that was right? |
| **Ordering** | |
| [rejoin-rule](rejoin-rule.md) | How does a voter return, when its disk may be an old copy? |
| [sequencer-threads](sequencer-threads.md) | What runs on the one deciding thread? |
| [validator-table](validator-table.md) | How are last-changed versions kept? |
| [reservation-policy](reservation-policy.md) | Which runs reserve, and who waits? |
| [wide-runs](wide-runs.md) | Why did the backlog of wide runs grow, when the model said that it would not? |
| [calls](calls.md) | How do nodes call each other? |
| **Storage** | |
| [bodies-in-segments](bodies-in-segments.md) | Where do file bodies go? |
| [store-reads](store-reads.md) | How are lookups kept off the disk? |
| [store-cpu](store-cpu.md) | What can a store leave undone for each commit, and what if it is too slow? |
| [rebuilding-a-shard](rebuilding-a-shard.md) | How does a replica copy a peer while commits flow? |
| [queued-runs](queued-runs.md) | How is a run killed before it is accepted? |
| [what-grows](what-grows.md) | What grew faster than its job? |
| **Runs** | |
| [recording-reads](recording-reads.md) | How is every fact that an agent learns backed by a key? |
| [attempts](attempts.md) | What does an attempt do to avoid losing? |
| [admission](admission.md) | Where is a flood held back? |
| [shares-under-faults](shares-under-faults.md) | Why did shares fall short under faults, and which windows cannot be saved? |
| [stranded-runs](stranded-runs.md) | What keeps a flood from taking every sandbox while a fault keeps other tenants' runs away? |
| [levelling](levelling.md) | How are shares kept when every tenant is over, and runs think for seconds? |
| [large-commits](large-commits.md) | Can a tenant with one 800-file commit get its share in every window? |
| [refusals-in-doubt](refusals-in-doubt.md) | How does a gateway know that a run it refuses was never accepted? |
| [sharing-memory](sharing-memory.md) | Whose run ends when a worker is short of memory? |
| [pooled-sandboxes](pooled-sandboxes.md) | Does each run get a fresh sandbox? |
| [one-thread-init](one-thread-init.md) | Why did a run cost three times as much with thousands of live sandboxes? |
| [one-mount-a-sandbox](one-mount-a-sandbox.md) | How can a FUSE mount be used again with empty caches, and where does a run's CPU go? |
| [serving-the-mount](serving-the-mount.md) | How is the mount made fast enough for `grep -r`? |
| [pausing-a-sandbox](pausing-a-sandbox.md) | How does a typed call change a file that a program is reading or has mapped? |
| [a-ready-reply](a-ready-reply.md) | What was left in a lookup's round trip, and in a build's waits for the stores? |
| [starting-the-command-line](starting-the-command-line.md) | Why do client commands run before `main`? |
| [git-in-a-run](git-in-a-run.md) | How does `git status` work without reading every file? |
| **Merging** | |
| [edits-are-splices](edits-are-splices.md) | How is an edit logged and rebased? |
| [lockfile-integrity](lockfile-integrity.md) | How much of a lockfile may merge? |
| **Checks** | |
| [witnesses](witnesses.md) | How does the checker know what an agent saw? |
| [judging-fairness](judging-fairness.md) | How are shares judged from clients' records? |
| [simulation](simulation.md) | What does the simulation run, and what did it find? |
| [contract-audit](contract-audit.md) | Does the code keep to what Raft, Pebble and the kernel promise? |
| [full-disks](full-disks.md) | What does a node do when its disk is really full? |
| [commit-path-speed](commit-path-speed.md) | What made the commit path faster, and what did not? |
| [waking-threads](waking-threads.md) | Why do busy nodes give up processors, and how did the commit path reach twice PostgreSQL? |
| [a-thousand-workers](a-thousand-workers.md) | What does not scale to 1,000 workers, and why is three times PostgreSQL still out of reach? |
| [late-reads](late-reads.md) | When must an attempt ask the leader for a newer snapshot? |
| [small-bodies](small-bodies.md) | Do small bodies travel in the log, or are they staged? |
| [fault-trials](fault-trials.md) | How are real processes broken with no privilege? |
| [independent-check](independent-check.md) | What did a check that was written apart from the system find? |
| [first-day-trial](first-day-trial.md) | Do 50 slow coding agents land on a real repository? |
