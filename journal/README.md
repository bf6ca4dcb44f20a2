# Journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong on the way.
The figures are those of the time. [docs/](../docs) describes the system as it is.

| entry | question |
| --- | --- |
| [full-size](full-size.md) | What happened on one machine at the full rate, and on 49? |
| [two-hundred-and-fifty-workers](two-hundred-and-fifty-workers.md) | What broke at the full size, and what mended it? |
| [five-times-the-size](five-times-the-size.md) | What broke on separate machines at one, five and ten times that size? |
| [research](research.md) | What was settled before any code, and where was it measured again? |
| [baseline](baseline.md) | How fast was the first version that was right? |
| [figures-of-eb55a06](figures-of-eb55a06.md) | What did the first release measure? |
| [side-by-side](side-by-side.md) | How does today's version compare with those two? |
| [known-bugs-tried](known-bugs-tried.md) | Which suspected bugs were tried, and left as they are? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes since 9887434 cost? |
| **Ordering** | |
| [rejoin-rule](rejoin-rule.md) | How does a voter return, when its disk may be an old copy? |
| [sequencer-threads](sequencer-threads.md) | What runs on the one deciding thread? |
| [the-thread-waits-for-memory](the-thread-waits-for-memory.md) | Why was that thread slower in a cluster than in its benchmark, and what made it faster? |
| [a-full-leader](a-full-leader.md) | What keeps a leader from accepting more than it can finish? |
| [a-quiet-sequencer](a-quiet-sequencer.md) | Which wake-ups can an idle sequencer do without? |
| [validator-table](validator-table.md) | How are last-changed versions kept? |
| [reservation-policy](reservation-policy.md) | Which runs reserve, and who waits? |
| [landing-any-mix](landing-any-mix.md) | Which reservations land any mix of runs, and not only the benchmark's? It replaced the policy of the entries on either side |
| [hung-runs-and-floods](hung-runs-and-floods.md) | What did the slowest runs wait for, and why did long runs not land on full workers? |
| [wide-runs](wide-runs.md) | Why did the backlog of wide runs grow, when the model said that it would not? |
| [protected-reads-and-patient-agents](protected-reads-and-patient-agents.md) | Why does a writer pass protected reads after a minute? |
| [calls](calls.md) | How do nodes call each other? |
| [pushing-conflicts](pushing-conflicts.md) | How does an attempt learn that it is doomed, without polling the leader? |
| [what-outlives-its-time](what-outlives-its-time.md) | What keeps an old proof, copy, call or voter from counting? |
| [leaving-a-gateway](leaving-a-gateway.md) | How soon can a client leave a gateway that is paused or cut off? |
| [upgrade-order](upgrade-order.md) | In which order can the roles be upgraded while commits flow? |
| **Storage** | |
| [bodies-in-segments](bodies-in-segments.md) | Where do file bodies go? |
| [store-reads](store-reads.md) | How are lookups kept off the disk? |
| [store-cpu](store-cpu.md) | What can a store leave undone for each commit, and what if it is too slow? |
| [rewrites-as-deltas](rewrites-as-deltas.md) | Must a small change to a file stage all of it? |
| [many-stores](many-stores.md) | Why does a run cost more with more stores? |
| [freeing-space](freeing-space.md) | Which space was never given back, or taken twice? |
| [rebuilding-a-shard](rebuilding-a-shard.md) | How does a replica copy a peer while commits flow? |
| [queued-runs](queued-runs.md) | How is a run killed before it is accepted? |
| [what-grows](what-grows.md) | What grew faster than its job? |
| **Runs** | |
| [recording-reads](recording-reads.md) | How is every fact that an agent learns backed by a key? |
| [attempts](attempts.md) | What does an attempt do to avoid losing? |
| [searches-as-reads](searches-as-reads.md) | How can an agent search the tree without having read all of it? |
| [checks-on-what-lands](checks-on-what-lands.md) | On which files does a check run, and what if only its reads go stale? |
| [undoing-once](undoing-once.md) | How does an `apply` or a `revert` take effect only once? |
| [restarting-lost-runs](restarting-lost-runs.md) | How does a run outlive its worker, with one receipt? |
| [open-branches](open-branches.md) | How is a run driven from outside? |
| [mailboxes](mailboxes.md) | Whose is a mailbox's name, and how does an agent wait without conflicts? |
| [real-coding-agents](real-coding-agents.md) | What made Claude Code and Codex read the whole tree? |
| **Shares** | |
| [one-measure-of-lag](one-measure-of-lag.md) | Can one mechanism keep the shares? It replaced most of the rules in the next five entries |
| [admission](admission.md) | Where is a flood held back? |
| [shares-under-faults](shares-under-faults.md) | Why did shares fall short under faults, and which windows cannot be saved? |
| [stranded-runs](stranded-runs.md) | What keeps a flood from taking every sandbox while a fault keeps other tenants' runs away? |
| [levelling](levelling.md) | How are shares kept when every tenant is over, and runs think for seconds? |
| [large-commits](large-commits.md) | Can a tenant with one 800-file commit get its share in every window? |
| [tenants-within-their-shares](tenants-within-their-shares.md) | What protects a quiet tenant before it falls behind, and which floods cannot have their shares? |
| [after-a-blackout](after-a-blackout.md) | Why did tenants that read fall short just after every node had restarted? |
| [lag-and-sandboxes](lag-and-sandboxes.md) | What can lag do when sandboxes are the limit? |
| [refusals-in-doubt](refusals-in-doubt.md) | How does a gateway know that a run it refuses was never accepted? |
| **Sandboxes** | |
| [sharing-memory](sharing-memory.md) | Whose run ends when a worker is short of memory? |
| [pooled-sandboxes](pooled-sandboxes.md) | Does each run get a fresh sandbox? |
| [one-thread-init](one-thread-init.md) | Why did a run cost three times as much with thousands of live sandboxes? |
| [one-mount-a-sandbox](one-mount-a-sandbox.md) | How can a FUSE mount be used again with empty caches, and where does a run's CPU go? |
| [sandboxes-that-redo-nothing](sandboxes-that-redo-nothing.md) | What can a sandbox keep from one command to the next? |
| [serving-the-mount](serving-the-mount.md) | How is the mount made fast enough for `grep -r`? |
| [pausing-a-sandbox](pausing-a-sandbox.md) | How does a typed call change a file that a program is reading or has mapped? |
| [a-ready-reply](a-ready-reply.md) | What was left in a lookup's round trip, and in a build's waits for the stores? |
| [starting-the-command-line](starting-the-command-line.md) | Why do client commands run before `main`? |
| [git-in-a-run](git-in-a-run.md) | How does `git status` work without reading every file? |
| [git-patterns](git-patterns.md) | How do ignore files and policies match exactly as in git? |
| **Merging** | |
| [edits-are-splices](edits-are-splices.md) | How is an edit logged and rebased? |
| [lockfile-integrity](lockfile-integrity.md) | How much of a lockfile may merge? |
| [what-a-lockfile-cannot-tell](what-a-lockfile-cannot-tell.md) | Which merges did the real tools refuse, and what now conflicts? |
| [ambiguous-diffs](ambiguous-diffs.md) | What if a change has more than one diff? |
| [projects-and-large-reverts](projects-and-large-reverts.md) | How are a manifest and its lockfile judged without a tool's reads, and how does a large revert land? |
| [git-import-as-a-merge](git-import-as-a-merge.md) | How do pull requests land in any order? |
| **Checks** | |
| [witnesses](witnesses.md) | How does the checker know what an agent saw? |
| [judging-fairness](judging-fairness.md) | How are shares judged from clients' records? |
| [one-judge](one-judge.md) | How did three readings of the promise of fair shares become one? |
| [checking-at-scale](checking-at-scale.md) | How are 24 million runs loaded and checked? |
| [simulation](simulation.md) | What does the simulation run, and what did it find? |
| [contract-audit](contract-audit.md) | Does the code keep to what Raft, Pebble and the kernel promise? |
| [full-disks](full-disks.md) | What does a node do when its disk is really full? |
| **Speed** | |
| [commit-path-speed](commit-path-speed.md) | What made the commit path faster, and what did not? |
| [waking-threads](waking-threads.md) | Why do busy nodes give up processors, and how did the commit path reach twice PostgreSQL? |
| [runtime-tuning](runtime-tuning.md) | Which tuning of Go's runtime still pays? |
| [second-designs-for-cost](second-designs-for-cost.md) | Do a mirror at a gateway, a core for each node, or fewer threads make a run cheaper? |
| [a-thousand-workers](a-thousand-workers.md) | What does not scale to 1,000 workers, and why is three times PostgreSQL still out of reach? |
| [late-reads](late-reads.md) | When must an attempt ask the leader for a newer snapshot? |
| [small-bodies](small-bodies.md) | Do small bodies travel in the log, or are they staged? |
| **Trials** | |
| [fault-trials](fault-trials.md) | How are real processes broken with no privilege? |
| [independent-check](independent-check.md) | What did a check that was written apart from the system find? |
| [first-day-trial](first-day-trial.md) | Do 50 slow coding agents land on a real repository? |
| [dashboard](dashboard.md) | How does the dashboard stay current, advise a rule and know a share? What does a time mean in `--since`? |

## Bugs

The fixes were tried with the finders' own scripts. Nobody but their author has yet reviewed them, or the tests that changed with them.

| bug | area | state |
| --- | --- | --- |
| [What an agent did after `submit` landed](bug-work-after-submit-lands.md) | branch | fixed |
| [A repair hid a rival's context value](bug-repair-hides-listed-context.md) | branch | fixed |
| [A typed rename lost writes to a mapping](bug-typed-rename-loses-mapped-writes.md) | branch | fixed |
| [A check saw a wrong mailbox](bug-check-misreads-mailbox.md) | branch | fixed |
| [A repair that ignored a stale directory committed](bug-repair-skips-stale-directory.md) | branch | fixed |
| [A repair counted twice](bug-repair-keeps-stale-increment.md) | branch | fixed |
| [A check saw files' times in another order](bug-check-reorders-times.md) | branch | fixed |
| [A merged edit moved a file's time back](bug-edit-moves-time-back.md) | branch | fixed |
| [The mount missed files after a typed rename](bug-typed-rename-stale-mount.md) | branch | fixed |
| [An ignored file landed](bug-ignored-name-stays-tracked.md) | branch | fixed |
| [`append` in a run went to another file](bug-append-lands-in-another-file.md) | branch | fixed |
| [Small files filled a branch](bug-small-files-fill-the-branch.md) | branch | fixed |
| [Puts to one key counted as many changes](bug-overwritten-puts-count.md) | branch | fixed |
| [`make` commits a stale output](bug-make-commits-stale-output.md) | branch | partly fixed |
| [A slow run's source looked older than the output](bug-make-misses-a-later-write.md) | branch | fixed |
| [Different contents had one size and time](bug-branches-share-size-and-time.md) | branch | fixed |
| [A removed file's descriptor wrote to the next file](bug-descriptor-leads-to-next-file.md) | branch | fixed |
| [A run committed nothing after a restart that nobody heard of](bug-unheard-restart-commits-nothing.md) | branch | fixed |
| [`open` with `O_CREAT` failed with `EEXIST`](bug-create-races-a-typed-write.md) | branch | fixed |
| [An open branch committed empty after a conflict that nobody heard of](bug-unheard-conflict-commits.md) | clients | fixed |
| [An import that deleted and put one path lost it](bug-import-delete-then-put.md) | clients | fixed |
| [`message receive` masked the message](bug-receive-masks-secret.md) | clients | fixed |
| [`message receive` gave an empty message](bug-receive-gives-empty-message.md) | clients | fixed |
| [`run` said aborted for a run that committed](bug-revoked-run-exits-aborted.md) | clients | fixed |
| [`Watch` dropped commits](bug-watch-skips-after-visit-error.md) | clients | fixed |
| [Python ran a slow call twice](bug-python-call-times-out.md) | clients | fixed |
| [Python returned another file's content](bug-python-replies-out-of-step.md) | clients | fixed |
| [`log PATH` left out commits](bug-log-omits-commits.md) | clients | fixed |
| [`runs` missed a run that had just been aborted](bug-runs-misses-ended-run.md) | clients | fixed |
| [`logs` of a live run was cut short](bug-live-logs-cut-short.md) | clients | fixed |
| [`exec` exited 137 when its branch ended](bug-exec-137-when-branch-ends.md) | clients | fixed |
| [A repeated import reported nothing written](bug-import-reports-nothing.md) | clients | fixed |
| [A name that is not UTF-8 broke lists in JSON](bug-json-not-utf8.md) | clients | fixed |
| [A lost gateway could end `branch exec`](bug-lost-gateway-ends-an-exec.md) | clients | fixed |
| [An open branch could never commit](bug-branch-never-commits.md) | clients | fixed |
| [A branch owed a file that it could not read](bug-branch-owes-hidden-gitignore.md) | clients | fixed |
| [`cat` never ended on a slow link](bug-slow-link.md) | clients | fixed |
| [Clients gave up in a rolling restart](bug-rolling-restart-gives-up.md) | clients | fixed |
| [`exec` into `head` froze its command](bug-exec-closed-pipe.md) | clients | fixed |
| [`branch close` hung behind a reservation](bug-close-waits-for-reservation.md) | clients | fixed |
| [Python said `unavailable` of a commit that could land](bug-python-commit-says-unavailable.md) | clients | fixed |
| [`ExportDir` kept the directory in its names](bug-export-path-with-final-slash.md) | clients | fixed |
| [Forked Python processes got each other's files](bug-python-fork-crosses-replies.md) | clients | fixed |
| [A long message was taken and not returned](bug-long-message-is-not-returned.md) | clients | fixed |
| [A page of a file's log led to collected history](bug-log-pages-past-the-horizon.md) | clients | fixed |
| [`log` listed a commit twice under `retain`](bug-log-repeats-commits.md) | clients | fixed |
| [The dashboard advised unsafe rules for dependency files](bug-advice-for-dependency-files.md) | dashboard | fixed |
| ["Entitled" counted idle tenants](bug-entitled-counts-idle-tenants.md) | dashboard | fixed |
| [The dashboard kept old facts, and left others out](bug-dashboard-keeps-old-facts.md) | dashboard | fixed |
| [The dashboard took a run that gave up for a reader](bug-advice-takes-a-loser-for-a-reader.md) | dashboard | partly fixed |
| [A store said `up` before it had rebuilt](bug-store-up-before-rebuilt.md) | disks | fixed |
| [A log that nobody needed was never trimmed](bug-log-never-trimmed.md) | disks | fixed |
| [Removing a sequencer beside a full one stopped all commits](bug-removal-beside-full-disk-stops-commits.md) | disks | fixed |
| [A bad sector was never healed](bug-bad-sector-never-healed.md) | disks | fixed |
| [A store stayed behind for good](bug-store-never-copies-past-trim.md) | disks | fixed |
| [A full follower stopped shards from moving](bug-full-follower-stops-shard-moves.md) | disks | fixed |
| [A sequencer with a bad sector exited at each start](bug-sequencer-with-bad-sector.md) | disks | fixed |
| [A worker whose disk had just filled took a run](bug-full-worker-takes-a-run.md) | disks | fixed |
| [A test gave a disk's room back late](bug-test-frees-a-disk-late.md) | disks | fixed |
| [The operator read an old head](bug-operator-reads-an-old-head.md) | disks | fixed |
| [A lone sequencer on an old disk acknowledged commits that were never applied](bug-old-lone-sequencer-loses-commits.md) | disks | fixed |
| [A store with no inodes said `up`](bug-store-without-inodes-says-up.md) | disks | fixed |
| [A one-line pull request deleted the rest of the workspace](bug-partial-export-deletes-rest.md) | git | fixed |
| [`import --tenant` undid an agent's commit](bug-import-as-tenant-forgets-exports.md) | git | fixed |
| [After `restore` and `retain`, an import undid commits](bug-restored-import-forgets-exports.md) | git | fixed |
| [A shallow clone was merged as unrelated](bug-shallow-import-not-refused.md) | git | fixed |
| [After an upgrade, a second tenant's import lost its base](bug-upgraded-import-loses-base.md) | git | fixed |
| [`git restore` undid a rival's commit](bug-restore-undoes-rival.md) | git | fixed |
| [`git checkout HEAD~1` dropped the agent's commit](bug-checkout-drops-commit.md) | git | fixed |
| [`git mv a docs/` made a file called `docs`](bug-mv-into-missing-folder.md) | git | fixed |
| [Two imports at once gave what no order would](bug-stacked-imports-race.md) | git | fixed |
| [Two folder imports mixed](bug-folder-imports-mix.md) | git | fixed |
| [The first export overwrote an ignored file](bug-first-export-overwrites-ignored.md) | git | fixed |
| [Part of a reverted import never came back](bug-reverted-import-stays-out.md) | git | fixed |
| [A revert in a stack of imports stayed out](bug-revert-in-a-stack-stays-out.md) | git | fixed |
| [An export skipped files for good](bug-export-skips-for-good.md) | git | fixed |
| [`git mv` and `git rm` accepted what git refuses](bug-mv-and-rm-accept-too-much.md) | git | fixed |
| [A squashed export rewrote imported blobs](bug-squash-rewrites-imported-blob.md) | git | partly fixed |
| [An export wiped a submodule's folder](bug-export-wipes-submodule.md) | git | fixed |
| [An import took what a submodule ignores](bug-subfolder-takes-submodule-ignored.md) | git | fixed |
| [Exporting a collected version exited 0](bug-export-at-collected-exits-0.md) | git | fixed |
| [Imports of an appended file conflicted for good](bug-append-import-conflicts-for-good.md) | git | fixed |
| [A mirror jammed on a CRLF blob](bug-mirror-jams-on-crlf-blob.md) | git | fixed |
| [Dropping an attribute blocked imports](bug-attribute-removed-blocks-imports.md) | git | fixed |
| [An interrupted export jammed the mirror](bug-interrupted-export-jams.md) | git | fixed |
| [An odd name made a mirror unpushable](bug-forbidden-path-poisons-mirror.md) | git | fixed |
| [An export was quadratic in attribute files](bug-export-quadratic-in-attributes.md) | git | fixed |
| [An edit of a large file was invisible to git](bug-large-edit-invisible.md) | git | fixed |
| [`git rm` left tracked files that are ignored](bug-rm-leaves-tracked-files.md) | git | fixed |
| [`git diff --output` wrote nothing](bug-diff-output-vanishes.md) | git | fixed |
| [`git clean` emptied a nested clone](bug-clean-empties-nested-clone.md) | git | fixed |
| [`git reset --hard` failed midway](bug-reset-deletes-midway.md) | git | fixed |
| [`git clean` left junk](bug-clean-leaves-junk.md) | git | fixed |
| [`git log`, `diff` and `show` answered wrongly](bug-history-answers-wrongly.md) | git | fixed |
| [Git's edits refused ids and full paths](bug-edits-refuse-ids-and-full-paths.md) | git | fixed |
| [`git checkout` changed a file's mode](bug-checkout-changes-mode.md) | git | fixed |
| [git in a run gave other answers than the real one](bug-shim-answers-differ.md) | git | fixed |
| [A renamed LFS file became a pointer](bug-renamed-lfs-file-becomes-pointer.md) | git | fixed |
| [A bad URL in `.gitmodules` jammed a mirror](bug-bad-submodule-url-jams-mirror.md) | git | fixed |
| [`git apply --index` failed with a wrong reason](bug-apply-index-misleads.md) | git | fixed |
| [An old clone's pull request brought back a change that had been undone](bug-stale-clone-gets-old-base.md) | git | fixed |
| [An import failed once the workspace had very many revisions](bug-merge-base-overflows-arguments.md) | git | fixed |
| [An import of over a million unchanged files lost to any commit](bug-huge-import-depends-on-everything.md) | git | fixed |
| [An export moved a branch without its working tree](bug-moved-worktree-is-left-behind.md) | git | fixed |
| [Parked commits became one entry that could not be sent](bug-parked-commits-one-entry.md) | ledger | fixed |
| [A deep import grew three sequencers to 116 GB](bug-deep-import-stops-cluster.md) | ledger | fixed |
| [A large commit deposed each leader on a slow link](bug-large-commit-topples-leaders.md) | ledger | fixed |
| [A run lost a sixth conflict](bug-sixth-conflict-abort.md) | ledger | fixed |
| [`kill --tenant` missed a lost worker's queue](bug-kill-tenant-misses-lost-queue.md) | ledger | fixed |
| [A holder with no sandbox deadlocked a worker](bug-holder-without-sandbox-deadlocks.md) | ledger | fixed |
| [Waiting for a sandbox used the time limit](bug-sandbox-wait-uses-time-limit.md) | ledger | fixed |
| [A paused tenant blocked another's reader](bug-paused-tenant-blocks-batch.md) | ledger | fixed |
| [A refused run could be accepted later](bug-late-copy-after-forgotten-refusal.md) | ledger | fixed |
| [A store that was down counted as having room](bug-dead-store-counts-as-room.md) | ledger | fixed |
| [Sequencers stalled with a majority up, since a restarted one ignored a candidate](bug-rejoined-voter-drops-pre-votes.md) | ledger | fixed |
| [The log outgrows a slow replica while another is down](bug-log-outgrows-a-slow-replica.md) | ledger | open |
| [An import is published in one step](bug-import-published-in-one-step.md) | ledger | open |
| [Passing a flood's line filled the leader's thread](bug-passing-a-line-fills-the-thread.md) | ledger | fixed |
| [A check hid excused reads](bug-check-hides-excused-read.md) | load | fixed |
| [A waiting receiver blocked its sender](bug-waiting-receiver-blocks-sender.md) | load | fixed |
| [A worker with no stores took runs and killed them](bug-worker-without-stores-kills-runs.md) | load | fixed |
| [A reserved tree parked another tenant for good](bug-reserved-tree-parks-others.md) | load | fixed |
| [A hung run came to reserve](bug-hung-run-reserves.md) | load | fixed |
| [A tenant's only run was refused](bug-lone-run-refused.md) | load | fixed |
| [Long runs were killed for a flood](bug-long-runs-killed-beside-flood.md) | load | fixed |
| [A jam with idle workers starved long readers](bug-jam-with-idle-workers.md) | load | open |
| [A pause killed a holder that could be aborted](bug-pause-kills-abortable-holder.md) | load | fixed |
| [A run with 110 reads did not reserve](bug-hundred-reads-hold-nothing.md) | load | open |
| [The read quota is counted for each attempt](bug-read-quota-per-attempt.md) | load | fixed |
| [A detached run is not restarted after the gateways have been](bug-no-restart-after-gateway-restart.md) | load | fixed |
| [An import dies with its gateway](bug-import-dies-with-gateway.md) | load | open |
| [Throughput collapses with slow stores](bug-slow-stores-collapse.md) | load | open |
| [An import starves](bug-import-starves.md) | load | open |
| [Sleeping runs fall short of their share](bug-sleeping-runs-short-share.md) | load | open |
| [A reservation stopped a tenant for ten seconds after a burst](bug-squatter-after-a-burst.md) | load | fixed |
| [Last attempts were killed for a jam](bug-last-attempt-killed-for-a-jam.md) | load | fixed |
| [`chaos` blamed a run that had started again](bug-chaos-misses-a-restart.md) | load | fixed |
| [A queued run waits for minutes](bug-queued-run-waits-for-minutes.md) | load | open |
| [The judge of shares is more lenient than the promise](bug-judge-is-lenient.md) | load | open |
| [The audit excused too much](bug-audit-excuses-too-much.md) | load | fixed |
| [Some tenants get less than their share](bug-short-shares.md) | load | open |
| [The manual's repair command dropped a dependency](bug-repair-example-drops-dependency.md) | lockfiles | fixed |
| [One run's entries swapped places](bug-own-entries-swap.md) | lockfiles | fixed |
| [Merged pins lacked a package](bug-pins-lose-a-dependency.md) | lockfiles | fixed |
| [Pins with one-line comments merged wrongly](bug-pins-with-inline-via.md) | lockfiles | fixed |
| [A release merged with a new member](bug-cargo-release-and-new-member.md) | lockfiles | fixed |
| [Removing a dependency's features merged](bug-cargo-removed-features-merge.md) | lockfiles | fixed |
| [Members of a workspace drifted apart](bug-cargo-members-drift-apart.md) | lockfiles | fixed |
| [A change of index merged](bug-uv-index-change-merges.md) | lockfiles | fixed |
| [A member's new version merged with a new user](bug-member-version-merges.md) | lockfiles | fixed |
| [A plugin got another copy of its peer](bug-pnpm-peer-gets-another-copy.md) | lockfiles | fixed |
| [`apply` split a project's requirements](bug-apply-splits-requirements.md) | lockfiles | fixed |
| [A project's first lockfile landed stale](bug-first-lockfile-is-stale.md) | lockfiles | fixed |
| [An included group merged with a change to it](bug-uv-included-group-merges.md) | lockfiles | fixed |
| [The suggested check skipped nested modules](bug-suggested-check-skips-module.md) | lockfiles | fixed |
| [The suggested check committed a binary](bug-suggested-check-commits-binary.md) | lockfiles | fixed |
| [Yarn 1's lockfile kept an unused package](bug-yarn1-keeps-unused.md) | lockfiles | fixed |
| [A merged `package-lock.json` was out of order](bug-npm-lock-out-of-order.md) | lockfiles | fixed |
| [A lockfile took a worker's memory](bug-lockfile-update-eats-the-worker.md) | lockfiles | fixed |
| [A pin that was added by hand merged with an upgrade](bug-hand-pin-merges-with-upgrade.md) | lockfiles | fixed |
| [`apply` ignored a package manager's settings](bug-apply-ignores-tool-settings.md) | lockfiles | fixed |
| [Yarn rewrote a merged `package.json`](bug-yarn-order-of-dependencies.md) | lockfiles | fixed |
| [A backup during an upgrade had no messages](bug-backup-before-upgrade-drops-messages.md) | operator | fixed |
| [An old client's backup saved another tenant's mailbox](bug-old-client-backup-wrong-mailbox.md) | operator | fixed |
| [`restore` refused a good backup](bug-restore-refuses-own-backup.md) | operator | fixed |
| [One long mailbox name stopped all backups](bug-backup-long-mailbox.md) | operator | fixed |
| [`verify` named a healthy store](bug-verify-names-healthy-store.md) | operator | fixed |
| [A restore was charged to `default`](bug-restore-charges-default.md) | operator | fixed |
| [Changes of membership hung after a port had moved](bug-moved-sequencer-membership-hangs.md) | operator | fixed |
| [A second drain hung](bug-drain-two-stores-hangs.md) | operator | fixed |
| [`init` bracketed an IPv6 address twice](bug-init-brackets-twice.md) | operator | fixed |
| [A backup's name was not synced](bug-backup-name-not-synced.md) | operator | fixed |
| [`status` invented a lag](bug-status-invents-a-lag.md) | operator | fixed |
| [A restart ended a worker's removal](bug-restart-ends-a-removal.md) | operator | fixed |
| [eb55a06's `node remove` does not return](bug-old-node-remove-hangs.md) | operator | open |
| [A repair kept half of a rename](bug-repair-halves-a-rename.md) | other | fixed |
| [`apply` overwrote a context key](bug-apply-overwrites-context.md) | other | fixed |
| [A message that could not be written looked like none](bug-receive-to-full-disk.md) | other | fixed |
| [An open branch kept its old limits](bug-open-branch-keeps-old-limits.md) | other | fixed |
| [A review hid context keys, increments and messages](bug-review-hides-values.md) | other | fixed |
| [A failed merge could be applied unchecked](bug-apply-skips-rule-check.md) | other | fixed |
| [What `git log` showed was not validated](bug-git-log-is-not-validated.md) | other | fixed |
| [An `apply` of eb55a06 took effect twice](bug-old-apply-twice.md) | other | fixed |
| [`append` joined two lines](bug-append-joins-lines.md) | other | fixed |
| [An ignored backup of `sed -i.bak` landed](bug-sed-backup-lands.md) | other | fixed |
| [An append of about 1 MiB aborted](bug-append-one-mebibyte.md) | other | fixed |
| [`git apply` refused a diff](bug-diff-of-link-not-applicable.md) | other | fixed |
| [`diff` of kept changes ignored read prefixes](bug-kept-diff-ignores-read-prefix.md) | other | fixed |
| [Three sequencers stall with two up](bug-majority-stalls.md) | other | open |
| [A `revert` of eb55a06 takes effect twice](bug-old-revert-twice.md) | other | fixed |
| [An import replaces a file without its rule's check](bug-import-skips-rule-check.md) | other | open |
| [`apply` glued appends to a replaced log](bug-apply-merges-replaced-log.md) | rules | fixed |
| [An edit that another run had also made was lost](bug-shared-edit-lost.md) | rules | fixed |
| [A typed set was forgotten after a write in the mount](bug-typed-set-forgotten.md) | rules | fixed |
| [A key landed in another `[[array]]` table](bug-toml-key-changes-table.md) | rules | fixed |
| [An item moved under an equal heading](bug-changelog-item-changes-section.md) | rules | fixed |
| [An item was swept into a release](bug-changelog-swept-into-release.md) | rules | fixed |
| [An equal release was dropped](bug-changelog-equal-release-dropped.md) | rules | fixed |
| [An increment in TOML was lost](bug-toml-count-lost.md) | rules | fixed |
| [A revert reordered a log](bug-revert-reorders-log.md) | rules | fixed |
| [`set_entry` wrote the wrong format](bug-entry-wrong-format.md) | rules | fixed |
| [`entry` missed entries that were there](bug-entry-not-found.md) | rules | fixed |
| [Cargo refused a merged manifest](bug-cargo-refuses-merged-manifest.md) | rules | fixed |
| [A corrected item moved](bug-changelog-edited-item-moves.md) | rules | fixed |
| [`set_entry` added a final line feed](bug-set-entry-adds-line-feed.md) | rules | fixed |
| [A dotted key took a worker's memory](bug-toml-key-exhausts-worker.md) | rules | fixed |
| [A long TOML array hung a run](bug-toml-array-hangs-worker.md) | rules | fixed |
| [Releases with leading zeros were not sorted](bug-changelog-calendar-releases-unsorted.md) | rules | fixed |
| [A release's own item jumped the queue](bug-release-item-out-of-order.md) | rules | fixed |
| [A policy with many unknown keys took quadratic memory](bug-policy-with-many-unknown-keys.md) | rules | fixed |
| [A search of the run's own files missed a changed ignore file](bug-own-hit-ignores-ignore-files.md) | search | fixed |
| [Another search paid for a stale one](bug-repair-other-search-same-name.md) | search | fixed |
| [`git grep` from a subfolder missed the rest](bug-git-grep-from-a-subfolder.md) | search | fixed |
| [`rg` in a clone missed files](bug-rg-in-a-clone-misses-files.md) | search | fixed |
| [`rg` ignored an ignore file that is a link](bug-linked-ignore-file.md) | search | fixed |
| [`rg` into `head` exited 141](bug-rg-into-head-exits-141.md) | search | fixed |
| [A stale search blamed version 1](bug-stale-search-blames-version-1.md) | search | fixed |
| [A glob's braces took 1.6 GB](bug-glob-braces-eat-the-worker.md) | search | fixed |
| [Large files escaped a search's limit](bug-large-files-escape-result-limit.md) | search | fixed |
| [A long glob stopped everyone's searches](bug-long-glob-stops-all-searches.md) | search | fixed |
| [A large ignore file outlasted a run](bug-ignore-file-outlasts-time-limit.md) | search | fixed |
| [A search of a removed directory was owed for ever](bug-search-of-removed-directory-owed.md) | search | fixed |
| [Searches escaped `--max-bytes`](bug-searches-escape-max-bytes.md) | search | fixed |
| [A confined searcher stopped everyone](bug-confined-searcher-stops-others.md) | search | fixed |
| [A parked searcher lost its turn](bug-parked-searcher-loses-its-turn.md) | search | fixed |
| [A search conflicts with a merged edit](bug-search-conflicts-with-merged-edit.md) | search | fixed |
| [An old gateway's `verify` raises a false alarm](bug-old-gateway-verify-false-alarm.md) | search | open |
| [A failed search read as no match](bug-error-reads-as-no-match.md) | search | fixed |
| [An unreadable file is searched](bug-unreadable-file-is-searched.md) | search | fixed |
| [`rg`, `grep` and `git` in a run mistook their streams](bug-shims-mistake-their-streams.md) | search | fixed |
| [The tests failed beside a newer git or ripgrep](bug-tests-need-old-tools.md) | search | fixed |
| [`retain` filled the disks that it should free](bug-retain-fills-the-disk.md) | store | fixed |
| [A failed import's bodies were never freed](bug-failed-import-fills-the-disk.md) | store | fixed |
| [Adding stores freed nothing](bug-adding-stores-frees-nothing.md) | store | fixed |
| [Backups and exports failed under `retain`](bug-backup-under-retain.md) | store | fixed |
| [Kept changes were unreadable at once under `retain`](bug-kept-changes-under-retain.md) | store | fixed |
| [Large merged files were fetched again and again](bug-large-merged-files-thrash.md) | store | fixed |
| [A full joiner blocked repair](bug-full-joiner-blocks-repair.md) | store | fixed |
| [Collected output stayed after a copy](bug-outputs-leak-after-a-copy.md) | store | fixed |
| [A store has no room to heal](bug-no-room-to-heal.md) | store | fixed |
| [Removed bytes stay on the stores' disks](bug-removed-bytes-stay.md) | store | fixed |
| [A restart could trust pages that the disk never got](bug-failed-sync-is-trusted.md) | store | fixed |
| [Seventy empty files stopped the cluster](bug-deep-paths-poison-the-log.md) | tenants | fixed |
| [Receipts had no bound](bug-huge-receipt-breaks-runs.md) | tenants | fixed |
| [A tenant planted git configuration in the operator's checkout](bug-export-writes-dot-git.md) | tenants | fixed |
| [A commit landed just after `--dry-runs-only`](bug-commit-just-after-limit-lands.md) | tenants | fixed |
| [A tenant's queued `apply` skipped review](bug-queued-apply-skips-review.md) | tenants | fixed |
| [Open calls outlived limits and tokens](bug-open-calls-outlive-limits.md) | tenants | fixed |
| [The operator's `apply` skipped the required check](bug-operator-apply-skips-required-check.md) | tenants | fixed |
| [A new secret appeared in a receipt](bug-new-secret-in-receipt.md) | tenants | fixed |
| [The tenant `default` read the operator's messages](bug-default-tenant-reads-mail.md) | tenants | fixed |
| [A request of 31 KB took 1.8 GB](bug-small-request-eats-the-gateway.md) | tenants | fixed |
| [A pattern of 136 bytes took a core for good](bug-pattern-eats-the-worker.md) | tenants | fixed |
| [One commit broke `log` for everyone](bug-quoted-paths-break-log.md) | tenants | fixed |
| [An import named another tenant's private key](bug-import-names-private-keys.md) | tenants | fixed |
| [A new tenant took a mailbox after a change of leader](bug-mailbox-taken-after-failover.md) | tenants | fixed |
| [A restarted `apply` was no longer the operator's](bug-restarted-apply-loses-review.md) | tenants | fixed |
| [`reservations` showed a secret](bug-reservation-shows-a-secret.md) | tenants | fixed |
| [A worker's write error committed zeros](bug-spill-write-error-commits-zeros.md) | workers | fixed |
| [A failed truncate left its zeros](bug-failed-truncate-commits-zeros.md) | workers | fixed |
| [An empty disk founded a second cluster](bug-interrupted-up-founds-again.md) | workers | fixed |
| [A large commit was sent through gateways for ever](bug-relayed-large-commit-never-lands.md) | workers | fixed |
| [Two restores at once doubled the data](bug-two-restores-double-the-data.md) | workers | fixed |
| [`merge-file --write` truncated its file](bug-merge-file-truncates.md) | workers | fixed |
| [A receipt left out CPU time](bug-cpu-left-out.md) | workers | fixed |
| [Typed writes killed a worker](bug-typed-writes-eat-the-worker.md) | workers | fixed |
| [A branch's names killed a worker](bug-branch-names-eat-the-worker.md) | workers | fixed |
| [A worker ignored its container's limit](bug-container-limit-ignored.md) | workers | fixed |
| [Cached names killed every run of a tenant](bug-name-cache-kills-every-run.md) | workers | fixed |
| [One tenant's connections aborted another's runs](bug-sockets-use-up-descriptors.md) | workers | fixed |
| [A worker that could only answer hung its runs](bug-one-way-cut-worker-hangs-runs.md) | workers | fixed |
| [A worker with a broken disk aborted runs](bug-broken-disk-worker-aborts-runs.md) | workers | fixed |
| [`fallocate` hung for good](bug-fallocate-hangs.md) | workers | fixed |
| [Removing caches broke runs](bug-freed-cache-breaks-runs.md) | workers | fixed |
| [Two removals barred the last two workers](bug-two-removes-damage-the-folder.md) | workers | fixed |
| [A revoked token got the status](bug-revoked-token-gets-status.md) | workers | fixed |
| [An ioctl took 19 GiB at once](bug-ioctl-skips-allocation-pace.md) | workers | fixed |
| [Endless output took another tenant's CPU](bug-output-takes-uncounted-cpu.md) | workers | fixed |
| [A descriptor reaches a later run](bug-descriptor-reaches-later-run.md) | workers | fixed |
| [A stuck worker kept its runs until their time limits](bug-stuck-worker-keeps-its-runs.md) | workers | fixed |
| [Measuring a cache read all of its names into memory](bug-cache-listing-fills-memory.md) | workers | fixed |
