"""Checks the relative links of the Markdown files, mentions of journal entries, and their index."""

import re
import subprocess
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
JOURNAL = REPOSITORY / "journal"


def list_tracked_files(pattern):
    output = subprocess.check_output(["git", "ls-files", "-z", pattern], cwd=REPOSITORY, text=True)
    paths = [REPOSITORY / name for name in output.split("\0")]
    return [path for path in paths if path.is_file()]


def read_without_code_blocks(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def extract_relative_links(page):
    text = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(page))
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", text) if not re.match(r"\w+:", link)]


def extract_anchors(page):
    """Returns the anchors that GitHub generates for the headings of `page`."""
    headings = re.findall(r"(?m)^#+ +(.*)", read_without_code_blocks(page))
    slugs = Counter(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings)
    repeats = {f"{slug}-{index}" for slug, count in slugs.items() for index in range(1, count)}
    return set(slugs) | repeats


def is_link_valid(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    if anchor and target.suffix == ".md" and target.exists():
        return anchor in extract_anchors(target)
    return target.exists()


def test_relative_links_resolve():
    links = [
        (page, link) for page in list_tracked_files("*.md") for link in extract_relative_links(page)
    ]
    assert links
    broken_links = [
        f"{page.relative_to(REPOSITORY)}: {link}"
        for page, link in links
        if not is_link_valid(page, link)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_mentioned_journal_entries_exist():
    mentions = [
        (path, entry)
        for path in list_tracked_files("*")
        for entry in re.findall(r"journal/[\w/-]+\.md", path.read_text(errors="replace"))
    ]
    assert mentions
    missing_entries = [
        f"{path.relative_to(REPOSITORY)}: {entry}"
        for path, entry in mentions
        if not (REPOSITORY / entry).is_file()
    ]
    assert not missing_entries, "\n".join(missing_entries)


def test_index_lists_every_design_entry():
    entries = {f"design/{path.name}" for path in JOURNAL.glob("design/*.md")}
    assert entries
    assert entries - set(extract_relative_links(JOURNAL / "README.md")) == set()


def test_every_entry_is_in_a_category_directory():
    names = {path.relative_to(JOURNAL).parts[0] for path in list_tracked_files("journal")}
    assert names == {"README.md", "bugs", "design", "measurements"}
