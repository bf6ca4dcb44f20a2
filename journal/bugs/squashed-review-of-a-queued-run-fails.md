# A squashed review of a queued run fails

- **Who found it.** A tester of the operator's tools, a model that wrote none of the code.
- **How it showed.** `export --git --run ID --squash` said that a queued run's version was no longer kept.
- **Cause.** The run had forked at the queue's own commit, which the log hides.
- **Fix.** The review starts from the newest commit that the log shows up to the fork, as any other export does.
- **Test.** `faults/operator/squashed-review-of-a-queued-run-fails.sh`.
