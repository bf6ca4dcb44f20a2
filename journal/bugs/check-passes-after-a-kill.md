# A check passed after its tool was killed for memory

Once a run could [outlive a process that was killed for memory](../an-ordinary-container.md), so could a check. Many checks take silence for success, as in `test -z "$(gofmt -l .)"`.
A killed tool prints nothing, so the change landed unchecked, and an agent could bring that about with one large file.

A check that loses any process now ends its run with `memory_limit`, as in 0.3. `TestACheckThatLostAProcessForMemoryDoesNotPass` committed before the fix.
