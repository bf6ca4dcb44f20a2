# An election forgot that the log had gone back

- **Who found it.** A tester of the fixes for old disks, a model that wrote none of the code.
- **How it showed.** Three sequencers on old disks refused commits, but each new leader acknowledged a few, which no store applied.
- **Cause.** Only the leader's memory held the stores that were ahead, and a leader that had followed another waited for none.
- **Fix.** The store's entry in the configuration now says so, and the next leader starts from that, unless the store is down. A first leader that is replaced before it has heard any store was [another bug](second-leader-skips-the-witnesses.md).
- **Test.** [faults/ledger/election-forgets-an-old-disk.sh](../../faults/ledger/election-forgets-an-old-disk.sh), and `TestTheNextLeaderKnowsOfAStoreThatIsAhead`.
