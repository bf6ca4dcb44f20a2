package e2e

import "testing"

// A gateway whose queue's scheduler hangs says so only after as long as the client leaves a try unanswered.
func TestPythonGivesUpWaitingAtAGatewayThatIsSlowToFail(t *testing.T) {
	newCluster(t).python(pythonRaises + `
import http.server, select, threading
from branchyard import transport
from branchyard.cluster import *
transport.SILENCE_SECONDS = 1
tries = []
class Gateway(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        waits = self.path.endswith("/GetRun")
        if waits:
            tries.append(self)
            if len(tries) < 20 and select.select([self.connection], [], [], 2)[0]:
                return
        self.send_response(503 if waits else 200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(b'{"code": "unavailable"}' if len(tries) < 20 else b'{"code": "asked too often"}')
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
threading.Thread(target=server.serve_forever, daemon=True).start()
error = raises(ClusterError, Run(Cluster(["%s:%d" % server.server_address], "by1.a.b", patience=1), "queued").wait)
assert error.code == "unavailable", error.code`)
}
