# A snapshot shows later commits in one second (open)

**Who found it.** A tester of the fixes to refreshes and snapshots, a model that wrote none of the code.

**How it showed.** In runs from a snapshot that kept a scratch folder, Python with its bytecode in `/cache` imported an older version of a file. 0.4 did not.

**Cause.** [Such a snapshot's writes now keep their times](move-makes-output-newer-than-scratch.md), so every later commit is shown just before the first of them.

**Fix.** None yet. The other fix stays, since its bug needed no setting that the manual warns against. Moving the scratch files' times along with the writes would end both.

**Test.** `faults/record/snapshot-shows-commits-in-one-second.sh`, which is expected to fail.
