# A retry did again what an earlier retry had done

**Who found it.** A tester of the clients, a model that wrote none of the code.

**How it showed.** A run failed and its retry committed. The campaign was removed and started again from the same file. The run counted as failed, and `retry` landed it a second time. Two campaigns with one id did the same.

**Cause.** A start took the outcome of the first id alone, and since [an earlier fix](retry-takes-an-old-outcome.md) a retry passed over every id that was taken.

**Fix.** Both walk the run's later ids. A try that succeeded, and is the tenant's own with the same kind and command, stands for the run. A retry is refused while such a try is queued elsewhere. Commands are compared as receipts summarize them, so by their first 200 characters.

**Test.** `internal/gateway/queue/tries_test.go`.
