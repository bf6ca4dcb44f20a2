# An applied output was built again by every run

**Who found it.** A tester of file times, a model that wrote none of the code.

**How it showed.** `make -q` failed after an apply whose output was current, and as a check it refused that apply. No release has this.

**Cause.** Nothing said what a kept output was built from, so it was always made old.

**Fix.** [Kept changes list their run's reads](../outputs-and-sources.md#applied-outputs).

**Test.** `faults/times/applied-output-is-built-for-ever.sh`.
