# The last running gateway could be removed

**Who found it.** A tester of the operator's tools, a model that wrote none of the code.

**How it showed.** With the other gateway down, `node remove` stopped the one that served, and could not finish.

**Cause.** The leader counted the gateways that were listed, and not those that were up.

**Fix.** It refuses to drain a gateway that is up unless another stays up.

**Test.** `faults/operator/removing-the-last-running-gateway.sh`.
