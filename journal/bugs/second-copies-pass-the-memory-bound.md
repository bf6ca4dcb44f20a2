# Second copies passed a gateway's memory bound

- **Who found it.** It was a lead from reading, which the model that fixed it then showed on real processes.
- **How it showed.** A gateway of 256 MiB held 48 MB of a larger one's requests, where its room for requests is 32 MiB.
- **Cause.** A copy was counted, but taken whether or not it fitted.
- **Fix.** Copies have a pool as large as that of requests. One that does not fit goes to another gateway, or is offered again later. Until then its run has one copy.
- **Test.** `faults/load/second-copies-pass-the-memory-bound.sh`.
