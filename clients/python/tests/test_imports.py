"""The package's modules import each other without a cycle, also for annotations."""

import ast
import graphlib
from pathlib import Path

import tandemlog


def list_imported_modules(path: Path) -> set[str]:
    imports = [
        node
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and node.level
    ]
    return {node.module or alias.name for node in imports for alias in node.names}


def test_import_graph_has_no_cycle():
    paths = Path(tandemlog.__file__).parent.glob("*.py")
    graph = {path.stem: list_imported_modules(path) for path in paths}
    order = list(graphlib.TopologicalSorter(graph).static_order())
    assert order.index("errors") < order.index("client")
