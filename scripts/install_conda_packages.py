"""Install conda-forge packages with the conda project's library, so that no conda is needed."""

import argparse
import asyncio
import os
from pathlib import Path

from rattler import VirtualPackage, install, solve


async def install_packages(specifications: list[str], prefix: Path) -> None:
    records = await solve(["conda-forge"], specifications, virtual_packages=VirtualPackage.detect())
    await install(records, prefix, show_progress=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path, help="the programs go to PREFIX/bin")
    parser.add_argument("packages", nargs="+", metavar="NAME[=VERSION]")
    arguments = parser.parse_args()
    asyncio.run(install_packages(arguments.packages, arguments.prefix.resolve()))
    # A thread of rattler can still wait for the GIL, which aborts a finalizing interpreter.
    os._exit(0)


if __name__ == "__main__":
    main()
