# A resent retry retries twice

- **Who found it.** A tester of the queue, a model that wrote none of the code.
- **How it showed.** The answer to `campaign retry` was lost, a colleague paused and resumed, and the resent call made a second retry.
- **Cause.** A campaign knew only the id of the last call that changed it.
- **Fix.** Its header also keeps hashes of the 1,024 before, at 8 bytes each. Removing the campaign forgets them.
- **Test.** `faults/queue/resent-retry-retries-twice.sh` and `TestAResentControlDoesNotUndoALaterOne`.
