# A run was killed to make room for idle sandboxes

**Who found it.** A tester of behaviour under load, a model that wrote none of the code.

**How it showed.** Four builds left 45,000 files each in `/cache`. A lone run of 600 MiB, which had fitted its worker of 1 GiB, was then killed.

**Cause.** The kernel's cached names count as an idle sandbox's memory, and eviction took the largest sandbox, idle or not. The worker's own caches never gave way, nor did what another tenant's ended sandboxes had left.

**Fix.** Once sandboxes hold a quarter of what is free, all three are trimmed to a part of what is free. That is repeated whenever it falls by a quarter, and before any eviction.
To trim only then would be late, since a program fills memory faster than the kernel frees names. A worker that is short of memory has colder caches as a result.

**Test.** `limits/idle-sandboxes-evict-a-lone-run`, `TestWhoIsEvicted`.
