package e2e

import "testing"

// A gateway refuses a field that it does not know, so a newer one is sent only if the caller asked for it.
func TestPythonSendsOnlyTheFieldsOfRelease03UnlessAsked(t *testing.T) {
	up(t, oneOfEach...).python(`
import json
from branchyard import cluster, transport
OLD = set("""id tenant message env timeoutMs maxAttempts reserve repairCommand dryRun command socketOnly stdin open
	apply""".split())
new, Exchange = {}, transport.Exchange
def record(connect, headers, method, body, timeout):
    if method == "Run":
        spec = json.loads(body)["spec"]
        new[spec["id"]] = sorted(spec.keys() - OLD)
    return Exchange(connect, headers, method, body, timeout)
transport.Exchange = record
c = cluster.Cluster.from_environment()
c.start("touch a", id="dry", dry_run=True).wait()
c.apply("dry", id="apply").wait()
c.open(id="open").close()
c.start("true", id="asked", sandbox=cluster.Sandbox(memory=1 << 30)).wait()
assert new == {"dry": [], "apply": [], "open": [], "asked": ["memoryBytes"]}, new
`)
}
