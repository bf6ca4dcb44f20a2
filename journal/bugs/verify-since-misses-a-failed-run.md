# `verify --since` missed damage to a run that failed at the head

**Who found it.** Two testers, models that wrote none of the code.

**How it showed.** Damage to a failed or dry run that had ended at the current head passed `verify --since`.

**Cause.** Such runs are not compared until the head moves, since more may still end. A whole `verify` reads their bodies as it scans, but `--since` asks only for the runs that it compares.

**Fix.** It asks for these too, so each replica reads their output and kept changes.

**Test.** `TestDamageToARunThatFailedAtTheHeadIsFound`.
