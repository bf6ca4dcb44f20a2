# A large commit deposed each leader on a slow link

- **Found by.** A tester of the sequencers and a run's lifecycle, a model that wrote none of the code, found it at 9887434.
- **How it showed.** At 100 Mb/s, a commit of 15 MB caused an election every second.
- **Cause.** Heartbeats waited behind the entry, and only whole messages counted as contact.
- **Fix.** While a long message arrives, the follower hears its leader's last heartbeat again.
- **Test.** [faults/ledger/large-commit-topples-leaders.sh](../../faults/ledger/large-commit-topples-leaders.sh), which fails at 9887434.

On an idle machine the old code passed once by luck.
