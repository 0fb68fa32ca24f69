"""Runs the manual's code blocks as written, with the unpacked archive.

test-archive starts this in its work directory, beside its cluster. Only addresses and absolute
paths are replaced. A fragment gets the variables that its page describes.
"""

import json
import os
import re
import signal
import subprocess
import textwrap
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import find_base_port

INSTALLATION = Path("installation").absolute()
SERVER = os.environ["TANDEM_SERVERS"]
HTTP_SERVER = f"127.0.0.1:{int(SERVER.rpartition(':')[2]) + 1000}"
JAVA = [f"{os.environ['JAVA_HOME']}/bin/java", "--enable-native-access=ALL-UNNAMED"]

# The number of blocks in each language that this file or test-archive covers.
BLOCKS = {
    "README.md": {"java": 1, "sh": 2},
    "docs/guide/consumer-groups.md": {"python": 1, "sh": 1},
    "docs/guide/http.md": {"js": 1, "sh": 1},
    "docs/guide/java-client.md": {"java": 1},
    "docs/guide/modelling-agents.md": {"java": 1, "python": 1},
    "docs/guide/python-client.md": {"python": 1},
    "docs/guide/retention.md": {"sh": 1},
    "docs/guide/stream-life-cycle.md": {"sh": 1},
    "docs/guide/tutorial.md": {"java": 1, "python": 2, "sh": 2},
    "docs/guide/typescript-client.md": {"js": 1, "ts": 1},
    "docs/operations/installation.md": {"java": 2, "python": 1, "sh": 1},
}


def list_blocks(page):
    text = (INSTALLATION / page).read_text()
    return re.findall(r"^```(java|python|js|ts|sh)\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def get_block(page, language, index=0):
    block = [code for each, code in list_blocks(page) if each == language][index]
    return block.replace("127.0.0.1:7400", SERVER).replace("localhost:8400", HTTP_SERVER)


def run_command(*command, **options):
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, **options)
    return result.stdout


def run_shell(script, **options):
    return run_command("bash", "-euo", "pipefail", "-c", script, **options)


@contextmanager
def start_program(*command):
    """Yields the output lines of a program that does not end by itself."""
    options = {"stdout": subprocess.PIPE, "text": True, "process_group": 0}
    with subprocess.Popen(command, **options) as process:
        try:
            yield process.stdout
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def wait_for_line(lines, text):
    assert any(text in line for line in lines), f"the output ended without {text!r}"


def run_java(statements):
    Path("Example.java").write_text(
        "import io.tandemlog.client.*;\nimport io.tandemlog.testkit.*;\n"
        f"void main() throws Exception {{\n{statements}}}\n"
    )
    return run_command(*JAVA, "-cp", f"{INSTALLATION}/lib/*", "Example.java")


def write_python(statements):
    Path("example.py").write_text(
        f"import asyncio\nimport tandemlog\nservers = {SERVER!r}\nasync def main():\n"
        f"{textwrap.indent(statements, '    ')}\nasyncio.run(main())\n"
    )
    return "environment/bin/python3", "example.py"


def run_python_with_client(statements):
    header = "async with tandemlog.connect(servers) as client:\n"
    return run_command(*write_python(header + textwrap.indent(statements, "    ")))


def read_texts(stream):
    lines = run_command("tandem", "read", stream, "--json").splitlines()
    return [json.loads(line)["data"] for line in lines]


@pytest.fixture
def local_ports():
    """The environment of a block that starts its own cluster, and the option for its ports."""
    base_port = find_base_port(3)
    yield os.environ | {"TANDEM_SERVERS": f"127.0.0.1:{base_port}"}, f"--base-port {base_port}"
    for directory in Path().glob("local-*/cluster/node-0"):
        subprocess.run(["tandem", "cluster", "stop", "--dir", directory.parent], check=False)


def test_no_block_lacks_a_test():
    guide = (str(page.relative_to(INSTALLATION)) for page in INSTALLATION.glob("docs/guide/*.md"))
    for page in {*BLOCKS, *guide}:
        languages = [language for language, _ in list_blocks(page)]
        assert {each: languages.count(each) for each in languages} == BLOCKS.get(page, {}), page


def test_readme_commands(local_ports):
    environment, port_option = local_ports
    script = get_block("README.md", "sh", 1).replace("bin/tandem", "tandem")
    script = script.replace("/tmp/tandem", "local-readme/cluster")
    script = script.replace("--nodes 3", f"--nodes 3 {port_option}")
    # This option stands in for Ctrl-C.
    output = run_shell(script.replace("--json", "--json --max-records 1"), env=environment)
    assert "receipt" in output
    assert '"data":"result"' in output


def test_readme_program_and_curl_share_one_key():
    record_count = len(read_texts("agent-2"))
    run_java(get_block("README.md", "java"))
    with start_program("bash", "-ec", get_block("docs/guide/http.md", "sh")) as lines:
        assert '"duplicate":true' in next(lines)
        # The read prints this record, and then the follow.
        for _ in range(2):
            wait_for_line(lines, f'"stream":"agent-2","offset":{record_count},')
    assert read_texts("agent-2")[record_count:] == ["result"]


def test_websocket_program():
    run_command("tandem", "append", "agent-1", "for the page")
    Path("example.js").write_text(get_block("docs/guide/http.md", "js"))
    with start_program("node", "--experimental-websocket", "example.js") as lines:
        wait_for_line(lines, "agent-1 for the page")


def test_consumer_group_answers_an_input_and_no_reply():
    model = "async def ask_model(text):\n    print(text, flush=True)\n    return 'answer'\n"
    with start_program(
        *write_python(model + get_block("docs/guide/consumer-groups.md", "python"))
    ) as lines:
        run_command("tandem", "append", "agent-asker", "receipt", "agent-model", "question")
        wait_for_line(lines, "question")
        run_command("tandem", "follow", "agent-asker", "--max-records", "2")
        run_command("tandem", "append", "agent-model", "receipt", "agent-asker", "last")
        for line in lines:
            assert line != "answer\n"
            if line == "last\n":
                break
    assert read_texts("agent-asker") == ["receipt", "answer", "last"]


def test_java_fragments():
    options = get_block("docs/guide/java-client.md", "java")
    reply = get_block("docs/guide/modelling-agents.md", "java")
    output = run_java(f"""
        try (TandemClient client = TandemClient.connect("{SERVER}")) {{
          String inbox = "inbox", reply = "reply";
          long epoch = 0, batchTimestamp = 0;
          TransactionSeries replies = new TransactionSeries(inbox);
          Transaction.Builder question = Transaction.builder().append(inbox, "input");
          client.commit(question.sender("asker").build()).join();
          {options}
          StreamRecord input = client.createIterator(inbox, options).next();
          client.commit({reply}.build()).join();
          System.out.print(client.stat(inbox).join().cursors());
        }}""")
    assert "position=1" in output
    assert read_texts("asker") == ["reply"]


def test_testkit_program():
    block = get_block("docs/operations/installation.md", "java", 1)
    output = run_java(f'Path temporaryDirectory = Path.of("embedded");\n{block}IO.print("done");')
    assert output.endswith("done")


def test_python_fragments():
    run_python_with_client(
        "call_id, receipt, result = 'call-1', 'receipt', 'result'\n"
        + get_block("docs/guide/modelling-agents.md", "python")
        + "transactions = [tandemlog.Transaction().append('team-a/agent-2', x) for x in 'ab']\n"
        + get_block("docs/guide/python-client.md", "python")
    )
    assert read_texts("team-a/agent-2") == ["result", "a", "b"]


def test_typescript_fragment():
    run_command("tandem", "append", "job/1/a", "first", "job/1/a", "second")
    run_shell("""echo '{"close": ["job/1/a"]}' | tandem commit""")
    Path("example.mts").write_text(
        f'import {{ connect }} from "tandemlog";\nconst client = await connect("{SERVER}");\n'
        'const savedPositions: [string, string][] = [["job/1/a", "1"]];\n'
        + get_block("docs/guide/typescript-client.md", "ts")
    )
    modules = Path(__file__).parent / "../clients/typescript/node_modules"
    options = ["--strict", "--module", "nodenext", "--target", "es2022", "--types", "node"]
    run_command(modules / ".bin/tsc", *options, "--typeRoots", modules / "@types", "example.mts")
    with start_program("node", "example.mjs") as lines:
        assert next(lines) == "job/1/a STREAM_CLOSED\n"


def test_retention_and_quota_commands():
    assert "agent-audit" in run_shell(get_block("docs/guide/retention.md", "sh"))
    assert "team-a/" in run_shell(get_block("docs/operations/quotas.md", "sh"))


def test_life_cycle_command():
    run_command("tandem", "append", *["job/7", "step"] * 120)
    run_shell(get_block("docs/guide/stream-life-cycle.md", "sh"))
    assert read_texts("job/7") == ["summary"]


def test_backup_commands():
    script = get_block("docs/operations/backup.md", "sh")
    run_shell(script.replace("/backup/tandem", str(Path("backup").absolute())))
    assert any(Path("backup").iterdir())


def test_security_commands(local_ports):
    environment, port_option = local_ports
    script = get_block("docs/operations/security.md", "sh")
    script = script.replace("--nodes 3", f"--nodes 3 {port_option}")
    script = re.sub(r"# (PERMISSION_DENIED)", r"2>denial || true; grep \1 denial", script)
    group_token = get_block("docs/guide/consumer-groups.md", "sh").strip()
    script = script.replace(
        "tandem token list", f"{group_token} --secret-file secret\ntandem token list"
    )
    script += get_block("docs/operations/security.md", "sh", 1)
    Path("local-security").mkdir()
    assert "consumer-groups/hosts/" in run_shell(script, env=environment, cwd="local-security")
