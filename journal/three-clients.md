# Three clients, one set of rules

**Problem.** A team's orchestrator is seldom in Go. Python could not get a run's output or diff, and TypeScript had nothing. The rules for retries and unknown outcomes had each been found through a bug in one client, and nothing held the others to them.

**The invariant.** No client says that nothing happened while a try may yet take effect, and none gives an item of a stream twice or not at all. In each client one file decides that: `retry.go` with `unsettled.go`, `transport.py` and `transport.ts`.

## The suite

`internal/check/clientrules` plays gateways that refuse, drop a reply, cut one off, freeze, or show the wrong certificate, by a script. A small driver for each client prints what its caller would see. The suite compares that, and the requests that arrived, with one table.
`faults/api/clients-keep-the-same-rules.sh` first installs each client outside the checkout, and afterwards lands checked runs with the same driver.

| found | in |
| --- | --- |
| a kill, and any change of settings through `call`, had no fence. From reading, while the table was written | Python |
| a program that left a stream early never exited. Connect closes the stream, and Node keeps it until it has been read | TypeScript |

A reply that is cut off could be taken for a short one, since protobuf has no end mark. In 300 cut replies, Node's HTTP/2 reported every one, so the Connect protocol stayed and gRPC was not needed.

## Choices

| question | chosen | the other option |
| --- | --- | --- |
| generated TypeScript | made by each build, with the `buf` from npm | committed, it would go stale with each change of a proto |
| TypeScript's results | the API's messages | classes of our own, as Python has, would repeat every field |
| fences and ids in TypeScript | added from each message's descriptor, in `calls.ts` | a method for each call |
| Python's streams | Connect's envelopes on `http.client`. Each read is awaited like a call, so the same probes leave a frozen gateway | a gRPC library, which every sandbox would have to carry |

**Left out.** Folders, git, images and backups are logic of the Go client and the command line, and were not written twice more. Python has no budget for repeated refusals: it needs a thread for each request, and waits a second at least. Only Go can keep unknown outcomes on disk.
