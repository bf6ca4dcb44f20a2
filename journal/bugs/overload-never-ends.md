# A minute of overload collapsed the cluster

**Who found it.** A stress tester, a model that wrote none of the code.

**How it showed.** Two cores got twice their capacity for a minute, and then half. Thirty seconds later 199 runs landed a second, of 780 that arrived.

**Cause.** Each tenant could queue 2,048 runs at each worker, with no bound on the sum. Every waiting run had goroutines and calls of its own. Under some 60,000 of them streams broke,
and clients sent every run again, each at the cost of several more calls.

**Fix.** See [overload](../overload.md).

**Test.** `faults/tenants/overload-never-ends.sh`, `overload_test.go` in `admission`, the tests of `queue/follow`, `TestAnOverloadEndsWhenItsCauseDoes`, and `bench overload`.
