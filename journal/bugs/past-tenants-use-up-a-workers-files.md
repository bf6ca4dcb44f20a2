# Past tenants used up a worker's files

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** On a worker that may open 1,024 files, 200 tenants each ran once. From about the 140th, runs aborted and then hung.

**Cause.** The file with each tenant's CPU time stayed open for good.

**Fix.** It stays open only while the tenant is busy. A tenant whose sandboxes have all gone is read once more, and then not again. Its empty cgroup stays.

**Test.** `TestTenantsThatHaveGoneKeepNoFileOpen`.
