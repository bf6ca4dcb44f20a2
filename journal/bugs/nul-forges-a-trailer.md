# A NUL in a message could forge an export's trailer

**Who found it.** A tester of the git bridge, a model that wrote none of the code, by reading. It was not shown on a cluster.

**Cause.** Trailers in an agent's message were defused before its NULs were removed, so one with a NUL inside came out whole.

**Fix.** NULs are removed first.

**Test.** `TestANULHidesNoTrailer`.
