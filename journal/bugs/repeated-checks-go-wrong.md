# Repeated checks go wrong (open)

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it shows.** The first two came with [repeating a check](later-check-undoes-an-earlier-one.md), and the third is left from that bug.

- A caller's check uses git and writes a report, and the required one adds to a counter. Both pass each time, and the run fails.
- A repeated check's increments land twice.
- A check asks that a file be empty, and touches it. The required one fills it, and that lands.

**Cause.** Git counts as a look at every name, even a counter's. A check is repeated on top of its own effects. A file that it changed without reading bytes counts as only an output, though it saw the size and mode.

**Why it is open.** No fix has been tried. Sparing the required check when it saw none of the changes would end the first, but would rest that check on a record which the third shows to have gaps.
Repeating stays, since work that fails its check landed without it.

**Test.** `faults/tenants/repeated-checks-go-wrong.sh` and its cases `twice` and `empty` are expected to fail.
