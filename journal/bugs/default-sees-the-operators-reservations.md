# The tenant default saw the operator's reservations

**Who found it.** A tester of recent fixes, a model that wrote none of the code.

**How it showed.** `reservations` showed that tenant the paths that the operator's import waited for.

**Cause.** The listing asked for a run's tenant, and not its owner.

**Fix.** A reservation says whether it is the operator's, and the gateway asks the same function as for runs.

**Test.** `faults/tenants/default-sees-the-operators-reservations.sh`.
