# Bugs

The fixes were tried with the finders' own scripts. Those up to 0.4 were reviewed only by their authors. Each later group was also tried by a model that wrote none of it, which judged the changed tests too. What those testers then fixed themselves has had no second tester.

| bug | area | state |
| --- | --- | --- |
| [What an agent did after `submit` landed](work-after-submit-lands.md) | branch | fixed |
| [A search of an edited file conflicted with an edit that merged](search-trusts-a-file-time.md) | branch | fixed |
| [A refresh counted as read before anyone had seen it](refresh-not-heard.md) | branch | fixed |
| [A refresh that dropped nothing counted as an abort](refresh-after-override.md) | branch | fixed, unless the attempt holds its reads |
| [A repair hid a rival's context value](repair-hides-listed-context.md) | branch | fixed |
| [A typed rename lost writes to a mapping](typed-rename-loses-mapped-writes.md) | branch | fixed |
| [A check saw a wrong mailbox](check-misreads-mailbox.md) | branch | fixed |
| [A repair that ignored a stale directory committed](repair-skips-stale-directory.md) | branch | fixed |
| [A repair counted twice](repair-keeps-stale-increment.md) | branch | fixed |
| [A check saw files' times in another order](check-reorders-times.md) | branch | fixed |
| [A merged edit moved a file's time back](edit-moves-time-back.md) | branch | fixed |
| [The mount missed files after a typed rename](typed-rename-stale-mount.md) | branch | fixed |
| [An ignored file landed](ignored-name-stays-tracked.md) | branch | fixed |
| [`append` in a run went to another file](append-lands-in-another-file.md) | branch | fixed |
| [Small files filled a branch](small-files-fill-the-branch.md) | branch | fixed |
| [Puts to one key counted as many changes](overwritten-puts-count.md) | branch | fixed |
| [`make` commits a stale output](make-commits-stale-output.md) | branch | fixed |
| [A hot file took one commit a second](../file-times.md) | branch | fixed |
| [A check passed on a cached result](../caches-for-checks.md) | branch | fixed |
| [A check passed on a broken cgo header](check-misses-a-cgo-header.md) | branch | fixed |
| [A trim kept half a Go module for good](trim-keeps-half-a-module.md) | workers | fixed |
| [Two checks shared a second](checks-share-a-second.md) | branch | fixed |
| [`rotate token` locked the operator out of an older cluster](rotation-locks-out-the-operator.md) | operator | fixed |
| [A gate passed because git had refused it](gate-passes-on-a-refusal.md) | branch | fixed |
| [A rule's check took the operator's rights away](rule-check-binds-the-operator.md) | branch | fixed |
| [A slow run's source looked older than the output](make-misses-a-later-write.md) | branch | fixed |
| [Different contents had one size and time](branches-share-size-and-time.md) | branch | fixed |
| [A removed file's descriptor wrote to the next file](descriptor-leads-to-next-file.md) | branch | fixed |
| [A refresh rewrote a running script](refresh-rewrites-a-running-script.md) | branch | fixed |
| [An open writer overwrote a rival's bytes](open-writer-overwrites-a-rivals-bytes.md) | branch | fixed |
| [A use of an old file was counted as told, or undid other repairs](busy-server-reads-old-bytes-untold.md) | branch | fixed |
| [A lock stayed on an old file, and nobody was told](lock-splits-untold.md) | branch | fixed |
| [A file that the agent had replaced gave stale bytes untold](replaced-files-old-bytes-commit-untold.md) | branch | fixed |
| [An edited file passed for a log that had grown](edited-file-passes-for-a-log.md) | branch | fixed |
| [A repair paid a debt with a like name](repair-pays-with-a-like-name.md) | branch | fixed |
| [HEAD kept what a refresh dropped](head-keeps-what-a-refresh-dropped.md) | git | fixed |
| [A bisection never ends across refreshes (open)](bisect-never-ends-across-refreshes.md) | git | open |
| [A dry run was run again for ever](dry-run-is-rerun-for-ever.md) | branch | fixed |
| [A run committed nothing after a restart that nobody heard of](unheard-restart-commits-nothing.md) | branch | fixed |
| [`open` with `O_CREAT` failed with `EEXIST`](create-races-a-typed-write.md) | branch | fixed |
| [An open branch committed empty after a conflict that nobody heard of](unheard-conflict-commits.md) | clients | fixed |
| [An import that deleted and put one path lost it](import-delete-then-put.md) | clients | fixed |
| [`message receive` masked the message](receive-masks-secret.md) | clients | fixed |
| [`message receive` gave an empty message](receive-gives-empty-message.md) | clients | fixed |
| [`run` said aborted for a run that committed](revoked-run-exits-aborted.md) | clients | fixed |
| [`Watch` dropped commits](watch-skips-after-visit-error.md) | clients | fixed |
| [Python ran a slow call twice](python-call-times-out.md) | clients | fixed |
| [Python returned another file's content](python-replies-out-of-step.md) | clients | fixed |
| [`log PATH` left out commits](log-omits-commits.md) | clients | fixed |
| [`runs` missed a run that had just been aborted](runs-misses-ended-run.md) | clients | fixed |
| [`logs` of a live run was cut short](live-logs-cut-short.md) | clients | fixed |
| [`exec` exited 137 when its branch ended](exec-137-when-branch-ends.md) | clients | fixed |
| [A repeated import reported nothing written](import-reports-nothing.md) | clients | fixed |
| [A name that is not UTF-8 broke lists in JSON](json-not-utf8.md) | clients | fixed |
| [A lost gateway could end `branch exec`](lost-gateway-ends-an-exec.md) | clients | fixed |
| [An open branch could never commit](branch-never-commits.md) | clients | fixed |
| [An older cluster ignored a newer client's check](older-cluster-ignores-fields.md) | clients | fixed |
| [A branch owed a file that it could not read](branch-owes-hidden-gitignore.md) | clients | fixed |
| [`cat` never ended on a slow link](slow-link.md) | clients | fixed |
| [Clients gave up in a rolling restart](rolling-restart-gives-up.md) | clients | fixed |
| [`exec` into `head` froze its command](exec-closed-pipe.md) | clients | fixed |
| [`branch close` hung behind a reservation](close-waits-for-reservation.md) | clients | fixed |
| [Python said `unavailable` of a commit that could land](python-commit-says-unavailable.md) | clients | fixed |
| [`ExportDir` kept the directory in its names](export-path-with-final-slash.md) | clients | fixed |
| [Forked Python processes got each other's files](python-fork-crosses-replies.md) | clients | fixed |
| [A long message was taken and not returned](long-message-is-not-returned.md) | clients | fixed |
| [A page of a file's log led to collected history](log-pages-past-the-horizon.md) | clients | fixed |
| [`log` listed a commit twice under `retain`](log-repeats-commits.md) | clients | fixed |
| [A long log lost its end](long-output-loses-its-end.md) | clients | fixed |
| [A run landed after its caller was told that it was refused](refused-run-lands.md) | clients | fixed |
| [A request under a used id did nothing, and succeeded](used-id-reports-work-not-done.md) | commands | fixed |
| [Importing an exported folder undid later commits](exported-folder-undoes-later-commits.md) | commands | fixed |
| [A watch skipped commits after a restore](watch-skips-commits-after-a-restore.md) | commands | fixed |
| [Lists stopped early without a word](runs-hides-a-quiet-tenant.md) | commands | fixed |
| [A masked read was committed](masked-read-lands-stars.md) | commands | fixed |
| [A log did not say that it was masked](live-log-hides-its-masking.md) | commands | fixed |
| [A torn `branch write` landed](torn-write-lands.md) | commands | fixed |
| [A copy of an exported folder undid later commits](copied-export-undoes-later-commits.md) | commands | fixed |
| [A script's new folder was taken for a copy of an export](new-folder-is-taken-for-a-copy.md) | commands | fixed |
| [The dashboard advised a rule that landed wrong results](dashboard-advises-tolerant-readers.md) | dashboard | fixed |
| [The dashboard advised unsafe rules for dependency files](advice-for-dependency-files.md) | dashboard | fixed |
| ["Entitled" counted idle tenants](entitled-counts-idle-tenants.md) | dashboard | fixed |
| [The dashboard kept old facts, and left others out](dashboard-keeps-old-facts.md) | dashboard | fixed |
| [The dashboard gave advice that was unsafe to follow](advice-takes-a-loser-for-a-reader.md) | dashboard | fixed |
| [A store said `up` before it had rebuilt](store-up-before-rebuilt.md) | disks | fixed |
| [A log that nobody needed was never trimmed](log-never-trimmed.md) | disks | fixed |
| [Removing a sequencer beside a full one stopped all commits](removal-beside-full-disk-stops-commits.md) | disks | fixed |
| [A bad sector was never healed](bad-sector-never-healed.md) | disks | fixed |
| [A store stayed behind for good](store-never-copies-past-trim.md) | disks | fixed |
| [A full follower stopped shards from moving](full-follower-stops-shard-moves.md) | disks | fixed |
| [A sequencer with a bad sector exited at each start](sequencer-with-bad-sector.md) | disks | fixed |
| [A worker whose disk had just filled took a run](full-worker-takes-a-run.md) | disks | fixed |
| [A test gave a disk's room back late](test-frees-a-disk-late.md) | disks | fixed |
| [The operator read an old head](operator-reads-an-old-head.md) | disks | fixed |
| [A lone sequencer on an old disk acknowledged commits that were never applied](old-lone-sequencer-loses-commits.md) | disks | fixed |
| [A store with no inodes said `up`](store-without-inodes-says-up.md) | disks | fixed |
| [A refusal never came when every worker was full](full-workers-never-refuse.md) | disks | fixed |
| [A one-line pull request deleted the rest of the workspace](partial-export-deletes-rest.md) | git | fixed |
| [`import --tenant` undid an agent's commit](import-as-tenant-forgets-exports.md) | git | fixed |
| [After `restore` and `retain`, an import undid commits](restored-import-forgets-exports.md) | git | fixed |
| [A shallow clone was merged as unrelated](shallow-import-not-refused.md) | git | fixed |
| [After an upgrade, a second tenant's import lost its base](upgraded-import-loses-base.md) | git | fixed |
| [Two git commands at once broke each other](git-commands-break-each-other.md) | git | fixed |
| [`git restore` undid a rival's commit](restore-undoes-rival.md) | git | fixed |
| [`git checkout HEAD~1` dropped the agent's commit](checkout-drops-commit.md) | git | fixed |
| [`git mv a docs/` made a file called `docs`](mv-into-missing-folder.md) | git | fixed |
| [Two imports at once gave what no order would](stacked-imports-race.md) | git | fixed |
| [Two folder imports mixed](folder-imports-mix.md) | git | fixed |
| [The first export overwrote an ignored file](first-export-overwrites-ignored.md) | git | fixed |
| [Part of a reverted import never came back](reverted-import-stays-out.md) | git | fixed |
| [A revert in a stack of imports stayed out](revert-in-a-stack-stays-out.md) | git | fixed |
| [An export skipped files for good](export-skips-for-good.md) | git | fixed |
| [`git mv` and `git rm` accepted what git refuses](mv-and-rm-accept-too-much.md) | git | fixed |
| [A squashed export rewrote imported blobs](squash-rewrites-imported-blob.md) | git | fixed |
| [An export wiped a submodule's folder](export-wipes-submodule.md) | git | fixed |
| [An import took what a submodule ignores](subfolder-takes-submodule-ignored.md) | git | fixed |
| [Exporting a collected version exited 0](export-at-collected-exits-0.md) | git | fixed |
| [Imports of an appended file conflicted for good](append-import-conflicts-for-good.md) | git | fixed |
| [A mirror jammed on a CRLF blob](mirror-jams-on-crlf-blob.md) | git | fixed |
| [Dropping an attribute blocked imports](attribute-removed-blocks-imports.md) | git | fixed |
| [An interrupted export jammed the mirror](interrupted-export-jams.md) | git | fixed |
| [An odd name made a mirror unpushable](forbidden-path-poisons-mirror.md) | git | fixed |
| [An export was quadratic in attribute files](export-quadratic-in-attributes.md) | git | fixed |
| [An edit of a large file was invisible to git](large-edit-invisible.md) | git | fixed |
| [`git rm` left tracked files that are ignored](rm-leaves-tracked-files.md) | git | fixed |
| [`git diff --output` wrote nothing](diff-output-vanishes.md) | git | fixed |
| [`git clean` emptied a nested clone](clean-empties-nested-clone.md) | git | fixed |
| [An edit in a work tree under /tmp was lost](edit-in-tmp-is-lost.md) | git | fixed |
| [A work tree under /tmp aborted a run that lost nothing](tree-in-tmp-aborts-a-run.md) | git | fixed |
| [A stale snapshot's receipt named no winner](stale-snapshot-names-no-winner.md) | snapshots | fixed |
| [A work tree landed as a copy of the project](work-tree-lands-as-a-copy.md) | git | fixed |
| [A commit in a nested clone passed for a fetched one, and was lost](own-commit-passes-for-fetched.md) | git | fixed |
| [A clone with no edit aborts a run (partly fixed)](unedited-clone-aborts-a-run.md) | git | open |
| [`git reset --hard` failed midway](reset-deletes-midway.md) | git | fixed |
| [`git clean` left junk](clean-leaves-junk.md) | git | fixed |
| [`git log`, `diff` and `show` answered wrongly](history-answers-wrongly.md) | git | fixed |
| [Git's edits refused ids and full paths](edits-refuse-ids-and-full-paths.md) | git | fixed |
| [`git checkout` changed a file's mode](checkout-changes-mode.md) | git | fixed |
| [git in a run gave other answers than the real one](shim-answers-differ.md) | git | fixed |
| [A renamed LFS file became a pointer](renamed-lfs-file-becomes-pointer.md) | git | fixed |
| [A bad URL in `.gitmodules` jammed a mirror](bad-submodule-url-jams-mirror.md) | git | fixed |
| [`git apply --index` failed with a wrong reason](apply-index-misleads.md) | git | fixed |
| [An old clone's pull request brought back a change that had been undone](stale-clone-gets-old-base.md) | git | fixed |
| [An import failed once the workspace had very many revisions](merge-base-overflows-arguments.md) | git | fixed |
| [An import of over a million unchanged files lost to any commit](huge-import-depends-on-everything.md) | git | fixed |
| [An export moved a branch without its working tree](moved-worktree-is-left-behind.md) | git | fixed |
| [Parked commits became one entry that could not be sent](parked-commits-one-entry.md) | ledger | fixed |
| [A deep import grew three sequencers to 116 GB](deep-import-stops-cluster.md) | ledger | fixed |
| [A large commit deposed each leader on a slow link](large-commit-topples-leaders.md) | ledger | fixed |
| [A large commit cost a worker its lease](large-commit-costs-a-worker-its-lease.md) | ledger | fixed |
| [A run lost a sixth conflict](sixth-conflict-abort.md) | ledger | fixed |
| [`kill --tenant` missed a lost worker's queue](kill-tenant-misses-lost-queue.md) | ledger | fixed |
| [A holder with no sandbox deadlocked a worker](holder-without-sandbox-deadlocks.md) | ledger | fixed |
| [Waiting for a sandbox used the time limit](sandbox-wait-uses-time-limit.md) | ledger | fixed |
| [A paused tenant blocked another's reader](paused-tenant-blocks-batch.md) | ledger | fixed |
| [A refused run could be accepted later](late-copy-after-forgotten-refusal.md) | ledger | fixed |
| [Kills of one tenant at once failed each other](kills-supersede-each-other.md) | ledger | fixed |
| [A store that was down counted as having room](dead-store-counts-as-room.md) | ledger | fixed |
| [Sequencers stalled with a majority up, since a restarted one ignored a candidate](rejoined-voter-drops-pre-votes.md) | ledger | fixed |
| [The log outgrows a slow replica while another is down](log-outgrows-a-slow-replica.md) | ledger | fixed |
| [An import is published in one step](import-published-in-one-step.md) | ledger | open |
| [Passing a flood's line filled the leader's thread](passing-a-line-fills-the-thread.md) | ledger | fixed |
| [A check hid excused reads](check-hides-excused-read.md) | load | fixed |
| [A waiting receiver blocked its sender](waiting-receiver-blocks-sender.md) | load | fixed |
| [A worker with no stores took runs and killed them](worker-without-stores-kills-runs.md) | load | fixed |
| [A reserved tree parked another tenant for good](reserved-tree-parks-others.md) | load | fixed |
| [A hung run came to reserve](hung-run-reserves.md) | load | fixed |
| [A tenant's only run was refused](lone-run-refused.md) | load | fixed |
| [A run that was killed for fairness lost its log](dismissed-run-loses-its-log.md) | ledger | fixed |
| [A minute of overload collapsed the cluster](overload-never-ends.md) | load | fixed |
| [Long runs were killed for a flood](long-runs-killed-beside-flood.md) | load | fixed |
| [A run that was stopped in a typed call held the whole lockfile](stopped-edit-holds-the-lockfile.md) | load | fixed |
| [A jam with idle workers starved long readers](jam-with-idle-workers.md) | load | open |
| [A pause killed a holder that could be aborted](pause-kills-abortable-holder.md) | load | fixed |
| [A run with 110 reads did not reserve](hundred-reads-hold-nothing.md) | load | fixed |
| [The read quota is counted for each attempt](read-quota-per-attempt.md) | load | fixed |
| [A zone took the only copy of a detached run's request](second-copy-of-a-request.md) | load | fixed |
| [A detached run is not restarted after the gateways have been](no-restart-after-gateway-restart.md) | load | fixed |
| [An import dies with its gateway](import-dies-with-gateway.md) | load | fixed |
| [Throughput collapses with slow stores](slow-stores-collapse.md) | load | open |
| [Small runs wait behind their tenant's large ones](small-runs-wait-behind-large.md) | workers | open |
| [An import starves](import-starves.md) | load | fixed |
| [Sleeping runs fall short of their share](sleeping-runs-short-share.md) | load | open |
| [A reservation stopped a tenant for ten seconds after a burst](squatter-after-a-burst.md) | load | fixed |
| [Last attempts were killed for a jam](last-attempt-killed-for-a-jam.md) | load | fixed |
| [`chaos` blamed a run that had started again](chaos-misses-a-restart.md) | load | fixed |
| [`revert --all-of` erased a tenant's queue](revert-erases-the-queue.md) | queue | fixed |
| [A replaced scheduler went on answering and starting runs](replaced-scheduler-goes-on.md) | queue | fixed |
| [A retry could not be found by its id](retry-not-found.md) | queue | fixed |
| [`null` in a campaign's line became an empty string](null-in-a-line.md) | queue | fixed |
| [A queued run waits for minutes](queued-run-waits-for-minutes.md) | load | fixed |
| [The judge of shares is more lenient than the promise](judge-is-lenient.md) | load | fixed |
| [Receivers that filled the memory kept out their sender](receivers-keep-out-their-sender.md) | shares | fixed |
| [The audit excused too much](audit-excuses-too-much.md) | load | fixed |
| [Some tenants get less than their share](short-shares.md) | load | open |
| [The manual's repair command dropped a dependency](repair-example-drops-dependency.md) | lockfiles | fixed |
| [One run's entries swapped places](own-entries-swap.md) | lockfiles | fixed |
| [Merged pins lacked a package](pins-lose-a-dependency.md) | lockfiles | fixed |
| [Pins with one-line comments merged wrongly](pins-with-inline-via.md) | lockfiles | fixed |
| [A release merged with a new member](cargo-release-and-new-member.md) | lockfiles | fixed |
| [Removing a dependency's features merged](cargo-removed-features-merge.md) | lockfiles | fixed |
| [Members of a workspace drifted apart](cargo-members-drift-apart.md) | lockfiles | fixed |
| [A change of index merged](uv-index-change-merges.md) | lockfiles | fixed |
| [A member's new version merged with a new user](member-version-merges.md) | lockfiles | fixed |
| [A plugin got another copy of its peer](pnpm-peer-gets-another-copy.md) | lockfiles | fixed |
| [`apply` split a project's requirements](apply-splits-requirements.md) | lockfiles | fixed |
| [A project's first lockfile landed stale](first-lockfile-is-stale.md) | lockfiles | fixed |
| [An included group merged with a change to it](uv-included-group-merges.md) | lockfiles | fixed |
| [The suggested check skipped nested modules](suggested-check-skips-module.md) | lockfiles | fixed |
| [The suggested check committed a binary](suggested-check-commits-binary.md) | lockfiles | fixed |
| [Yarn 1's lockfile kept an unused package](yarn1-keeps-unused.md) | lockfiles | fixed |
| [A merged `package-lock.json` was out of order](npm-lock-out-of-order.md) | lockfiles | fixed |
| [A lockfile took a worker's memory](lockfile-update-eats-the-worker.md) | lockfiles | fixed |
| [A pin that was added by hand merged with an upgrade](hand-pin-merges-with-upgrade.md) | lockfiles | fixed |
| [`apply` ignored a package manager's settings](apply-ignores-tool-settings.md) | lockfiles | fixed |
| [Yarn rewrote a merged `package.json`](yarn-order-of-dependencies.md) | lockfiles | fixed |
| [A backup during an upgrade had no messages](backup-before-upgrade-drops-messages.md) | operator | fixed |
| [An old client's backup saved another tenant's mailbox](old-client-backup-wrong-mailbox.md) | operator | fixed |
| [`restore` refused a good backup](restore-refuses-own-backup.md) | operator | fixed |
| [One long mailbox name stopped all backups](backup-long-mailbox.md) | operator | fixed |
| [`verify` named a healthy store](verify-names-healthy-store.md) | operator | fixed |
| [A restore was charged to `default`](restore-charges-default.md) | operator | fixed |
| [Changes of membership hung after a port had moved](moved-sequencer-membership-hangs.md) | operator | fixed |
| [A second drain hung](drain-two-stores-hangs.md) | operator | fixed |
| [`init` bracketed an IPv6 address twice](init-brackets-twice.md) | operator | fixed |
| [A backup's name was not synced](backup-name-not-synced.md) | operator | fixed |
| [`status` invented a lag](status-invents-a-lag.md) | operator | fixed |
| [A restart ended a worker's removal](restart-ends-a-removal.md) | operator | fixed |
| [eb55a06's `node remove` does not return](old-node-remove-hangs.md) | operator | in release 0.1 only |
| [`status` misstated a stopping node and an unheard store](status-misstates-nodes.md) | operator | fixed |
| [A command in a container stranded a local cluster](other-pid-namespace-strands-cluster.md) | operator | fixed |
| [A repair kept half of a rename](repair-halves-a-rename.md) | other | fixed |
| [`apply` overwrote a context key](apply-overwrites-context.md) | other | fixed |
| [A message that could not be written looked like none](receive-to-full-disk.md) | other | fixed |
| [An open branch kept its old limits](open-branch-keeps-old-limits.md) | other | fixed |
| [A review hid context keys, increments and messages](review-hides-values.md) | other | fixed |
| [A failed merge could be applied unchecked](apply-skips-rule-check.md) | other | fixed |
| [What `git log` showed was not validated](git-log-is-not-validated.md) | other | fixed |
| [An `apply` of eb55a06 took effect twice](old-apply-twice.md) | other | fixed |
| [`append` joined two lines](append-joins-lines.md) | other | fixed |
| [An ignored backup of `sed -i.bak` landed](sed-backup-lands.md) | other | fixed |
| [An append of about 1 MiB aborted](append-one-mebibyte.md) | other | fixed |
| [`git apply` refused a diff](diff-of-link-not-applicable.md) | other | fixed |
| [`diff` of kept changes ignored read prefixes](kept-diff-ignores-read-prefix.md) | other | fixed |
| [Three sequencers stall with two up](majority-stalls.md) | other | open |
| [A `revert` of eb55a06 takes effect twice](old-revert-twice.md) | other | fixed |
| [Fault scripts signalled processes that were not theirs](fault-scripts-signal-strangers.md) | other | fixed |
| [`apply` glued appends to a replaced log](apply-merges-replaced-log.md) | rules | fixed |
| [An edit that another run had also made was lost](shared-edit-lost.md) | rules | fixed |
| [A typed set was forgotten after a write in the mount](typed-set-forgotten.md) | rules | fixed |
| [A key landed in another `[[array]]` table](toml-key-changes-table.md) | rules | fixed |
| [An item moved under an equal heading](changelog-item-changes-section.md) | rules | fixed |
| [An item was swept into a release](changelog-swept-into-release.md) | rules | fixed |
| [An equal release was dropped](changelog-equal-release-dropped.md) | rules | fixed |
| [An increment in TOML was lost](toml-count-lost.md) | rules | fixed |
| [A revert reordered a log](revert-reorders-log.md) | rules | fixed |
| [`set_entry` wrote the wrong format](entry-wrong-format.md) | rules | fixed |
| [`entry` missed entries that were there](entry-not-found.md) | rules | fixed |
| [Cargo refused a merged manifest](cargo-refuses-merged-manifest.md) | rules | fixed |
| [A corrected item moved](changelog-edited-item-moves.md) | rules | fixed |
| [`set_entry` added a final line feed](set-entry-adds-line-feed.md) | rules | fixed |
| [A dotted key took a worker's memory](toml-key-exhausts-worker.md) | rules | fixed |
| [A long TOML array hung a run](toml-array-hangs-worker.md) | rules | fixed |
| [Releases with leading zeros were not sorted](changelog-calendar-releases-unsorted.md) | rules | fixed |
| [A release's own item jumped the queue](release-item-out-of-order.md) | rules | fixed |
| [A policy with many unknown keys took quadratic memory](policy-with-many-unknown-keys.md) | rules | fixed |
| [Mistakes in a policy passed in silence, or were misnamed](policy-mistakes-pass-in-silence.md) | rules | fixed |
| [An import replaced a file without its rule's check](import-skips-rule-check.md) | rules | fixed |
| [An import could not be held to a required check](import-cannot-be-held-to-a-check.md) | checks | fixed |
| [A search of the run's own files missed a changed ignore file](own-hit-ignores-ignore-files.md) | search | fixed |
| [Another search paid for a stale one](repair-other-search-same-name.md) | search | fixed |
| [`git grep` from a subfolder missed the rest](git-grep-from-a-subfolder.md) | search | fixed |
| [`rg` in a clone missed files](rg-in-a-clone-misses-files.md) | search | fixed |
| [`rg` ignored an ignore file that is a link](linked-ignore-file.md) | search | fixed |
| [`rg` into `head` exited 141](rg-into-head-exits-141.md) | search | fixed |
| [A stale search blamed version 1](stale-search-blames-version-1.md) | search | fixed |
| [A glob's braces took 1.6 GB](glob-braces-eat-the-worker.md) | search | fixed |
| [Large files escaped a search's limit](large-files-escape-result-limit.md) | search | fixed |
| [A long glob stopped everyone's searches](long-glob-stops-all-searches.md) | search | fixed |
| [A large ignore file outlasted a run](ignore-file-outlasts-time-limit.md) | search | fixed |
| [A search of a removed directory was owed for ever](search-of-removed-directory-owed.md) | search | fixed |
| [Searches escaped `--max-bytes`](searches-escape-max-bytes.md) | search | fixed |
| [A confined searcher stopped everyone](confined-searcher-stops-others.md) | search | fixed |
| [A parked searcher lost its turn](parked-searcher-loses-its-turn.md) | search | fixed |
| [A search conflicts with a merged edit](search-conflicts-with-merged-edit.md) | search | fixed |
| [An old gateway's `verify` raises a false alarm](old-gateway-verify-false-alarm.md) | search | in release 0.1 only |
| [A failed search read as no match](error-reads-as-no-match.md) | search | fixed |
| [An unreadable file is searched](unreadable-file-is-searched.md) | search | fixed |
| [`rg`, `grep` and `git` in a run mistook their streams](shims-mistake-their-streams.md) | search | fixed |
| [The tests failed beside a newer git or ripgrep](tests-need-old-tools.md) | search | fixed |
| [A fifth attempt's repair held all that it had searched](repair-holds-a-search-scope.md) | search | fixed |
| [`retain` filled the disks that it should free](retain-fills-the-disk.md) | store | fixed |
| [A failed import's bodies were never freed](failed-import-fills-the-disk.md) | store | fixed |
| [Adding stores freed nothing](adding-stores-frees-nothing.md) | store | fixed |
| [Backups and exports failed under `retain`](backup-under-retain.md) | store | fixed |
| [Kept changes were unreadable at once under `retain`](kept-changes-under-retain.md) | store | fixed |
| [Large merged files were fetched again and again](large-merged-files-thrash.md) | store | fixed |
| [A full joiner blocked repair](full-joiner-blocks-repair.md) | store | fixed |
| [Collected output stayed after a copy](outputs-leak-after-a-copy.md) | store | fixed |
| [A store has no room to heal](no-room-to-heal.md) | store | fixed |
| [Removed bytes stay on the stores' disks](removed-bytes-stay.md) | store | fixed |
| [A restart could trust pages that the disk never got](failed-sync-is-trusted.md) | store | fixed |
| [Seventy empty files stopped the cluster](deep-paths-poison-the-log.md) | tenants | fixed |
| [Receipts had no bound](huge-receipt-breaks-runs.md) | tenants | fixed |
| [A tenant planted git configuration in the operator's checkout](export-writes-dot-git.md) | tenants | fixed |
| [A commit landed just after `--dry-runs-only`](commit-just-after-limit-lands.md) | tenants | fixed |
| [A tenant's queued `apply` skipped review](queued-apply-skips-review.md) | tenants | fixed |
| [Open calls outlived limits and tokens](open-calls-outlive-limits.md) | tenants | fixed |
| [The operator's `apply` skipped the required check](operator-apply-skips-required-check.md) | tenants | fixed |
| [A new secret appeared in a receipt](new-secret-in-receipt.md) | tenants | fixed |
| [The tenant `default` read the operator's messages](default-tenant-reads-mail.md) | tenants | fixed |
| [A request of 31 KB took 1.8 GB](small-request-eats-the-gateway.md) | tenants | fixed |
| [A pattern of 136 bytes took a core for good](pattern-eats-the-worker.md) | tenants | fixed |
| [One commit broke `log` for everyone](quoted-paths-break-log.md) | tenants | fixed |
| [An import named another tenant's private key](import-names-private-keys.md) | tenants | fixed |
| [A new tenant took a mailbox after a change of leader](mailbox-taken-after-failover.md) | tenants | fixed |
| [A restarted `apply` was no longer the operator's](restarted-apply-loses-review.md) | tenants | fixed |
| [`reservations` showed a secret](reservation-shows-a-secret.md) | tenants | fixed |
| [A worker's write error committed zeros](spill-write-error-commits-zeros.md) | workers | fixed |
| [A failed truncate left its zeros](failed-truncate-commits-zeros.md) | workers | fixed |
| [An empty disk founded a second cluster](interrupted-up-founds-again.md) | workers | fixed |
| [A large commit was sent through gateways for ever](relayed-large-commit-never-lands.md) | workers | fixed |
| [Two restores at once doubled the data](two-restores-double-the-data.md) | workers | fixed |
| [`merge-file --write` truncated its file](merge-file-truncates.md) | workers | fixed |
| [A receipt left out CPU time](cpu-left-out.md) | workers | fixed |
| [Typed writes killed a worker](typed-writes-eat-the-worker.md) | workers | fixed |
| [A branch's names killed a worker](branch-names-eat-the-worker.md) | workers | fixed |
| [A worker ignored its container's limit](container-limit-ignored.md) | workers | fixed |
| [Cached names killed every run of a tenant](name-cache-kills-every-run.md) | workers | fixed |
| [One tenant's connections aborted another's runs](sockets-use-up-descriptors.md) | workers | fixed |
| [A worker that could only answer hung its runs](one-way-cut-worker-hangs-runs.md) | workers | fixed |
| [A worker with a broken disk aborted runs](broken-disk-worker-aborts-runs.md) | workers | fixed |
| [`fallocate` hung for good](fallocate-hangs.md) | workers | fixed |
| [Removing caches broke runs](freed-cache-breaks-runs.md) | workers | fixed |
| [A sandbox that failed spoilt its volume for every later one](failed-sandbox-spoils-its-volume.md) | sandbox | fixed |
| [Scratch space was unwritable without a cipher](scratch-is-unwritable-without-a-cipher.md) | sandbox | fixed |
| [Two removals barred the last two workers](two-removes-damage-the-folder.md) | workers | fixed |
| [A revoked token got the status](revoked-token-gets-status.md) | workers | fixed |
| [An ioctl took 19 GiB at once](ioctl-skips-allocation-pace.md) | workers | fixed |
| [Endless output took another tenant's CPU](output-takes-uncounted-cpu.md) | workers | fixed |
| [A descriptor reaches a later run](descriptor-reaches-later-run.md) | workers | fixed |
| [A stuck worker kept its runs until their time limits](stuck-worker-keeps-its-runs.md) | workers | fixed |
| [Measuring a cache read all of its names into memory](cache-listing-fills-memory.md) | workers | fixed |
| [A queued run whose id another tenant took got no receipt](two-tenants-queue-one-id.md) | queue | fixed |
| [A run was evicted to make room for the worker's garbage](evicted-for-garbage.md) | workers | fixed |
| [A shard with no replica up was copied](copy-with-no-source.md) | stores | fixed |
| [A gateway with no signer gave no reason](gateway-with-no-signer.md) | gateways | fixed |
| [A parallel write could end a run that was following a search](parallel-write-fails-a-check.md) | workers | fixed |
| [A secret that overlapped another showed if a write ended inside it](overlapping-secret-split.md) | workers | fixed |
| [A run could commit after a request to its mount had panicked](commit-after-a-panic.md) | workers | fixed |
| [Files with no name filled a worker's disk](nameless-files-fill-the-disk.md) | workers | partly fixed |
| [A run committed after the disk had lost its temporary file](lost-scratch-write-lands.md) | workers | fixed |
| [A check passed after its tool was killed for memory](check-passes-after-a-kill.md) | workers | fixed |
| [The Python package sent null fields that older gateways refuse](python-sends-null-fields.md) | upgrades | fixed |
| [Git's work did not outlast snapshots and moves](git-lost-in-snapshots.md) | snapshots | fixed |
| [`--auto-apply` ran its agent for ever under a rule with a check](auto-apply-runs-for-ever.md) | checks | fixed |
| [An apply could report six aborts](apply-counts-a-sixth-abort.md) | ledger | fixed |
| [A run with `--resume` ended if `retain` had just passed its snapshot](resume-ends-with-its-snapshot.md) | snapshots | fixed |
| [`--repair` was not run for a snapshot that was taken in the middle of a repair](repair-ignores-a-snapshots-debts.md) | snapshots | fixed |
| [One odd file in /tmp cost a moved branch its $HOME](move-loses-home.md) | snapshots | fixed |
| [A follower skipped output after a move](follower-skips-after-move.md) | snapshots | fixed |
| [A run from a stale snapshot died when that was collected](snapshot-collected-under-a-run.md) | snapshots | fixed |
| [An older worker landed a run without its snapshot](older-worker-ignores-snapshot.md) | snapshots | fixed |
| [Gaps in the lazy repository](gaps-in-the-lazy-repository.md) | git | fixed |
| [Killed workers left their cgroups](killed-workers-leave-cgroups.md) | workers | fixed |
| [Cached pages hid a read from the dashboard's advice](cached-pages-hid-a-read-from-advice.md) | workers | fixed |
| [An agent's scratch blinded its required check](agents-scratch-blinds-the-required-check.md) | checks | fixed |
| [An import missed a check that was added meanwhile](import-misses-a-new-check.md) | checks | fixed |
| [A `Pipeline` took a revoked token for an outage](pipeline-hides-a-revoked-token.md) | clients | fixed |
| [A client with two gateways never gave up](client-never-gives-up.md) | clients | fixed |
| [A mailbox's longest name was refused](longest-mailbox-name-is-refused.md) | clients | fixed |
| [A pipeline crashed every gateway](pipeline-crashes-every-gateway.md) | clients | fixed |
| [A run was reported as refused, and then landed](refused-run-lands-after-hangup.md) | clients | fixed |
| [An import over a link that kept breaking never ended](import-never-ends.md) | clients | fixed |
| [An interrupted run committed](interrupted-run-commits.md) | clients | fixed |
| [Codex could not resume after a diff that was not UTF-8](codex-cannot-resume-on-latin1.md) | clients | fixed |
| [One tenant's prefix broke the list of tenants](latin1-prefix-breaks-json-tenants.md) | clients | fixed |
| [Python gave up on a long call with its gateway](python-gives-up-on-a-long-call.md) | clients | fixed |
| [Python raised a bare error for a cut reply](python-chokes-on-a-cut-reply.md) | clients | fixed |
| [Python's `submit` lost buffered writes](python-submit-drops-buffered-writes.md) | clients | fixed |
| [Received messages were too large to be read](large-receive-cannot-be-read.md) | clients | fixed |
| [The connectors threw away a snapshot's news](connector-hides-a-snapshots-news.md) | clients | fixed |
| [`export` left out files without a word](export-silently-omits-a-file.md) | clients | fixed |
| [`logs` exited 0 after a failed write](logs-to-a-full-disk-exits-0.md) | clients | fixed |
| [`message receive` died with the message](receive-into-closed-pipe-says-nothing.md) | clients | fixed |
| [Loading git's index used up the quota of reads](index-uses-the-read-quota.md) | git | fixed |
| [A check passed when git merge-base failed](check-passes-when-merge-base-fails.md) | git-answers | fixed |
| [A check's visit made a private file readable](check-visit-opens-a-private-file.md) | git-answers | fixed |
| [A comparison missed a rival's change](comparison-misses-a-rival.md) | git-answers | fixed |
| [A confined tenant could not git add -A](confined-tenant-cannot-add-all.md) | git-answers | fixed |
| [A discarded edit landed converted](discarded-edit-lands-converted.md) | git-answers | fixed |
| [A large file looked modified](large-file-looks-modified.md) | git-answers | fixed |
| [A renamed git hides a read (open)](renamed-git-hides-a-read.md) | git-answers | fixed |
| [Showing an imported commit was no read](show-of-imported-commit-is-no-read.md) | git-answers | fixed |
| [Six plain git commands failed in a run](plain-git-commands-fail.md) | git-answers | fixed |
| [git log said that a submodule was deleted](log-says-a-submodule-was-deleted.md) | git-answers | fixed |
| [git stash -u left changes behind](stash-u-leaves-changes-behind.md) | git-answers | fixed |
| [A commit in another work tree undid rivals' commits](worktree-commit-undoes-rivals.md) | git-undoes | fixed |
| [A commit on an import was rebased into a revert](commit-on-an-import-undoes-rivals.md) | git-undoes | fixed |
| [A hook's look at the index rolled it back](hook-rolls-back-the-index.md) | git-undoes | fixed |
| [A refresh took an edit out of a side branch](refresh-strips-a-side-branch.md) | git-undoes | fixed |
| [A reset to FETCH_HEAD undid rivals' commits](fetch-head-undoes-rivals.md) | git-undoes | fixed |
| [A reset to an annotated tag undid rivals' commits](annotated-tag-undoes-rivals.md) | git-undoes | fixed |
| [A rival's commit showed as staged](rival-is-staged-after-reset.md) | git-undoes | fixed |
| [A visit to an old commit deleted a file](visit-to-old-commit-deletes-file.md) | git-undoes | fixed |
| [Restoring a checkpoint undid a rival's commit](restored-checkpoint-undoes-rivals.md) | git-undoes | fixed |
| [git clean deleted a file under a new read prefix](wider-prefix-makes-clean-delete.md) | git-undoes | fixed |
| [git pull landed half a merge](pull-lands-half-a-merge.md) | git-undoes | fixed |
| [git revert wrote over a rival's file](revert-overwrites-rival.md) | git-undoes | fixed |
| [A hung disk stopped the whole node](hung-disk-stops-the-whole-node.md) | health | fixed |
| [New workers got sound ones given up](joiners-get-branches-killed.md) | health | fixed |
| [The last running gateway could be removed](removing-the-last-running-gateway.md) | health | fixed |
| [A forged trailer hid a tenant's commit](trailer-hides-a-tenants-commit.md) | history | fixed |
| [A repeated import hid the history](repeated-import-hides-the-history.md) | history | fixed |
| [A shallow clone cut the history for good](shallow-import-cuts-the-history.md) | history | fixed |
| [A snapshot showed removed history](snapshot-shows-removed-history.md) | history | fixed |
| [A tenant could stop backups and everybody's git](tenant-ruins-backups-and-git.md) | history | fixed |
| [An import dropped the tags of earlier ones](pull-request-import-drops-tags.md) | history | fixed |
| [Applying a failed import damaged the history](applying-a-failed-import-breaks-backups.md) | history | fixed |
| [Git showed a picked commit as the imported one](import-with-base-misleads-git.md) | history | fixed |
| [An export of lost commits passed for one of a freed version](lost-export-passes-for-a-freed-one.md) | history | fixed |
| [Removed history could be fetched](removed-history-is-still-readable.md) | history | fixed |
| [Removing the history broke git in live runs](no-history-breaks-git-in-live-runs.md) | history | fixed |
| [The seventeenth import dropped the history](seventeenth-import-drops-the-history.md) | history | fixed |
| [Two imports at once damaged the history](import-race-breaks-git-and-backups.md) | history | fixed |
| [`--no-history` sometimes removed nothing](no-history-leaves-the-history.md) | history | fixed |
| [A checked import merged a folder's files](checked-import-appends-twice.md) | imports | fixed |
| [A folder's import overwrote the commit that it lost to](folder-import-overwrites-the-winner.md) | imports | fixed |
| [A patch of a file with CRLF did not apply to an export](patch-of-crlf-file-does-not-apply.md) | imports | fixed |
| [An import after a rollback revived deleted files](import-after-rollback-revives-files.md) | imports | fixed |
| [An import landed twice](import-lands-twice-after-gateway-loss.md) | imports | fixed |
| [An import missed a new member of its project](import-misses-a-new-manifest.md) | imports | fixed |
| [An import replaced files that it did not name](import-replaces-files-it-does-not-name.md) | imports | fixed |
| [An import that lost a directory was called forbidden](import-that-loses-a-directory-is-forbidden.md) | imports | fixed |
| [Some partial clones could not be imported](partial-clone-import-fails.md) | imports | fixed |
| [`export` left out a folder named `.Git`](export-omits-a-file-without-a-word.md) | imports | fixed |
| [A removed gateway was still trusted](removed-gateway-is-still-trusted.md) | keys | fixed |
| [A revoked token opened a new gateway](revoked-token-opens-a-new-gateway.md) | keys | fixed |
| [A rotation stopped a serving cluster](rotation-stops-a-serving-cluster.md) | keys | fixed |
| [A store with a retired certificate still got files](retired-certificate-still-gets-files.md) | keys | fixed |
| [A starting node took gigabytes](starting-node-takes-gigabytes.md) | memory | fixed |
| [A pnpm catalog lost a used entry](pnpm-catalog-loses-a-used-entry.md) | merges | fixed |
| [Equal bumps of a count in a Gradle catalog merged](equal-bumps-of-a-gradle-count-merge.md) | merges | fixed |
| [Gradle's aliases broke each other](gradle-aliases-break-each-other.md) | merges | fixed |
| [Two Gradle aliases broke a third](two-gradle-aliases-break-a-third.md) | merges | fixed |
| [Equal major versions conflicted](equal-major-versions-conflict.md) | merges | fixed |
| [A branch never moved past its worker's gateway](branch-never-moves-past-its-gateway.md) | moves | fixed |
| [A command that waited for a reservation blocked a move](waiting-command-blocks-the-move.md) | moves | fixed |
| [A conflict brought back old scratch](conflict-brings-back-old-scratch.md) | moves | fixed |
| [Scratch held up a checked commit](scratch-holds-up-a-checked-commit.md) | moves | fixed |
| [A sparse file in scratch ruined a repair](sparse-scratch-ruins-a-repair.md) | moves | fixed |
| [A kept link made a resumed run repeat its turns](kept-link-makes-resume-repeat-turns.md) | moves | fixed |
| [A move emptied $HOME unannounced](move-silently-empties-home.md) | moves | fixed |
| [A move lost the work that an open branch had set aside](move-loses-a-restarted-branchs-work.md) | moves | fixed |
| [A move counted a read of old bytes as heard](move-counts-an-old-read-as-heard.md) | moves | fixed |
| [A move to a worker of 0.5 lost set-aside work, and a use of an old file](move-to-0.5-loses-what-it-cannot-carry.md) | moves | fixed |
| [A snapshot lost the files of a running command](snapshot-loses-files-of-a-running-command.md) | snapshots | fixed |
| [A move ended a branch whose image had been removed](move-destroys-branch-of-removed-image.md) | moves | fixed |
| [A move forgot the last refresh](move-forgets-the-last-refresh.md) | moves | fixed |
| [A move lost files that a command was moving](move-loses-files-of-a-running-command.md) | moves | fixed |
| [A move split hard links](move-splits-hard-links.md) | moves | fixed |
| [A move used up a tenant's bytes](moved-branch-uses-up-the-quota.md) | moves | fixed |
| [A moved branch answered no call](moved-branch-is-frozen.md) | moves | fixed |
| [A moved branch's scratch stayed on the stores](moved-scratch-stays-on-the-stores.md) | moves | fixed |
| [A second move hid what the first had lost](second-move-hides-lost-scratch.md) | moves | fixed |
| [A small worker took branches and then ended them](move-to-a-small-worker-kills-branches.md) | moves | fixed |
| [A snapshot dropped the link that --keep named](snapshot-drops-the-link-that-keep-names.md) | moves | fixed |
| [Runs from a snapshot aborted for memory](runs-from-a-snapshot-abort-for-memory.md) | moves | fixed |
| [SIGTERM got a worker killed for memory](sigterm-kills-worker-and-its-branches.md) | moves | fixed |
| [A sandbox with no room to pack in lost its scratch](no-room-to-pack-scratch.md) | other | fixed |
| [`--auto-apply` lost the work of an agent that had finished](auto-apply-loses-finished-work.md) | other | fixed |
| [A backup dropped a snapshot's binary file](backup-drops-a-snapshots-file.md) | repairs | fixed |
| [A backup left out a snapshot that could land](backup-drops-a-usable-snapshot.md) | repairs | fixed |
| [A branch that was repaired from a running shell never committed](repair-in-a-running-shell-never-commits.md) | repairs | fixed |
| [A commit that lost gave running commands wrong answers](lost-commit-blinds-running-commands.md) | repairs | fixed |
| [A look at a stale file hid the dropped edit](a-look-hides-the-dropped-edit.md) | repairs | fixed |
| [A refresh forgot a missing path deep in a new directory](refresh-forgets-a-deep-missing-path.md) | repairs | fixed |
| [A repair did not have to look at a directory that had gone](repair-need-not-look-at-removed-depends.md) | repairs | fixed |
| [A repair paid for a listing with another](repair-pays-with-another-listing.md) | repairs | fixed |
| [A repeated `revert --all-of` committed again](repeated-revert-all-of-commits.md) | repairs | fixed |
| [A rerun started on an old version](rerun-starts-on-an-old-version.md) | repairs | fixed |
| [A restart dropped the snapshot](restart-drops-the-snapshot.md) | repairs | fixed |
| [A restored snapshot landed half of its edits](restored-snapshot-lands-half.md) | repairs | fixed |
| [A restored snapshot landed stale work](restored-snapshot-lands-stale-work.md) | repairs | fixed |
| [A resumed repair landed half of the work](resumed-repair-lands-half.md) | repairs | fixed |
| [A review branch undid a rival's commit](review-branch-undoes-rival.md) | repairs | fixed |
| [A run from a snapshot ended in a conflict and kept nothing](run-from-snapshot-keeps-nothing.md) | repairs | fixed |
| [A run from a snapshot lost its sixth attempt](snapshot-run-loses-sixth-attempt.md) | repairs | fixed |
| [A run that gave up after a conflict kept half of its work](failed-repair-keeps-half.md) | repairs | fixed |
| [Half of the work landed after the reply with a conflict was lost](lost-conflict-reply-lands-half.md) | repairs | fixed |
| [`--auto-apply` kept half of its work](auto-apply-keeps-half-its-work.md) | repairs | fixed |
| [`--depends` forgot the agent's fork](depends-forgets-the-agents-fork.md) | repairs | fixed |
| [`apply --repair` made one end of a rename](apply-repair-halves-a-rename.md) | repairs | fixed |
| [A search put a secret in the receipt](search-puts-a-secret-in-the-receipt.md) | tenants | fixed |
| [A tenant blanked others' files in an export](confined-tenant-blanks-others-files-in-git.md) | tenants | fixed |
| [A tenant read the messages of imports that it could not see](import-message-passes-read-prefix.md) | tenants | fixed |
| [An import's message showed a secret](import-message-shows-a-secret.md) | tenants | fixed |
| [The tenant `default` killed the operator's calls](default-kills-the-operators-calls.md) | tenants | fixed |
| [The tenant `default` reverted the operator's commits](default-reverts-the-operators-commits.md) | tenants | fixed |
| [The tenant default saw the operator's reservations](default-sees-the-operators-reservations.md) | tenants | fixed |
| [`default`'s quota shut out the operator](default-quota-shuts-out-the-operator.md) | tenants | fixed |
| [A closed Go client took a later message](closed-go-client-eats-a-message.md) | unheard | fixed |
| [An interrupted Python receive took a later message](interrupted-receive-eats-a-message.md) | unheard | fixed |
| [An interrupted `submit_or_restart` landed an empty branch](interrupted-restart-commits-nothing.md) | unheard | fixed |
| [A refused sequencer of an old release led](refused-old-sequencer-leads.md) | upgrade | fixed |
| [An import skipped a rule's check at an old gateway](new-import-skips-check-at-old-gateway.md) | upgrade | fixed |
| [An old gateway missed queued runs](old-gateway-misses-queued-runs.md) | upgrade | fixed |
| [An old program rewrote the cluster's folder](old-program-rewrites-the-folder.md) | upgrade | fixed |
| [An old program's backup left out the queue](old-backup-omits-queue-and-images.md) | upgrade | fixed |
| [`node remove` acted on two clusters](node-remove-crosses-clusters.md) | upgrade | fixed |
| [`rotate certificates` upgraded an old cluster](rotate-upgrades-an-old-cluster.md) | upgrade | fixed |
| [A Go package outlived its image](go-package-outlives-its-image.md) | checks | fixed |
| [A caller's check poisoned the required one](own-check-poisons-the-required-check.md) | checks | fixed |
| [A check linked the object of a deleted source](check-links-object-of-deleted-source.md) | checks | fixed |
| [A warm check passed a file that vet refuses](setup-hides-a-file-from-vet.md) | checks | fixed |
| [A check that was made ahead saw files' times in another order](check-ahead-reorders-times.md) | checks | fixed |
| [A kept set-up loses hard links and directories' modes](kept-setup-splits-a-hard-link.md) | checks | fixed |
| [A hung check that tries new names keeps its turn](hung-check-keeps-its-turn.md) | checks | fixed |
| [A body that was placed twice was never staged](body-placed-twice-is-never-staged.md) | checks | fixed |
| [A check repeated a clean report of vet's](check-repeats-cached-vet.md) | checks | fixed |
| [A check with its own GOCACHE repeated a test's result](check-repeats-test-from-chosen-gocache.md) | checks | fixed |
| [A check's writes missed their rule's check](check-rewrites-file-past-its-rule-check.md) | checks | fixed |
| [A later check undid what an earlier one had passed on](later-check-undoes-an-earlier-one.md) | checks | fixed |
| [A check passed after it met the limit on a file's size](check-passes-past-the-limit-on-file-size.md) | checks | fixed |
| [A downloaded module kept another run's header](check-reuses-downloaded-module.md) | checks | fixed |
| [A rule's new check was skipped](new-rule-check-is-skipped.md) | checks | fixed |
| [A test poisoned the required check's cache](landed-test-poisons-the-check.md) | checks | fixed |
| [A trimmed cache shared its files with the old one](trimmed-cache-shares-files-with-old-one.md) | checks | fixed |
| [A dry run's output landed in another run's commit](state-named-by-path-is-shared.md) | sandbox | fixed |
| [Two runs had one Bazel output base](bazel-output-is-shared.md) | sandbox | fixed |
| [Two runs had one Poetry environment](poetry-environment-is-shared.md) | sandbox | fixed |
| [A download that no checksum covers passes between runs](unchecked-download-crosses-runs.md) | sandbox | fixed |
| [An idle sandbox's failed volume failed the next run](idle-sandbox-keeps-a-failed-volume.md) | sandbox | fixed |
| [A power cut emptied an image's files](power-cut-empties-an-images-files.md) | sandbox | fixed |
| [Pip stayed cold after its cache was removed](pip-stays-cold-after-a-purge.md) | sandbox | fixed |
| [An image's option led to the shared cache](image-option-leads-to-the-shared-cache.md) | sandbox | fixed |
| [A dry run's object landed through `ccache`](ccache-misses-an-assemblers-include.md) | sandbox | fixed |
| [A power cut emptied cached files](power-cut-empties-cached-files.md) | sandbox | fixed |
| [An agent got another's test result](cached-test-misses-a-library.md) | checks | fixed |
| [`go clean` left cached tests](go-clean-leaves-cached-tests.md) | checks | fixed |
| [A long refresh hid a dropped edit](long-refresh-hides-a-dropped-edit.md) | clients | fixed |
| [Codex never sent a late hook's news](codex-misses-a-late-hook.md) | clients | fixed |
| [`append` to an ignored path did nothing](append-to-ignored-path-is-dropped.md) | clients | fixed |
| [`append` wrote to another file](append-through-a-link-hits-another-file.md) | clients | fixed |
| [A deposed leader answered a refresh](refresh-is-answered-by-a-deposed-leader.md) | hints | fixed |
| [A lagging store hid a sequencer's old disk](lagging-store-hides-an-old-disk.md) | hints | fixed |
| [A leader that had been paused answered a refresh](paused-leader-answers-a-refresh.md) | hints | fixed |
| [A refresh missed a new leader's commits](refresh-misses-the-new-leaders-commits.md) | hints | fixed |
| [A refresh missed an acknowledged commit](refresh-misses-an-acknowledged-commit.md) | hints | fixed |
| [A refresh trusted a lossy index](refresh-misses-a-commit.md) | hints | fixed |
| [A snapshot landed twice after a zone was lost](snapshot-lands-twice-after-a-lost-zone.md) | hints | fixed |
| [An old snapshot missed a change that left an equal value](old-snapshot-misses-an-equal-rewrite.md) | hints | fixed |
| [Commits vanished after a sequencer came back on an old disk](new-commits-vanish-after-an-old-disk.md) | hints | fixed |
| [A killed step landed half of its work](killed-step-lands-half.md) | memory | fixed |
| [A file in `HEAD` did not land](committed-file-does-not-land.md) | mount | fixed |
| [A file was lost when a link was left in its place](moved-file-with-link-left-behind-is-lost.md) | mount | fixed |
| [A kill for memory split hard links](memory-kill-splits-hard-links.md) | mount | fixed |
| [A moved file vanished after `sed -i.bak`](moved-file-vanishes-after-edit-with-backup.md) | mount | fixed |
| [A refresh sent writes to an ignored hard link](refresh-sends-writes-to-another-link.md) | mount | fixed |
| [A stash lost a moved, ignored file](stash-loses-moved-ignored-file.md) | mount | fixed |
| [An ignored backup landed](ignored-backup-lands.md) | mount | fixed |
| [An open branch ended when its supervisor needed a thread](supervisor-needs-a-thread.md) | other | fixed |
| [A backup dropped a snapshot's increment and message](backup-drops-a-snapshots-increment-and-send.md) | repairs | fixed |
| [A dry run from a restored snapshot kept nothing](run-from-restored-snapshot-keeps-nothing.md) | repairs | fixed |
| [A refresh blamed a stranger after a restore](restored-refresh-blames-a-stranger.md) | repairs | fixed |
| [A refresh hung after a restore](refresh-hangs-after-restore.md) | repairs | fixed |
| [`--depends` with an absolute path protected nothing](depends-on-absolute-path-protects-nothing.md) | repairs | fixed |
| [A backup under `retain` left out snapshots](backup-under-retain-omits-snapshot.md) | retain | fixed |
| [A directory's log left out the oldest kept commit](log-of-a-directory-omits-a-kept-commit.md) | retain | fixed |
| [A dropped link failed a backup under `retain`](dropped-link-fails-backup-under-retain.md) | retain | fixed |
| [A git export under `retain` wrote nothing](export-under-retain-writes-nothing.md) | retain | fixed |
| [A long import failed under `retain`](long-import-fails-under-retain.md) | retain | fixed |
| [A run lost its snapshot before its second attempt](snapshot-collected-before-second-attempt.md) | retain | fixed |
| [An image kept a cluster whose log had gone back from being backed up](image-blocks-backup-after-rollback.md) | retain | fixed |
| [Replacing an image failed a backup](new-image-fails-a-backup.md) | retain | fixed |
| [`--auto-apply` lost its fork once it had ended](auto-apply-loses-its-fork-under-retain.md) | retain | fixed |
| [`--auto-apply` lost its fork while it ran](live-auto-apply-loses-its-fork.md) | retain | fixed |
| [`--auto-apply` under `retain` lost its kept changes](auto-apply-under-retain-loses-work.md) | retain | fixed |
| [`retain` cut off a file that was being read](retain-cuts-a-file-being-read.md) | retain | fixed |
| [`verify` missed a damaged image](verify-misses-a-damaged-image.md) | retain | fixed |
| [`verify` skipped images under `retain`](verify-skips-images-under-retain.md) | retain | fixed |
| [A live run kept a withdrawn secret and host](live-run-keeps-withdrawn-secret-and-host.md) | tenants | fixed |
| [A live run showed a new secret](live-run-shows-a-new-secret.md) | tenants | fixed |
| [A new required check ran in the former image](required-check-runs-in-the-former-image.md) | tenants | fixed |
| [A polling agent outlived its time limit](polling-agent-outlives-its-time-limit.md) | tenants | fixed |
| [A snapshot stored a secret](snapshot-stores-a-secret.md) | tenants | fixed |
| [A chmod reordered a commit's files](chmod-reorders-a-commits-times.md) | times | fixed |
| [A refresh ordered files by the first look](refresh-orders-times-by-first-look.md) | times | fixed |
| [A restore made a stale output current](restore-makes-stale-output-current.md) | times | fixed |
| [A rival's new source was older than the output](repair-shows-new-source-older-than-output.md) | times | fixed |
| [A snapshot made an output newer than its source](snapshot-makes-output-newer-than-source.md) | times | fixed |
| [A move makes an output newer than its source in scratch](move-makes-output-newer-than-scratch.md) | times | fixed |
| [A source from /tmp was older than its output](file-moved-from-tmp-is-older-than-output.md) | times | fixed |
| [A new folder looked old](new-folder-looks-old.md) | times | fixed |
| [A restart hid a change from `make`](restart-hides-a-change-from-make.md) | times | fixed |
| [A merge rule hid a stale output](merge-rule-hides-a-stale-output.md) | times | fixed |
| [An applied output was built again by every run](applied-output-is-built-for-ever.md) | times | fixed |
| [A check gave one commit's files the same time](check-ties-a-commits-files.md) | times | fixed |
| [A source that `make` rewrote stayed older than its output](source-that-make-rewrites-stays-old.md) | times | fixed, unless a `make` created it |
| [A committed folder that is a target was never rebuilt](folder-target-is-never-rebuilt.md) | times | fixed, but for `make -r` with unusual rules |
| [A restore hid a removal from `make`](restore-hides-a-removal-from-make.md) | times | fixed |
| [A check that was made ahead saw another order of times](check-ahead-is-misled-by-times.md) | times | fixed |
| [A change time could be set back](change-time-can-be-set-back.md) | times | fixed |
| [A source whose edit was dropped was older than the output](repair-leaves-rewritten-source-older-than-output.md) | times | fixed |
| [A touched stamp was older than its outputs](touch-makes-make-commit-stale-output.md) | times | fixed |
| [Quick rewrites share a second (open)](quick-rewrites-share-a-second.md) | times | open |
| [Renaming a folder hid an edit from make](moved-folder-hides-an-edit-from-make.md) | times | fixed |
| [A killed hook had already acknowledged](killed-hook-has-acknowledged.md) | unheard | fixed |
| [A receive that had timed out took its message](timed-out-receive-eats-a-message.md) | unheard | fixed |
| [A repository's import named only some of its conflicts](import-names-some-conflicts.md) | bridge | fixed |
| [A range from before a refresh undid other runs' commits](old-base-undoes-rivals.md) | git | fixed |
| [After a refresh, a stash could not be popped, nor git am aborted](refresh-strands-a-stash.md) | git | fixed |
| [Git said that a directory was unchanged, and that was no read](sameness-is-no-read.md) | git | fixed |
| [git merge and git rebase failed in a run](merge-and-rebase-fail.md) | git | fixed |
| [A copy hides a store of another log](copy-hides-a-store-of-another-log.md) | ledger | fixed |
| [An election forgot that the log had gone back](election-forgets-an-old-disk.md) | ledger | fixed |
| [No backup could be taken after an old disk](no-backup-after-an-old-disk.md) | ledger | fixed |
| [A rename to a longer name landed an ignored link](longer-name-lands-a-linked-copy.md) | mount | fixed |
| [An unpacked output was newer than a later edit](unpacked-output-is-newer-than-a-later-edit.md) | mount | fixed |
| [Renumbering committed files loses the last](renumbered-files-lose-the-last.md) | mount | fixed |
| [`git blame` died under `retain`](blame-dies-under-retain.md) | retain | fixed |
| [A whiteout deleted through a link](whiteout-deletes-through-a-link.md) | sandbox | fixed |
| [An allowed host dropped an image's Java options](allowed-host-drops-images-java-options.md) | sandbox | fixed |
| [An image lost its linked /home](image-loses-its-linked-home.md) | sandbox | fixed |
| [An image with a hard link to a whiteout could not start](image-with-link-to-whiteout-cannot-start.md) | sandbox | fixed |
| [An image with mixed layers was refused](image-with-mixed-layers-is-refused.md) | sandbox | fixed |
| [The proxy dropped an image's Java options](proxy-drops-an-images-java-options.md) | sandbox | fixed |
| [`image add` denied a manifest that was there](image-add-denies-the-manifest.md) | sandbox | fixed |
| [`image add` ignored `--platform`](image-add-ignores-the-platform.md) | sandbox | fixed |
| [A common word as a secret drops a snapshot's stash](common-secret-drops-a-snapshots-stash.md) | tenants | fixed |
| [An open branch ignored a `PATH` among the secrets](open-branch-ignores-a-secret-path.md) | tenants | fixed |
| [An image with links in /dev could not start](image-with-dev-links-cannot-start.md) | use | fixed |
| [Kept changes cannot do without a dropped write](closed-branch-cannot-waive-a-write.md) | apply | fixed |
| [An unread message ran its agent again for ever](unread-message-reruns-for-ever.md) | libraries | fixed |
| [Python's `submit` failed on a replaced standard output](python-submit-fails-on-a-replaced-stdout.md) | libraries | fixed |
| [A run from a snapshot of a repair was started again for ever](snapshot-of-a-repair-runs-for-ever.md) | runs | fixed |
| [An unreachable worker hung `kill --tenant`](unreachable-worker-hangs-kill.md) | health | fixed |
| [A campaign from a tenant's snapshot could not start](campaign-from-a-tenants-snapshot-cannot-start.md) | queue | fixed |
| [A campaign started out of order](campaign-starts-out-of-order.md) | queue | fixed |
| [A campaign's error named the wrong character](campaign-error-names-wrong-character.md) | queue | fixed |
| [A cancel left a campaign paused](cancel-leaves-a-campaign-paused.md) | queue | fixed |
| [A late cancel killed the retry](late-cancel-kills-the-retry.md) | queue | fixed |
| [A late start from the command line landed twice](late-cli-start-lands-twice.md) | queue | fixed |
| [A late start landed a campaign twice](late-start-lands-twice.md) | queue | fixed |
| [A paused campaign started runs](paused-campaign-starts-runs.md) | queue | fixed |
| [A paused campaign went on](paused-campaign-goes-on.md) | queue | fixed |
| [A paused tenant could not cancel](paused-tenant-cannot-cancel.md) | queue | fixed |
| [A paused tenant moved the horizon](paused-tenant-moves-the-horizon.md) | queue | fixed |
| [A rehearsal stood for the real run](rehearsal-stands-for-the-real-run.md) | queue | fixed |
| [A replaced scheduler started runs](replaced-scheduler-starts-runs.md) | queue | fixed |
| [A restarted gateway started a queued id](restarted-gateway-starts-a-queued-id.md) | queue | fixed |
| [A restored campaign could not be resumed](restored-campaign-cannot-be-resumed.md) | queue | fixed |
| [A retry passed the pause and the quota](retry-passes-pause-and-quota.md) | queue | fixed |
| [A retry took an old outcome](retry-takes-an-old-outcome.md) | queue | fixed |
| [A run queued after a restore never ran](queued-after-restore-never-runs.md) | queue | fixed |
| [A second `after` dropped the first](second-after-key-drops-the-first.md) | queue | fixed |
| [A woken scheduler panicked](woken-scheduler-panics.md) | queue | fixed |
| [Go's campaign garbled a file's name](go-campaign-garbles-a-file-name.md) | queue | fixed |
| [Half a surrogate pair was replaced](half-surrogate-is-replaced.md) | queue | fixed |
| [Runs started during `kill --tenant`](runs-start-during-kill-tenant.md) | queue | fixed |
| [Two campaigns shared an id](two-campaigns-share-an-id.md) | queue | fixed |
| [A gateway's restart ruined a restore](gateway-restart-ruins-a-restore.md) | upgrade | fixed |
| [A second restore landed work twice](second-restore-lands-work-twice.md) | upgrade | fixed |
| [A test's stalled import missed its broken connection](stalled-import-misses-a-broken-link.md) | other | fixed |
| [A whiteout under a lower layer's link was ignored](whiteout-under-a-lower-link-is-ignored.md) | queue | fixed |
| [A few typed calls got their worker killed](entries-eat-the-worker.md) | memory | fixed |
| [A receipt left out the loss that killed its run](receipt-omits-the-last-lost-worker.md) | core | fixed |
| [A resent run lost its restart](resent-run-loses-its-restart.md) | core | fixed |
| [A detached run's request had one copy](detached-run-has-one-copy.md) | health | fixed |
| [A follower that acknowledged nothing was `up`](mute-follower-is-up.md) | health | fixed |
| [A gateway with no stores kept its clients](gateway-without-stores-keeps-clients.md) | health | fixed |
| [A node that had exited was still `up`](exited-node-is-still-up.md) | health | fixed |
| [A pause ended a drain](pause-ends-a-drain.md) | health | fixed |
| [A removed gateway took its runs' restarts along](retired-gateway-takes-restarts.md) | health | fixed |
| [A restart was offered only to stopping workers](restart-goes-only-to-stopping-workers.md) | health | fixed |
| [A run that had restarted died with its zone](moved-run-dies-with-its-zone.md) | health | fixed |
| [No worker could join without the first sequencer's zone](lost-zone-stops-joins.md) | health | fixed |
| [`node zone` put most sequencers in one zone](zone-holds-the-sequencers-majority.md) | health | fixed |
| [A gateway that was cut off kept its queues](cut-off-scheduler-keeps-the-queue.md) | queue | fixed |
| [A tree's id was no read](tree-id-is-no-read.md) | git | fixed |
| [Git undid other runs' commits in ways that the worker was not told of](unseen-git-undoes-rivals.md) | git | fixed |
| [A run was killed to make room for idle sandboxes](idle-sandboxes-evict-a-lone-run.md) | memory | fixed |
| [A worker was killed after its memory was lowered](lowered-limit-kills-the-worker.md) | memory | fixed |
| [One run from each tenant overfilled a worker](one-run-each-overfills-a-worker.md) | memory | fixed |
| [Runs' output got their neighbours killed](verbose-runs-kill-their-neighbours.md) | memory | fixed |
| [A run's sampler read the count of its sandbox's next command](sampler-reads-a-reused-sandbox.md) | workers | fixed |
| [The log grows behind a stuck replica](log-grows-behind-a-stuck-replica.md) | core | fixed |
| [One tenant's reads kill every gateway](reads-kill-every-gateway.md) | memory | fixed |
| [A copy fills a disk for good](copy-fills-a-disk-for-good.md) | stores | fixed |
| [A full store never hears of `retain`](full-store-never-hears-of-retain.md) | stores | fixed |
| [One idle branch keeps a failed import on the disks](live-run-keeps-failed-import.md) | stores | fixed |
| [One of two stores never drains](store-of-two-never-drains.md) | stores | fixed |
| [Stuck copies block every repair](stuck-copies-block-every-repair.md) | stores | fixed |
| [`retain` makes a store of values grow](retain-does-not-free-values.md) | stores | fixed |
| [A campaign's chart drew a false history](campaign-chart-draws-a-false-history.md) | other | fixed |
| [A run's page advised a retry of another tenant's campaign](retry-advice-acts-on-another-tenant.md) | other | fixed |
| [Runs that never started counted as having run](unstarted-runs-count-as-run.md) | other | fixed |
| [Small faults of the dashboard](dashboards-small-faults.md) | other | fixed |
| [The queue's own writes counted as commits](queue-writes-count-as-commits.md) | other | fixed |
| [Lists were wrong while a scheduler was silent, or the queue long](silent-scheduler-shows-none-live.md) | queue | fixed |
| [A large revert invents a conflict](large-revert-invents-a-conflict.md) | operator | fixed |
| [A restore with the same keys misleads an import](restore-with-the-same-keys-misleads-import.md) | operator | fixed |
| [A reviewed run lands twice](reviewed-run-lands-twice.md) | operator | fixed |
| [A paused gateway starts a queued id](paused-gateway-starts-a-queued-id.md) | queue | fixed |
| [A resent retry retries twice](resent-retry-retries-twice.md) | queue | fixed |
| [An unread message is lost](unread-message-is-lost.md) | unheard | fixed |
| [The default tenant reverts imports of 0.4](default-reverts-imports-of-0.4.md) | upgrade | fixed |
| [A changelog item landed under an indented heading](changelog-item-under-indented-heading.md) | merges | fixed |
| [Two runs both added one setting](one-setting-merges-twice.md) | merges | fixed |
| [`set_entry` ruined an entry in an unusual form](set-entry-ruins-the-file.md) | merges | fixed |
| [Shards move to stores that nobody reaches](shards-move-to-unreachable-stores.md) | stores | fixed |
| [A hostile agent can read the repository unrecorded (partly open)](history-objects-are-no-read.md) | git | open |
| [Git's index hid what would land](index-hides-what-lands.md) | git | fixed |
| [Trees lack true ids (open)](trees-lack-true-ids.md) | git | open |
| [A NUL in a message could forge an export's trailer](nul-forges-a-trailer.md) | other | fixed |
| [A large history was cut to one commit](large-history-is-cut-to-one-commit.md) | history | fixed |
| [An import left out a new tag](import-omits-a-new-tag.md) | history | fixed |
| [A binary patch did not apply in a SHA-256 repository](binary-patch-fails-in-sha256-repository.md) | imports | fixed |
| [`diff` hid a change of line endings](diff-hides-new-line-endings.md) | imports | fixed |
| [A replaced folder's ignored backup landed](replaced-folders-backup-lands.md) | mount | fixed |
| [`--depends` protected nothing through a link, or as `dir/**.tsx`](depends-through-a-link.md) | other | fixed |
| [A tenant's revert misses a commit](revert-all-of-misses-a-commit.md) | operator | fixed |
| [A squashed review of a queued run fails](squashed-review-of-a-queued-run-fails.md) | operator | fixed |
| [A conflict gave no diff of a context key](repair-gets-no-diff-of-a-context-key.md) | repairs | fixed |
| [A dropped removal deleted a rival's file](dropped-removal-deletes-a-rivals-file.md) | repairs | fixed |
| [A look hid a second change](look-hides-a-second-change.md) | repairs | fixed |
| [A refresh kept a write that rested on a stale read](refresh-keeps-a-write-over-a-rivals.md) | repairs | fixed |
| [A refresh left out what a conflict had merged](refresh-omits-what-a-conflict-merged.md) | repairs | fixed |
| [A refresh said that a standing receive was dropped](refresh-says-a-standing-receive-was-dropped.md) | repairs | fixed |
| [A repair kept a write to a stale file](repair-keeps-a-write-to-a-stale-file.md) | repairs | fixed |
| [A restored snapshot deleted a rival's file](restored-snapshot-deletes-a-rivals-file.md) | repairs | fixed |
| [A run from a snapshot was not told of a merged change](snapshot-hides-a-merged-change.md) | repairs | fixed |
| [Waiting for a message threw work away](wait-for-a-message-throws-work-away.md) | repairs | fixed |
| [`--auto-apply` named no ignored files](auto-apply-omits-ignored-paths.md) | repairs | fixed |
| [`apply --repair` blamed version 0](apply-repair-blames-version-0.md) | repairs | fixed |
| [`apply` dropped an entry that was set to its own value](apply-drops-an-entry-set-to-its-value.md) | repairs | fixed |
| [A backup during the upgrade made a snapshot undo a commit](mixed-backup-makes-a-snapshot-undo-a-rival.md) | upgrade | fixed |
| [A gateway of 0.4 showed half of some kept changes](old-gateway-shows-half-of-kept-changes.md) | upgrade | fixed |
| [A mirror of 0.4 exported an LFS file's content](old-mirror-exports-lfs-content.md) | upgrade | fixed |
| [A joined worker could not restart once its token was revoked](joined-worker-cannot-restart-after-revoke.md) | keys | fixed |
| [A restored snapshot kept half of its work](restored-snapshot-keeps-half-under-a-new-ignore.md) | repairs | fixed |
| [A revoked tenant held back `retain`](revoked-tenant-holds-back-retain.md) | retain | fixed |
| [A revert in a tenant's name skipped its limits](revert-as-a-tenant-skips-its-limits.md) | tenants | fixed |
| [A new worker's work fails on an old one](apply-fails-on-an-old-worker.md) | upgrade | fixed |
| [`git diff` made records that 0.4 refuses](git-diff-breaks-old-nodes.md) | upgrade | fixed |
| [Python's `wait()` never gave up](python-waits-for-ever.md) | clients | fixed |
| [`node remove` waited for an idle open branch](remove-waits-for-an-idle-branch.md) | moves | fixed |
| [Open pagers stopped their tenant's large reads](stalled-readers-stop-large-reads.md) | memory | fixed |
| [Second copies passed a gateway's memory bound](second-copies-pass-the-memory-bound.md) | memory | fixed |
| [`verify` failed for good after an old worker's commit](old-worker-commits-a-stale-total.md) | upgrade | fixed |
| [`node remove` killed a command in an open branch](remove-cuts-a-later-command-short.md) | moves | fixed |
| [A gateway could not be removed though another had its requests](remove-waits-for-copies-that-were-made.md) | memory | fixed |
| [A paged `cat` lost its transfer](paged-cat-loses-its-transfer.md) | memory | fixed |
| [A joined worker with a revoked token knows only its first sequencers](joined-worker-knows-only-old-sequencers.md) | keys | fixed in part |
| [A gateway that stopped dropped requests that no other had room for](stopped-gateway-drops-uncopied-requests.md) | memory | fixed |
| [Two full gateways that stopped waited for each other](stopping-gateways-wait-for-each-other.md) | memory | fixed |
| [A lost shard let a queued id start early](lost-shard-lets-a-queued-id-start.md) | queue | fixed |
| [An old program's import replaced a later commit](old-import-replaces-the-winner.md) | upgrade | fixed |
| [A check failed for stopping its own git](check-fails-for-stopping-git.md) | checks | fixed |
| [A mode hid a file from a check](chmod-hides-a-file-from-the-check.md) | checks | fixed |
| [`git grep` ignored its settings](git-grep-ignores-its-settings.md) | checks | fixed |
| [Git hid new files at a submodule's path](submodule-path-hides-new-files.md) | git-answers | fixed |
| [`--skip-worktree` protected nothing](skip-worktree-protects-nothing.md) | git-answers | fixed |
| [Named files in a cache kept a small disk full](cache-keeps-a-small-disk-full.md) | sandbox | partly fixed |
| [Some calls differ in a sandbox (open)](calls-differ-in-a-sandbox.md) | sandbox | open |
| [A check passes when it is out of descriptors](check-passes-out-of-descriptors.md) | checks | fixed |
| [A check failed though it met no limit](check-fails-though-it-met-no-limit.md) | checks | fixed |
| [A stalled worker missed that a check's scratch space was full](stalled-worker-misses-full-scratch.md) | checks | fixed |
| [A check that was refused room in a mapping passed](full-scratch-is-met-by-any-call.md) | checks | fixed |
| [A check that was refused room in a mapping passed, if the hole came later](mapped-hole-is-missed.md) | checks | fixed |
| [A check is woken by a signal that it ignores](check-is-woken-by-an-ignored-signal.md) | checks | open |
| [A hard link repeated a time](hard-link-repeats-a-time.md) | times | fixed |
| [A source that was edited after the build stayed old](source-edited-after-the-build-stays-old.md) | times | fixed |
| [A folder was older than what it outdated](folder-is-older-than-what-it-outdates.md) | times | fixed |
| [Python missed a module that was moved into a folder](python-misses-a-module-moved-into-a-folder.md) | times | fixed |
| [A built folder looked new in a snapshot](built-folder-looks-new-in-a-snapshot.md) | times | fixed |
| [The repair of an apply showed a source older than its output](apply-repair-shows-source-older-than-output.md) | times | fixed |
| [A dropped output is newer than the agent's edit](dropped-output-is-newer-than-the-agents-edit.md) | times | fixed |
| [A hard link made its source newer](hard-link-makes-its-source-newer.md) | times | fixed |
| [A kept file shares a second with its edit](kept-file-shares-a-second-with-its-edit.md) | times | fixed |
| [A caller's check undid the required one](own-check-undoes-the-required-one.md) | checks | fixed |
| [Repeated checks went wrong](repeated-checks-go-wrong.md) | checks | fixed |
| [Asking for the index hid it](asking-for-the-index-hides-it.md) | git | fixed |
| [A run was killed for a disk that something else filled](innocent-run-killed-for-space.md) | sandbox | fixed |
| [`bind` failed with `EINTR`](bind-fails-with-eintr.md) | sandbox | fixed |
| [A secret stayed on its worker's disk](secret-stays-on-the-workers-disk.md) | tenants | fixed |
| [A run that the leader ends keeps nothing](leader-ends-an-auto-apply.md) | apply | fixed |
| [More plain git commands failed](more-plain-git-commands-fail.md) | git-answers | fixed |
| [`git archive` missed new attributes](archive-misses-new-attributes.md) | git-answers | fixed |
| [`$BRANCHYARD_STALE` was cut in silence](stale-list-is-cut-in-silence.md) | repairs | fixed |
| [An intent to add cut the index short](reset-after-add-n-drops-the-index.md) | git | fixed |
| [`git checkout-index` missed a new file](checkout-index-misses-a-new-file.md) | git | fixed |
| [`git ls-files` and `git grep` showed untracked files](git-lists-untracked-files.md) | git | fixed |
| [Git in a hook listed old names](nested-git-lists-old-names.md) | git | fixed |
| [`git show` destroyed an open branch](git-show-destroys-an-open-branch.md) | git | fixed |
| [An old commit was no ancestor of the trunk](old-commit-is-no-ancestor.md) | git | fixed |
| [Another program fails on a file that has just changed (open)](another-program-fails-on-a-changed-file.md) | git | open |
| [`git stash` reads untouched files (open)](stash-reads-untouched-files.md) | git | open |
| [A merge was taken for an undo (partly open)](merge-is-taken-for-an-undo.md) | git | open |
| [Git undid another run's change without naming an old commit](unnamed-past-undoes-rivals.md) | git | fixed |
| [`git grep` disturbed a running git, and used the wrong index](grep-disturbs-a-running-git.md) | git | fixed |
| [Git took the index from a program that was reading it](git-pulls-the-index-from-a-reader.md) | git | fixed |
| [`git status` failed after a file replaced a folder](status-fails-in-a-sixth-attempt.md) | git | fixed |
| [`git commit` dies over an untouched file with the same content (open)](commit-dies-over-a-twin.md) | git | open |
| [A snapshot lost the old commit under a branch](snapshot-loses-an-old-commit.md) | git | fixed |
| [A run from a snapshot undid another's commit with a patch](snapshot-forgets-a-patch.md) | git | fixed |
| [`git rev-list --objects` committed stale names](listed-objects-are-no-read.md) | git | fixed |
| [`git checkout -- .` brought back a deleted file, empty](restore-revives-a-deleted-file.md) | git | fixed |
| [A refresh made git forget a conflict](refresh-forgets-a-merge-conflict.md) | git | fixed |
| [A commit's message was taken for a path](message-is-taken-for-a-path.md) | git | fixed |
| [A branch that moved without `.git` landed git's undo](large-move-forgets-an-undo.md) | git | fixed |
| [An imported commit cannot be shown once `retain` collects its version (open)](imported-commit-dies-under-retain.md) | git | open |
| [A busy trunk loses a branch's merge base](busy-trunk-loses-a-branchs-merge-base.md) | git | fixed |
| [Another git had no author](another-git-has-no-author.md) | git | fixed, except in an image |
| [A visit to an old commit widened later reads](old-visit-widens-later-reads.md) | git | fixed |
| [A large second copy was sent for ever](large-copy-is-sent-for-ever.md) | health | fixed |
| [Shards moved to stores that no worker reached](shards-move-beyond-the-workers.md) | health | fixed |
| [A few open pagers stopped `log`](stalled-readers-stop-the-log.md) | load | fixed |
| [A full gateway broke a whole pipeline](full-gateway-breaks-a-pipeline.md) | load | fixed |
| [Two full stores keep a failed import](two-full-stores-keep-a-failed-import.md) | store | fixed |
| [A hung holder stopped another tenant](hung-holder-stops-another-tenant.md) | other | fixed |
| [Following the advice `--reserve` got runs killed](advised-reserve-is-killed.md) | reservations | fixed |
| [A build that had ended starved other tenants](ended-run-starves-other-tenants.md) | shares | fixed |
| [A conflict freed the slot of a live sandbox](conflict-frees-the-slot-of-a-live-sandbox.md) | shares | fixed |
| [A sixth attempt never got a sandbox](sixth-attempt-never-gets-a-sandbox.md) | shares | fixed |
| [An idle tenant throttled another](idle-tenant-throttles-another.md) | shares | fixed |
| [Killed runs stayed in line](killed-runs-stay-in-line.md) | shares | fixed |
| [Runs that waited for a lost shard filled the worker](lost-shard-fills-the-worker.md) | shares | fixed |
| [`--reserve` missed files made while the run waited](reserve-misses-files-made-while-waiting.md) | shares | fixed |
| [Sleepers that nearly fill the memory keep out a small run](sleepers-keep-out-a-small-run.md) | other | fixed |
| [A wide `--reserve` was killed for two commits](wide-reserve-is-killed.md) | reservations | open for 20 commits on an idle cluster |
| [A jump of the leader's clock changed when a holder was overdue](clock-jump-moves-a-holders-time.md) | reservations | fixed |
| [A sender that was confined waits for its receiver](confined-sender-waits-for-its-receiver.md) | other | fixed |
| [A small run waited for memory that it did not need](small-run-waits-for-a-guess.md) | load | fixed |
| [A merged review blocks imports](merged-review-blocks-imports.md) | operator | fixed |
| [Pipelined receives abort a run](pipelined-receives-abort-a-run.md) | operator | fixed |
| [The loss of one shard stops every run](lost-queue-shard-stops-every-run.md) | operator | fixed |
| [Changes that the leader keeps lose their fork](leader-ended-apply-loses-its-fork.md) | other | fixed |
| [A check passed when its git was cut short](check-passes-when-git-is-cut-short.md) | tools | fixed |
| [An excluded path was a read](excluded-path-is-a-read.md) | tools | fixed |
| [Pathspecs in any case missed files](pathspecs-in-any-case-miss-files.md) | tools | fixed |
| [`--depends` missed some links](depends-misses-some-links.md) | tools | fixed |
| [A dropped send disowned a standing receive](dropped-send-disowns-a-standing-receive.md) | record | fixed |
| [A second drop forgot a send](second-drop-forgets-a-send.md) | record | fixed |
| [A snapshot shows later commits in one second](snapshot-shows-commits-in-one-second.md) | record | fixed |
| [A conflict at its first chunk ended a large revert](first-chunk-ends-a-revert.md) | other | fixed |
| [A second leader did not wait for the stores](second-leader-skips-the-witnesses.md) | ledger | fixed |
| [A copy was unchecked after 32 terms](copy-is-unchecked-after-32-terms.md) | store | fixed |
| [Frequent elections put off all repair](elections-put-off-repair.md) | store | fixed |
| [Followers that were cut off from each other were `up`](cut-between-followers-is-up.md) | health | fixed |
| [A collected output was waited for without end](collected-output-is-waited-for.md) | store | fixed |
| [A large revert gave up in its first attempt](large-revert-gives-up-on-a-rival.md) | reservations | fixed |
| [A checked run from a snapshot kept nothing](checked-snapshot-run-keeps-nothing.md) | runs | fixed |
| [A refused removal stopped the node](refused-removal-stops-the-node.md) | operator | fixed |
| [An import was killed while it waited for a shard](import-is-killed-while-it-waits-for-a-shard.md) | store | fixed |
| [Later readers starved a parked commit](later-readers-starve-a-parked-commit.md) | reservations | fixed |
| [Two lines starved a parked commit](two-lines-starve-a-parked-commit.md) | reservations | fixed |
| [Narrow holders starved a wide run](narrow-holders-starve-a-wide-run.md) | reservations | fixed |
| [A revocation left the token valid](revoke-leaves-the-token-valid.md) | tenants | fixed |
| [`entry` missed pins in a file with CR endings](entry-misses-pins-with-cr-endings.md) | rules | fixed |
| [`merge-file --json` garbled Latin-1](merge-file-json-garbles-latin1.md) | clients | fixed |
| [A restarted `--auto-apply` lost the agent's output](restarted-auto-apply-loses-the-agents-output.md) | runs | fixed |
| [A rotation overlooked a worker](rotation-overlooks-a-worker.md) | operator | fixed |
| [A rotation killed a busy worker](rotation-kills-a-busy-worker.md) | operator | fixed |
| [A rotation waits for a branch that has no room (open)](rotation-waits-for-a-branch.md) | operator | open |
| [A rehearsal under the same name stood for the real run](rehearsal-under-the-same-name-stands.md) | queue | fixed |
| [A queued run lost its snapshot](queued-run-loses-its-snapshot.md) | retain | fixed |
| [A retired certificate registered after a rotation](retired-certificate-registers.md) | keys | fixed |
| [A restored try could not start](restored-try-cannot-start.md) | operator | fixed |
| [Commits seemed to stop while a zone was paused](commits-stop-while-a-zone-is-paused.md) | load | not a fault |
| [A backlog builds after a lost zone](backlog-after-a-lost-zone.md) | load | fixed, but for its slow tail |
| [A large run kept the stores full](large-run-keeps-the-stores-full.md) | store | fixed |
| [A small store copied shards for ever](small-store-copies-for-ever.md) | store | fixed |
| [Staging forgot what it had filled](staging-forgets-what-it-filled.md) | store | fixed |
| [A large import keeps the stores full](large-import-keeps-the-stores-full.md) | store | fixed |
| [Runs that fill the stores together are all aborted](runs-that-fill-the-stores-together.md) | store | fixed |
| [Copied files hide a shard's size](copied-files-hide-a-shards-size.md) | store | fixed |
| [A store that rejoined a shard could delete it too early](rejoining-leaver-drops-its-shard.md) | store | fixed |
| [One low store keeps its shards](one-low-store-keeps-its-shards.md) | store | open |
| [A store with no shards can stay full](store-with-no-shards-stays-full.md) | store | open |
| [One lost piece stops its shard's copy](lost-piece-stops-a-copy.md) | store | open |
| [A folder's import can lose for ever](folder-import-starves.md) | load | open |
| [An open branch's next command got a withdrawn secret](next-command-gets-a-withdrawn-secret.md) | tenants | fixed |
| [A closed `/cache` stayed closed](closed-cache-stays-closed.md) | workers | fixed |
| [A rotation stopped a lone worker](rotation-stops-a-lone-worker.md) | operator | fixed |
| [A restore forgot the limits on storage](restore-forgets-limits.md) | operator | fixed |
| [A restored snapshot lands an ignored file](restored-snapshot-differs.md) | operator | fixed |
| [A new or deleted file skips its rule's check](new-file-skips-rule-check.md) | rules | fixed |
| [A restored snapshot cannot be applied](restored-snapshot-cannot-be-applied.md) | operator | fixed |
| [JSON with a byte order mark and a bare CR stopped merging](marked-json-with-cr-is-refused.md) | rules | fixed |
| [A dashboard test expected cancelled runs to end in order](dashboard-test-expects-an-order.md) | other | fixed |
| [A changelog's new subsection left its release](changelog-section-leaves-its-release.md) | merges | fixed |
| [A merge tore a changelog's heading from its underline](changelog-heading-is-torn-from-its-underline.md) | merges | fixed |
| [A restore from a pipe restored nothing](restore-from-a-pipe-restores-nothing.md) | backups | fixed |
| [A restore mixed two backups](restore-mixes-two-backups.md) | backups | fixed |
| [A backup replaced a pipe or a link](backup-replaces-a-pipe-or-link.md) | backups | fixed |
| [A diff showed a secret of several lines](diff-shows-a-secret-of-several-lines.md) | secrets | fixed |
| [A hung host used up a run's proxy](hung-host-uses-up-the-proxy.md) | sandbox | fixed |
| [A pathspec that matched nothing was no read](pathspec-that-misses-is-no-read.md) | git | fixed |
| [A new file hid the tracked ones from a wildcard](wildcard-restore-misses-tracked-files.md) | git | fixed |
| [A repeated check took two messages, and others were not repeated](repeated-check-takes-two-messages.md) | checks | fixed |
| [An import dropped a line that an agent had added too](import-swallows-an-equal-addition.md) | imports | fixed |
| [Two pull requests raised a count once](two-requests-bump-a-count-once.md) | imports | fixed |
| [A file that git's own lists ignore landed unseen](excluded-file-lands-unseen.md) | git | fixed |
| [A lock on an image's file is felt by another tenant (open)](lock-on-an-image-stops-another-tenant.md) | sandbox | open |
| [A stale snapshot could not land after a change of policy](snapshot-cannot-land-after-a-policy-change.md) | repairs | fixed |
| [A narrowed prefix threw away a run's work](narrowed-prefix-throws-away-the-work.md) | tenants | fixed |
| [`image add` failed beside a removal](image-add-fails-beside-a-removal.md) | images | fixed |
| [The tenant `default`'s limits stopped the operator](default-time-limit-kills-the-operators-revert.md) | tenants | fixed |
| [Without cgroups, a check that cannot fork may pass](check-passes-out-of-processes-without-cgroups.md) | checks | fixed |
| [A check passed at its tenant's limit on processes](check-passes-at-its-tenants-process-limit.md) | checks | fixed |
| [A commit of a chmod or a rename makes a stale output current](chmod-alone-makes-a-stale-output-current.md) | times | fixed |
| [`git commit .` took in a rival's change](commit-of-a-folder-takes-a-rivals-change.md) | git | fixed |
| [A file that never lands ran its rule's check](ignored-file-runs-a-rule-check.md) | rules | fixed |
| [A run from a snapshot landed under the old policy](snapshot-run-lands-under-the-old-policy.md) | repairs | fixed |
| [A snapshot's edit merged under a withdrawn rule](snapshot-edit-merges-under-the-withdrawn-rule.md) | repairs | fixed |
| [A kill missed a run on its way to the durable queue](kill-misses-a-run-on-its-way-to-the-queue.md) | queue | fixed |
| [A snapshot missed a mapped write, and had a later plain one](snapshot-misses-a-mapped-write.md) | snapshots | fixed |
| [A move missed the descriptors of a thread that had its own table](thread-with-its-own-descriptors-is-missed.md) | branch | fixed |
| [A node of 0.5 landed a deletion without its rule's check](old-worker-skips-a-deletions-check.md) | upgrade | fixed |
| [`node stop` killed an open branch that could not move yet](node-stop-kills-a-branch-that-cannot-move.md) | upgrade | fixed |
| [A repair that knew only of conflicts did its work twice](old-repair-does-its-work-twice.md) | checks | fixed |
| [Agents that waited in a batch held the memory for its check](waiters-hold-the-memory-of-their-batch.md) | checks | fixed |
| [The checks of agents that waited in `submit` overfilled a worker](waiters-checks-overfill-a-worker.md) | checks | fixed |
| [A loop that redoes its work with a new command does it twice](loop-with-a-new-command-works-twice.md) | checks | fixed |
| [A loop that redoes its work after any failure lands it twice](loop-on-any-failure-works-twice.md) | checks | fixed |
| [A mirror's host keeps converted line endings](mirror-keeps-converted-line-endings.md) | git | fixed |
| [An archiver confirmed versions past a lost object](archiver-confirms-past-a-lost-object.md) | archive | fixed |
| [After a restore, a mirror brought back runs whose ids then landed again](mirror-repeats-lost-runs.md) | archive | fixed |
| [An import took restored runs for lost ones](import-takes-restored-runs-for-lost.md) | archive | fixed |
| [A worker of 0.5 would ignore a run's mend](old-worker-ignores-mend.md) | upgrade | fixed |
| [An archiver that started in an outage exited](archiver-starts-in-an-outage.md) | archive | fixed |
| [A Go check by package missed what a test or a script had left](go-by-package-misses-what-is-left.md) | checks | two cases open |
| [`chaos` verified a damaged store before its first scrub](chaos-verifies-before-the-scrub.md) | chaos | fixed |
| [A sleeping agent got SIGKILL, and the sender is unknown](agent-killed-by-nobody.md) | sandbox | seen once, and not traced |
| [The train's failover case assumed an order](train-case-assumes-an-order.md) | tests | fixed |
| [A hidden key came back by a range, or with other signs escaped](hidden-key-is-echoed-unmasked.md) | sandbox | fixed |
| [A check that ran Node failed for lack of room that it had](node-check-fails-for-room-it-has.md) | checks | fixed, but for a lost `SIGCONT` |
| [A hidden key came back from a host that cuts its echoes short](hidden-key-is-echoed-cut-short.md) | sandbox | fixed, but for the key's first third |
| [A mirror undid a revert, and pushed back what a forced push had dropped](mirror-forgets-its-last-import.md) | git | fixed |
| [Imports into two folders conflict with each other](imports-of-two-folders-conflict.md) | git | open |
| [Node never ended beside an unread stream, and Python read no large file](node-waits-for-an-unread-stream.md) | clients | fixed |
| [A wrong clock freed the history under `retain --age`](wrong-clock-frees-history.md) | storage | fixed |
| [`retain` hid a removal from a tenant's `make`](retain-hides-a-removal-from-make.md) | times | fixed |
| [A test woke a worker that had exited](test-wakes-a-worker-that-has-exited.md) | tests | fixed |
| [A restore of an earlier version took later settings](restore-takes-later-settings.md) | archive | fixed |
| [An archiver went on confirming after its base was deleted](archiver-confirms-without-a-base.md) | archive | fixed |
| [A killed restore could not be repeated](killed-restore-cannot-be-repeated.md) | archive | fixed |
| [The second pass of a copy brought outputs that nothing would delete](history-pass-brings-freed-outputs.md) | store | fixed |
| [A shard that waited for its second pass looked stalled](partial-shard-looks-stalled.md) | store | fixed |
| [A joiner was told to delete the last copy of a shard](last-copy-on-a-joiner-is-dropped.md) | placement | fixed |
| [After a lost zone, a flood started no new run for ten seconds](restarts-stop-a-floods-new-runs.md) | shares | fixed |
| [A stored backlog had half its share beside another tenant's flood](stored-backlog-gives-way-to-a-flood.md) | shares | fixed |
| [The case for `verify --since` raced its own pin](verify-case-races-its-own-pin.md) | tests | fixed |
| [A kept result dropped a file that had been moved](kept-setup-drops-a-moved-file.md) | checks | fixed |
| [A kept set-up made an old output look current](kept-setup-renews-an-old-output.md) | checks | fixed |
| [One run's `-vettool` changed what another's reported](agents-share-another-vets-facts.md) | workers | fixed |
| [After a set-up, `/cache` is not quite the folder that the step left](setups-cache-is-no-plain-folder.md) | checks | fixed, but for times, and renames after a Go step |
| [An import's unused reservation ended as `worker_lost`](unused-reservation-says-worker-lost.md) | git | fixed |
| [A receipt suggests an `apply` that is refused](receipt-suggests-a-refused-apply.md) | workers | open |
| [`submit` can exit 0 before a check that fails](submit-exits-0-before-a-failed-check.md) | checks | fixed |
| [Copies that get stuck early stall the last stores](stuck-copies-stall-the-last-stores.md) | stores | open |
| [A simulated store showed no progress while it copied history](simulated-copy-shows-no-progress.md) | simulation | fixed |
| [A large revert did its whole pass five times](large-revert-repeats-its-pass.md) | reservations | fixed |
| [A follower of a run's output raced with its start](follower-races-a-starting-run.md) | workers | fixed |
| [A write that had failed landed over a later one](failed-write-lands-over-a-later-one.md) | workers | fixed |
| [A dead program's journal undid a rival's row](dead-programs-journal-undoes-a-rival.md) | workers | fixed |
| [A moved file vanished when its path was used again](moved-file-vanishes-when-its-path-is-reused.md) | workers | fixed |
| [Python's `submit` lost what an exit would save](python-submit-loses-what-exit-would-save.md) | clients | fixed |
| [`branch write` replaced a link in a branch with no mount](socket-only-branch-write-replaces-a-link.md) | workers | fixed |
| [Long and wide runs piled up](wide-runs-pile-up.md) | reservations | fixed, but they still wait long |
| [One lost race cost a run its time limit](losing-once-costs-the-time-limit.md) | reservations | fixed |
| [A file that an export had cut short was imported as an edit](broken-off-export-is-imported-as-an-edit.md) | commands | fixed |
| [A copy of a refreshed export brought back a deleted file](copy-of-a-refreshed-export-revives-a-file.md) | commands | fixed |
| [A copy brought back a deleted file under `retain`](copy-revives-a-file-once-its-base-is-gone.md) | commands | fixed |
| [`ImportDir` with a final slash undid commits](go-import-with-a-final-slash-undoes-commits.md) | commands | fixed |
| [An old note outranked another user's export](old-note-outranks-a-newer-export.md) | commands | fixed |
| [Part of a copied export undid commits](part-of-a-copied-export-undoes-commits.md) | commands | fixed |
| [A returned archive was taken for the newest export](returned-archive-is-taken-for-the-newest-export.md) | commands | fixed |
| [A second import undid what a check had written](second-import-undoes-what-a-check-wrote.md) | commands | fixed |
| [A user's own plain copy undid commits](own-plain-copy-undoes-commits.md) | commands | fixed |
| [An export after a restore forgot the folder's other files](export-after-a-restore-forgets-the-folder.md) | commands | fixed |
| [Importing a plain folder again undid agents' commits](plain-folder-undoes-commits.md) | commands | fixed |
| [Git wrote half of a branch](git-writes-half-of-a-branch.md) | git | fixed |
| [A pick missed a file that a rival had renamed](pick-misses-a-file-that-a-rival-renamed.md) | git | fixed |
| [A change to a submodule did not land](change-to-a-submodule-does-not-land.md) | git | fixed |
| [A revert overwrote a rival's edit of a renamed file](revert-overwrites-a-rivals-edit-of-a-renamed-file.md) | git | fixed |
| [A merge of the upstream undid a rival](merge-of-an-upstream-undoes-a-rival.md) | git | fixed |
| [A commit of a folder took in a rival's change](commit-of-a-folder-finds-a-rivals-change.md) | git | fixed |
| [`git apply` died and left its lock](apply-dies-and-leaves-its-lock.md) | git | fixed |
| [A refresh stripped a committed fix](refresh-strips-a-committed-fix.md) | git | fixed |
| [A resumed run took back a merged change](resumed-run-takes-back-a-merged-change.md) | snapshots | fixed |
| [A clone lost edits that git keeps elsewhere](clone-loses-edits-that-git-keeps-elsewhere.md) | git | fixed |
| [A pull from a URL lost a commit](pull-from-a-url-loses-a-commit.md) | git | fixed |
| [A commit without a reflog passed for fetched](commit-without-a-reflog-passes-for-fetched.md) | git | fixed |
| [An ignored work tree lost its edit once `.git` was gone](ignored-work-tree-loses-its-edit-without-git.md) | git | fixed |
| [A work tree under `.git` lost its edit](work-tree-under-dot-git-loses-its-edit.md) | git | fixed |
| [A clone landed beside a rival's file](clone-lands-beside-a-rivals-file.md) | git | fixed |
| [A full disk threw away finished work at its check](full-worker-throws-away-finished-work.md) | checks | fixed |
| [A check that passed its cache was called a lost worker](check-over-its-cache-is-called-a-lost-worker.md) | checks | fixed |
| [A check that ended on another commit undid the change](check-on-the-base-drops-the-change.md) | checks | fixed |
| [A stopping worker lost a branch that waited in the train](stopping-worker-loses-a-branch-in-the-train.md) | checks | fixed |
| [Runs that waited for their checks used up a worker's memory](waiting-runs-use-up-the-workers-memory.md) | checks | fixed |
| [A set-up step and its check got different settings](step-and-check-get-different-settings.md) | checks | fixed |
| [An imported output looked current after a refresh](imported-output-looks-current.md) | workers | fixed |
| [A folder ignored the date that `tar` gave it](folder-times-pick-the-wrong-release.md) | workers | fixed |
| [Python missed a refresh after a snapshot](python-misses-a-refresh-after-a-snapshot.md) | workers | fixed |
| [A repair landed a file that the global list ignored](repair-lands-an-ignored-file.md) | git | fixed |
| [A restart from a snapshot forgot the description](restart-from-a-snapshot-forgets-the-description.md) | workers | fixed |
| [Codex compacted the news away](codex-compacts-the-news-away.md) | coding agents | fixed |
| [`claude.sh` resumed a blank conversation](claude-resumes-a-blank-conversation.md) | coding agents | fixed |
| [A restore's notes gave away hidden files](restored-notes-give-away-hidden-files.md) | tenants | fixed |
| [Every gate of an upgrade was open beside release 0.6](two-builds-share-a-release-number.md) | upgrade | fixed |
| [Merging the host's branch brought back a deleted file](merge-of-the-forges-main-revives-a-file.md) | git | fixed |
| [A rebased review replayed old versions](rebased-review-replays-old-versions.md) | git | fixed |
| [A shallow merge took too old a base](shallow-merge-takes-too-old-a-base.md) | git | fixed |
| [An updated review landed an applied run again](updated-review-lands-an-applied-run-again.md) | git | fixed |
| [After a restore, an import swallowed an equal change](restore-lets-an-import-swallow-an-equal-change.md) | git | fixed |
| [An imported review lost the run's other effects](imported-review-loses-the-other-effects.md) | git | fixed |
| [The review of a work tree's edit undid a rival](review-of-a-work-tree-undoes-a-rival.md) | git | fixed |
| [A check's files showed as an imported commit's](checked-import-forges-an-imported-commit.md) | git | fixed |
| [A pull request lost a commit between two importers](pull-request-loses-a-commit-between-two-importers.md) | git | fixed |
| [A review's branch made any equal change a copy](review-branch-makes-any-equal-change-a-copy.md) | git | fixed |
| [A used id said that a new revision was imported](used-id-says-a-new-revision-was-imported.md) | git | fixed |
| [A review landed again under `retain`](review-lands-again-under-retain.md) | git | fixed |
| [An export hid the agent's trailers](export-hides-the-agents-trailers.md) | git | fixed |
| [A check's file in an import skipped LFS](checks-file-in-an-import-skips-lfs.md) | git | fixed |
| [An import's check saw no sign-off](check-of-an-import-sees-no-sign-off.md) | git | fixed |
| [A checked import passed `--dry-runs-only`](checked-import-passes-dry-runs-only.md) | git | fixed |
| [A retried import showed a secret](retried-import-shows-a-secret.md) | git | fixed |
| [A pick counted its ancestors as imported](pick-counts-its-ancestors-as-imported.md) | git | fixed |
| [The mirror's advice undid runs](mirrors-advice-undoes-runs.md) | git | fixed |
| [A copy of a run's commit landed again through the mirror](mirrors-advice-repeats-a-run.md) | git | fixed |
| [The mirror pushed a dropped secret back](mirror-pushes-a-dropped-secret-back.md) | git | fixed |
| [A restore inside a squash undid a run](restore-inside-a-squash-undoes-a-run.md) | git | fixed |
| [A mistyped revocation left the token valid](mistyped-revocation-leaves-the-token-valid.md) | tenants | fixed |
| [A check with Windows line ends passed everything](check-with-windows-line-ends-passes-all.md) | checks | fixed |
| [`verify` passed on a log that had gone back](verify-passes-on-a-log-that-went-back.md) | operator | fixed |
| [`status` ignored `--in-history`](status-ignores-the-history.md) | operator | fixed |
| [A page of a folder's log led to collected history](log-of-a-folder-pages-past-the-horizon.md) | clients | fixed |
| [`run` dropped its output on a full disk](run-drops-its-output-on-a-full-disk.md) | clients | fixed |
| [`verify` hung on a hung disk](verify-hangs-on-a-hung-disk.md) | operator | fixed |
| [A sequencer's hung disk stopped a store from catching up](hung-sequencer-disk-stops-a-stores-catching-up.md) | store | fixed |
| [A store between its two passes called a kept file gone](partial-copy-calls-a-kept-file-gone.md) | store | fixed |
| [Listings filled a worker's memory](listings-fill-the-workers-memory.md) | workers | fixed |
| [A move forgot a secret that had been replaced](move-forgets-a-rotated-secret.md) | secrets | fixed for moves |
| [A hidden key came back in another case](hidden-key-comes-back-whole.md) | sandbox | fixed, but for a replaced key |
| [`apply` dropped an entry that was set to its own value](apply-drops-a-set-entry-in-a-commented-file.md) | merging | fixed |
| [Neighbouring `set_line` calls merged only in a plain commit](neighbouring-set-lines-do-not-apply.md) | merging | fixed |
| [`apply` refused a lockfile that merges](apply-refuses-a-lockfile-that-merges.md) | merging | fixed |
| [A search missed a match that a merge brought](search-misses-a-merged-match.md) | merging | fixed |
| [A changelog's item landed in a release that was cut without it](changelog-item-lands-in-a-dated-release.md) | merging | fixed |
| [A new release landed inside another](release-lands-inside-another-release.md) | merging | fixed |
| [New releases were sorted backwards](new-releases-are-sorted-backwards.md) | merging | fixed |
| [Two Cargo members merged into a cycle](cargo-members-merge-into-a-cycle.md) | merging | fixed |
| [A missed `entry` did not meet a new requirement with a marker](entry-misses-a-new-marked-requirement.md) | merging | fixed |
| [Equal bumps of `package.version` merged](equal-bumps-of-a-dotted-version-merge.md) | merging | fixed |
| [A merged pnpm lockfile had its sections out of order](pnpm-lock-sections-out-of-order.md) | merging | fixed |
| [A commit that one store had applied was lost with old disks](lone-witness-down-loses-a-commit.md) | ledger | fixed, but for 5 s |
| [An archive from before a refresh undid a rival](archive-from-before-a-refresh-undoes-a-rival.md) | git | fixed |
| [A checkpoint with an edit undid a rival](checkpoint-with-an-edit-undoes-a-rival.md) | git | fixed |
| [An undo was not judged before git was used](undo-is-not-judged-before-git-is-used.md) | git | fixed |
| [A large move forgot a patch](large-move-forgets-a-patch.md) | git | fixed |
| [A restored snapshot landed an undo](restored-snapshot-lands-an-undo.md) | git | fixed |
| [An unpopped stash was lost](unpopped-stash-is-lost.md) | git | fixed |
| [A commit off `main` was lost](commit-off-main-is-lost.md) | git | fixed |
| [A comparison of two folders was no read](comparison-of-two-folders-is-no-read.md) | git | fixed |
| [A case could not trim the log in time on a busy machine](trimming-case-is-too-slow-when-busy.md) | tests | fixed |
| [A restored queue failed its case once](restored-queue-failed-once.md) | archive | seen once, and not traced |
| [The mirror deleted a commit that came back](mirror-deletes-a-commit-that-came-back.md) | git | fixed |
| [The mirror undid a revert](mirror-undoes-a-revert.md) | git | fixed |
| [After a restore, the mirror repeated a queued run](mirror-repeats-a-queued-run-after-restore.md) | git | fixed |
| [A retry did again what an earlier retry had done](retry-redoes-a-committed-retry.md) | queue | fixed |
| [Two archives with one URL counted as one](two-s3-servers-share-one-mark.md) | backups | fixed |
| [A restore let a removed node back in](restore-in-place-readmits-a-removed-node.md) | backups | fixed |
| [The TypeScript client ignored a guard of the wrong shape](typescript-ignores-a-guard.md) | clients | fixed |
| [The TypeScript client could not upload on a slow link](typescript-cannot-upload-on-a-slow-link.md) | clients | fixed |
| [`verify --since` missed damage to a run that failed at the head](verify-since-misses-a-failed-run.md) | verify | fixed |
| [Each election gave a pin a fresh minute](elections-renew-a-pin.md) | retain | fixed |
| [A folder's record kept a file that both sides had deleted](import-forgets-a-deletion-on-both-sides.md) | commands | fixed |
| [A subfolder's record was lost with the subfolder](subfolders-import-is-lost-with-the-subfolder.md) | commands | fixed |
| [A record forgot files in a folder that the run had removed](replay-forgets-files-in-a-removed-folder.md) | checks | fixed |
| [A replayed file landed with another mark, mode or time](replayed-output-loses-its-mark.md) | checks | fixed |
| [A branch that could not commit spent the read quota](go-setup-uses-up-the-read-quota.md) | checks | fixed |
| [A Go step kept the index of an older module](go-setup-keeps-an-old-modules-index.md) | checks | fixed |
| [A Go step left its check without modules](go-setup-leaves-the-check-no-modules.md) | checks | fixed |
| [A relative variable led the Go step into the workspace](go-setup-follows-a-relative-variable.md) | checks | fixed |
| [Freeing a worker's caches changed a running check's verdict](freed-cache-passes-a-bad-change.md) | checks | fixed |
| [A kept set-up outlived the programs that made it](kept-setup-outlives-the-tools.md) | checks | fixed |
| [A check passed though its worker's memory had refused it](check-passes-at-the-workers-memory-limit.md) | checks | fixed |
| [A kept set-up left a secret on the worker's disk](setup-leaves-a-secret-on-the-workers-disk.md) | checks | fixed |
| [Set-ups and idle caches filled a worker's disk](set-ups-fill-the-disk.md) | checks | fixed |
| [`submit --mend` exited 7 after dropping a write](exit-7-drops-a-write.md) | checks | fixed |
| [A restored snapshot lost what git held](restored-snapshot-drops-a-work-trees-edit.md) | backups | fixed |
| [A restored snapshot hid a changed source from `make`](restored-snapshot-hides-a-changed-source.md) | backups | fixed |
| [A hook made a rebase write half of the files](hook-makes-a-rebase-write-half.md) | git | fixed |
| [An older snapshot's new project was taken for a clone](released-snapshot-takes-a-new-project-for-a-clone.md) | upgrades | fixed |
| [A queue that was accepted killed every gateway](accepted-queue-kills-every-gateway.md) | limits | fixed |
| [Finished campaigns filled a gateway](finished-campaigns-fill-the-gateway.md) | limits | fixed |
| [`verify` killed its gateway](verify-kills-the-gateway.md) | limits | fixed |
| [Past tenants used up a worker's files](past-tenants-use-up-a-workers-files.md) | limits | fixed |
| [Small commits filled a store for good](small-commits-fill-a-store-for-good.md) | stores | fixed |
| [Long paths stalled the stores](long-paths-stall-the-stores.md) | limits | fixed |
| [Admission's cost grew with the square of the tenants](admission-is-quadratic-in-tenants.md) | limits | fixed |
| [A gate that copied the base back undid the change](gate-copies-the-base-back.md) | checks | fixed |
| [Claude Code conflicted with every new file](claude-conflicts-with-every-new-file.md) | git | fixed |
| [People's commits landed as a review's tenant](peoples-commits-land-as-the-reviews-tenant.md) | imports | fixed |
| [A rejected review sent its messages](rejected-review-sends-its-messages.md) | imports | fixed |
| [A second repository was refused](second-repository-is-refused.md) | imports | fixed |
| [Picking a reverted run again was dropped](picking-a-reverted-run-again-is-dropped.md) | imports | fixed |
| [A renamed review landed by half, and twice](renamed-review-lands-by-half-and-twice.md) | imports | fixed |
| [Purging a secret stopped the mirror for good](purging-a-secret-stops-the-mirror-for-good.md) | imports | fixed |
| [An image's settings file led to the shared cache](image-settings-lead-to-the-shared-cache.md) | images | fixed |
| [Files that a run was handed fill the disk (open)](handed-files-fill-the-disk.md) | workers | open |
| [A kept set-up outlived a linked tool](kept-step-outlives-a-linked-tool.md) | checks | fixed |
| [A mirror skips a review's check (open)](mirror-skips-a-reviews-check.md) | imports | open |
| [Notes of 0.6 still dropped commits](released-notes-still-drop-commits.md) | imports | fixed for the operator |
| [An amended commit was said to lose a change](amended-commit-is-said-to-lose-a-change.md) | git | fixed |
| [A check made ahead spent a good run's read quota](check-ahead-spends-the-read-quota.md) | checks | fixed |
| [A kept set-up's chmod made a stale output current](kept-chmod-makes-a-stale-output-current.md) | checks | fixed |
| [A thread's lock split, and nobody was told](threads-lock-splits-untold.md) | branch | fixed |
| [A restored snapshot stayed on an old commit](restored-snapshot-stays-on-an-old-commit.md) | operator | fixed |
| [Reading the queued ids stopped every run](queued-ids-stop-every-run.md) | core | fixed |
| [The first worker to come back got the whole backlog](first-worker-gets-the-backlog.md) | core | fixed |
| [Runs were killed while their requests were on the way](orphans-killed-while-their-requests-wait.md) | core | partly fixed |
| [A formatter was refused after `git show`](formatter-is-refused-after-git-show.md) | checks | fixed |
| [Removing `.git` hid an old checkout](removed-repository-hides-an-old-checkout.md) | git | fixed |
| [A backup that was copied in undid a rival](copied-backup-undoes-a-rival.md) | git | fixed |
| [Python's `submit` waits for no thread (open)](submit-waits-for-no-thread.md) | clients | open |
| [TypeScript took a `Map` for empty](typescript-takes-a-map-for-empty.md) | clients | fixed |
| [A rejected review stood by a similar file](rejected-review-stands-by-a-similar-file.md) | imports | fixed |
| [`git ls-files` in any case omitted submodules](ls-files-in-any-case-omits-submodules.md) | git | fixed |
| [A kept set-up outlives a later link (open)](kept-step-outlives-a-later-link.md) | checks | open |
| [A review that was moved in two commits landed by half](review-moved-in-two-commits-lands-by-half.md) | imports | fixed |
| [A kept step's folders were newer than its files](kept-steps-folders-are-newer-than-its-files.md) | checks | fixed |
| [Python's `submit` waited for threads that only wait](submit-waits-for-threads-that-only-wait.md) | clients | fixed |
| [A formatter was refused after `git diff`](formatter-is-refused-after-git-diff.md) | checks | fixed |
| [Old picks slowed every import](old-picks-slow-every-import.md) | imports | fixed |
| [A snapshot lost an image's cache](image-cache-is-lost-by-a-snapshot.md) | images | fixed |
| [A retry waited for files that it never read](retry-waits-for-files-that-it-never-reads.md) | core | fixed |
| [New runs pass a lost worker's restarts](new-runs-pass-a-lost-workers-restarts.md) | core | open |
| [The queue's questions fill the leader](queue-asks-the-leader-too-much.md) | core | open |
| [A sparse checkout overwrote a new file](checkout-overwrites-a-staged-file.md) | git | fixed |
| [A copy made ahead filled the disk](spare-of-a-sparse-cache-fills-the-disk.md) | checks | fixed |
| [A planted bug was caught only by luck](planted-restart-was-caught-by-luck.md) | tests | fixed |
