# Two full gateways that stopped waited for each other

- **Who found it.** A tester of the fixes to stores and gateways, a model that wrote none of the code.
- **How it showed.** The only two gateways, of 256 MiB each, kept the requests of 16 detached runs with 4 MB of input. Both got SIGTERM, and neither exited until the runs were killed.
- **Cause.** A gateway [waits for room](stopped-gateway-drops-uncopied-requests.md) only at those that will stay. But one that was both full and stopping said only that it was full.
- **Fix.** It says that it is stopping, as one with room does.
- **Test.** `TestNoGatewayWaitsForRoomAtOneThatIsStopping`.
