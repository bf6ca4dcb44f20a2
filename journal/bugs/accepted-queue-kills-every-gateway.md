# A queue that was accepted killed every gateway

**Who found it.** A tester of the limits, a model that wrote none of the code.

**How it showed.** Eight tenants each queued 200,000 runs on two gateways of 512 MiB. When one stopped, the other loaded every queue and was killed for memory, and so was each that started afterwards.

**Cause.** Quotas counted one tenant's runs, and nothing counted bytes.

**Fix.** Each gateway's directory already reads every open campaign, and now adds up their bytes. A start, a single run or a retry is refused unless all would fit in two fifths of this gateway's memory. One file may take a quarter while it is read. A gateway of 1 GiB so takes about 1.3 million runs of one tenant, where it tried any number. Gateways that accept large files at the same moment can each pass the bound by one file, and one with less memory than the others is not protected.

**Test.** `internal/gateway/queue/memory_test.go`.
