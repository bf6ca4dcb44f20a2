# A detached run is not restarted after the gateways have been

- **Found by.** A tester of the whole cluster under load and faults, a model that wrote none of the code, found it at 9887434.
- **How it showed.** It ends `worker_lost` beside an idle worker.
- **Cause.** Only gateways' memory has its request.
- **Fix.** A gateway that is stopped hands the requests that it keeps to another.
- **Test.** [faults/restarts/no-restart-after-gateway-restart.sh](../../faults/guarantees/no-restart-after-gateway-restart.sh), which fails at 9887434.

A lone gateway has nobody to hand them to.
