# Journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong on the way.
The figures are those of the time. [docs/](../docs) describes the system as it is, and [bugs/](bugs/README.md) has a note on each bug.

| entry | question |
| --- | --- |
| [full-size](full-size.md) | What happened on one machine at the full rate, and on 49? |
| [two-hundred-and-fifty-workers](two-hundred-and-fifty-workers.md) | What broke at the full size, and what mended it? |
| [five-times-the-size](five-times-the-size.md) | What broke on separate machines at one, five and ten times that size? |
| [a-run-on-separate-machines](a-run-on-separate-machines.md) | What does a run cost there, and what does the loss of a zone? |
| [where-the-time-goes](where-the-time-goes.md) | At the brief's size on separate machines, where does a run's time go, and why are the last runs last? |
| [repair-and-the-feed](repair-and-the-feed.md) | How do many stores catch up from one follower, without slowing commits? |
| [the-slowest-voter](the-slowest-voter.md) | Why were commits twice as slow after a zone was lost, and what makes the log's sync cheaper? |
| [copies-beside-commits](copies-beside-commits.md) | What made staging and reads wait for copies of shards? |
| [room-under-p99](room-under-p99.md) | How many commits may optional holds park? |
| [a-cheaper-mark](a-cheaper-mark.md) | What keeps commit p99 over 100 ms at 60,000 runs a second? |
| [the-leaders-memory](the-leaders-memory.md) | What do allocation, the collector and page tables cost the leader? |
| [forty-thousand-a-second](forty-thousand-a-second.md) | What stands between today and ten times the brief, on 1,000 workers? |
| [one-account](one-account.md) | Can one number for each tenant order its starts and set its weight? |
| [what-is-left-of-shares](what-is-left-of-shares.md) | Why are windows still short in a crowd, with wide commits, after a lost zone and among unlike backlogs? |
| [onsets-and-stored-backlogs](onsets-and-stored-backlogs.md) | What kept a flood short after a lost zone, and does a CPU quota cure unlike backlogs? |
| [overload](overload.md) | Where does a backlog wait, so that overload ends when its cause does? |
| [an-overloaded-worker](an-overloaded-worker.md) | What keeps a backlog from filling workers and the leader? |
| [research](research.md) | What was settled before any code, and where was it measured again? |
| [checks-by-package](checks-by-package.md) | How can a Go check repeat only what its change can reach? |
| [checked-runs-measured](checked-runs-measured.md) | How fast do checked runs land, beside a merge queue of plain git? |
| [quick-ci](quick-ci.md) | How do all the tests fit in 20 minutes? |
| [baseline](baseline.md) | How fast was the first version that was right? |
| [figures-of-eb55a06](figures-of-eb55a06.md) | What did the first release measure? |
| [side-by-side](side-by-side.md) | How does today's version compare with those two? |
| [known-bugs-tried](known-bugs-tried.md) | Which suspected bugs were tried, and left as they are? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes since 9887434 cost? |
| **Ordering** | |
| [rejoin-rule](rejoin-rule.md) | How does a voter return, when its disk may be an old copy? |
| [sequencer-threads](sequencer-threads.md) | What runs on the one deciding thread? *Partly superseded by leader-pipeline* |
| [leader-pipeline](leader-pipeline.md) | What can other threads do for the deciding one, and how is a wrong commit kept out? |
| [stalls-and-storms](stalls-and-storms.md) | What stopped or flooded a leader with a million live runs? *Partly superseded by the-last-stalls* |
| [the-last-stalls](the-last-stalls.md) | How do an import's directories, a snapshot, the sweep and the search for deadlocks keep off the thread? |
| [the-thread-waits-for-memory](the-thread-waits-for-memory.md) | Why was that thread slower in a cluster than in its benchmark, and what made it faster? |
| [a-full-leader](a-full-leader.md) | What keeps a leader from accepting more than it can finish? |
| [a-quiet-sequencer](a-quiet-sequencer.md) | Which wake-ups can an idle sequencer do without? |
| [validator-table](validator-table.md) | How are last-changed versions kept? *Its snapshots are superseded by leader-pipeline* |
| [reservation-policy](reservation-policy.md) | Which runs reserve, and who waits? *Mostly superseded by landing-any-mix* |
| [landing-any-mix](landing-any-mix.md) | Which reservations land any mix of runs, and not only the benchmark's? |
| [who-a-run-lost-to](who-a-run-lost-to.md) | Which losers join a batch, and which rules for yielding did harm? |
| [overdue-holders](overdue-holders.md) | How is a hung holder told from one that thinks for minutes? |
| [the-floor-of-refresh](the-floor-of-refresh.md) | Could any order of commits shorten the wait of agents that refresh? |
| [holding-by-age](holding-by-age.md) | Which reservations land agents that last minutes, and why is that not the rule for all runs? |
| [urgent-commits](urgent-commits.md) | When may a short commit abort a long run, and can the threshold of reads go? |
| [claims](claims.md) | What keeps younger runs from overtaking a waiter for ever? |
| [hung-runs-and-floods](hung-runs-and-floods.md) | What did the slowest runs wait for, and why did long runs not land on full workers? |
| [wide-runs](wide-runs.md) | Why did the backlog of wide runs grow, when the model said that it would not? |
| [protected-reads-and-patient-agents](protected-reads-and-patient-agents.md) | Why does a writer pass protected reads after a minute? |
| [confirmed-answers](confirmed-answers.md) | Which answers need a majority, and how is a log that has gone back known? |
| [holding-versions](holding-versions.md) | Who keeps which version from `retain`? |
| [refresh](refresh.md) | How does an agent that works for minutes keep its work, and what does asking cost? |
| [auto-apply](auto-apply.md) | How do agents whose builds read everything land side by side? |
| [keeping-work-whole](keeping-work-whole.md) | Who may pay for a stale read, and what does a run keep in the middle of a repair? |
| [snapshots](snapshots.md) | How does work outlive its run or its worker, and land only once? *Its moves are superseded by handing-over-a-branch* |
| [one-value-for-a-runs-work](one-value-for-a-runs-work.md) | How does no way of saving or beginning a branch leave out part of its work? |
| [a-snapshot-of-one-moment](a-snapshot-of-one-moment.md) | How are a sandbox's folders and its branch saved together, while programs run? |
| [handing-over-a-branch](handing-over-a-branch.md) | How does an open branch move, so that no failure of the move costs its work? |
| [reading-and-writing-a-branch](reading-and-writing-a-branch.md) | How does a caller get an open branch's exact bytes, when output is masked? |
| [an-id-has-a-kind](an-id-has-a-kind.md) | Which requests may an earlier run's receipt answer? |
| [a-continuous-archive](a-continuous-archive.md) | How does a cluster survive the loss of its region, with its versions and receipts? |
| [a-history-has-an-id](a-history-has-an-id.md) | How does a client learn that its saved version is from before a restore? |
| [importing-an-exported-folder](importing-an-exported-folder.md) | How does an import tell edits from files that commits have left behind? |
| [calls](calls.md) | How do nodes call each other? |
| [pushing-conflicts](pushing-conflicts.md) | How does an attempt learn that it is doomed, without polling the leader? |
| [what-outlives-its-time](what-outlives-its-time.md) | What keeps an old proof, copy, call or voter from counting? |
| [leaving-a-gateway](leaving-a-gateway.md) | How soon can a client leave a gateway that is paused or cut off? |
| [backing-up-work](backing-up-work.md) | How do queued runs and snapshots reach a cluster that has no history? |
| [a-durable-queue](a-durable-queue.md) | Where do a million runs wait, and who starts them? |
| [shutting-out-old-releases](shutting-out-old-releases.md) | How is an old program kept from doing harm? |
| [cost-of-the-fixes-since-0.4](cost-of-the-fixes-since-0.4.md) | What did the later fixes cost, side by side with 0.4? |
| [checks-of-the-fixes-since-0.4](checks-of-the-fixes-since-0.4.md) | Which promises held in the last checks of those fixes? |
| [fencing-campaigns](fencing-campaigns.md) | What makes a pause hold, and a late call harmless? |
| [translating-for-the-last-release](translating-for-the-last-release.md) | How does an old worker read what a new one has kept? |
| [upgrade-order](upgrade-order.md) | In which order can the roles be upgraded while commits flow? |
| [joining-and-rotating](joining-and-rotating.md) | Who signs the certificate of a worker that joins with a token, and how are credentials revoked? |
| **Storage** | |
| [bodies-in-segments](bodies-in-segments.md) | Where do file bodies go? |
| [store-reads](store-reads.md) | How are lookups kept off the disk? |
| [hot-things](hot-things.md) | How do a large directory, a hot merged file and a popular file's change cost no more in a larger cluster? |
| [store-cpu](store-cpu.md) | What can a store leave undone for each commit, and what if it is too slow? |
| [rewrites-as-deltas](rewrites-as-deltas.md) | Must a small change to a file stage all of it? |
| [machines-and-zones](machines-and-zones.md) | Which stores hold a shard, so that losing a machine or a zone loses nothing? |
| [health-is-progress](health-is-progress.md) | When does a node that still answers lose its work? |
| [shards-out-of-reach](shards-out-of-reach.md) | How do runs go on while others wait for a shard? |
| [sparse-windows](sparse-windows.md) | What do agents that refresh need in order to keep their shares when few commits land? |
| [short-shares-on-idle-cores](short-shares-on-idle-cores.md) | Why do the audit's sleepers, and agents that refresh, miss their shares while cores are idle? |
| [what-up-means](what-up-means.md) | How is a node found to be stalled when only others can see it? |
| [one-record-of-health](one-record-of-health.md) | What do the failover loops share, and why did some runs wait 2.5 s after a zone was lost? |
| [losing-a-zone](losing-a-zone.md) | What does the loss of a zone cost, and what keeps repair from crowding out commits? |
| [many-stores](many-stores.md) | Why does a run cost more with more stores? |
| [freeing-space](freeing-space.md) | Which space was never given back, or taken twice? |
| [questions-and-history](questions-and-history.md) | How do lists, `verify` and a rebuild cost no more as history grows? |
| [below-the-horizon](below-the-horizon.md) | What stays under `retain`, and how do replicas that free at different times agree? |
| [rebuilding-a-shard](rebuilding-a-shard.md) | How does a replica copy a peer while commits flow? |
| [queued-runs](queued-runs.md) | How is a run killed before it is accepted? |
| [what-grows](what-grows.md) | What grew faster than its job? |
| **Runs** | |
| [recording-reads](recording-reads.md) | How is every fact that an agent learns backed by a key? |
| [attempts](attempts.md) | What does an attempt do to avoid losing? |
| [searches-as-reads](searches-as-reads.md) | How can an agent search the tree without having read all of it? |
| [checks-on-what-lands](checks-on-what-lands.md) | On which files does a check run, and what if only its reads go stale? |
| [the-train](the-train.md) | How do runs whose checks meet avoid wasting them? When does a check count that ran on top of others' changes? |
| [batches](batches.md) | How do several runs share one check, land together, and find the bad one among them? |
| [searching a batch](searching-a-batch.md) | Why are batches slow when some changes are bad? |
| [naming suspects](naming-suspects.md) | Can a failed batch say who broke it? |
| [searches in a batch](searches-in-a-batch.md) | Can an agent that has searched land in a batch? |
| [mending-a-failed-check](mending-a-failed-check.md) | How does a failed check go back to the agent, and how does a receipt split its time at no cost to other runs? |
| [watching-a-check](watching-a-check.md) | How does a worker see that a check met a limit, and what does that cost? |
| [undoing-once](undoing-once.md) | How does an `apply` or a `revert` take effect only once? |
| [restarting-lost-runs](restarting-lost-runs.md) | How does a run outlive its worker, with one receipt? |
| [open-branches](open-branches.md) | How is a run driven from outside? |
| [mailboxes](mailboxes.md) | Whose is a mailbox's name, and how does an agent wait without conflicts? |
| [hidden-keys](hidden-keys.md) | How can an agent use a key that it cannot read? |
| [real-coding-agents](real-coding-agents.md) | What made Claude Code and Codex read the whole tree? |
| **Shares** | |
| [a-queue-for-each-resource](a-queue-for-each-resource.md) | What does a worker need to keep shares, finish runs in order, and not run out of memory? |
| [shares-beside-0.4](shares-beside-0.4.md) | Are fewer windows short than in 0.4, and what else was tried? |
| [who-falls-short](who-falls-short.md) | Which modelled mixes miss their shares, and what did changing the leader's rules gain? |
| [sandboxes-by-yield](sandboxes-by-yield.md) | Who may start beyond `--slots`, so that runs which sleep get their shares? |
| [shares-across-workers](shares-across-workers.md) | How does a tenant with a few runs get its share of many workers? |
| [one-measure-of-lag](one-measure-of-lag.md) | Can one mechanism keep the shares? |
| [admission](admission.md) | Where is a flood held back? *Mostly superseded by one-measure-of-lag* |
| [shares-under-faults](shares-under-faults.md) | Why did shares fall short under faults, and which windows cannot be saved? *Mostly superseded by one-measure-of-lag* |
| [stranded-runs](stranded-runs.md) | What keeps a flood from taking every sandbox while a fault keeps other tenants' runs away? *Mostly superseded by one-measure-of-lag* |
| [levelling](levelling.md) | How are shares kept when every tenant is over, and runs think for seconds? *Mostly superseded by one-measure-of-lag* |
| [large-commits](large-commits.md) | Can a tenant with one 800-file commit get its share in every window? *Mostly superseded by one-measure-of-lag* |
| [tenants-within-their-shares](tenants-within-their-shares.md) | What protects a quiet tenant before it falls behind, and which floods cannot have their shares? |
| [after-a-blackout](after-a-blackout.md) | Why did tenants that read fall short just after every node had restarted? |
| [lag-and-sandboxes](lag-and-sandboxes.md) | What can lag do when sandboxes are the limit? |
| [refusals-in-doubt](refusals-in-doubt.md) | How does a gateway know that a run it refuses was never accepted? |
| **Sandboxes** | |
| [outer-limits](outer-limits.md) | How does a worker follow its container's limits, and share a CPU quota? |
| [tentative-attempts](tentative-attempts.md) | How does a small run get past large ones that fill the memory? |
| [sharing-memory](sharing-memory.md) | Whose run ends when a worker is short of memory? |
| [pooled-sandboxes](pooled-sandboxes.md) | Does each run get a fresh sandbox? *Mostly superseded by one-thread-init* |
| [one-thread-init](one-thread-init.md) | Why did a run cost three times as much with thousands of live sandboxes? |
| [one-mount-a-sandbox](one-mount-a-sandbox.md) | How can a FUSE mount be used again with empty caches, and where does a run's CPU go? |
| [sandboxes-that-redo-nothing](sandboxes-that-redo-nothing.md) | What can a sandbox keep from one command to the next? |
| [serving-the-mount](serving-the-mount.md) | How is the mount made fast enough for `grep -r`? |
| [scratch-volumes](scratch-volumes.md) | How does the kernel enforce a limit on temporary files that are on disk? |
| [scratch-automount](scratch-automount.md) | How does a run that writes no temporary file avoid the cost of a volume? *Superseded by cold-workers* |
| [cold-workers](cold-workers.md) | What limits a worker that must make a thousand sandboxes at once? |
| [an-ordinary-container](an-ordinary-container.md) | Where do temporary files go, how does a sandbox show its limits, and who is killed for memory? |
| [images](images.md) | Where does a cluster keep OCI images, and do real projects work in them? |
| [held-files](held-files.md) | What does a program that has a file open see once a refresh has replaced it? |
| [pausing-a-sandbox](pausing-a-sandbox.md) | How does a typed call change a file that a program is reading or has mapped? |
| [a-ready-reply](a-ready-reply.md) | What was left in a lookup's round trip, and in a build's waits for the stores? *Its waits are superseded by a-fast-mount* |
| [a-fast-mount](a-fast-mount.md) | How does a worker's cache stay true while commits flow, and why is there no overlay or write-back cache? *What it left is superseded by the-mounts-floor* |
| [the-mounts-floor](the-mounts-floor.md) | What does a round trip cost at best, and what do parallel replies, early answers and kept inodes gain? |
| [starting-the-command-line](starting-the-command-line.md) | Why do client commands run before `main`? |
| [what-is-scratch](what-is-scratch.md) | How is a moved file told from its backup? |
| [order-of-files](order-of-files.md) | How do renames, dates, refreshes and snapshots keep the order that `make` needs? |
| [folders-and-make](folders-and-make.md) | How does `make` get a folder's time, and how is a source that it rewrote told from a target? |
| [outputs-and-sources](outputs-and-sources.md) | How is every mistake in file times made an extra rebuild? |
| [file-times](file-times.md) | How does other content get another time, with nobody waiting for a clock? |
| [caches-for-checks](caches-for-checks.md) | How does a check build warm without trusting a cache, and how is a cache trimmed under live runs? |
| [cold-checks](cold-checks.md) | Why does a check start cold, and what may agents share? *It supersedes much of the entries before and after it* |
| [warm-checks](warm-checks.md) | How can a check be warm, and give the cold verdict? |
| [warm-in-other-languages](warm-in-other-languages.md) | What does a warm check cost in TypeScript and Python, and which worker should make it? |
| [sharing-vets-facts](sharing-vets-facts.md) | How can an agent's `go test` skip vetting the standard library? |
| [go-cache-program](go-cache-program.md) | How do agents share Go's cache, but not packages that were built from other headers? |
| [what-runs-share](what-runs-share.md) | Which caches can runs share without changing what another lands, and which outlast a power cut? |
| [review-of-tests-changed-since-0.5](review-of-tests-changed-since-0.5.md) | Is the successor of each changed test as strict? |
| [git-in-a-run](git-in-a-run.md) | How does `git status` work without reading every file? Superseded by the next |
| [the-real-git-on-a-lazy-repository](the-real-git-on-a-lazy-repository.md) | How does the real git run on a workspace that has no tree hashes? |
| [trees-that-other-programs-open](trees-that-other-programs-open.md) | How is a listing recorded when a program reads git's objects by itself? |
| [what-git-shows-is-a-read](what-git-shows-is-a-read.md) | Which of git's answers can go stale, and what does recording them cost? |
| [git-undoes-no-rival](git-undoes-no-rival.md) | How does the repository move without git taking back other runs' commits? |
| [judging-what-git-writes](judging-what-git-writes.md) | What stops a git that tells the worker nothing from undoing a commit? |
| [nested-work-trees](nested-work-trees.md) | What lands of a work tree or a clone inside the workspace, and when has an edit there been lost? |
| [a-check-starts-as-ci](a-check-starts-as-ci.md) | What does git show a check, and what does a revision mean? |
| [changes-for-a-git-host](changes-for-a-git-host.md) | How do authors, binary files and kept changes reach a review? |
| [git-patterns](git-patterns.md) | How do ignore files and policies match exactly as in git? |
| **Merging** | |
| [edits-are-splices](edits-are-splices.md) | How is an edit logged and rebased? |
| [lockfile-integrity](lockfile-integrity.md) | How much of a lockfile may merge? |
| [what-a-lockfile-cannot-tell](what-a-lockfile-cannot-tell.md) | Which merges did the real tools refuse, and what now conflicts? |
| [bun-and-catalogs](bun-and-catalogs.md) | What did Bun, pnpm and Gradle say of merges of their files? |
| [ambiguous-diffs](ambiguous-diffs.md) | What if a change has more than one diff? |
| [projects-and-large-reverts](projects-and-large-reverts.md) | How are a manifest and its lockfile judged without a tool's reads, and how does a large revert land? |
| [git-import-as-a-merge](git-import-as-a-merge.md) | How do pull requests land in any order? |
| [a-mirror-has-no-state](a-mirror-has-no-state.md) | How do a git host and the workspace stay equal through kills, twins and forced pushes? |
| [a-team-tries-it](a-team-tries-it.md) | Do mirrors, hidden keys and the TypeScript client work together, from the manual alone? |
| [equal-changes-in-an-import](equal-changes-in-an-import.md) | When are equal changes on both sides one, and when two? |
| [guarding-the-imported-history](guarding-the-imported-history.md) | Who may change the history that git shows in runs, and what keeps it whole? |
| **Checks** | |
| [witnesses](witnesses.md) | How does the checker know what an agent saw? |
| [judging-fairness](judging-fairness.md) | How are shares judged from clients' records? |
| [one-judge](one-judge.md) | How did three readings of the promise of fair shares become one? |
| [checking-at-scale](checking-at-scale.md) | How are 24 million runs loaded and checked? |
| [simulating-more](simulating-more.md) | How does it run code with goroutines, and judge programs? Why are the models apart? |
| [simulation](simulation.md) | What does the simulation run, and what did it find? |
| [contract-audit](contract-audit.md) | Does the code keep to what Raft, Pebble and the kernel promise? |
| [full-disks](full-disks.md) | What does a node do when its disk is really full? |
| **Speed** | |
| [commit-path-speed](commit-path-speed.md) | What made the commit path faster, and what did not? |
| [waking-threads](waking-threads.md) | Why do busy nodes give up processors, and how did the commit path reach twice PostgreSQL? |
| [runtime-tuning](runtime-tuning.md) | Which tuning of Go's runtime still pays? |
| [second-designs-for-cost](second-designs-for-cost.md) | Do a mirror at a gateway, a core for each node, or fewer threads make a run cheaper? |
| [cost-of-a-run](cost-of-a-run.md) | What does sampling sandboxes cost a worker, and would fewer log entries make a run cheaper? *Its fixed gap is superseded by deferred-calls* |
| [what-a-sandboxed-run-pays-for](what-a-sandboxed-run-pays-for.md) | Where does a worker's CPU go, and why do fewer wake-ups not halve it? |
| [fewer-steps-for-a-run](fewer-steps-for-a-run.md) | Which system calls and wake-ups does a run need, and what did removing the rest gain? |
| [deferred-calls](deferred-calls.md) | How do calls share log entries, with no wait for short runs or on an idle cluster? |
| [ten-times-the-commits](ten-times-the-commits.md) | Which costs of sequencers and stores grew with the cluster, and where does the commit path's time go? |
| [a-thousand-workers](a-thousand-workers.md) | What does not scale to 1,000 workers, and why is three times PostgreSQL still out of reach? |
| [late-reads](late-reads.md) | When must an attempt ask the leader for a newer snapshot? |
| [small-bodies](small-bodies.md) | Do small bodies travel in the log, or are they staged? |
| **Trials** | |
| [fault-trials](fault-trials.md) | How are real processes broken with no privilege? |
| [independent-check](independent-check.md) | What did a check that was written apart from the system find? |
| [final-check-of-0.4](final-check-of-0.4.md) | Do the promises hold with the new features in the load, while zones fail? |
| [final-check-of-0.6](final-check-of-0.6.md) | Do they hold with trains, overload and the archive? |
| [last-checks](last-checks.md) | Do old data, a rolling upgrade from 0.5 and the README work for someone who wrote none of them? |
| [each-feature-beside-0.5](each-feature-beside-0.5.md) | Is any feature slower than in 0.5, through the command line or a client? |
| [review-of-changed-tests](review-of-changed-tests.md) | Which tests had been loosened or deleted, and was that right? |
| [first-day-trial](first-day-trial.md) | Do 50 slow coding agents land on a real repository? |
| [dashboard](dashboard.md) | How does the dashboard stay current, advise a rule and know a share? What does a time mean in `--since`? |
| [three-clients](three-clients.md) | How do the Go, Python and TypeScript clients keep the same rules? |
| [unheard-replies](unheard-replies.md) | When does a reply to an agent count as heard? |
| [dependable-ci](dependable-ci.md) | Why did CI fail by chance, and what ended that? |
| [no-prediction-loses-work](no-prediction-loses-work.md) | What happens when git writes a file that nothing foretold? |
| [a-proven-base](a-proven-base.md) | What does a git import take for its base, and when does it refuse? |
| [where-the-bytes-came-from](where-the-bytes-came-from.md) | When does a checkpoint, an archive or an older branch undo another run's commit? |
| [exact-shortcuts](exact-shortcuts.md) | When may a kept set-up or a check ahead stand for the real one, and what does that cost? |
| [git-in-a-backup](git-in-a-backup.md) | How does a snapshot's repository reach a cluster that has none of its history? |
| [review-of-tests-changed-since-0.6](review-of-tests-changed-since-0.6.md) | Is each test that changed since 0.6 as strict as before? |
| [fixes-held-back](fixes-held-back.md) | Which fixes waited for a later run of CI? |
| [costs-of-exact-fixes](costs-of-exact-fixes.md) | What did ending the guesses of imports, git and checks cost? |
| [a-retry-knows-its-way](a-retry-knows-its-way.md) | What do long and wide runs wait for at the brief's size, and what is the least that they could? |
| [checkouts-with-known-sources](checkouts-with-known-sources.md) | When can a checkout or a merge do without an index of every file, and lose nothing? |
| [inside-an-attempt](inside-an-attempt.md) | Where does a mounted run wait, and which round trips can go? |
| [coming-back-from-a-power-cut](coming-back-from-a-power-cut.md) | Why did a cluster that was up land so little, and then swing? |
| [cheaper-records-and-copies](cheaper-records-and-copies.md) | What could be won back of a folder's import, and of a check's copy of `/cache`? |
| [crowds-on-small-workers](crowds-on-small-workers.md) | Why were shares short after a power cut, and with a lost worker or zone? |
| [check-of-the-faster-core](check-of-the-faster-core.md) | Did the changes to the log, the caches, retries and backlogs keep the promises under faults? |
