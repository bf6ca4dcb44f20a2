# One tenant's prefix broke the list of tenants

**Who found it.** A tester of the libraries, a model that wrote none of the code.

**How it showed.** `ListTenants` over JSON answered 500 once a read prefix was not UTF-8.

**Cause.** Settings were returned raw.

**Fix.** A gateway quotes each prefix, check, host, root and secret's name that is not UTF-8, and `SetTenant` takes that form back. What is stored does not change.

**Test.** `faults/libraries/latin1-prefix-breaks-json-tenants.sh`.
