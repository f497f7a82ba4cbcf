"""Checks the links of all Markdown files, in the checkout and as the packages carry them."""

import re
import subprocess
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from urllib.parse import unquote, urlsplit

from schedule import needs

ROOT = Path(__file__).resolve().parent.parent


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```$", "", page.read_text())


def anchors(page):
    """The names that GitHub gives a page's headings."""
    seen = Counter()
    for heading in re.findall(r"(?m)^#+ +(.*)$", prose(page)):
        name = re.sub(r"\]\(.*?\)|[^\w -]", "", heading).lower().replace(" ", "-")
        yield f"{name}-{seen[name]}" if seen[name] else name
        seen[name] += 1


def links(page):
    """Each link to a local file: as it is written, the file, and the anchor."""
    text = re.sub(r"`[^`\n]*`", "", prose(page))
    for written in re.findall(r"(?m)(?:\]\(|^\[[^]\n]+\]: +)([^)\s]+)", text):
        url = urlsplit(written)
        if not url.scheme:
            yield written, (page.parent / unquote(url.path or page.name)).resolve(), url.fragment


def pages(root):
    yield from root.glob("*.md")
    for folder in root.iterdir():
        if folder.is_dir() and not folder.name.startswith((".", "build", "dist")):
            yield from folder.rglob("*.md")


def dead_links(root):
    return sorted(
        f"{page.relative_to(root)}: {written}"
        for page in pages(root)
        for written, target, anchor in links(page)
        if not (target.exists() and target.is_relative_to(root))
        or (anchor and not (target.suffix == ".md" and anchor in anchors(target)))
    )


@needs(cores=1)
class ManualTest(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()

    def test_dead_links_are_found(self):
        (self.folder / "a.md").write_text(
            "# A `switch`'s key\n```\n# Code\n[x](code.md)\n```\n`[x](code.md)`\n"
            "[x](#a-switchs-key) [x](https://example.net/b.md) [x](a.md#code) [`x`](b.md) [x](..)\n"
        )
        self.assertEqual(dead_links(self.folder), ["a.md: ..", "a.md: a.md#code", "a.md: b.md"])

    def test_the_checkout_has_no_dead_link(self):
        self.assertEqual(dead_links(ROOT), [])

    def test_the_packaged_manual_has_no_dead_link(self):
        subprocess.run([ROOT / "packaging" / "copy-manual", self.folder], check=True)
        self.assertTrue((self.folder / "docs" / "README.md").exists())
        self.assertEqual(dead_links(self.folder), [])

    def test_the_indexes_list_every_page(self):
        for folder, pattern in (("docs", "**/*.md"), ("journal", "*.md")):
            index = ROOT / folder / "README.md"
            listed = {index} | {target for _, target, _ in links(index)}
            self.assertEqual(set(index.parent.glob(pattern)) - listed, set(), f"not in {index}")


if __name__ == "__main__":
    unittest.main()
