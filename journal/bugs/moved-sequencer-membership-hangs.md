# Changes of membership hung after a port had moved

- **Found by.** A tester of backups, upgrades and membership, a model that wrote none of the code, found it at 9887434.
- **How it showed.** They never returned.
- **Cause.** The command dialled the founding addresses.
- **Fix.** Sequencers answer with those in their settings.
- **Test.** [faults/operator/moved-sequencer-membership-hangs.sh](../../faults/operations/moved-sequencer-membership-hangs.sh), which fails at 9887434.
