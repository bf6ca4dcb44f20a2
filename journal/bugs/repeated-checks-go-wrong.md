# Repeated checks went wrong

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it showed.** The first two came with [repeating a check](later-check-undoes-an-earlier-one.md), and the third is left from that bug.

- A caller's check uses git and writes a report, and the required one adds to a counter. Both pass each time, and the run fails.
- A repeated check's increments land twice.
- A check asks that a file be empty, and touches it. The required one fills it, and that lands.

**Cause.** Git counts as a look at every name, even a counter's. A check is repeated on top of its own effects. A file that it changed without reading bytes counts as only an output, though it saw the size and mode.

**Fix.** Before a check runs again, its last pass's increments and sends are taken back. That ends the first two. What it appended or received stays.

For the third, a file is only an output if the check changed its bytes. One that it touched, rewrote alike or made empty counts as seen, and so does the mode of any file.
That costs a second pass when two checks share such a file. If the first also writes something new each time, and the second changes the shared file each time, the run fails.

**What is left.** The kernel gives a file's size with every lookup. So a check that tests the size of a file and then changes its bytes looks like one that only writes a log.

**Test.** `faults/tenants/repeated-checks-go-wrong.sh` and `TestAnEarlierCheckPassesOnWhatALaterOneLeaves`.
