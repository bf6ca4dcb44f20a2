"""Start Claude Code and Codex against the mock model, on a local cluster.

The mock's key is hidden from the agents if the workers trust the mock, as they do a real model's host:

    export MOCK_CERTIFICATES=$(mktemp -d)
    PYTHONPATH=python python3 examples/coding-agents/launch.py
    SSL_CERT_FILE=$MOCK_CERTIFICATES/authority.pem branchyard up
"""

import os
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from branchyard.cluster import Cluster, Run
from model import KEY, Call, Model, Turn

# A sandbox reaches the mock's address, 127.0.0.1, through its proxy only without NO_PROXY.
PRELUDE = "unset NO_PROXY no_proxy\n"
TRUST = """printf %s "$AUTHORITY" >/tmp/authority.pem
export NODE_EXTRA_CA_CERTS=/tmp/authority.pem SSL_CERT_FILE=/tmp/authority.pem
"""


def shell(script: str, folder: Path) -> None:
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True, stdout=subprocess.DEVNULL)


def make_certificate(folder: Path) -> None:
    shell("""exec 2>/dev/null; new='openssl req -x509 -newkey rsa:2048 -noenc -days 1'
        $new -subj /CN=trial -keyout authority.key -out authority.pem
        $new -subj /CN=model -keyout model.key -out model.pem -CA authority.pem -CAkey authority.key \\
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE""", folder)


class Launcher:
    """Makes a mock model, and a tenant `coders` that can reach it."""

    def __init__(self, cluster: Cluster, decide: Callable[[Turn], Call | None], tenant_flags: str = "") -> None:
        trusted = os.environ.get("MOCK_CERTIFICATES")
        with tempfile.TemporaryDirectory() as name:
            folder = Path(trusted or name)
            if not trusted:
                make_certificate(folder)
            self.cluster, self.model = cluster, Model(folder, decide)
            address = f"127.0.0.1:{self.model.server_port}"
            host = f"--for-host {address}" if trusted else f"--allow-host {address}"
            shell(f"""branchyard tenant set coders --weight 1 {tenant_flags} \\
                --secret ANTHROPIC_API_KEY={KEY} {host} --secret OPENAI_API_KEY={KEY} {host}""", folder)
            self.prelude = PRELUDE if trusted else PRELUDE + TRUST
            self.env = {"AUTHORITY": (folder / "authority.pem").read_text(),
                        "ANTHROPIC_BASE_URL": f"https://{address}", "OPENAI_BASE_URL": f"https://{address}/v1"}

    def start(self, program: str, task: str) -> Run:
        script = self.prelude + Path(__file__).with_name(program + ".sh").read_text()
        return self.cluster.start(["sh", "-c", script, program, f"Resolve {task}, and commit."],
                                  tenant="coders", env=self.env)


if __name__ == "__main__":
    make_certificate(Path(os.environ["MOCK_CERTIFICATES"]))
