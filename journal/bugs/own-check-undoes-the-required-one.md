# A caller's check undid the required one

**Who found it.** A tester of the fixes to times and checks, a model that wrote none of the code.

**How it showed.** The required check wrote a context key that the caller's check had read. That one ran again and replaced the value, which landed.

**Cause.** [An earlier check can now follow the required one](later-check-undoes-an-earlier-one.md), which then ran again only for files, or for names that it had read.

**Fix.** The required check also runs again if another changes a name that it changed itself.

**Test.** `faults/tenants/own-check-undoes-the-required-one.sh`.
