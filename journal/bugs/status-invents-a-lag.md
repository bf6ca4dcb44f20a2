# `status` invented a lag

- **Found by.** A tester of the dashboard, a model that wrote none of the code, found it at 9887434.
- **How it showed.** After a change of leader, a stopped store lacked the whole head.
- **Cause.** No heartbeat was read as version 0.
- **Fix.** The reply says `lag_unknown`. The dashboard gives a stopped store's last lag where there is one.
- **Test.** [faults/operator/status-invents-a-lag.sh](../../faults/operations/status-invents-a-lag.sh), which fails without the fix.
