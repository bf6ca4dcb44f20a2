# A log that nobody needed was never trimmed

- **Found by.** A tester of sequencers and stores on failing disks, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After a store's outage, the sequencers' disks stayed low and every run was refused for good.
- **Cause.** The durable mark stopped at the last entry with data, the newest snapshot lay after that, and a low disk let no new data in.
- **Fix.** While a sequencer's disk is low the mark follows every entry, and the log that is kept for laggards is given up.
- **Test.** [faults/disks/log-never-trimmed.sh](../../faults/storage/log-never-trimmed.sh), which fails at 9887434.
