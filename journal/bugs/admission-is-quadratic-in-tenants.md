# Admission's cost grew with the square of the tenants

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** With 2,000 new tenants waiting, a worker landed about 7 runs a second.

**Cause.** Each pass over the tenants asked for each whether a trial fits, and that looked at all of them.

**Fix.** A pass finds that out once, and likewise what was lately freed. With 2,000 tenants a tick's two passes took 9.4 ms, and now 0.18.

**Test.** `BenchmarkATickWithManyNewTenants` measures it. No test fails without it.
