"""`tandem follow --resume` rejects its own output for good after one record with a long header
name.

The name has 55,000 bytes, which is within the limit of 64 KiB on a record's headers. The resumed
export must print the next record. --control uses a name of 45,000 bytes.
"""

import json

import client_rig as rig


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")
    header = "n" * (45_000 if rig.IS_CONTROL else 55_000) + "=value"
    assert servers.run_command([0], "append", "job/1", "first", "--header", header).returncode == 0
    arguments = ("follow", "--prefix", "job/", "--json", "--max-records", "1")
    export_path = servers.root / "export.jsonl"
    export_path.write_text(servers.run_command([0], *arguments).stdout)
    assert json.loads(export_path.read_text())["data"] == "first"
    assert servers.run_command([0], "append", "job/1", "second").returncode == 0
    result = servers.run_command([0], *arguments, "--resume", str(export_path), timeout=30)
    if result.returncode == 0 and json.loads(result.stdout)["data"] == "second":
        return False, "the resumed export printed the next record"
    message = result.stderr.strip().splitlines()[-1].replace(str(servers.root), "")
    return True, f"the resumed export exited with {result.returncode}: {message}"


rig.run_scenario(run_case)
