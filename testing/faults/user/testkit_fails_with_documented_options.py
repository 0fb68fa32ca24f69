"""The testkit example of docs/operations/installation.md fails with the JVM options that it names.

The script runs that example with every option that the section mentions.
--control adds --sun-misc-unsafe-memory-access=allow, which the project's own tests have.
"""

import glob
import os
import re
import subprocess
import tempfile
from pathlib import Path

from host_rig import IS_CONTROL, TANDEM, get_java_command, run_scenario

PROGRAM = """
import io.tandemlog.client.*;
import io.tandemlog.testkit.*;

public class Example {
  public static void main(String[] arguments) throws Exception {
    var temporaryDirectory = java.nio.file.Path.of(arguments[0]);
    %s
  }
}
"""


def run_case():
    subprocess.run([TANDEM, "--version"], check=True, capture_output=True)
    page = Path("docs/operations/installation.md").read_text()
    section = page[page.index("## A cluster inside your tests") :]
    options = re.findall(r"--(?:enable-native|sun-misc)[\w-]+=[\w-]+", section)
    if IS_CONTROL:
        options.append("--sun-misc-unsafe-memory-access=allow")
    jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory, "Example.java")
        source.write_text(PROGRAM % re.search(r"```java\n(.*?)```", section, re.S)[1])
        command = [
            get_java_command(),
            "-Xmx1g",
            *options,
            "-cp",
            jars,
            source,
            f"{directory}/nodes",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert "compilation failed" not in result.stderr, result.stderr
    causes = re.findall(r"^Caused by: (.*)", result.stderr, re.M)
    return (
        result.returncode != 0,
        f"exit code {result.returncode} with {options} {causes[-1:] or ''}",
    )


run_scenario(run_case)
