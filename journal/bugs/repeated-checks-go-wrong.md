# Repeated checks go wrong (open)

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it shows.** The first two came with [repeating a check](later-check-undoes-an-earlier-one.md), and the third is left from that bug.

- A caller's check uses git and writes a report, and the required one adds to a counter. Both pass each time, and the run fails.
- A repeated check's increments land twice.
- A check asks that a file be empty, and touches it. The required one fills it, and that lands.

**Cause.** Git counts as a look at every name, even a counter's. A check is repeated on top of its own effects. A file that it changed without reading bytes counts as only an output, though it saw the size and mode.

**Fix.** Before a check runs again, its last pass's increments and sends are taken back. That ends the first two. What it appended or received stays.

**Still open.** The third. Counting a file whose bytes a check left alone as seen would also catch a log that it rewrote alike, and two checks that share a log would then fail the run.

**Test.** `faults/tenants/repeated-checks-go-wrong.sh`, whose case `empty` is expected to fail.
