# A retry did again what an earlier retry had done

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A run failed and its retry committed. The campaign was removed and started again from the same file. The run counted as failed, and `retry` landed it a second time. Two campaigns with one id did the same.

**Cause.** A start took the outcome of the first id alone, and since [an earlier fix](retry-takes-an-old-outcome.md) a retry passed over every id that was taken.

**Fix.** A retry is refused, naming the line, if it would pass the tenant's own try that has committed or is queued, and whose summary is the same. The run still counts as failed.

**What failed on the way.** At first such a try stood for the run. A tester showed that a line with other variables, or a command that differs after 200 characters, then counted as committed and never ran. A summary can only show that two jobs differ. To know that they are the same, receipts would need a digest of the whole request.

**Test.** `internal/gateway/queue/tries_test.go`.
