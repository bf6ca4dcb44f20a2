# A rehearsal under the same name stood for the real run

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A campaign was started with `--dry-run`, and then without. Its lines were not run again, a new dependent landed without them, and `wait` exited 0.

**Cause.** `start` passes over each id that the campaign has, and did not ask whether it has that as a dry run.

**Fix.** Such a line is refused. The stored defaults decide, since release 0.4 marked no batch as one that must commit. A new line may still wait for a dry run on purpose.

**Test.** `faults/queue/rehearsal-under-the-same-name-stands.sh`.
