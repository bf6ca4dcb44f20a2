# A run's page advised a retry of another tenant's campaign

**Who found it.** A tester of the dashboard, a model that wrote none of the code.

**How it showed.** The operator ran the command on the page of one of red's runs, and default's campaign of that name was retried.

**Cause.** The receipt's command had no `--tenant`.

**Fix.** It names the tenant. Receipts never change, so those that 0.4 stored keep their text.

**Test.** `TestDashboardTellsTheTruthOfRunsThatNeverStarted`, in a browser.
