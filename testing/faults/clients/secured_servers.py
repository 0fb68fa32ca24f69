"""The servers of testing/faults/rigs/servers.py, with a cluster secret so that tokens apply."""

import os
import secrets
import sys

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until  # noqa: F401


class SecuredServers(Servers):
    """Commands and HTTP calls use the secret, unless a call has its own Authorization header."""

    def __init__(self):
        super().__init__()
        self.secret = secrets.token_hex(32)
        path = self.root / "secret"
        path.touch(0o600)
        path.write_text(self.secret)
        os.environ["TANDEM_SECRET_FILE"] = str(path)

    def call_http(self, node, method, path, body=None, headers=None, timeout=10):
        headers = {"Authorization": f"Bearer {self.secret}"} | (headers or {})
        return super().call_http(node, method, path, body, headers, timeout)

    def create_token(self, name, *options):
        result = self.run_command([0], "token", "create", name, *options)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def get_token_environment(self, token):
        """Returns the environment of a command that uses `token` instead of the secret."""
        environment = os.environ | {"TANDEM_SERVERS": self.get_address(0), "TANDEM_TOKEN": token}
        del environment["TANDEM_SECRET_FILE"]
        return environment
