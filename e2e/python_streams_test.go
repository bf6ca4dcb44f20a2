package e2e

import "testing"

func TestPythonReadsOddNamesAndLongLists(t *testing.T) {
	up(t, oneOfEach...).python(pythonRaises + `
from branchyard.cluster import *
c = Cluster.from_environment()
odd = {'"quoted\t\u00e9\u200b': File(b"1", 0o100755), "latin-\udce9": File(b"target", 0o120777)}
first = c.import_files(odd | {f"many/{i}": "" for i in range(12000)}, message="Add").version
assert {path: file for path, file in c.files() if "/" not in path} == odd
assert [entry.path for entry in c.listdir()] == [*odd, "many"]
assert len({entry.path for entry in c.listdir("many")}) == 12000
run = c.start("echo out; echo err >&2; rm latin*")
assert sorted(piece[:2] for piece in run.logs(follow=True)) == [(b"err\n", True), (b"out\n", False)]
assert list(run.diff()) == list(c.diff(run.wait().version)) == [("latin-\udce9", odd["latin-\udce9"], None, False)]
assert [commit.changes for commit in c.log("latin-\udce9")] == [[("delete", "latin-\udce9")], [("add", "latin-\udce9")]]
assert c.import_files({"latin-\udce9": "again"}, base=first).outcome == "aborted"
assert c.import_files({"many/0/inner": "x", "many/0": None}).committed
assert raises(ClusterError, c.import_files, {"large": bytes(20 << 20)}, tenant="nobody").code == "not_found"
assert "streams" in str(raises(ValueError, c.call, "Logs", {}))
`)
}
