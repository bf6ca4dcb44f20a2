# A repeated check took two messages, and others were not repeated

**Who found it.** A tester of the core, a model that wrote none of the code.

**How it showed.** A check that received a message and was repeated took the next one too, and the first was lost. A check was not repeated after a later one turned a file that it had listed into a link, or changed one that it had read under another name.

**Cause.** Receives were not taken back. A change of type counted as an edit, which no listing shows. A path counted as a mere output unless it was read under that name.

**Fix.** A repeated check's receives are put back. Where their order cannot be restored, the run fails. A change of type is no edit, and a path from which a check moved a file is no mere output.

**Test.** `faults/tenants/repeated-check-takes-two-messages.sh`.
