"""Fails if a link in the manual leads to no file or to no heading."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)$", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in headings}


def broken_links(page: Path) -> Iterator[str]:
    for path, anchor in re.findall(r"\]\(([^):#\s]*)#?([^):\s]*)\)", prose(page)):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield f"{page}: nothing is at {path}#{anchor}"


if __name__ == "__main__":
    # The journal keeps the paths of its day.
    pages = subprocess.check_output(["git", "ls-files", "*.md", ":!journal"], text=True)
    sys.exit("\n".join(it for page in pages.splitlines() for it in broken_links(Path(page))) or 0)
