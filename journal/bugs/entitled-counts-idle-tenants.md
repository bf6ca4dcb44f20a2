# "Entitled" counted idle tenants

- **Found by.** A tester of the dashboard, a model that wrote none of the code, found it in a browser at 9887434.
- **How it showed.** Weights of 3 and 1 showed as 43% and 14%.
- **Cause.** A millisecond of a pooled sandbox's CPU counted as work.
- **Fix.** CPU alone counts only from a thousandth of a core.
- **Test.** `TestAPooledSandboxDoesNotEntitleAnIdleTenant`, which fails without the fix.
