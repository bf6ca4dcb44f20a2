# Python's `submit` lost buffered writes

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** What an agent printed was missing from its log, and a file that was still open landed empty.

**Cause.** Submitting stands for exiting 0, but ends the program without Python's flush.

**Fix.** All three calls that submit flush the standard streams, and every buffered regular file that the collector knows. Pipes are left, since they might block.

**Test.** `faults/libraries/python-submit-drops-buffered-writes.sh`.

**Cost.** One pass over the program's objects for each submission, which was not measured. A writer with a buffer of its own, such as `gzip`, must still be closed.
