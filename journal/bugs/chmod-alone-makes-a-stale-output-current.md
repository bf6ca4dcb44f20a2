# A commit of a chmod or a rename makes a stale output current (open)

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** One commit edited a source, and the next only made its output executable. `make` then kept the output.

**Cause.** Files are ordered by the version that last stored them, and a chmod or a rename stores a file again.

**Fix.** None was tried. An entry would need the version of its content as well, which changes the stores' format.

**Test.** `faults/mount/chmod-alone-makes-a-stale-output-current.sh`, whose two cases are expected to fail.
