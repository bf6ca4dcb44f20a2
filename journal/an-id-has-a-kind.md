# An id has a kind

**Problem.** A receipt was found by its id alone. `revert X --id X` printed "committed" and undid nothing, and an import reported another run's figures.
But a caller that is unsure must be able to ask again by id, and scripts do that with whatever command is at hand.

| option | result |
| --- | --- |
| compare a digest of the whole request | refuses honest repeats: a variable or a time limit differs, `--since 30m` means a later version, or the script asks with `true` |
| compare in each client | leaves HTTP and older clients as they were, and cannot see a live or queued run in time |
| a new field for the kind, in the log | every stored receipt lacks it, so a second rule is needed for those |
| **read the kind from the summary** | every release stored one, and a plain run's log records do not grow |

**Chosen:** the last. `dispatch.Asker.Repeats` judges every run that a request did not start itself. It stands where only the owner was checked, so each way to
an earlier run has it: the stores, the leader, a refusal in doubt, the queue, and a campaign's lines.

Two things were missing from the summary. A command such as `import` or `apply x` looked like the request of that name, so its first word is now quoted. And only a
dry run that succeeded said that it was one, so a receipt that is no commit now has `dry_run`. Where an older release did not record that, either kind may repeat it.

An apply or a revert of another run cannot be a repeat either, so its target is part of the kind. Two commands are of one kind, as the interface promises, and so are two imports.
The command line says when it has printed the receipt of an earlier one.

**A wrong guess.** I took any request with a command for a plain run. A worker gives an open branch a command too, as does the simulation, which then stalled on 19 seeds of one test.
