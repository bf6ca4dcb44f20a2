# `logs` exited 0 after a failed write

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** `logs ID >/dev/full` wrote nothing, and succeeded.

**Cause.** It shared `run`'s printer, which dropped errors. With `--json`, only the last frame's error counted.

**Fix.** The printer returns its error, and `logs` stops at the first.

**Test.** `faults/libraries/logs-to-a-full-disk-exits-0.sh`.
