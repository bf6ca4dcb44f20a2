# A commit of a chmod or a rename makes a stale output current

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** One commit edited a source, and the next only made its output executable. `make` then kept the output.

**Cause.** Files are ordered by the version that last stored them, and a chmod or a rename stores a file again.

**Fix.** An entry has the version of its content, and [is ordered by that](../outputs-and-sources.md).

**Test.** `faults/times/chmod-alone-makes-a-stale-output-current.sh`.
