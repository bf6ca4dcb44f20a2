# A paused gateway starts a queued id

- **Who found it.** A tester of clients' records, a model that wrote none of the code.
- **How it showed.** A gateway was paused while a campaign was stored. It then started one of the campaign's ids ahead of its predecessor.
- **Cause.** A gateway trusted its directory of queued ids for ever, though an announcement gave up on it after 2 s or one error.
- **Fix.** It trusts the directory for 2 s from the start of a read, and an addition waits those 2 s for a gateway that does not confirm. So once in 2 s a gateway's runs wait for a call to the leader and a read, and queueing takes 2 s while a dead gateway still has its lease. Asking for every run would not rest on clocks, but would add both calls to each.
- **Test.** `faults/record/paused-gateway-starts-a-queued-id.sh`.
