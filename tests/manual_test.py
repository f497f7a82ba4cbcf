"""Checks the manual's commands, and all Markdown links, in the checkout and in the packages."""

import os
import re
import subprocess
import tempfile
import unittest
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from local_cluster import needlepoint
from schedule import without_deadlines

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


@cache
def usage(*command):
    return needlepoint(*command, "--help").stdout


def unknown_words(arguments):
    """The subcommand or the options in a command line that the program's help lacks."""
    words, command = arguments.split(), []
    while words and (listed := usage(*command).partition("Subcommands:")[2]):
        if words[0] not in re.findall(r"(?m)^  (\S+)", listed):
            return words[:1]
        command.append(words.pop(0))
    known = re.findall(r"--[\w-]+", usage(*command))
    return [word for word in words if word.startswith("--") and word.split("=")[0] not in known]


@without_deadlines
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


@without_deadlines
@unittest.skipUnless("NEEDLEPOINT" in os.environ, "needs the program")
class CommandsTest(unittest.TestCase):
    def test_unknown_commands_and_options_are_found(self):
        self.assertEqual(unknown_words("query list"), ["list"])
        self.assertEqual(unknown_words("query add a.npq --dry-run --purge"), ["--purge"])

    def test_the_manuals_commands_and_options_exist(self):
        for page in (ROOT / "README.md", *(ROOT / "docs").rglob("*.md")):
            text = page.read_text().replace("\\\n", " ")
            for line in re.findall(r"(?m)(?:^ *|`|sudo )needlepoint +([a-z][^`#|;&\n]*)", text):
                self.assertEqual(unknown_words(line), [], f"{page}: {line}")


if __name__ == "__main__":
    unittest.main()
