"""Fails if sibling modules of a crate depend on each other in a cycle.

A module depends on every sibling that it or a descendant names in a path. A name that a parent
imports from a child counts as that child's. A parent and its children may refer to each other.
Unit tests are ignored.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from pathlib import Path

ItemPath = tuple[str, ...]

# These crates still have cycles. The check fails once one has none, so that the set only shrinks.
EXEMPT_CRATES = {
    "clast-harness",
    "clast-metadata",
    "clast-node",
    "clast-rpc",
}
INNERMOST_USE_GROUP = re.compile(r"((?:\w+::)+)\{([^{}]*)\}")
TEST_MODULE = re.compile(r"#\[cfg\(test\)\]\s+(?:pub\S* )?mod \w+ \{.*", re.DOTALL)


def read_modules(source_directory: Path) -> dict[ItemPath, str]:
    """Returns the code of each module, with `a::{b, c}` expanded to `a::b, a::c`."""

    def expand_group(group: re.Match[str]) -> str:
        return ", ".join(group[1] + item.strip() for item in group[2].split(",") if item.strip())

    modules = {}
    for file in sorted(source_directory.rglob("*.rs")):
        parts = file.relative_to(source_directory).with_suffix("").parts
        if "tests" not in parts:
            code = TEST_MODULE.sub("", re.sub(r"(?m)^\s*//.*", "", file.read_text()))
            while INNERMOST_USE_GROUP.search(code):
                code = INNERMOST_USE_GROUP.sub(expand_group, code)
            modules[parts[:-1] if parts[-1] in ("lib", "main", "mod") else parts] = code
    return modules


def iter_paths(modules: dict[ItemPath, str], module: ItemPath, code: str) -> Iterator[ItemPath]:
    """Yields the absolute form of each path in `code` that starts inside the crate."""
    for text in re.findall(r"\w+(?:::\w+)+", code):
        base, path = module, tuple(text.split("::"))
        if path[0] in ("crate", "self", "super") or (*module, path[0]) in modules:
            while path and path[0] in ("crate", "self", "super"):
                base = {"crate": (), "self": base, "super": base[:-1]}[path[0]]
                path = path[1:]
            yield base + path


def resolve_import(modules: dict[ItemPath, str], path: ItemPath) -> ItemPath:
    """Follows the `use` declaration, if any, through which `path` names its item."""
    length = max(length for length in range(len(path) + 1) if path[:length] in modules)
    module, name = path[:length], path[length : length + 1]
    declarations = " ".join(re.findall(r"\buse [^;]*;", modules[module]))
    imports = iter_paths(modules, module, declarations)
    return next((imported for imported in imports if imported[-1:] == name), path)


def iter_cycles(modules: dict[ItemPath, str]) -> Iterator[list[str]]:
    """Yields cycles that share no edge, each as one reference per edge."""
    graph: defaultdict[ItemPath, dict[ItemPath, str]] = defaultdict(dict)
    for module, code in modules.items():
        for path in iter_paths(modules, module, code):
            target = resolve_import(modules, path)
            for length in range(1, len(module) + 1):
                if module[:length] != target[:length]:
                    if len(target) >= length and target[:length] in modules:
                        reference = f"{'::'.join(module)} uses {'::'.join(target)}"
                        graph[module[:length]][target[:length]] = reference
                    break
    while True:
        try:
            TopologicalSorter(graph).prepare()
        except CycleError as error:
            yield [graph[source].pop(target) for source, target in pairwise(error.args[1][::-1])]
        else:
            return


def main() -> int:
    errors = []
    for source_directory in sorted(Path(__file__).parent.parent.glob("crates/*/src")):
        crate = source_directory.parent.name
        cycles = list(iter_cycles(read_modules(source_directory)))
        if crate not in EXEMPT_CRATES:
            errors += [f"module cycle in {crate}: {'; '.join(cycle)}" for cycle in cycles]
        elif not cycles:
            errors.append(f"{crate} has no module cycle; remove it from EXEMPT_CRATES")
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
